// The feed.

import { ApiError, loadResource, waitForRefresh } from "../api.js";
import { enqueueWrite, entryAcknowledged } from "../outbox.js";
import {
  appendPage,
  renderComposer,
  renderHeader,
  renderList,
  renderScrollArea,
} from "./components.js";
import { POSTS_PATH, renderPendingPosts, renderPost } from "./posts.js";

/** @type {View} */
export function renderFeed(signal) {
  const list = renderList("No posts yet. Write one, or find people to follow.");
  entryAcknowledged.addListener((result) => {
    if ("post_id" in result) list.prepend(renderPost(result));
  }, signal);
  followFeed(list, signal);
  const composer = renderComposer("What is happening?", "Post", (text) =>
    enqueueWrite(POSTS_PATH, { text }),
  );
  return [renderHeader("Feed"), renderScrollArea(composer, renderPendingPosts(signal), list)];
}

/**
 * Fills `list`, and adds newer posts while the page is visible.
 * @param {HTMLElement} list
 * @param {AbortSignal} signal
 */
async function followFeed(list, signal) {
  let since = (await appendPage(list, "/feed", renderPost, signal)).since_cursor;
  let hasMore = false;
  try {
    for (;;) {
      if (!hasMore) await waitForRefresh(signal);
      /** @type {SyncList<Post>} */
      const page = await loadResource(`/feed?since=${since}`, signal);
      list.prepend(...page.items.map(renderPost));
      since = page.since_cursor;
      hasMore = page.has_more;
    }
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "cursor_expired")) throw error;
    list.replaceChildren();
    followFeed(list, signal);
  }
}

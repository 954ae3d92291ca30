// The feed.

import { loadResource, waitForRefresh } from "../api.js";
import { enqueueWrite, entryAcknowledged } from "../outbox.js";
import {
  appendPage,
  renderComposer,
  renderHeader,
  renderList,
  renderScrollArea,
} from "./components.js";
import { POSTS_PATH, findPostElement, renderPendingPosts, renderPost } from "./posts.js";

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
 * Fills `list`, and keeps it current while the page is visible.
 * @param {HTMLElement} list
 * @param {AbortSignal} signal
 */
async function followFeed(list, signal) {
  for (;;) {
    const { since_cursor } = await appendPage(list, "/feed", renderPost, signal);
    await applyChanges(list, since_cursor, signal).catch((error) => {
      if (error.code !== "cursor_expired") throw error;
    });
    list.replaceChildren();
  }
}

/**
 * Adds and removes posts. Returns when the last shown one is removed, because older ones may remain.
 * @param {HTMLElement} list
 * @param {string | undefined} since
 * @param {AbortSignal} signal
 */
async function applyChanges(list, since, signal) {
  for (let hasMore = false; ;) {
    if (!hasMore) await waitForRefresh(signal);
    /** @type {Feed} */
    const page = await loadResource(`/feed?since=${since}`, signal);
    const removedPosts = page.removed_post_ids.flatMap((id) => findPostElement(id) ?? []);
    removedPosts.forEach((element) => element.remove());
    list.prepend(...page.items.map(renderPost));
    if (removedPosts.length && !list.querySelector("article")) return;
    since = page.since_cursor;
    hasMore = page.has_more;
  }
}

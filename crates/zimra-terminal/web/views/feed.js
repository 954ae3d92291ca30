// The feed, and a post with its replies.

import { ApiError, callApi, loadResource, waitForRetry } from "../api.js";
import { createElement } from "../dom.js";
import { enqueueWrite, entryAcknowledged, listEntries, outboxChanged } from "../outbox.js";
import { isOwnAccount } from "../session.js";
import {
  appendPage,
  renderAccountRow,
  renderButton,
  renderComposer,
  renderEntryStatus,
  renderHeader,
  renderList,
  renderScrollArea,
  renderText,
  renderTime,
} from "./components.js";

const POSTS_PATH = "/posts";
const REFRESH_INTERVAL_MS = 3000;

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

/** @type {View} */
export function renderThread(signal, postId) {
  const parent = renderList("");
  loadResource(`/posts/${postId}`, signal).then((post) => parent.append(renderPost(post)));
  const replies = renderList("No replies yet.");
  appendPage(replies, `/posts/${postId}/replies`, renderPost, signal);
  entryAcknowledged.addListener((result) => {
    if ("post_id" in result && result.reply_to === postId) replies.append(renderPost(result));
  }, signal);
  return [
    renderHeader("Post", { backUrl: "#/feed" }),
    renderScrollArea(
      parent,
      createElement("h2", {}, "Replies"),
      replies,
      renderPendingPosts(signal, postId),
    ),
    renderComposer("Write a reply", "Reply", (text) =>
      enqueueWrite(POSTS_PATH, { text, reply_to: postId }),
    ),
  ];
}

/**
 * Returns the element of `post`. One that is already on the screen is reused, so that a post that
 * arrives both as an acknowledgement and in a page appears once.
 * @param {Post} post
 */
export function renderPost(post) {
  const id = `post-${post.post_id}`;
  const article = document.getElementById(id) ?? createElement("article", { id });
  const deletePost = async () => {
    if (!confirm("Delete this post?")) return;
    await callApi("DELETE", `/posts/${post.post_id}`);
    article.remove();
  };
  const footer = createElement(
    "footer",
    {},
    createElement("a", { className: "link", href: `#/post/${post.post_id}` }, "Replies"),
    post.reply_to &&
      createElement("a", { className: "link", href: `#/post/${post.reply_to}` }, "Original post"),
    isOwnAccount(post.author.account_id) && renderButton("Delete", "link", deletePost),
  );
  article.replaceChildren(
    renderAccountRow(post.author, renderTime(post.created_at)),
    renderText(post.text),
    footer,
  );
  return article;
}

/**
 * Shows the posts in the outbox: all of them, or the replies to `postId`.
 * @param {AbortSignal} signal
 * @param {string} [postId]
 */
function renderPendingPosts(signal, postId) {
  const container = createElement("div");
  const updateEntries = () => {
    const articles = listEntries(POSTS_PATH)
      .filter((entry) => !postId || entry.body.reply_to === postId)
      .map((entry) =>
        createElement(
          "article",
          { className: "pending" },
          renderText(entry.body.text),
          renderEntryStatus(entry),
        ),
      );
    container.replaceChildren(...articles);
  };
  outboxChanged.addListener(updateEntries, signal);
  updateEntries();
  return container;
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
      if (!hasMore || document.hidden) await waitForRetry(REFRESH_INTERVAL_MS);
      if (document.hidden) continue;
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

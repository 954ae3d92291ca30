// A post with its replies.

import { findResource, waitForRefresh } from "../api.js";
import { createElement, updateChildren } from "../dom.js";
import { enqueueWrite, entryAcknowledged } from "../outbox.js";
import {
  renderButton,
  renderComposer,
  renderHeader,
  renderList,
  renderScrollArea,
} from "./components.js";
import { POSTS_PATH, postDeleted, renderPendingPosts, renderPost } from "./posts.js";

/** @type {View} */
export function renderThread(signal, postId) {
  const parent = renderList("This post is no longer available.");
  parent.ariaBusy = "true";
  const replies = renderList("No replies yet.");
  // The user's new replies wait here until a loaded page has them.
  const newReplies = createElement("div", { className: "new-replies" });
  const heading = createElement("h2", {}, "Replies");
  const section = createElement("section", { hidden: true }, heading, replies, newReplies);
  const composer = renderComposer("Write a reply", "Reply", (text) =>
    enqueueWrite(POSTS_PATH, { text, reply_to: postId }),
  );
  let pageCount = 1;
  let loadCount = 0;
  const moreButton = renderButton("Show more", "link more", () => {
    pageCount += 1;
    return refreshThread();
  });
  const refreshThread = async () => {
    const loadNumber = (loadCount += 1);
    const [post, { items, next_cursor }] = await Promise.all([
      findResource(`/posts/${postId}`, signal),
      loadReplies(postId, pageCount, signal),
      ...[...newReplies.children].map(async (reply) => {
        if (!(await findResource(reply.id.replace("post-", "/posts/"), signal))) reply.remove();
      }),
    ]);
    if (loadNumber < loadCount) return;
    parent.ariaBusy = null;
    section.hidden = composer.hidden = !post;
    updateChildren(parent, post ? [renderPost(post)] : []);
    updateChildren(replies, [...items.map(renderPost), ...(next_cursor ? [moreButton] : [])]);
  };
  const followThread = async () => {
    for (;;) {
      await refreshThread();
      await waitForRefresh(signal);
    }
  };
  entryAcknowledged.addListener((result) => {
    if ("post_id" in result && result.reply_to === postId) newReplies.append(renderPost(result));
  }, signal);
  postDeleted.addListener(refreshThread, signal);
  followThread();
  return [
    renderHeader("Post", { backUrl: "#/feed" }),
    renderScrollArea(parent, section, renderPendingPosts(signal, postId)),
    composer,
  ];
}

/**
 * Returns the first `pageCount` pages of replies as one. No cursor reports a deleted reply.
 * @param {string} postId
 * @param {number} pageCount
 * @param {AbortSignal} signal
 */
async function loadReplies(postId, pageCount, signal) {
  /** @type {List<Post>} */
  const replies = { items: [], next_cursor: null };
  do {
    const query = replies.next_cursor ? `?cursor=${replies.next_cursor}` : "";
    const page = await findResource(`/posts/${postId}/replies${query}`, signal);
    replies.items.push(...(page?.items ?? []));
    replies.next_cursor = page?.next_cursor;
  } while (replies.next_cursor && (pageCount -= 1));
  return replies;
}

// A post with its replies.

import {findResource, waitForRefresh} from "../api.js";
import {createElement, updateChildren} from "../dom.js";
import {enqueueWrite, entryAcknowledged} from "../outbox.js";
import {
	renderButton,
	renderComposer,
	renderHeader,
	renderList,
	renderScrollArea,
} from "./components.js";
import {POSTS_PATH, postDeleted, renderPendingEntries, renderPost} from "./posts.js";

/** @type {View} */
export function renderThread(signal, postId) {
	const parent = renderList("This post is no longer available.");
	const replies = renderList("No replies yet.");
	parent.ariaBusy = replies.ariaBusy = "true";
	// The user's new replies wait here until a loaded page has them.
	const newReplies = createElement("div", {className: "new-replies"});
	const heading = createElement("h2", {}, "Replies");
	const section = createElement("section", {hidden: true}, heading, replies, newReplies);
	const composer = renderComposer("Write a reply", "Reply", text =>
		enqueueWrite(POSTS_PATH, {text, reply_to: postId}),
	);
	let pageCount = 1;
	let [postLoadCount, loadCount] = [0, 0];
	const moreButton = renderButton("Show more", "link more", () => {
		pageCount += 1;
		return refreshReplies();
	});
	const refreshPost = async () => {
		const loadNumber = (postLoadCount += 1);
		const post = await findResource(`/posts/${postId}`, signal);
		if (loadNumber < postLoadCount) return;
		parent.ariaBusy = null;
		section.hidden = composer.hidden = !post;
		updateChildren(parent, post ? [renderPost(post)] : []);
	};
	const refreshReplies = async () => {
		const loadNumber = (loadCount += 1);
		const [{items, next_cursor}] = await Promise.all([
			loadReplies(postId, pageCount, signal),
			...[...newReplies.children].map(async reply => {
				if (!(await findResource(reply.id.replace("post-", "/posts/"), signal))) reply.remove();
			}),
		]);
		if (loadNumber < loadCount) return;
		replies.ariaBusy = null;
		updateChildren(replies, [...items.map(renderPost), ...(next_cursor ? [moreButton] : [])]);
	};
	entryAcknowledged.addListener(result => {
		if ("post_id" in result && result.reply_to === postId) newReplies.append(renderPost(result));
	}, signal);
	// Only the replies may be unreachable.
	[refreshPost, refreshReplies].forEach(async refresh => {
		postDeleted.addListener(refresh, signal);
		for (; ; await waitForRefresh(signal)) await refresh();
	});
	return [
		renderHeader("Post", {backUrl: "#/feed"}),
		renderScrollArea(
			parent,
			section,
			renderPendingEntries(signal, ({body}) => body.reply_to === postId),
		),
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
	const replies = {items: [], next_cursor: null};
	do {
		const query = replies.next_cursor ? `?cursor=${replies.next_cursor}` : "";
		const page = await findResource(`/posts/${postId}/replies${query}`, signal);
		replies.items.push(...(page?.items ?? []));
		replies.next_cursor = page?.next_cursor;
	} while (replies.next_cursor && (pageCount -= 1));
	return replies;
}

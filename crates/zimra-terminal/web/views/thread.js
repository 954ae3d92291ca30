// A post with its replies.

import {getResource, ignoreNotFound, keepRefreshing, serializeCall} from "../api.js";
import {createElement, getScreenUrl, updateChildren} from "../dom.js";
import {hasDraft} from "../drafts.js";
import {enqueueWrite, entryAcknowledged, sendChange} from "../outbox.js";
import {getPreviousUrl} from "../scroll.js";
import {isOwnAccount} from "../session.js";
import {
	renderButton,
	renderConfirmedButton,
	renderHeader,
	renderList,
	renderScrollArea,
} from "./components.js";
import {renderComposer} from "./composer.js";
import {
	PAGE_POST_COUNT,
	POSTS_PATH,
	loadPosts,
	postDeleted,
	renderPendingEntries,
	renderPost,
} from "./posts.js";

/** @type {View} */
export function renderThread(signal, postId) {
	const parent = renderList("This post is no longer available.");
	const replies = renderList("No replies yet.");
	// The user's new replies wait here until a loaded page has them.
	const newReplies = createElement("div", "new-replies");
	const heading = createElement("h2", {}, "Replies");
	const section = createElement("section", {hidden: true}, heading, replies, newReplies);
	const composer = renderComposer("Write a reply", "Reply", signal, ({text, files}) => {
		enqueueWrite({path: POSTS_PATH, body: {text, reply_to: postId}, files});
		pending.scrollIntoView({block: "end"});
	});
	const postIds = [postId];
	let minCount = 0;
	const moreButton = renderButton("Show more", "link more", () => {
		minCount = replies.querySelectorAll("article").length + PAGE_POST_COUNT;
		return refreshReplies();
	});
	/** @param {Post} reply */
	const renderReply = reply => {
		const element = renderPost(reply);
		if (!isOwnAccount(reply.author.account_id) && !element.querySelector(".removal")) {
			const removeReply = () =>
				sendChange("Removal", "DELETE", `/posts/${postId}/replies/${reply.post_id}`).then(
					refreshReplies,
				);
			const button = renderConfirmedButton(
				"Remove",
				"Remove this reply from your post?",
				removeReply,
			);
			button.classList.add("removal");
			element.querySelector(":scope > footer")?.append(button);
		}
		return element;
	};
	const isUnlisted = (id = "") => !replies.children.namedItem(`post-${id}`);
	const refreshPost = serializeCall(async () => {
		const [post, ...ownReplies] = await Promise.all(
			[...new Set(postIds)]
				.filter(isUnlisted)
				.map(id => `/posts/${id}${id === postId ? "?expand=true" : ""}`)
				.map(path => getResource(path, signal).catch(ignoreNotFound)),
		);
		parent.ariaBusy = null;
		replies.classList.toggle("removable", !!post && isOwnAccount(post.author.account_id));
		section.hidden = !post;
		// The user can still copy a draft.
		composer.hidden = !post && !hasDraft(getScreenUrl());
		updateChildren(parent, post ? [renderPost(post)] : []);
		const unlisted = ownReplies.filter(reply => reply && isUnlisted(reply.post_id));
		updateChildren(newReplies, unlisted.map(renderPost));
	}, signal);
	// No cursor reports a deleted reply, so only those that the latest load returns are shown.
	const refreshReplies = serializeCall(async () => {
		const list = await loadPosts(`/posts/${postId}/replies`, minCount, signal);
		const {items = [], next_cursor} = list ?? {};
		replies.ariaBusy = list ? null : "true";
		updateChildren(replies, [...items.map(renderReply), ...(next_cursor ? [moreButton] : [])]);
	}, signal);
	entryAcknowledged.addListener(result => {
		if ("post_id" in result && result.reply_to === postId) postIds.push(result.post_id);
		refreshPost();
	}, signal);
	postDeleted.addListener(refreshPost, signal);
	// Only the replies may be unreachable.
	[refreshPost, refreshReplies].forEach(keepRefreshing);
	const pending = renderPendingEntries(signal, ({body}) => body?.reply_to === postId, refreshPost);
	return [
		renderHeader("Post", {backUrl: getPreviousUrl()}),
		renderScrollArea(parent, section, pending),
		composer,
	];
}

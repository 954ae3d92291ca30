// The elements of posts, which the feed, a thread and a profile share.

import {MAX_PAGE_ITEMS, callApi, getResource, ignoreNotFound, loadResource} from "../api.js";
import {Emitter, createElement} from "../dom.js";
import {entryAcknowledged, listEntries, outboxChanged} from "../outbox.js";
import {isOwnAccount, sessionSignal} from "../session.js";
import {renderAttachments} from "./attachments.js";
import {
	renderAccountRow,
	renderConfirmedButton,
	renderEntry,
	renderText,
	renderTime,
} from "./components.js";

export const POSTS_PATH = "/posts";
export const PAGE_POST_COUNT = 20;

/** The user deleted a post on this page. */
export const postDeleted = new Emitter();
/** A deletion can overtake a page that has the post. */
const deletedIds = new Set();

/**
 * Joins the pages at `path` until they have `minCount` posts, or one is unavailable.
 * @type {LoadPosts}
 */
export async function loadPosts(path, minCount, signal) {
	path += `?limit=${Math.min(Math.max(minCount, PAGE_POST_COUNT), MAX_PAGE_ITEMS)}`;
	/** @type {Feed | undefined} */
	let list;
	try {
		list = await getResource(path, signal);
		while (list?.next_cursor && list.items.length < minCount) {
			const page = await getResource(`${path}&cursor=${list.next_cursor}`, signal);
			list.items.push(...page.items);
			list.next_cursor = page.next_cursor;
		}
	} catch (/** @type {any} */ error) {
		if (!error.isUnreachable && !/not_found|cursor_expired/.test(error.code)) throw error;
	}
	return list;
}

/** @param {Post} post It may have been deleted. */
export function loadPost({post_id}, signal = sessionSignal) {
	return loadResource(`/posts/${post_id}`, signal).catch(ignoreNotFound);
}

/** @param {string} postId */
function findPostElement(postId) {
	return document.getElementById(`post-${postId}`);
}

/**
 * @param {HTMLElement} element The element of a post.
 * @param {Account} author
 */
export function updateAuthor(element, author) {
	if (element.querySelector(".name")?.textContent !== author.display_name) {
		element.children[0].replaceWith(renderAccountRow(author, ...element.querySelectorAll("time")));
	}
	return element;
}

/**
 * Returns the element of `post`. One that is already on the screen is reused.
 * @param {Post} post
 */
export function renderPost(post) {
	const element = findPostElement(post.post_id);
	if (element) return updateAuthor(element, post.author);
	const deletePost = async () => {
		await callApi("DELETE", `/posts/${post.post_id}`);
		findPostElement(post.post_id)?.remove();
		deletedIds.add(post.post_id);
		postDeleted.emit();
	};
	const footer = createElement(
		"footer",
		{},
		createElement("a", {className: "link", href: `#/post/${post.post_id}`}, "Replies"),
		post.reply_to &&
			createElement("a", {className: "link", href: `#/post/${post.reply_to}`}, "Original post"),
		isOwnAccount(post.author.account_id) &&
			renderConfirmedButton("Delete", "Delete this post?", deletePost),
	);
	return createElement(
		"article",
		{id: `post-${post.post_id}`, hidden: deletedIds.has(post.post_id)},
		renderAccountRow(post.author, renderTime(post.created_at)),
		renderText(post.text),
		...renderAttachments(post.attachments),
		footer,
	);
}

/**
 * Shows the entries of the outbox that `isShown` accepts. A sent one stays until `refresh` ends.
 * @type {RenderPendingEntries}
 */
export function renderPendingEntries(signal, isShown, refresh) {
	const container = createElement("div");
	const sentEntries = new Set();
	let entries = listEntries().filter(isShown);
	const updateEntries = () => {
		const unsent = listEntries().filter(isShown);
		for (const entry of entries) {
			if (entry.refusal || unsent.some(({key}) => key === entry.key || key === entry.nextKey))
				continue;
			sentEntries.add(entry);
			refresh().finally(() => sentEntries.delete(entry) && updateEntries());
		}
		entries = unsent;
		container.replaceChildren(...[...sentEntries, ...unsent].map(it => renderEntry(it, "article")));
	};
	outboxChanged.addListener(updateEntries, signal);
	entryAcknowledged.addListener(async result => {
		if (!("post_id" in result) || (await loadPost(result, signal))) return;
		sentEntries.forEach(it => it.body.text === result.text && sentEntries.delete(it));
		updateEntries();
	}, signal);
	updateEntries();
	return container;
}

// The elements of posts, which the feed, a thread and a profile share.

import {MAX_PAGE_ITEMS, getResource, ignoreNotFound, loadResource} from "../api.js";
import {Emitter, createElement} from "../dom.js";
import {engagementChanged, getEngagement, reposts} from "../engagement.js";
import {
	changeAcknowledged,
	enqueueWrite,
	entryAcknowledged,
	listEntries,
	outboxChanged,
	sendChange,
} from "../outbox.js";
import {isOwnAccount, sessionSignal} from "../session.js";
import {renderAttachments} from "./attachments.js";
import {
	renderAccountRow,
	renderButton,
	renderConfirmedButton,
	renderEntry,
	renderReportButton,
	renderText,
	renderTime,
} from "./components.js";

export const POSTS_PATH = "/posts";
export const PAGE_POST_COUNT = 20;
const MAX_CLOCK_ERROR_MS = 5000;

/** The user deleted a post on this page. */
export const postDeleted = new Emitter();
/** A deletion can overtake a page that has the post. */
const deletedIds = new Set();
/** @type {Emitter<Post>} A post has got a new element. */
const postRendered = new Emitter();
/** @type {WeakMap<Element, Post>} */
const postsByElement = new WeakMap();

engagementChanged.addListener(() => document.querySelectorAll("article").forEach(updateActions));
changeAcknowledged.addListener(({path}) => {
	const [, postId] = path.match(/^\/posts\/([\w-]+)$/) ?? [];
	if (!postId) return;
	findPostElement(postId)?.remove();
	deletedIds.add(postId);
	postDeleted.emit();
});

/**
 * Joins the pages at `path` until they have `minCount` posts, or one is unavailable. Returns null if
 * the list is hidden from the user.
 * @type {LoadPosts}
 */
export async function loadPosts(path, minCount, signal) {
	// A thread shows the parent of its replies once.
	const expansion = path.endsWith("/replies") ? "" : "&expand=true";
	path += `?limit=${Math.min(Math.max(minCount, PAGE_POST_COUNT), MAX_PAGE_ITEMS)}${expansion}`;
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
		if (error.code === "not_found") return null;
		if (!error.isUnreachable && error.code !== "cursor_expired") throw error;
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

/** @param {Post} post The actions of a repost without a text concern its original. */
function getActionTarget(post) {
	return (!post.text && post.original) || post;
}

/** @param {Element} element */
function updateActions(element) {
	const post = postsByElement.get(element);
	if (!post) return;
	const {reply_count, like, repost} = getEngagement(getActionTarget(post));
	const actions = [...(element.lastElementChild?.children ?? [])];
	actions[1].ariaPressed = String(like.isSet);
	// An unsent repost has no id by which to undo it.
	Object.assign(actions[2], {ariaPressed: String(repost.isSet), disabled: repost.isUnsent});
	for (const [index, count] of [reply_count, like.count, repost.count].entries()) {
		const action = actions[index];
		const [label] = action.textContent.split(" ");
		const text = count ? `${label} ${count.toLocaleString()}` : label;
		if (action.textContent !== text) action.textContent = text;
	}
}

/** @param {Post} post */
function renderReference({parent, original, repost_of}) {
	const post = parent ?? original;
	if (!post) return createElement("small", {hidden: !repost_of}, "This post is unavailable.");
	const name = createElement("bdi", {}, post.author.display_name);
	// A parent lacks its attachments.
	const text = post.text + (post.is_truncated ? "…" : "") || (parent && "Photo or file");
	const link = createElement(
		"a",
		{href: `#/post/${post.post_id}`},
		createElement("small", {}, parent ? "Replying to " : "Reposted from ", name),
		createElement("p", {dir: "auto"}, text),
	);
	return createElement("blockquote", "reference", link, ...renderAttachments(post.attachments));
}

/**
 * Returns the element of `post`. One that is already on the screen is reused.
 * @param {Post} post
 */
export function renderPost(post) {
	const element = findPostElement(post.post_id) ?? createPostElement(post);
	const previous = postsByElement.get(element);
	postsByElement.set(element, post);
	const [before, after] = [previous ?? post, post].map(it => it.parent ?? it.original);
	if (before?.author.display_name !== after?.author.display_name)
		element.lastElementChild?.previousElementSibling?.replaceWith(renderReference(post));
	updateActions(element);
	if (!previous) postRendered.emit(post);
	// The original's counts may not have the user's repost yet.
	const isOwnRepost = !previous && post.repost_of && isOwnAccount(post.author.account_id);
	if (isOwnRepost && !post.text && !reposts.findAct(`${post.repost_of}`))
		reposts.loadActs(Date.parse(post.created_at));
	return updateAuthor(element, post.author);
}

/** @param {Post} post */
function createPostElement(post) {
	const deletePost = () => sendChange("Deletion", "DELETE", `/posts/${post.post_id}`);
	/** @returns {string} */
	const getTargetId = () => getActionTarget(postsByElement.get(element) ?? post).post_id;
	const likeButton = renderButton("Like", "link", () => {
		const method = likeButton.ariaPressed === "true" ? "DELETE" : "PUT";
		sendChange("Like", method, `/posts/${getTargetId()}/like`);
	});
	const toggleRepost = () => {
		const repost_of = getTargetId();
		const repostId = reposts.findAct(repost_of)?.repostId;
		if (!confirm(repostId ? "Undo your repost?" : "Repost this for your followers?")) return;
		if (repostId) sendChange("Deletion", "DELETE", `/posts/${repostId}`);
		else enqueueWrite({path: POSTS_PATH, body: {text: "", repost_of}});
	};
	const repostButton = createElement("button", "link repost", "Repost");
	repostButton.onclick = ({detail: clickCount}) => clickCount <= 1 && toggleRepost();
	const href = `#/post/${getActionTarget(post).post_id}`;
	const footer = createElement(
		"footer",
		{},
		createElement("a", {className: "link", href}, "Replies"),
		likeButton,
		repostButton,
		post.reply_to &&
			createElement("a", {className: "link", href: `#/post/${post.reply_to}`}, "Original post"),
		isOwnAccount(post.author.account_id)
			? renderConfirmedButton("Delete", "Delete this post?", deletePost)
			: renderReportButton(`post-${post.post_id}`),
	);
	/** @type {HTMLElement} */
	const element = createElement(
		"article",
		{id: `post-${post.post_id}`, hidden: deletedIds.has(post.post_id)},
		renderAccountRow(post.author, renderTime(post.created_at)),
		renderText(post.text),
		...renderAttachments(post.attachments),
		renderReference(post),
		footer,
	);
	return element;
}

/**
 * A post does not name its key. A wrong match only hides an entry, which is sent regardless.
 * @param {Post} post
 * @param {OutboxEntry} entry
 */
function isPostOf({author, text, reply_to, repost_of, created_at}, {key, body = {}}) {
	const keyTime = parseInt(key.replace("-", "").slice(0, 12), 16);
	const isLater = Date.parse(created_at) > keyTime - MAX_CLOCK_ERROR_MS;
	const hasTarget = (reply_to ?? repost_of) === (body.reply_to ?? body.repost_of);
	return isOwnAccount(author.account_id) && text === body.text && hasTarget && isLater;
}

/**
 * Shows the entries of the outbox that `isShown` accepts. A sent one stays until `refresh` ends.
 * @type {RenderPendingEntries}
 */
export function renderPendingEntries(signal, isShown, refresh) {
	const container = createElement("div");
	const sentEntries = new Set();
	let entries = listEntries().filter(isShown);
	/** The entries whose posts have arrived before their acknowledgements. */
	const arrivedKeys = new Set();
	const listShownEntries = () =>
		[...sentEntries, ...entries].filter(it => it.refusal || !arrivedKeys.has(it.key));
	const showEntries = () =>
		container.replaceChildren(...listShownEntries().map(it => renderEntry(it, "article")));
	postRendered.addListener(post => {
		const entry = listShownEntries().find(it => isPostOf(post, it));
		if (entry && arrivedKeys.add(entry.key)) showEntries();
	}, signal);
	const updateEntries = () => {
		const unsent = listEntries().filter(isShown);
		for (const entry of entries) {
			if (entry.refusal || unsent.some(({key}) => key === entry.key || key === entry.nextKey))
				continue;
			sentEntries.add(entry);
			refresh().finally(() => sentEntries.delete(entry) && updateEntries());
		}
		entries = unsent;
		showEntries();
	};
	outboxChanged.addListener(updateEntries, signal);
	entryAcknowledged.addListener(async result => {
		if (!("post_id" in result) || (await loadPost(result, signal))) return;
		sentEntries.forEach(it => it.body?.text === result.text && sentEntries.delete(it));
		updateEntries();
	}, signal);
	updateEntries();
	return container;
}

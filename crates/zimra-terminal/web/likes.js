// Which posts the user likes, and the counts to show for them.

import {MAX_PAGE_ITEMS, callApi, generateKey, getResource, retryCall} from "./api.js";
import {Emitter} from "./dom.js";
import {sessionSignal} from "./session.js";

const NO_COUNTS = {like_count: 0, repost_count: 0, reply_count: 0, version: 0};

export const likesChanged = new Emitter();

/** @type {Map<string, boolean>} */
const likedStates = new Map();
/** @type {Map<string, PostCounts>} The latest that were seen, with the user's later likes. */
const knownCounts = new Map();
/** The likes since this time are loaded. A like is never older than its post. */
let loadedTime = Infinity;
let olderCursor = "";
/** Loads and changes run in turn, so that no page undoes a change. */
let lastTask = Promise.resolve();
/** @type {Map<string, {isLiked: boolean}>} The last unacknowledged change of each post. */
const pendingChanges = new Map();

/** @param {() => Promise<void>} task */
function runInTurn(task) {
	return (lastTask = lastTask.then(task, task));
}

/** @param {ReferencedPost | Post} post */
export function getLikeState({post_id, counts = NO_COUNTS, created_at}) {
	if (counts.version > (knownCounts.get(post_id)?.version ?? -1)) {
		if (!knownCounts.has(post_id)) loadLikes(Date.parse(created_at));
		knownCounts.set(post_id, {...counts});
	}
	const [known, wasLiked] = [knownCounts.get(post_id) ?? counts, !!likedStates.get(post_id)];
	const isLiked = pendingChanges.get(post_id)?.isLiked ?? wasLiked;
	const like_count = Math.max(known.like_count + +isLiked - +wasLiked, +isLiked);
	return {...known, like_count, isLiked};
}

/** @param {number} time */
function loadLikes(time) {
	const loadPage = async () => {
		if (loadedTime < time) return;
		/** @type {List<LikeChange>} */
		const page = await getResource(`/likes?limit=${MAX_PAGE_ITEMS}${olderCursor}`);
		for (const {post_id, liked, created_at} of page.items) {
			if (!likedStates.has(post_id)) likedStates.set(post_id, liked);
			loadedTime = Date.parse(created_at);
		}
		olderCursor = `&cursor=${page.next_cursor}`;
		if (!page.next_cursor) loadedTime = 0;
		likesChanged.emit();
		await loadPage();
	};
	if (loadedTime >= time) retryCall(() => runInTurn(loadPage), sessionSignal);
}

/** Loads what other devices have changed lately. */
export function refreshLikes() {
	return runInTurn(async () => {
		/** @type {List<LikeChange>} */
		const {items} = await getResource("/likes");
		items.reverse().forEach(({post_id, liked}) => likedStates.set(post_id, liked));
		likesChanged.emit();
	});
}

/**
 * Shows the change at once, and repeats it until it is stored or a later one replaces it.
 * @param {string} postId
 * @param {boolean} isLiked
 */
export async function setLiked(postId, isLiked) {
	const [change, key] = [{isLiked}, generateKey()];
	pendingChanges.set(postId, change);
	likesChanged.emit();
	const sendChange = async () => {
		if (pendingChanges.get(postId) !== change) return;
		await callApi(isLiked ? "PUT" : "DELETE", `/posts/${postId}/like`, undefined, {key});
		const counts = knownCounts.get(postId);
		if (counts) counts.like_count += +isLiked - +!!likedStates.get(postId);
		likedStates.set(postId, isLiked);
	};
	await retryCall(() => runInTurn(sendChange)).finally(() => {
		if (pendingChanges.get(postId) === change) pendingChanges.delete(postId);
		likesChanged.emit();
	});
}

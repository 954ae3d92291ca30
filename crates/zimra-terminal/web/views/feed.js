// The feed.

import {getResource, keepRefreshing, serializeCall} from "../api.js";
import {createElement, updateChildren} from "../dom.js";
import {likes} from "../engagement.js";
import {changeAcknowledged, enqueueWrite} from "../outbox.js";
import {renderButton, renderHeader, renderList, renderScrollArea} from "./components.js";
import {renderComposer} from "./composer.js";
import {PAGE_POST_COUNT, POSTS_PATH, loadPosts, renderPendingEntries, renderPost} from "./posts.js";

/** `removed_post_ids` covers this many entries. */
const FEED_ENTRY_COUNT = 200;
const COUNT_REFRESH_INTERVAL_MS = 15_000;

/** @type {Post[]} What the feed showed last, for a return to it while offline. */
let lastPosts = [];
changeAcknowledged.addListener(({path}) => /^\/(blocks|following)/.test(path) && (lastPosts = []));

/** @type {View} */
export function renderFeed(signal) {
	const composer = renderComposer("What is happening?", "Post", signal, ({text, files}) =>
		enqueueWrite({path: POSTS_PATH, body: {text}, files}),
	);
	const list = renderList("No posts yet. Write one, or find people to follow.");
	const endNotice = createElement("p", "notice end", "This is the end of your feed.");
	/** @type {Post[]} */
	let posts = [];
	let [since, minCount, hasOlderPosts] = ["", 0, false];
	/** Whether `since` cannot bring the list up to date. */
	let needsReload = true;
	const showPosts = () => {
		lastPosts = posts = posts.slice(0, FEED_ENTRY_COUNT);
		const hasMore = hasOlderPosts && posts.length < FEED_ENTRY_COUNT;
		list.ariaBusy = null;
		const footer = hasMore ? [moreButton] : posts.length && since ? [endNotice] : [];
		updateChildren(list, [...posts.map(renderPost), ...footer]);
	};
	const applyChanges = async () => {
		/** @type {Feed} */
		const page = await getResource(`/feed?since=${since}&expand=true`, signal);
		const {items, removed_post_ids, since_cursor} = page;
		posts = [...items, ...posts.filter(({post_id}) => !removed_post_ids.includes(post_id))];
		// Every removal changes the cursor. Without hidden entries, the feed has all shown posts.
		const isOnlyArrival = items.length > 0 && !removed_post_ids.length;
		needsReload ||= since_cursor !== since && !isOnlyArrival;
		since = since_cursor;
		showPosts();
		if (page.has_more) await applyChanges();
	};
	const refreshPosts = serializeCall(async () => {
		try {
			if (since) await applyChanges();
		} catch (/** @type {any} */ error) {
			// Only a new cursor passes an unreachable post.
			if (error.code !== "cursor_expired" && !error.isUnreachable) throw error;
			needsReload = true;
		}
		if (!needsReload && !(hasOlderPosts && posts.length < minCount)) return;
		const page = await loadPosts("/feed", Math.max(minCount, posts.length), signal).catch(error => {
			if (error.code === "network" && !since && lastPosts.length) {
				posts = lastPosts;
				showPosts();
			}
			throw error;
		});
		if (!page) return;
		[posts, since, hasOlderPosts] = [page.items, page.since_cursor, !!page.next_cursor];
		needsReload = false;
		showPosts();
	}, signal);
	const moreButton = renderButton("Show more", "link more", () => {
		minCount = Math.min(posts.length + PAGE_POST_COUNT, FEED_ENTRY_COUNT);
		return refreshPosts();
	});
	keepRefreshing(refreshPosts);
	/** No cursor reports new counts or a deleted parent, so this reads the posts in view again. */
	const refreshVisiblePosts = async () => {
		const ids = posts.map(({post_id}) => post_id).filter(id => isInView(`post-${id}`));
		if (document.hidden || !ids.length) return;
		/** @type {List<Post>} */
		const {items} = await getResource(`/posts?ids=${ids}&expand=true`, signal);
		// Only the feed's own pages say in which order names changed.
		posts = posts.map(post => {
			const update = items.find(({post_id}) => post_id === post.post_id);
			return update ? {...update, author: post.author} : post;
		});
		showPosts();
		await likes.loadActs();
	};
	// A failure only postpones the new counts.
	const timer = setInterval(() => refreshVisiblePosts().catch(() => {}), COUNT_REFRESH_INTERVAL_MS);
	signal.addEventListener("abort", () => clearInterval(timer));
	const pending = renderPendingEntries(signal, ({path}) => path === POSTS_PATH, refreshPosts);
	return [renderHeader("Feed"), renderScrollArea(composer, pending, list)];
}

/** @param {string} elementId */
function isInView(elementId) {
	const box = document.getElementById(elementId)?.getBoundingClientRect();
	return !!box && box.bottom > 0 && box.top < innerHeight;
}

// The feed.

import {callApi, retryCall, waitForRefresh} from "../api.js";
import {updateChildren} from "../dom.js";
import {enqueueWrite, entryAcknowledged} from "../outbox.js";
import {
	renderButton,
	renderComposer,
	renderHeader,
	renderList,
	renderScrollArea,
} from "./components.js";
import {POSTS_PATH, findPostElement, renderPendingEntries, renderPost} from "./posts.js";

const PAGE_POST_COUNT = 20;
/** `removed_post_ids` covers this many entries. */
const FEED_ENTRY_COUNT = 200;

/** @type {View} */
export function renderFeed(signal) {
	const feed = new FeedList(signal);
	feed.followFeed();
	const composer = renderComposer("What is happening?", "Post", text =>
		enqueueWrite(POSTS_PATH, {text}),
	);
	return [
		renderHeader("Feed"),
		renderScrollArea(
			composer,
			renderPendingEntries(signal, ({path}) => path === POSTS_PATH),
			feed.element,
		),
	];
}

/** The stored posts of the feed. */
class FeedList {
	element = renderList("No posts yet. Write one, or find people to follow.");
	#moreButton = renderButton("Show more", "link more", () => this.#runStep(this.#loadOlderPosts));
	/** @type {string | null} */
	#olderCursor = null;
	#since = "";
	/** Whether a shown post may have been removed without `removed_post_ids` naming it. */
	#needsReload = false;
	/** @type {Promise<unknown>} */
	#lastStep = Promise.resolve();
	#signal;

	/** @param {AbortSignal} signal */
	constructor(signal) {
		this.#signal = signal;
		entryAcknowledged.addListener(result => {
			if ("post_id" in result) this.element.prepend(renderPost(result));
		}, signal);
	}

	/** Fills the list, and keeps it current while the page is visible. */
	async followFeed() {
		this.element.ariaBusy = "true";
		await this.#runStep(this.#reloadPosts);
		this.element.ariaBusy = null;
		for (;;) {
			await waitForRefresh(this.#signal);
			await this.#runStep(this.#applyChanges);
		}
	}

	/**
	 * Repeats `step` until it succeeds. One attempt runs at a time, so no page overtakes a removal.
	 * @param {() => Promise<void>} step
	 */
	#runStep(step) {
		const attemptStep = () =>
			step.call(this).catch(error => {
				if (error.code !== "cursor_expired") throw error;
				return this.#reloadPosts();
			});
		return retryCall(
			() => (this.#lastStep = this.#lastStep.then(attemptStep, attemptStep)),
			this.#signal,
		);
	}

	async #applyChanges() {
		for (let hasMore = true; hasMore;) {
			const page = await this.#loadPage(`since=${this.#since}`);
			const {items, removed_post_ids, since_cursor} = page;
			removed_post_ids.forEach(id => findPostElement(id)?.remove());
			this.element.prepend(...items.map(renderPost));
			// Every removal changes the cursor. Without hidden entries, the feed has all shown posts.
			const isOnlyArrival = items.length > 0 && !removed_post_ids.length;
			this.#needsReload ||= since_cursor !== this.#since && !isOnlyArrival;
			[this.#since, hasMore] = [since_cursor, page.has_more];
			this.#showPosts(this.#listPosts());
		}
		if (!this.#needsReload) return;
		// An unreachable cell can fail an older page, which must not delay the next refresh.
		await this.#reloadPosts().catch(error => {
			if (!error.isRetryable) throw error;
		});
	}

	/** Replaces the shown posts with at least as many of the newest. */
	async #reloadPosts() {
		const previousPosts = new Set(this.#listPosts());
		const query = `limit=${Math.min(Math.max(previousPosts.size, PAGE_POST_COUNT), FEED_ENTRY_COUNT)}`;
		let page = await this.#loadPage(query);
		const {items, since_cursor} = page;
		while (page.next_cursor && items.length < previousPosts.size) {
			page = await this.#loadPage(`${query}&cursor=${page.next_cursor}`);
			items.push(...page.items);
		}
		[this.#since, this.#olderCursor, this.#needsReload] = [since_cursor, page.next_cursor, false];
		const acknowledgedPosts = this.#listPosts().filter(post => !previousPosts.has(post));
		this.#showPosts([...acknowledgedPosts, ...items.map(renderPost)]);
	}

	async #loadOlderPosts() {
		if (!this.#olderCursor) return;
		const page = await this.#loadPage(`cursor=${this.#olderCursor}`);
		this.#olderCursor = page.next_cursor;
		this.#showPosts([...this.#listPosts(), ...page.items.map(renderPost)]);
	}

	/**
	 * @param {string} query
	 * @returns {Promise<Feed>}
	 */
	async #loadPage(query) {
		const page = await callApi("GET", `/feed?${query}`);
		this.#signal.throwIfAborted();
		return page;
	}

	#listPosts() {
		return [...this.element.querySelectorAll("article")];
	}

	/** @param {HTMLElement[]} posts */
	#showPosts(posts) {
		const shownPosts = [...new Set(posts)].slice(0, FEED_ENTRY_COUNT);
		const hasMore = this.#olderCursor && shownPosts.length < FEED_ENTRY_COUNT;
		updateChildren(this.element, hasMore ? [...shownPosts, this.#moreButton] : shownPosts);
	}
}

// Which posts the user likes or has reposted, and the counts to show for them.
//
// A post names neither, so both come from the user's own lists, which load again when its counts
// change. Counts are the server's. Only a change that they cannot have yet is added to them.

import {
	MAX_PAGE_ITEMS,
	MAX_RANK,
	getResource,
	ignoreNotFound,
	loadResource,
	retryCall,
	waitForRetry,
} from "./api.js";
import {Emitter} from "./dom.js";
import {changeAcknowledged, entryAcknowledged, listWrites, outboxChanged} from "./outbox.js";
import {sessionSignal} from "./session.js";

const NO_COUNTS = {like_count: 0, repost_count: 0, reply_count: 0, version: 0};
/** The counts of a feed lag by up to a minute. */
const MAX_FEED_LAG_MS = 70_000;
/** The counts of `GET /posts/{id}` normally lag by 1 s, and at most by less than the sum of these. */
const COUNT_DELAYS_MS = [1000, 2000, 3000, 5000];

export const engagementChanged = new Emitter();

/** @type {Map<string, PostCounts>} The latest that were seen. */
const knownCounts = new Map();
/** @type {Map<string, symbol>} The latest call of `pollCounts` for each post. */
const pollIds = new Map();
let unsentWrites = listWrites().filter(it => !it.refusal);

/** The user's likes or reposts, from now back to the oldest post that was shown. */
class ActLog {
	/** @type {Act[]} Newest first. */
	acts = [];
	/** @type {Map<string, {version: number, isSet: boolean}>} The state that these counts include. */
	countedStates = new Map();
	#requiredTime = Infinity;
	#oldestTime = Infinity;
	#newestTime = Infinity;
	#isOutdated = false;
	#isLoading = false;
	#path;
	#convertItem;

	/**
	 * @param {string} path
	 * @param {(item: any) => Omit<Act, "time">} convertItem
	 */
	constructor(path, convertItem) {
		this.#path = path;
		this.#convertItem = convertItem;
	}

	/**
	 * Loads the acts since `time`. An act is never older than its post.
	 * @param {boolean} isOutdated Whether another device may have added one.
	 */
	async loadActs(time = Infinity, isOutdated = true) {
		this.#isOutdated ||= isOutdated || time < Math.min(this.#requiredTime, this.#oldestTime);
		this.#requiredTime = Math.min(this.#requiredTime, time);
		if (this.#isLoading) return;
		this.#isLoading = true;
		try {
			// The posts of one page share a load.
			await Promise.resolve();
			while (this.#isOutdated) await retryCall(() => this.#loadPages());
		} finally {
			this.#isLoading = false;
		}
	}

	async #loadPages() {
		this.#isOutdated = false;
		const endTime = this.#requiredTime < this.#oldestTime ? this.#requiredTime : this.#newestTime;
		const previousActs = this.acts;
		/** @type {Act[]} */
		const acts = [];
		let [query, time] = ["", Infinity];
		do {
			const {items, next_cursor} = await getResource(this.#path + query);
			for (const it of items)
				acts.push({...this.#convertItem(it), time: Date.parse(it.created_at)});
			query = `?limit=${MAX_PAGE_ITEMS}&cursor=${next_cursor}`;
			time = next_cursor ? (acts.at(-1)?.time ?? Infinity) : 0;
		} while (time > endTime);
		// The pages may lack an act that was acknowledged meanwhile.
		if (this.acts !== previousActs) return void (this.#isOutdated = true);
		this.acts = [...acts.filter(it => it.targetId), ...this.acts.filter(it => it.time < time)];
		[this.#oldestTime, this.#newestTime] = [Math.min(this.#oldestTime, time), acts[0]?.time ?? 0];
		engagementChanged.emit();
	}

	/** @param {string} postId */
	findAct(postId) {
		return this.acts.find(it => it.targetId === postId);
	}

	/**
	 * Records an acknowledged write.
	 * @type {(targetId: string, isSet: boolean, repostId?: string) => void}
	 */
	addAct(targetId, isSet, repostId) {
		const version = knownCounts.get(targetId)?.version;
		if (version !== undefined) {
			this.countedStates.set(targetId, {version, isSet: this.#isCounted(targetId)});
			pollCounts(targetId, COUNT_DELAYS_MS);
		}
		const others = this.acts.filter(it =>
			repostId ? it.repostId !== repostId : it.targetId !== targetId,
		);
		this.acts = isSet ? [{targetId, isSet, repostId, time: Infinity}, ...others] : others;
		engagementChanged.emit();
	}

	/** @param {string} postId */
	#isCounted(postId) {
		const state = this.countedStates.get(postId);
		const isCurrent = state && state.version === knownCounts.get(postId)?.version;
		return isCurrent ? state.isSet : !!this.findAct(postId)?.isSet;
	}

	/**
	 * @param {string} postId
	 * @param {number} count The server's.
	 * @param {boolean} [unsentState] What the outbox is about to set.
	 */
	getState(postId, count, unsentState) {
		const act = this.findAct(postId);
		if (act && Date.now() - act.time < MAX_FEED_LAG_MS && !pollIds.has(postId))
			pollCounts(postId, [0, ...COUNT_DELAYS_MS]);
		const isSet = unsentState ?? !!act?.isSet;
		return {isSet, count: Math.max(count + +isSet - +this.#isCounted(postId), +isSet)};
	}
}

export const likes = new ActLog("/likes", it => ({targetId: it.post_id, isSet: it.liked}));
export const reposts = new ActLog("/accounts/me/posts", it => ({
	targetId: !it.text && it.repost_of,
	isSet: true,
	repostId: it.post_id,
}));

/** @param {ReferencedPost | Post} post */
export function getEngagement(post) {
	const id = post.post_id;
	const {reply_count, like_count, repost_count} = updateCounts(post);
	const like = unsentWrites.findLast(it => it.path === `/posts/${id}/like`);
	const repostPath = `/posts/${reposts.findAct(id)?.repostId}`;
	const repost = unsentWrites.findLast(it => it.body?.repost_of === id || it.path === repostPath);
	return {
		reply_count,
		like: likes.getState(id, like_count, like && like.method === "PUT"),
		repost: {...reposts.getState(id, repost_count, repost && !repost.method), isUnsent: !!repost},
	};
}

/**
 * Returns the latest counts of `post`.
 * @param {ReferencedPost | Post} post
 */
function updateCounts({post_id, counts = NO_COUNTS, created_at}) {
	const [previous, time] = [knownCounts.get(post_id), Date.parse(created_at)];
	if (previous && previous.version >= counts.version) return previous;
	knownCounts.set(post_id, counts);
	likes.loadActs(time, !!(previous || counts.like_count));
	if (counts.repost_count !== (previous?.repost_count ?? 0)) reposts.loadActs(time);
	return counts;
}

/**
 * Reads a post until its counts must include the user's last act.
 * @param {string} postId
 * @param {number[]} delaysMs
 */
async function pollCounts(postId, delaysMs) {
	const id = Symbol();
	pollIds.set(postId, id);
	for (const delayMs of delaysMs) {
		await waitForRetry(delayMs);
		if (pollIds.get(postId) !== id) return;
		const post = await loadResource(`/posts/${postId}`, sessionSignal, MAX_RANK).catch(
			ignoreNotFound,
		);
		if (post) updateCounts(post);
		engagementChanged.emit();
	}
	if (pollIds.get(postId) !== id) return;
	for (const log of [likes, reposts]) log.countedStates.delete(postId);
	engagementChanged.emit();
}

outboxChanged.addListener(() => {
	unsentWrites = listWrites().filter(it => !it.refusal);
	engagementChanged.emit();
});
entryAcknowledged.addListener(result => {
	if ("post_id" in result && result.repost_of)
		reposts.addAct(result.repost_of, true, result.post_id);
});
changeAcknowledged.addListener(({method, path}) => {
	const [, resource, id, action] = path.split("/");
	if (resource !== "posts") return;
	if (action === "like") likes.addAct(id, method === "PUT");
	const repost = !action && reposts.acts.find(it => it.repostId === id);
	if (repost) reposts.addAct(repost.targetId, false, id);
});

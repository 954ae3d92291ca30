// Posts and messages that wait for an acknowledgement.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it. The
// entries of one target are sent one at a time, by whichever tab has the target's lock.

import {ApiError, callApi, findResource, generateKey, retryCall} from "./api.js";
import {Emitter, showToast} from "./dom.js";
import {credentials, sessionSignal} from "./session.js";
import {loadReadSequence, recordSkippedMessages} from "./skipped-messages.js";
import {StoredMap} from "./storage.js";

const STORAGE_NAME = `outbox.${credentials?.account_id}`;

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} */
export const entryAcknowledged = new Emitter();

/** @type {StoredMap<OutboxEntry>} */
const entries = new StoredMap(STORAGE_NAME);
/** @type {StoredMap<{account_id: string, handle: string}>} */
const owners = new StoredMap("outbox-owner");
/** @type {Set<string>} */
const flushingTargets = new Set();

/**
 * Returns the entries for `path`, or all entries, oldest first.
 * @param {string} [path]
 */
export function listEntries(path) {
	return entries
		.values()
		.filter(entry => path === undefined || entry.path === path)
		.sort((first, second) => (first.position ?? 0) - (second.position ?? 0));
}

/** Returns the ids of the conversations that have a refused message. */
export function listRefusedConversationIds() {
	return listEntries().flatMap(entry => (entry.refusal && getConversationId(entry)) ?? []);
}

/**
 * @param {string} path
 * @param {OutboxEntry["body"]} body
 * @param {number[]} [readSequences]
 */
export function enqueueWrite(path, body, readSequences) {
	enqueueEntry({key: generateKey(), path, body, readSequences});
}

/**
 * Keeps the key at first, because an attempt before the refusal may have been stored.
 * @param {OutboxEntry} entry
 */
export function retryEntry({key, path, body}) {
	enqueueEntry({key, path, body, isRetry: true});
}

/** @param {string} key */
export function removeEntry(key) {
	entries.delete(key);
	outboxChanged.emit();
}

export function clearOutbox() {
	entries.clear();
	owners.delete(`${credentials?.account_id}`);
}

/**
 * Moves the entries that the account has under its ids from before a restore.
 * @param {string} account_id
 * @param {string} handle
 */
export function migrateOutbox(account_id, handle) {
	const earlier = owners.values().filter(owner => owner.handle === handle);
	for (const id of [credentials?.account_id, ...earlier.map(owner => owner.account_id)]) {
		if (id === account_id) continue;
		const [source, destination] = [id, account_id].map(it => new StoredMap(`outbox.${it}`));
		source.values().forEach(entry => destination.set(entry.key, entry));
		source.clear();
		owners.delete(`${id}`);
	}
	owners.set(account_id, {account_id, handle});
	flushTargets();
}

/** Sends the entries that an earlier page left, and those that another tab leaves when it closes. */
export function resumeOutbox() {
	addEventListener("storage", flushTargets, {signal: sessionSignal});
	flushTargets();
}

function flushTargets() {
	outboxChanged.emit();
	listEntries().forEach(flushTarget);
}

/** @param {OutboxEntry} entry */
function enqueueEntry(entry) {
	storeEntry({...entry, position: (listEntries().at(-1)?.position ?? 0) + 1});
	flushTarget(entry);
}

/** @param {OutboxEntry} entry */
function storeEntry(entry) {
	entries.set(entry.key, entry);
	outboxChanged.emit();
}

/**
 * Does nothing if the entry was discarded during its request.
 * @param {OutboxEntry} entry
 */
function updateEntry(entry) {
	if (entries.get(entry.key)) storeEntry(entry);
}

/**
 * A target is a conversation, a thread or the user's posts. Each can be in another cell.
 * @param {OutboxEntry} entry
 */
function getTarget({path, body}) {
	return body.reply_to ? `${path}/${body.reply_to}` : path;
}

/** @param {OutboxEntry} entry */
function getConversationId({path}) {
	return path.match(/^\/conversations\/(.+)\/messages$/)?.[1];
}

/** @param {string} target */
function findUnsentEntry(target) {
	return listEntries().find(entry => !entry.refusal && getTarget(entry) === target);
}

/** @param {OutboxEntry} entry */
async function flushTarget(entry) {
	const target = getTarget(entry);
	if (flushingTargets.has(target)) return;
	flushingTargets.add(target);
	try {
		while (findUnsentEntry(target)) {
			await navigator.locks.request(`zimra.${STORAGE_NAME}.${target}`, () => sendNextEntry(target));
		}
	} finally {
		flushingTargets.delete(target);
	}
}

/** @param {string} target */
async function sendNextEntry(target) {
	const entry = findUnsentEntry(target);
	if (!entry) return;
	try {
		// This waits for the end of a suspension, which refuses even the repeat of a stored write.
		if (entry.isRetry) await findResource("/accounts/me");
		let result = await retryCall(() => attemptEntry(entry));
		if ("sequence" in result) recordSkippedMessages(result, entry.readSequences ?? []);
		// A repeat is acknowledged even if its post has been deleted since.
		else result = await findResource(`/posts/${result.post_id}`);
		removeEntry(entry.key);
		if (result) entryAcknowledged.emit(result);
	} catch (error) {
		// With a revoked token, the entry waits for the next sign-in.
		if (!(error instanceof ApiError) || error.code === "unauthenticated") throw error;
		if (entry.isRetry && entries.get(entry.key)) {
			// The refusal is remembered for this key.
			storeEntry({...entry, key: generateKey(), isRetry: false});
			return removeEntry(entry.key);
		}
		updateEntry({...entry, refusal: error.message, isOrphan: error.code === "not_found"});
		// The entry itself may be on another screen.
		showToast(`A ${getConversationId(entry) ? "message" : "post"} could not be sent.`);
	}
}

/** @param {OutboxEntry} entry */
async function attemptEntry(entry) {
	const conversationId = getConversationId(entry);
	const readSequence = conversationId ? await loadReadSequence(conversationId) : undefined;
	sessionSignal.throwIfAborted();
	if (readSequence !== undefined && !entry.readSequences?.includes(readSequence)) {
		(entry.readSequences ??= []).push(readSequence);
		updateEntry(entry);
	}
	return callApi("POST", entry.path, entry.body, entry.key);
}

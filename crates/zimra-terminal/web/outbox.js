// Posts and messages that wait for an acknowledgement.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it. Any tab
// sends the oldest entry of a target. That needs no lock, which a frozen tab would keep.

import {ApiError, callApi, generateKey, retryCall} from "./api.js";
import {Emitter, showToast} from "./dom.js";
import {removeStoredFile, uploadStoredFiles} from "./files.js";
import {enqueueSend} from "./request-queue.js";
import {DRAFT_PREFIX, credentials, sessionSignal} from "./session.js";

import {StoredMap} from "./storage.js";

/** An entry's own tab has normally sent it by then. */
const TAKEOVER_DELAY_MS = 3000;
const REPLY_KEY = "zimra.reply";

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} The result may have been deleted since. */
export const entryAcknowledged = new Emitter();

const ownerId = `${credentials?.account_id}`;
const entries = openOutbox(ownerId);
/** @type {StoredMap<{account_id: string, handle: string}>} */
const owners = new StoredMap("outbox-owner");
const flushingTargets = new Set();
/** By key, the changed entries for which the storage had no space. */
const unstoredEntries = new Map();

/** @param {string} [path] Filters the entries, which are oldest first. */
export function listEntries(path) {
	return entries
		.values()
		.map(entry => unstoredEntries.get(entry.key) ?? entry)
		.filter(entry => path === undefined || entry.path === path)
		.sort((first, second) => (first.position ?? 0) - (second.position ?? 0));
}

export function listRefusedMessages() {
	return listEntries().filter(entry => entry.refusal && getConversationId(entry));
}

/** @param {Write} write */
export function enqueueWrite(write) {
	storeEntry({key: generateKey(), ...write, position: (listEntries().at(-1)?.position ?? 0) + 1});
	flushTarget(write, 0, true);
}

/**
 * Keeps the key at first, because an attempt before the refusal may have been stored.
 * @param {OutboxEntry} entry
 */
export function retryEntry({key, path, body, files}) {
	enqueueWrite({key, path, body, files, nextKey: generateKey()});
}

/** @param {string} key */
export function removeEntry(key) {
	const files = entries.get(key)?.files ?? [];
	entries.delete(key);
	// An entry that has got a new key keeps its files.
	const usedKeys = entries.values().flatMap(entry => entry.files?.map(file => file.key));
	files.filter(file => !usedKeys.includes(file.key)).forEach(removeStoredFile);
	outboxChanged.emit();
}

export function clearOutbox(id = ownerId) {
	const outbox = openOutbox(id);
	outbox.values().forEach(entry => entry.files?.forEach(removeStoredFile));
	outbox.clear();
	owners.delete(id);
}

/**
 * @param {string} id An account's id.
 * @returns {StoredMap<OutboxEntry>}
 */
export function openOutbox(id) {
	return new StoredMap(`outbox.${id}`);
}

/**
 * Moves the entries that the account has under its ids from before a restore.
 * @param {string} account_id
 * @param {string} handle
 */
export function migrateOutbox(account_id, handle) {
	const earlier = owners.values().filter(owner => owner.handle === handle);
	for (const id of [ownerId, ...earlier.map(owner => owner.account_id)]) {
		if (id === account_id) continue;
		const [source, destination] = [id, account_id].map(openOutbox);
		source.values().forEach(entry => destination.set(entry.key, entry));
		source.clear();
		owners.delete(id);
	}
	owners.set(account_id, {account_id, handle});
	flushTargets();
}

/** Sends the entries of earlier pages and other tabs. */
export function resumeOutbox() {
	addEventListener("storage", ({key, newValue}) => {
		if (key === REPLY_KEY && newValue) entryAcknowledged.emit(JSON.parse(newValue));
		outboxChanged.emit();
		setTimeout(flushTargets, TAKEOVER_DELAY_MS, 1);
	});
	flushTargets();
	migrateDrafts();
	// Unlike a sign-out, a revocation keeps the owner.
	sessionSignal.addEventListener("abort", () => owners.get(ownerId) && migrateDrafts(true));
}

function flushTargets(rank = 0) {
	outboxChanged.emit();
	listEntries().forEach(entry => flushTarget(entry, rank));
}

/** Drafts become refused entries if their session ends, or a restore changes their screen's id. */
function migrateDrafts(isRevoked = false) {
	const ownerKey = `${DRAFT_PREFIX}owner`;
	const isRestored = (sessionStorage[ownerKey] ?? ownerId) !== ownerId;
	for (const [name, text] of Object.entries(sessionStorage)) {
		const [, screen, id] = name.split("/");
		if (!text || !(isRevoked ? screen : isRestored && id)) continue;
		const [path, reply_to] = screen === "chat" ? [`/conversations/${id}/messages`] : ["/posts", id];
		enqueueWrite({path, body: {text, reply_to}, refusal: "It was a draft."});
		sessionStorage.removeItem(name);
	}
	sessionStorage[ownerKey] = ownerId;
}

/** @param {OutboxEntry} entry */
function storeEntry(entry) {
	entries.set(entry.key, entry);
	unstoredEntries.delete(entry.key);
	outboxChanged.emit();
}

/** @param {OutboxEntry} entry */
function updateEntry(entry) {
	try {
		storeEntry(entry);
	} catch {
		unstoredEntries.set(entry.key, entry);
		outboxChanged.emit();
	}
}

/**
 * A target is a conversation, a thread or the user's posts. Each can be in another cell. Its
 * entries with files are a target of their own, so no text waits for an upload.
 * @param {Write} write
 */
function getTarget({path, body, files}) {
	return `${path}/${body.reply_to}/${!!files?.length}`;
}

/** @param {OutboxEntry} entry A post has none. */
export function getConversationId({path}) {
	return path.split("/")[2];
}

/** @param {string} target */
function findUnsentEntry(target) {
	return listEntries().find(entry => !entry.refusal && getTarget(entry) === target);
}

/**
 * Only the first attempt of a new entry passes the backlog.
 * @param {Write} write
 */
async function flushTarget(write, rank = 0, isNew = false) {
	const target = getTarget(write);
	if (flushingTargets.has(target)) return;
	flushingTargets.add(target);
	const sendEntry = () => sendNextEntry(target).finally(() => (isNew = false));
	const sendInTurn = () => (isNew ? sendEntry() : enqueueSend(sendEntry));
	try {
		while (findUnsentEntry(target)) await retryCall(sendEntry, undefined, rank, sendInTurn);
	} finally {
		flushingTargets.delete(target);
	}
}

/** @param {string} target */
async function sendNextEntry(target) {
	const entry = findUnsentEntry(target);
	if (!entry) return;
	const {key, path, body, nextKey} = entry;
	const conversationId = getConversationId(entry);
	sessionSignal.throwIfAborted();
	try {
		const purpose = conversationId ? "message" : "post";
		const attachments = entry.files?.length
			? await uploadStoredFiles(entry.files, purpose)
			: undefined;
		if (!entries.get(key)) return;
		const result = await callApi("POST", path, {...body, attachments}, {key});
		if (!entries.get(key)) return;
		removeEntry(key);
		entryAcknowledged.emit(result);
		if (body.reply_to) localStorage[REPLY_KEY] = JSON.stringify(result, ["post_id", "reply_to"]);
		delete localStorage[REPLY_KEY];
	} catch (error) {
		// With a revoked token, the entry waits for the next sign-in.
		if (!(error instanceof ApiError) || error.isRetryable || error.code === "unauthenticated")
			throw error;
		if (!entries.get(key)) return;
		// A suspension refuses even the repeat of a stored write. Other refusals are final for the key.
		if (nextKey && !error.isSuspension) {
			storeEntry({...entry, key: nextKey, nextKey: undefined});
			return removeEntry(key);
		}
		updateEntry({...entry, refusal: error.message});
		// The entry itself may be on another screen.
		showToast(`A ${conversationId ? "message" : "post"} could not be sent.`);
	}
}

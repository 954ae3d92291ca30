// The writes that wait for an acknowledgement: posts, messages and changes. A change is any other
// write, such as an edit, a like or a setting, and has a `method`.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it. Any tab
// sends the oldest entry of a target. That needs no lock, which a frozen tab would keep.

import {ApiError, callApi, generateKey, ignoreNotFound, retryCall} from "./api.js";
import {Emitter, showToast} from "./dom.js";
import {getDraft, listDraftUrls, updateDraft} from "./drafts.js";
import {removeStoredFile, uploadStoredFiles} from "./files.js";
import {enqueueSend} from "./request-queue.js";
import {DRAFT_PREFIX, credentials, sessionSignal} from "./session.js";

import {StoredMap} from "./storage.js";

/** An entry's own tab has normally sent it by then. */
const TAKEOVER_DELAY_MS = 3000;
const REPLY_KEY = "zimra.reply";
/** Changes are apart, because a tab of version 0.6.0 would send them with `POST`. */
const STORE_NAMES = ["outbox", "changes"];

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} The result may have been deleted since. */
export const entryAcknowledged = new Emitter();
/** @type {Emitter<OutboxEntry & {result?: any}>} One that another tab has sent lacks `result`. */
export const changeAcknowledged = new Emitter();

const ownerId = `${credentials?.account_id}`;
const entries = openOutbox(ownerId);
/** @type {StoredMap<{account_id: string, handle: string}>} */
const owners = new StoredMap("outbox-owner");
const flushingTargets = new Set();
/** By key, the changed entries for which the storage had no space. */
const unstoredEntries = new Map();

/** Returns all entries, oldest first. */
export function listWrites() {
	return entries
		.values()
		.map(entry => unstoredEntries.get(entry.key) ?? entry)
		.sort((first, second) => (first.position ?? 0) - (second.position ?? 0));
}

/** @param {string} [path] Filters the posts and messages. */
export function listEntries(path) {
	return listWrites().filter(entry => !entry.method && (!path || entry.path === path));
}

/** @param {string} [path] Filters the changes that are not refused. */
export function listChanges(path) {
	return listWrites().filter(it => it.method && !it.refusal && (!path || it.path === path));
}

/** Returns the keys of the files in the outboxes of all accounts. */
export function listFileKeys() {
	const writes = STORE_NAMES.flatMap(name => new StoredMap(name).values());
	return writes.flatMap((/** @type {OutboxEntry} */ it) => it.files ?? []).map(it => it.key);
}

export function listRefusedMessages() {
	return listEntries().filter(entry => entry.refusal && getConversationId(entry));
}

/** @param {Write} write */
export function enqueueWrite(write) {
	storeEntry({key: generateKey(), ...write, position: (listWrites().at(-1)?.position ?? 0) + 1});
	flushTarget(write, 0, true);
}

/**
 * Returns whether the change was saved, once it is acknowledged or refused. It replaces the refused
 * changes of the same fields.
 * @type {SendChange}
 */
export function sendChange(label, method, path, body, files) {
	const [key, controller] = [generateKey(), new AbortController()];
	enqueueWrite({key, label, method, path, body, files});
	for (const it of listWrites()) {
		const isReplaced = Object.keys(it.body ?? {}).every(name => name in Object(body));
		if (it.refusal && it.path === path && method !== "POST" && isReplaced) removeEntry(it.key);
	}
	return new Promise(resolve =>
		outboxChanged.addListener(() => {
			const entry = listWrites().find(it => it.key === key);
			if (entry && !entry.refusal) return;
			controller.abort();
			resolve(!entry);
		}, controller.signal),
	);
}

/**
 * Keeps the key at first, because an attempt before the refusal may have been stored.
 * @param {OutboxEntry} entry
 */
export function retryEntry(entry) {
	enqueueWrite({...entry, refusal: undefined, nextKey: generateKey()});
}

/** @param {string} key */
export function removeEntry(key) {
	const files = entries.get(key)?.files ?? [];
	entries.delete(key);
	// An entry that has got a new key keeps its files.
	files.filter(file => !listFileKeys().includes(file.key)).forEach(removeStoredFile);
	outboxChanged.emit();
}

/** Leaves the entries' files to `eraseUnusedFiles`. */
export function clearOutbox(id = ownerId) {
	openOutbox(id).clear();
	owners.delete(id);
}

/**
 * @param {string} id An account's id.
 * @returns {Pick<StoredMap<OutboxEntry>, "get" | "set" | "delete" | "clear" | "values">}
 */
export function openOutbox(id) {
	const stores = STORE_NAMES.map(name => new StoredMap(`${name}.${id}`));
	return {
		get: key => stores[0].get(key) ?? stores[1].get(key),
		set: (key, entry) => stores[entry.method ? 1 : 0].set(key, entry),
		delete: key => stores.forEach(store => store.delete(key)),
		clear: () => stores.forEach(store => store.clear()),
		values: () => stores.flatMap(store => store.values()),
	};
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
	addEventListener("storage", ({key, oldValue, newValue}) => {
		const change = key?.startsWith("zimra.changes.") && !newValue && JSON.parse(`${oldValue}`);
		if (change && !change.refusal && !change.nextKey) changeAcknowledged.emit(change);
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
	listWrites().forEach(entry => flushTarget(entry, rank));
}

/** Drafts become refused entries if their session ends, or a restore changes their screen's id. */
function migrateDrafts(isRevoked = false) {
	const ownerKey = `${DRAFT_PREFIX}owner`;
	const isRestored = (sessionStorage[ownerKey] ?? ownerId) !== ownerId;
	for (const url of listDraftUrls()) {
		const [[, screen, id], draft] = [url.split("/"), getDraft(url)];
		if (!isRevoked && !(isRestored && id)) continue;
		const [path, reply_to] = screen === "chat" ? [`/conversations/${id}/messages`] : ["/posts", id];
		const [{text, edit}, refusal] = [draft, "It was a draft."];
		const files = draft.files.filter(file => file.details);
		// A restore can give the number of the quoted message to another.
		const body = {text, reply_to, reply_to_sequence: isRevoked ? draft.quotedSequence : undefined};
		if (text || files.length) enqueueWrite({path, body, files, refusal});
		if (edit) {
			const change = {label: "Edit", method: "PATCH", path: `${path}/${edit.sequence}`};
			enqueueWrite({...change, body: {text: edit.text}, refusal});
		}
		updateDraft(url, {text: "", files: [], quotedSequence: undefined, edit: undefined});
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
 * A target is a conversation, a post, an account, a thread or the user's posts. Each can be in another
 * cell. Its posts or messages with files are a target of their own, so no text waits for an upload.
 * @param {Write} write
 */
function getTarget({method, path, body, files}) {
	return `${path.split("/")[2] ?? path}/${body?.reply_to}/${!method && !!files?.length}`;
}

/** @param {{path: string}} entry A post has none. */
export function getConversationId({path}) {
	return path.split("/")[2];
}

/** @param {string} target */
function findUnsentEntry(target) {
	return listWrites().find(entry => !entry.refusal && getTarget(entry) === target);
}

/**
 * The order across targets: a change of who sees a write keeps its order with that write. So a change
 * of members and the other writes of its conversation never overtake each other, and no position
 * overtakes the end of its sharing.
 * @param {{path: string, key?: string}} write Without `key`, it follows all entries.
 */
export function isBlocked(write) {
	for (const it of listWrites()) {
		if (it.key === write.key) break;
		const isDependency =
			write.path === "/positions"
				? Object(it.body).share_read_position === false
				: getConversationId(it) === getConversationId(write) &&
					(it.path + write.path).includes("/members/");
		if (isDependency && !it.refusal) return true;
	}
	return false;
}

export function waitForOutboxChange() {
	const controller = new AbortController();
	return new Promise(resolve => outboxChanged.addListener(resolve, controller.signal)).then(() =>
		controller.abort(),
	);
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
		for (let entry; (entry = findUnsentEntry(target));) {
			if (isBlocked(entry)) await waitForOutboxChange();
			else await retryCall(sendEntry, undefined, rank, sendInTurn);
		}
	} finally {
		flushingTargets.delete(target);
	}
}

/** @param {string} target */
async function sendNextEntry(target) {
	const entry = findUnsentEntry(target);
	if (!entry || isBlocked(entry)) return;
	const {key, method, body, nextKey} = entry;
	sessionSignal.throwIfAborted();
	try {
		const result = await sendRequest(entry);
		if (!entries.get(key)) return;
		if (method) changeAcknowledged.emit({...entry, result});
		removeEntry(key);
		if (method) return;
		entryAcknowledged.emit(result);
		if (body?.reply_to || body?.repost_of)
			localStorage[REPLY_KEY] = JSON.stringify(result, ["post_id", "reply_to", "repost_of"]);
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
		if (!method) showToast(`A ${getConversationId(entry) ? "message" : "post"} could not be sent.`);
	}
}

/** @param {OutboxEntry} entry The only change with a file is that of the avatar. */
async function sendRequest(entry) {
	const {key, method, path, files} = entry;
	/** @type {object | undefined} */
	let body = entry.body;
	if (files?.length) {
		const purpose = method ? "avatar" : getConversationId(entry) ? "message" : "post";
		const attachments = await uploadStoredFiles(files, purpose);
		body = method ? {media_id: attachments[0].media_id} : {...body, attachments};
	}
	if (!entries.get(key)) return;
	const request = callApi(method ?? "POST", path, body, {key});
	return method === "DELETE" ? request.catch(ignoreNotFound) : request;
}

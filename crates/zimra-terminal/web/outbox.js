// Posts and messages that wait for an acknowledgement.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it. The
// entries of one target are sent one at a time, by whichever tab has the target's lock.

import { ApiError, callApi, generateKey, retryCall } from "./api.js";
import { Emitter, showToast } from "./dom.js";
import { credentials, sessionSignal } from "./session.js";
import { loadReadSequence, recordSkippedMessages } from "./skipped-messages.js";
import { StoredMap } from "./storage.js";

const STORAGE_NAME = `outbox.${credentials?.account_id}`;

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} */
export const entryAcknowledged = new Emitter();

/** @type {StoredMap<OutboxEntry>} */
const entries = new StoredMap(STORAGE_NAME);
/** @type {Set<string>} */
const flushingTargets = new Set();

/**
 * Returns the entries for `path`, or all entries, oldest first.
 * @param {string} [path]
 * @returns {OutboxEntry[]}
 */
export function listEntries(path) {
  return entries
    .values()
    .filter((entry) => path === undefined || entry.path === path)
    .sort((first, second) => (first.position ?? 0) - (second.position ?? 0));
}

/** Returns the ids of the conversations that have a refused message. */
export function listRefusedConversationIds() {
  return listEntries().flatMap((entry) => (entry.refusal && getConversationId(entry)) ?? []);
}

/**
 * @param {string} path
 * @param {OutboxEntry["body"]} body
 * @param {number[]} [readSequences]
 */
export function enqueueWrite(path, body, readSequences) {
  const position = (listEntries().at(-1)?.position ?? 0) + 1;
  const entry = { key: generateKey(), position, path, body, readSequences };
  storeEntry(entry);
  flushTarget(entry);
}

/**
 * Sends a refused entry again with a new key, because the refusal is remembered for the old one.
 * @param {OutboxEntry} entry
 */
export function retryEntry({ key, path, body }) {
  enqueueWrite(path, body);
  removeEntry(key);
}

/** @param {string} key */
export function removeEntry(key) {
  entries.delete(key);
  outboxChanged.emit();
}

export function clearOutbox() {
  entries.clear();
}

/** Sends the entries that an earlier page left, and those that another tab leaves when it closes. */
export function resumeOutbox() {
  const flushTargets = () => {
    outboxChanged.emit();
    listEntries().forEach(flushTarget);
  };
  addEventListener("storage", flushTargets, { signal: sessionSignal });
  flushTargets();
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
function getTarget({ path, body }) {
  return body.reply_to ? `${path}/${body.reply_to}` : path;
}

/** @param {OutboxEntry} entry */
function getConversationId({ path }) {
  return path.match(/^\/conversations\/(.+)\/messages$/)?.[1];
}

/** @param {string} target */
function findUnsentEntry(target) {
  return listEntries().find((entry) => !entry.refusal && getTarget(entry) === target);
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
    const result = await retryCall(() => attemptEntry(entry));
    if ("sequence" in result) recordSkippedMessages(result, entry.readSequences ?? []);
    removeEntry(entry.key);
    entryAcknowledged.emit(result);
  } catch (error) {
    // With a revoked token, the entry waits for the next sign-in.
    if (!(error instanceof ApiError) || error.code === "unauthenticated") throw error;
    updateEntry({ ...entry, refusal: error.message });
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

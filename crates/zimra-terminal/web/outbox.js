// Posts and messages that wait for an acknowledgement.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it.

import { ApiError, callApi, generateKey, retryCall } from "./api.js";
import { Emitter } from "./dom.js";
import { credentials } from "./session.js";

const STORAGE_PREFIX = `zimra.outbox.${credentials?.account_id}.`;

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} */
export const entryAcknowledged = new Emitter();

/**
 * Entries of one path are sent one at a time, which keeps their order. Paths are independent.
 * @type {Set<string>}
 */
const flushingPaths = new Set();

/**
 * Returns the entries for `path`, or all entries, oldest first.
 * @param {string} [path]
 * @returns {OutboxEntry[]}
 */
export function listEntries(path) {
  return Object.entries(localStorage)
    .filter(([name]) => name.startsWith(STORAGE_PREFIX))
    .sort(([first], [second]) => (first < second ? -1 : 1))
    .map(([, json]) => JSON.parse(json))
    .filter((entry) => path === undefined || entry.path === path);
}

/**
 * @param {string} path
 * @param {OutboxEntry["body"]} body
 */
export function enqueueWrite(path, body) {
  storeEntry({ key: generateKey(), path, body });
  flushPath(path);
}

/** @param {string} key */
export function removeEntry(key) {
  localStorage.removeItem(STORAGE_PREFIX + key);
  outboxChanged.emit();
}

/** Sends the entries that an earlier page left. */
export function resumeOutbox() {
  listEntries().forEach((entry) => flushPath(entry.path));
  addEventListener("storage", () => outboxChanged.emit());
}

/** @param {OutboxEntry} entry */
function storeEntry(entry) {
  localStorage.setItem(STORAGE_PREFIX + entry.key, JSON.stringify(entry));
  outboxChanged.emit();
}

/** @param {string} path */
async function flushPath(path) {
  const entry = listEntries(path).find(({ refusal }) => !refusal);
  if (!entry || flushingPaths.has(path)) return;
  flushingPaths.add(path);
  try {
    const result = await retryCall(() => callApi("POST", path, entry.body, entry.key));
    removeEntry(entry.key);
    entryAcknowledged.emit(result);
  } catch (error) {
    // With a revoked token, the entry waits for the next sign-in.
    if (!(error instanceof ApiError) || error.code === "unauthenticated") throw error;
    storeEntry({ ...entry, refusal: error.message });
  } finally {
    flushingPaths.delete(path);
  }
  flushPath(path);
}

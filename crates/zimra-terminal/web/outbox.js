// Posts and messages that wait for an acknowledgement.
//
// An entry is stored with its idempotency key before it is sent, and removed only after it is
// acknowledged. So a reload, a lost reply or a second tab neither loses nor duplicates it. The
// entries of one path are sent one at a time, by whichever tab has the path's lock.

import { ApiError, callApi, generateKey, retryCall } from "./api.js";
import { Emitter } from "./dom.js";
import { credentials, sessionSignal } from "./session.js";

const STORAGE_PREFIX = `zimra.outbox.${credentials?.account_id}.`;

export const outboxChanged = new Emitter();
/** @type {Emitter<Post | Message>} */
export const entryAcknowledged = new Emitter();

/** @type {Set<string>} */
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
    .map(([, json]) => ({ position: 0, ...JSON.parse(json) }))
    .filter((entry) => path === undefined || entry.path === path)
    .sort((first, second) => first.position - second.position);
}

/**
 * @param {string} path
 * @param {OutboxEntry["body"]} body
 */
export function enqueueWrite(path, body) {
  const position = (listEntries().at(-1)?.position ?? 0) + 1;
  storeEntry({ key: generateKey(), position, path, body });
  flushPath(path);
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
  localStorage.removeItem(STORAGE_PREFIX + key);
  outboxChanged.emit();
}

/** Sends the entries that an earlier page left, and those that another tab leaves when it closes. */
export function resumeOutbox() {
  const flushPaths = () => {
    outboxChanged.emit();
    listEntries().forEach((entry) => flushPath(entry.path));
  };
  addEventListener("storage", flushPaths, { signal: sessionSignal });
  flushPaths();
}

/** @param {OutboxEntry} entry */
function storeEntry(entry) {
  localStorage.setItem(STORAGE_PREFIX + entry.key, JSON.stringify(entry));
  outboxChanged.emit();
}

/** @param {string} path */
function findUnsentEntry(path) {
  return listEntries(path).find(({ refusal }) => !refusal);
}

/** @param {string} path */
async function flushPath(path) {
  if (flushingPaths.has(path)) return;
  flushingPaths.add(path);
  try {
    while (findUnsentEntry(path)) {
      await navigator.locks.request(STORAGE_PREFIX + path, () => sendNextEntry(path));
    }
  } finally {
    flushingPaths.delete(path);
  }
}

/** @param {string} path */
async function sendNextEntry(path) {
  const entry = findUnsentEntry(path);
  if (!entry) return;
  try {
    const result = await retryCall(() => callApi("POST", path, entry.body, entry.key));
    removeEntry(entry.key);
    entryAcknowledged.emit(result);
  } catch (error) {
    // With a revoked token, the entry waits for the next sign-in.
    if (!(error instanceof ApiError) || error.code === "unauthenticated") throw error;
    storeEntry({ ...entry, refusal: error.message });
  }
}

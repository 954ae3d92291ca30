// Disposes of an ended session's token and unsent entries.

import {callApi, retryCall} from "./api.js";
import {listDraftUrls} from "./drafts.js";
import {eraseUnusedFiles} from "./files.js";
import {clearOutbox, listFileKeys, listWrites, openOutbox} from "./outbox.js";
import {credentials, isOwnAccount, replaceCredentials} from "./session.js";
import {StoredMap} from "./storage.js";

/** A token is a session id and a secret, each of this length. */
const TOKEN_PART_BYTES = 16;
const DELETION_CHECK_INTERVAL_MS = 60_000;

/** @type {StoredMap<{session_id: string, token: string}>} */
const pendingRevocations = new StoredMap("revocation");
/** @type {StoredMap<{account_id: string, token: string}>} Each token lacks its secret. */
const revokedSessions = new StoredMap("revoked");

/** The token leaves this device at once. Its revocation is repeated until it is acknowledged. */
export async function signOut() {
	const question = "Your unsent posts, messages and changes will be discarded. Sign out?";
	const hasInput = listDraftUrls().length || listWrites().length;
	if (!credentials || (hasInput && !confirm(question))) return;
	const {session_id} = credentials;
	const token = await deriveRevocationToken(credentials.token);
	clearOutbox();
	// The reload would interrupt this. If it fails, the next page repeats it.
	await eraseUnusedFiles(listFileKeys).catch(() => {});
	pendingRevocations.set(session_id, {session_id, token});
	sendRevocations();
	replaceCredentials(null);
}

/** Erases the files that ended sessions have left outside the outboxes. */
export function eraseOrphanedFiles() {
	return eraseUnusedFiles(listFileKeys, credentials?.session_id);
}

/** Includes those of earlier pages. */
export function sendRevocations() {
	pendingRevocations.values().forEach(async ({session_id, token}) => {
		const path = `/sessions/${session_id}`;
		const sendRevocation = () => callApi("DELETE", path, undefined, {token, keepalive: true});
		await retryCall(sendRevocation).catch(error => {
			if (error.code !== "unauthenticated") throw error;
		});
		pendingRevocations.delete(session_id);
	});
}

/** @param {boolean} isAccountDeleted */
export function handleRevocation(isAccountDeleted) {
	if (isAccountDeleted) {
		clearOutbox();
		return replaceCredentials(null, "The account is deleted, and anything unsent is discarded.");
	}
	if (credentials) {
		const {account_id} = credentials;
		const token = replaceSecret(credentials.token, new Uint8Array(TOKEN_PART_BYTES));
		revokedSessions.set(account_id, {account_id, token});
	}
	const notice =
		"You were signed out. Your unsent posts and messages are sent when you sign in, if the account still exists.";
	replaceCredentials(null, listWrites().length ? notice : "You were signed out on another device.");
}

/** Discards the unsent entries of revoked sessions once a 401 names their account's deletion. */
export function watchDeletions() {
	for (const {account_id, token} of revokedSessions.values()) {
		if (isOwnAccount(account_id) || !openOutbox(account_id).values().length) {
			revokedSessions.delete(account_id);
			continue;
		}
		callApi("GET", "/accounts/me", undefined, {token}).catch(error => {
			if (!error.isAccountDeleted) return;
			clearOutbox(account_id);
			revokedSessions.delete(account_id);
			return eraseOrphanedFiles();
		});
	}
	if (revokedSessions.values().length) setTimeout(watchDeletions, DELETION_CHECK_INTERVAL_MS);
}

/**
 * Replaces the secret of `token` with its hash. The result permits only the session's revocation.
 * @param {string} token
 */
async function deriveRevocationToken(token) {
	const hash = await crypto.subtle.digest("SHA-256", decodeToken(token).subarray(TOKEN_PART_BYTES));
	return replaceSecret(token, new Uint8Array(hash, 0, TOKEN_PART_BYTES));
}

/**
 * @param {string} token
 * @param {Uint8Array} secret
 */
function replaceSecret(token, secret) {
	const base64 = btoa(
		String.fromCharCode(...decodeToken(token).slice(0, TOKEN_PART_BYTES), ...secret),
	);
	return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** @param {string} token */
function decodeToken(token) {
	const text = atob(token.replaceAll("-", "+").replaceAll("_", "/"));
	return Uint8Array.from(text, character => character.charCodeAt(0));
}

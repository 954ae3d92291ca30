// Disposes of an ended session's token and unsent entries.

import {callApi, retryCall} from "./api.js";
import {clearOutbox, listEntries} from "./outbox.js";
import {credentials, replaceCredentials} from "./session.js";
import {StoredMap} from "./storage.js";

/** A token is a session id and a secret, each of this length. */
const TOKEN_PART_BYTES = 16;

/** @type {StoredMap<{session_id: string, token: string}>} */
const pendingRevocations = new StoredMap("revocation");

/** The token leaves this device at once. Its revocation is repeated until it is acknowledged. */
export async function signOut() {
	const question = "Your unsent posts and messages will be discarded. Sign out?";
	const hasDraft = Object.entries(sessionStorage).some(
		([name, text]) => text && name.includes("/"),
	);
	if (!credentials || ((hasDraft || listEntries().length) && !confirm(question))) return;
	const {session_id} = credentials;
	const token = await deriveRevocationToken(credentials.token);
	clearOutbox();
	pendingRevocations.set(session_id, {session_id, token});
	sendRevocations();
	replaceCredentials(null);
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
	const notice =
		"You were signed out. Your unsent posts and messages are sent when you sign in, if the account still exists.";
	replaceCredentials(
		null,
		listEntries().length ? notice : "You were signed out on another device.",
	);
}

/**
 * Replaces the secret of `token` with its hash. The result permits only the session's revocation.
 * @param {string} token
 */
async function deriveRevocationToken(token) {
	const text = atob(token.replaceAll("-", "+").replaceAll("_", "/"));
	const bytes = Uint8Array.from(text, character => character.charCodeAt(0));
	const secret = bytes.subarray(TOKEN_PART_BYTES);
	secret.set(new Uint8Array(await crypto.subtle.digest("SHA-256", secret), 0, TOKEN_PART_BYTES));
	const base64 = btoa(String.fromCharCode(...bytes));
	return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

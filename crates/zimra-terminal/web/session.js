// The credentials of this browser. They are fixed for the life of the page: a change reloads it.

import {StoredMap} from "./storage.js";

const STORAGE_KEY = "zimra.credentials";
const NOTICE_KEY = "zimra.sign-out-notice";
/** Version 0.6.0 kept the id of one account there. */
const OLD_REMINDER_KEY = "zimra.code-reminder";
const storedText = localStorage.getItem(STORAGE_KEY);
const controller = new AbortController();

/** @type {Credentials | null} */
export const credentials = JSON.parse(storedText ?? "null");
/** Aborts when the page's credentials become obsolete. The reload that follows may take long. */
export const sessionSignal = controller.signal;
/** What the sign-in screen says about the end of the last session. */
export const signOutNotice = localStorage.getItem(NOTICE_KEY);
export const DRAFT_PREFIX = `zimra.draft.${credentials?.session_id}.`;

/** @type {StoredMap<true>} The accounts that may lack a recovery code, by id or by `@handle`. */
export const codeReminders = new StoredMap("code-reminder");

/**
 * @param {Credentials | null} value
 * @param {string} [notice] The next `signOutNotice`.
 */
export function replaceCredentials(value, notice = "") {
	// A page that is obsolete must not sign out whoever signed in after it.
	if (value || !isObsolete()) {
		localStorage.setItem(NOTICE_KEY, notice);
		localStorage.setItem(STORAGE_KEY, JSON.stringify(value));
	}
	endSession();
}

/** @param {string | undefined} accountId */
export function isOwnAccount(accountId) {
	return accountId === credentials?.account_id;
}

export function showCodeReminder() {
	const isDue = !sessionSignal.aborted && codeReminders.get(`${credentials?.account_id}`);
	document.getElementById("code-banner")?.toggleAttribute("hidden", !isDue);
}

/**
 * Gives the reminder of `name`, if there is one, to `accountId`.
 * @param {string} name
 * @param {string} accountId
 */
export function moveCodeReminder(name, accountId) {
	if (name === accountId || !codeReminders.get(name)) return;
	codeReminders.delete(name);
	codeReminders.set(accountId, true);
	showCodeReminder();
}

export function isInvitationOpen() {
	return location.hash.startsWith("#/invite/");
}

function isObsolete() {
	return localStorage.getItem(STORAGE_KEY) !== storedText;
}

function endSession() {
	controller.abort();
	showCodeReminder();
	// A restore keeps the token, and the drafts.
	if (!localStorage.getItem(STORAGE_KEY)?.includes(`${credentials?.token}`)) {
		sessionStorage.clear();
		globalThis.caches?.delete("zimra.push");
	}
	// A link stays open through a sign-in. Any other screen may be private to the previous user.
	if (isInvitationOpen() || (!credentials && location.hash)) location.reload();
	else location.replace("/");
}

const remindedId = localStorage.getItem(OLD_REMINDER_KEY);
localStorage.removeItem(OLD_REMINDER_KEY);
if (remindedId) codeReminders.set(remindedId, true);

// A session may have ended while this tab was at another address.
for (const key of Object.keys(sessionStorage)) {
	if (!key.startsWith(DRAFT_PREFIX)) sessionStorage.removeItem(key);
}

// Another tab signed in or out, or the page returned from the back/forward cache.
for (const type of ["storage", "pageshow"]) {
	addEventListener(type, () => isObsolete() && endSession());
}

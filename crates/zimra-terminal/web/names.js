// The names of the accounts that a conversation mentions, including its former members.

import {MAX_RANK, ignoreNotFound, loadResource} from "./api.js";
import {Emitter} from "./dom.js";
import {conversations} from "./inbox.js";
import {isOwnAccount, sessionSignal} from "./session.js";

const LOADING_NAME = "…";

export const nameLoaded = new Emitter();

/** @type {Map<string, string>} */
const namesByAccountId = new Map();

/** @param {Account} [account] Its names are empty if it is deleted, suspended or unreachable. */
export function getDisplayName(account) {
	return account?.display_name || "Unavailable account";
}

/**
 * Returns a placeholder if the name must be loaded, which ends with `nameLoaded`.
 * @param {string} conversationId
 * @param {string} accountId
 */
export function getMemberName(conversationId, accountId) {
	if (isOwnAccount(accountId)) return "You";
	const {members, last_message} = conversations.get(conversationId) ?? {};
	if (last_message?.sender?.account_id === accountId)
		namesByAccountId.set(accountId, getDisplayName(last_message.sender));
	const member = members?.find(({account_id}) => account_id === accountId);
	if (member) return getDisplayName(member);
	if (!namesByAccountId.has(accountId)) loadName(accountId);
	return namesByAccountId.get(accountId) ?? LOADING_NAME;
}

/** @param {string} accountId */
async function loadName(accountId) {
	namesByAccountId.set(accountId, LOADING_NAME);
	const request = loadResource(`/accounts/${accountId}`, sessionSignal, MAX_RANK - 1);
	namesByAccountId.set(accountId, getDisplayName(await request.catch(ignoreNotFound)));
	nameLoaded.emit();
}

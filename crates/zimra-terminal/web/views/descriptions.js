// The title of a conversation, and the one-line description of a record.

import {getDisplayName, getMemberName} from "../names.js";
import {DRAFT_PREFIX, isOwnAccount} from "../session.js";
import {describeFile} from "./attachments.js";

/** Like the tab's drafts, this item ends with the session. */
const TITLES_KEY = `${DRAFT_PREFIX}titles`;
const MAX_TITLE_COUNT = 50;

/**
 * Returns the titles that this tab has shown last, by conversation id. They serve a reload while offline.
 * @returns {Map<string, string>}
 */
export function getStoredTitles() {
	return new Map(JSON.parse(sessionStorage.getItem(TITLES_KEY) ?? "[]"));
}

/** @param {Conversation[]} shownConversations */
export function storeTitles(shownConversations) {
	const titles = new Map(shownConversations.map(it => [it.conversation_id, getTitle(it)]));
	for (const [id, title] of getStoredTitles()) titles.set(id, titles.get(id) ?? title);
	try {
		sessionStorage.setItem(TITLES_KEY, JSON.stringify([...titles].slice(0, MAX_TITLE_COUNT)));
	} catch {
		// A full storage only loses the titles of an offline reload.
	}
}

/** @param {Conversation} conversation */
export function getTitle(conversation) {
	const {kind, peer, title} = conversation;
	if (kind === "direct") return getDisplayName(peer);
	return kind === "group" ? title || "Group" : "Loading…";
}

/** @param {Message} message */
export function describeMessage(message) {
	const {conversation_id, kind, text, sender_id, account_id, role, title, attachments} = message;
	if (message.withheld) return "Hidden by a block";
	if (kind === "text")
		return (message.edit?.text ?? text) || describeFile(attachments?.[0].content_type ?? "");
	if (kind === "deleted") return "Message deleted";
	const sender = isolateText(getMemberName(conversation_id, sender_id));
	if (!account_id) return `${sender} changed the title to “${isolateText(title)}”`;
	const member = isolateText(getMemberName(conversation_id, account_id));
	if (kind === "role_changed")
		return `${member} became ${role === "admin" ? "an admin" : "a member"}`;
	const isAdded = kind === "member_added";
	if (account_id === sender_id) return `${member} ${isAdded ? "joined" : "left"}`;
	return `${sender} ${isAdded ? "added" : "removed"} ${isOwnAccount(account_id) ? "you" : member}`;
}

/**
 * Like `<bdi>`, keeps right-to-left text from reordering the sentence around it.
 * @param {string} [text]
 */
function isolateText(text) {
	return `\u2068${text}\u2069`;
}

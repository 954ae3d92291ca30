// The list of conversations.

import {createElement} from "../dom.js";
import {conversations, inboxChanged, listConversations, loadInbox} from "../inbox.js";
import {getDisplayName, getMemberName, nameLoaded} from "../names.js";
import {getConversationId, listRefusedMessages, outboxChanged} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {countUnreadMessages} from "../skipped-messages.js";
import {describeFile} from "./attachments.js";
import {
	renderAvatar,
	renderButton,
	renderEntry,
	renderHeader,
	renderList,
	renderScrollArea,
	renderTime,
} from "./components.js";

const PAGE_ROW_COUNT = 20;

/** @type {View} */
export function renderChats(signal) {
	const list = renderList("No chats yet.");
	let rowCount = PAGE_ROW_COUNT;
	const moreButton = renderButton("Show more", "link more", () => {
		rowCount += PAGE_ROW_COUNT;
		updateRows();
	});
	const updateRows = () => {
		const [sorted, refused] = [listConversations(), listRefusedMessages()];
		const refusedIds = refused.map(getConversationId);
		const rows = sorted
			.slice(0, rowCount)
			.map(item => renderConversationRow(item, refusedIds.includes(item.conversation_id)));
		const orphans = refused.filter(entry => !conversations.has(getConversationId(entry)));
		list.ariaBusy = null;
		list.replaceChildren(...orphans.map(entry => renderEntry(entry, "article")), ...rows);
		if (sorted.length > rowCount) list.append(moreButton);
	};
	inboxChanged.addListener(updateRows, signal);
	outboxChanged.addListener(updateRows, signal);
	nameLoaded.addListener(updateRows, signal);
	loadInbox().then(updateRows);
	const action = createElement("a", {className: "link", href: "#/new-chat"}, "New chat");
	return [renderHeader("Chats", {action}), renderScrollArea(list)];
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
	if (kind === "text") return text || describeFile(attachments?.[0].content_type ?? "");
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

/**
 * @param {Conversation} conversation
 * @param {boolean} hasRefusedMessage
 */
function renderConversationRow(conversation, hasRefusedMessage) {
	const {conversation_id, last_message, peer} = conversation;
	const title = getTitle(conversation);
	const emptyText =
		conversation.last_sequence || conversation.kind === "unavailable" ? "" : "No messages yet";
	const summary = createElement(
		"span",
		"row-text",
		createElement("bdi", "name", title),
		createElement("small", {}, last_message ? describeMessage(last_message) : emptyText),
	);
	return createElement(
		"a",
		{id: `chat-${conversation_id}`, className: "row", href: `#/chat/${conversation_id}`},
		renderAvatar(title, peer?.handle ?? title),
		summary,
		last_message && renderTime(last_message.created_at),
		hasRefusedMessage && createElement("span", "badge", "Not sent"),
		createElement("span", "badge", String(countUnreadMessages(conversation) || "")),
	);
}

// The list of conversations.

import {ElementCache, createElement, updateChildren} from "../dom.js";
import {conversations, inboxChanged, listConversations, loadInbox, refreshPeers} from "../inbox.js";
import {getDisplayName, getMemberName, nameLoaded} from "../names.js";
import {getConversationId, listEntries, outboxChanged} from "../outbox.js";
import {isOwnAccount} from "../session.js";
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
const PEER_REFRESH_INTERVAL_MS = 10_000;

/** @type {View} */
export function renderChats(signal) {
	const list = renderList("No chats yet.");
	let rowCount = PAGE_ROW_COUNT;
	const moreButton = renderButton("Show more", "link more", () => {
		rowCount += PAGE_ROW_COUNT;
		updateRows();
	});
	const elements = new ElementCache();
	const updateRows = () => {
		const [sorted, unsent] = [listConversations(), listEntries().filter(getConversationId)];
		const rows = sorted.slice(0, rowCount).map(conversation => {
			const state = describeRow(conversation, unsent);
			return elements.getElement(state.id, state, previous => renderRow(state, previous));
		});
		// A queued message needs no row, which cannot be loaded offline.
		const orphans = unsent
			.filter(entry => !conversations.has(getConversationId(entry)))
			.map(entry => elements.getElement(entry.key, entry, () => renderEntry(entry, "article")));
		updateChildren(list, [...orphans, ...rows, ...(sorted.length > rowCount ? [moreButton] : [])]);
	};
	inboxChanged.addListener(updateRows, signal);
	outboxChanged.addListener(updateRows, signal);
	nameLoaded.addListener(updateRows, signal);
	updateRows();
	loadInbox().then(() => (list.ariaBusy = null));
	// A failure only postpones a new name.
	const timer = setInterval(
		() => document.hidden || refreshPeers().catch(() => {}),
		PEER_REFRESH_INTERVAL_MS,
	);
	signal.addEventListener("abort", () => clearInterval(timer));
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

/**
 * @param {Conversation} conversation
 * @param {OutboxEntry[]} unsentEntries Those of all conversations.
 */
function describeRow(conversation, unsentEntries) {
	const {conversation_id: id, last_message, peer, unread_count} = conversation;
	const title = getTitle(conversation);
	const emptyText =
		conversation.last_sequence || conversation.kind === "unavailable" ? "" : "No messages yet";
	const unsent = unsentEntries.filter(entry => getConversationId(entry) === id);
	return {
		id,
		title,
		colourSeed: peer?.handle ?? title,
		label: conversation.state === "request" ? "Request" : conversation.muted_until ? "Muted" : "",
		text: last_message ? describeMessage(last_message) : emptyText,
		time: last_message?.created_at,
		status: unsent.some(entry => entry.refusal) ? "Not sent" : unsent.length ? "Sending…" : "",
		unread_count,
	};
}

/**
 * Keeps the link of a row that changes, so that a click that has begun on it counts.
 * @param {ReturnType<typeof describeRow>} state
 * @param {HTMLElement} [previous]
 */
function renderRow({id, title, colourSeed, label, text, time, status, unread_count}, previous) {
	const row =
		previous ?? createElement("a", {id: `chat-${id}`, className: "row", href: `#/chat/${id}`});
	row.replaceChildren(
		renderAvatar(title, colourSeed),
		createElement(
			"span",
			"row-text",
			createElement("bdi", "name", title),
			createElement("small", {}, text),
		),
		...(label ? [createElement("em", "notice", label)] : []),
		...(time ? [renderTime(time)] : []),
		...(status ? [createElement("span", "badge", status)] : []),
		createElement("span", "badge", String(unread_count || "")),
	);
	return row;
}

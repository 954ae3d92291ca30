// The list of conversations.

import {connectivityChanged} from "../api.js";
import {ElementCache, createElement, getElement, updateChildren} from "../dom.js";
import {conversations, inboxChanged, listConversations, loadInbox, refreshPeers} from "../inbox.js";
import {nameLoaded} from "../names.js";
import {getConversationId, listEntries, outboxChanged} from "../outbox.js";
import {
	renderAvatar,
	renderButton,
	renderEntry,
	renderHeader,
	renderList,
	renderScrollArea,
	renderTime,
} from "./components.js";
import {describeMessage, getStoredTitles, getTitle, storeTitles} from "./descriptions.js";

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
	let isOffline = !getElement("offline-banner").hidden;
	const updateRows = () => {
		const [sorted, unsent] = [listConversations(), listEntries().filter(getConversationId)];
		const shown = sorted.slice(0, rowCount);
		storeTitles(shown);
		const storedTitles = isOffline && list.ariaBusy && !shown.length ? [...getStoredTitles()] : [];
		const rows = [
			...shown.map(conversation => describeRow(conversation, unsent)),
			...storedTitles.map(([id, title]) => ({id, title, colourSeed: title})),
		].map(state => elements.getElement(state.id, state, previous => renderRow(state, previous)));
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
	connectivityChanged.addListener(connectivity => {
		if (connectivity !== "offline" || isOffline) return;
		isOffline = true;
		updateRows();
	}, signal);
	loadInbox().then(() => {
		list.ariaBusy = null;
		updateRows();
	});
	// A failure only postpones a new name.
	const timer = setInterval(
		() => document.hidden || refreshPeers().catch(() => {}),
		PEER_REFRESH_INTERVAL_MS,
	);
	signal.addEventListener("abort", () => clearInterval(timer));
	const action = createElement("a", {className: "link", href: "#/new-chat"}, "New chat");
	return [renderHeader("Chats", {action}), renderScrollArea(list)];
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
 * @param {Partial<ReturnType<typeof describeRow>> & {title: string, colourSeed: string}} state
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

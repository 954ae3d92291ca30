// The user's conversations, kept current by the event stream.

import {isAnnotation} from "./annotations.js";
import {MAX_PAGE_ITEMS, MAX_RANK, getResource, loadResource} from "./api.js";
import {Emitter} from "./dom.js";
import {isOwnAccount, sessionSignal} from "./session.js";
import {eventReceived, joinStream} from "./shared-stream.js";

const RELOAD_DELAY_MS = 1000;

export const inboxChanged = new Emitter();
/** @type {Emitter<Message>} */
export const messageReceived = new Emitter();
/** @type {Emitter<Deletion>} */
export const messageDeleted = new Emitter();
/** @type {Emitter<string>} The stream has skipped records of the conversation with this id. */
export const messagesOmitted = new Emitter();

/** @type {Map<string, Conversation>} */
export const conversations = new Map();
/**
 * The API's order, which no field gives: pages count down from 0, and events count up from 1.
 * @type {Map<string, number>}
 */
const activityRanks = new Map();
let newestRank = 0;
/** @type {Promise<SyncList<Conversation>> | undefined} */
let firstPage;
/** @type {string | undefined} */
let peerCursor;
/**
 * The conversations that are being loaded, and whether each has changed since its request began.
 * @type {Map<string, boolean>}
 */
const pendingLoads = new Map();

/** Returns the conversations, most recently active first. */
export function listConversations() {
	const ranks = [...activityRanks].sort(([, first], [, second]) => second - first);
	return ranks
		.flatMap(([conversationId]) => conversations.get(conversationId) ?? [])
		.filter(({state}) => state !== "hidden");
}

/** Loads the first page, once. Whatever happens after it resolves arrives as an event. */
export function loadInbox() {
	return (firstPage ??= loadPage(""));
}

/** Loads the names that peers have changed since the list was loaded, which no event announces. */
export async function refreshPeers() {
	const firstCursor = (await loadInbox()).since_cursor;
	for (let hasMore = true; hasMore;) {
		const query = `allow_unresolved=true&limit=${MAX_PAGE_ITEMS}&since=${peerCursor ?? firstCursor}`;
		/** @type {SyncList<Conversation>} */
		const page = await getResource(`/conversations?${query}`);
		for (const {conversation_id, peer, state} of page.items) {
			const known = conversations.get(conversation_id);
			if (known && known.state !== state) loadConversation(conversation_id);
			if (peer) Object.assign(conversations.get(conversation_id) ?? {}, {peer});
		}
		[peerCursor, hasMore] = [page.since_cursor, page.has_more];
		inboxChanged.emit();
	}
}

/** Loads the other pages, because any conversation may be unread. */
export async function loadOlderConversations() {
	for (let page = await loadInbox(); page.next_cursor;) {
		page = await loadPage(`&limit=${MAX_PAGE_ITEMS}&cursor=${page.next_cursor}`);
	}
}

/**
 * @param {string} query
 * @returns {Promise<SyncList<Conversation>>}
 */
async function loadPage(query) {
	const page = await loadResource(`/conversations?allow_unresolved=true&expand=true${query}`);
	for (const conversation of page.items) {
		const id = conversation.conversation_id;
		if (!activityRanks.has(id)) activityRanks.set(id, -activityRanks.size);
		// Events keep a known conversation current, and the page may be older.
		if (conversations.has(id)) continue;
		if (conversation.kind === "unresolved") {
			const numbers = {last_sequence: 0, read_sequence: 0, unread_count: 0};
			Object.assign(conversation, {kind: "unavailable"}, numbers);
		}
		conversations.set(id, conversation);
		if (conversation.kind !== "unavailable") continue;
		loadResource(`/conversations/${id}`, sessionSignal, MAX_RANK).then(() => loadConversation(id));
	}
	inboxChanged.emit();
	return page;
}

/**
 * Loads one conversation with its members. One request runs at a time, so no reply overtakes another.
 * @param {string} conversationId
 */
export async function loadConversation(conversationId) {
	const isPending = pendingLoads.has(conversationId);
	pendingLoads.set(conversationId, true);
	if (isPending) return;
	try {
		while (pendingLoads.get(conversationId)) {
			pendingLoads.set(conversationId, false);
			const previous = {...conversations.get(conversationId)};
			mergeConversation(await loadResource(`/conversations/${conversationId}`), previous);
			inboxChanged.emit();
		}
	} catch (/** @type {any} */ error) {
		if (error.code === "not_found" && conversations.delete(conversationId)) inboxChanged.emit();
		throw error;
	} finally {
		pendingLoads.delete(conversationId);
	}
}

/** Applies events for the life of the page, and resumes after the last one on every reconnect. */
export async function followEvents() {
	eventReceived.addListener(applyEvent);
	joinStream((await loadInbox()).since_cursor);
}

/** @param {StreamEvent} event */
function applyEvent({name, data}) {
	if (!data.conversation_id) return;
	const isJoin = name === "conversation" && !data.deleted_sequence;
	if (
		name === "message" ||
		name === "gap" ||
		isJoin ||
		(name === "settings" && !activityRanks.has(data.conversation_id))
	) {
		activityRanks.set(data.conversation_id, (newestRank += 1));
	}
	const conversation = conversations.get(data.conversation_id);
	if (name === "message") messageReceived.emit(data);
	if (name === "gap") messagesOmitted.emit(data.conversation_id);
	if (data.deleted_sequence) messageDeleted.emit(data);
	const applyData = {read: applyRead, message: applyMessage, peer_position: applyPositions}[name];
	const isApplied = conversation && applyData?.(conversation, data);
	// Reading or answering a request accepts it, and a record shows a hidden conversation again.
	const isOwn = name === "read" || isOwnAccount(data.sender_id);
	// Not awaited, so that one unreachable conversation delays no other.
	if (!isApplied || conversation.state === "hidden" || (conversation.state === "request" && isOwn))
		loadConversation(data.conversation_id);
	inboxChanged.emit();
}

/**
 * Returns false if only the server knows how many messages remain unread.
 * @param {Conversation} conversation
 * @param {{sequence: number}} event
 */
function applyRead(conversation, {sequence}) {
	if (sequence <= conversation.read_sequence) return true;
	if (conversation.unread_count && sequence < (conversation.last_message?.sequence ?? Infinity))
		return false;
	Object.assign(conversation, {read_sequence: sequence, unread_count: 0});
	return true;
}

/**
 * Returns false for a tombstone, a change to the group, and after a gap.
 * @param {Conversation} conversation
 * @param {Message} message
 */
function applyMessage(conversation, message) {
	const {kind, sequence, sender_id, target_sequence} = message;
	if (kind !== "text" && !isAnnotation(message)) return false;
	if (sequence > conversation.last_sequence + 1) return false;
	if (sequence <= conversation.last_sequence) return true;
	conversation.last_sequence = sequence;
	if (kind === "edit" && conversation.last_message?.sequence === target_sequence) {
		Object.assign(Object(conversation.last_message), {edit: {sequence, text: message.text}});
	}
	if (kind !== "text") return true;
	conversation.last_message = {...message};
	if (sequence > conversation.read_sequence && !isOwnAccount(sender_id))
		conversation.unread_count += 1;
	return true;
}

/**
 * @param {Conversation} conversation
 * @param {{delivered_sequence?: number, read_sequence?: number}} positions
 */
function applyPositions(conversation, {delivered_sequence = 0, read_sequence = 0}) {
	const {peer_delivered_sequence = 0, peer_read_sequence = 0} = conversation;
	conversation.peer_delivered_sequence = Math.max(peer_delivered_sequence, delivered_sequence);
	conversation.peer_read_sequence = Math.max(peer_read_sequence, read_sequence);
	return true;
}

/**
 * Stores `update`. If an event has overtaken it, keeps the known numbers and loads it again.
 * @param {Conversation} update
 * @param {Partial<Conversation>} previous From before the request. A recovery can lower its numbers.
 */
function mergeConversation(update, previous) {
	const {conversation_id, kind, title, peer, members, state} = update;
	const known = conversations.get(conversation_id) ?? update;
	const isOvertaken =
		known.last_sequence > Math.max(update.last_sequence, previous.last_sequence ?? 0) ||
		known.read_sequence > Math.max(update.read_sequence, previous.read_sequence ?? 0);
	const {peer_delivered_sequence: delivered_sequence, peer_read_sequence: read_sequence} = known;
	applyPositions(update, {delivered_sequence, read_sequence});
	conversations.set(
		conversation_id,
		isOvertaken ? {...known, kind, title, peer, members, state} : update,
	);
	if (isOvertaken) setTimeout(loadConversation, RELOAD_DELAY_MS, conversation_id);
}

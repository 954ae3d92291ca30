// One conversation. Messages are shown once, in sequence order, however they arrive.

import {callApi, loadResource, retryCall} from "../api.js";
import {createElement} from "../dom.js";
import {
	conversations,
	inboxChanged,
	loadConversation,
	loadInbox,
	messageDeleted,
	messageReceived,
} from "../inbox.js";
import {getMemberName, nameLoaded} from "../names.js";
import {
	enqueueWrite,
	entryAcknowledged,
	listEntries,
	outboxChanged,
	removeEntry,
} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {clearSkippedMessages} from "../skipped-messages.js";
import {renderAttachments} from "./attachments.js";
import {describeMessage, getTitle} from "./chats.js";
import {
	renderButton,
	renderComposer,
	renderConfirmedButton,
	renderEntry,
	renderHeader,
	renderText,
	renderTime,
} from "./components.js";

/** The read position is sent at most this often. */
const MARK_READ_INTERVAL_MS = 1000;

/** @type {View} */
export function renderChat(signal, conversationId) {
	const transcript = new Transcript(conversationId, signal);
	const title = createElement("bdi");
	const composer = renderComposer("Message", "Send", (text, files) => {
		const readSequence = conversations.get(conversationId)?.read_sequence;
		const readSequences =
			readSequence === undefined ? [] : [readSequence, transcript.getLastSequence()];
		enqueueWrite({path: transcript.path, body: {text}, files, readSequences});
		transcript.element.scrollTop = 0;
	});
	const updateConversation = () => {
		const conversation = conversations.get(conversationId);
		title.textContent = conversation ? getTitle(conversation) : "";
		const members = conversation?.members;
		composer.hidden = !!members && !members.some(({account_id}) => isOwnAccount(account_id));
	};
	inboxChanged.addListener(updateConversation, signal);
	updateConversation();
	trackReadPosition(conversationId, () => transcript.getLastSequence(), signal);
	// After the inbox, so that a message is either in the page or in a later event.
	loadInbox().then(() =>
		Promise.all([loadConversation(conversationId), transcript.loadOlderMessages()]),
	);
	const action = createElement(
		"a",
		{className: "link", href: `#/members/${conversationId}`},
		"Members",
	);
	return [renderHeader(title, {backUrl: "#/chats", action}), transcript.element, composer];
}

/** The stored messages of a conversation, followed by those in the outbox. */
class Transcript {
	/**
	 * Sorted by sequence number. Index `i` is child `i` of `#log`.
	 * @type {Message[]}
	 */
	#messages = [];
	/**
	 * A deletion's event can overtake the page or acknowledgement that has the message.
	 * @type {Set<number>}
	 */
	#deletedSequences = new Set();
	#log = createElement("div", {className: "messages", role: "log"});
	#pending = createElement("div", "messages");
	#olderButton = renderButton("Show earlier messages", "link more", () => this.loadOlderMessages());
	#olderQuery = "";
	/** @type {Member[] | undefined} */
	#members;
	#conversationId;
	#signal;

	/**
	 * @param {string} conversationId
	 * @param {AbortSignal} signal
	 */
	constructor(conversationId, signal) {
		this.#conversationId = conversationId;
		this.#signal = signal;
		this.#olderButton.hidden = true;
		this.path = `/conversations/${conversationId}/messages`;
		const content = createElement("div", {}, this.#olderButton, this.#log, this.#pending);
		this.element = createElement("div", "scroll-area transcript", content);
		messageReceived.addListener(message => this.#insertMessage(message), signal);
		entryAcknowledged.addListener(result => {
			if ("sequence" in result) this.#insertMessage(result);
		}, signal);
		messageDeleted.addListener(({conversation_id, deleted_sequence}) => {
			if (conversation_id !== conversationId) return;
			this.#deletedSequences.add(deleted_sequence);
			const message = this.#messages.find(({sequence}) => sequence === deleted_sequence);
			if (message) this.#insertMessage(message);
		}, signal);
		outboxChanged.addListener(() => this.#updatePending(), signal);
		inboxChanged.addListener(() => this.#updateMembers(), signal);
		nameLoaded.addListener(() => this.#renderMessages(), signal);
		this.#updatePending();
	}

	getLastSequence() {
		return this.#messages.at(-1)?.sequence ?? 0;
	}

	async loadOlderMessages() {
		/** @type {List<Message>} */
		const page = await loadResource(this.path + this.#olderQuery, this.#signal);
		page.items.forEach(message => this.#insertMessage(message));
		this.#olderQuery = `?cursor=${page.next_cursor}`;
		this.#olderButton.hidden = !page.next_cursor;
	}

	/** @param {Message} message */
	#insertMessage(message) {
		if (message.conversation_id !== this.#conversationId) return;
		if (this.#deletedSequences.has(message.sequence)) {
			message = {...message, kind: "deleted", text: null};
		}
		const index = this.#messages.findLastIndex(({sequence}) => sequence < message.sequence) + 1;
		if (this.#messages[index]?.sequence !== message.sequence) {
			this.#messages.splice(index, 0, message);
			this.#log.insertBefore(renderMessage(message), this.#log.children.item(index));
		} else if (message.kind === "deleted") {
			this.#messages[index] = message;
			this.#log.children[index].replaceWith(renderMessage(message));
		}
		if (message.idempotency_key) this.#updatePending();
	}

	#updatePending() {
		/** @param {OutboxEntry} entry */
		const isStored = ({key}) => this.#messages.some(it => it.idempotency_key === key);
		const misreported = listEntries(this.path).find(entry => entry.refusal && isStored(entry));
		if (misreported) return removeEntry(misreported.key);
		// A message's event may arrive before its acknowledgement.
		const bubbles = listEntries(this.path)
			.filter(entry => !isStored(entry))
			.map(entry => renderEntry(entry, "div", "bubble own pending"));
		this.#pending.replaceChildren(...bubbles);
	}

	#updateMembers() {
		const members = conversations.get(this.#conversationId)?.members;
		if (members === this.#members) return;
		this.#members = members;
		this.#renderMessages();
	}

	#renderMessages() {
		this.#log.replaceChildren(...this.#messages.map(renderMessage));
	}
}

/** @param {Message} message */
function renderMessage(message) {
	const {conversation_id, sender_id, sequence} = message;
	const id = `message-${sequence}`;
	const text = renderText(message.text ?? describeMessage(message));
	if (message.kind !== "text") return createElement("div", {id, className: "notice"}, text);
	const isOwn = isOwnAccount(sender_id);
	const deleteMessage = () =>
		callApi("DELETE", `/conversations/${conversation_id}/messages/${sequence}`);
	const needsName = !isOwn && conversations.get(conversation_id)?.kind === "group";
	return createElement(
		"div",
		{id, className: isOwn ? "bubble own" : "bubble"},
		needsName && createElement("bdi", "name", getMemberName(conversation_id, sender_id)),
		...renderAttachments(message.attachments),
		text,
		createElement(
			"footer",
			{},
			isOwn && renderConfirmedButton("Delete", "Delete this message for everyone?", deleteMessage),
			renderTime(message.created_at),
		),
	);
}

/**
 * Marks the displayed messages as read, periodically and when the user leaves the screen.
 * @type {TrackReadPosition}
 */
function trackReadPosition(conversationId, getLastSequence, signal) {
	let sentSequence = 0;
	const markRead = () => {
		const conversation = conversations.get(conversationId);
		const sequence = getLastSequence();
		if (document.hidden || !conversation) return;
		clearSkippedMessages(conversationId, sequence);
		if (sequence <= Math.max(sentSequence, conversation.read_sequence)) return;
		sentSequence = sequence;
		retryCall(() => callApi("PUT", `/conversations/${conversationId}/read`, {sequence}));
	};
	const timer = setInterval(markRead, MARK_READ_INTERVAL_MS);
	signal.addEventListener("abort", () => {
		clearInterval(timer);
		markRead();
	});
}

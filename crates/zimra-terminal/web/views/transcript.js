// The messages of one conversation. They are shown once, in sequence order, however they arrive.

import {Annotations, isAnnotation} from "../annotations.js";
import {MAX_PAGE_ITEMS, loadResource} from "../api.js";
import {ElementCache, Emitter, createElement, updateChildren} from "../dom.js";
import {
	conversations,
	inboxChanged,
	messageDeleted,
	messageReceived,
	messagesOmitted,
} from "../inbox.js";
import {getMemberName, nameLoaded} from "../names.js";
import {
	changeAcknowledged,
	entryAcknowledged,
	listChanges,
	listEntries,
	outboxChanged,
	removeEntry,
} from "../outbox.js";
import {credentials, isOwnAccount} from "../session.js";
import {getMessagePath, renderBubble} from "./bubble.js";
import {renderButton, renderEntry} from "./components.js";
import {describeMessage} from "./descriptions.js";

const MAX_EDIT_AGE_MS = 15 * 60 * 1000;
/** The further pages that a chat loads in order to open at its first unread message. */
const MAX_UNREAD_PAGE_COUNT = 5;
/** Edits and reactions can fill a page, so a load continues until it has this many other records. */
const MIN_LOADED_MESSAGE_COUNT = 20;

/** The stored messages of a conversation, followed by those in the outbox. */
export class Transcript {
	messagesRendered = new Emitter();
	/**
	 * Sorted by sequence number. Index `i` is child `i` of `#log`.
	 * @type {Message[]}
	 */
	#messages = [];
	#annotations = new Annotations();
	/** @type {Map<number, Message | undefined>} The quoted messages that were loaded singly. */
	#quotedMessages = new Map();
	#bubbles = new ElementCache();
	#pickerSequence = 0;
	#canWrite = true;
	#log = createElement("div", {className: "messages", role: "log"});
	#pending = createElement("div", "messages");
	#olderButton = renderButton("Show earlier messages", "link more", () =>
		this.#loadOlderMessages(),
	);
	#olderQuery = "";
	/** Until then the screen is not at its first position, so it shows nothing to the user. */
	#isLoaded = false;
	/** Aborts when a gap makes the pages in flight obsolete. */
	#pageController = new AbortController();
	#conversationId;
	#signal;
	/** @type {BubbleActions} */
	#actions;

	/**
	 * @param {string} conversationId
	 * @param {AbortSignal} signal
	 * @param {Pick<BubbleActions, "startReply" | "startEdit">} actions
	 */
	constructor(conversationId, signal, actions) {
		this.#conversationId = conversationId;
		this.#signal = signal;
		this.#actions = {
			...actions,
			togglePicker: sequence => {
				this.#pickerSequence = sequence === this.#pickerSequence ? 0 : sequence;
				this.#renderMessages();
			},
		};
		this.#olderButton.hidden = true;
		this.path = `/conversations/${conversationId}/messages`;
		const content = createElement("div", {}, this.#olderButton, this.#log, this.#pending);
		this.element = createElement("div", "scroll-area transcript", content);
		messageReceived.addListener(message => this.addRecords([message]), signal);
		entryAcknowledged.addListener(result => {
			if ("sequence" in result) this.addRecords([result]);
		}, signal);
		changeAcknowledged.addListener(
			({result}) => result?.sequence && this.addRecords([result]),
			signal,
		);
		messageDeleted.addListener(({conversation_id, deleted_sequence}) => {
			if (conversation_id !== conversationId) return;
			this.#annotations.addDeletion(deleted_sequence);
			this.#renderMessages();
		}, signal);
		messagesOmitted.addListener(id => id === conversationId && this.loadMessages(), signal);
		outboxChanged.addListener(() => {
			this.#renderMessages();
			this.#updatePending();
		}, signal);
		inboxChanged.addListener(() => this.#renderMessages(), signal);
		nameLoaded.addListener(() => this.#renderMessages(), signal);
		this.#updatePending();
	}

	/** @param {boolean} canWrite Whether the conversation takes the user's records. */
	setWritable(canWrite) {
		if (canWrite === this.#canWrite) return;
		this.#canWrite = canWrite;
		this.#renderMessages();
	}

	/** Returns the number of the last message from others, and of the last that has reached the screen. */
	findReadableSequences() {
		const bottomPx = this.element.getBoundingClientRect().bottom;
		/** @param {Message} message */
		const isForeign = ({sender_id}) => this.#isLoaded && !isOwnAccount(sender_id);
		const shown = this.#messages.findLast(
			(message, index) =>
				isForeign(message) && this.#log.children[index].getBoundingClientRect().top < bottomPx,
		);
		const last = this.#messages.findLast(isForeign);
		return {lastSequence: last?.sequence ?? 0, shownSequence: shown?.sequence ?? 0};
	}

	/** Loads the newest messages and the unread ones, and scrolls to the first of those. */
	async loadMessages() {
		this.#pageController.abort();
		this.#pageController = new AbortController();
		// A reload follows a gap, which makes all earlier messages outdated.
		if (this.#olderQuery) this.#messages = [];
		[this.#olderQuery, this.#isLoaded] = ["", false];
		this.#renderMessages();
		await this.#loadOlderMessages();
		const {read_sequence = 0, unread_count} = conversations.get(this.#conversationId) ?? {};
		for (let count = 0; unread_count && count < MAX_UNREAD_PAGE_COUNT; count += 1) {
			if (this.#olderButton.hidden || this.#messages[0]?.sequence <= read_sequence + 1) break;
			await this.#loadOlderPage(`&limit=${MAX_PAGE_ITEMS}`);
		}
		const index = this.#messages.findIndex(
			({sequence, sender_id}) => sequence > read_sequence && !isOwnAccount(sender_id),
		);
		if (unread_count) this.#log.children[index]?.scrollIntoView({block: "nearest"});
		this.#isLoaded = true;
	}

	/** @param {Message[]} records */
	addRecords(records) {
		for (const record of records) {
			if (record.conversation_id !== this.#conversationId) return;
			this.#annotations.addRecord(record);
			const index = this.#messages.findLastIndex(({sequence}) => sequence < record.sequence) + 1;
			if (isAnnotation(record) || this.#messages[index]?.sequence === record.sequence) continue;
			this.#messages.splice(index, 0, record);
		}
		this.#renderMessages();
		if (records.some(record => record.idempotency_key)) this.#updatePending();
	}

	async #loadOlderMessages() {
		let count = await this.#loadOlderPage();
		while (count < MIN_LOADED_MESSAGE_COUNT && !this.#olderButton.hidden)
			count += await this.#loadOlderPage(`&limit=${MAX_PAGE_ITEMS}`);
	}

	/** Returns the number of the page's records that are shown by themselves. */
	async #loadOlderPage(options = "") {
		const signal = AbortSignal.any([this.#signal, this.#pageController.signal]);
		/** @type {List<Message>} */
		const page = await loadResource(this.path + this.#olderQuery + options, signal);
		this.addRecords(page.items);
		this.#olderQuery = `?cursor=${page.next_cursor}`;
		this.#olderButton.hidden = !page.next_cursor;
		return page.items.filter(record => !isAnnotation(record)).length;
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

	#renderMessages() {
		const changes = listChanges();
		const bubbles = this.#messages.map(message => {
			const path = getMessagePath(message);
			const ownChanges = changes.filter(it => it.path === path || it.path === `${path}/reaction`);
			const current = ownChanges.reduce(applyChange, this.#annotations.updateMessage(message));
			const state = this.#describeBubble(current, ownChanges.length > 0);
			return this.#bubbles.getElement(message.sequence, state, previous =>
				renderBubble(state, this.#actions, previous),
			);
		});
		updateChildren(this.#log, bubbles);
		this.messagesRendered.emit();
	}

	/**
	 * @param {Message} message
	 * @param {boolean} hasUnsentChange
	 * @returns {BubbleState}
	 */
	#describeBubble(message, hasUnsentChange) {
		const {conversation_id, sequence, sender_id, reply_to_sequence} = message;
		const {
			kind,
			peer_delivered_sequence = 0,
			peer_read_sequence = 0,
			members,
		} = conversations.get(conversation_id) ?? {};
		const isOwn = isOwnAccount(sender_id);
		const delivery = sequence <= peer_delivered_sequence ? "Delivered" : "Sent";
		return {
			message,
			hasUnsentChange,
			canWrite: this.#canWrite,
			text:
				(message.withheld ? null : (message.edit?.text ?? message.text)) ??
				describeMessage(message),
			isDeletable:
				isOwn ||
				(kind === "group" &&
					!!members?.some(it => it.role === "admin" && isOwnAccount(it.account_id))),
			senderName: !isOwn && kind === "group" ? getMemberName(conversation_id, sender_id) : "",
			quote: reply_to_sequence ? this.describeQuote(reply_to_sequence) : undefined,
			receipt: isOwn && kind === "direct" && (sequence <= peer_read_sequence ? "Read" : delivery),
			isEditable:
				isOwn && this.#canWrite && Date.now() - Date.parse(message.created_at) < MAX_EDIT_AGE_MS,
			hasPicker: sequence === this.#pickerSequence,
		};
	}

	/** @param {number} sequence */
	describeQuote(sequence) {
		const quoted =
			this.#messages.find(message => message.sequence === sequence) ??
			this.#quotedMessages.get(sequence);
		if (quoted) return describeMessage(this.#annotations.updateMessage(quoted));
		if (!this.#quotedMessages.has(sequence)) this.#loadQuote(sequence);
		return "Earlier message";
	}

	/** @param {number} sequence A member who joined later cannot read it. */
	async #loadQuote(sequence) {
		this.#quotedMessages.set(sequence, undefined);
		const path = `${this.path}?before=${sequence + 1}&limit=1`;
		/** @type {Message | undefined} */
		const quoted = (await loadResource(path, this.#signal, 1)).items[0];
		if (quoted?.sequence !== sequence || isAnnotation(quoted)) return;
		this.#annotations.addRecord(quoted);
		this.#quotedMessages.set(sequence, quoted);
		this.#renderMessages();
	}
}

/**
 * Returns `message` with an edit or reaction of the outbox.
 * @param {Message} message
 * @param {OutboxEntry} change
 * @returns {Message}
 */
function applyChange(message, {method, path, body: {text = "", emoji} = {}}) {
	if (message.kind !== "text") return message;
	if (method === "PATCH") return {...message, edit: {sequence: 0, text}};
	if (!path.endsWith("/reaction")) return message;
	const reactions = message.reactions?.filter(it => !isOwnAccount(it.account_id)) ?? [];
	if (emoji) reactions.push({sequence: 0, account_id: `${credentials?.account_id}`, emoji});
	return {...message, reactions};
}

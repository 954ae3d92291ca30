// One conversation: its transcript, the composer, and the read position.

import {createElement} from "../dom.js";
import {conversations, inboxChanged, loadConversation, loadInbox} from "../inbox.js";
import {enqueueWrite} from "../outbox.js";
import {flushPositions, reportPosition} from "../positions.js";
import {isOwnAccount} from "../session.js";
import {getMessagePath, sendAnnotation} from "./bubble.js";
import {describeMessage, getTitle} from "./chats.js";
import {renderButton, renderComposer, renderHeader} from "./components.js";
import {Transcript} from "./transcript.js";

/** The screen is checked this often for messages that have reached it. */
const MARK_READ_INTERVAL_MS = 500;

/** @type {View} */
export function renderChat(signal, conversationId) {
	/** @type {Message | undefined} The message that the next text quotes or replaces. */
	let target;
	/** @type {string | undefined} What the composer had before the edit that is in progress. */
	let draftBeforeEdit;
	const targetText = createElement("bdi");
	const cancelButton = renderButton("Cancel", "link", () => setTarget());
	const targetBar = createElement(
		"div",
		{className: "target", hidden: true},
		targetText,
		cancelButton,
	);
	/** @type {(message?: Message, editedText?: string) => void} */
	const setTarget = (message, editedText) => {
		const draft = draftBeforeEdit ?? input.value;
		[target, draftBeforeEdit] = [message, editedText === undefined ? undefined : draft];
		input.value = editedText ?? draft;
		input.dispatchEvent(new Event("input"));
		input.focus();
		const label = editedText === undefined ? "Replying to" : "Editing";
		targetText.textContent = message ? `${label}: ${describeMessage(message)}` : "";
		targetBar.hidden = !message;
	};
	const transcript = new Transcript(conversationId, signal, {
		startReply: message => setTarget(message),
		startEdit: message => setTarget(message, message.edit?.text ?? message.text ?? ""),
	});
	/** @type {(message: Message, text: string) => Promise<void>} */
	const editMessage = async (message, text) => {
		try {
			transcript.addRecords([await sendAnnotation("PATCH", getMessagePath(message), {text})]);
		} catch (error) {
			setTarget(message, text);
			throw error;
		}
	};
	const title = createElement("bdi");
	const isEditingCaption = () => draftBeforeEdit !== undefined && !!target?.attachments?.length;
	/** @type {(text: string, files?: StoredFile[]) => void} */
	const submitText = (text, files) => {
		// An edit changes only the text, so files are sent as a new message.
		if (target && draftBeforeEdit !== undefined && !files) {
			editMessage(target, text);
		} else {
			transcript.element.scrollTop = 0;
			// The message may be stored long after others that the user has not seen.
			const read_sequence = transcript.findReadableSequences().shownSequence;
			const body = {text, read_sequence, reply_to_sequence: target?.sequence};
			enqueueWrite({path: transcript.path, body, files});
		}
		// The composer is emptied first.
		if (target) queueMicrotask(setTarget);
	};
	const composer = renderComposer("Message", "Send", submitText, isEditingCaption);
	const input = /** @type {HTMLTextAreaElement} */ (composer.querySelector("textarea"));
	const updateConversation = () => {
		const conversation = conversations.get(conversationId);
		title.textContent = conversation ? getTitle(conversation) : "";
		const members = conversation?.members;
		composer.hidden = !!members && !members.some(({account_id}) => isOwnAccount(account_id));
	};
	inboxChanged.addListener(updateConversation, signal);
	updateConversation();
	// After the inbox, so that a message is either in the page or in a later event.
	loadInbox().then(() =>
		Promise.all([loadConversation(conversationId), transcript.loadMessages()]),
	);
	const action = createElement(
		"a",
		{className: "link", href: `#/members/${conversationId}`},
		"Members",
	);
	const hint = trackReadPosition(conversationId, transcript, signal);
	const header = renderHeader(title, {backUrl: "#/chats", action});
	return [header, transcript.element, hint, targetBar, composer];
}

/**
 * Marks the messages that have reached the screen as read, periodically and when the user leaves it.
 * Returns the button that announces those below it.
 * @param {string} conversationId
 * @param {Transcript} transcript
 * @param {AbortSignal} signal
 */
function trackReadPosition(conversationId, transcript, signal) {
	const hint = renderButton("New messages ↓", "hint", () => (transcript.element.scrollTop = 0));
	hint.hidden = true;
	let readSequence = 0;
	const markRead = () => {
		const conversation = conversations.get(conversationId);
		if (document.hidden || !conversation) return;
		const {lastSequence, shownSequence} = transcript.findReadableSequences();
		readSequence = Math.max(readSequence, shownSequence);
		hint.hidden = lastSequence <= Math.max(readSequence, conversation.read_sequence);
		// A send raises the position without sharing it.
		if (conversation.kind === "group" && readSequence <= conversation.read_sequence) return;
		reportPosition(conversationId, "read_sequence", readSequence);
	};
	const timer = setInterval(markRead, MARK_READ_INTERVAL_MS);
	signal.addEventListener("abort", () => {
		clearInterval(timer);
		markRead();
		flushPositions();
	});
	return hint;
}

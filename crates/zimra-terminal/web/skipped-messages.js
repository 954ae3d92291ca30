// Messages that the user has not seen, but that a delayed send has marked as read.
//
// A send raises the read position to its own number. If it is stored after the user has left the
// conversation, this browser counts the messages that it passed as unread until they are shown.

import {getResource, ignoreNotFound, loadResource} from "./api.js";
import {conversations, inboxChanged, messageDeleted} from "./inbox.js";
import {credentials, isOwnAccount} from "./session.js";
import {StoredMap} from "./storage.js";

const READ_TIMEOUT_MS = 1500;

/** @type {StoredMap<Skip>} */
const skipsByConversationId = new StoredMap(`skipped.${credentials?.account_id}`);

/** @param {Conversation} conversation */
export function countUnreadMessages({conversation_id, read_sequence, unread_count}) {
	return unread_count + listSkippedSequences(conversation_id, read_sequence).length;
}

/**
 * Returns the read position that a send would raise, unless the conversation is on the screen.
 * @param {string} id
 */
export async function loadReadSequence(id) {
	if (isDisplayed(id)) return undefined;
	const skip = skipsByConversationId.get(id);
	if (skip) return Math.max(skip.sentSequence, conversations.get(id)?.read_sequence ?? 0);
	// Unlike the send, this needs the peer's cell.
	const request = getResource(`/conversations/${id}`, AbortSignal.timeout(READ_TIMEOUT_MS));
	const conversation = await request.catch(error => {
		if (error.code === "network") throw error;
	});
	return (conversation ?? conversations.get(id))?.read_sequence;
}

/**
 * @param {Message} sent
 * @param {number[]} readSequences The read positions before the attempts to send it.
 */
export async function recordSkippedMessages({conversation_id: id, sequence}, readSequences) {
	const earlierSequences = readSequences.filter(readSequence => readSequence < sequence);
	if (isDisplayed(id) || !earlierSequences.length) return;
	let after = Math.max(...earlierSequences);
	const sequences = listSkippedSequences(id, after);
	skipsByConversationId.set(id, {sentSequence: sequence, sequences});
	while (after + 1 < sequence) {
		/** @type {List<Message> | undefined} */
		const page = await loadResource(`/conversations/${id}/messages?after=${after}`).catch(
			ignoreNotFound,
		);
		const skip = skipsByConversationId.get(id);
		if (!skip || !page?.items.length) break;
		for (const message of page.items) {
			const isOthersText = message.kind === "text" && !isOwnAccount(message.sender_id);
			if (isOthersText && message.sequence < sequence) skip.sequences.push(message.sequence);
			after = message.sequence;
		}
		skipsByConversationId.set(id, skip);
	}
	inboxChanged.emit();
}

/**
 * @param {string} conversationId
 * @param {number} shownSequence The last message on the screen.
 */
export function clearSkippedMessages(conversationId, shownSequence) {
	const skip = skipsByConversationId.get(conversationId);
	if (!skip || shownSequence < skip.sentSequence) return;
	skipsByConversationId.delete(conversationId);
	inboxChanged.emit();
}

/**
 * Returns none if `readSequence` is beyond the send, because the user has then read on.
 * @param {string} conversationId
 * @param {number} readSequence
 */
function listSkippedSequences(conversationId, readSequence) {
	const skip = skipsByConversationId.get(conversationId);
	if (!skip || readSequence > skip.sentSequence) return [];
	return [...new Set(skip.sequences)].filter(sequence => sequence <= readSequence);
}

/** @param {string} conversationId */
function isDisplayed(conversationId) {
	return !document.hidden && location.hash === `#/chat/${conversationId}`;
}

messageDeleted.addListener(({conversation_id, deleted_sequence}) => {
	const skip = skipsByConversationId.get(conversation_id);
	if (!skip) return;
	const sequences = skip.sequences.filter(sequence => sequence !== deleted_sequence);
	skipsByConversationId.set(conversation_id, {...skip, sequences});
});

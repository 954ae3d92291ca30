// Tells the server how far this device has received and read each conversation, in batches.

import {callApi, retryCall} from "./api.js";
import {conversations, inboxChanged} from "./inbox.js";
import {isBlocked, waitForOutboxChange} from "./outbox.js";
import {isOwnAccount, sessionSignal} from "./session.js";

const BATCH_INTERVAL_MS = 2000;
const MAX_BATCH_LENGTH = 100;

/** @type {Map<string, PositionUpdate>} The highest positions that this page has queued. */
const positionsById = new Map();
/** @type {Set<PositionUpdate>} */
const unsentPositions = new Set();
let isSending = false;
/** Ends the wait for the next batch. */
let endInterval = () => {};

/**
 * @param {string} conversation_id
 * @param {"delivered_sequence" | "read_sequence"} name
 * @param {number} sequence
 */
export function reportPosition(conversation_id, name, sequence) {
	const initial = {conversation_id, delivered_sequence: 0, read_sequence: 0};
	const positions = positionsById.get(conversation_id) ?? initial;
	if (sequence <= Math.max(positions[name], positions.read_sequence)) return;
	positionsById.set(conversation_id, Object.assign(positions, {[name]: sequence}));
	unsentPositions.add(positions);
	if (!isSending) sendBatches();
}

/** Sends the next batch without its delay. */
export function flushPositions() {
	endInterval();
}

/** Reports the peers' messages as delivered, for the life of the page. */
export function reportDeliveries() {
	inboxChanged.addListener(() => {
		for (const {conversation_id, kind, last_message, unread_count} of conversations.values()) {
			if (kind !== "direct" || !unread_count || !last_message) continue;
			if (isOwnAccount(last_message.sender_id)) continue;
			reportPosition(conversation_id, "delivered_sequence", last_message.sequence);
		}
	}, sessionSignal);
}

async function sendBatches() {
	isSending = true;
	try {
		// The positions of one page or event share the first batch.
		await Promise.resolve();
		while (unsentPositions.size) {
			const items = [...unsentPositions].slice(0, MAX_BATCH_LENGTH);
			items.forEach(item => unsentPositions.delete(item));
			const interval = new Promise(resolve => {
				endInterval = () => resolve(undefined);
				setTimeout(resolve, BATCH_INTERVAL_MS);
			});
			await sendItems(items);
			await interval;
		}
	} finally {
		isSending = false;
	}
}

/**
 * A recovery can remove a conversation or its last records, which refuses the whole batch.
 * @param {PositionUpdate[]} items
 */
async function sendItems(items) {
	const path = "/positions";
	// A blocked attempt must not wait, because it can hold the lock of the retry queue.
	const sendBatch = async () =>
		!isBlocked({path}) && callApi("PUT", path, {items}).then(() => true);
	try {
		while (!(await retryCall(sendBatch))) if (isBlocked({path})) await waitForOutboxChange();
	} catch (/** @type {any} */ error) {
		if (!["not_found", "invalid_request"].includes(error.code)) throw error;
		if (items.length > 1) for (const item of items) await sendItems([item]);
	}
}

// Starts a conversation from any screen.

import {callApi, generateKey, retryCall} from "./api.js";

/**
 * Creates a conversation, or finds the direct one, and shows it.
 * @param {{member_ids: string[], title?: string}} body
 * @param {AbortSignal} [signal]
 */
export async function openConversation(body, signal) {
	const key = generateKey();
	const conversation = await retryCall(
		() => callApi("POST", "/conversations", body, {key, signal}),
		signal,
	);
	location.assign(`#/chat/${conversation.conversation_id}`);
}

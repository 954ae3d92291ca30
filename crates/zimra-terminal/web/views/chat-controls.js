// The buttons that accept, mute and hide a conversation. An event brings the result of each.

import {createElement, getScreenUrl} from "../dom.js";
import {sendChange} from "../outbox.js";
import {renderButton} from "./components.js";

/** The web client mutes until the user ends that. */
const MUTE_END = "2200-01-01T00:00:00Z";

/** @param {Conversation} conversation */
export function renderChatControls({conversation_id, state, muted_until, peer}) {
	const [path, url] = [`/conversations/${conversation_id}/settings`, getScreenUrl()];
	/** @type {(label: string, path: string, body?: object, closesChat?: boolean) => HTMLElement} */
	const renderChange = (label, path, body, closesChat) =>
		renderButton(label, "", async () => {
			const isSaved = await sendChange(label, "PUT", path, body);
			if (isSaved && closesChat && getScreenUrl() === url) location.assign("#/chats");
		});
	const isRequest = state === "request";
	return createElement(
		"div",
		"actions",
		state !== "active" && renderChange(isRequest ? "Accept" : "Show chat", path, {state: "active"}),
		!isRequest &&
			renderChange(muted_until ? "Unmute" : "Mute", path, {
				muted_until: muted_until ? null : MUTE_END,
			}),
		state !== "hidden" && renderChange("Hide chat", path, {state: "hidden"}, true),
		isRequest && peer && renderChange("Block", `/blocks/${peer.account_id}`, undefined, true),
	);
}

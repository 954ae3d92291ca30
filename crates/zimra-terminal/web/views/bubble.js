// One stored message, with its quote, reactions and controls.

import {createElement} from "../dom.js";
import {sendChange} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {renderAttachments} from "./attachments.js";
import {
	renderButton,
	renderConfirmedButton,
	renderReportButton,
	renderText,
	renderTime,
} from "./components.js";

const EMOJIS = ["👍", "❤️", "😂", "😮", "😢", "🙏"];

/** @type {RenderBubble} */
export function renderBubble(state, actions, previous) {
	const {message, senderName, quote, receipt} = state;
	const {sender_id, sequence} = message;
	const id = `message-${sequence}`;
	const text = renderText(state.text);
	if (message.kind !== "text") return createElement("div", {id, className: "notice"}, text);
	const isOwn = isOwnAccount(sender_id);
	const deleteMessage = () => sendChange("Deletion", "DELETE", getMessagePath(message));
	const marks = {Sent: "✓", Delivered: "✓✓", Read: "Read"};
	return createElement(
		"div",
		{id, className: isOwn ? "bubble own" : "bubble"},
		senderName && createElement("bdi", "name", senderName),
		quote !== undefined && createElement("blockquote", {dir: "auto"}, quote),
		// A new reaction or receipt must not reload a photo, or restart a recording.
		...(previous?.querySelectorAll(".attachment") ?? renderAttachments(message.attachments)),
		text,
		renderReactions(state, actions),
		createElement(
			"footer",
			{},
			state.isEditable && renderButton("Edit", "link", () => actions.startEdit(message)),
			state.canWrite && renderButton("React", "link", () => actions.togglePicker(sequence)),
			state.canWrite && renderButton("Reply", "link", () => actions.startReply(message)),
			state.isDeletable &&
				renderConfirmedButton("Delete", "Delete this message for everyone?", deleteMessage),
			!isOwn && renderReportButton(`conversation-${message.conversation_id}${sequence}`),
			state.hasUnsentChange && createElement("small", {}, "Sending…"),
			message.edit && createElement("small", {}, "edited"),
			renderTime(message.created_at),
			receipt && createElement("small", {role: "img", ariaLabel: receipt}, marks[receipt]),
		),
	);
}

/** @param {Message} message */
export function getMessagePath({conversation_id, sequence}) {
	return `/conversations/${conversation_id}/messages/${sequence}`;
}

/**
 * Returns a button for each emoji that the message has, or that its open picker offers.
 * @param {BubbleState} state
 * @param {BubbleActions} actions
 */
function renderReactions({message, hasPicker, canWrite}, actions) {
	const {reactions = []} = message;
	const emojis = new Set([...reactions.map(({emoji}) => emoji), ...(hasPicker ? EMOJIS : [])]);
	const ownEmoji = reactions.find(({account_id}) => isOwnAccount(account_id))?.emoji;
	const buttons = [...emojis].map(emoji => {
		const count = reactions.filter(reaction => reaction.emoji === emoji).length;
		const button = renderButton(`${emoji} ${count || ""}`.trim(), "reaction", () => {
			const path = `${getMessagePath(message)}/reaction`;
			if (emoji === ownEmoji) sendChange("Reaction", "DELETE", path);
			else sendChange("Reaction", "PUT", path, {emoji});
			if (hasPicker) actions.togglePicker(message.sequence);
		});
		return Object.assign(button, {ariaPressed: String(emoji === ownEmoji), disabled: !canWrite});
	});
	return buttons.length > 0 && createElement("div", "reactions", ...buttons);
}

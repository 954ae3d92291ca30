// One conversation: its transcript, the composer, and the read position.

import {MAX_RANK, ignoreNotFound, loadResource} from "../api.js";
import {ElementCache, createElement, getScreenUrl, updateChildren} from "../dom.js";
import {draftChanged, getDraft, hasDraft, updateDraft} from "../drafts.js";
import {conversations, inboxChanged, loadConversation, loadInbox} from "../inbox.js";
import {changeAcknowledged, enqueueWrite, sendChange} from "../outbox.js";
import {flushPositions, reportPosition} from "../positions.js";
import {isOwnAccount} from "../session.js";
import {renderChatControls} from "./chat-controls.js";
import {renderButton, renderHeader} from "./components.js";
import {renderComposer} from "./composer.js";
import {getStoredTitles, getTitle, storeTitles} from "./descriptions.js";
import {Transcript} from "./transcript.js";

/** The screen is checked this often for messages that have reached it. */
const MARK_READ_INTERVAL_MS = 500;
const REQUEST_TEXT =
	"This is a request. Nobody sees that you have read it until you accept or answer.";

/** @type {View} */
export function renderChat(signal, conversationId) {
	const url = getScreenUrl();
	const targetText = createElement("bdi");
	const cancelButton = renderButton("Cancel", "link", () =>
		setTarget(getDraft(url).edit ? {} : {quotedSequence: undefined}),
	);
	const targetBar = createElement("div", "target", targetText, cancelButton);
	/** @param {Partial<Draft>} target What the next text quotes or replaces. */
	const setTarget = target => {
		updateDraft(url, {edit: undefined, ...target});
		composer.querySelector("textarea")?.focus();
	};
	const showTarget = () => {
		const {edit, quotedSequence} = getDraft(url);
		const [label, sequence] = edit ? ["Editing", edit.sequence] : ["Replying to", quotedSequence];
		targetText.textContent = sequence ? `${label}: ${transcript.describeQuote(sequence)}` : "";
		targetBar.hidden = !sequence;
	};
	const transcript = new Transcript(conversationId, signal, {
		startReply: ({sequence}) => setTarget({quotedSequence: sequence}),
		startEdit: ({sequence, edit, text, attachments}) =>
			setTarget({edit: {sequence, text: edit?.text ?? text ?? "", hasFiles: !!attachments}}),
	});
	transcript.messagesRendered.addListener(showTarget);
	draftChanged.addListener(showTarget, signal);
	const composer = renderComposer(
		"Message",
		"Send",
		signal,
		({text, files, quotedSequence, edit}) => {
			if (edit)
				return sendChange("Edit", "PATCH", `${transcript.path}/${edit.sequence}`, {
					text: edit.text,
				});
			transcript.element.scrollTop = 0;
			// The message may be stored long after others that the user has not seen.
			const read_sequence = transcript.findReadableSequences().shownSequence;
			const body = {text, read_sequence, reply_to_sequence: quotedSequence};
			enqueueWrite({path: transcript.path, body, files});
		},
	);
	const title = createElement("bdi", {}, getStoredTitles().get(conversationId));
	const [notice, elements] = [createElement("div", "chat-notice"), new ElementCache()];
	const updateConversation = () => {
		const conversation = conversations.get(conversationId);
		if (!conversation) return;
		if (title.textContent !== getTitle(conversation)) storeTitles([conversation]);
		title.textContent = getTitle(conversation);
		const {members, state, muted_until} = conversation;
		const isMember = members?.some(({account_id}) => isOwnAccount(account_id)) ?? true;
		const obstacle = isMember ? getPeerObstacle() : "You are no longer a member.";
		// The user can still copy a draft.
		composer.hidden = !!obstacle && !hasDraft(url);
		transcript.setWritable(!obstacle);
		const text = obstacle || (state === "request" ? REQUEST_TEXT : "");
		const renderNotice = () =>
			createElement(
				"div",
				"stack",
				text && createElement("small", {}, text),
				state !== "active" && renderChatControls(conversation),
			);
		const element = elements.getElement(0, [text, state, muted_until], renderNotice);
		updateChildren(notice, element.children.length ? [element] : []);
	};
	const getPeerObstacle = watchPeer(conversationId, signal, updateConversation);
	inboxChanged.addListener(updateConversation, signal);
	updateConversation();
	showTarget();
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
	return [header, transcript.element, hint, notice, targetBar, composer];
}

/**
 * Returns a function that says why the peer of a direct conversation takes no message, if that is known.
 * @param {string} conversationId
 * @param {AbortSignal} signal
 * @param {() => void} handleChange
 */
function watchPeer(conversationId, signal, handleChange) {
	let [obstacle, checkedName, checkCount] = ["", "", 0];
	const checkPeer = async () => {
		const {peer} = conversations.get(conversationId) ?? {};
		if (!peer || checkedName === `@${peer.display_name}`) return;
		checkedName = `@${peer.display_name}`;
		const checkNumber = (checkCount += 1);
		// A block and a deletion both make the names equal, so no other peer needs a request.
		const profile =
			peer.display_name === peer.handle
				? await loadResource(`/accounts/${peer.account_id}`, signal, MAX_RANK).catch(ignoreNotFound)
				: {};
		if (checkNumber !== checkCount) return;
		obstacle = profile
			? profile.blocked && "You have blocked this account."
			: "This account is not available.";
		handleChange();
	};
	inboxChanged.addListener(checkPeer, signal);
	changeAcknowledged.addListener(({path}) => {
		if (!path.startsWith("/blocks")) return;
		checkedName = "";
		loadConversation(conversationId);
	}, signal);
	return () => obstacle;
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
		// A read position would accept a request, also a hidden one.
		if (conversation.state !== "active") return;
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

// An invitation to a group: its link for an admin, and the screen that the link opens.

import {callApi, generateKey, loadResource, retryCall} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {listChanges, sendChange} from "../outbox.js";
import {
	renderButton,
	renderField,
	renderHeader,
	renderList,
	renderScrollArea,
} from "./components.js";

/** @param {string} path */
function postOnce(path, key = generateKey()) {
	return retryCall(() => callApi("POST", path, undefined, {key}));
}

/** @param {string} conversationPath */
export function renderInviteControls(conversationPath) {
	const [path, link] = [`${conversationPath}/invite`, createElement("div")];
	const createLink = async () => {
		// That revocation would end the new link.
		if (listChanges(path).length) return showToast("The last link is still being revoked.");
		const value = `${location.origin}/#/invite/${(await postOnce(path)).invite_token}`;
		link.replaceChildren(
			renderField("Anyone with this link can join for 7 days", {value, readOnly: true}),
		);
		link.querySelector("input")?.select();
	};
	const revokeLink = async () => {
		if (!(await sendChange("Revoke link", "DELETE", path))) return;
		link.replaceChildren();
		showToast("The group has no link now.");
	};
	const buttons = [
		renderButton("New invite link", "link", createLink),
		renderButton("Revoke link", "link", revokeLink),
	];
	return createElement("div", "stack invite", createElement("div", "actions", ...buttons), link);
}

/** @type {View} */
export function renderInvite(signal, token) {
	const list = renderList("This invitation is not valid.");
	const joinGroup = async () => {
		const {conversation_id} = await postOnce(`/invites/${token}/acceptance`);
		if (!signal.aborted) location.replace(`#/chat/${conversation_id}`);
	};
	/** @param {{title: string, member_count: number}} invite */
	const showInvite = ({title, member_count}) => {
		const count = createElement(
			"small",
			{},
			`${member_count} member${member_count > 1 ? "s" : ""}`,
		);
		const name = createElement("bdi", "name", title || "Group");
		list.append(
			createElement("article", {}, name, count, renderButton("Join", "primary", joinGroup)),
		);
	};
	loadResource(`/invites/${token}`, signal)
		.then(showInvite)
		.finally(() => (list.ariaBusy = null));
	return [renderHeader("Invitation", {backUrl: "#/chats"}), renderScrollArea(list)];
}

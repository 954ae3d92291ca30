// Starting a conversation, and managing its members.

import {lookUpHandle} from "../api.js";
import {ElementCache, createElement, showToast, updateChildren} from "../dom.js";
import {conversations, inboxChanged, loadConversation} from "../inbox.js";
import {getDisplayName} from "../names.js";
import {openConversation} from "../open-conversation.js";
import {sendChange} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {renderChatControls} from "./chat-controls.js";
import {
	renderAccountItem,
	renderButton,
	renderConfirmedButton,
	renderField,
	renderForm,
	renderHeader,
	renderList,
	renderScrollArea,
	renderSubmitButton,
} from "./components.js";
import {renderInviteControls} from "./invite.js";

/** @type {View} */
export function renderNewChat(signal) {
	const form = renderForm(
		"stack",
		async ({handles, title}) => {
			const profiles = await Promise.all((handles.match(/[^\s,]+/g) ?? []).map(lookUpHandle));
			const member_ids = [...new Set(profiles.map(profile => profile.account_id))];
			await openConversation({member_ids, title: title.trim() || undefined}, signal);
		},
		renderField("Handles", {
			name: "handles",
			placeholder: "amara, rafi",
			required: true,
			autocapitalize: "none",
		}),
		renderField("Group title (optional)", {name: "title", dir: "auto"}),
		renderSubmitButton("Start chat"),
	);
	return [renderHeader("New chat", {backUrl: "#/chats"}), renderScrollArea(form)];
}

/** @type {View} */
export function renderMembers(signal, conversationId) {
	const path = `/conversations/${conversationId}`;
	const list = renderList("You are no longer a member.");
	const titleForm = renderForm(
		"inline",
		async fields => {
			if (!(await sendChange("Title", "PATCH", path, fields))) return;
			showToast("The group is renamed.");
			// The field shows the group's title again, and follows its later changes.
			if (titleForm.querySelector("input")?.value === fields.title) titleForm.reset();
		},
		renderField("Title", {name: "title", dir: "auto", required: true, pattern: ".*\\S.*"}),
		renderSubmitButton("Rename"),
	);
	const memberForm = renderForm(
		"inline",
		async ({handle}) => {
			const {account_id} = await lookUpHandle(handle);
			if (await sendChange("New member", "PUT", `${path}/members/${account_id}`))
				memberForm.reset();
		},
		renderField("Handle", {name: "handle", required: true, autocapitalize: "none"}),
		renderSubmitButton("Add"),
	);
	const [controls, elements] = [createElement("div", "stack"), new ElementCache()];
	const adminForms = createElement(
		"div",
		{hidden: true},
		titleForm,
		memberForm,
		renderInviteControls(path),
	);
	inboxChanged.addListener(() => {
		const conversation = conversations.get(conversationId);
		if (!conversation?.members) return;
		const {kind, title = "", members, state, muted_until} = conversation;
		updateChildren(controls, [
			elements.getElement(0, [state, muted_until], () => renderChatControls(conversation)),
		]);
		const ownMember = members.find(({account_id}) => isOwnAccount(account_id));
		const ownRole = kind === "group" ? ownMember?.role : undefined;
		adminForms.hidden = ownRole !== "admin";
		// Unlike `value`, this leaves what the user has typed.
		titleForm.querySelector("input")?.setAttribute("value", title);
		list.ariaBusy = null;
		list.replaceChildren(...members.map(member => renderMember(path, member, ownRole)));
	}, signal);
	loadConversation(conversationId);
	return [
		renderHeader("Members", {backUrl: `#/chat/${conversationId}`}),
		renderScrollArea(controls, adminForms, list),
	];
}

/**
 * @param {string} conversationPath
 * @param {Member} member
 * @param {Member["role"]} [ownRole] The user's role, if the conversation is a group.
 */
function renderMember(conversationPath, member, ownRole) {
	const path = `${conversationPath}/members/${member.account_id}`;
	const [isOwn, isAdmin] = [isOwnAccount(member.account_id), member.role === "admin"];
	const canManage = ownRole === "admin" && !isOwn;
	const toggleRole = () => sendChange("Role", "PUT", path, {role: isAdmin ? "member" : "admin"});
	const removeMember = () => sendChange(isOwn ? "Leave" : "Removal", "DELETE", path);
	return renderAccountItem(
		member,
		isAdmin && createElement("small", {}, "Admin"),
		canManage && renderButton(isAdmin ? "Demote" : "Make admin", "link", toggleRole),
		canManage &&
			renderConfirmedButton(
				"Remove",
				`Remove ${getDisplayName(member)} from the group?`,
				removeMember,
			),
		isOwn && !!ownRole && renderConfirmedButton("Leave", "Leave this group?", removeMember),
	);
}

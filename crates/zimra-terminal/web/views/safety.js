// The controls with which users protect themselves from other accounts.

import {callApi, generateKey, loadResource} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {getTitle} from "./chats.js";
import {
	appendPage,
	renderButton,
	renderField,
	renderForm,
	renderSubmitButton,
	renderHeader,
	renderList,
	renderScrollArea,
} from "./components.js";

const POLICIES = {
	everyone: "Everyone",
	requests: "Everyone, but strangers as requests",
	following: "Only people I follow",
};
const REASONS = {
	harassment: "Harassment",
	spam: "Spam",
	illegal: "Illegal content",
	other: "Other",
};
const ID_LENGTH = 22;
/** The web client mutes until the user ends that. */
const MUTE_END = "2200-01-01T00:00:00Z";

/** @param {Record<string, string>} labels By value. */
function renderSelect(labels, name = "") {
	const options = Object.entries(labels).map(([value, label]) => new Option(label, value));
	return createElement("select", {name}, ...options);
}

/** @param {AbortSignal} signal */
export function renderPolicyField(signal) {
	const path = "/accounts/me/settings";
	const select = Object.assign(renderSelect(POLICIES), {disabled: true});
	const loadPolicy = async () =>
		Object.assign(select, {
			value: (await loadResource(path, signal)).conversations_from,
			disabled: false,
		});
	select.onchange = () => {
		select.disabled = true;
		callApi("PATCH", path, {conversations_from: select.value}).finally(loadPolicy);
	};
	loadPolicy();
	return createElement(
		"div",
		"stack",
		createElement("label", {}, "Who can start a chat with me", select),
	);
}

/**
 * Returns the buttons that accept, mute and hide a conversation. An event brings the result of each.
 * @param {Conversation} conversation
 */
export function renderChatControls({conversation_id, state, muted_until}) {
	/** @type {(label: string, body: object, url?: string) => HTMLElement} */
	const renderChange = (label, body, url) =>
		renderButton(label, "", async () => {
			await callApi("PUT", `/conversations/${conversation_id}/settings`, body);
			if (url) location.assign(url);
		});
	return createElement(
		"div",
		"actions",
		state !== "active" &&
			renderChange(state === "request" ? "Accept" : "Show chat", {state: "active"}),
		renderChange(muted_until ? "Unmute" : "Mute", {muted_until: muted_until ? null : MUTE_END}),
		state !== "hidden" && renderChange("Hide chat", {state: "hidden"}, "#/chats"),
	);
}

/** @type {View} */
export function renderHiddenChats(signal) {
	const list = renderList("No hidden chats.");
	/** @param {Conversation} it */
	const renderItem = it =>
		createElement(
			"a",
			{className: "row", href: `#/members/${it.conversation_id}`},
			createElement("bdi", "name", getTitle(it)),
		);
	appendPage(list, "/conversations?state=hidden", renderItem, signal);
	return [renderHeader("Hidden chats", {backUrl: "#/settings"}), renderScrollArea(list)];
}

/**
 * The id is `account-`, `post-` or `conversation-`, the target's id, and for a message its number.
 * @type {View}
 */
export function renderReport(_, id) {
	const [kind] = id.split("-", 1);
	const value = id.slice(kind.length + 1);
	const target = {
		[`${kind}_id`]: value.slice(0, ID_LENGTH),
		sequence: Number(value.slice(ID_LENGTH)) || undefined,
	};
	/** @type {Record<string, string>} A repeat of the same report has its key. */
	const keys = {};
	const form = renderForm(
		"stack",
		async fields => {
			const key = (keys[JSON.stringify(fields)] ??= generateKey());
			await callApi("POST", "/reports", {...target, ...fields}, {key});
			showToast("Your report is sent.");
			history.back();
		},
		createElement(
			"small",
			{},
			"The operators get a copy. The account does not learn of your report.",
		),
		createElement("label", {}, "Reason", renderSelect(REASONS, "reason")),
		renderField("Comment (optional)", {name: "comment", maxLength: 300, dir: "auto"}),
		renderSubmitButton("Send report"),
	);
	return [renderHeader("Report"), renderScrollArea(form)];
}

/**
 * Saves the joined pages of the export as a file.
 * @param {AbortSignal} signal
 */
export async function downloadExport(signal) {
	const path = "/accounts/me/export";
	const {next_cursor: firstCursor, ...data} = await loadResource(path, signal);
	for (let cursor = firstCursor; cursor;) {
		const {next_cursor, ...lists} = await loadResource(`${path}?cursor=${cursor}`, signal);
		for (const [name, items] of Object.entries(lists)) data[name].push(...items);
		cursor = next_cursor;
	}
	const href = URL.createObjectURL(new Blob([JSON.stringify(data, null, "\t")]));
	createElement("a", {href, download: "zimra-export.json"}).click();
	signal.addEventListener("abort", () => URL.revokeObjectURL(href));
}

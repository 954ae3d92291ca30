// The controls with which users protect themselves from other accounts.

import {loadResource} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {sendChange} from "../outbox.js";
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
import {getTitle} from "./descriptions.js";

const REASONS = {
	harassment: "Harassment",
	spam: "Spam",
	illegal: "Illegal content",
	other: "Other",
};
const ID_LENGTH = 22;

/** @param {Record<string, string>} labels By value. */
export function renderSelect(labels, name = "") {
	const options = Object.entries(labels).map(([value, label]) => new Option(label, value));
	return createElement("select", {name}, ...options);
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
	const form = renderForm(
		"stack",
		async fields => {
			const change = sendChange("Report", "POST", "/reports", {...target, ...fields});
			history.back();
			if (await change) showToast("Your report is sent.");
		},
		createElement(
			"small",
			{},
			"The operators get a copy. The account does not learn of your report.",
		),
		createElement("label", {}, "Reason", renderSelect(REASONS, "reason")),
		renderField("Comment (optional)", {name: "comment", maxLength: 300, dir: "auto"}),
		renderSubmitButton("Send report"),
		renderButton("Cancel", "", () => history.back()),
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

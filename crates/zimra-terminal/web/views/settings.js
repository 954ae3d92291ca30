// The account's blocks, password and deletion.

import {callApi, generateKey, getResource, serializeCall} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {changeAcknowledged, listChanges, outboxChanged, sendChange} from "../outbox.js";
import {handleRevocation} from "../sign-out.js";
import {
	appendPage,
	renderButton,
	renderForm,
	renderHeader,
	renderList,
	renderPasswordField,
	renderRelationItem,
	renderScrollArea,
	renderSubmitButton,
} from "./components.js";
import {renderPushSwitch} from "./push-switch.js";
import {endRecoveryCode} from "./recovery.js";
import {downloadExport, renderSelect} from "./safety.js";

const SETTINGS_PATH = "/accounts/me/settings";
const POLICIES = {
	everyone: "Everyone",
	requests: "Everyone, but strangers as requests",
	following: "Only people I follow",
};

/**
 * The last password change, while it is unknown whether it was saved.
 * @type {{json: string, key: string} | undefined}
 */
let unresolvedChange;

/** @type {View} */
export function renderSettings(signal) {
	const blocks = renderList("You have not blocked anyone.");
	appendPage(blocks, "/blocks", account => renderRelationItem(account, "/blocks"), signal);
	return [
		renderHeader("Settings", {backUrl: "#/profile/me"}),
		renderScrollArea(
			createElement("h2", {}, "Privacy"),
			renderSharingSwitch(signal),
			renderPushSwitch(signal),
			renderPolicyField(signal),
			renderLink("hidden-chats", "Hidden chats"),
			createElement("h2", {}, "Password"),
			renderPasswordForm(),
			renderLink("recovery-code", "Recovery code"),
			createElement("h2", {}, "Blocked accounts"),
			blocks,
			createElement("h2", {}, "Your data"),
			createElement(
				"div",
				"stack",
				renderButton("Download my data", "", () => downloadExport(signal)),
			),
			createElement("h2", {}, "Delete account"),
			renderDeletionForm(),
		),
	];
}

/**
 * A repeat has the key of the first attempt, which may have replaced `current_password`.
 * @param {Record<string, string>} fields
 */
async function changePassword(fields) {
	const json = JSON.stringify(fields);
	if (unresolvedChange?.json !== json) unresolvedChange = {json, key: generateKey()};
	const sendRequest = () => callApi("PUT", "/accounts/me/password", fields, unresolvedChange);
	await endRecoveryCode(sendRequest).catch(error => {
		if (!error.isRetryable || error.code === "suspended") unresolvedChange = undefined;
		else
			error.message += " The password may be changed already: submit the form again to find out.";
		throw error;
	});
	unresolvedChange = undefined;
}

/**
 * Makes `property` of `control` show the setting `name`, or its unsent change, and save a new value.
 * @param {any} control
 * @param {"checked" | "value"} property
 * @param {string} name
 * @param {AbortSignal} signal
 */
function bindSetting(control, property, name, signal) {
	/** @type {Record<string, unknown>} */
	let settings = {};
	const showSetting = () => {
		const value = Object.assign({...settings}, ...listChanges(SETTINGS_PATH).map(it => it.body))[
			name
		];
		Object.assign(control, {[property]: value, disabled: value === undefined});
	};
	const loadSetting = serializeCall(async () => {
		settings = await getResource(SETTINGS_PATH, signal);
		showSetting();
	}, signal);
	control.onchange = () => {
		try {
			sendChange("Privacy setting", "PATCH", SETTINGS_PATH, {[name]: control[property]});
		} finally {
			showSetting();
		}
	};
	changeAcknowledged.addListener(({path, body}) => {
		if (path !== SETTINGS_PATH) return;
		Object.assign(settings, body);
		loadSetting();
	}, signal);
	outboxChanged.addListener(showSetting, signal);
	showSetting();
	loadSetting();
}

/** @param {AbortSignal} signal */
function renderSharingSwitch(signal) {
	const input = createElement("input", {type: "checkbox"});
	bindSetting(input, "checked", "share_read_position", signal);
	return createElement("label", "switch", input, "Show others that I have read their messages");
}

/** @param {AbortSignal} signal */
function renderPolicyField(signal) {
	const select = renderSelect(POLICIES);
	bindSetting(select, "value", "conversations_from", signal);
	return createElement(
		"div",
		"stack",
		createElement("label", {}, "Who can start a chat with me", select),
	);
}

function renderPasswordForm() {
	const form = renderForm(
		"stack",
		async fields => {
			await changePassword(fields);
			form.reset();
			showToast(
				"Your password is changed, and your other devices are signed out. Get a new recovery code.",
			);
		},
		createElement("small", {}, "A new password ends your recovery code."),
		renderPasswordField("Current password", "current_password", "current-password"),
		renderPasswordField("New password", "password", "new-password"),
		renderSubmitButton("Change password"),
	);
	return form;
}

/** @type {(name: string, label: string) => HTMLElement} */
function renderLink(name, label) {
	return createElement(
		"div",
		"stack",
		createElement("a", {className: "link", href: `#/${name}`}, label),
	);
}

function renderDeletionForm() {
	return renderForm(
		"stack",
		async fields => {
			if (!confirm("Delete your account? This cannot be undone.")) return;
			await callApi("DELETE", "/accounts/me", fields);
			handleRevocation(true);
		},
		createElement("small", {}, "This deletes your profile, posts and messages for everyone."),
		renderPasswordField("Your password", "password", "current-password"),
		createElement("button", {}, "Delete account"),
	);
}

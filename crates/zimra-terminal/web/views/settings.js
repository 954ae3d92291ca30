// The account's blocks, password and deletion.

import {callApi, generateKey, loadResource, retryCall} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {credentials, setCodeReminder} from "../session.js";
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
import {downloadExport, renderPolicyField} from "./safety.js";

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
	await callApi("PUT", "/accounts/me/password", fields, unresolvedChange).catch(error => {
		if (!error.isRetryable || error.code === "suspended") unresolvedChange = undefined;
		else
			error.message += " The password may be changed already: submit the form again to find out.";
		throw error;
	});
	unresolvedChange = undefined;
}

/** @param {AbortSignal} signal */
function renderSharingSwitch(signal) {
	const path = "/accounts/me/settings";
	const input = createElement("input", {type: "checkbox", disabled: true});
	/** @param {{share_read_position: boolean}} settings */
	const showSettings = ({share_read_position}) =>
		Object.assign(input, {checked: share_read_position, disabled: false});
	input.onchange = async () => {
		const share_read_position = input.checked;
		input.disabled = true;
		const key = generateKey();
		showSettings(
			await retryCall(() => callApi("PATCH", path, {share_read_position}, {key})).catch(error => {
				showSettings({share_read_position: !share_read_position});
				throw error;
			}),
		);
	};
	loadResource(path, signal).then(showSettings);
	return createElement("label", "switch", input, "Show others that I have read their messages");
}

function renderPasswordForm() {
	const form = renderForm(
		"stack",
		async fields => {
			await changePassword(fields);
			form.reset();
			setCodeReminder(credentials?.account_id);
			showToast("Your password is changed, and your other devices are signed out.");
		},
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

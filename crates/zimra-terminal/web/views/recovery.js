// Creating a recovery code, and replacing a forgotten password with one.

import {callApi, generateKey} from "../api.js";
import {createElement} from "../dom.js";
import {
	codeReminders,
	credentials,
	moveCodeReminder,
	replaceCredentials,
	showCodeReminder,
} from "../session.js";
import {
	renderButton,
	renderField,
	renderForm,
	renderHeader,
	renderPasswordField,
	renderScrollArea,
	renderSubmitButton,
} from "./components.js";

/**
 * Makes a request that ends an account's recovery code. The reminder is stored first, because neither
 * the reply nor a new code in it may reach the user.
 * @param {() => Promise<any>} sendRequest
 * @param {string} name The account's key in `codeReminders`.
 */
export async function endRecoveryCode(sendRequest, name = `${credentials?.account_id}`) {
	const wasDue = codeReminders.get(name);
	codeReminders.set(name, true);
	try {
		return await sendRequest();
	} catch (/** @type {any} */ error) {
		if (!wasDue && !error.isRetryable) codeReminders.delete(name);
		throw error;
	} finally {
		showCodeReminder();
	}
}

function endReminder(accountId = `${credentials?.account_id}`) {
	codeReminders.delete(accountId);
	showCodeReminder();
}

/** @type {View} */
export function renderCodeCreation(signal) {
	const form = renderForm(
		"stack",
		async fields => {
			const {recovery_code} = await endRecoveryCode(() =>
				callApi("POST", "/accounts/me/recovery-codes", fields),
			);
			form.replaceChildren(...renderCode(recovery_code));
			if (!signal.aborted) endReminder();
		},
		createElement("p", {}, "A recovery code lets you sign in if you forget your password."),
		createElement("small", {}, "A new code replaces the last one."),
		renderPasswordField("Password", "password", "current-password"),
		renderSubmitButton("Create code"),
		renderButton("Stop reminding me", "link", () => (endReminder(), location.assign("#/feed"))),
	);
	return [renderHeader("Recovery code", {backUrl: "#/settings"}), renderScrollArea(form)];
}

export function renderRecovery() {
	/** @type {{json: string, key: string} | undefined} A repeat needs the key that used the code. */
	let attempt;
	const form = renderForm(
		"stack sign-in",
		async fields => {
			const body = {...fields, handle: fields.handle.trim().replace(/^@/, "")};
			const json = JSON.stringify(body);
			if (attempt?.json !== json) attempt = {json, key: generateKey()};
			const name = `@${body.handle.toLowerCase()}`;
			const request = endRecoveryCode(() => callApi("POST", "/recoveries", body, attempt), name);
			const {recovery_code, ...session} = await request.catch(error => {
				if (error.code === "suspended") attempt = undefined;
				throw error;
			});
			moveCodeReminder(name, session.account_id);
			const button = renderButton("Continue", "primary", () => {
				endReminder(session.account_id);
				replaceCredentials(session);
			});
			const notice = createElement("p", {}, "Your password is changed. This is your new code.");
			form.replaceChildren(notice, ...renderCode(recovery_code), button);
		},
		createElement("h1", {}, "Recover your account"),
		createElement("p", {}, "Enter the code that you saved, or ask the operator for one."),
		renderField("Handle", {name: "handle", required: true, autocapitalize: "none"}),
		renderField("Recovery code", {name: "recovery_code", required: true, autocapitalize: "none"}),
		renderPasswordField("New password", "password", "new-password"),
		renderSubmitButton("Set password"),
		renderButton("Cancel", "link", () => history.back()),
	);
	return form;
}

/** @param {string} code */
function renderCode(code) {
	return [
		createElement("code", {}, code),
		createElement("p", {}, "Write it down now. It works once, and until your password changes."),
	];
}

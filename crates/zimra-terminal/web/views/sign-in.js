// The screen for signing in and signing up.

import {callApi} from "../api.js";
import {createElement, getElement} from "../dom.js";
import {replaceCredentials, setCodeReminder, signOutNotice} from "../session.js";
import {renderButton, renderField, renderForm, renderPasswordField} from "./components.js";

export function renderSignIn() {
	return renderForm(
		"stack sign-in",
		async ({path, handle, password}) => {
			const result = await callApi("POST", path, {
				handle: handle.trim().replace(/^@/, ""),
				password,
			});
			if (path === "/accounts") setCodeReminder(result.account_id);
			replaceCredentials(result);
		},
		createElement("img", {src: "/icon.svg", alt: "", width: 84, height: 84}),
		createElement("h1", {}, "Zimra"),
		createElement("p", {}, signOutNotice || "Posts and chats, served by the satellite overhead."),
		renderField("Handle", {
			name: "handle",
			required: true,
			autocomplete: "username",
			autocapitalize: "none",
		}),
		renderPasswordField("Password", "password", "current-password"),
		createElement("button", {className: "primary", name: "path", value: "/sessions"}, "Sign in"),
		createElement("button", {name: "path", value: "/accounts"}, "Create account"),
		renderButton("Recover an account", "link", async () =>
			getElement("screen").replaceChildren((await import("./recovery.js")).renderRecovery()),
		),
	);
}

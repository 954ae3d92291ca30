// The screen for signing in and signing up.

import {callApi} from "../api.js";
import {createElement} from "../dom.js";
import {replaceCredentials, signOutNotice} from "../session.js";
import {renderField, renderForm, renderPasswordField} from "./components.js";

export function renderSignIn() {
	return renderForm(
		"stack sign-in",
		async ({path, handle, password}) =>
			replaceCredentials(
				await callApi("POST", path, {handle: handle.trim().replace(/^@/, ""), password}),
			),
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
	);
}

// The screen for signing in and signing up.

import {callApi} from "../api.js";
import {createElement, getElement} from "../dom.js";
import {codeReminders, isInvitationOpen, replaceCredentials, signOutNotice} from "../session.js";
import {renderButton, renderField, renderForm, renderPasswordField} from "./components.js";

export function renderSignIn() {
	const invitation = isInvitationOpen() && "Sign in or create an account to see your invitation.";
	return renderForm(
		"stack sign-in",
		async ({path, handle, password}) => {
			const result = await callApi("POST", path, {
				handle: handle.trim().replace(/^@/, ""),
				password,
			});
			if (path === "/accounts") codeReminders.set(result.account_id, true);
			replaceCredentials(result);
		},
		createElement("img", {src: "/icon.svg", alt: "", width: 84, height: 84}),
		createElement("h1", {}, "Zimra"),
		createElement(
			"p",
			{},
			invitation || signOutNotice || "Posts and chats, served by the satellite overhead.",
		),
		renderField("Handle", {
			name: "handle",
			required: true,
			autocomplete: "username",
			autocapitalize: "none",
		}),
		renderPasswordField("Password", "password", "current-password"),
		createElement("button", {className: "primary", name: "path", value: "/sessions"}, "Sign in"),
		createElement("button", {name: "path", value: "/accounts"}, "Create account"),
		renderButton("Recover an account", "link", async () => {
			const {renderRecovery} = await import("./recovery.js");
			history.pushState(null, "");
			getElement("screen").replaceChildren(renderRecovery());
		}),
	);
}

// The elements that several screens share.

import {loadResource} from "../api.js";
import {createElement, getElement} from "../dom.js";
import {getDisplayName} from "../names.js";
import {removeEntry, retryEntry, sendChange} from "../outbox.js";
import {renderStoredFile} from "./attachments.js";

/** @type {RenderHeader} */
export function renderHeader(title, {backUrl, action} = {}) {
	const back = backUrl && createElement("a", {className: "back", href: backUrl, ariaLabel: "Back"});
	return createElement("header", {}, back, createElement("h1", {}, title), action);
}

/** @param {...Node} children */
export function renderScrollArea(...children) {
	return createElement("div", "scroll-area", ...children);
}

/**
 * Returns a list that shows `emptyText` if it has no items and is no longer busy.
 * @param {string} emptyText
 */
export function renderList(emptyText) {
	const list = createElement("div", {className: "list", ariaBusy: "true"});
	list.dataset.emptyText = emptyText;
	return list;
}

/** @type {RenderAvatar} */
export function renderAvatar(name, colourSeed) {
	const [initial] = new Intl.Segmenter().segment(name.trim());
	const avatar = createElement("span", {className: "avatar", ariaHidden: "true"}, initial?.segment);
	const hue = [...colourSeed].reduce((hash, letter) => (hash * 31 + letter.charCodeAt(0)) % 360, 0);
	avatar.style.setProperty("--hue", String(hue));
	return avatar;
}

/** @type {RenderAccount} */
export function renderAccountRow(account, ...trailing) {
	const names = createElement(
		"a",
		{className: "row-text", href: `#/profile/${account.account_id}`},
		createElement("bdi", "name", getDisplayName(account)),
		createElement("small", {}, account.handle && `@${account.handle}`),
	);
	const avatar = renderAvatar(account.display_name, account.handle);
	return createElement("div", "row", avatar, names, ...trailing);
}

/**
 * Returns the row of an account in a list, with the id that restores a scroll position.
 * @type {RenderAccount}
 */
export function renderAccountItem(account, ...trailing) {
	const id = `account-${account.account_id}`;
	return Object.assign(renderAccountRow(account, ...trailing), {id});
}

/**
 * Returns the row of a followed or blocked account, with a button that ends the relation.
 * @type {RenderRelation}
 */
export function renderRelationItem(account, path) {
	const label = path === "/blocks" ? "Unblock" : "Unfollow";
	const button = renderButton(label, "link", async () => {
		if (await sendChange(label, "DELETE", `${path}/${account.account_id}`))
			button.parentElement?.remove();
	});
	return renderAccountItem(account, button);
}

/**
 * Returns the control that opens the form for a report.
 * @param {string} target The id of the view `renderReport`.
 */
export function renderReportButton(target) {
	return renderButton("Report", "link", () => location.assign(`#/report/${target}`));
}

/** @param {string} text A user's text, in any script. */
export function renderText(text) {
	return createElement("p", {className: "text", dir: "auto"}, text);
}

/** @param {string} dateTime */
export function renderTime(dateTime) {
	const time = new Date(dateTime);
	const isToday = time.toDateString() === new Date().toDateString();
	const text = time.toLocaleString([], isToday ? {timeStyle: "short"} : {dateStyle: "medium"});
	return createElement("time", {dateTime, title: time.toLocaleString()}, text);
}

/** @type {RenderEntry} */
export function renderEntry(entry, tag, className = "pending") {
	const files = entry.files?.map(renderStoredFile) ?? [];
	const {text, title, display_name, bio, comment, repost_of} = entry.body ?? {};
	const label = repost_of ? "Repost" : entry.label;
	return createElement(
		tag,
		className,
		label && createElement("strong", {}, label),
		...files,
		renderText([text, title, display_name, bio, comment].filter(Boolean).join("\n")),
		renderStatus(entry),
	);
}

/** @param {OutboxEntry} entry */
function renderStatus(entry) {
	if (!entry.refusal) return createElement("small", {}, "Sending…");
	const retry = renderButton("Retry", "link", () => retryEntry(entry));
	const discard = renderButton("Discard", "link", () => removeEntry(entry.key));
	const actions = createElement("footer", {}, retry, discard);
	return createElement("small", {}, `Not sent. ${entry.refusal}`, actions);
}

/**
 * Returns a button that is disabled while `handleClick` runs.
 * @type {RenderButton}
 */
export function renderButton(label, className, handleClick) {
	const button = createElement("button", {type: "button", className}, label);
	button.onclick = ({detail: clickCount}) => {
		// The first click of a double click may have put another button under the pointer.
		if (clickCount <= 1) runDisabled(button, handleClick);
	};
	return button;
}

/**
 * Returns a button that asks `question` before it runs `handleClick`.
 * @type {RenderConfirmedButton}
 */
export function renderConfirmedButton(label, question, handleClick) {
	return renderButton(label, "link", () => confirm(question) && handleClick());
}

/**
 * Returns a form whose submit button is disabled while `handleSubmit` runs.
 * @type {RenderForm}
 */
export function renderForm(className, handleSubmit, ...children) {
	// Otherwise Back fills the fields with what was typed there, perhaps by the previous user.
	const form = createElement("form", {className, autocomplete: "off"}, ...children);
	form.onsubmit = event => {
		event.preventDefault();
		// The error of an earlier attempt must not cover this one's result.
		getElement("toast").hidden = true;
		const button = /** @type {HTMLButtonElement} */ (event.submitter);
		const fields = [...new FormData(form, button)].map(([name, value]) => [name, String(value)]);
		runDisabled(button, () => handleSubmit(Object.fromEntries(fields)));
	};
	return form;
}

/** @type {RenderField} */
export function renderField(label, properties) {
	return createElement("label", {}, label, createElement("input", properties));
}

/** @type {RenderPasswordField} */
export function renderPasswordField(label, name, autocomplete) {
	return renderField(label, {name, autocomplete, type: "password", required: true});
}

/** @param {string} label */
export function renderSubmitButton(label) {
	return createElement("button", "primary", label);
}

/**
 * Appends the page at `path` to `list`, followed by a button that appends the next page.
 * @type {AppendPage}
 */
export async function appendPage(list, path, renderItem, signal) {
	const page = await loadResource(path, signal).finally(() => (list.ariaBusy = null));
	list.append(...page.items.map(renderItem));
	if (page.next_cursor) {
		const [route, query] = path.split("?");
		const parameters = new URLSearchParams(query);
		parameters.set("cursor", page.next_cursor);
		const nextPath = `${route}?${parameters}`;
		const button = renderButton("Show more", "link more", async () => {
			await appendPage(list, nextPath, renderItem, signal);
			button.remove();
		});
		list.append(button);
	}
}

/**
 * @param {HTMLButtonElement} button
 * @param {() => unknown} action
 */
async function runDisabled(button, action) {
	button.disabled = true;
	try {
		await action();
	} finally {
		button.disabled = false;
	}
}

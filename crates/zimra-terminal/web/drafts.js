// What the user has composed on each screen of this tab, and has not sent.
//
// A draft's text is an item of its own, as in version 0.6.0. Its other parts are one JSON item.

import {Emitter} from "./dom.js";
import {DRAFT_PREFIX} from "./session.js";

export const draftChanged = new Emitter();

/** @type {Map<string, Draft>} By screen URL. It has what a full storage has refused too. */
const drafts = new Map();

/**
 * @param {string} url
 * @returns {Draft}
 */
export function getDraft(url) {
	const [text, json] = getItemNames(url).map(name => sessionStorage.getItem(name));
	return drafts.get(url) ?? {text: text ?? "", files: [], ...JSON.parse(json ?? "{}")};
}

/**
 * @param {string} url
 * @param {Partial<Draft>} changes
 */
export function updateDraft(url, changes) {
	const {text, ...parts} = {...getDraft(url), ...changes};
	drafts.set(url, {text, ...parts});
	draftChanged.emit();
	const [textName, partsName] = getItemNames(url);
	sessionStorage.setItem(textName, text);
	sessionStorage.setItem(partsName, JSON.stringify(parts));
}

/** @param {string} url */
export function hasDraft(url) {
	const {text, files, edit} = getDraft(url);
	return !!(text || files.length || edit);
}

/** Returns the URLs of the screens that have a draft. */
export function listDraftUrls() {
	const names = Object.keys(sessionStorage).filter(name => name.startsWith(`${DRAFT_PREFIX}#`));
	return names.map(name => name.slice(DRAFT_PREFIX.length)).filter(hasDraft);
}

/** @param {string} url */
function getItemNames(url) {
	return [DRAFT_PREFIX + url, DRAFT_PREFIX + encodeURIComponent(url)];
}

// The state of the outbox's changes, above every screen.

import {ElementCache, createElement, getElement, updateChildren} from "../dom.js";
import {listChanges, listWrites, outboxChanged} from "../outbox.js";
import {sessionSignal} from "../session.js";
import {renderEntry} from "./components.js";

/** A change is normally acknowledged by then, and so moves no screen. */
const DISPLAY_DELAY_MS = 2500;

/** Shows the refused changes and those that are late, for the life of the session. */
export function showChanges() {
	const [container, elements] = [getElement("changes"), new ElementCache()];
	const summary = createElement("p", {role: "status"});
	/** @type {Map<string, boolean>} By key. */
	const lateStates = new Map();
	const updateElements = () => {
		const changes = listChanges();
		for (const {key} of changes.filter(it => !lateStates.has(it.key))) {
			lateStates.set(key, false);
			setTimeout(() => (lateStates.set(key, true), updateElements()), DISPLAY_DELAY_MS);
		}
		const labels = new Set(changes.filter(it => lateStates.get(it.key)).map(it => it.label));
		summary.textContent = `Not saved yet: ${[...labels].join(", ")}`;
		const refusals = listWrites()
			.filter(it => it.method && it.refusal)
			.map(it => elements.getElement(it.key, it, () => renderEntry(it, "div", "refusal")));
		const children = [...(labels.size ? [summary] : []), ...refusals];
		updateChildren(container, sessionSignal.aborted ? [] : children);
	};
	outboxChanged.addListener(updateElements);
	sessionSignal.addEventListener("abort", updateElements);
}

// Element construction and notifications. Strings always become text nodes, never markup.

const TOAST_DURATION_MS = 5000;

/**
 * Children that are false, null, undefined or empty are left out.
 * @type {CreateElement}
 */
export function createElement(tag, properties = {}, ...children) {
	if (typeof properties === "string") properties = Object({className: properties});
	const element = Object.assign(document.createElement(tag), properties);
	for (const child of children) {
		if (child) element.append(child);
	}
	return element;
}

/**
 * Like `replaceChildren`, but keeps the focus, selection and scroll anchor in children that stay.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
	const [expected, focused] = [new Set(children), document.activeElement];
	for (const child of [...parent.children]) {
		if (!expected.has(child)) child.remove();
	}
	for (const [index, child] of [...expected].entries()) {
		if (parent.children[index] !== child) parent.insertBefore(child, parent.children.item(index));
	}
	// A child that moves loses the focus.
	if (focused instanceof HTMLElement && parent.contains(focused))
		focused.focus({preventScroll: true});
}

/** Keeps each element until what it shows changes, so that it loses no click or focus. */
export class ElementCache {
	/** @type {Map<unknown, {json: string, element: HTMLElement}>} */
	#entries = new Map();

	/**
	 * @param {unknown} key
	 * @param {unknown} state Everything that `render` shows.
	 * @param {(previous?: HTMLElement) => HTMLElement} render
	 */
	getElement(key, state, render) {
		const [json, entry] = [JSON.stringify(state), this.#entries.get(key)];
		const element = entry?.json === json ? entry.element : render(entry?.element);
		this.#entries.set(key, {json, element});
		return element;
	}
}

/** @param {string} id The id of an element in index.html. */
export function getElement(id) {
	return /** @type {HTMLElement} */ (document.getElementById(id));
}

export function getScreenUrl() {
	return location.hash || "#/feed";
}

let toastTimer = 0;

/** @param {string} text */
export function showToast(text) {
	const toast = Object.assign(getElement("toast"), {textContent: text, hidden: false});
	clearTimeout(toastTimer);
	toastTimer = setTimeout(() => toast.toggleAttribute("hidden", true), TOAST_DURATION_MS);
}

/**
 * A typed source of notifications.
 * @template [T=void]
 */
export class Emitter {
	/** @type {Set<(value: T) => void>} */
	#listeners = new Set();

	/**
	 * @param {(value: T) => void} listener
	 * @param {AbortSignal} [signal] Removes the listener.
	 */
	addListener(listener, signal) {
		this.#listeners.add(listener);
		signal?.addEventListener("abort", () => this.#listeners.delete(listener));
	}

	/** @param {T} value */
	emit(value) {
		this.#listeners.forEach(listener => listener(value));
	}
}

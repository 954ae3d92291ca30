// Restores the scroll position of a screen to which the user goes back.
//
// A position is an item and its offset, so items that arrived meanwhile do not shift it.

import {getElement} from "./dom.js";

const MAX_POSITION_COUNT = 100;
/** How far items that arrived meanwhile may have moved the saved one. A feed has no more. */
const MAX_NEW_ITEM_COUNT = 200;

/** @type {Map<string, ScrollPosition>} */
const positionsByUrl = new Map();
/** @type {string[]} The screens that have led to the current one, which is the last. */
const visitedUrls = [];

/** @param {string} url */
export function recordVisit(url) {
	if (visitedUrls.at(-2) === url) visitedUrls.pop();
	else if (visitedUrls.at(-1) !== url) visitedUrls.push(url);
	if (visitedUrls.length > MAX_POSITION_COUNT) visitedUrls.shift();
}

export function getPreviousUrl() {
	return visitedUrls.at(-2) ?? "#/feed";
}

/**
 * Restores the position of the screen that was just shown, and saves it when `signal` aborts.
 * @param {string} url
 * @param {AbortSignal} signal
 */
export function keepScrollPosition(url, signal) {
	const area = getElement("screen").querySelector(".scroll-area");
	if (!area) return;
	restorePosition(url, area, signal);
	signal.addEventListener("abort", () => savePosition(url, area));
}

/**
 * @param {string} url
 * @param {Element} area
 */
function savePosition(url, area) {
	const items = [...area.querySelectorAll("[id]")];
	const item = items.find(item => getTopPx(item) >= getTopPx(area));
	positionsByUrl.delete(url);
	if (!item || !area.scrollTop) return;
	positionsByUrl.set(url, {itemId: item.id, topPx: getTopPx(item), itemCount: items.length});
	const [oldestUrl] = positionsByUrl.keys();
	if (positionsByUrl.size > MAX_POSITION_COUNT) positionsByUrl.delete(oldestUrl);
}

/**
 * Loads further pages until the saved item is at its offset, or the user takes over.
 * @type {RestorePosition}
 */
function restorePosition(url, area, signal) {
	const position = positionsByUrl.get(url);
	if (!position) return;
	const observer = new MutationObserver(() => {
		const item = document.getElementById(position.itemId);
		if (item) area.scrollTop += getTopPx(item) - position.topPx;
		if (item && Math.abs(getTopPx(item) - position.topPx) < 1) return observer.disconnect();
		const moreButton = /** @type {HTMLElement?} */ (area.querySelector(".more:not([hidden])"));
		const maxCount = position.itemCount + MAX_NEW_ITEM_COUNT;
		if (area.querySelectorAll("[id]").length <= maxCount) moreButton?.click();
	});
	observer.observe(area, {childList: true, subtree: true, attributeFilter: ["disabled"]});
	signal.addEventListener("abort", () => observer.disconnect());
	for (const type of ["wheel", "pointerdown", "keydown"]) {
		addEventListener(type, () => observer.disconnect(), {signal, passive: true});
	}
}

/** @param {Element} element */
function getTopPx(element) {
	return element.getBoundingClientRect().top;
}

// Every link except Back opens its screen at the start.
addEventListener("click", ({target}) => {
	const link = target instanceof Element && target.closest("a:not(.back)");
	if (link instanceof HTMLAnchorElement) positionsByUrl.delete(link.hash);
});

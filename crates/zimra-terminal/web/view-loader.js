// Loads the screens' modules. Only the first screen's are part of the first load.

import {connectivityChanged, loadResource, waitForRetry} from "./api.js";

const RELOAD_DELAY_MS = 2000;

/** @type {Map<string, () => Promise<View>>} By the name in the URL's fragment. */
const IMPORTS = new Map([
	["feed", async () => (await import("./views/feed.js")).renderFeed],
	["post", async () => (await import("./views/thread.js")).renderThread],
	["chats", async () => (await import("./views/chats.js")).renderChats],
	["chat", async () => (await import("./views/chat.js")).renderChat],
	["new-chat", async () => (await import("./views/group.js")).renderNewChat],
	["members", async () => (await import("./views/group.js")).renderMembers],
	["invite", async () => (await import("./views/invite.js")).renderInvite],
	["notifications", async () => (await import("./views/notifications.js")).renderNotifications],
	["recovery-code", async () => (await import("./views/recovery.js")).renderCodeCreation],
	["hidden-chats", async () => (await import("./views/safety.js")).renderHiddenChats],
	["report", async () => (await import("./views/safety.js")).renderReport],
	["people", async () => (await import("./views/people.js")).renderPeople],
	["followers", async () => (await import("./views/people.js")).renderFollowers],
	["profile", async () => (await import("./views/profile.js")).renderProfile],
	["settings", async () => (await import("./views/settings.js")).renderSettings],
]);

/** @type {Map<string, View | undefined>} */
const loadedViews = new Map();

/** @param {string} name An unknown one selects the feed. One that is not loaded has no view. */
export function findView(name) {
	return loadedViews.get(IMPORTS.has(name) ? name : "feed");
}

/**
 * Resolves once `findView` has the view `name`, unless `signal` has aborted.
 * @param {string} name
 * @param {AbortSignal} signal
 */
export async function loadView(name, signal) {
	try {
		await importView(IMPORTS.has(name) ? name : "feed");
	} catch (error) {
		if (!(error instanceof TypeError)) throw error;
		// A page never repeats a failed import. A reload keeps the outbox and the drafts.
		await waitForRetry(RELOAD_DELAY_MS);
		await loadResource("/capabilities", signal);
		location.reload();
		return new Promise(() => {});
	}
	signal.throwIfAborted();
}

/**
 * Loads all views, so that they open offline, and are of the page's version after an upgrade.
 * Unless they are cached, they wait for the first screen's data.
 */
export async function preloadViews() {
	if (!navigator.serviceWorker?.controller) {
		await new Promise(resolve =>
			connectivityChanged.addListener(state => state === "offline" || resolve(state)),
		);
	}
	const modules = [import("./file-preparation.js"), import("./recording.js")];
	await Promise.allSettled([...[...IMPORTS.keys()].map(importView), ...modules]);
}

/** @param {string} name */
async function importView(name) {
	loadedViews.set(name, await IMPORTS.get(name)?.());
}

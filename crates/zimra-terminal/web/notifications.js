// The newest notifications, kept current by the event stream.

import {MAX_RANK, loadResource} from "./api.js";
import {Emitter} from "./dom.js";
import {loadInbox} from "./inbox.js";
import {sessionSignal} from "./session.js";
import {eventReceived} from "./shared-stream.js";

const REFRESH_INTERVAL_MS = 10_000;

/** @type {Emitter<NotificationList>} */
export const notificationsLoaded = new Emitter();

let [isLoading, isOutdated] = [false, false];

/** Loads the first page. One request runs at a time, so no reply overtakes another. */
export async function loadNotifications(rank = 0) {
	isOutdated = true;
	if (isLoading) return;
	isLoading = true;
	try {
		while (isOutdated) {
			isOutdated = false;
			notificationsLoaded.emit(await loadResource("/notifications", sessionSignal, rank));
		}
	} finally {
		isLoading = false;
	}
}

/** The stream starts at the inbox's cursor, so it misses nothing after a later load. */
export async function followNotifications() {
	eventReceived.addListener(({name}) => name.startsWith("notification") && loadNotifications());
	// No event reports that a deletion or a block has removed an item.
	let hasUnread = false;
	notificationsLoaded.addListener(page => (hasUnread = page.unread_count > 0));
	setInterval(() => {
		const isShown = hasUnread || location.hash === "#/notifications";
		if (isShown && !document.hidden) loadNotifications(MAX_RANK);
	}, REFRESH_INTERVAL_MS);
	await loadInbox();
	await loadNotifications(MAX_RANK);
}

// The newest notifications, kept current by the event stream.

import {MAX_RANK, loadResource} from "./api.js";
import {Emitter} from "./dom.js";
import {loadInbox} from "./inbox.js";
import {sessionSignal} from "./session.js";
import {eventReceived} from "./shared-stream.js";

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
	await loadInbox();
	await loadNotifications(MAX_RANK);
}

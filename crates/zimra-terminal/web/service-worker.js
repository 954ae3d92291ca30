// Caches the client's files, so that a page loads without the terminal, and shows pushes.
//
// The terminal prepends FILES, so a new version changes this script, and replaces all files at once.

/* global FILES */

const worker = /** @type {WorkerScope} */ (Object(self));

worker.addEventListener("install", event => event.waitUntil(cacheFiles()));
worker.addEventListener("activate", event => event.waitUntil(takeOverPages()));
worker.addEventListener("fetch", event => {
	const {pathname} = new URL(event.request.url);
	if (!FILES.paths.includes(pathname)) return;
	const match = caches.match(pathname, {cacheName: FILES.version});
	event.respondWith(match.then(file => file ?? fetch(pathname)));
});
worker.addEventListener("push", event => event.waitUntil(showPush(event.data.json())));
worker.addEventListener("notificationclick", event => {
	event.notification.close();
	event.waitUntil(worker.clients.openWindow(event.notification.data));
});

/** @param {{conversations: {conversation_id: string, unread_count: number}[], notification_count: number}} push */
function showPush({conversations, notification_count: count}) {
	const notifications = conversations.map(({conversation_id: tag, unread_count: count}) => {
		const body = `${count} unread message${count > 1 ? "s" : ""}`;
		return {body, tag, renotify: true, data: `/#/chat/${tag}`};
	});
	const body = `${count} unread notification${count > 1 ? "s" : ""}`;
	if (count)
		notifications.push({body, tag: "notifications", renotify: true, data: "/#/notifications"});
	return Promise.all(notifications.map(it => worker.registration.showNotification("Zimra", it)));
}

async function cacheFiles() {
	await (await caches.open(FILES.version)).addAll(FILES.paths);
	await worker.skipWaiting();
}

async function takeOverPages() {
	// The other cache has the files of the outbox.
	const keptNames = [FILES.version, "zimra.files"];
	const oldVersions = (await caches.keys()).filter(version => !keptNames.includes(version));
	await Promise.all(oldVersions.map(version => caches.delete(version)));
	await worker.clients.claim();
}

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
worker.addEventListener("pushsubscriptionchange", event => event.waitUntil(renewSubscription()));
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

/** Replaces a subscription that the browser has ended, for the session that turned pushes on. */
async function renewSubscription() {
	const stored = await (await caches.match("/push", {cacheName: "zimra.push"}))?.json();
	if (!stored) return;
	const {token, applicationServerKey} = stored;
	// This returns the browser's own replacement, if it has made one.
	const options = {userVisibleOnly: true, applicationServerKey};
	const body = JSON.stringify(await worker.registration.pushManager.subscribe(options));
	const headers = {
		Authorization: `Bearer ${token}`,
		"Content-Type": "application/json",
		"Idempotency-Key": crypto.randomUUID(),
	};
	// The browser sends the event once, and ends its handler after a few minutes.
	for (let delayMs = 1000; delayMs < 100_000; delayMs *= 2) {
		const response = await fetch("/v1/push", {method: "PUT", headers, body}).catch(() => null);
		if (response && response.status < 500 && response.status !== 429) return;
		await new Promise(resolve => setTimeout(resolve, delayMs));
	}
}

async function cacheFiles() {
	await (await caches.open(FILES.version)).addAll(FILES.paths);
	await worker.skipWaiting();
}

async function takeOverPages() {
	// The other caches have the files of the outbox, and what renews a subscription.
	const keptNames = [FILES.version, "zimra.files", "zimra.push"];
	const oldVersions = (await caches.keys()).filter(version => !keptNames.includes(version));
	await Promise.all(oldVersions.map(version => caches.delete(version)));
	await worker.clients.claim();
}

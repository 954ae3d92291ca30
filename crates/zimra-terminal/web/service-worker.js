// Caches the client's files, so that a page loads without the terminal.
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

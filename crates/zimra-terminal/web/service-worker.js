// Serves the web client's files from a cache, so that a page loads while the terminal is unreachable.
//
// The terminal prepends FILES, so a new version changes this script, and replaces all files at once.

/* global FILES */

const worker = /** @type {any} */ (self);

worker.addEventListener("install", (/** @type {any} */ event) => event.waitUntil(cacheFiles()));
worker.addEventListener("activate", (/** @type {any} */ event) => event.waitUntil(takeOverPages()));
worker.addEventListener("fetch", (/** @type {any} */ event) => {
	const {pathname} = new URL(event.request.url);
	if (FILES.paths.includes(pathname)) event.respondWith(readFile(pathname));
});

async function cacheFiles() {
	await (await caches.open(FILES.version)).addAll(FILES.paths);
	await worker.skipWaiting();
}

async function takeOverPages() {
	const oldVersions = (await caches.keys()).filter(version => version !== FILES.version);
	await Promise.all(oldVersions.map(version => caches.delete(version)));
	await worker.clients.claim();
}

/** @param {string} path */
async function readFile(path) {
	return (await caches.match(path, {cacheName: FILES.version})) ?? fetch(path);
}

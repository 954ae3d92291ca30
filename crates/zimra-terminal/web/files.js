// Keeps, uploads and downloads users' files.

import {ApiError, callApi, loadResource, retryCall} from "./api.js";
import {Emitter} from "./dom.js";
import {credentials, sessionSignal} from "./session.js";

/** The service worker keeps the cache of this name. */
const CACHE_NAME = "zimra.files";
const BLOCK_BYTES = 1024;
const MAX_PART_BLOCKS = 256;
/** Two parts are in flight, and each should take this long. A message waits for no more. */
const PART_DURATION_MS = 900;
const MAX_LOADED_FILES = 100;

/** @type {Emitter<{key: string, percent: number}>} */
export const uploadProgressed = new Emitter();

/** @type {Map<string, Promise<string>>} The object URLs by media id, oldest first. */
const loadedFiles = new Map();
let lastDownload = Promise.resolve();
/** @type {Promise<Capabilities> | undefined} */
let capabilities;

/**
 * Keeps a file for a draft or an entry of the outbox, also across reloads.
 * @param {PreparedFile & {key: string}} file
 * @returns {Promise<StoredFile>}
 */
export async function storeFile({key, blob, details}) {
	const headers = {"Session-Id": `${credentials?.session_id}`};
	await (await caches.open(CACHE_NAME)).put(`/${key}`, new Response(blob, {headers}));
	return {key, type: blob.type, details};
}

/** @param {StoredFile} file */
export async function removeStoredFile({key}) {
	await (await caches.open(CACHE_NAME)).delete(`/${key}`);
}

/**
 * Erases the stored files, except those of `listKeys()` and those that a draft of `sessionId` may have.
 * @param {() => string[]} listKeys
 * @param {string} [sessionId]
 */
export async function eraseUnusedFiles(listKeys, sessionId) {
	const cache = await globalThis.caches?.open(CACHE_NAME);
	for (const request of (await cache?.keys()) ?? []) {
		if ((await cache.match(request))?.headers.get("Session-Id") === sessionId) continue;
		if (!listKeys().some(key => request.url.endsWith(key))) await cache.delete(request);
	}
}

/**
 * Uploads what is missing of `files`, and returns them as `attachments`.
 * @param {StoredFile[]} files
 * @param {string} purpose
 */
export async function uploadStoredFiles(files, purpose) {
	const attachments = [];
	for (const {key, details} of files) {
		const blob = await (await caches.match(`/${key}`, {cacheName: CACHE_NAME}))?.blob();
		if (!blob) throw new ApiError({status: 404, code: "not_found"});
		attachments.push({media_id: await uploadFile(key, blob, purpose), ...details});
	}
	return attachments;
}

/**
 * Makes one attempt, which continues the earlier ones. Returns the media id.
 * @param {string} key
 * @param {Blob} blob
 * @param {string} purpose
 */
async function uploadFile(key, blob, purpose) {
	/** @type {Capabilities} */
	const {content_types} = await (capabilities ??= loadResource("/capabilities"));
	const content_type = content_types.find(type => blob.type.startsWith(type)) ?? content_types[0];
	const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer()));
	const sha256 = Array.from(hash, byte => byte.toString(16).padStart(2, "0")).join("");
	const body = {purpose, content_type, byte_count: blob.size, sha256};
	/** @type {Upload} */
	const {upload_id, missing_ranges, media} = await callApi("POST", "/uploads", body, {key});
	if (media) return media.media_id;
	let missingBytes = missing_ranges.reduce((sum, range) => sum + range.byte_count, 0);
	let blockCount = 3;
	const sendParts = async () => {
		for (let range; (range = missing_ranges[0]);) {
			const {offset, byte_count} = range;
			const part = blob.slice(offset, offset + Math.min(byte_count, blockCount * BLOCK_BYTES));
			Object.assign(range, {offset: offset + part.size, byte_count: byte_count - part.size});
			if (!range.byte_count) missing_ranges.shift();
			const [path, startMs] = [`/uploads/${upload_id}/content?offset=${offset}`, performance.now()];
			await callApi("PUT", path, part, {signal: sessionSignal});
			const growth = Math.min(2, PART_DURATION_MS / (performance.now() - startMs));
			const nextCount = Math.round((part.size / BLOCK_BYTES) * growth);
			blockCount = Math.min(Math.max(nextCount, 3), MAX_PART_BLOCKS);
			missingBytes -= part.size;
			uploadProgressed.emit({key, percent: Math.floor(100 - (100 * missingBytes) / blob.size)});
		}
	};
	await Promise.all([sendParts(), sendParts()]).finally(() => (missing_ranges.length = 0));
	return (await callApi("POST", `/uploads/${upload_id}/completion`)).media.media_id;
}

/**
 * Returns an object URL of `media`.
 * @param {Media} media
 */
export function loadFile(media) {
	const url = loadedFiles.get(media.media_id) ?? downloadFile(media);
	loadedFiles.set(media.media_id, url);
	url.catch(() => loadedFiles.delete(media.media_id));
	if (loadedFiles.size > MAX_LOADED_FILES) {
		const [[oldestId, oldestUrl]] = loadedFiles;
		loadedFiles.delete(oldestId);
		oldestUrl.then(URL.revokeObjectURL, () => {});
	}
	return url;
}

/**
 * One attempt runs at a time, which leaves the browser's other connections to messages.
 * @param {Media} media
 */
async function downloadFile({media_id, content_type, byte_count}) {
	/** @type {Uint8Array<ArrayBuffer>[]} */
	const chunks = [];
	const readRemainder = async () => {
		const offset = chunks.reduce((sum, chunk) => sum + chunk.length, 0);
		const range = offset ? `bytes=${offset}-` : undefined;
		const options = {range, signal: sessionSignal, handleBytes: chunks.push.bind(chunks)};
		if (offset < byte_count) await callApi("GET", `/media/${media_id}`, undefined, options);
	};
	await retryCall(() => (lastDownload = lastDownload.then(readRemainder, readRemainder)));
	return URL.createObjectURL(new Blob(chunks, {type: content_type}));
}

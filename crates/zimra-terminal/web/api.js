// Calls of the HTTP API, and their retry rule.

import {Emitter} from "./dom.js";
import {describeLongDelay, describeProblem} from "./errors.js";
import {enqueueRetry} from "./request-queue.js";
import {credentials, sessionSignal} from "./session.js";

/** The event stream has a keep-alive every 10 s. */
const IDLE_TIMEOUT_MS = 25_000;
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 8000;
const REFRESH_INTERVAL_MS = 3000;
export const MAX_PAGE_ITEMS = 200;
export const MAX_RANK = 3;

/** @type {Emitter<Connectivity>} */
export const connectivityChanged = new Emitter();

/** A problem document, or a request that got no complete answer. */
export class ApiError extends Error {
	/**
	 * @param {Problem} problem
	 * @param {string} [method]
	 */
	constructor(problem, method) {
		super(describeProblem(problem));
		this.code = problem.code;
		this.isAccountDeleted = problem.detail === "the account is deleted";
		this.isUnreachable = ["unavailable", "outcome_unknown"].includes(problem.code);
		// With a field, it is the remembered refusal of a key.
		this.isSuspension = problem.code === "suspended" && !problem.field;
		// A suspension can end, so screens wait for that. What the user writes meanwhile is refused.
		const awaitsReinstatement = this.isSuspension && method !== "POST";
		// The quota of files lasts for hours, and that of reports for over one.
		const isQuota = problem.field === "byte_count" || !!describeLongDelay(problem);
		const isRateLimited = problem.status === 429 && (method === "GET" || !isQuota);
		this.isRetryable = isRateLimited || problem.status >= 500 || awaitsReinstatement;
		this.retryAfterMs = problem.retry_after_ms ?? 0;
	}
}

/**
 * Returns the JSON result of one attempt.
 * @type {CallApi}
 */
export async function callApi(method, path, body, options = {}) {
	const {key, token = credentials?.token, keepalive, handleText = text => (json += text)} = options;
	options.signal?.throwIfAborted();
	let json = "";
	const headers = new Headers();
	if (token) headers.set("Authorization", `Bearer ${token}`);
	const content = body instanceof Blob ? body : JSON.stringify(body);
	if (typeof content === "string") headers.set("Content-Type", "application/json");
	if (options.range) headers.set("Range", options.range);
	if (method !== "GET") headers.set("Idempotency-Key", key ?? generateKey());
	const controller = new AbortController();
	const {signal} = controller;
	const abortRequest = () => controller.abort();
	addEventListener("offline", abortRequest, {signal});
	options.signal?.addEventListener("abort", abortRequest, {signal});
	let idleTimer = setTimeout(abortRequest, IDLE_TIMEOUT_MS);
	try {
		const request = {method, headers, keepalive, signal, body: content};
		const response = await fetch(`/v1${path}`, request);
		if (!response.ok) throw new ApiError(await response.json(), method);
		connectivityChanged.emit("online");
		const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
		for (let bytes; (bytes = (await reader?.read())?.value);) {
			clearTimeout(idleTimer);
			idleTimer = setTimeout(abortRequest, IDLE_TIMEOUT_MS);
			if (options.handleBytes) options.handleBytes(bytes);
			else handleText(decoder.decode(bytes, {stream: true}));
		}
		signal.throwIfAborted();
		return json && JSON.parse(json);
	} catch (error) {
		options.signal?.throwIfAborted();
		if (!(error instanceof ApiError)) {
			connectivityChanged.emit("offline");
			throw new ApiError({status: 503, code: "network"});
		}
		if (error.isSuspension) connectivityChanged.emit("suspended");
		else if (!error.isRetryable) connectivityChanged.emit("online");
		throw error;
	} finally {
		clearTimeout(idleTimer);
		abortRequest();
	}
}

/**
 * Reads `path` once.
 * @param {string} path
 */
export function getResource(path, signal = sessionSignal) {
	return callApi("GET", path, undefined, {signal});
}

/**
 * Reads `path`, with retries until `signal` aborts.
 * @param {string} path
 */
export function loadResource(path, signal = sessionSignal, rank = 0) {
	return retryCall(() => getResource(path, signal), signal, rank);
}

/** @param {ApiError} error */
export function ignoreNotFound(error) {
	if (error.code !== "not_found") throw error;
}

/**
 * @param {string} handle As the user typed it.
 * @returns {Promise<Profile>}
 */
export function lookUpHandle(handle) {
	const query = new URLSearchParams({handle: handle.trim().replace(/^@/, "")});
	return callApi("GET", `/accounts/lookup?${query}`).catch(error => {
		if (error.code === "not_found") error.message = `Nobody has the handle ${query.get("handle")}.`;
		throw error;
	});
}

/**
 * Repeats `call` until it succeeds, fails permanently, or `signal` aborts.
 * @template T
 * @param {() => Promise<T>} call
 * @param {number} rank Rises each time that a cell is unreachable. Above 0, attempts are queued.
 */
export async function retryCall(call, signal = sessionSignal, rank = 0, unrankedCall = call) {
	for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
		signal.throwIfAborted();
		try {
			return await (rank ? enqueueRetry(call, rank) : unrankedCall());
		} catch (error) {
			if (!(error instanceof ApiError && error.isRetryable)) throw error;
			if (error.isUnreachable && rank < MAX_RANK) rank += 1;
			await waitForRetry(error.retryAfterMs + backoffMs * (0.5 + Math.random() / 2));
		}
	}
}

/**
 * Returns a function that retries `call`. One attempt runs at a time, so no reply overtakes another.
 * @param {() => Promise<void>} call
 * @param {AbortSignal} signal
 */
export function serializeCall(call, signal) {
	let lastAttempt = Promise.resolve();
	return () => retryCall(() => (lastAttempt = lastAttempt.then(call, call)), signal);
}

/**
 * Waits for `delayMs`, or until the device comes back online.
 * @param {number} delayMs
 */
export function waitForRetry(delayMs) {
	return new Promise(resolve => {
		setTimeout(resolve, delayMs);
		addEventListener("online", resolve, {signal: AbortSignal.timeout(delayMs)});
	});
}

/**
 * Refreshes a screen now, and periodically while it is visible.
 * @param {() => Promise<void>} refresh Throws once the screen is closed.
 */
export async function keepRefreshing(refresh) {
	await refresh();
	for (;;) {
		await waitForRetry(REFRESH_INTERVAL_MS);
		if (!document.hidden) await refresh();
	}
}

/** Returns a UUIDv7. */
export function generateKey() {
	const time = Date.now().toString(16).padStart(12, "0");
	return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

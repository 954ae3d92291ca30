// Calls of the HTTP API, and their retry rule.

import {Emitter} from "./dom.js";
import {describeProblem} from "./errors.js";
import {credentials, sessionSignal} from "./session.js";

const REQUEST_TIMEOUT_MS = 30_000;
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 8000;
const REFRESH_INTERVAL_MS = 3000;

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
		// With a field, it is the remembered refusal of a key.
		this.isSuspension = problem.code === "suspended" && !problem.field;
		// A suspension can end, so screens wait for that. What the user writes meanwhile is refused.
		const awaitsReinstatement = this.isSuspension && method !== "POST";
		this.isRetryable = problem.status === 429 || problem.status >= 500 || awaitsReinstatement;
		this.retryAfterMs = problem.retry_after_ms ?? 0;
	}
}

/** @type {(cause?: Error) => never} */
export function throwNetworkError(cause) {
	if (cause?.name !== "AbortError") connectivityChanged.emit("offline");
	throw new ApiError({status: 503, code: "network"});
}

/**
 * Returns the response if it is successful, and otherwise throws an `ApiError`.
 * @param {string} method
 * @param {string} path
 * @param {RequestOptions} options
 */
export async function sendRequest(method, path, options) {
	const {body, key, token = credentials?.token, signal, keepalive} = options;
	const headers = new Headers();
	if (token) headers.set("Authorization", `Bearer ${token}`);
	if (body) headers.set("Content-Type", "application/json");
	if (method !== "GET") headers.set("Idempotency-Key", key ?? generateKey());
	const response = await fetch(`/v1${path}`, {
		method,
		headers,
		keepalive,
		body: JSON.stringify(body),
		signal: signal ?? AbortSignal.timeout(REQUEST_TIMEOUT_MS),
	}).catch(throwNetworkError);
	if (!response.ok) {
		const error = new ApiError(await response.json().catch(throwNetworkError), method);
		if (error.isSuspension) connectivityChanged.emit("suspended");
		throw error;
	}
	connectivityChanged.emit("online");
	return response;
}

/**
 * Returns the JSON result of one attempt.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {string} [key]
 */
export async function callApi(method, path, body, key) {
	const response = await sendRequest(method, path, {body, key});
	return response.status === 204 ? null : response.json().catch(throwNetworkError);
}

/**
 * Reads `path`, with retries until `signal` aborts.
 * @param {string} path
 * @param {AbortSignal} [signal]
 */
export function loadResource(path, signal) {
	return retryCall(() => callApi("GET", path), signal);
}

/**
 * Like `loadResource`, but returns undefined if `path` does not exist.
 * @param {string} path
 * @param {AbortSignal} [signal]
 */
export function findResource(path, signal) {
	return loadResource(path, signal).catch(ignoreNotFound);
}

/** @param {ApiError} error */
export function ignoreNotFound(error) {
	if (error.code !== "not_found") throw error;
}

/**
 * Like `loadResource`, but retries take turns, so that they never occupy all connections.
 * @param {string} path
 */
export function loadInBackground(path, isQueued = false) {
	const call = () => callApi("GET", path).finally(() => (isQueued = true));
	return retryCall(() => (isQueued ? navigator.locks.request("zimra.retry", call) : call()));
}

/**
 * @param {string} handle As the user typed it.
 * @returns {Promise<Profile>}
 */
export function lookUpHandle(handle) {
	const query = new URLSearchParams({handle: handle.trim().replace(/^@/, "")});
	return callApi("GET", `/accounts/lookup?${query}`);
}

/**
 * Repeats `call` until it succeeds, fails permanently, or `signal` aborts.
 * @template T
 * @param {() => Promise<T>} call
 * @param {AbortSignal} [signal]
 */
export async function retryCall(call, signal = sessionSignal) {
	for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
		signal.throwIfAborted();
		try {
			const result = await call();
			signal.throwIfAborted();
			return result;
		} catch (error) {
			if (!(error instanceof ApiError && error.isRetryable)) throw error;
			await waitForRetry(error.retryAfterMs + backoffMs * (0.5 + Math.random() / 2));
		}
	}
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
 * Waits until an open screen is due for a refresh, which a hidden page never is.
 * @param {AbortSignal} signal
 */
export async function waitForRefresh(signal) {
	do {
		await waitForRetry(REFRESH_INTERVAL_MS);
		signal.throwIfAborted();
	} while (document.hidden);
}

/** Returns a UUIDv7. */
export function generateKey() {
	const time = Date.now().toString(16).padStart(12, "0");
	return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

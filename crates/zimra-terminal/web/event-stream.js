// Reads the terminal's server-sent events. `EventSource` would put the token in the URL, and does not
// notice a connection that has gone silent.

import {ApiError, sendRequest, throwNetworkError} from "./api.js";

/** The terminal sends a keep-alive every 10 s. */
const IDLE_TIMEOUT_MS = 25_000;

/**
 * Yields the events after `since`, and throws when the stream ends.
 * @param {string} since
 * @param {AbortSignal} cancelSignal
 */
export async function* readEvents(since, cancelSignal) {
	const controller = new AbortController();
	const {signal} = controller;
	const abortStream = () => controller.abort();
	addEventListener("offline", abortStream, {signal});
	cancelSignal.addEventListener("abort", abortStream, {signal});
	let idleTimer = setTimeout(abortStream, IDLE_TIMEOUT_MS);
	try {
		const response = await sendRequest("GET", `/events?since=${since}`, {signal});
		const reader = (response.body ?? throwNetworkError())
			.pipeThrough(new TextDecoderStream())
			.getReader();
		let remainder = "";
		for (;;) {
			const {done, value} = await reader.read().catch(throwNetworkError);
			if (done) throwNetworkError();
			clearTimeout(idleTimer);
			idleTimer = setTimeout(abortStream, IDLE_TIMEOUT_MS);
			const blocks = (remainder + value).replace(/^(:.*\n)+/, "").split("\n\n");
			remainder = blocks.pop() ?? "";
			for (const {id, event, data} of blocks.map(parseFields)) {
				if (event === "error") throw new ApiError(JSON.parse(data));
				if (data) yield {id, name: event, data: JSON.parse(data)};
			}
		}
	} finally {
		clearTimeout(idleTimer);
		abortStream();
	}
}

/**
 * @param {string} block
 * @returns {Record<string, string>}
 */
function parseFields(block) {
	return Object.fromEntries(block.split("\n").map(line => line.split(/: ?(.*)/s, 2)));
}

// Reads the terminal's server-sent events. `EventSource` would put the token in the URL, and does not
// notice a connection that has gone silent.

import {ApiError, callApi} from "./api.js";

/** More missed messages of a conversation are loaded when it opens. */
const BACKLOG_LIMIT = 10;

/**
 * Passes each event after `since` to `handleEvent`, until the stream ends.
 * @type {ReadEvents}
 */
export function readEvents(since, signal, handleEvent) {
	let remainder = "";
	const handleText = (text = "") => {
		const blocks = (remainder + text).replace(/^(:.*\n)+/, "").split("\n\n");
		remainder = blocks.pop() ?? "";
		for (const {id, event, data} of blocks.map(parseFields)) {
			if (event === "error") throw new ApiError(JSON.parse(data));
			if (data && !signal.aborted) handleEvent({id, name: event, data: JSON.parse(data)});
		}
	};
	return callApi("GET", `/events?since=${since}&backlog_limit=${BACKLOG_LIMIT}`, undefined, {
		signal,
		handleText,
	});
}

/**
 * @param {string} block
 * @returns {Record<string, string>}
 */
function parseFields(block) {
	return Object.fromEntries(block.split("\n").map(line => line.split(/: ?(.*)/s, 2)));
}

// One event stream for all tabs, because a browser opens at most six HTTP/1.1 connections to a host.
//
// A leader reads the stream, and broadcasts its cursor and each event. A tab starts as a leader, and
// follows one with a higher id once their cursors are equal. It applies only the event that directly
// follows its own cursor, and otherwise leads again, so it neither skips nor repeats one.

import {ApiError, connectivityChanged, generateKey, waitForRetry} from "./api.js";
import {Emitter} from "./dom.js";
import {readEvents} from "./event-stream.js";
import {credentials, sessionSignal} from "./session.js";

const MAX_RECONNECT_DELAY_MS = 3000;
const HEARTBEAT_INTERVAL_MS = 1000;
/** A tab that hangs or crashes does not announce that. */
const LEADER_TIMEOUT_MS = 4000;

const tabId = generateKey();
/** @type {BroadcastChannel} */
let channel;
let leaderId = "";
let cursor = "";
/** @type {Connectivity} */
let connectivity = "online";
/** Aborts the stream of a leader, or the timer of a follower. */
let roleController = new AbortController();

/** @type {Emitter<StreamEvent>} */
export const eventReceived = new Emitter();

/** @param {string} since */
export function joinStream(since) {
	cursor = since;
	addEventListener("pageshow", openChannel);
	addEventListener("pagehide", closeChannel);
	// A frozen page reads no stream, but would still answer broadcasts.
	document.addEventListener("freeze", closeChannel);
	document.addEventListener("resume", openChannel);
	sessionSignal.addEventListener("abort", closeChannel);
	connectivityChanged.addListener(value => (connectivity = value));
	eventReceived.addListener(({id}) => (cursor = id));
	setInterval(() => sendAnnouncement(), HEARTBEAT_INTERVAL_MS);
	openChannel();
}

function openChannel() {
	if (leaderId || sessionSignal.aborted) return;
	channel = new BroadcastChannel(`zimra.events.${credentials?.session_id}`);
	channel.onmessage = handleAnnouncement;
	leadStream();
}

/** A broadcast would evict the page from the back/forward cache. */
function closeChannel() {
	if (leaderId) channel.postMessage({tabId});
	channel?.close();
	setLeader("");
}

/** @param {string} id */
function setLeader(id) {
	leaderId = id;
	roleController.abort();
	roleController = new AbortController();
	return roleController.signal;
}

async function leadStream() {
	const signal = setLeader(tabId);
	sendAnnouncement();
	while (!signal.aborted) {
		try {
			await readEvents(cursor, signal, event => {
				sendAnnouncement(event);
				eventReceived.emit(event);
			});
		} catch (error) {
			if (signal.aborted) return;
			if (error instanceof ApiError && error.code === "cursor_expired") return location.reload();
			if (!(error instanceof ApiError && error.isRetryable)) throw error;
			connectivityChanged.emit(error.code === "suspended" ? "suspended" : "offline");
		}
		await waitForRetry(MAX_RECONNECT_DELAY_MS * Math.random());
	}
}

/** @param {StreamEvent} [event] */
function sendAnnouncement(event) {
	if (leaderId === tabId) channel.postMessage({tabId, cursor, connectivity, event});
}

/** @param {MessageEvent<Announcement>} message */
function handleAnnouncement({data}) {
	if (data.cursor !== cursor && data.event?.id !== cursor) {
		if (data.tabId === leaderId) leadStream();
	} else if (leaderId === tabId && data.tabId < tabId) {
		sendAnnouncement();
	} else {
		const timer = setTimeout(leadStream, LEADER_TIMEOUT_MS);
		setLeader(data.tabId).addEventListener("abort", () => clearTimeout(timer));
		connectivityChanged.emit(data.connectivity);
		if (data.event && data.cursor === cursor) eventReceived.emit(data.event);
	}
}

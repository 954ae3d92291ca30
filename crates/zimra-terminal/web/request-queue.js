// Calls that may need an unreachable cell take turns, across all tabs, because each can occupy one
// of the browser's six HTTP/1.1 connections for seconds.

const LOCK_NAME = "zimra.retry";
/** A frozen tab or a stalled request does not release the lock. */
const LOCK_TIMEOUT_MS = 10_000;

/** @type {{rank: number, start: () => unknown}[]} */
const waiters = [];
let lastTurn = Promise.resolve();

/**
 * @template T
 * @param {() => Promise<T>} call
 * @param {number} rank The lowest goes first.
 * @returns {Promise<T>}
 */
export function enqueueCall(call, rank) {
	lastTurn = lastTurn.then(runNextCall);
	return new Promise((resolve, reject) => {
		waiters.push({rank, start: () => call().then(resolve, reject)});
		waiters.sort((first, second) => first.rank - second.rank);
	});
}

async function runNextCall() {
	const {locks} = navigator;
	const timer = setInterval(
		() => locks.request(LOCK_NAME, {steal: true}, () => {}),
		LOCK_TIMEOUT_MS,
	);
	await locks.request(LOCK_NAME, () => waiters.shift()?.start()).catch(() => {});
	clearInterval(timer);
}

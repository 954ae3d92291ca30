// Calls that may need an unreachable cell take turns, across all tabs, because each can occupy one
// of the browser's six HTTP/1.1 connections for seconds.

/** A frozen tab or a stalled request does not release its lock. */
const LOCK_TIMEOUT_MS = 10_000;

export const enqueueRetry = createQueue("zimra.retry", 1);
/** With a retry and the event stream, this leaves one connection free. */
export const enqueueSend = createQueue("zimra.send", 3);

/** @returns {EnqueueCall} */
function createQueue(name = "", lockCount = 1) {
	/** @type {{rank: number, start: () => unknown}[]} */
	const waiters = [];
	let lastTurns = Array(lockCount).fill(Promise.resolve());
	const runNextCall = async (lock = "") => {
		if (!waiters.length) return;
		const {locks} = navigator;
		const timer = setInterval(() => locks.request(lock, {steal: true}, () => {}), LOCK_TIMEOUT_MS);
		await locks.request(lock, () => waiters.shift()?.start()).catch(() => {});
		clearInterval(timer);
	};
	return (call, rank = 0) =>
		new Promise((resolve, reject) => {
			waiters.push({rank, start: () => call().then(resolve, reject)});
			waiters.sort((first, second) => first.rank - second.rank);
			lastTurns = lastTurns.map((turn, index) => turn.then(() => runNextCall(name + index)));
		});
}

// Records a voice message. No first screen needs this.

import {ApiError} from "./api.js";

/** At this rate, the longest recording has 600 KB. */
const AUDIO_BITS_PER_SECOND = 16_000;
const MAX_RECORDING_MS = 300_000;
/** Keeps a recording within the limit of a file if the browser ignores the rate. */
const MAX_RECORDING_BYTES = 950_000;
/** A reload loses no more of a recording than this. */
const SAVE_INTERVAL_MS = 1000;

/**
 * Records `stream` until `signal` aborts, and passes all that it has so far to `saveFile` periodically.
 * @param {MediaStream} stream
 * @param {AbortSignal} signal
 * @param {SaveFile} saveFile
 */
export async function recordAudio(stream, signal, saveFile) {
	let [blob, lastSave] = [new Blob(), Promise.resolve()];
	try {
		const recorder = new MediaRecorder(stream, {audioBitsPerSecond: AUDIO_BITS_PER_SECOND});
		const startMs = performance.now();
		recorder.ondataavailable = ({data}) => {
			if (!data.size) return;
			blob = new Blob([blob, data], {type: blob.type || data.type});
			const file = {blob, details: {duration_ms: Math.round(performance.now() - startMs)}};
			const saveRecording = () => saveFile(file);
			lastSave = lastSave.then(saveRecording, saveRecording);
			if (file.details.duration_ms > MAX_RECORDING_MS || blob.size > MAX_RECORDING_BYTES)
				recorder.stop();
		};
		signal.addEventListener("abort", () => recorder.stop());
		if (!signal.aborted) {
			recorder.start(SAVE_INTERVAL_MS);
			await new Promise(resolve => (recorder.onstop = resolve));
		}
	} finally {
		stream.getTracks().forEach(track => track.stop());
	}
	if (!blob.size) throw new ApiError({status: 400, code: "empty_recording"});
	await lastSave;
}

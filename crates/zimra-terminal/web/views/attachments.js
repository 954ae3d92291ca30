// The elements that choose, record, show and play files.

import {ignoreNotFound} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {loadFile, uploadProgressed} from "../files.js";

const MAX_ATTACHMENTS = 4;
/** At this rate, the longest recording has 600 KB. */
const AUDIO_BITS_PER_SECOND = 16_000;
const MAX_RECORDING_MS = 300_000;

/** @param {string} type A content type. */
export function describeFile(type) {
	return {image: "Photo", audio: "Voice message", video: "Video"}[type.split("/")[0]] ?? "File";
}

/** @param {Attachment[]} attachments */
export function renderAttachments(attachments = []) {
	return attachments.map(attachment => {
		const container = createElement("div", "attachment");
		const {content_type, byte_count, width, height, duration_ms, description} = attachment;
		const label = description ?? describeFile(content_type);
		const [kind] = content_type.split("/");
		const loadUrl = async () => {
			const url = await loadFile(attachment).catch(ignoreNotFound);
			if (!url) container.replaceChildren(createElement("small", {}, "No longer available"));
			return url ?? "";
		};
		if (kind === "image") {
			const image = createElement("img", {alt: label, width: width ?? 320, height: height ?? 240});
			const observer = new IntersectionObserver(async entries => {
				if (!entries.some(entry => entry.isIntersecting)) return;
				observer.disconnect();
				image.src = await loadUrl();
			});
			observer.observe(image);
			container.append(image);
			return container;
		}
		const size = duration_ms
			? `${Math.ceil(duration_ms / 1000)} s`
			: `${Math.ceil(byte_count / 1000)} KB`;
		const isPlayable = kind === "audio" || kind === "video";
		const text = `${isPlayable ? "Play" : "Save"}: ${label}, ${size}`;
		const button = renderAction(text, async () => {
			button.disabled = true;
			const url = await loadUrl().finally(() => (button.disabled = false));
			if (!url) return;
			if (!isPlayable) return createElement("a", {href: url, download: label}).click();
			button.replaceWith(createElement(kind, {src: url, controls: true, autoplay: true}));
		});
		container.append(button);
		return container;
	});
}

/**
 * Returns the line of a file in an entry of the outbox.
 * @param {StoredFile} file
 */
export function renderStoredFile({key, type}) {
	return createElement("p", {}, describeFile(type), createElement("small", {id: `upload-${key}`}));
}

uploadProgressed.addListener(({key, percent}) =>
	document.getElementById(`upload-${key}`)?.replaceChildren(` ${percent}%`),
);

/** @type {RenderFileButton} */
export function renderFileButton(label, accept, handleFile) {
	const input = createElement("input", {type: "file", accept, hidden: true});
	input.onchange = () => {
		const [file] = input.files ?? [];
		input.value = "";
		return file && handleFile(file);
	};
	return createElement(
		"span",
		{},
		input,
		renderAction(label, () => input.click()),
	);
}

/** The files that a composer is to send. */
export class FilePicker {
	/** @type {PreparedFile[]} */
	files = [];
	list = createElement("div", "actions chosen-files");
	/** @type {MediaRecorder | undefined} */
	#recorder;
	#recordButton = renderAction("Record", () => this.#toggleRecording());
	buttons = createElement(
		"div",
		"file-buttons",
		renderFileButton("Attach", "", file => this.#addFile(file)),
		this.#recordButton,
	);

	clearFiles() {
		this.list.replaceChildren();
		this.files = [];
	}

	/** @param {Blob} source */
	async #addFile(source, details = {}) {
		const {prepareFile} = await import("../file-preparation.js");
		const file = await prepareFile(source);
		if (this.files.length >= MAX_ATTACHMENTS) return showToast("Send these four files first.");
		Object.assign(file.details, details);
		const button = renderAction(`Remove ${describeFile(file.blob.type).toLowerCase()}`, () => {
			this.files = this.files.filter(other => other !== file);
			button.remove();
		});
		this.files.push(file);
		this.list.append(button);
	}

	async #toggleRecording() {
		if (this.#recorder) return this.#recorder.stop();
		this.#recordButton.disabled = true;
		const stream = await navigator.mediaDevices.getUserMedia({audio: true}).catch(() => {});
		this.#recordButton.disabled = false;
		if (!stream) return showToast("Zimra cannot use the microphone.");
		const recorder = new MediaRecorder(stream, {audioBitsPerSecond: AUDIO_BITS_PER_SECOND});
		const startMs = performance.now();
		const timer = setInterval(() => {
			const isTooLong = performance.now() - startMs > MAX_RECORDING_MS;
			if (isTooLong || !this.list.isConnected) recorder.stop();
		}, 200);
		recorder.ondataavailable = ({data}) => {
			clearInterval(timer);
			stream.getTracks().forEach(track => track.stop());
			[this.#recorder, this.#recordButton.textContent] = [undefined, "Record"];
			if (data.size) this.#addFile(data, {duration_ms: Math.round(performance.now() - startMs)});
		};
		recorder.start();
		[this.#recorder, this.#recordButton.textContent] = [recorder, "Stop"];
	}
}

/**
 * @param {string} label
 * @param {() => unknown} onclick
 */
function renderAction(label, onclick) {
	return createElement("button", {type: "button", className: "link", onclick}, label);
}

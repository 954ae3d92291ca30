// The text box of a screen, with the files and the recording of its draft.

import {generateKey} from "../api.js";
import {createElement, getScreenUrl, showToast} from "../dom.js";
import {draftChanged, getDraft, updateDraft} from "../drafts.js";
import {removeStoredFile, storeFile} from "../files.js";
import {describeFile, renderAction, renderFileButton} from "./attachments.js";
import {renderForm, renderSubmitButton} from "./components.js";

const MAX_TEXT_BYTES = 16 * 1024;
const MAX_ATTACHMENTS = 4;

/** @type {Map<string, Promise<void>>} By key, the files that are being prepared or recorded. */
const fileTasks = new Map();

/**
 * Shows the screen's draft, and passes it to `handleDraft` once all of its files are stored. A draft's
 * edit is submitted by itself, and leaves the other parts.
 * @type {RenderComposer}
 */
export function renderComposer(placeholder, buttonLabel, signal, handleDraft) {
	const url = getScreenUrl();
	const input = createElement("textarea", {
		placeholder,
		ariaLabel: placeholder,
		dir: "auto",
		rows: 1,
	});
	input.oninput = () => {
		const [{edit}, text] = [getDraft(url), input.value];
		updateDraft(url, edit ? {edit: {...edit, text}} : {text});
	};
	const button = renderSubmitButton(buttonLabel);
	input.onkeydown = event => {
		// The keyboard of a touch screen has no Shift+Enter for a new line.
		if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
		if (matchMedia("(pointer: coarse)").matches) return;
		event.preventDefault();
		button.click();
	};
	/** @type {AbortController | undefined} */
	let recording;
	const recordButton = renderAction("Record", async () => {
		if (recording) return recording.abort();
		const controller = (recording = new AbortController());
		try {
			const {recordAudio} = await import("../recording.js");
			const stream = await navigator.mediaDevices.getUserMedia({audio: true}).catch(() => {});
			if (!stream) return showToast("Zimra cannot use the microphone.");
			recordButton.textContent = "Stop";
			const endSignal = AbortSignal.any([signal, controller.signal]);
			await addFile(url, "audio", saveFile => recordAudio(stream, endSignal, saveFile));
		} finally {
			[recording, recordButton.textContent] = [undefined, "Record"];
		}
	});
	const attachButton = renderFileButton("Attach", "", source =>
		addFile(url, source.type, async saveFile =>
			saveFile(await (await import("../file-preparation.js")).prepareFile(source)),
		),
	);
	const buttons = createElement("div", "file-buttons", attachButton, recordButton);
	const list = createElement("div", "actions chosen-files");
	const showDraft = () => {
		const {text, files, edit} = getDraft(url);
		if (input.value !== (edit?.text ?? text)) input.value = edit?.text ?? text;
		// An edit changes only a text.
		if (edit) recording?.abort();
		list.hidden = buttons.hidden = !!edit;
		recordButton.disabled = !recording && files.length >= MAX_ATTACHMENTS;
		list.replaceChildren(...files.map(file => renderDraftFile(url, file)));
	};
	const submitDraft = async () => {
		const {edit} = getDraft(url);
		const listTasks = () => getDraft(url).files.flatMap(it => fileTasks.get(it.key) ?? []);
		recording?.abort();
		// If a file fails, the remainder stays a draft.
		while (!edit && listTasks().length) await Promise.all(listTasks());
		const draft = {...getDraft(url), edit};
		const text = edit?.text ?? draft.text;
		if (new Blob([text]).size > MAX_TEXT_BYTES)
			return showToast("The text is too long. Send it in several parts.");
		input.focus();
		if (!text.trim() && !(edit ? edit.hasFiles : draft.files.length))
			return edit && showToast("A message needs a text. Delete removes it.");
		handleDraft(draft);
		updateDraft(url, edit ? {edit: undefined} : {text: "", files: [], quotedSequence: undefined});
	};
	if (dropUnstoredFiles(url)) showToast("The reload interrupted a file. Attach it again.");
	draftChanged.addListener(showDraft, signal);
	showDraft();
	return renderForm("composer", submitDraft, list, buttons, input, button);
}

/**
 * Adds a file to the draft at once, so that a submission waits for `produceFile`, also on a later screen.
 * @param {string} url
 * @param {string} type
 * @param {(saveFile: SaveFile) => Promise<void>} produceFile
 */
function addFile(url, type, produceFile) {
	const [key, {files}] = [generateKey(), getDraft(url)];
	if (files.length >= MAX_ATTACHMENTS && type !== "audio")
		return showToast("Send these four files first.");
	const task = produceFile(async file => {
		const stored = await storeFile({...file, key});
		updateDraft(url, {files: getDraft(url).files.map(it => (it.key === key ? stored : it))});
	}).finally(() => {
		fileTasks.delete(key);
		if (!dropUnstoredFiles(url)) draftChanged.emit();
	});
	fileTasks.set(key, task);
	updateDraft(url, {files: [...files, {key, type}]});
	return task;
}

/**
 * Returns whether the draft had a file whose task ended without storing it.
 * @param {string} url
 */
function dropUnstoredFiles(url) {
	const files = getDraft(url).files.filter(it => it.details || fileTasks.has(it.key));
	const hasChanged = files.length < getDraft(url).files.length;
	if (hasChanged) updateDraft(url, {files});
	return hasChanged;
}

/**
 * @param {string} url
 * @param {StoredFile} file
 */
function renderDraftFile(url, file) {
	const name = describeFile(file.type).toLowerCase();
	if (fileTasks.has(file.key)) return createElement("small", {}, `Adding ${name}…`);
	return renderAction(`Remove ${name}`, () => {
		updateDraft(url, {files: getDraft(url).files.filter(it => it.key !== file.key)});
		return removeStoredFile(file);
	});
}

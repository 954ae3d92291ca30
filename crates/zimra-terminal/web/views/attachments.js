// The elements that choose, show and play files.

import {ignoreNotFound} from "../api.js";
import {createElement, getElement} from "../dom.js";
import {loadFile, uploadProgressed} from "../files.js";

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
			image.onclick = () => image.src && enlargeImage(image);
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

/** @param {HTMLImageElement} image */
function enlargeImage({src, alt}) {
	const image = createElement("img", {src, alt});
	const dialog = createElement("dialog", {}, createElement("button", {}, "Close"), image);
	dialog.onclick = dialog.onclose = () => dialog.remove();
	getElement("screen").append(dialog);
	dialog.showModal();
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

/**
 * @param {string} label
 * @param {() => unknown} onclick
 */
export function renderAction(label, onclick) {
	return createElement("button", {type: "button", className: "link", onclick}, label);
}

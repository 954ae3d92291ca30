// Prepares a chosen file for its upload. No first screen needs this.

import {ApiError, generateKey} from "./api.js";

/* eslint-disable no-control-regex */
/** JPEG, JPEG XL, PNG, WebP, TIFF with the raw formats of cameras, and HEIF with AVIF. */
const PHOTO_SIGNATURES = [
	/^\xff\xd8\xff/,
	/^\0\0\0\x0cJXL /,
	/^\x89PNG/,
	/^RIFF.{4}WEBP/s,
	/^(II[*+U]\0|MM\0[*+]|IIR[OS]|FUJIFILMCCD)/,
	/^.{4}ftyp(he[iv][cxms]|m[is]f1|avi[fs]|crx )/s,
];
/* eslint-enable no-control-regex */

/**
 * A file's type comes from its name, and some systems have none for HEIC, so its content decides too.
 * @param {Blob} source
 */
async function isPhoto(source) {
	const start = String.fromCharCode(...new Uint8Array(await source.slice(0, 16).arrayBuffer()));
	return /^image\/(?!svg)/.test(source.type) || PHOTO_SIGNATURES.some(it => it.test(start));
}

/**
 * Returns `source` as it is sent. A photo is scaled down, which also removes its location.
 * @type {PrepareFile}
 */
export async function prepareFile(source, maxEdgePx = 1280) {
	/** @type {PreparedFile} */
	const file = {blob: source, key: generateKey(), details: {}};
	if (await isPhoto(source)) {
		const image = await createImageBitmap(source).catch(() => {
			throw new ApiError({status: 400, code: "undecodable_photo"});
		});
		const scale = Math.min(1, maxEdgePx / Math.max(image.width, image.height));
		const [width, height] = [image.width, image.height].map(size => Math.ceil(size * scale));
		const canvas = new OffscreenCanvas(width, height);
		const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
		context.fillStyle = "white";
		context.fillRect(0, 0, width, height);
		context.drawImage(image, 0, 0, width, height);
		file.blob = await canvas.convertToBlob({type: "image/jpeg", quality: 0.7});
		file.details = {width, height};
	} else if (source instanceof File) {
		file.details = {description: source.name.slice(0, 200)};
	}
	if (!file.blob.size || file.blob.size > 1024 * 1024)
		throw new ApiError({status: 413, code: "too_large", field: "byte_count"});
	return file;
}

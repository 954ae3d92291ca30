// Prepares a chosen file for its upload. No first screen needs this.

import {ApiError} from "./api.js";
import {extractAnimation} from "./image-formats.js";
import {eraseVideoMetadata} from "./video-metadata.js";

const MAX_FILE_BYTES = 1024 * 1024;

/* eslint-disable no-control-regex */
/** The formats that every browser decodes: JPEG, PNG, WebP and GIF. */
const COMMON_SIGNATURES = [/^\xff\xd8\xff/, /^\x89PNG/, /^RIFF.{4}WEBP/s, /^GIF8[79]a/];
/** JPEG XL, TIFF with the raw formats of cameras, and HEIF with AVIF. */
const OTHER_SIGNATURES = [
	/^\0\0\0\x0cJXL /,
	/^(II[*+U]\0|MM\0[*+]|IIR[OS]|FUJIFILMCCD)/,
	/^.{4}ftyp(he[iv][cxms]|m[is]f1|avi[fs]|crx )/s,
];
/* eslint-enable no-control-regex */

/**
 * Returns `source` as it is sent, without the location of a photo or video.
 * @type {PrepareFile}
 */
export async function prepareFile(source, maxEdgePx = 1280) {
	// A file's type comes from its name, and some systems have none for HEIC, so its content decides too.
	const start = String.fromCharCode(...new Uint8Array(await source.slice(0, 16).arrayBuffer()));
	const hasOtherFormat = OTHER_SIGNATURES.some(it => it.test(start));
	const hasCommonFormat = COMMON_SIGNATURES.some(it => it.test(start));
	if (hasOtherFormat || hasCommonFormat || /^image\/(?!svg)/.test(source.type)) {
		const isDecodable =
			hasCommonFormat || (!hasOtherFormat && /jpeg|png|webp|gif/.test(source.type));
		return preparePhoto(source, maxEdgePx, isDecodable ? "damaged_photo" : "undecodable_photo");
	}
	checkSize(source);
	const bytes = new Uint8Array(await source.arrayBuffer());
	eraseVideoMetadata(bytes);
	const details = {description: source.name.slice(0, 200)};
	return {blob: new Blob([bytes], {type: source.type}), details};
}

/**
 * Scales a photo down, which also removes its metadata. An animation keeps its frames and size.
 * @param {Blob} source
 * @param {number} maxEdgePx
 * @param {string} code That of the error if `source` cannot be decoded.
 */
async function preparePhoto(source, maxEdgePx, code) {
	const image = await createImageBitmap(source).catch(() => {
		throw new ApiError({status: 400, code});
	});
	const animation = extractAnimation(new Uint8Array(await source.arrayBuffer()));
	if (animation)
		return {blob: checkSize(animation), details: {width: image.width, height: image.height}};
	const scale = Math.min(1, maxEdgePx / Math.max(image.width, image.height));
	const [width, height] = [image.width, image.height].map(size => Math.ceil(size * scale));
	const canvas = new OffscreenCanvas(width, height);
	const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
	context.fillStyle = "white";
	context.fillRect(0, 0, width, height);
	context.drawImage(image, 0, 0, width, height);
	const blob = await canvas.convertToBlob({type: "image/jpeg", quality: 0.7});
	return {blob: checkSize(blob), details: {width, height}};
}

/** @param {Blob} blob */
function checkSize(blob) {
	if (blob.size && blob.size <= MAX_FILE_BYTES) return blob;
	throw new ApiError({status: 413, code: "too_large", field: "byte_count"});
}

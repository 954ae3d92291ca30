// Removes the metadata of an animated image, of which a canvas would keep only one frame.

import {ApiError} from "./api.js";

/** The chunks that an animation needs. Any other can have a location. */
const PNG_CHUNKS = /IHDR|PLTE|tRNS|gAMA|cHRM|sRGB|acTL|fcTL|fdAT|IDAT|IEND/;
const WEBP_CHUNKS = /VP8X|ANIM|ANMF/;
/** The flags of a WebP file for transparency and animation. */
const WEBP_FLAGS = 0x12;

/** @type {(bytes: Uint8Array, offset: number, length?: number) => string} */
export function readText(bytes, offset, length = 4) {
	return String.fromCharCode(...bytes.subarray(offset, offset + length));
}

/**
 * Returns an animated GIF, PNG or WebP file without its metadata, and nothing for any other file.
 * @param {Bytes} bytes
 */
export function extractAnimation(bytes) {
	if (readText(bytes, 0) === "GIF8") return extractGif(bytes);
	if (readText(bytes, 0) === "\x89PNG") return extractPng(bytes);
	if (readText(bytes, 8) === "WEBP") return extractWebp(bytes);
}

/** @param {Bytes} bytes */
function extractGif(bytes) {
	/** @param {number} flags */
	const getPaletteLength = flags => (flags & 0x80 ? 6 << (flags & 7) : 0);
	let [offset, frameCount] = [13 + getPaletteLength(bytes[10]), 0];
	const parts = [bytes.subarray(0, offset)];
	// Some encoders omit the trailer.
	while (offset < bytes.length && bytes[offset] !== 0x3b) {
		const [start, isFrame] = [offset, bytes[offset] === 0x2c];
		const isTiming = bytes[start + 1] === 0xf9 || readText(bytes, start + 3, 11) === "NETSCAPE2.0";
		offset += isFrame ? 11 + getPaletteLength(bytes[offset + 9]) : 2;
		while (bytes[offset]) offset += bytes[offset] + 1;
		offset = checkEnd(bytes, offset + 1);
		if (isFrame || isTiming) parts.push(bytes.subarray(start, offset));
		frameCount += +isFrame;
	}
	if (frameCount > 1) return new Blob([...parts, ";"], {type: "image/gif"});
}

/** @param {Bytes} bytes */
function extractPng(bytes) {
	const [view, parts] = [new DataView(bytes.buffer), [bytes.subarray(0, 8)]];
	let isAnimated = false;
	for (let [offset, name] = [8, ""]; name !== "IEND";) {
		const start = offset;
		name = readText(bytes, checkEnd(bytes, start + 8) - 4);
		offset = checkEnd(bytes, start + 12 + view.getUint32(start));
		if (PNG_CHUNKS.test(name)) parts.push(bytes.subarray(start, offset));
		isAnimated ||= name === "acTL";
	}
	if (isAnimated) return new Blob(parts, {type: "image/png"});
}

/** @param {Bytes} bytes */
function extractWebp(bytes) {
	if (readText(bytes, 12) !== "VP8X" || !(bytes[20] & 0x02)) return;
	const [view, parts] = [new DataView(bytes.buffer), [bytes.subarray(0, 12)]];
	const end = checkEnd(bytes, 8 + view.getUint32(4, true));
	for (let offset = 12; offset + 8 <= end;) {
		const [start, length] = [offset, view.getUint32(offset + 4, true)];
		offset = checkEnd(bytes, start + 8 + length) + (length % 2);
		if (WEBP_CHUNKS.test(readText(bytes, start))) parts.push(bytes.subarray(start, offset));
	}
	bytes[20] &= WEBP_FLAGS;
	view.setUint32(
		4,
		parts.reduce((sum, part) => sum + part.length, -8),
		true,
	);
	return new Blob(parts, {type: "image/webp"});
}

/**
 * Returns `offset`, unless the file ends before it.
 * @param {Bytes} bytes
 * @param {number} offset
 */
function checkEnd(bytes, offset) {
	if (offset <= bytes.length) return offset;
	throw new ApiError({status: 400, code: "damaged_photo"});
}

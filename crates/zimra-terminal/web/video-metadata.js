// Erases the metadata of a video, such as its location, by overwriting it. No offset changes.

import {ApiError} from "./api.js";
import {readText} from "./image-formats.js";

/** The first box of an MP4, 3GP or QuickTime file. */
const FIRST_BOXES = /ftyp|moov|mdat|wide|free|skip/;
const METADATA_BOXES = /udta|meta|uuid|XMP_|free|skip/;
const CONTAINER_BOXES = /moov|trak|mdia|minf|stbl|moof|traf/;
const EBML_IDS = {
	segment: 0x18538067,
	cluster: 0x1f43b675,
	tags: 0x1254c367,
	attachments: 0x1941a469,
	void: 0xec,
};

/**
 * Changes `bytes` if it is an MP4, QuickTime, WebM or Matroska file.
 * @param {Bytes} bytes
 */
export function eraseVideoMetadata(bytes) {
	const view = new DataView(bytes.buffer);
	// The length of a first box starts with a zero, unlike a text.
	const hasBoxes = bytes[0] === 0 && FIRST_BOXES.test(readText(bytes, 4));
	try {
		if (hasBoxes) eraseBoxes(bytes, view);
		else if (readText(bytes, 0) === "\x1aE\xdf\xa3") eraseElements(bytes);
	} catch (error) {
		if (!(error instanceof RangeError)) throw error;
		throw new ApiError({status: 400, code: "unsupported_video"});
	}
}

/**
 * Returns the boxes between `start` and `end`, each followed by its descendants.
 * @type {(bytes: Bytes, view: DataView, start: number, end: number) => Box[]}
 */
function listBoxes(bytes, view, start, end) {
	const boxes = [];
	for (let offset = start; offset + 8 <= end;) {
		const [name, isLong] = [readText(bytes, offset + 4), view.getUint32(offset) === 1];
		const length = isLong
			? Number(view.getBigUint64(offset + 8))
			: view.getUint32(offset) || end - offset;
		const box = {name, offset, start: offset + (isLong ? 16 : 8), end: offset + length};
		if (box.start > box.end || box.end > end)
			throw new RangeError(`box ${name} has length ${length}`);
		boxes.push(
			box,
			...(CONTAINER_BOXES.test(name) ? listBoxes(bytes, view, box.start, box.end) : []),
		);
		offset = box.end;
	}
	return boxes;
}

/**
 * @param {Bytes} bytes
 * @param {DataView} view
 */
function eraseBoxes(bytes, view) {
	const boxes = listBoxes(bytes, view, 0, bytes.length);
	const erasedBoxes = boxes.filter(box => METADATA_BOXES.test(box.name));
	for (const track of boxes.filter(box => box.name === "trak")) {
		const findBox = (name = "") =>
			boxes.find(it => it.name === name && it.start > track.start && it.end <= track.end);
		if (/vide|soun/.test(readText(bytes, (findBox("hdlr")?.start ?? 0) + 8))) continue;
		// Cameras record a route in a track of its own.
		if (boxes.some(box => box.name === "moof")) throw new RangeError("a data track has fragments");
		eraseSamples(bytes, view, findBox);
		erasedBoxes.push(track);
	}
	for (const {offset, start, end} of erasedBoxes) {
		bytes.fill(0, start, end).set(new TextEncoder().encode("free"), offset + 4);
	}
}

/**
 * @param {Bytes} bytes
 * @param {DataView} view
 * @param {(name: string) => Box | undefined} findBox Searches one track.
 */
function eraseSamples(bytes, view, findBox) {
	const [sizes, runs, chunks] = [
		findBox("stsz"),
		findBox("stsc"),
		findBox("stco") ?? findBox("co64"),
	];
	if (!sizes || !runs || !chunks) throw new RangeError("a track lacks stsz, stsc or stco");
	/** @type {(box: Box, index: number) => number} The fields follow 4 bytes of version and flags. */
	const readField = (box, index) => view.getUint32(box.start + 4 + 4 * index);
	for (let [chunk, run, sample] = [1, 0, 0]; chunk <= readField(chunks, 0); chunk += 1) {
		if (run + 1 < readField(runs, 0) && readField(runs, 4 + 3 * run) <= chunk) run += 1;
		const [offset, count] = [
			readField(chunks, chunks.name === "co64" ? 2 * chunk : chunk),
			readField(runs, 2 + 3 * run),
		];
		let length = count * readField(sizes, 0);
		for (let index = 0; !readField(sizes, 0) && index < count; index += 1)
			length += readField(sizes, 2 + sample + index);
		sample += count;
		bytes.fill(0, offset, offset + length);
	}
}

/** @param {Bytes} bytes */
function eraseElements(bytes) {
	let offset = 0;
	/** The leading zeros of a number's first byte give its length, and a marker bit follows them. */
	const readNumber = (hasMarker = false) => {
		const length = Math.clz32(bytes[offset]) - 23;
		if (length > 8) throw new RangeError(`no number at offset ${offset}`);
		const [first, ...others] = bytes.subarray(offset, (offset += length));
		return others.reduce(
			(sum, byte) => 256 * sum + byte,
			hasMarker ? first : first & (0xff >> length),
		);
	};
	while (offset < bytes.length) {
		const [start, id, length] = [offset, readNumber(true), readNumber()];
		// These two may have no length, so their children are read like siblings.
		if (id === EBML_IDS.segment || id === EBML_IDS.cluster) continue;
		offset += length;
		if ((id !== EBML_IDS.tags && id !== EBML_IDS.attachments) || !length) continue;
		// A void element with a length of 4 bytes has a header of 5, the least that these have.
		bytes.fill(0, start, offset)[start] = EBML_IDS.void;
		new DataView(bytes.buffer).setUint32(start + 1, 0x10000000 + offset - start - 5);
	}
}

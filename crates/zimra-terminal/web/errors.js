// The wording of errors for users. The API's `detail` is for developers.

/** @type {Record<string, string>} */
const TEXTS_BY_CODE = {
	network: "Zimra is not reachable. Check your connection.",
	invalid_credentials: "The handle or password is wrong.",
	handle_taken: "That handle is taken. Choose another.",
	forbidden: "You are not allowed to do that.",
	blocked: "One of you has blocked the other, or the account is deleted or accepts no strangers.",
	suspended: "Your account is suspended.",
	not_found: "That is no longer available.",
	cursor_expired: "This list has changed. Open it again.",
	limit_exceeded: "You have reached the limit of members, follows or blocks.",
	outside_coverage: "Zimra does not cover your location.",
	undecodable_photo:
		"This browser cannot open that photo, and so cannot remove its location. Save it as JPEG.",
	damaged_photo: "That photo is damaged.",
	unsupported_video: "Zimra cannot read that video, and so cannot remove its location.",
	empty_recording: "The recording is too short.",
	rate_limited: "Too many attempts. Wait a moment, and try again.",
	outcome_unknown: "That may not have been saved. Try again.",
};

/** @type {Record<string, string>} Each key is a code and a field. */
const TEXTS_BY_FIELD = {
	"limit_exceeded sequence": "That message is too old for this, or was edited too often.",

	"rate_limited byte_count": "You have reached the daily limit for files.",
	"forbidden role": "A group needs an admin. Make another member an admin first.",
	"invalid_credentials recovery_code":
		"The handle or code is wrong, or the code is no longer valid.",
	"invalid_credentials password": "The password is wrong.",
	"invalid_credentials current_password": "The current password is wrong.",
};

/** @type {Record<string, string>} What a field that is invalid or too large must be. */
const RULES_BY_FIELD = {
	handle: "A handle has 3 to 30 letters from a to z, digits or underscores.",
	password: "A password needs at least 8 characters, and at most about 1,000.",
	display_name: "A name must be one short line of visible text.",
	title: "A title must be one short line of visible text.",
	recovery_code: "A recovery code has 32 digits and letters from a to f.",
	endpoint: "The operator has not permitted this browser's push service.",
	bio: "The bio is too long.",
	text: "The text is too long.",
	byte_count: "A file must have between 1 byte and 1 MB.",
	content_type: "Choose a photo.",
	member_ids: "Name at least one other person, and at most 1,023.",
};

/**
 * Describes a rate limit that lasts for over a minute.
 * @param {Problem} problem
 */
export function describeLongDelay({code, retry_after_ms = 0}) {
	const minutes = Math.ceil(retry_after_ms / 60_000);
	if (code === "rate_limited" && minutes > 1)
		return `Too many attempts. Try again in ${minutes} minutes.`;
}

/** @param {Problem} problem */
export function describeProblem(problem) {
	const {code, field = ""} = problem;
	const isInvalid = code === "invalid_request" || code === "too_large";
	const text = isInvalid
		? (RULES_BY_FIELD[field] ?? "That is not possible.")
		: (TEXTS_BY_FIELD[`${code} ${field}`] ?? describeLongDelay(problem) ?? TEXTS_BY_CODE[code]);
	return text ?? "Zimra is busy. Try again in a moment.";
}

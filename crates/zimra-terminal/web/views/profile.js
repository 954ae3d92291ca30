// An account's profile and posts.

import {
	callApi,
	generateKey,
	getResource,
	ignoreNotFound,
	keepRefreshing,
	retryCall,
	serializeCall,
} from "../api.js";
import {createElement, updateChildren} from "../dom.js";
import {prepareFile} from "../file-preparation.js";
import {loadFile, uploadFile} from "../files.js";
import {openConversation} from "../open-conversation.js";
import {entryAcknowledged} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {signOut} from "../sign-out.js";
import {renderFileButton} from "./attachments.js";
import {
	renderAccountRow,
	renderButton,
	renderField,
	renderForm,
	renderHeader,
	renderList,
	renderReportButton,
	renderScrollArea,
	renderSubmitButton,
	renderText,
} from "./components.js";
import {PAGE_POST_COUNT, loadPosts, postDeleted, renderPost, updateAuthor} from "./posts.js";

const AVATAR_EDGE_PX = 256;
/** The profile shows an account's older posts, so a follow need not bury the feed in them. */
const BACKFILL_COUNT = 3;

/** Changes are repeated until they are stored, in order, also after their screen closes. */
let lastChange = Promise.resolve();

/** @type {View} */
export function renderProfile(signal, accountId) {
	const isOwn = accountId === "me" || isOwnAccount(accountId);
	const summary = createElement("div", "stack");
	const card = createElement("section", "stack profile");
	/** @type {Profile | undefined} */
	let profile;
	/** @type {ReturnType<typeof createEditor> | undefined} */
	let editor;
	const loadSummary = serializeCall(async () => {
		profile = await getResource(`/accounts/${accountId}`, signal).catch(ignoreNotFound);
		if (!profile) return;
		summary.replaceChildren(
			renderProfileRow(profile),
			renderText(profile.bio),
			renderCounts(profile),
		);
		for (const element of posts.querySelectorAll("article")) updateAuthor(element, profile);
	}, signal);
	const loadCard = async () => {
		await loadSummary();
		if (!profile)
			return area.replaceChildren(
				Object.assign(renderList("This account is not available."), {ariaBusy: null}),
			);
		if (isOwnAccount(profile.account_id)) editor ??= createEditor(changeProfile);
		editor?.showProfile(profile);
		updateChildren(card, [
			summary,
			editor?.form ?? renderRelations(profile, changeProfile, signal),
		]);
	};
	/** @type {ChangeProfile} */
	const changeProfile = async (method, path, body) => {
		const key = generateKey();
		const sendChange = () => retryCall(() => callApi(method, path, body, {key}));
		await (lastChange = lastChange.then(sendChange, sendChange));
		await loadCard();
	};
	const posts = renderList("No posts yet.");
	const area = renderScrollArea(card, createElement("h2", {}, "Posts"), posts);
	let minCount = 0;
	const moreButton = renderButton("Show more", "link more", () => {
		minCount = posts.querySelectorAll("article").length + PAGE_POST_COUNT;
		return refreshPosts();
	});
	// No cursor reports a deleted post, so only those that the latest load returns are shown.
	const refreshPosts = serializeCall(async () => {
		const list = await loadPosts(`/accounts/${accountId}/posts`, minCount, signal);
		if (!list) return;
		posts.ariaBusy = null;
		updateChildren(posts, [
			...list.items.map(renderPost),
			...(list.next_cursor ? [moreButton] : []),
		]);
	}, signal);
	postDeleted.addListener(loadSummary, signal);
	entryAcknowledged.addListener(result => {
		if (isOwn && "post_id" in result) refreshPosts().then(loadSummary);
	}, signal);
	loadCard();
	keepRefreshing(refreshPosts);
	// Sign out must not wait for an answer from the terminal.
	const action = isOwn ? renderButton("Sign out", "link", signOut) : undefined;
	return [renderHeader("Profile", {action}), area];
}

/** @param {Profile} profile */
function renderProfileRow(profile) {
	const row = renderAccountRow(profile);
	/** @param {string} src */
	const showAvatar = src => row.children[0].replaceChildren(createElement("img", {src, alt: ""}));
	if (profile.avatar) loadFile(profile.avatar).then(showAvatar, ignoreNotFound);
	return row;
}

/** @param {Profile} profile */
function renderCounts(profile) {
	const counts = {
		Posts: profile.post_count,
		Followers: profile.follower_count,
		Following: profile.following_count,
	};
	const items = Object.entries(counts).map(([label, count]) =>
		createElement("small", {}, `${label} `, createElement("strong", {}, count.toLocaleString())),
	);
	return createElement("div", "actions", ...items);
}

/** @type {RenderActions} */
function renderRelations({account_id, following, blocked}, changeProfile, signal) {
	const toggleFollow = () =>
		following
			? changeProfile("DELETE", `/following/${account_id}`)
			: changeProfile("PUT", `/following/${account_id}`, {backfill_count: BACKFILL_COUNT});
	const toggleBlock = () => changeProfile(blocked ? "DELETE" : "PUT", `/blocks/${account_id}`);
	return createElement(
		"div",
		"actions",
		renderButton(following ? "Unfollow" : "Follow", following ? "" : "primary", toggleFollow),
		renderButton("Message", "", () => openConversation({member_ids: [account_id]}, signal)),
		renderButton(blocked ? "Unblock" : "Block", "link", toggleBlock),
		renderReportButton(`account-${account_id}`),
	);
}

/**
 * Returns the form of the own profile. It stays on the screen, so no update erases what is typed.
 * @param {ChangeProfile} changeProfile
 */
function createEditor(changeProfile) {
	const nameField = renderField("Name", {name: "display_name", dir: "auto"});
	const nameInput = /** @type {HTMLInputElement} */ (nameField.lastElementChild);
	const bioInput = createElement("textarea", {name: "bio", dir: "auto"});
	/** @type {Record<string, string | undefined>} What each input had when it was last filled or saved. */
	const savedFields = {display_name: "", bio: ""};
	const path = "/accounts/me/avatar";
	const photoButton = renderFileButton("Change photo", "image/*", async source => {
		const file = await prepareFile(source, AVATAR_EDGE_PX);
		await changeProfile("PUT", path, {media_id: await retryCall(() => uploadFile(file, "avatar"))});
	});
	const removeButton = renderButton("Remove photo", "link", () => changeProfile("DELETE", path));
	const form = renderForm(
		"stack",
		async fields => {
			// Another device may have changed the other fields.
			const changes = Object.entries(fields).filter(([name, text]) => text !== savedFields[name]);
			changes.forEach(([name, text]) => (savedFields[name] = text));
			await changeProfile("PATCH", "/accounts/me", Object.fromEntries(changes)).catch(error => {
				changes.forEach(([name]) => delete savedFields[name]);
				throw error;
			});
		},
		nameField,
		createElement("label", {}, "Bio", bioInput),
		createElement(
			"div",
			"actions",
			renderSubmitButton("Save"),
			photoButton,
			removeButton,
			createElement("a", {className: "link", href: "#/settings"}, "Settings"),
		),
	);
	/** @param {Profile} profile */
	const showProfile = profile => {
		removeButton.hidden = !profile.avatar;
		for (const input of [nameInput, bioInput]) {
			if (input.value !== savedFields[input.name]) continue;
			input.value = input === bioInput ? profile.bio : profile.display_name;
			// The input has normalized the line breaks.
			savedFields[input.name] = input.value;
		}
	};
	return {form, showProfile};
}

// An account's profile and posts.

import {generateKey, getResource, ignoreNotFound, keepRefreshing, serializeCall} from "../api.js";
import {createElement, showToast, updateChildren} from "../dom.js";
import {loadFile, storeFile} from "../files.js";
import {openConversation} from "../open-conversation.js";
import {changeAcknowledged, entryAcknowledged, listChanges, sendChange} from "../outbox.js";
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
const OWN_PATH = "/accounts/me";

/** @type {View} */
export function renderProfile(signal, accountId) {
	const isOwn = accountId === "me" || isOwnAccount(accountId);
	const summary = createElement("div", "stack");
	const card = createElement("section", "stack profile");
	/** @type {Profile | undefined} */
	let profile;
	/** @type {ReturnType<typeof createEditor> | undefined} */
	let editor;
	/** The profile exists while its posts get 404 only during a block, by either account. */
	let arePostsHidden = false;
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
		if (isOwnAccount(profile.account_id)) editor ??= createEditor();
		editor?.showProfile(profile);
		const actions = editor?.form ?? renderRelations(profile, arePostsHidden, signal, loadCard);
		updateChildren(card, [summary, actions]);
		await refreshPosts();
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
		// The account is not available.
		if (!posts.isConnected) return;
		const list = profile?.blocked
			? null
			: await loadPosts(`/accounts/${accountId}/posts`, minCount, signal);
		if (list === undefined) return;
		const {items = [], next_cursor} = list ?? {};
		const notice = profile?.blocked
			? "You have blocked this account."
			: "These posts are not available.";
		posts.ariaBusy = null;
		posts.dataset.emptyText = list ? "No posts yet." : notice;
		updateChildren(posts, [...items.map(renderPost), ...(next_cursor ? [moreButton] : [])]);
		if (arePostsHidden === !list) return;
		arePostsHidden = !list;
		loadCard();
	}, signal);
	postDeleted.addListener(loadSummary, signal);
	entryAcknowledged.addListener(result => {
		if (isOwn && "post_id" in result) refreshPosts().then(loadSummary);
	}, signal);
	changeAcknowledged.addListener(
		({path}) => /^\/(accounts|blocks|following)/.test(path) && loadCard(),
		signal,
	);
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
function renderRelations({account_id, following, blocked}, arePostsHidden, signal, loadCard) {
	/** @type {(label: string, className: string, isSet: boolean, path: string, body?: object) => HTMLElement} */
	const renderToggle = (label, className, isSet, path, body) =>
		renderButton(label, className, () =>
			sendChange(label, isSet ? "DELETE" : "PUT", `${path}/${account_id}`, body).then(loadCard),
		);
	const isReachable = !blocked && !arePostsHidden;
	return createElement(
		"div",
		"actions",
		following
			? renderToggle("Unfollow", "", true, "/following")
			: isReachable &&
					renderToggle("Follow", "primary", false, "/following", {backfill_count: BACKFILL_COUNT}),
		isReachable &&
			renderButton("Message", "", () => openConversation({member_ids: [account_id]}, signal)),
		renderToggle(blocked ? "Unblock" : "Block", "link", blocked, "/blocks"),
		renderReportButton(`account-${account_id}`),
	);
}

/** Returns the form of the own profile. It stays on the screen, so no update erases what is typed. */
function createEditor() {
	const nameField = renderField("Name", {name: "display_name", dir: "auto"});
	const nameInput = /** @type {HTMLInputElement} */ (nameField.lastElementChild);
	const bioInput = createElement("textarea", {name: "bio", dir: "auto"});
	/** @type {Record<string, string | undefined>} What each input had when it was last filled or saved. */
	const savedFields = {display_name: "", bio: ""};
	const path = `${OWN_PATH}/avatar`;
	const photoButton = renderFileButton("Change photo", "image/*", async source => {
		const {prepareFile} = await import("../file-preparation.js");
		const file = await storeFile({
			...(await prepareFile(source, AVATAR_EDGE_PX)),
			key: generateKey(),
		});
		await sendChange("Profile photo", "PUT", path, undefined, [file]);
	});
	const removeButton = renderButton("Remove photo", "link", () =>
		sendChange("Profile photo", "DELETE", path),
	);
	const form = renderForm(
		"stack",
		fields => {
			// Another device may have changed the other fields.
			const changes = Object.entries(fields).filter(([name, text]) => text !== savedFields[name]);
			const change = sendChange("Profile", "PATCH", OWN_PATH, Object.fromEntries(changes));
			changes.forEach(([name, text]) => (savedFields[name] = text));
			change.then(isSaved => {
				if (isSaved) showToast("Your profile is saved.");
				else changes.forEach(([name]) => delete savedFields[name]);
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
			input.value = Object.assign({...profile}, ...listChanges(OWN_PATH).map(it => it.body))[
				input.name
			];
			// The input has normalized the line breaks.
			savedFields[input.name] = input.value;
		}
	};
	return {form, showProfile};
}

// An account's profile and posts.

import {callApi, getResource, ignoreNotFound, retryCall, serializeCall} from "../api.js";
import {createElement} from "../dom.js";
import {loadFile, prepareFile, uploadFile} from "../files.js";
import {entryAcknowledged} from "../outbox.js";
import {isOwnAccount} from "../session.js";
import {signOut} from "../sign-out.js";
import {renderFileButton} from "./attachments.js";
import {
	appendPage,
	renderAccountRow,
	renderButton,
	renderField,
	renderForm,
	renderHeader,
	renderList,
	renderScrollArea,
	renderSubmitButton,
	renderText,
} from "./components.js";
import {loadPost, postDeleted, renderPost, updateAuthor} from "./posts.js";
import {openConversation} from "./group.js";

const AVATAR_EDGE_PX = 256;

/** @type {View} */
export function renderProfile(signal, accountId) {
	const isOwn = accountId === "me" || isOwnAccount(accountId);
	const summary = createElement("div", "stack");
	const card = createElement("section", "stack profile");
	/** @type {Profile | undefined} */
	let profile;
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
		const renderActions = isOwnAccount(profile.account_id) ? renderEditor : renderRelations;
		card.replaceChildren(summary, renderActions(profile, changeProfile, signal));
	};
	/** @type {ChangeProfile} */
	const changeProfile = (method, path, body) => callApi(method, path, body).then(loadCard);
	const posts = renderList("No posts yet.");
	const area = renderScrollArea(card, createElement("h2", {}, "Posts"), posts);
	// Unlike `loadCard`, this leaves what the user has typed.
	postDeleted.addListener(loadSummary, signal);
	entryAcknowledged.addListener(async result => {
		if (!isOwn || !("post_id" in result)) return;
		const post = await loadPost(result, signal);
		if (post && !posts.children.namedItem(`post-${post.post_id}`)) posts.prepend(renderPost(post));
		loadSummary();
	}, signal);
	loadCard();
	appendPage(posts, `/accounts/${accountId}/posts`, renderPost, signal).catch(ignoreNotFound);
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
		changeProfile(following ? "DELETE" : "PUT", `/following/${account_id}`);
	const toggleBlock = () => changeProfile(blocked ? "DELETE" : "PUT", `/blocks/${account_id}`);
	return createElement(
		"div",
		"actions",
		renderButton(following ? "Unfollow" : "Follow", following ? "" : "primary", toggleFollow),
		renderButton("Message", "", () => openConversation({member_ids: [account_id]}, signal)),
		renderButton(blocked ? "Unblock" : "Block", "link", toggleBlock),
	);
}

/** @type {RenderActions} */
function renderEditor(profile, changeProfile) {
	const bioInput = createElement("textarea", {name: "bio", value: profile.bio, dir: "auto"});
	/** @type {Record<string, string>} The input has normalized the bio's line breaks. */
	const initialFields = {display_name: profile.display_name, bio: bioInput.value};
	const path = "/accounts/me/avatar";
	const photoButton = renderFileButton("Change photo", "image/*", async source => {
		const file = await prepareFile(source, AVATAR_EDGE_PX);
		await changeProfile("PUT", path, {media_id: await retryCall(() => uploadFile(file, "avatar"))});
	});
	return renderForm(
		"stack",
		fields => {
			// Another device may have changed the other fields.
			const changes = Object.entries(fields).filter(([name, text]) => text !== initialFields[name]);
			// A request that fails may still be saved, so the next one has these fields too.
			changes.forEach(([name]) => delete initialFields[name]);
			return changeProfile("PATCH", "/accounts/me", Object.fromEntries(changes));
		},
		renderField("Name", {name: "display_name", value: profile.display_name, dir: "auto"}),
		createElement("label", {}, "Bio", bioInput),
		createElement(
			"div",
			"actions",
			renderSubmitButton("Save"),
			photoButton,
			profile.avatar && renderButton("Remove photo", "link", () => changeProfile("DELETE", path)),
			createElement("a", {className: "link", href: "#/settings"}, "Settings"),
		),
	);
}

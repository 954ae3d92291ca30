// Finding an account, and the lists of followed accounts and of followers.

import {loadResource, lookUpHandle} from "../api.js";
import {createElement} from "../dom.js";
import {
	appendPage,
	renderAccountItem,
	renderAccountRow,
	renderField,
	renderForm,
	renderHeader,
	renderList,
	renderRelationItem,
	renderScrollArea,
	renderSubmitButton,
} from "./components.js";

const SEARCH_DELAY_MS = 300;
const MIN_PREFIX_LENGTH = 3;

/** @type {View} */
export function renderPeople(signal) {
	const search = renderForm(
		"inline",
		async ({handle}) => {
			const account = await lookUpHandle(handle).catch(error => {
				// The list below answers a prefix.
				if (matches.hidden || !["not_found", "invalid_request"].includes(error.code)) throw error;
			});
			if (account) location.assign(`#/profile/${account.account_id}`);
		},
		renderField("Handle", {name: "handle", required: true, autocapitalize: "none"}),
		renderSubmitButton("Find"),
	);
	const matches = Object.assign(renderList(""), {hidden: true});
	let searchController = new AbortController();
	search.oninput = ({target}) => {
		searchController.abort();
		searchController = new AbortController();
		const searchSignal = AbortSignal.any([signal, searchController.signal]);
		const [, prefix = ""] = Object(target).value.match(/^\s*@?(\w{1,30})\s*$/) ?? [];
		const isShort = prefix.length < MIN_PREFIX_LENGTH;
		Object.assign(matches, {hidden: !prefix, ariaBusy: isShort ? null : "true"});
		matches.dataset.emptyText = isShort
			? "Type at least three letters."
			: "No handle starts with that.";
		if (isShort) return matches.replaceChildren();
		const showMatches = async () => {
			const {items} = await loadResource(`/accounts/search?prefix=${prefix}`, searchSignal);
			matches.replaceChildren(...items.map((/** @type {Account} */ it) => renderAccountRow(it)));
			matches.ariaBusy = null;
		};
		setTimeout(showMatches, SEARCH_DELAY_MS);
	};
	const action = createElement("a", {className: "link", href: "#/followers"}, "Followers");
	const list = renderList("You do not follow anyone yet.");
	appendPage(list, "/following", account => renderRelationItem(account, "/following"), signal);
	return [
		renderHeader("People", {action}),
		renderScrollArea(search, matches, createElement("h2", {}, "Following"), list),
	];
}

/** @type {View} */
export function renderFollowers(signal) {
	const list = renderList("Nobody follows you yet.");
	appendPage(list, "/followers", (/** @type {Account} */ it) => renderAccountItem(it), signal);
	return [renderHeader("Followers", {backUrl: "#/people"}), renderScrollArea(list)];
}

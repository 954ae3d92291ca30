// Finding an account, and the list of followed accounts.

import {lookUpHandle} from "../api.js";
import {createElement} from "../dom.js";
import {
	appendPage,
	renderField,
	renderForm,
	renderHeader,
	renderList,
	renderRelationItem,
	renderScrollArea,
	renderSubmitButton,
} from "./components.js";

/** @type {View} */
export function renderPeople(signal) {
	const search = renderForm(
		"inline",
		async ({handle}) => location.assign(`#/profile/${(await lookUpHandle(handle)).account_id}`),
		renderField("Handle", {name: "handle", required: true, autocapitalize: "none"}),
		renderSubmitButton("Find"),
	);
	const list = renderList("You do not follow anyone yet.");
	appendPage(list, "/following", account => renderRelationItem(account, "/following"), signal);
	return [
		renderHeader("People"),
		renderScrollArea(search, createElement("h2", {}, "Following"), list),
	];
}

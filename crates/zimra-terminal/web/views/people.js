// Finding an account, and the list of followed accounts.

import { lookUpHandle } from "../api.js";
import { createElement } from "../dom.js";
import {
  appendPage,
  renderAccountItem,
  renderField,
  renderForm,
  renderHeader,
  renderList,
  renderScrollArea,
  renderSubmitButton,
} from "./components.js";

/** @type {View} */
export function renderPeople(signal) {
  const search = renderForm(
    "inline",
    async ({ handle }) => location.assign(`#/profile/${(await lookUpHandle(handle)).account_id}`),
    renderField("Handle", { name: "handle", required: true, autocapitalize: "none" }),
    renderSubmitButton("Find"),
  );
  const list = renderList("You do not follow anyone yet.");
  appendPage(list, "/following", renderAccountItem, signal);
  return [
    renderHeader("People"),
    renderScrollArea(search, createElement("h2", {}, "Following"), list),
  ];
}

// An account's profile and posts.

import { callApi, loadResource } from "../api.js";
import { createElement } from "../dom.js";
import { credentials, isOwnAccount, replaceCredentials } from "../session.js";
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
import { renderPost } from "./feed.js";
import { openConversation } from "./group.js";

/** @typedef {(method: string, path: string, body?: object) => Promise<void>} ChangeProfile */

/** @type {View} */
export function renderProfile(signal, accountId) {
  const card = createElement("section", { className: "stack profile" });
  const loadCard = async () => {
    /** @type {Profile} */
    const profile = await loadResource(`/accounts/${accountId}`, signal);
    const renderActions = isOwnAccount(profile.account_id) ? renderSettings : renderRelations;
    card.replaceChildren(
      renderAccountRow(profile),
      renderText(profile.bio),
      renderCounts(profile),
      renderActions(profile, changeProfile, signal),
    );
  };
  /** @type {ChangeProfile} */
  const changeProfile = (method, path, body) => callApi(method, path, body).then(loadCard);
  loadCard();
  const posts = renderList("No posts yet.");
  appendPage(posts, `/accounts/${accountId}/posts`, renderPost, signal);
  return [renderHeader("Profile"), renderScrollArea(card, createElement("h2", {}, "Posts"), posts)];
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
  return createElement("div", { className: "actions" }, ...items);
}

/**
 * @param {Profile} profile
 * @param {ChangeProfile} changeProfile
 * @param {AbortSignal} signal
 */
function renderRelations({ account_id, following, blocked }, changeProfile, signal) {
  const toggleFollow = () =>
    changeProfile(following ? "DELETE" : "PUT", `/following/${account_id}`);
  const toggleBlock = () => changeProfile(blocked ? "DELETE" : "PUT", `/blocks/${account_id}`);
  return createElement(
    "div",
    { className: "actions" },
    renderButton(following ? "Unfollow" : "Follow", following ? "" : "primary", toggleFollow),
    renderButton("Message", "", () => openConversation({ member_ids: [account_id] }, signal)),
    renderButton(blocked ? "Unblock" : "Block", "link", toggleBlock),
  );
}

/**
 * @param {Profile} profile
 * @param {ChangeProfile} changeProfile
 */
function renderSettings(profile, changeProfile) {
  // The token leaves this device even if the terminal is not reachable.
  const signOut = () =>
    callApi("DELETE", `/sessions/${credentials?.session_id}`).finally(() =>
      replaceCredentials(null),
    );
  return renderForm(
    "stack",
    (fields) => changeProfile("PATCH", "/accounts/me", fields),
    renderField("Name", { name: "display_name", value: profile.display_name, dir: "auto" }),
    renderField("Bio", { name: "bio", value: profile.bio, dir: "auto" }),
    createElement(
      "div",
      { className: "actions" },
      renderSubmitButton("Save"),
      renderButton("Sign out", "", signOut),
    ),
  );
}

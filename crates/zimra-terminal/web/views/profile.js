// An account's profile and posts.

import { callApi, findResource, sendRequest } from "../api.js";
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
import { renderPost } from "./posts.js";
import { openConversation } from "./group.js";

/** @typedef {(method: string, path: string, body?: object) => Promise<void>} ChangeProfile */

/** @type {View} */
export function renderProfile(signal, accountId) {
  const card = createElement("section", { className: "stack profile" });
  const loadCard = async () => {
    /** @type {Profile | undefined} */
    const profile = await findResource(`/accounts/${accountId}`, signal);
    if (!profile) return area.replaceChildren(renderList("This account is not available."));
    const renderActions = isOwnAccount(profile.account_id) ? renderEditor : renderRelations;
    card.replaceChildren(
      renderAccountRow(profile),
      renderText(profile.bio),
      renderCounts(profile),
      renderActions(profile, changeProfile, signal),
    );
  };
  /** @type {ChangeProfile} */
  const changeProfile = (method, path, body) => callApi(method, path, body).then(loadCard);
  const posts = renderList("No posts yet.");
  const area = renderScrollArea(card, createElement("h2", {}, "Posts"), posts);
  loadCard();
  appendPage(posts, `/accounts/${accountId}/posts`, renderPost, signal).catch((error) => {
    if (error.code !== "not_found") throw error;
  });
  return [renderHeader("Profile"), area];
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
function renderEditor(profile, changeProfile) {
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
      createElement("a", { className: "link", href: "#/settings" }, "Settings"),
    ),
  );
}

/** The token leaves this device at once. Its revocation outlives the page, if the terminal answers. */
function signOut() {
  const path = `/sessions/${credentials?.session_id}`;
  sendRequest("DELETE", path, { keepalive: true }).catch(() => {});
  replaceCredentials(null);
}

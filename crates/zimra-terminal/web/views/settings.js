// The account's blocks, password and deletion.

import { callApi } from "../api.js";
import { createElement, showToast } from "../dom.js";
import { listEntries, removeEntry } from "../outbox.js";
import { replaceCredentials } from "../session.js";
import {
  appendPage,
  renderAccountItem,
  renderButton,
  renderForm,
  renderHeader,
  renderList,
  renderPasswordField,
  renderScrollArea,
  renderSubmitButton,
} from "./components.js";

/** @type {View} */
export function renderSettings(signal) {
  const blocks = renderList("You have not blocked anyone.");
  appendPage(blocks, "/blocks", renderBlock, signal);
  return [
    renderHeader("Settings", { backUrl: "#/profile/me" }),
    renderScrollArea(
      createElement("h2", {}, "Password"),
      renderPasswordForm(),
      createElement("h2", {}, "Blocked accounts"),
      blocks,
      createElement("h2", {}, "Delete account"),
      renderDeletionForm(),
    ),
  ];
}

/** @param {Account} account */
function renderBlock(account) {
  const unblockAccount = async () => {
    await callApi("DELETE", `/blocks/${account.account_id}`);
    row.remove();
  };
  const row = renderAccountItem(account, renderButton("Unblock", "link", unblockAccount));
  return row;
}

function renderPasswordForm() {
  const form = renderForm(
    "stack",
    async (fields) => {
      await callApi("PUT", "/accounts/me/password", fields);
      form.reset();
      showToast("Your password is changed, and your other devices are signed out.");
    },
    renderPasswordField("Current password", "current_password", "current-password"),
    renderPasswordField("New password", "password", "new-password"),
    renderSubmitButton("Change password"),
  );
  return form;
}

function renderDeletionForm() {
  return renderForm(
    "stack",
    async (fields) => {
      if (!confirm("Delete your account? This cannot be undone.")) return;
      await callApi("DELETE", "/accounts/me", fields);
      listEntries().forEach(({ key }) => removeEntry(key));
      replaceCredentials(null);
    },
    createElement("small", {}, "This deletes your profile, posts and messages for everyone."),
    renderPasswordField("Your password", "password", "current-password"),
    createElement("button", {}, "Delete account"),
  );
}

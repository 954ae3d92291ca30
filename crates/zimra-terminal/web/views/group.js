// Starting a conversation, and managing its members.

import { callApi, generateKey, lookUpHandle, retryCall } from "../api.js";
import { createElement } from "../dom.js";
import { conversations, inboxChanged, loadConversation } from "../inbox.js";
import { isOwnAccount } from "../session.js";
import {
  renderAccountRow,
  renderButton,
  renderField,
  renderForm,
  renderHeader,
  renderList,
  renderScrollArea,
  renderSubmitButton,
} from "./components.js";

/**
 * Creates a conversation, or finds the direct one, and shows it.
 * @param {{member_ids: string[], title?: string}} body
 * @param {AbortSignal} [signal]
 */
export async function openConversation(body, signal) {
  const key = generateKey();
  const conversation = await retryCall(() => callApi("POST", "/conversations", body, key), signal);
  location.assign(`#/chat/${conversation.conversation_id}`);
}

/** @type {View} */
export function renderNewChat(signal) {
  const form = renderForm(
    "stack",
    async ({ handles, title }) => {
      const profiles = await Promise.all(
        handles
          .split(/[\s,]+/)
          .filter(Boolean)
          .map(lookUpHandle),
      );
      const member_ids = [...new Set(profiles.map((profile) => profile.account_id))];
      await openConversation({ member_ids, title: title.trim() || undefined }, signal);
    },
    renderField("Handles", {
      name: "handles",
      placeholder: "amara, rafi",
      required: true,
      autocapitalize: "none",
    }),
    renderField("Group title (optional)", { name: "title", dir: "auto" }),
    renderSubmitButton("Start chat"),
  );
  return [renderHeader("New chat", { backUrl: "#/chats" }), renderScrollArea(form)];
}

/** @type {View} */
export function renderMembers(signal, conversationId) {
  const path = `/conversations/${conversationId}/members`;
  const list = renderList("");
  const form = renderForm(
    "inline",
    async ({ handle }) => {
      await callApi("PUT", `${path}/${(await lookUpHandle(handle)).account_id}`);
      form.reset();
    },
    renderField("Handle", { name: "handle", required: true, autocapitalize: "none" }),
    renderSubmitButton("Add"),
  );
  form.hidden = true;
  inboxChanged.addListener(() => {
    const { kind, members = [] } = conversations.get(conversationId) ?? {};
    const isGroup = kind === "group";
    const isAdmin =
      isGroup &&
      members.some(({ account_id, role }) => isOwnAccount(account_id) && role === "admin");
    const rows = members.map((member) => {
      const isOwn = isOwnAccount(member.account_id);
      const removeMember = () => callApi("DELETE", `${path}/${member.account_id}`);
      return renderAccountRow(
        member,
        member.role === "admin" && createElement("small", {}, "Admin"),
        (isAdmin || (isGroup && isOwn)) &&
          renderButton(isOwn ? "Leave" : "Remove", "link", removeMember),
      );
    });
    form.hidden = !isAdmin;
    list.replaceChildren(...rows);
  }, signal);
  loadConversation(conversationId);
  return [
    renderHeader("Members", { backUrl: `#/chat/${conversationId}` }),
    renderScrollArea(form, list),
  ];
}

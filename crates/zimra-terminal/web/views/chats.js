// The list of conversations.

import { createElement } from "../dom.js";
import {
  conversations,
  countUnread,
  inboxChanged,
  loadInbox,
  loadNextPage,
  nextCursor,
} from "../inbox.js";
import { isOwnAccount } from "../session.js";
import {
  renderAvatar,
  renderButton,
  renderHeader,
  renderList,
  renderScrollArea,
  renderTime,
} from "./components.js";

/** @type {View} */
export function renderChats(signal) {
  const list = renderList("No chats yet.");
  list.ariaBusy = "true";
  const updateRows = () => {
    const sorted = [...conversations.values()].sort((first, second) =>
      getActivityTime(second).localeCompare(getActivityTime(first)),
    );
    list.ariaBusy = null;
    list.replaceChildren(...sorted.map(renderConversationRow));
    if (nextCursor) list.append(renderButton("Show more", "link more", loadNextPage));
  };
  inboxChanged.addListener(updateRows, signal);
  loadInbox().then(updateRows);
  const action = createElement("a", { className: "link", href: "#/new-chat" }, "New chat");
  return [renderHeader("Chats", { action }), renderScrollArea(list)];
}

/** @param {Conversation} conversation */
export function getTitle(conversation) {
  const { kind, peer, title } = conversation;
  if (kind === "direct") return peer?.display_name || "Unknown account";
  return kind === "group" ? title || "Group" : "Loading…";
}

/**
 * @param {string} conversationId
 * @param {string | undefined} accountId
 */
export function getMemberName(conversationId, accountId) {
  if (isOwnAccount(accountId)) return "You";
  const members = conversations.get(conversationId)?.members;
  return members?.find((member) => member.account_id === accountId)?.display_name || "A member";
}

/** @param {Message} message */
export function describeMessage(message) {
  const name = getMemberName(message.conversation_id, message.account_id);
  return {
    text: message.text ?? "",
    deleted: "Message deleted",
    member_added: `${name} joined`,
    member_removed: `${name} left`,
    role_changed: `${name} became ${message.role === "admin" ? "an admin" : "a member"}`,
    title_changed: `The title changed to “${message.title}”`,
  }[message.kind];
}

/** @param {Conversation} conversation */
function getActivityTime(conversation) {
  return conversation.last_message?.created_at ?? "";
}

/** @param {Conversation} conversation */
function renderConversationRow(conversation) {
  const { conversation_id, last_message, peer } = conversation;
  const title = getTitle(conversation);
  const emptyText =
    conversation.last_sequence || conversation.kind === "unavailable" ? "" : "No messages yet";
  const summary = createElement(
    "span",
    { className: "row-text" },
    createElement("bdi", { className: "name" }, title),
    createElement("small", {}, last_message ? describeMessage(last_message) : emptyText),
  );
  return createElement(
    "a",
    { className: "row", href: `#/chat/${conversation_id}` },
    renderAvatar(title, peer?.handle ?? title),
    summary,
    last_message && renderTime(last_message.created_at),
    createElement("span", { className: "badge" }, String(countUnread(conversation) || "")),
  );
}

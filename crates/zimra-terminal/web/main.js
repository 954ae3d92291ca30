// Starts the web client, and shows the screen that the URL's fragment names.

import { loadResource } from "./api.js";
import { getElement, showToast } from "./dom.js";
import {
  connectivityChanged,
  conversations,
  countUnread,
  followEvents,
  inboxChanged,
} from "./inbox.js";
import { resumeOutbox } from "./outbox.js";
import { credentials, replaceCredentials } from "./session.js";
import { renderChat } from "./views/chat.js";
import { renderChats } from "./views/chats.js";
import { renderFeed, renderThread } from "./views/feed.js";
import { renderMembers, renderNewChat } from "./views/group.js";
import { renderPeople } from "./views/people.js";
import { renderProfile } from "./views/profile.js";
import { renderSignIn } from "./views/sign-in.js";

/** @type {Map<string, View>} */
const VIEWS = new Map([
  ["feed", renderFeed],
  ["post", renderThread],
  ["chats", renderChats],
  ["chat", renderChat],
  ["new-chat", renderNewChat],
  ["members", renderMembers],
  ["people", renderPeople],
  ["profile", renderProfile],
]);

let screenController = new AbortController();

function showScreen() {
  screenController.abort();
  screenController = new AbortController();
  // The pattern keeps a crafted link from steering an API call to another path.
  const [, name = "feed", id = ""] = location.hash.match(/^#\/([\w-]+)(?:\/([\w-]+))?$/) ?? [];
  const renderView = VIEWS.get(name) ?? renderFeed;
  getElement("screen").replaceChildren(...renderView(screenController.signal, id));
  const navigation = getElement("navigation");
  navigation.hidden = name === "chat";
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === (location.hash || "#/feed") ? "page" : null;
  }
}

function showUnreadCount() {
  const count = [...conversations.values()].filter(countUnread).length;
  getElement("unread-count").textContent = count ? String(count) : "";
  document.title = count ? `(${count}) Zimra` : "Zimra";
}

/**
 * Restoring the cluster from a backup changes every id, but no token.
 * @param {Credentials} stored
 */
async function refreshAccountId(stored) {
  const { account_id } = await loadResource("/accounts/me");
  if (account_id !== stored.account_id) replaceCredentials({ ...stored, account_id });
}

// Every failed action ends here, so no screen needs its own error display.
addEventListener("unhandledrejection", (event) => {
  const { name, code, message } = event.reason;
  const isRevoked = code === "unauthenticated";
  if (isRevoked) replaceCredentials(null);
  if (isRevoked || name === "AbortError") event.preventDefault();
  else showToast(message);
});

if (credentials) {
  addEventListener("hashchange", showScreen);
  inboxChanged.addListener(showUnreadCount);
  connectivityChanged.addListener((isOnline) => (getElement("offline-banner").hidden = isOnline));
  showScreen();
  resumeOutbox();
  followEvents();
  refreshAccountId(credentials);
} else {
  getElement("screen").replaceChildren(renderSignIn());
}

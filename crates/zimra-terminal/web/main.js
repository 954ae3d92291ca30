// Starts the web client, and shows the screen that the URL's fragment names.

import {ApiError, connectivityChanged, getResource, loadResource} from "./api.js";
import {getElement, getScreenUrl, showToast} from "./dom.js";
import {conversations, followEvents, inboxChanged, loadOlderConversations} from "./inbox.js";
import {followNotifications, notificationsLoaded} from "./notifications.js";
import {
	getConversationId,
	listRefusedMessages,
	migrateOutbox,
	outboxChanged,
	resumeOutbox,
} from "./outbox.js";
import {reportDeliveries} from "./positions.js";
import {keepScrollPosition, recordVisit} from "./scroll.js";
import {
	credentials,
	moveCodeReminder,
	replaceCredentials,
	sessionSignal,
	showCodeReminder,
} from "./session.js";
import {eraseOrphanedFiles, handleRevocation, sendRevocations, watchDeletions} from "./sign-out.js";
import {findView, loadView, preloadViews} from "./view-loader.js";
import {showChanges} from "./views/changes.js";
import {renderList} from "./views/components.js";
import {renderSignIn} from "./views/sign-in.js";

const PROBE_DELAY_MS = 5000;

let probeTimer = 0;
let screenController = new AbortController();

function showScreen() {
	screenController.abort();
	screenController = new AbortController();
	recordVisit(getScreenUrl());
	// The pattern keeps a crafted link from steering an API call to another path.
	const [, name = "feed", id = ""] = location.hash.match(/^#\/([\w-]+)(?:\/([\w-]+))?$/) ?? [];
	const [{signal}, renderView] = [screenController, findView(name)];
	getElement("screen").replaceChildren(...(renderView?.(signal, id) ?? [renderList("")]));
	if (renderView) keepScrollPosition(getScreenUrl(), signal);
	else loadView(name, signal).then(showScreen);
	const navigation = getElement("navigation");
	navigation.hidden = name === "chat";
	for (const link of navigation.querySelectorAll("a")) {
		link.ariaCurrent = link.hash === getScreenUrl() ? "page" : null;
	}
}

/** Also removes all that the previous user could see, at once. */
function showSignIn() {
	screenController.abort();
	document.title = "Zimra";
	for (const id of ["navigation", "toast"]) getElement(id).hidden = true;
	showConnectivity("online");
	const form = renderSignIn();
	// The reload that follows the end of a session would discard the user's input.
	for (const control of form.elements) control.toggleAttribute("disabled", sessionSignal.aborted);
	getElement("screen").replaceChildren(form);
}

/** The content security policy admits a script's URL only from the policy of this name. */
function registerServiceWorker() {
	const options = {createScriptURL: () => "/service-worker.js"};
	const policy = globalThis.trustedTypes?.createPolicy("service-worker", options) ?? options;
	// It fails while the terminal is unreachable. The next page tries again.
	navigator.serviceWorker?.register(policy.createScriptURL("")).catch(() => {});
}

/** @param {Connectivity} connectivity */
function showConnectivity(connectivity) {
	getElement("offline-banner").hidden = connectivity !== "offline";
	getElement("suspension-banner").hidden = connectivity !== "suspended";
	clearTimeout(probeTimer);
	// A screen may make no further request, which would leave the banner.
	const sendProbe = () => getResource("/accounts/me").catch(() => {});
	if (connectivity === "offline") probeTimer = setTimeout(sendProbe, PROBE_DELAY_MS);
}

/** Counts the conversations that have an unread or a refused message. */
function showUnreadCount() {
	const unread = [...conversations.values()].filter(
		it => it.unread_count && it.state !== "hidden" && !it.muted_until,
	);
	const unreadIds = unread.map(({conversation_id}) => conversation_id);
	const count = new Set([...unreadIds, ...listRefusedMessages().map(getConversationId)]).size;
	getElement("unread-count").textContent = count ? String(count) : "";
	document.title = count ? `(${count}) Zimra` : "Zimra";
}

/**
 * Restoring the cluster from a backup changes every id, but no token.
 * @param {Credentials} stored
 */
async function refreshAccountId(stored) {
	const {account_id, handle} = await loadResource("/accounts/me");
	migrateOutbox(account_id, handle);
	for (const name of [`@${handle}`, stored.account_id]) moveCodeReminder(name, account_id);
	if (account_id !== stored.account_id) replaceCredentials({...stored, account_id});
}

// Every failed action ends here, so no screen needs its own error display.
addEventListener("unhandledrejection", event => {
	const {reason} = event;
	const isFull = reason.name === "QuotaExceededError";
	if (reason.code === "unauthenticated") handleRevocation(reason.isAccountDeleted);
	else if (isFull) showToast("This browser's storage is full.");
	else if (reason.name !== "AbortError") showToast(reason.message);
	// Any other error is a defect, which the console must show.
	if (isFull || reason.name === "AbortError" || reason instanceof ApiError) event.preventDefault();
});

sendRevocations();
watchDeletions();
eraseOrphanedFiles();
if (credentials) {
	sessionSignal.addEventListener("abort", showSignIn);
	addEventListener("hashchange", showScreen, {signal: sessionSignal});
	inboxChanged.addListener(showUnreadCount, sessionSignal);
	outboxChanged.addListener(showUnreadCount, sessionSignal);
	connectivityChanged.addListener(showConnectivity, sessionSignal);
	showScreen();
	showCodeReminder();
	showChanges();
	reportDeliveries();
	followEvents();
	notificationsLoaded.addListener(({unread_count}) => {
		getElement("notification-count").textContent = String(unread_count || "");
	}, sessionSignal);
	followNotifications();
	loadOlderConversations();
	refreshAccountId(credentials);
	resumeOutbox();
	preloadViews().then(registerServiceWorker);
} else {
	showSignIn();
	// Back leaves the form of a recovery.
	addEventListener("popstate", showSignIn);
	registerServiceWorker();
}

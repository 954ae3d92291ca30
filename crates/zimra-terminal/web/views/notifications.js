// Replies, mentions, follows, likes and reposts.

import {callApi, retryCall} from "../api.js";
import {createElement} from "../dom.js";
import {loadNotifications, notificationsLoaded} from "../notifications.js";
import {
	appendItems,
	renderAccountRow,
	renderHeader,
	renderList,
	renderScrollArea,
	renderText,
	renderTime,
} from "./components.js";

const ACTIONS = {
	reply: "replied to your post",
	mention: "mentioned you",
	follow: "followed you",
	like: "liked your post",
	repost: "reposted your post",
};

/** @type {View} */
export function renderNotifications(signal) {
	const list = renderList("No notifications yet.");
	/** @type {number | undefined} What was read before this screen opened. */
	let readSequence;
	let shownSequence = -1;
	/** @param {NotificationItem} item */
	const renderItem = ({sequence, kind, actor, actor_count, post_id, post, created_at}) => {
		const otherCount = actor_count - 1;
		const others = `and ${otherCount.toLocaleString()} other${otherCount > 1 ? "s" : ""} `;
		const href = post_id ? `#/post/${post_id}` : `#/profile/${actor.account_id}`;
		const action = createElement("small", {}, otherCount > 0 && others, ACTIONS[kind]);
		return createElement(
			"article",
			{id: `notification-${sequence}`, className: sequence > (readSequence ?? 0) ? "unread" : ""},
			renderAccountRow(actor, renderTime(created_at)),
			createElement("a", {href, className: "excerpt"}, action, post && renderText(post.text)),
		);
	};
	notificationsLoaded.addListener(page => {
		const sequence = page.last_sequence;
		readSequence ??= page.read_sequence;
		if (sequence !== shownSequence) {
			Object.assign(list, {ariaBusy: null}).replaceChildren();
			appendItems(list, "/notifications", renderItem, signal, page);
		}
		shownSequence = sequence;
		if (sequence > page.read_sequence && !document.hidden)
			retryCall(() => callApi("PUT", "/notifications/read", {sequence}), signal);
	}, signal);
	const loadIfVisible = () => document.hidden || loadNotifications();
	document.addEventListener("visibilitychange", loadIfVisible, {signal});
	loadNotifications();
	return [renderHeader("Notifications"), renderScrollArea(list)];
}

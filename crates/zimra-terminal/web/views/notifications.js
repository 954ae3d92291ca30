// Replies, mentions, follows, likes and reposts.

import {MAX_PAGE_ITEMS, callApi, getResource, retryCall, serializeCall} from "../api.js";
import {ElementCache, createElement, updateChildren} from "../dom.js";
import {loadNotifications, notificationsLoaded} from "../notifications.js";
import {describeFile} from "./attachments.js";
import {
	renderAccountRow,
	renderButton,
	renderHeader,
	renderList,
	renderScrollArea,
	renderText,
	renderTime,
} from "./components.js";

const PAGE_ITEM_COUNT = 20;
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
	/** @type {NotificationList} */
	let firstPage;
	let [oldestSequence, minCount] = [Infinity, 1];
	const elements = new ElementCache();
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
			createElement(
				"a",
				{href, className: "excerpt"},
				action,
				post && renderText(post.text || describeFile(post.attachments?.[0].content_type ?? "")),
			),
		);
	};
	// No event reports a removed item, so only those that the latest pages return are shown.
	const showItems = serializeCall(async () => {
		let [items, cursor] = [firstPage.items, firstPage.next_cursor];
		while (
			cursor &&
			(items.length < minCount || items[items.length - 1].sequence > oldestSequence)
		) {
			const limit = Math.max(list.children.length - items.length, PAGE_ITEM_COUNT);
			const query = `limit=${Math.min(limit, MAX_PAGE_ITEMS)}&cursor=${cursor}`;
			const page = await getResource(`/notifications?${query}`, signal);
			[items, cursor] = [[...items, ...page.items], page.next_cursor];
		}
		oldestSequence = items.at(-1)?.sequence ?? Infinity;
		const articles = items.map(item => {
			const state = [item.actor, item.post?.text];
			return elements.getElement(item.sequence, state, () => renderItem(item));
		});
		list.ariaBusy = null;
		updateChildren(list, [...articles, ...(cursor ? [moreButton] : [])]);
	}, signal);
	const moreButton = renderButton("Show more", "link more", () => {
		// The button is a child too.
		minCount = list.children.length;
		return showItems();
	});
	notificationsLoaded.addListener(page => {
		const sequence = page.last_sequence;
		readSequence ??= page.read_sequence;
		firstPage = page;
		showItems();
		if (sequence > page.read_sequence && !document.hidden)
			retryCall(() => callApi("PUT", "/notifications/read", {sequence}), signal);
	}, signal);
	const loadIfVisible = () => document.hidden || loadNotifications();
	document.addEventListener("visibilitychange", loadIfVisible, {signal});
	loadNotifications();
	return [renderHeader("Notifications"), renderScrollArea(list)];
}

// The switch that subscribes this browser to pushes.

import {callApi, generateKey, loadResource, retryCall} from "../api.js";
import {createElement, showToast} from "../dom.js";
import {credentials} from "../session.js";

/**
 * It stays hidden unless both the browser and the cluster have pushes.
 * @param {AbortSignal} signal
 */
export function renderPushSwitch(signal) {
	const input = createElement("input", {type: "checkbox"});
	const label = createElement("label", "switch", input, "Notify me while Zimra is closed");
	const container = createElement("div", {hidden: true}, label);
	if (!navigator.serviceWorker || !("PushManager" in window)) return container;
	loadResource("/push", signal).then(({application_server_key, endpoint}) => {
		container.hidden = !application_server_key;
		input.checked = Boolean(endpoint);
		if (endpoint) storeRenewal(application_server_key);
		input.onchange = async () => {
			const isEnabled = input.checked;
			Object.assign(input, {checked: !isEnabled, disabled: true});
			try {
				input.checked = await changeSubscription(isEnabled ? application_server_key : null);
			} finally {
				input.disabled = false;
			}
		};
	});
	return container;
}

/**
 * Returns whether the browser is subscribed afterwards.
 * @param {string | null} applicationServerKey `null` unsubscribes.
 */
async function changeSubscription(applicationServerKey) {
	if (applicationServerKey && (await Notification.requestPermission()) !== "granted") {
		showToast("This browser does not allow notifications from Zimra.");
		return false;
	}
	const {pushManager} = await navigator.serviceWorker.ready;
	// An earlier subscription may be that of another account.
	await (await pushManager.getSubscription())?.unsubscribe();
	const subscription = applicationServerKey
		? await pushManager.subscribe({userVisibleOnly: true, applicationServerKey}).catch(() => {
				showToast("This browser could not reach its push service.");
			})
		: undefined;
	const [method, key] = [subscription ? "PUT" : "DELETE", generateKey()];
	await retryCall(() => callApi(method, "/push", subscription?.toJSON(), {key}));
	await storeRenewal(subscription ? applicationServerKey : null);
	return Boolean(subscription);
}

/**
 * Lets the service worker, which cannot read `localStorage`, renew the subscription.
 * @param {string | null} applicationServerKey `null` ends that.
 */
async function storeRenewal(applicationServerKey) {
	const cache = await caches.open("zimra.push");
	const renewal = applicationServerKey && {token: credentials?.token, applicationServerKey};
	await cache.put("/push", Response.json(renewal));
}

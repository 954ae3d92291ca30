// Regenerates web-client.png and map.png in docs/images: `node screenshot.js`. It needs the Noto fonts.

import { join } from "node:path";
import { test } from "node:test";

import { openPage, startBrowser, startCluster } from "./harness.js";

const IMAGE_DIRECTORY = join(import.meta.dirname, "../../docs/images");
const VIEWPORT = { width: 380, height: 740 };
const USERS = {
  amara: { name: "Amara Okafor", latitude: 6.52, longitude: 3.38 },
  rafi: { name: "Rafi Hasan", latitude: 23.81, longitude: 90.41 },
  selam: { name: "Selam Tesfaye", latitude: 9.03, longitude: 38.74 },
};
const POSTS = [
  ["selam", "ሰላም! The coffee harvest starts next week."],
  ["amara", "The clinic's dish is up, and it found a satellite at once."],
  ["rafi", "শুভ সকাল! The ferry is running again, on the hour until sunset."],
];
const MESSAGES = [
  ["amara", "The panels cleared customs this morning 🎉"],
  ["selam", "All forty? Then we can start on the school roof."],
  ["amara", "All forty, and the inverters too."],
  ["rafi", "I will send the wiring plan tonight."],
  ["selam", "Thank you both. Same time tomorrow?"],
  ["amara", "See you then."],
];

test("map", async (context) => {
  const browser = await startBrowser(context);
  const { mapUrl } = await startCluster(context, ["--demo"]);
  const options = { viewport: { width: 1440, height: 820 }, deviceScaleFactor: 1.5 };
  const page = await openPage(browser, mapUrl, [], options);
  await page.getByText("changed satellites 5 times").waitFor({ timeout: 90_000 });
  await page.waitForTimeout(2000);
  await page.screenshot({ path: join(IMAGE_DIRECTORY, "map.png") });
});

test("web client", async (context) => {
  const browser = await startBrowser(context);
  const { url } = await startCluster(context);
  const credentials = await createSampleData(url);
  const images = [];
  for (const [colorScheme, tabNames, expectedText] of [
    ["light", [], POSTS[0][1]],
    ["dark", ["Chats", "Solar co-op"], "Rafi Hasan"],
    ["light", ["People", "Selam"], POSTS[0][1]],
  ]) {
    const localStorage = [{ name: "zimra.credentials", value: JSON.stringify(credentials) }];
    const storageState = { cookies: [], origins: [{ origin: url, localStorage }] };
    const options = { viewport: VIEWPORT, deviceScaleFactor: 1.5, colorScheme, storageState };
    const page = await openPage(browser, url, [], options);
    for (const name of tabNames) await page.getByRole("link", { name }).click();
    await page.getByText(expectedText).waitFor();
    images.push(
      `<img src="data:image/png;base64,${(await page.screenshot()).toString("base64")}">`,
    );
  }
  const page = await browser.newPage({ deviceScaleFactor: 1.5 });
  await page.setContent(`<!doctype html><style>
    body { display: inline-flex; gap: 28px; margin: 0; padding: 28px; background: #dfe2f5 }
    img { width: ${VIEWPORT.width}px; border-radius: 22px; box-shadow: 0 4px 14px #1b1f4b33 }
  </style>${images.join("")}`);
  await page.locator("body").screenshot({ path: join(IMAGE_DIRECTORY, "web-client.png") });
});

/** Returns the credentials of `amara`. */
async function createSampleData(url) {
  const sessions = {};
  const callApi = async (handle, method, path, body) => {
    const headers = {
      Authorization: `Bearer ${sessions[handle]?.token}`,
      "Idempotency-Key": crypto.randomUUID(),
    };
    const response = await fetch(`${url}/v1${path}`, {
      method,
      headers,
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(await response.text());
    return response.status === 204 ? null : response.json();
  };
  for (const [handle, { name, ...home }] of Object.entries(USERS)) {
    sessions[handle] = await callApi(handle, "POST", "/accounts", {
      handle,
      password: "correct horse",
      ...home,
    });
    await callApi(handle, "PATCH", "/accounts/me", { display_name: name });
  }
  for (const [handle, text] of POSTS) await callApi(handle, "POST", "/posts", { text });
  const member_ids = [sessions.rafi.account_id, sessions.selam.account_id];
  for (const id of member_ids) await callApi("amara", "PUT", `/following/${id}`);
  const group = await callApi("amara", "POST", "/conversations", {
    member_ids,
    title: "Solar co-op",
  });
  for (const [handle, text] of MESSAGES) {
    await callApi(handle, "POST", `/conversations/${group.conversation_id}/messages`, { text });
  }
  return sessions.amara;
}

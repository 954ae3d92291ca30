// What the first screen waits for, and how the other screens load.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickLink, openTab } from "./actions.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";

const LATER_VIEWS = /\/views\/(chats?|group|people|profile|settings|thread)\.js$/;

test("loading", async (suite) => {
  const { violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);

  await suite.test(
    "the feed needs no other view, and a failed one loads later",
    async (context) => {
      const amara = await signUp("amara");
      await amara.callApi("POST", "/posts", { text: "first screen" });
      const page = await openScreen(context, amara, "feed");
      await page.route(LATER_VIEWS, (route) => route.abort());
      await Promise.all([page.waitForEvent("requestfailed"), page.reload()]);
      await page.getByText("first screen").waitFor();
      await page.locator("textarea").fill("draft");
      await clickLink(page.getByRole("navigation"), "Chats");
      await page.unroute(LATER_VIEWS);
      await page.getByRole("heading", { name: "Chats" }).waitFor();
      await openTab(page, "Feed");
      assert.equal(await page.locator("textarea").inputValue(), "draft");
    },
  );

  await suite.test("screens that were never shown open offline", async (context) => {
    const page = await openScreen(context, await signUp("amara"), "feed");
    // The page registers its service worker once all views are loaded.
    await page.addInitScript(
      "navigator.serviceWorker.register = async () => (self.isLoaded = true)",
    );
    await page.reload();
    await page.waitForFunction(() => globalThis.isLoaded);
    await page.context().setOffline(true);
    for (const name of ["Chats", "People", "Profile"]) await openTab(page, name);
  });

  assert.deepEqual(violations, []);
});

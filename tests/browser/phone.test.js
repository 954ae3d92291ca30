// On a small touch screen, every control fits and can work, and every message is true.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  PHOTO_PATH,
  chooseFile,
  clickAndAnswer,
  clickButton,
  clickLink,
  openTab,
} from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

const SMALL_PHONE = { viewport: { width: 320, height: 640 }, hasTouch: true, isMobile: true };
const MIN_CONTROL_HEIGHT_PX = 32;

/** Returns the labels of the controls that are too low, cut off, or beyond the screen's width. */
function listUnusableControls(page) {
  return page.locator(":is(main button, main .link, nav a):visible").evaluateAll(
    (controls, [minHeightPx, widthPx]) =>
      controls
        .filter((it) => {
          const { height, left, right } = it.getBoundingClientRect();
          return (
            height < minHeightPx || left < 0 || right > widthPx || it.scrollWidth > it.offsetWidth
          );
        })
        .map((it) => it.textContent),
    [MIN_CONTROL_HEIGHT_PX, SMALL_PHONE.viewport.width],
  );
}

test("phone", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, SMALL_PHONE);
  const showScreen = (page, screen) => page.evaluate(`location.hash = "#/${screen}"`);

  await suite.test("controls fit, also with large text", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "Notes");
    await amara.sendMessage(chatId, "Hello");
    const page = await openScreen(context, amara, "profile/me");
    await chooseFile(page, PHOTO_PATH);
    for (const fontSize of ["16px", "24px"]) {
      await page.locator("html").evaluate((it, size) => (it.style.fontSize = size), fontSize);
      for (const [screen, name] of [
        ["profile/me", "Remove photo"],
        [`chat/${chatId}`, "Edit"],
      ]) {
        await showScreen(page, screen);
        await page.getByRole("button", { name }).waitFor();
        await saveScreenshot(page, `phone-${name}-${fontSize}`);
        assert.deepEqual(await listUnusableControls(page), []);
      }
    }
  });

  await suite.test("Enter starts a line, and a photo is enlarged and named", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const page = await openScreen(context, amara, "feed");
    await page.locator("textarea").pressSequentially("a\nb");
    assert.equal(await page.locator("textarea").inputValue(), "a\nb");
    await page.locator("textarea").fill("");
    const buffer = await page.screenshot({ clip: { x: 0, y: 0, width: 40, height: 640 } });
    await chooseFile(page, { name: "tall.png", mimeType: "image/png", buffer });
    await clickButton(page, "Post");
    const image = page.locator("article img[src]");
    assert.ok((await image.boundingBox()).width > 150);
    await page.getByText("This is the end of your feed.").waitFor();
    await saveScreenshot(page, "phone-tall-photo");
    await image.tap();
    assert.equal((await page.locator("dialog img").boundingBox()).width, 320);
    await saveScreenshot(page, "phone-enlarged");
    await clickButton(page, "Close");
    const [{ post_id }] = (await amara.callApi("GET", "/accounts/me/posts")).items;
    await rafi.callApi("PUT", `/posts/${post_id}/like`);
    await amara.createPost("more", post_id);
    await page.locator(".reference").getByText("Photo or file").waitFor();
    await openTab(page, "Notifications");
    await page.locator(".excerpt").getByText("Photo").waitFor();
  });

  await suite.test("a chat that takes no record offers none", async (context) => {
    const [amara, rafi, lena] = [await signUp("amara"), await signUp("rafi"), await signUp("lena")];
    const chatIds = [
      await lena.createConversation([amara], "Market"),
      await amara.createConversation([rafi]),
      await amara.createConversation([lena]),
    ];
    for (const id of chatIds) await amara.sendMessage(id, "Hello");
    const page = await openScreen(context, amara, "chats");
    for (const [index, [notice, closeChat]] of [
      [
        "no longer a member",
        () => lena.callApi("DELETE", `/conversations/${chatIds[0]}/members/${amara.id}`),
      ],
      ["You have blocked", () => amara.callApi("PUT", `/blocks/${rafi.id}`)],
      ["is not available", () => lena.callApi("DELETE", "/accounts/me", { password: PASSWORD })],
    ].entries()) {
      await closeChat();
      await showScreen(page, `chat/${chatIds[index]}`);
      await page.getByText(notice).waitFor();
      await page.getByRole("log").getByText("Hello").waitFor();
      assert.deepEqual(await page.getByRole("button").allTextContents(), ["Delete"]);
    }
  });

  await suite.test("the Title field follows a rename after an own one", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "First");
    const page = await openScreen(context, amara, `members/${chatId}`);
    await page.getByLabel("Title").fill("Second");
    await clickButton(page, "Rename");
    await page.getByText("The group is renamed.").waitFor();
    await amara.callApi("PATCH", `/conversations/${chatId}`, { title: "Third" });
    await waitUntil(
      "it has the title",
      async () => (await page.getByLabel("Title").inputValue()) === "Third",
    );
  });

  await suite.test("screens keep their content without a terminal", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    await amara.createPost("stored post");
    await amara.createConversation([], "Notes");
    const page = await openScreen(context, amara, "chats", terminal.url);
    await page.getByText("Notes").waitFor();
    await openTab(page, "Feed");
    await page.getByText("stored post").waitFor();
    await page.waitForFunction(() => navigator.serviceWorker.controller);
    await terminal.stopProcess();
    await clickLink(page, "Replies");
    await clickLink(page, "Back");
    await clickAndAnswer(page, page, "Repost", "accept");
    await page.locator(".pending").getByText("Repost").waitFor();
    await page.reload();
    await openTab(page, "Chats");
    await saveScreenshot(page, "phone-offline-chats");
    await clickLink(page, "Notes");
    await page.getByRole("heading", { name: "Notes" }).waitFor();
  });

  await suite.test("forms can be left, and say what has happened", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("chidi")];
    const page = await openScreen(context, amara, "people");
    await page.getByLabel("Handle").fill("ch");
    await page.locator('[data-empty-text^="Type at least three"]').waitFor();
    await page.getByLabel("Handle").fill("chi");
    await Promise.all([page.waitForResponse(/lookup/), clickButton(page, "Find")]);
    await clickLink(page, `@${rafi.handle}`);
    assert.doesNotMatch(await page.locator("#toast").textContent(), /Nobody has/);
    await clickButton(page, "Report");
    await clickButton(page, "Cancel");
    const report = { account_id: rafi.id, reason: "spam" };
    await waitUntil(
      "the limit is reached",
      async () => (await amara.sendRequest("POST", "/reports", report)).status === 429,
    );
    await clickButton(page, "Report");
    await clickButton(page, "Send report");
    await page.getByText(/Try again in \d\d minutes/).waitFor();
    await saveScreenshot(page, "phone-report-limit");
    await openTab(page, "Profile");
    await page.getByLabel("Bio").fill("Hello");
    await clickButton(page, "Save");
    await page.getByText("Your profile is saved.").waitFor();
    await clickAndAnswer(page, page, "Sign out", "accept");
    await clickButton(page, "Recover an account");
    await page.getByLabel("Recovery code").waitFor();
    await page.evaluate("history.back()");
    await page.getByRole("button", { name: "Sign in" }).waitFor();
  });

  await suite.test("the map's chart has its title above its legend", async (context) => {
    const page = await openScreen(context, await signUp("amara"), "feed");
    await page.goto(cluster.mapUrl);
    const title = page.locator("#chart-title");
    await title.scrollIntoViewIfNeeded();
    const { y, height } = await title.boundingBox();
    await saveScreenshot(page, "phone-chart");
    assert.ok(y + height <= (await page.locator("section .legend").boundingBox()).y + 1);
  });

  assert.deepEqual(violations, []);
});

// Edits, reactions, likes and settings wait in the outbox, and screens show what the server has.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  clickAndAnswer,
  clickButton,
  clickLink,
  goOffline,
  openTab,
  submitText,
} from "./actions.js";
import { startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

test("changes", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite);
  const openOwnMessage = async (context, user) => {
    const chatId = await user.createConversation([], "Notes");
    await user.sendMessage(chatId, "original");
    const page = await openScreen(context, user, `chat/${chatId}`);
    await page.getByText("original").waitFor();
    const listRecords = async () =>
      (await user.callApi("GET", `/conversations/${chatId}/messages`)).items;
    return { chatId, page, listRecords };
  };
  const editMessage = async (page, text) => {
    await clickButton(page, "Edit");
    await submitText(page, text);
  };
  const listOwnPosts = async (user) => (await user.callApi("GET", "/accounts/me/posts")).items;

  await suite.test("a later edit does not overtake an earlier one", async (context) => {
    const { page, listRecords } = await openOwnMessage(context, await signUp("amara"));
    let failureCount = 0;
    await page.route("**/messages/1", (route) => {
      if (route.request().postDataJSON().text !== "first") return route.continue();
      failureCount += 1;
      return route.abort();
    });
    for (const text of ["first", "second"]) await editMessage(page, text);
    const earlierCount = failureCount;
    await waitUntil("the first edit is repeated", () => failureCount > earlierCount + 1);
    await page.unrouteAll({ behavior: "wait" });
    await waitUntil("both are stored", async () => (await listRecords()).length === 3);
    assert.equal((await listRecords())[0].edit.text, "second");
  });

  await suite.test("changes survive a reload without a terminal", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const [postId, chatId] = [
      await amara.createPost("post"),
      await amara.createConversation([], "Notes"),
    ];
    await amara.sendMessage(chatId, "original");
    const page = await openScreen(context, amara, "feed", terminal.url);
    await page.locator(`#post-${postId}`).waitFor();
    await page.waitForFunction(() => navigator.serviceWorker.controller);
    const chatTab = await page.context().newPage();
    await chatTab.goto(`${terminal.url}/#/chat/${chatId}`);
    await chatTab.getByRole("heading", { name: "Notes" }).waitFor();
    await chatTab.getByText("original").waitFor();
    await terminal.stopProcess();
    await clickButton(page, "Like");
    await editMessage(chatTab, "edited text");
    await clickButton(chatTab, "React");
    await clickButton(chatTab, "👍");
    await chatTab.close();
    await page.reload();
    await cluster.startTerminal(new URL(terminal.url).port);
    await waitUntil("all three are stored", async () => {
      const [{ edit, reactions }] = (
        await amara.callApi("GET", `/conversations/${chatId}/messages`)
      ).items;
      const [like] = (await amara.callApi("GET", "/likes")).items;
      return edit?.text === "edited text" && reactions?.[0].emoji === "👍" && like?.liked;
    });
  });

  await suite.test("a setting is saved after its screen has closed", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "settings");
    const select = page.locator("select:enabled");
    await select.waitFor();
    await goOffline(page);
    await select.selectOption("following");
    await clickLink(page, "Back");
    await page.getByText("Not saved yet: Privacy setting").waitFor();
    await clickLink(page, "Feed");
    await page.context().setOffline(false);
    await page.getByText("Not saved yet").waitFor({ state: "detached" });
    const settings = await amara.callApi("GET", "/accounts/me/settings");
    assert.equal(settings.conversations_from, "following");
  });

  await suite.test("a refused edit keeps its text on every screen", async (context) => {
    const amara = await signUp("amara");
    const { chatId, page } = await openOwnMessage(context, amara);
    await goOffline(page);
    await editMessage(page, "too late");
    await page.locator("#message-1", { hasText: "too late" }).getByText("Sending…").waitFor();
    await clickLink(page, "Back");
    await amara.callApi("DELETE", `/conversations/${chatId}/messages/1`);
    await page.context().setOffline(false);
    const refusal = page.locator(".refusal", { hasText: "too late" });
    await refusal.getByText("no longer available").waitFor();
    await page.reload();
    await refusal.waitFor();
    await saveScreenshot(page, "refused-edit");
    await clickButton(refusal, "Discard");
    await refusal.waitFor({ state: "detached" });
  });

  await suite.test("Repost shows its state, and a second click undoes it", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const postId = await amara.createPost("post");
    const page = await openScreen(context, rafi, `post/${postId}`);
    const findButton = (name, pressed) =>
      page.getByRole("button", { name, pressed, exact: true, disabled: false });
    page.on("dialog", (dialog) => dialog.accept());
    await findButton("Repost").click();
    await findButton("Repost 1", true).waitFor();
    await page.reload();
    await findButton("Repost 1", true).waitFor();
    assert.equal((await listOwnPosts(rafi)).length, 1);
    await findButton("Repost 1", true).click();
    await waitUntil("the repost is deleted", async () => !(await listOwnPosts(rafi)).length);
    await findButton("Repost", false).waitFor();
    await rafi.callApi("POST", "/posts", { text: "", repost_of: postId });
    await findButton("Repost 1", true).waitFor();
  });

  await suite.test("a thread shows the like of another device once", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("post");
    const page = await openScreen(context, amara, "people");
    await Promise.all([
      page.waitForResponse(/\/likes/),
      page.evaluate(`location.hash = "#/post/${postId}"`),
    ]);
    await amara.callApi("PUT", `/posts/${postId}/like`);
    await page.getByRole("button", { name: "Like 1", pressed: true }).click();
    await page.getByRole("button", { name: "Like", pressed: false, exact: true }).waitFor();
  });

  await suite.test("the count has an own like that the feed's counts lack", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const postId = await amara.createPost("post");
    await rafi.callApi("PUT", `/posts/${postId}/like`);
    const getPost = () => amara.callApi("GET", `/posts/${postId}`);
    await waitUntil("the first like is counted", async () => (await getPost()).counts?.like_count);
    const json = { ...(await amara.callApi("GET", "/feed")), items: [await getPost()] };
    const page = await openScreen(context, amara, "people");
    await amara.callApi("PUT", `/posts/${postId}/like`);
    await page.route(/\/v1\/(feed\?limit|posts\?ids)/, (route) => route.fulfill({ json }));
    await openTab(page, "Feed");
    await page.getByRole("button", { name: "Like 2", pressed: true }).waitFor();
  });

  await suite.test("the badge and the list drop a deleted mention", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const page = await openScreen(context, amara, "feed");
    await page.clock.install();
    await page.reload();
    for (const locator of [page.locator("#notification-count"), page.getByText("mentioned you")]) {
      const postId = await rafi.createPost(`Hello @${amara.handle}`);
      await locator.waitFor();
      await rafi.callApi("DELETE", `/posts/${postId}`);
      await waitUntil(`${locator} is hidden`, async () => {
        await page.clock.runFor(5000);
        return locator.isHidden();
      });
      await openTab(page, "Notifications");
    }
  });

  await suite.test("a new notification keeps the list and its position", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const postId = await amara.createPost("question");
    for (let index = 0; index < 45; index += 1) await rafi.createPost(`reply ${index}`, postId);
    await waitUntil(
      "all are notified",
      async () => (await amara.callApi("GET", "/notifications")).last_sequence === 45,
    );
    const page = await openScreen(context, amara, "notifications");
    await clickButton(page, "Show more");
    const item = page.locator("#notification-8");
    await item.scrollIntoViewIfNeeded();
    const { y } = await item.boundingBox();
    await rafi.createPost("newest reply", postId);
    await page.getByText("newest reply").waitFor();
    assert.equal(await item.count(), 1);
    assert.ok(Math.abs((await item.boundingBox()).y - y) < 2);
  });

  await suite.test("a block removes the profile's posts and actions", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await rafi.createPost("unwelcome");
    const page = await openScreen(context, amara, `profile/${rafi.id}`);
    await page.getByText("unwelcome").waitFor();
    await clickButton(page, "Block");
    const checkPage = async (it, notice, expectedButtons) => {
      await it.locator(`.list:empty:not([aria-busy])[data-empty-text^="${notice}"]`).waitFor();
      await it.getByRole("button", { name: "Follow" }).waitFor({ state: "detached" });
      assert.deepEqual(await it.getByRole("button").allTextContents(), expectedButtons);
    };
    await checkPage(page, "You have blocked", ["Unblock", "Report"]);
    await page.reload();
    await checkPage(page, "You have blocked", ["Unblock", "Report"]);
    const blockedPage = await openScreen(context, rafi, `profile/${amara.id}`);
    await blockedPage.getByText(`@${amara.handle}`).waitFor();
    await checkPage(blockedPage, "These posts are not", ["Block", "Report"]);
    await clickButton(page, "Unblock");
    await page.getByText("unwelcome").waitFor();
    await page.getByRole("button", { name: "Follow" }).waitFor();
  });

  await suite.test("a chat opens with its messages after 50 reactions", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "Notes");
    await amara.sendMessage(chatId, "popular");
    for (let index = 0; index < 50; index += 1) {
      const emoji = index % 2 ? "👍" : "🙏";
      await amara.callApi("PUT", `/conversations/${chatId}/messages/1/reaction`, { emoji });
    }
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await page.locator(".bubble", { hasText: "popular" }).getByText("👍 1").waitFor();
  });

  await suite.test("a deletion waits for the connection", async (context) => {
    const amara = await signUp("amara");
    await amara.createPost("regretted");
    const page = await openScreen(context, amara, "feed");
    await page.getByText("regretted").waitFor();
    await goOffline(page);
    await clickAndAnswer(page, page, "Delete", "accept");
    await page.context().setOffline(false);
    await page.getByText("regretted").waitFor({ state: "detached" });
    assert.deepEqual(await listOwnPosts(amara), []);
  });

  assert.deepEqual(violations, []);
});

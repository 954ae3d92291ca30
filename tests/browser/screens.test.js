// The web client's controls, and what its screens do when data, tabs, clocks or the terminal change.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  clickAndAnswer,
  clickButton,
  clickLink,
  openTab,
  readMessages,
  signIn,
  submitText,
} from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { PHONE, startFixture } from "./fixture.js";
import { openPage, saveScreenshot, waitUntil } from "./harness.js";

test("screens", async (suite) => {
  const { browser, cluster, violations, signUp, openScreen } = await startFixture(suite);

  await suite.test("a user changes the password and lifts a block", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await amara.callApi("PUT", `/blocks/${rafi.id}`);
    const page = await openScreen(context, amara, "profile/me");
    await clickLink(page, "Settings");
    for (const [password, expected] of [
      ["incorrect horse", "The current password is wrong."],
      [PASSWORD, "Your password is changed"],
    ]) {
      await page.getByLabel("Current password").fill(password);
      await page.getByLabel("New password").fill("battery staple");
      await clickButton(page, "Change password");
      await page.getByRole("alert").getByText(expected).waitFor();
    }
    await amara.callApi("POST", "/sessions", { handle: amara.handle, password: "battery staple" });
    await page.getByText(`@${rafi.handle}`).waitFor();
    await saveScreenshot(page, "settings");
    await clickButton(page, "Unblock");
    await page.getByText(`@${rafi.handle}`).waitFor({ state: "detached" });
    assert.deepEqual((await amara.callApi("GET", "/blocks")).items, []);
  });

  await suite.test(
    "an admin renames a group, makes an admin, removes and leaves",
    async (context) => {
      const [amara, rafi, selam] = await Promise.all(["amara", "rafi", "selam"].map(signUp));
      const groupId = await amara.createConversation([rafi, selam], "Market");
      await selam.sendMessage(groupId, "See you there");
      const page = await openScreen(context, amara, `members/${groupId}`);
      const removedPage = await openScreen(context, selam, `chat/${groupId}`);
      const getRow = ({ handle }) => page.locator(".row", { hasText: `@${handle}` });
      await page.getByLabel("Title").fill("Market day");
      await clickButton(page, "Rename");
      await removedPage.getByRole("heading", { name: "Market day" }).waitFor();
      await clickButton(getRow(rafi), "Make admin");
      await getRow(rafi).getByText("Admin", { exact: true }).waitFor();
      await saveScreenshot(page, "members");

      await clickAndAnswer(page, getRow(rafi), "Remove", "dismiss");
      await clickAndAnswer(page, page, "Leave", "dismiss");
      await clickAndAnswer(page, getRow(selam), "Remove", "accept");
      await removedPage.getByText(/Amara\d+\W removed you$/).waitFor();
      await removedPage.locator("textarea").waitFor({ state: "hidden" });
      assert.equal((await amara.callApi("GET", `/conversations/${groupId}`)).members.length, 2);
      await clickAndAnswer(page, page, "Leave", "accept");

      const remainingPage = await openScreen(context, rafi, `chat/${groupId}`);
      await remainingPage.getByText(/Amara\d+\W left$/).waitFor();
      await remainingPage
        .locator(".bubble .name")
        .getByText(/^Selam\d+$/)
        .waitFor();
      await submitText(remainingPage, "Only me now");
      await remainingPage.getByRole("log").getByText("Only me now").waitFor();
      await saveScreenshot(remainingPage, "former-members");
    },
  );

  await suite.test("a deleted message is gone for both, and is not unread", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    const peerPage = await openScreen(context, rafi, "chats");
    for (const text of ["first", "second"]) await amara.sendMessage(chatId, text);
    await peerPage.locator(".row .badge").getByText("2").waitFor();
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await clickAndAnswer(page, page.locator(".bubble", { hasText: "first" }), "Delete", "accept");
    await page.getByText("Message deleted").waitFor();
    await peerPage.locator(".row .badge").getByText("1").waitFor();
    assert.deepEqual(await rafi.listMessageTexts(chatId), [null, "second"]);
  });

  await suite.test("an open feed drops deleted and blocked posts", async (context) => {
    const [amara, rafi, selam] = await Promise.all(["amara", "rafi", "selam"].map(signUp));
    await amara.createPost("own post");
    const postId = await rafi.createPost("deleted post");
    await selam.createPost("blocked post");
    for (const { id } of [rafi, selam]) await amara.callApi("PUT", `/following/${id}`);
    const page = await openScreen(context, amara, "feed");
    const texts = page.locator("article .text");
    await texts.nth(2).waitFor();
    await rafi.callApi("DELETE", `/posts/${postId}`);
    await amara.callApi("PUT", `/blocks/${selam.id}`);
    await texts.nth(1).waitFor({ state: "detached" });
    assert.deepEqual(await texts.allTextContents(), ["own post"]);
  });

  await suite.test("a user deletes the account, and a peer sees that", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    await amara.sendMessage(chatId, "Goodbye");
    const peerPage = await openScreen(context, rafi, `chat/${chatId}`);
    await readMessages(peerPage, 1);
    const page = await openScreen(context, amara, "settings");
    await page.getByLabel("Your password").fill("incorrect horse");
    await clickAndAnswer(page, page, "Delete account", "accept");
    await page.getByText("The password is wrong.").waitFor();
    await saveScreenshot(page, "delete-account");
    await page.getByLabel("Your password").fill(PASSWORD);
    await clickAndAnswer(page, page, "Delete account", "accept");
    await page.getByRole("button", { name: "Sign in" }).waitFor();
    await peerPage.getByText("Message deleted").waitFor();
    await peerPage.getByRole("heading", { name: "Unavailable account" }).waitFor();
    await saveScreenshot(peerPage, "deleted-peer");
    await peerPage.goto(`${cluster.url}/#/profile/${amara.id}`);
    await peerPage.locator('[data-empty-text="This account is not available."]').waitFor();
  });

  await suite.test("a thread follows its replies and its deletion", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const postId = await rafi.createPost("question");
    const page = await openScreen(context, amara, `post/${postId}`);
    await submitText(page, "own reply");
    const replyId = await rafi.createPost("other reply", postId);
    await page.getByText("other reply").waitFor();
    await saveScreenshot(page, "thread");
    await rafi.callApi("DELETE", `/posts/${replyId}`);
    await page.getByText("other reply").waitFor({ state: "detached" });
    assert.deepEqual(await page.locator(".text").allTextContents(), ["question", "own reply"]);
    await rafi.callApi("DELETE", `/posts/${postId}`);
    await page.getByText("question").waitFor({ state: "detached" });
    assert.ok(await page.locator("textarea").isHidden());
    await saveScreenshot(page, "deleted-post");
  });

  await suite.test("the badge counts an unread chat beyond the first page", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await rafi.sendMessage(await rafi.createConversation([amara]), "unread");
    await waitUntil("the message is listed", async () => {
      return (await amara.callApi("GET", "/conversations")).items[0]?.unread_count;
    });
    for (let index = 0; index < 25; index += 1) {
      await amara.sendMessage(await amara.createConversation([], `group ${index}`), "read");
    }
    const page = await openScreen(context, amara, "chats");
    await page.locator("#unread-count").getByText("1").waitFor();
    await clickButton(page, "Show more");
    await page.getByText("unread", { exact: true }).waitFor();
  });

  await suite.test("another tab sends a closed tab's messages, in order", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "notes");
    const otherTab = await openScreen(context, amara, "feed");
    await otherTab.getByRole("heading", { name: "Feed" }).waitFor();
    const texts = ["first", "second", "third"];
    await otherTab.context().route("**/messages", (route) => route.abort());
    for (const [index, text] of texts.entries()) {
      const tab = await otherTab.context().newPage();
      await tab.goto(`${cluster.url}/#/chat/${chatId}`);
      await tab.evaluate(`Date.now = () => ${Date.now() - index * 3600e3}`);
      await submitText(tab, text);
      await tab.locator(".pending").getByText(text).waitFor();
      await tab.close();
    }
    await otherTab.context().unroute("**/messages");
    await waitUntil("all are sent", async () => (await amara.listMessageTexts(chatId)).length >= 3);
    assert.deepEqual(await amara.listMessageTexts(chatId), texts);
  });

  await suite.test("a refused message says why, and can be retried", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    await rafi.callApi("PUT", `/blocks/${amara.id}`);
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await submitText(page, "Hello");
    await page.getByText("One of you has blocked the other").waitFor();
    await saveScreenshot(page, "refused");
    await rafi.callApi("DELETE", `/blocks/${amara.id}`);
    await clickButton(page, "Retry");
    assert.deepEqual(await readMessages(page, 1), ["Hello"]);
  });

  await suite.test("the app reloads and takes a post without a terminal", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const page = await openScreen(context, amara, "feed", terminal.url);
    await page.waitForFunction(() => navigator.serviceWorker.controller);
    await terminal.stopProcess();
    await page.reload();
    await page.getByText("Offline").waitFor();
    await submitText(page, "written offline");
    await saveScreenshot(page, "offline-reload");
    await cluster.startTerminal(new URL(terminal.url).port);
    await page.locator("article:not(.pending)").getByText("written offline").waitFor();
    await page.getByText("Offline.").waitFor({ state: "hidden" });
  });

  await suite.test("Back keeps the draft and the scroll position", async (context) => {
    const amara = await signUp("amara");
    for (let index = 0; index < 45; index += 1) await amara.createPost(`post ${index}`);
    const page = await openScreen(context, amara, "feed");
    await page.locator("textarea").fill("a draft");
    await clickButton(page, "Show more");
    const post = page
      .locator("article")
      .filter({ has: page.getByText("post 12", { exact: true }) });
    for (const goBack of [() => clickLink(page, "Back"), () => page.goBack()]) {
      await post.scrollIntoViewIfNeeded();
      const { y } = await post.boundingBox();
      await clickLink(post, "Replies");
      await page.getByRole("heading", { name: "Replies" }).waitFor();
      await amara.createPost("a newer post");
      await goBack();
      await page.getByRole("heading", { name: "Feed" }).waitFor();
      await waitUntil("the post is where it was", async () => {
        return Math.abs((await post.boundingBox()).y - y) < 2;
      });
      assert.equal(await page.locator("textarea").inputValue(), "a draft");
    }
  });

  await suite.test("errors are in the user's terms", async (context) => {
    const page = await openPage(browser, cluster.url, violations, PHONE);
    context.after(() => page.context().close());
    const { handle } = await signUp("amara");
    for (const [name, password, button, expected] of [
      ["a b", PASSWORD, "Create account", "A handle has 3 to 30 letters"],
      ["new_handle", "short", "Create account", "A password needs at least 8 characters"],
      [handle, "battery staple", "Create account", "That handle is taken."],
      [handle, "battery staple", "Sign in", "The handle or password is wrong."],
    ]) {
      await signIn(page, name, button, password);
      await page.getByRole("alert").getByText(expected).waitFor();
    }
    await signIn(page, handle, "Sign in");
    await openTab(page, "Profile");
    await page.getByLabel("Name").fill("\u200b");
    await clickButton(page, "Save");
    await page.getByText("A name must be one short line of visible text.").waitFor();
    await saveScreenshot(page, "own-profile");
  });

  await suite.test("Sign out works at once while the terminal hangs", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const page = await openScreen(context, amara, "profile/me", terminal.url);
    await page.getByText(`@${amara.handle}`).waitFor();
    await page.waitForFunction(() => navigator.serviceWorker.controller);
    terminal.child.kill("SIGSTOP");
    await clickButton(page, "Sign out");
    // This is shorter than the timeout of the request.
    await page.getByRole("button", { name: "Sign in" }).waitFor({ timeout: 20_000 });
    assert.ok(
      !(await page.evaluate("JSON.stringify(localStorage)")).includes(amara.credentials.token),
    );
    terminal.child.kill("SIGCONT");
    await waitUntil("the token is revoked", async () => {
      return (await amara.sendRequest("GET", "/feed")).status === 401;
    });
  });

  await suite.test(
    "Back shows nothing of the previous user, and signs nobody out",
    async (context) => {
      const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
      const chatId = await amara.createConversation([], "notes");
      await amara.sendMessage(chatId, "a secret");
      const page = await openScreen(context, amara, `chat/${chatId}`);
      await readMessages(page, 1);
      // The service worker's activation would evict the page from the back/forward cache.
      await page.waitForFunction(() => navigator.serviceWorker.controller);
      // It runs after the client's own listeners, and before the restored page is painted.
      await page.evaluate(`addEventListener("pageshow", ({ persisted }) => {
      if (persisted) localStorage.restoredText = document.body.innerText;
    })`);
      await page.goto(`${cluster.url}/healthz`);
      const otherTab = await page.context().newPage();
      await otherTab.goto(`${cluster.url}/#/profile/me`);
      await clickButton(otherTab, "Sign out");
      await signIn(otherTab, rafi.handle, "Sign in");
      await openTab(otherTab, "Profile");
      await page.evaluate("history.back()");
      await otherTab.waitForFunction(() => globalThis.localStorage.restoredText !== undefined);
      assert.doesNotMatch(await otherTab.evaluate("localStorage.restoredText"), /a secret/);
      await openTab(page, "Profile");
      await page.getByText(`@${rafi.handle}`).waitFor();
    },
  );

  assert.deepEqual(violations, []);
});

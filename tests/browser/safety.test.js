// Account recovery, and protection from other accounts.

import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { clickAndAnswer, clickButton, clickLink, readMessages, signIn } from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

test("safety", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);

  await suite.test("a new user gets a code, which replaces the password", async (context) => {
    const page = await openScreen(context, { credentials: null }, "feed");
    await signIn(page, "forgetful", "Create account");
    await clickLink(page, "Get a recovery code");
    await page.getByLabel("Password").fill(PASSWORD);
    await clickButton(page, "Create code");
    const code = await page.locator("code").textContent();
    await page.locator("#code-banner").waitFor({ state: "hidden" });

    const otherPage = await openScreen(context, { credentials: null }, "feed");
    await clickButton(otherPage, "Recover an account");
    await otherPage.getByLabel("Recovery code").fill(code);
    await signIn(otherPage, "@Forgetful", "Set password", "battery staple");
    assert.notEqual(await otherPage.locator("code").textContent(), code);
    await clickButton(otherPage, "Continue");
    await otherPage.getByRole("navigation").waitFor();
    await page.getByRole("button", { name: "Sign in" }).waitFor();
  });

  await suite.test("each account that may lack a recovery code is reminded", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const body = { password: PASSWORD };
    const { recovery_code } = await amara.callApi("POST", "/accounts/me/recovery-codes", body);
    const page = await openScreen(context, rafi, "settings");
    const signOut = async () => {
      await page.evaluate(`location.hash = "#/profile/me"`);
      await clickButton(page, "Sign out");
    };
    await page.getByLabel("Current password").fill(PASSWORD);
    await page.getByLabel("New password").fill("battery staple");
    await clickButton(page, "Change password");
    await page.locator("#code-banner").waitFor();
    await signOut();
    await clickButton(page, "Recover an account");
    await page.getByLabel("Recovery code").fill(recovery_code);
    await signIn(page, amara.handle, "Set password", "battery staple");
    await page.locator("code").waitFor();
    await page.reload();
    for (const { handle } of [amara, rafi]) {
      await signIn(page, handle, "Sign in", "battery staple");
      await page.locator("#code-banner").waitFor();
      await signOut();
    }
  });

  await suite.test("an invitation stays open through a sign-up", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "Market");
    const { invite_token } = await amara.callApi("POST", `/conversations/${chatId}/invite`);
    const page = await openScreen(context, { credentials: null }, `invite/${invite_token}`);
    await signIn(page, "newcomer", "Create account");
    await clickButton(page, "Join");
    await page.getByRole("log").getByText("joined").waitFor();
  });

  await suite.test("a request stays one until its recipient decides", async (context) => {
    const [amara, rafi, lena] = [await signUp("amara"), await signUp("rafi"), await signUp("lena")];
    const chatIds = [];
    for (const sender of [rafi, lena]) {
      chatIds.push(await sender.createConversation([amara]));
      await sender.sendMessage(chatIds.at(-1), `from ${sender.handle}`);
    }
    const getRow = (user, index) => user.callApi("GET", `/conversations/${chatIds[index]}`);
    const page = await openScreen(context, amara, "chats");
    await clickLink(page, `from ${rafi.handle}`);
    await readMessages(page, 1);
    await saveScreenshot(page, "request");
    // Leaving a chat reports its read position at once.
    await clickLink(page, "Members");
    await page.getByRole("heading", { name: "Members" }).waitFor();
    await clickButton(page, "Block");
    await page.getByRole("heading", { name: "Chats" }).waitFor();
    await page.locator(`#chat-${chatIds[0]}`).waitFor({ state: "detached" });

    await clickLink(page, `from ${lena.handle}`);
    await readMessages(page, 1);
    await clickButton(page, "Hide chat");
    await page.getByRole("heading", { name: "Chats" }).waitFor();
    await lena.sendMessage(chatIds[1], "again");
    await page.getByRole("link", { name: "again" }).getByText("Request").waitFor();
    assert.equal((await getRow(lena, 1)).peer_read_sequence, 0);
    await clickLink(page, "again");
    await clickButton(page, "Accept");
    await waitUntil("it is read", async () => (await getRow(lena, 1)).peer_read_sequence === 2);
    const { state, read_sequence } = await getRow(amara, 0);
    assert.deepEqual([state, read_sequence], ["hidden", 0]);
  });

  await suite.test("a request is accepted, muted, hidden and shown again", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await rafi.createConversation([amara], "Offers");
    const listPage = await openScreen(context, amara, "chats");
    const row = listPage.locator(`#chat-${chatId}`);
    await row.getByText("Request").waitFor();
    const page = await openScreen(context, amara, `members/${chatId}`);
    await clickButton(page, "Accept");
    await row.getByText("Request").waitFor({ state: "detached" });
    await clickButton(page, "Mute");
    await row.getByText("Muted").waitFor();
    await clickButton(page, "Hide chat");
    await row.waitFor({ state: "detached" });
    await page.evaluate(`location.hash = "#/settings"`);
    await page.locator("select:enabled").selectOption("following");
    const getPolicy = async () =>
      (await amara.callApi("GET", "/accounts/me/settings")).conversations_from;
    await waitUntil("the change is saved", async () => (await getPolicy()) === "following");
    await clickLink(page, "Hidden chats");
    await page.getByRole("link", { name: "Offers" }).waitFor();
    await rafi.sendMessage(chatId, "again");
    await row.getByText("again").waitFor();
  });

  await suite.test("an admin deletes a blocked member's message unread", async (context) => {
    const [amara, rafi, lena] = [await signUp("amara"), await signUp("rafi"), await signUp("lena")];
    const chatId = await amara.createConversation([rafi, lena], "Group");
    await amara.callApi("PUT", `/blocks/${rafi.id}`);
    await rafi.sendMessage(chatId, "abuse");
    const page = await openScreen(context, amara, `chat/${chatId}`);
    assert.deepEqual(await readMessages(page, 1), ["Hidden by a block"]);
    await clickAndAnswer(page, page, "Delete", "accept");
    await page.getByText("Message deleted").waitFor();
    assert.deepEqual(await lena.listMessageTexts(chatId), [null]);
  });

  await suite.test("only the author of a post removes a reply", async (context) => {
    const [amara, rafi, lena] = [await signUp("amara"), await signUp("rafi"), await signUp("lena")];
    const postId = await amara.createPost("post");
    await rafi.createPost("abuse", postId);
    const otherPage = await openScreen(context, lena, `post/${postId}`);
    await otherPage.getByText("abuse").waitFor();
    assert.equal(await otherPage.getByRole("button", { name: "Remove" }).count(), 0);
    const page = await openScreen(context, amara, `post/${postId}`);
    await clickAndAnswer(page, page, "Remove", "accept");
    await otherPage.getByText("abuse").waitFor({ state: "detached" });
  });

  await suite.test("a report reaches the operator", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await rafi.createConversation([amara]);
    await rafi.sendMessage(chatId, "abuse");
    const postId = await rafi.createPost("spam");
    for (const screen of [`chat/${chatId}`, `post/${postId}`]) {
      const page = await openScreen(context, amara, screen);
      await clickButton(page, "Report");
      await clickButton(page, "Send report");
      await page.getByText("Your report is sent.").waitFor();
    }
    const lines = (await cluster.runCommand("reports list")).trim().split("\n");
    assert.deepEqual(
      lines.map((line) => JSON.parse(line).texts),
      [["abuse"], ["spam"]],
    );
  });

  await suite.test("a user downloads their data", async (context) => {
    const amara = await signUp("amara");
    await amara.createPost("post");
    await amara.sendMessage(await amara.createConversation([], "Notes"), "note");
    const page = await openScreen(context, amara, "settings");
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      clickButton(page, "Download my data"),
    ]);
    const { account, posts, messages } = await json(await download.createReadStream());
    assert.deepEqual(
      [account.handle, posts[0].text, messages[0].text],
      [amara.handle, "post", "note"],
    );
  });

  assert.deepEqual(violations, []);
});

// Account recovery, and protection from other accounts.

import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { clickAndAnswer, clickButton, clickLink, readMessages, signIn } from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { waitUntil } from "./harness.js";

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

// Quotes, edits, reactions, receipts, and catching up.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickAndAnswer, clickButton, clickLink, readMessages, submitText } from "./actions.js";
import { startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

const LAGOS = "6.5244,3.3792";

test("chat", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite);
  const createChat = async () => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    // Only an accepted conversation is marked as read.
    await rafi.callApi("PATCH", "/accounts/me/settings", { conversations_from: "everyone" });
    const chatId = await amara.createConversation([rafi]);
    const getRow = (user) => user.callApi("GET", `/conversations/${chatId}`);
    return { amara, rafi, chatId, getRow };
  };
  const sendMessages = async (user, chatId, count) => {
    for (let number = 1; number <= count; number += 1)
      await user.sendMessage(chatId, `text ${number}`);
  };
  const findReceipt = (page, sequence, name) =>
    page.locator(`#message-${sequence}`).getByRole("img", { name });

  await suite.test(
    "receipts follow the peer, unless it keeps its reads private",
    async (context) => {
      const { amara, rafi, chatId, getRow } = await createChat();
      const page = await openScreen(context, amara, `chat/${chatId}`);
      await submitText(page, "first");
      await findReceipt(page, 1, "Sent").waitFor();
      const peerPage = await openScreen(context, rafi, "chats");
      await findReceipt(page, 1, "Delivered").waitFor();
      await clickLink(peerPage, "first");
      await findReceipt(page, 1, "Read").waitFor();

      await peerPage.evaluate(`location.hash = "#/settings"`);
      await peerPage.locator(".switch input:checked").click();
      await waitUntil(
        "the setting is saved",
        async () => !(await rafi.callApi("GET", "/accounts/me/settings")).share_read_position,
      );
      await peerPage
        .locator(".switch:has-text('Show others') input:enabled:not(:checked)")
        .waitFor();
      await submitText(page, "second");
      await peerPage.evaluate(`location.hash = "#/chat/${chatId}"`);
      await waitUntil("it is read", async () => (await getRow(rafi)).read_sequence === 2);
      await findReceipt(page, 2, "Delivered").waitFor();
      assert.equal((await getRow(amara)).peer_read_sequence, 1);
    },
  );

  await suite.test(
    "a chat opens at its first unread message, and marks only what is shown",
    async (context) => {
      const { amara, rafi, chatId, getRow } = await createChat();
      await sendMessages(rafi, chatId, 70);
      const page = await openScreen(context, amara, `chat/${chatId}`);
      await waitUntil("some are read", async () => (await getRow(amara)).read_sequence > 0);
      assert.equal((await readMessages(page, 70))[0], "text 1");
      await rafi.sendMessage(chatId, "text 71");
      await readMessages(page, 71);
      assert.ok((await getRow(amara)).unread_count > 50);
      await clickButton(page, "New messages ↓");
      await waitUntil("all are read", async () => (await getRow(amara)).unread_count === 0);
    },
  );

  await suite.test("an open chat and the list catch up after a gap", async (context) => {
    const { amara, rafi, chatId } = await createChat();
    const groupId = await rafi.createConversation([amara], "Market");
    await amara.sendMessage(chatId, "early");
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await readMessages(page, 1);
    await page.context().setOffline(true);
    await rafi.callApi("PUT", `/conversations/${chatId}/messages/1/reaction`, { emoji: "🙏" });
    for (const id of [chatId, groupId]) await sendMessages(rafi, id, 30);
    await page.context().setOffline(false);
    const expected = ["early", ...Array.from({ length: 30 }, (_, index) => `text ${index + 1}`)];
    assert.deepEqual(await readMessages(page, 31), expected);
    await page.getByRole("button", { name: "🙏 1" }).waitFor();
    await clickLink(page, "Back");
    await page.getByRole("link", { name: "Market" }).getByText("30", { exact: true }).waitFor();
  });

  await suite.test(
    "a row keeps a click and the focus while messages change it",
    async (context) => {
      const { amara, rafi, chatId } = await createChat();
      await rafi.createConversation([amara], "Newer");
      const page = await openScreen(context, amara, "chats");
      const row = page.locator(`#chat-${chatId}`);
      await page.getByText("Newer").waitFor();
      await row.focus();
      await rafi.sendMessage(chatId, "first");
      await row.getByText("first").waitFor();
      assert.equal(await page.locator(":focus").getAttribute("id"), `chat-${chatId}`);
      await row.hover();
      await page.mouse.down();
      await rafi.sendMessage(chatId, "second");
      await row.getByText("second").waitFor();
      await page.mouse.up();
      await readMessages(page, 2);
    },
  );

  await suite.test("two users quote, edit and react through an owner's crash", async (context) => {
    const { amara, rafi, chatId } = await createChat();
    await amara.sendMessage(chatId, "Market at nien");
    const pages = [];
    for (const user of [amara, rafi]) pages.push(await openScreen(context, user, `chat/${chatId}`));
    const [page, peerPage] = pages;
    const [message, peerMessage] = pages.map((it) => it.locator("#message-1"));
    await clickButton(peerMessage, "Reply");
    await submitText(peerPage, "When?");
    await page.locator("blockquote").getByText("Market at nien").waitFor();

    const kill = cluster.runCommand(`fault kill --at ${LAGOS}`);
    await page.locator("textarea").fill("draft");
    await clickButton(message, "Edit");
    assert.equal(await page.locator("textarea").inputValue(), "Market at nien");
    await submitText(page, "Market at nine");
    await clickButton(peerMessage, "React");
    await clickButton(peerMessage, "👍");
    await kill;
    const checkPage = async (it) => {
      await it.locator("blockquote").getByText("Market at nine").waitFor();
      await it.getByRole("button", { name: "👍 1" }).waitFor();
      assert.deepEqual(await readMessages(it, 2), ["Market at nine", "When?"]);
    };
    await Promise.all(pages.map(checkPage));
    assert.equal(await page.locator("textarea").inputValue(), "draft");
    await page.reload();
    await checkPage(page);
    await clickButton(message, "👍 1");
    await peerMessage.getByRole("button", { name: "👍 2" }).waitFor();
    await saveScreenshot(page, "annotations");
    await clickButton(peerMessage, "👍 2");
    await message.getByRole("button", { name: "👍 1", pressed: true }).waitFor();

    await clickAndAnswer(page, message, "Delete", "accept");
    await peerPage.locator("blockquote").getByText("Message deleted").waitFor();
    await peerPage.reload();
    assert.deepEqual(await readMessages(peerPage, 2), ["Message deleted", "When?"]);
  });

  assert.deepEqual(violations, []);
});

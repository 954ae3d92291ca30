// A draft has its files, quote, recording and edit, and Send waits for all of them.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  PHOTO_PATH,
  chooseFile,
  clickAndAnswer,
  clickButton,
  clickLink,
  submitText,
} from "./actions.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

test("drafts", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);
  /** Opens a chat with one own message. */
  const openChat = async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "Notes");
    await amara.sendMessage(chatId, "original");
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await page.getByText("original").waitFor();
    const waitForRecord = async (sequence) => {
      const path = `/conversations/${chatId}/messages`;
      const findRecord = async () => (await amara.callApi("GET", path)).items[sequence - 1];
      await waitUntil(`record ${sequence} is stored`, findRecord);
      return findRecord();
    };
    return { amara, chatId, page, waitForRecord };
  };
  const visitMembers = async (page) => {
    await clickLink(page, "Members");
    await page.getByRole("heading", { name: "Members" }).waitFor();
    await clickLink(page, "Back");
  };
  const listFileKeys = (page) =>
    page.evaluate(async () =>
      (await (await globalThis.caches.open("zimra.files")).keys()).map((it) => it.url),
    );

  await suite.test("an edit stays one, and returns the earlier draft", async (context) => {
    const { page, waitForRecord } = await openChat(context);
    await page.getByLabel("Message").fill("earlier draft");
    await clickButton(page, "Edit");
    await page.getByLabel("Message").fill("corrected");
    await page.reload();
    await visitMembers(page);
    await chooseFile(page, PHOTO_PATH);
    await clickButton(page, "Send");
    const { kind, text } = await waitForRecord(2);
    assert.deepEqual([kind, text], ["edit", "corrected"]);
    assert.equal(await page.getByLabel("Message").inputValue(), "earlier draft");
    await page.getByRole("button", { name: "Remove photo" }).waitFor();
  });

  await suite.test("Send waits for a photo that is being prepared", async (context) => {
    const { page, waitForRecord } = await openChat(context);
    await page.evaluate(() => {
      const decodeImage = globalThis.createImageBitmap;
      const { promise, resolve } = Promise.withResolvers();
      globalThis.finishDecoding = resolve;
      globalThis.createImageBitmap = (source) => promise.then(() => decodeImage(source));
    });
    await chooseFile(page, PHOTO_PATH);
    await submitText(page, "caption");
    await visitMembers(page);
    await page.evaluate("finishDecoding()");
    const { text, attachments } = await waitForRecord(2);
    assert.deepEqual([text, attachments?.length], ["caption", 1]);
    assert.equal(await page.getByLabel("Message").inputValue(), "");
  });

  await suite.test("a draft keeps its photo and quote", async (context) => {
    const { page, waitForRecord } = await openChat(context);
    await clickButton(page, "Reply");
    await chooseFile(page, PHOTO_PATH);
    await page.getByLabel("Message").fill("answer");
    await page.getByRole("button", { name: "Remove photo" }).waitFor();
    await visitMembers(page);
    await page.reload();
    await page.locator("#message-1").waitFor();
    await saveScreenshot(page, "draft");
    await clickButton(page, "Send");
    const { text, attachments, reply_to_sequence } = await waitForRecord(2);
    assert.deepEqual([text, attachments?.length, reply_to_sequence], ["answer", 1, 1]);
    await waitUntil("no copy is left", async () => !(await listFileKeys(page)).length);
  });

  await suite.test("Send ends a recording, and a reload keeps one", async (context) => {
    const { page, waitForRecord } = await openChat(context);
    await clickButton(page, "Record");
    await page.getByRole("button", { name: "Stop" }).waitFor();
    await page.waitForTimeout(1200);
    await clickButton(page, "Send");
    await clickLink(page, "Back");
    assert.equal((await waitForRecord(2)).attachments[0].content_type, "audio/webm");

    await clickLink(page, "Notes");
    await clickButton(page, "Record");
    await page.waitForFunction(() => JSON.stringify(sessionStorage).includes("duration_ms"));
    await page.reload();
    await page.getByRole("button", { name: "Remove voice message" }).waitFor();
    await clickButton(page, "Send");
    await page.locator("#message-3").getByRole("button", { name: /^Play/ }).click();
    await waitUntil("it plays", () => page.locator("audio").evaluate((it) => it.currentTime > 0));
  });

  await suite.test(
    "no file outlasts the sign-out, even if that is interrupted",
    async (context) => {
      const { amara, page } = await openChat(context);
      await page.context().route("**/v1/uploads", (route) => route.abort());
      await chooseFile(page, PHOTO_PATH);
      await page.getByRole("button", { name: "Remove photo" }).waitFor();
      await submitText(page, "unsent");
      await page.locator(".pending").waitFor();
      await chooseFile(page, PHOTO_PATH);
      await page.getByRole("button", { name: "Remove photo" }).waitFor();
      const otherTab = await page.context().newPage();
      await otherTab.goto(`${cluster.url}/#/profile/me`);
      await otherTab.getByText(`@${amara.handle}`).waitFor();
      await otherTab.evaluate("void (Cache.prototype.delete = async () => false)");
      await clickAndAnswer(otherTab, otherTab, "Sign out", "accept");
      for (const tab of [page, otherTab])
        await tab.getByRole("button", { name: "Sign in", disabled: false }).waitFor();
      await waitUntil("no file is left", async () => !(await listFileKeys(page)).length);
    },
  );

  await suite.test("the outbox, draft and reminder of version 0.6.0 survive", async (context) => {
    const { amara, chatId, page, waitForRecord } = await openChat(context);
    const url = page.url();
    await page.goto(`${cluster.url}/healthz`);
    await page.evaluate(
      async ([{ account_id, session_id }, chatId]) => {
        const files = [{ key: "file-key", type: "", details: { description: "a.txt" } }];
        const entry = {
          key: "1",
          position: 1,
          path: `/conversations/${chatId}/messages`,
          body: { text: "queued" },
          files,
        };
        await (await globalThis.caches.open("zimra.files")).put("/file-key", new Response("bytes"));
        localStorage[`zimra.outbox.${account_id}.1`] = JSON.stringify(entry);
        localStorage["zimra.code-reminder"] = account_id;
        sessionStorage[`zimra.draft.${session_id}.#/chat/${chatId}`] = "old draft";
      },
      [amara.credentials, chatId],
    );
    await page.goto(`${url.replace("/#", "/?reload#")}`);
    const { text, attachments } = await waitForRecord(2);
    assert.deepEqual([text, attachments[0].byte_count], ["queued", 5]);
    assert.equal(await page.getByLabel("Message").inputValue(), "old draft");
    await page.locator("#code-banner").waitFor();
  });

  await suite.test("the quote of a draft follows its message's deletion", async (context) => {
    const { amara, chatId, page } = await openChat(context);
    await clickButton(page, "Reply");
    await page.getByText("Replying to: original").waitFor();
    await amara.callApi("DELETE", `/conversations/${chatId}/messages/1`);
    await page.getByText("Replying to: Message deleted").waitFor();
  });

  assert.deepEqual(violations, []);
});

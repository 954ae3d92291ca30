// A change of who sees a write keeps its order with that write.

import assert from "node:assert/strict";
import { test } from "node:test";

import { chooseFile, clickAndAnswer, clickButton, clickLink, submitText } from "./actions.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { waitUntil } from "./harness.js";

test("ordering", async (suite) => {
  const { violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);
  /** Fails the writes to `url`. Returns a function that lets two more fail, and ends the fault. */
  const failWrites = async (page, url) => {
    let [failureCount, isFailing] = [0, true];
    await page.route(url, (route) => {
      if (!isFailing || route.request().method() === "GET") return route.continue();
      failureCount += 1;
      return route.abort();
    });
    return async () => {
      const expectedCount = failureCount + 2;
      await waitUntil("the write is repeated", () => failureCount >= expectedCount);
      isFailing = false;
    };
  };
  const openGroup = async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi], "Group");
    return { amara, rafi, chatId, page: await openScreen(context, amara, `chat/${chatId}`) };
  };
  const sendFile = async (page, text) => {
    await chooseFile(page, { name: "a.txt", mimeType: "text/plain", buffer: Buffer.from(text) });
    await page.getByRole("button", { name: "Remove file" }).waitFor();
    await submitText(page, text);
    await page.locator(".bubble").getByText(text).waitFor();
  };
  const waitForEmptyOutbox = (page) =>
    waitUntil("each write is stored or refused", () =>
      page.evaluate(async () =>
        (await import("/outbox.js")).listWrites().every(({ refusal }) => refusal),
      ),
    );
  const addMember = async (page, { handle }) => {
    await clickLink(page, "Members");
    await page.getByLabel("Handle").fill(handle);
    await clickButton(page, "Add");
    await page
      .getByText("Not saved yet: New member")
      .or(page.getByText(`@${handle}`))
      .waitFor();
  };

  await suite.test("a read position follows the end of its sharing", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await rafi.callApi("PATCH", "/accounts/me/settings", { conversations_from: "everyone" });
    const chatId = await amara.createConversation([rafi]);
    await amara.sendMessage(chatId, "question");
    const page = await openScreen(context, rafi, "settings");
    const endFault = await failWrites(page, "**/accounts/me/settings");
    await page.locator(".switch:has-text('Show others') input:enabled").click();
    await page.evaluate(`location.hash = "#/chat/${chatId}"`);
    await page.getByRole("log").getByText("question").waitFor();
    // Leaving the chat sends its position without a delay.
    await clickLink(page, "Back");
    await endFault();
    const getRow = (user) => user.callApi("GET", `/conversations/${chatId}`);
    await waitUntil("it is read", async () => (await getRow(rafi)).read_sequence === 1);
    await waitForEmptyOutbox(page);
    // The peer gets this position after the earlier ones.
    await amara.sendMessage(chatId, "second");
    await waitUntil(
      "it is delivered",
      async () => (await getRow(amara)).peer_delivered_sequence === 2,
    );
    assert.equal((await getRow(amara)).peer_read_sequence ?? 0, 0);
  });

  await suite.test("Add follows an earlier message with a file", async (context) => {
    const [{ rafi, chatId, page }, lena] = [await openGroup(context), await signUp("lena")];
    const endFault = await failWrites(page, "**/content?*");
    await sendFile(page, "private");
    await addMember(page, lena);
    await endFault();
    await waitForEmptyOutbox(page);
    assert.ok((await rafi.listMessageTexts(chatId)).includes("private"));
    assert.ok(!(await lena.listMessageTexts(chatId)).includes("private"));
  });

  await suite.test("Leave follows an earlier message with a file", async (context) => {
    const { rafi, chatId, page } = await openGroup(context);
    const endFault = await failWrites(page, "**/content?*");
    await sendFile(page, "goodbye");
    await clickLink(page, "Members");
    await clickAndAnswer(page, page, "Leave", "accept");
    await endFault();
    await waitForEmptyOutbox(page);
    assert.ok((await rafi.listMessageTexts(chatId)).includes("goodbye"));
  });

  await suite.test("a message with a file follows an earlier Remove", async (context) => {
    const { amara, rafi, chatId, page } = await openGroup(context);
    const endFault = await failWrites(page, "**/members/*");
    await clickLink(page, "Members");
    await clickAndAnswer(page, page, "Remove", "accept");
    await clickLink(page, "Back");
    await sendFile(page, "private");
    await endFault();
    await waitForEmptyOutbox(page);
    assert.ok((await amara.listMessageTexts(chatId)).includes("private"));
    const response = await rafi.sendRequest("GET", `/conversations/${chatId}/messages`);
    assert.doesNotMatch(await response.text(), /private/);
  });

  assert.deepEqual(violations, []);
});

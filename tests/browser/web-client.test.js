// Two users drive the web client against a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  clickLink,
  findAccount,
  openTab,
  readMessages,
  setName,
  signIn,
  submitText,
} from "./actions.js";
import { openPage, saveScreenshot, startBrowser, startCluster } from "./harness.js";

const LAGOS = "6.5244,3.3792";
const PHONE = { viewport: { width: 390, height: 760 }, deviceScaleFactor: 2 };
const MARKUP = '<img src="/missing" onerror="document.title=1"><b>bold</b>';

test("web client", async (suite) => {
  const browser = await startBrowser(suite);
  const { url, runCommand } = await startCluster(suite);
  const violations = [];
  const openPhone = (colorScheme) => openPage(browser, url, violations, { ...PHONE, colorScheme });
  const getLeaseNumber = async () =>
    JSON.parse(await runCommand(`status --json --at ${LAGOS}`)).lease_number;
  const amara = await openPhone("light");
  const rafi = await openPhone("dark");

  await suite.test("a follower sees posts, byte for byte", async () => {
    await saveScreenshot(rafi, "sign-in");
    await signIn(amara, "Amara", "Create account");
    await signIn(rafi, "rafi", "Create account");
    await setName(amara, "Amara Okafor");
    await setName(rafi, "Rafi Hasan");
    await findAccount(rafi, " @AMARA ");
    await clickButton(rafi, "Follow");
    await rafi.getByText("Unfollow").waitFor();
    await saveScreenshot(rafi, "profile");
    await Promise.all([openTab(amara, "Feed"), openTab(rafi, "Feed")]);
    const text = "مرحبا ሰላም নমস্কার 👩🏾‍🚀";
    await submitText(amara, text);
    await rafi.getByText(text, { exact: true }).waitFor();
    assert.deepEqual(await amara.locator("article .text").allTextContents(), [text]);
  });

  await suite.test("markup in a post or name stays text", async () => {
    await setName(amara, MARKUP);
    await openTab(amara, "Feed");
    await submitText(amara, MARKUP);
    await findAccount(rafi, "amara");
    await rafi.locator(".profile .name").getByText(MARKUP).waitFor();
    await rafi.locator("article .text").getByText(MARKUP).waitFor();
    assert.equal(await rafi.locator("img, b").count(), 0);
    await saveScreenshot(rafi, "markup");
    await setName(amara, "Amara Okafor");
  });

  await suite.test("both users see one order through a handoff and an owner's kill", async () => {
    await findAccount(amara, "rafi");
    await Promise.all([clickButton(amara, "Message"), clickButton(rafi, "Message")]);
    const sent = { amara: [], rafi: [] };
    const exchangeMessages = async () => {
      sent.amara.push(`amara ${sent.amara.length}`);
      sent.rafi.push(`rafi ${sent.rafi.length}`);
      await Promise.all([
        submitText(amara, sent.amara.at(-1)),
        submitText(rafi, sent.rafi.at(-1)),
        sleep(150),
      ]);
    };
    const firstLeaseNumber = await getLeaseNumber();
    while ((await getLeaseNumber()) === firstLeaseNumber) await exchangeMessages();
    const kill = runCommand(`fault kill --at ${LAGOS}`);
    for (let round = 0; round < 15; round += 1) await exchangeMessages();
    await kill;
    await exchangeMessages();

    const texts = await readMessages(amara, 2 * sent.amara.length);
    assert.deepEqual(await readMessages(rafi, texts.length), texts);
    for (const [handle, expected] of Object.entries(sent)) {
      assert.deepEqual(
        texts.filter((text) => text.startsWith(handle)),
        expected,
      );
    }
  });

  await suite.test("a group appears live, with an unread count", async () => {
    await Promise.all([clickLink(amara, "Back"), clickLink(rafi, "Back")]);
    await clickLink(amara, "New chat");
    await amara.getByLabel("Handles").fill("rafi");
    await amara.getByLabel("Group title").fill("Market day");
    await clickButton(amara, "Start chat");
    await submitText(amara, "first");
    await rafi.getByRole("link", { name: "Market day" }).getByText("1", { exact: true }).waitFor();
    await saveScreenshot(rafi, "chats");
    await clickLink(rafi, "Market day");
    assert.deepEqual(await readMessages(rafi, 1), ["first"]);
  });

  await suite.test("the outbox survives going offline and closing the page", async () => {
    const context = amara.context();
    await context.setOffline(true);
    await submitText(amara, "third");
    await submitText(amara, "fourth");
    await submitText(rafi, "second");
    await readMessages(rafi, 2);
    await amara.getByText("Offline").waitFor();
    await saveScreenshot(amara, "offline");
    const chatUrl = amara.url();
    await amara.goto("about:blank");
    await context.setOffline(false);
    await amara.goto(chatUrl);
    for (const page of [amara, rafi]) {
      assert.deepEqual(await readMessages(page, 4), ["first", "second", "third", "fourth"]);
    }
  });

  await suite.test(
    "a lost acknowledgement and a reconnect neither duplicate nor skip",
    async () => {
      await rafi.context().setOffline(true);
      const dropResponse = (route) => route.fetch().then(() => route.abort());
      await amara.route("**/messages", dropResponse, { times: 1 });
      await submitText(amara, "fifth");
      await submitText(amara, "sixth");
      await readMessages(amara, 6);
      await rafi.context().setOffline(false);
      assert.deepEqual((await readMessages(rafi, 6)).slice(4), ["fifth", "sixth"]);
    },
  );

  await suite.test("a deletion that overtakes a page hides its message", async () => {
    const deleteAfterFetch = async (route) => {
      const response = await route.fetch();
      const { token } = JSON.parse(await amara.evaluate("localStorage['zimra.credentials']"));
      const eventHandled = rafi.waitForResponse(/conversations\/[\w-]+$/);
      await fetch(`${response.url()}/6`, {
        method: "DELETE",
        headers: { Authorization: `Bearer ${token}` },
      });
      await Promise.all([eventHandled, amara.getByText("Message deleted").waitFor()]);
      await route.fulfill({ response });
    };
    await clickLink(rafi, "Back");
    await rafi.route("**/messages", deleteAfterFetch, { times: 1 });
    await clickLink(rafi, "Market day");
    await rafi.getByRole("log").getByText("Message deleted").waitFor();
  });

  await suite.test("a user signs out and signs in again", async () => {
    await clickLink(rafi, "Back");
    await openTab(rafi, "Profile");
    await clickButton(rafi, "Sign out");
    await signIn(rafi, "rafi", "Sign in");
    await rafi.locator("article .text").getByText(MARKUP).waitFor();
  });

  assert.deepEqual(violations, []);
});

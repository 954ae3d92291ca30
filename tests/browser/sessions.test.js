// What the web client keeps, shows and sends when a session ends or is suspended, and with many tabs.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  clickAndAnswer,
  clickButton,
  openTab,
  readMessages,
  signIn,
  submitText,
} from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { startFixture } from "./fixture.js";
import { issueCertificate, startBrowser, waitUntil } from "./harness.js";

const readStorage = (page) => page.evaluate("JSON.stringify([localStorage, sessionStorage])");
/** The button is disabled until the page has reloaded. */
const waitForSignIn = (page) =>
  page.getByRole("button", { name: "Sign in", disabled: false }).waitFor();
const waitForServiceWorker = (page) =>
  page.waitForFunction(() => navigator.serviceWorker.controller);
const waitForRevocation = (user) =>
  waitUntil(
    "the token is revoked",
    async () => (await user.sendRequest("GET", "/feed")).status === 401,
  );

test("sessions", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite);
  const openWithUnsentPost = async (context, user) => {
    const page = await openScreen(context, user, "feed");
    await page.route("**/v1/posts", (route) => route.abort());
    await submitText(page, "unsent secret");
    await page.locator(".pending").waitFor();
    return page;
  };

  for (const hasBackForwardCache of [false, true]) {
    const cacheState = hasBackForwardCache ? "on" : "off";
    await suite.test(
      `Back shows no draft of the previous user, with the cache ${cacheState}`,
      async (context) => {
        const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
        const browser = await startBrowser(context, hasBackForwardCache);
        const page = await openScreen(context, amara, "feed", cluster.url, browser);
        await waitForServiceWorker(page);
        await page.locator("textarea").pressSequentially("secret");
        const historyLength = await page.evaluate("history.length");
        const entryIndex = await page.evaluate("navigation.currentEntry.index");
        await page.goto(`${cluster.url}/healthz`);
        await page.goto(`${cluster.url}/#/profile/me`);
        await clickAndAnswer(page, page, "Sign out", "accept");
        await signIn(page, rafi.handle, "Sign in");
        await page.getByRole("heading", { name: "Feed" }).waitFor();
        await page.evaluate(`setTimeout(() => history.go(${historyLength} - history.length))`);
        // Playwright can miss the URL of a cached page that replaces itself at once.
        await page.waitForFunction(
          (index) => globalThis.navigation.currentEntry.index === index,
          entryIndex,
        );
        await page.getByRole("heading", { name: "Feed" }).waitFor();
        await page.locator(".list:not([aria-busy])").waitFor();
        assert.equal(await page.locator("textarea").inputValue(), "");
      },
    );
  }

  await suite.test("a tab that missed a sign-out removes its draft", async (context) => {
    const page = await openScreen(context, await signUp("amara"), "feed");
    await page.locator("textarea").fill("secret");
    await page.goto(`${cluster.url}/healthz`);
    const otherTab = await page.context().newPage();
    await otherTab.goto(`${cluster.url}/#/profile/me`);
    await clickButton(otherTab, "Sign out");
    await waitForSignIn(otherTab);
    await page.goto(cluster.url);
    await waitForSignIn(page);
    assert.doesNotMatch(await readStorage(page), /secret/);
  });

  await suite.test("a profile that cannot load has Sign out", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const page = await openScreen(context, amara, "feed", terminal.url);
    await waitForServiceWorker(page);
    terminal.child.kill("SIGSTOP");
    await openTab(page, "Profile");
    await clickButton(page, "Sign out");
    await waitForSignIn(page);
  });

  await suite.test("a suspended user signs out, which revokes the token", async (context) => {
    const amara = await signUp("amara");
    await cluster.runCommand(`suspend ${amara.handle}`);
    const page = await openScreen(context, amara, "profile/me");
    await clickButton(page, "Sign out");
    await waitForSignIn(page);
    await waitForRevocation(amara);
  });

  await suite.test("a sign-out without a terminal revokes the token later", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const page = await openScreen(context, amara, "profile/me", terminal.url);
    await page.getByText(`@${amara.handle}`).waitFor();
    await waitForServiceWorker(page);
    await terminal.stopProcess();
    await clickButton(page, "Sign out");
    await waitForSignIn(page);
    assert.ok(!(await readStorage(page)).includes(amara.credentials.token));
    await page.reload();
    await cluster.startTerminal(new URL(terminal.url).port);
    await waitForRevocation(amara);
    await waitUntil("the revocation is removed", async () => {
      return !(await readStorage(page)).includes(amara.credentials.session_id);
    });
  });

  await suite.test("Sign out asks before it discards unsent text", async (context) => {
    const page = await openWithUnsentPost(context, await signUp("amara"));
    await openTab(page, "Profile");
    await clickAndAnswer(page, page, "Sign out", "dismiss");
    assert.match(await readStorage(page), /unsent secret/);
    await clickAndAnswer(page, page, "Sign out", "accept");
    await waitForSignIn(page);
    assert.doesNotMatch(await readStorage(page), /unsent secret/);
  });

  await suite.test(
    "an account's deletion on another device discards unsent text",
    async (context) => {
      const amara = await signUp("amara");
      const page = await openWithUnsentPost(context, amara);
      await amara.callApi("DELETE", "/accounts/me", { password: PASSWORD });
      await waitForSignIn(page);
      assert.doesNotMatch(await readStorage(page), /unsent secret/);
      await page.getByText("anything unsent is discarded").waitFor();
    },
  );

  await suite.test(
    "a revocation on another device keeps unsent text, and says so",
    async (context) => {
      const amara = await signUp("amara");
      const page = await openWithUnsentPost(context, amara);
      await amara.sendRequest("DELETE", `/sessions/${amara.credentials.session_id}`);
      await page.getByText("are sent when you sign in").waitFor();
      await page.unroute("**/v1/posts");
      await signIn(page, amara.handle, "Sign in");
      await page.locator("article:not(.pending)").getByText("unsent secret").waitFor();
    },
  );

  await suite.test("a deletion after a revocation discards unsent text", async (context) => {
    const amara = await signUp("amara");
    const page = await openWithUnsentPost(context, amara);
    const { token } = await amara.callApi("POST", "/sessions", {
      handle: amara.handle,
      password: PASSWORD,
    });
    await amara.sendRequest("DELETE", `/sessions/${amara.credentials.session_id}`);
    await page.getByText("are sent when you sign in").waitFor();
    assert.match(await readStorage(page), /unsent secret/);
    assert.ok(!(await readStorage(page)).includes(amara.credentials.token));
    const response = await fetch(`${cluster.url}/v1/accounts/me`, {
      method: "DELETE",
      headers: { Authorization: `Bearer ${token}` },
      body: JSON.stringify({ password: PASSWORD }),
    });
    assert.equal(response.status, 204);
    await page.reload();
    await page.waitForFunction("!JSON.stringify(localStorage).includes('unsent secret')");
  });

  await suite.test("a password change whose reply was lost succeeds on repeat", async (context) => {
    const page = await openScreen(context, await signUp("amara"), "settings");
    await page.route("**/password", (route) => route.fetch().then(() => route.abort()), {
      times: 1,
    });
    await page.getByLabel("Current password").fill(PASSWORD);
    await page.getByLabel("New password").fill("battery staple");
    for (const expected of ["Zimra is not reachable", "Your password is changed"]) {
      await clickButton(page, "Change password");
      await page.locator("#toast").getByText(expected).waitFor({ state: "attached" });
    }
  });

  await suite.test("open screens report a suspension, and resume after it", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await amara.callApi("PUT", `/following/${rafi.id}`);
    const chatId = await amara.createConversation([rafi]);
    await rafi.sendMessage(chatId, "before");
    const chatPage = await openScreen(context, amara, `chat/${chatId}`);
    const feedPage = await openScreen(context, amara, "feed");
    await readMessages(chatPage, 1);
    await Promise.all([
      feedPage.waitForResponse(
        (response) => response.url().includes("/feed?") && response.status() === 403,
      ),
      cluster.runCommand(`suspend ${amara.handle}`),
    ]);
    const banner = chatPage.getByRole("status").getByText("Your account is suspended.");
    await banner.waitFor();
    await cluster.runCommand(`suspend ${amara.handle} --undo`);
    await Promise.all([rafi.sendMessage(chatId, "after"), rafi.createPost("a new post")]);
    assert.deepEqual(await readMessages(chatPage, 2), ["before", "after"]);
    await feedPage.getByText("a new post").waitFor();
    await banner.waitFor({ state: "hidden" });
  });

  for (const scheme of ["http", "https"]) {
    await suite.test(
      `seven tabs send and receive over ${scheme}, also as they close`,
      async (context) => {
        const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
        const chatId = await amara.createConversation([rafi]);
        const options = scheme === "https" ? await issueCertificate(cluster.directory, "tabs") : [];
        const { url } = await cluster.startTerminal(0, ...options);
        assert.equal(new URL(url).protocol, `${scheme}:`);
        const tabs = [await openScreen(context, amara, `chat/${chatId}`, url)];
        const expected = [];
        const sendFromPeer = () => {
          expected.push(`message ${expected.length}`);
          return rafi.sendMessage(chatId, expected.at(-1));
        };
        const checkTabs = async () => {
          for (const tab of tabs)
            assert.deepEqual(await readMessages(tab, expected.length), expected);
        };
        while (tabs.length < 7) {
          tabs.push(await tabs[0].context().newPage());
          await Promise.all([tabs.at(-1).goto(tabs[0].url()), sendFromPeer()]);
          await checkTabs();
        }
        expected.push("own message");
        await submitText(tabs[0], "own message");
        await checkTabs();
        while (tabs.length > 1) {
          await Promise.all([tabs.pop().close(), sendFromPeer()]);
          await checkTabs();
        }
      },
    );
  }

  await suite.test("a tab receives messages while a newer one is paused", async (context) => {
    const amara = await signUp("amara");
    const chatId = await amara.createConversation([], "notes");
    const page = await openScreen(context, amara, `chat/${chatId}`);
    const newerTab = await page.context().newPage();
    await Promise.all([newerTab.waitForResponse(/\/events/), newerTab.goto(page.url())]);
    await amara.sendMessage(chatId, "first");
    await Promise.all([readMessages(page, 1), readMessages(newerTab, 1)]);
    const debuggerSession = await page.context().newCDPSession(newerTab);
    await debuggerSession.send("Debugger.enable");
    await debuggerSession.send("Debugger.pause");
    await amara.sendMessage(chatId, "second");
    await readMessages(page, 2);
    await debuggerSession.send("Debugger.resume");
    await amara.sendMessage(chatId, "third");
    for (const tab of [page, newerTab]) {
      assert.deepEqual(await readMessages(tab, 3), ["first", "second", "third"]);
    }
  });

  await suite.test(
    "a frozen tab closes its stream, and leaves the lead to another",
    async (context) => {
      const amara = await signUp("amara");
      const chatId = await amara.createConversation([], "notes");
      const page = await openScreen(context, amara, `chat/${chatId}`);
      const newerTab = await page.context().newPage();
      // Playwright prevents a real freeze, in which only timers and reads stop.
      await newerTab.addInitScript(() => {
        const [startInterval, { read }] = [setInterval, ReadableStreamDefaultReader.prototype];
        globalThis.setInterval = (callback, delayMs) =>
          startInterval(() => globalThis.freeze || callback(), delayMs);
        const sendRequest = fetch;
        globalThis.fetch = (url, options) => {
          if (url.includes("/events")) globalThis.streamSignal = options.signal;
          return sendRequest(url, options);
        };
        ReadableStreamDefaultReader.prototype.read = function () {
          return read.call(this).finally(() => globalThis.freeze?.promise);
        };
      });
      await Promise.all([newerTab.waitForResponse(/\/events/), newerTab.goto(page.url())]);
      await amara.sendMessage(chatId, "first");
      await Promise.all([readMessages(page, 1), readMessages(newerTab, 1)]);
      await newerTab.evaluate(
        "freeze = Promise.withResolvers(); document.dispatchEvent(new Event('freeze'))",
      );
      assert.ok(await newerTab.evaluate("streamSignal.aborted"), "the stream is open");
      await amara.sendMessage(chatId, "second");
      await readMessages(page, 2);
      await newerTab.evaluate(
        "freeze.resolve(); freeze = null; document.dispatchEvent(new Event('resume'))",
      );
      await amara.sendMessage(chatId, "third");
      for (const tab of [page, newerTab]) {
        assert.deepEqual(await readMessages(tab, 3), ["first", "second", "third"]);
      }
    },
  );

  await suite.test(
    "the drafts of all tabs survive a revocation, but no sign-out",
    async (context) => {
      const amara = await signUp("amara");
      const chatId = await amara.createConversation([], "notes");
      const page = await openScreen(context, amara, "feed");
      const otherTab = await page.context().newPage();
      await otherTab.goto(`${cluster.url}/#/chat/${chatId}`);
      await page.locator("textarea").fill("post draft");
      await otherTab.locator("textarea").fill("chat draft");
      await waitUntil("the profile is loaded", async () =>
        /outbox-owner/.test(await readStorage(page)),
      );
      await amara.callApi("DELETE", `/sessions/${amara.credentials.session_id}`);
      await Promise.all([page, otherTab].map(waitForSignIn));
      await signIn(page, amara.handle, "Sign in");
      await page.locator(".pending").getByText("post draft").waitFor();
      await openTab(page, "Chats");
      await page.getByRole("link", { name: "notes" }).click();
      await page.locator(".pending").getByText("chat draft").waitFor();

      await otherTab.locator("textarea").fill("another draft");
      await page.goto(`${cluster.url}/#/profile/me`);
      await clickAndAnswer(page, page, "Sign out", "accept");
      for (const tab of [page, otherTab]) {
        await waitForSignIn(tab);
        assert.doesNotMatch(await readStorage(tab), / draft/);
      }
    },
  );

  assert.deepEqual(violations, []);
});

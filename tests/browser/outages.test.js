// An unreachable cell, a stalled request or a frozen tab delays nothing else in the web client.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickButton, clickLink, goOffline, submitText } from "./actions.js";
import { NO_SERVICE_WORKER, UNAVAILABLE, startFixture } from "./fixture.js";
import { waitUntil } from "./harness.js";

/** Longer than any backoff, and shorter than the timeout of the request queue's lock. */
const LONG_DELAY_MS = 9000;

/** Keeps the page's long timers from firing, so that no timeout can end a held request. */
function disableTimeouts(page) {
  return page.addInitScript((limitMs) => {
    for (const name of ["setTimeout", "setInterval"]) {
      const startTimer = globalThis[name];
      globalThis[name] = (callback, delayMs, ...rest) =>
        delayMs > limitMs ? 0 : startTimer(callback, delayMs, ...rest);
    }
    const createSignal = AbortSignal.timeout;
    AbortSignal.timeout = (delayMs) => createSignal(delayMs > limitMs ? 1e9 : delayMs);
  }, LONG_DELAY_MS);
}

/** Requests are reported in order, so this returns after every earlier one was. */
function flushRequests(page) {
  return Promise.all([page.waitForResponse("**/healthz"), page.evaluate("fetch('/healthz')")]);
}

test("outages", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);

  for (const [failure, failRequest] of [
    ["a lost reply", (route) => route.abort()],
    ["a 503", (route) => route.fulfill(UNAVAILABLE)],
  ]) {
    await suite.test(`the retry after ${failure} precedes unavailable rows`, async (context) => {
      const amara = await signUp("amara");
      const rowIds = [];
      while (rowIds.length < 4) rowIds.push(await amara.createConversation([], "Market"));
      const page = await openScreen(context, amara, "chats");
      await page.locator("a.row").nth(3).waitFor();
      await disableTimeouts(page);
      await page.route("**/v1/conversations?*", async (route) => {
        const json = await (await route.fetch()).json();
        json.items.forEach((item) => (item.kind = "unavailable"));
        await route.fulfill({ json });
      });
      const heldRoutes = [];
      let hasFailed = false;
      await page.route("**/v1/conversations/*", (route) => {
        if (rowIds.some((id) => route.request().url().endsWith(id))) return heldRoutes.push(route);
        if (hasFailed) return route.continue();
        hasFailed = true;
        return failRequest(route);
      });
      await Promise.all([page.waitForResponse(/\/events/), page.reload()]);
      await waitUntil("a row is requested", () => heldRoutes.length);
      // The only timer of under a second is the backoff of the failed request.
      await page.evaluate(() => {
        const startTimer = setTimeout;
        globalThis.setTimeout = (callback, delayMs) =>
          startTimer(() => {
            callback();
            globalThis.isRetryDue ||= delayMs < 1000;
          }, delayMs);
      });
      await amara.createConversation([], "Urgent");
      await waitUntil("the retry is due", () => page.evaluate("globalThis.isRetryDue"));
      await heldRoutes[0].fulfill(UNAVAILABLE);
      await page.getByRole("link", { name: "Urgent" }).waitFor();
    });
  }

  await suite.test("the names of senders are loaded one at a time", async (context) => {
    const [amara, ...senders] = await Promise.all(["amara", "rafi", "selam", "tariq"].map(signUp));
    const groupId = await amara.createConversation(senders, "Market");
    for (const sender of senders) {
      await sender.sendMessage(groupId, "Hello");
      await amara.callApi("DELETE", `/conversations/${groupId}/members/${sender.id}`);
    }
    await amara.sendMessage(groupId, "Only me now");
    const page = await openScreen(context, amara, "chats");
    await disableTimeouts(page);
    await page.reload();
    let requestCount = 0;
    for (const { id } of senders) await page.route(`**/accounts/${id}`, () => (requestCount += 1));
    await clickLink(page, "Market");
    await page.getByRole("log").getByText("Only me now").waitFor();
    await waitUntil("a name is requested", () => requestCount);
    await flushRequests(page);
    assert.equal(requestCount, 1);
  });

  await suite.test("sends to an unreachable cell are repeated one at a time", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "chats");
    await disableTimeouts(page);
    await page.reload();
    const failedUrls = new Set();
    const heldRoutes = [];
    await page.route("**/messages", (route) => {
      if (route.request().method() !== "POST") return route.continue();
      if (failedUrls.has(route.request().url())) return heldRoutes.push(route);
      failedUrls.add(route.request().url());
      return route.fulfill(UNAVAILABLE);
    });
    for (const title of ["First", "Second", "Third"]) {
      await amara.createConversation([], title);
      await clickLink(page, title);
      await submitText(page, `sent to ${title}`);
      await clickLink(page, "Back");
    }
    await waitUntil("all have failed", () => failedUrls.size === 3 && heldRoutes.length);
    await page.evaluate("new Promise((resolve) => setTimeout(resolve, 1000))");
    await flushRequests(page);
    assert.equal(heldRoutes.length, 1);
    await waitUntil("all are sent", async () => {
      await heldRoutes.pop()?.continue();
      return (await page.getByText("sent to").count()) === 3;
    });
  });

  await suite.test("a reconnect leaves a connection free", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "chats");
    await disableTimeouts(page);
    const titles = ["First", "Second", "Third", "Fourth", "Fifth"];
    for (const title of titles) await amara.createConversation([], title);
    await page.reload();
    await page.locator("a.row").nth(4).waitFor();
    await goOffline(page);
    for (const title of titles) {
      await clickLink(page, title);
      await submitText(page, "queued");
      await clickLink(page, "Back");
    }
    const heldRoutes = [];
    let isOnline = false;
    await page.route("**/messages", (route) => (isOnline ? heldRoutes.push(route) : route.abort()));
    await page.context().setOffline(false);
    isOnline = true;
    await waitUntil("the backlog is sent", () => heldRoutes.length >= 3);
    await clickLink(page, "Feed");
    await submitText(page, "new post");
    await page.locator("article:not(.pending)").waitFor();
    // A retry and the event stream need two more of the six connections.
    assert.equal(heldRoutes.length, 3);
    await clickLink(page, "Chats");
    await waitUntil("all are sent", async () => {
      await heldRoutes.pop()?.continue();
      return (await page.getByText("queued").count()) === titles.length;
    });
  });

  await suite.test("queued messages do not wait for the peer's cell", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    const page = await openScreen(context, amara, `chat/${chatId}`);
    await disableTimeouts(page);
    await page.reload();
    await page.getByRole("heading", { name: "Rafi" }).waitFor();
    await goOffline(page);
    const texts = ["first", "second", "third"];
    for (const text of texts) await submitText(page, text);
    await clickLink(page, "Back");
    await page.route(`**/conversations/${chatId}`, () => {});
    await page.context().setOffline(false);
    await page.getByText("third").waitFor();
    assert.deepEqual(await amara.listMessageTexts(chatId), texts);
  });

  await suite.test("a tab sends the posts of a frozen tab, and its own", async (context) => {
    const amara = await signUp("amara");
    const frozenTab = await openScreen(context, amara, "feed");
    // Its second attempt is queued, so it freezes with the queue's lock.
    let requestCount = 0;
    await frozenTab.route("**/v1/posts", (route) => {
      if ((requestCount += 1) === 1) return route.fulfill(UNAVAILABLE);
    });
    await submitText(frozenTab, "first");
    await waitUntil("the post is repeated", () => requestCount > 1);
    const debuggerSession = await frozenTab.context().newCDPSession(frozenTab);
    await debuggerSession.send("Debugger.enable");
    await debuggerSession.send("Debugger.pause");
    const page = await frozenTab.context().newPage();
    await page.route("**/v1/posts", (route) => route.fulfill(UNAVAILABLE), { times: 1 });
    await page.goto(cluster.url);
    await submitText(page, "second");
    await page.locator("article:not(.pending)").getByText("second").waitFor();
    assert.deepEqual(await page.locator(".list .text").allTextContents(), ["second", "first"]);
  });

  await suite.test("a second tab takes over one unsent message at a time", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "chats");
    const secondTab = await page.context().newPage();
    await disableTimeouts(secondTab);
    await secondTab.goto(cluster.url);
    let heldCount = 0;
    await secondTab.route("**/messages", () => (heldCount += 1));
    await page.route("**/messages", (route) => route.abort());
    for (const title of ["First", "Second"]) await amara.createConversation([], title);
    for (const title of ["First", "Second"]) {
      await clickLink(page, title);
      await submitText(page, "queued");
      await clickLink(page, "Back");
    }
    // This timer follows that of the takeover.
    await secondTab.evaluate("new Promise((resolve) => setTimeout(resolve, 4000))");
    await waitUntil("the second tab sends", () => heldCount);
    await flushRequests(secondTab);
    assert.equal(heldCount, 1);
  });

  await suite.test("a thread shows the reply that another tab has sent", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, `post/${await amara.createPost("question")}`);
    // As in a long thread, no loaded page has the reply.
    await page.route("**/replies*", (route) => route.fulfill({ json: { items: [] } }));
    await page.route("**/v1/posts", (route) => route.abort());
    await submitText(page, "answer");
    await (await page.context().newPage()).goto(cluster.url);
    await page.locator(".new-replies article:not(.pending)").getByText("answer").waitFor();
  });

  await suite.test("a thread keeps refreshing after a cursor has expired", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("question");
    await amara.createPost("first", postId);
    const { items } = await amara.callApi("GET", `/posts/${postId}/replies`);
    const page = await openScreen(context, amara, `post/${postId}`);
    let expiryCount = 0;
    await page.route("**/replies*", (route) => {
      if (!route.request().url().includes("cursor="))
        return route.fulfill({ json: { items, next_cursor: "A" } });
      expiryCount += 1;
      return route.fulfill({ status: 410, json: { code: "cursor_expired", detail: "expired" } });
    });
    await clickButton(page, "Show more");
    await waitUntil("later refreshes follow", () => expiryCount > 2);
  });

  for (const screen of ["feed", "thread"]) {
    await suite.test(`a sent post stays until the ${screen} has it`, async (context) => {
      const amara = await signUp("amara");
      const postId = await amara.createPost("question");
      const page = await openScreen(context, amara, screen === "feed" ? screen : `post/${postId}`);
      await page.getByText("question").waitFor();
      const reads = /\/v1\/(feed|posts\/)/;
      await page.route(reads, (route) => route.abort());
      await page.waitForEvent("requestfailed", (request) => /feed|replies/.test(request.url()));
      await Promise.all([page.waitForResponse("**/v1/posts"), submitText(page, "stored")]);
      await waitUntil("the outbox is empty", () =>
        page.evaluate("!Object.keys(localStorage).some((key) => key.startsWith('zimra.outbox.'))"),
      );
      assert.equal(await page.getByText("stored").count(), 1);
      await page.unroute(reads);
      await page.locator(".pending").waitFor({ state: "detached" });
      assert.equal(await page.getByText("stored").count(), 1);
    });
  }

  await suite.test("a thread drops deleted replies before an unreachable one", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("question");
    const replyIds = [];
    for (const text of ["first", "second"]) replyIds.push(await amara.createPost(text, postId));
    const page = await openScreen(context, amara, `post/${postId}`);
    await page.getByText("second").waitFor();
    let { items } = await amara.callApi("GET", `/posts/${postId}/replies`);
    await page.route("**/replies*", (route) => {
      const isUnreachable = !items.length || route.request().url().includes("cursor=");
      return route.fulfill(isUnreachable ? UNAVAILABLE : { json: { items, next_cursor: "A" } });
    });
    await Promise.all([page.waitForResponse(/cursor=A/), clickButton(page, "Show more")]);
    for (const replyId of replyIds) {
      items = items.slice(1);
      await page.locator(`#post-${replyId}`).waitFor({ state: "detached" });
      assert.equal(await page.locator("section article").count(), items.length);
    }
  });

  await suite.test("a feed shows a post that follows an unreachable one", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    await page.locator(".list:not([aria-busy])").waitFor();
    await page.route("**/v1/feed?since=*", (route) => route.fulfill(UNAVAILABLE));
    await amara.createPost("from another device");
    await page.getByText("from another device").waitFor();
  });

  await suite.test("a feed loads over a link that needs a minute for it", async (context) => {
    const amara = await signUp("amara");
    await amara.createPost("slow post");
    const json = JSON.stringify(await amara.callApi("GET", "/feed"));
    const page = await openScreen(context, amara, "people");
    await page.clock.install();
    await page.reload();
    await page.clock.pauseAt(Date.now() + 3600e3);
    // Only the first request is answered.
    await page.evaluate(() => {
      const sendRequest = fetch;
      const { readable, writable } = new TextEncoderStream();
      globalThis.feedWriter = writable.getWriter();
      globalThis.fetch = async (url, options) =>
        url.startsWith("/v1/feed")
          ? new Response(readable.pipeThrough(new TransformStream(), { signal: options.signal }))
          : sendRequest(url, options);
    });
    await clickLink(page, "Feed");
    await page.getByRole("heading", { name: "Feed" }).waitFor();
    for (const text of [..."      ", json]) {
      await page.clock.runFor(10_000);
      await page.evaluate((text) => globalThis.feedWriter.write(text), text);
    }
    await page.evaluate("feedWriter.close()");
    await page.getByText("slow post").waitFor();
  });

  await suite.test("a chat's row follows a recovery that lost messages", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const groupId = await rafi.createConversation([amara], "Market");
    await amara.sendMessage(groupId, "surviving");
    const json = await amara.callApi("GET", `/conversations/${groupId}`);
    const messages = await amara.callApi("GET", `/conversations/${groupId}/messages`);
    const page = await openScreen(context, amara, "chats");
    await rafi.sendMessage(groupId, "lost");
    await page.getByText("lost").waitFor();
    await page.route(`**/conversations/${groupId}`, (route) => route.fulfill({ json }));
    await page.route("**/messages", (route) => route.fulfill({ json: messages }));
    await clickLink(page, "Market");
    await clickLink(page, "Back");
    await page.locator(".row").getByText("surviving").waitFor();
    assert.equal(await page.title(), "Zimra");

    const problem = { status: 404, json: { status: 404, code: "not_found" } };
    await page.route(`**/conversations/${groupId}`, (route) => route.fulfill(problem));
    await clickLink(page, "Market");
    await clickLink(page, "Back");
    await page.locator(".list:empty:not([aria-busy])").waitFor();
  });

  assert.deepEqual(violations, []);
});

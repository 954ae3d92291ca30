// The web client saves what the user enters, once, and says so if it cannot.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickButton, clickLink, goOffline, openTab, readMessages, submitText } from "./actions.js";
import { startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

test("input", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite);
  /** Returns an offline page that shows the list of chats, with `texts` in its outbox. */
  const queueMessages = async (context, user, chatId, texts) => {
    await user.sendMessage(chatId, "stored");
    const page = await openScreen(context, user, `chat/${chatId}`);
    await readMessages(page, 1);
    await goOffline(page);
    for (const text of texts) await submitText(page, text);
    await clickLink(page, "Back");
    return page;
  };

  await suite.test("saving a profile changes only the edited fields", async (context) => {
    const amara = await signUp("amara");
    const readBio = async () => (await amara.callApi("GET", "/accounts/me")).bio;
    const page = await openScreen(context, amara, "profile/me");
    await page.getByLabel("Name").fill("Amara Okafor");
    await amara.callApi("PATCH", "/accounts/me", { bio: "first\nsecond" });
    await clickButton(page, "Save");
    await page.locator(".profile .name").getByText("Amara Okafor").waitFor();
    assert.equal(await readBio(), "first\nsecond");
    await page.getByLabel("Bio").press("Control+End");
    await page.keyboard.type(" line");
    await clickButton(page, "Save");
    await page.locator(".profile .text").getByText("second line").waitFor();
    assert.equal(await readBio(), "first\nsecond line");
    await saveScreenshot(page, "bio");
  });

  await suite.test(
    "messages that a queued send passes stay unread until shown",
    async (context) => {
      const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
      const chatId = await amara.createConversation([rafi]);
      const page = await queueMessages(context, amara, chatId, ["queued", "also queued"]);
      for (const text of ["read elsewhere", "first", "second"])
        await rafi.sendMessage(chatId, text);
      await amara.callApi("PUT", `/conversations/${chatId}/read`, { sequence: 2 });
      await page.context().setOffline(false);
      await page.getByText("also queued").waitFor();
      await page.locator(".row .badge").getByText("2").waitFor();
      await page.reload();
      await page.locator(".row .badge").getByText("2").waitFor();
      await page.locator("#unread-count").getByText("1").waitFor();
      await rafi.callApi("DELETE", `/conversations/${chatId}/messages/3`);
      await page.locator(".row .badge").getByText("1").waitFor();
      await clickLink(page, "also queued");
      await readMessages(page, 6);
      await clickLink(page, "Back");
      await page.locator(".row .badge:empty").waitFor({ state: "attached" });
    },
  );

  await suite.test("the list of chats shows that a queued message was refused", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const groupId = await rafi.createConversation([amara], "Market");
    const page = await queueMessages(context, amara, groupId, ["queued"]);
    await rafi.callApi("DELETE", `/conversations/${groupId}/members/${amara.id}`);
    await page.context().setOffline(false);
    await page.getByRole("link", { name: "Market" }).getByText("Not sent").waitFor();
    await page.locator("#unread-count").getByText("1").waitFor();
    await saveScreenshot(page, "refused-in-list");
    await clickLink(page, "Market");
    await clickButton(page, "Discard");
    await page.locator("#unread-count:empty").waitFor({ state: "attached" });
  });

  for (const label of ["Discard", "Retry"]) {
    await suite.test(`a double click on ${label} affects one message`, async (context) => {
      const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
      const chatId = await amara.createConversation([rafi]);
      await rafi.callApi("PUT", `/blocks/${amara.id}`);
      const page = await openScreen(context, amara, `chat/${chatId}`);
      for (const text of ["first", "second"]) await submitText(page, text);
      const lastButton = page.getByRole("button", { name: label }).nth(1);
      await lastButton.waitFor();
      await rafi.callApi("DELETE", `/blocks/${amara.id}`);
      await doubleClick(lastButton, () =>
        page.locator(".pending").nth(1).waitFor({ state: "detached" }),
      );
      const refusedTexts = page.locator(".pending", { hasText: "Not sent" }).locator(".text");
      assert.deepEqual(await refusedTexts.allTextContents(), ["first"]);
    });
  }

  await suite.test("a double click on Make admin does not demote", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const page = await openScreen(
      context,
      amara,
      `members/${await amara.createConversation([rafi], "Market")}`,
    );
    const roles = [];
    page.on(
      "request",
      (request) => request.method() === "PUT" && roles.push(request.postDataJSON().role),
    );
    await doubleClick(page.getByText("Make admin"), () => page.getByText("Demote").waitFor());
    // Requests are reported in order, so this one follows any of the second click.
    await Promise.all([page.waitForRequest("**/healthz"), page.evaluate("fetch('/healthz')")]);
    assert.deepEqual(roles, ["admin"]);
  });

  await suite.test("a reply to an unavailable cell delays no other post", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("question");
    const page = await openScreen(context, amara, `post/${postId}`);
    await page.route("**/v1/posts", (route) =>
      route.request().postDataJSON().reply_to
        ? route.fulfill({ status: 503, json: { status: 503, code: "unavailable" } })
        : route.continue(),
    );
    await submitText(page, "a reply");
    await clickLink(page, "Back");
    await page.getByRole("heading", { name: "Feed" }).waitFor();
    await submitText(page, "an ordinary post");
    await page.locator("article:not(.pending)").getByText("an ordinary post").waitFor();
    await page.unroute("**/v1/posts");
    await page.locator("article:not(.pending)").getByText("a reply").waitFor();
  });

  await suite.test("a thread takes a reply without a terminal", async (context) => {
    const [amara, terminal] = [await signUp("amara"), await cluster.startTerminal()];
    const postId = await amara.createPost("question");
    const page = await openScreen(context, amara, `post/${postId}`, terminal.url);
    await page.locator("textarea").fill("a draft");
    await page.waitForFunction(() => navigator.serviceWorker.controller);
    await terminal.stopProcess();
    await page.reload();
    await clickButton(page, "Reply");
    await cluster.startTerminal(new URL(terminal.url).port);
    await waitUntil("the reply is stored", async () => {
      return (await amara.callApi("GET", `/posts/${postId}/replies`)).items[0]?.text === "a draft";
    });
  });

  await suite.test(
    "unsent text of an id from before a restore is sent or shown",
    async (context) => {
      const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
      const page = await openScreen(context, amara, "feed");
      await page.locator("textarea").fill("draft");
      const oldId = "A".repeat(22);
      const paths = ["/posts", `/conversations/${oldId}/messages`];
      // The page must not run meanwhile.
      await page.goto(`${cluster.url}/healthz`);
      const items = paths.map((path, key) => [
        `zimra.outbox.${rafi.id}.${key}`,
        { key: `${key}`, path, body: { text: `queued ${key}` } },
      ]);
      items.push(["zimra.credentials", { ...amara.credentials, account_id: rafi.id }]);
      await page.evaluate((items) => {
        for (const [name, value] of items) localStorage.setItem(name, JSON.stringify(value));
      }, items);
      // The page learns its new id before it can send anything.
      await page.route("**/v1/posts", (route) => route.abort());
      await page.goto(cluster.url);
      await waitUntil("the page has the new id", async () => {
        const { origins } = await page.context().storageState();
        const stored = origins[0].localStorage.find(({ name }) => name === "zimra.credentials");
        return JSON.parse(stored.value).account_id === amara.id;
      });
      await page.unroute("**/v1/posts");
      await page.locator("article:not(.pending)").getByText("queued 0").waitFor();
      assert.equal(await page.locator("textarea").inputValue(), "draft");
      await openTab(page, "Chats");
      await clickButton(page.locator(".pending", { hasText: "queued 1" }), "Discard");
      await page.locator("#unread-count:empty").waitFor({ state: "attached" });
    },
  );

  /** Stores the page's next write of `pattern`, runs `change`, and then loses the reply. */
  const loseReply = (page, pattern, change) => {
    let isLost = false;
    return page.route(pattern, async (route) => {
      if (isLost || route.request().method() !== "POST") return route.continue();
      isLost = true;
      await change(await (await route.fetch()).json());
      await route.abort();
    });
  };

  await suite.test("Retry does not repeat a post that a suspension hid", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const problem = { status: 403, json: { status: 403, code: "suspended" } };
    await loseReply(page, "**/v1/posts", () =>
      page.route("**/v1/posts", (route) => route.fulfill(problem), { times: 1 }),
    );
    await submitText(page, "hello");
    await clickButton(page, "Retry");
    await page.locator(".pending").waitFor({ state: "detached" });
    assert.equal((await amara.callApi("GET", "/accounts/me")).post_count, 1);
  });

  await suite.test("a stored message is not marked as not sent", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const page = await openScreen(context, amara, `chat/${await amara.createConversation([rafi])}`);
    const problem = { status: 403, json: { status: 403, code: "suspended" } };
    await loseReply(page, "**/messages", () =>
      page.route("**/messages", (route) => route.fulfill(problem), { times: 1 }),
    );
    await submitText(page, "hello");
    await page.getByText("A message could not be sent.").waitFor();
    await readMessages(page, 1);
    await page.locator("#unread-count:empty").waitFor({ state: "attached" });
  });

  await suite.test("a late acknowledgement does not show a deleted post", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    await loseReply(page, "**/v1/posts", ({ post_id }) =>
      amara.callApi("DELETE", `/posts/${post_id}`),
    );
    await page.route("**/v1/feed?since=*", (route) => route.abort());
    await submitText(page, "deleted");
    await page.locator(".pending").waitFor({ state: "detached" });
    assert.equal(await page.locator("article").count(), 0);
  });

  await suite.test("Retry keeps the key through a second suspension", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const problem = { status: 403, json: { status: 403, code: "suspended" } };
    await loseReply(page, "**/v1/posts", () =>
      page.route("**/v1/posts", (route) => route.fulfill(problem), { times: 2 }),
    );
    await submitText(page, "hello");
    await waitUntil("the outbox is empty", async () => {
      if (await page.getByText("Retry").count()) await clickButton(page, "Retry");
      return !(await page.locator(".pending").count());
    });
    assert.equal((await amara.callApi("GET", "/accounts/me")).post_count, 1);
  });

  await suite.test("a refused message and drafts are shown after a restore", async (context) => {
    const [amara, rafi, restored] = await Promise.all(["amara", "rafi", "amara"].map(signUp));
    const postId = await amara.createPost("question");
    const page = await openScreen(context, amara, `chat/${await amara.createConversation([rafi])}`);
    await rafi.callApi("PUT", `/blocks/${amara.id}`);
    await submitText(page, "refused text");
    await page.getByText("Retry").waitFor();
    await page.getByLabel("Message").fill("chat draft");
    await page.goto(`${cluster.url}/#/post/${postId}`);
    await page.getByLabel("Write a reply").fill("reply draft");
    await page.goto(`${cluster.url}/healthz`);
    // As after a restore, the session's token now belongs to an account with other ids.
    const credentials = JSON.stringify({ ...amara.credentials, token: restored.credentials.token });
    await page.evaluate((text) => localStorage.setItem("zimra.credentials", text), credentials);
    await page.goto(cluster.url, { waitUntil: "commit" });
    await page.locator(".pending").getByText("reply draft").waitFor();
    await openTab(page, "Chats");
    for (const hasText of ["refused text", "chat draft"]) {
      await clickButton(page.locator(".pending", { hasText }), "Discard");
    }
    await page.locator("#unread-count:empty").waitFor({ state: "attached" });
  });

  await suite.test("a full storage is reported, and the outbox is still sent", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    const page = await queueMessages(context, amara, chatId, ["queued"]);
    await amara.sendMessage(chatId, "from another device");
    await openTab(page, "Feed");
    await fillStorage(page);
    await submitText(page, "kept");
    await page.locator("#toast").getByText("storage is full").waitFor({ state: "attached" });
    assert.equal(await page.locator("textarea").inputValue(), "kept");
    await page.context().setOffline(false);
    await waitUntil("it is sent", async () =>
      (await amara.listMessageTexts(chatId)).includes("queued"),
    );
  });

  await suite.test("refusals are shown although the storage is full", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const chatId = await amara.createConversation([rafi]);
    const page = await queueMessages(context, amara, chatId, ["x".repeat(500), "second"]);
    await rafi.callApi("PUT", `/blocks/${amara.id}`);
    await page.evaluate(`location.hash = "#/chat/${chatId}"`);
    await fillStorage(page);
    await page.context().setOffline(false);
    await page.getByText("Retry").nth(1).waitFor();
    await rafi.callApi("DELETE", `/blocks/${amara.id}`);
    await clickButton(page.locator(".pending").first(), "Discard");
    await clickButton(page, "Retry");
    assert.deepEqual(await readMessages(page, 2), ["stored", "second"]);
  });

  assert.deepEqual(violations, []);
});

/** Makes the second click of a double click at the same point, after the first has taken effect. */
async function doubleClick(button, waitForEffect) {
  await button.click();
  await waitForEffect();
  await button.page().mouse.down({ clickCount: 2 });
  await button.page().mouse.up({ clickCount: 2 });
}

async function fillStorage(page) {
  await page.evaluate(() => {
    for (let length = 2 ** 23; length >= 1; length /= 2) {
      try {
        localStorage.padding = (localStorage.padding ?? "") + "x".repeat(length);
      } catch {
        // A shorter text may fit.
      }
    }
  });
}

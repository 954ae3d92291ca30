// Likes, reposts, notifications, and what the screens of posts keep up to date.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickAndAnswer, clickButton, clickLink, openTab, submitText } from "./actions.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

/** Holds the replies to the requests that match `url` and `method`, after the terminal has answered. */
async function holdReplies(page, url, method) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route(url, async (route) => {
    if (route.request().method() !== method) return route.fallback();
    const response = await route.fetch();
    await released;
    await route.fulfill({ response });
  });
  return release;
}

test("engagement", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);
  const signUpPair = async () => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await rafi.callApi("PUT", `/following/${amara.id}`);
    return [amara, rafi];
  };

  await suite.test("a like, repost, reply and mention reach the author", async (context) => {
    const [amara, rafi] = await signUpPair();
    const postId = await amara.createPost("Fresh mangoes");
    const [page, authorPage] = [
      await openScreen(context, rafi, "feed"),
      await openScreen(context, amara, "feed"),
    ];
    const post = page.locator(`#post-${postId}`);
    await clickButton(post, "Like");
    await waitUntil(
      "the like is stored",
      async () => (await rafi.callApi("GET", "/likes")).items[0],
    );
    await page.reload();
    await post.getByRole("button", { name: "Like 1", pressed: true }).waitFor();
    await clickAndAnswer(page, post, "Repost", "accept");
    await page.locator(".reference", { hasText: "Reposted from" }).getByText("mangoes").waitFor();
    await rafi.createPost("How much?", postId);
    await rafi.createPost(`Ask @${amara.handle}`);
    await page.locator(".reference", { hasText: "Replying to" }).getByText("mangoes").waitFor();
    await saveScreenshot(page, "engagement-feed");

    await authorPage.locator("#notification-count", { hasText: "5" }).waitFor();
    await openTab(authorPage, "Notifications");
    for (const action of ["followed", "liked", "reposted", "replied to", "mentioned"]) {
      await authorPage.locator(".unread", { hasText: `${action} you` }).waitFor();
    }
    await saveScreenshot(authorPage, "engagement-notifications");
    await authorPage.locator("#notification-count").waitFor({ state: "hidden" });
    await clickLink(authorPage, "liked your post");
    const actions = authorPage.locator(`#post-${postId} footer`);
    for (const text of ["Replies 1", "Like 1", "Repost 1"]) await actions.getByText(text).waitFor();
    await clickLink(authorPage, "Back");
    await authorPage.getByRole("heading", { name: "Notifications" }).waitFor();
  });

  await suite.test("the home screen needs no request for a parent or a sender", async (context) => {
    const [amara, rafi] = await signUpPair();
    const lin = await signUp("lin");
    await amara.createPost("Agreed", await lin.createPost("A stranger's post"));
    await amara.callApi("PUT", `/following/${rafi.id}`);
    await amara.sendMessage(await amara.createConversation([rafi, lin], "Market"), "Hello");
    await waitUntil("both have arrived", async () => {
      const lists = await Promise.all(
        ["/feed", "/conversations"].map((it) => rafi.callApi("GET", it)),
      );
      return lists.every(({ items }) => items.length && items[0].last_message !== null);
    });
    const page = await openScreen(context, rafi, "feed");
    await page.route(/\/v1\/(posts\/|accounts\/(?!me))/, () => {});
    await page.reload();
    await page.locator(".reference").getByText("A stranger's post").waitFor();
    const { items } = await rafi.callApi("GET", "/conversations?expand=true");
    assert.equal(items[0].last_message.sender.handle, amara.handle);
  });

  await suite.test("people are found by a prefix, and listed as followers", async (context) => {
    const [amara, rafi] = [await signUp("zuri"), await signUp("rafi")];
    for (let index = 0; index < 5; index += 1) await amara.createPost(`older ${index}`);
    const page = await openScreen(context, rafi, "people");
    await page.getByLabel("Handle").fill("@Zur");
    await clickLink(page, `@${amara.handle}`);
    await clickButton(page, "Follow");
    await page.getByRole("button", { name: "Unfollow" }).waitFor();
    assert.equal((await rafi.callApi("GET", "/feed")).items.length, 3);
    await waitUntil(
      "the follow is known",
      async () => (await amara.callApi("GET", "/followers")).items[0],
    );
    const authorPage = await openScreen(context, amara, "people");
    await clickLink(authorPage, "Followers");
    await authorPage.getByText(`@${rafi.handle}`).waitFor();
  });

  await suite.test("a link admits to a group until it is revoked", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const page = await openScreen(
      context,
      amara,
      `members/${await amara.createConversation([], "Market")}`,
    );
    await clickButton(page, "New invite link");
    const screen = (await page.getByLabel("Anyone with this link").inputValue()).split("#/")[1];
    const guestPage = await openScreen(context, rafi, screen);
    await clickButton(guestPage.locator("article", { hasText: "Market" }), "Join");
    await guestPage.getByRole("log").getByText("joined").waitFor();
    await page.getByText(`@${rafi.handle}`).waitFor();
    await clickButton(page, "Revoke link");
    await page.getByText("no link now").waitFor();
    const latePage = await openScreen(context, await signUp("lin"), screen);
    await latePage.locator(".list:empty:not([aria-busy])").waitFor();
  });

  await suite.test("a post shows once until it is acknowledged", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const release = await holdReplies(page, "**/v1/posts", "POST");
    await submitText(page, "only once");
    await page.locator("article[id]").waitFor();
    assert.equal(await page.getByText("only once").count(), 1);
    release();
  });

  await suite.test(
    "a profile keeps typed text, repeats a save and drops a post",
    async (context) => {
      const amara = await signUp("amara");
      const postId = await amara.createPost("soon deleted");
      const page = await openScreen(context, amara, "profile/me");
      const release = await holdReplies(page, "**/v1/accounts/me", "PATCH");
      await page.getByLabel("Name").fill("Amara Obi");
      const failRequest = (route) => route.fulfill({ status: 502, body: "Bad Gateway" });
      await page.route("**/v1/accounts/me", failRequest, { times: 1 });
      await clickButton(page, "Save");
      await page.getByLabel("Bio").fill("typed meanwhile");
      release();
      await page.locator(".profile .name").getByText("Amara Obi").waitFor();
      assert.equal(await page.getByLabel("Bio").inputValue(), "typed meanwhile");
      await page.locator("#offline-banner").waitFor({ state: "hidden" });
      await amara.callApi("DELETE", `/posts/${postId}`);
      await page.getByText("soon deleted").waitFor({ state: "detached" });
    },
  );

  await suite.test(
    "Back finds the position, and a thread shows a reply and keeps a draft",
    async (context) => {
      const amara = await signUp("amara");
      const postId = await amara.createPost("first");
      for (let index = 0; index < 10; index += 1) await amara.createPost(`earlier ${index}`);
      const page = await openScreen(context, amara, "feed");
      await clickLink(page.locator(`#post-${postId}`), "Replies");
      for (let index = 0; index < 45; index += 1) await amara.createPost(`reply ${index}`, postId);
      await page.getByText("reply 19").waitFor();
      const waitUntilInView = (locator) =>
        waitUntil(`${locator} is in view`, async () => {
          const box = await locator.boundingBox();
          return box && box.y > 0 && box.y < page.viewportSize().height;
        });
      await submitText(page, "my reply");
      await waitUntilInView(page.locator(".new-replies").getByText("my reply"));
      await clickLink(page, "Back");
      await waitUntilInView(page.locator(`#post-${postId}`));
      await clickLink(page.locator(`#post-${postId}`), "Replies");
      await page.locator("textarea").fill("a draft");
      await amara.callApi("DELETE", `/posts/${postId}`);
      await page.locator(`#post-${postId}`).waitFor({ state: "detached" });
      assert.ok(await page.locator("textarea").isVisible());
    },
  );

  await suite.test("no two labels of the map overlap on a phone", async (context) => {
    const page = await openScreen(context, await signUp("amara"), "feed");
    await page.addInitScript(() => {
      const { prototype } = globalThis.CanvasRenderingContext2D;
      const { fillText, reset } = prototype;
      prototype.reset = function () {
        if (this.canvas.id === "satellites") globalThis.labels = [];
        reset.call(this);
      };
      prototype.fillText = function (text, x, y) {
        const { actualBoundingBoxLeft: left, actualBoundingBoxRight: right } =
          this.measureText(text);
        if (this.canvas.id === "satellites") globalThis.labels.push([x - left, x + right, y]);
        fillText.call(this, text, x, y);
      };
    });
    await page.goto(cluster.mapUrl);
    const labels = await (
      await page.waitForFunction(() => globalThis.labels?.length > 2 && [...globalThis.labels])
    ).jsonValue();
    await saveScreenshot(page, "engagement-map");
    for (const [index, [left, right, y]] of labels.entries()) {
      const overlaps = (other) =>
        other[0] < right && left < other[1] && Math.abs(other[2] - y) < 12;
      assert.ok(!labels.slice(index + 1).some(overlaps), JSON.stringify(labels));
    }
  });

  assert.deepEqual(violations, []);
});

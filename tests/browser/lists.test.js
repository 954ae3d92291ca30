// The web client's open lists stay equal to those of the API.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { clickAndAnswer, clickButton, setName, submitText } from "./actions.js";
import { PASSWORD } from "./api-user.js";
import { UNAVAILABLE, startFixture } from "./fixture.js";
import { waitUntil } from "./harness.js";

const FEED_ENTRY_COUNT = 200;

const findText = (page, text) => page.getByText(text, { exact: true });

test("lists", async (suite) => {
  const { violations, signUp, openScreen } = await startFixture(suite);
  /** Returns a reader and two authors whom the reader follows. */
  const signUpFollower = async () => {
    const [reader, ...authors] = await Promise.all(["amara", "rafi", "selam"].map(signUp));
    for (const { id } of authors) await reader.callApi("PUT", `/following/${id}`);
    return [reader, ...authors];
  };
  const createPosts = async (author, postCount, replyTo) => {
    for (let number = 1; number <= postCount; number += 1) {
      await author.createPost(`${author.handle} ${number}`, replyTo);
    }
    return `${author.handle} ${postCount}`;
  };

  await suite.test(
    "an open feed drops a deleted post that 200 newer ones follow",
    async (context) => {
      const [amara, rafi, selam] = await signUpFollower();
      const postId = await rafi.createPost("old post");
      const page = await openScreen(context, amara, "feed");
      await findText(page, "old post").waitFor();
      await findText(page, await createPosts(selam, FEED_ENTRY_COUNT)).waitFor();
      await rafi.callApi("DELETE", `/posts/${postId}`);
      await findText(page, "old post").waitFor({ state: "detached" });
    },
  );

  await suite.test(
    "an open feed drops posts that a blocked author had displaced",
    async (context) => {
      const [amara, rafi, selam] = await signUpFollower();
      await amara.createPost("own post");
      await rafi.createPost("blocked post");
      const postId = await rafi.createPost("deleted post");
      const lastText = await createPosts(selam, FEED_ENTRY_COUNT);
      const page = await openScreen(context, amara, "feed");
      await findText(page, lastText).waitFor();
      await amara.callApi("PUT", `/blocks/${selam.id}`);
      await findText(page, "deleted post").waitFor();
      await rafi.callApi("DELETE", `/posts/${postId}`);
      await findText(page, "deleted post").waitFor({ state: "detached" });
      await findText(page, "blocked post").waitFor();
      await amara.callApi("PUT", `/blocks/${rafi.id}`);
      await findText(page, "blocked post").waitFor({ state: "detached" });
      assert.deepEqual(await page.locator("article .text").allTextContents(), ["own post"]);
    },
  );

  await suite.test("Show more loads the feed again after its cursor expires", async (context) => {
    const [amara, rafi, selam] = await signUpFollower();
    await createPosts(rafi, 21);
    await waitUntil(
      "the feed has two pages",
      async () => (await amara.callApi("GET", "/feed")).next_cursor,
    );
    const page = await openScreen(context, amara, "feed");
    await page.getByText("Show more").waitFor();
    // A hidden page does not refresh, so only the click can load the new posts.
    await page.evaluate("Object.defineProperty(document, 'hidden', { value: true })");
    const lastText = await createPosts(selam, FEED_ENTRY_COUNT + 1);
    await waitUntil("the feed has the last post", async () => {
      return (await amara.callApi("GET", "/feed")).items[0].text === lastText;
    });
    await clickButton(page, "Show more");
    await findText(page, lastText).waitFor();
  });

  await suite.test(
    "a long thread drops an own reply that another device deletes",
    async (context) => {
      const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
      const postId = await rafi.createPost("question");
      await createPosts(rafi, 45, postId);
      const page = await openScreen(context, amara, `post/${postId}`);
      await submitText(page, "own reply");
      await page.locator(".new-replies").getByText("own reply").waitFor();
      const [reply] = (await amara.callApi("GET", "/accounts/me/posts")).items;
      await amara.callApi("DELETE", `/posts/${reply.post_id}`);
      await findText(page, "own reply").waitFor({ state: "detached" });
    },
  );

  await suite.test("the own profile follows a deletion and a new name", async (context) => {
    const amara = await signUp("amara");
    await createPosts(amara, 2);
    const page = await openScreen(context, amara, "profile/me");
    await page.getByLabel("Bio").fill("unsaved");
    await clickAndAnswer(page, page.locator("article").first(), "Delete", "accept");
    await findText(page, "Posts 1").waitFor();
    assert.equal(await page.getByLabel("Bio").inputValue(), "unsaved");
    await setName(page, "Amara Okafor");
    await page.locator("article .name").getByText("Amara Okafor").waitFor();
  });

  await suite.test("a new group without messages is the first chat", async (context) => {
    const amara = await signUp("amara");
    const groupIds = [];
    for (let index = 0; index < 21; index += 1) {
      groupIds.push(await amara.createConversation([], `group ${index}`));
      await amara.sendMessage(groupIds[index], "Hello");
    }
    const page = await openScreen(context, amara, "chats");
    const checkOrder = async (firstTitle) => {
      await findText(page.locator(".row").first(), firstTitle).waitFor();
      const expected = (await amara.callApi("GET", "/conversations")).items.map(
        ({ title }) => title,
      );
      assert.deepEqual(await page.locator(".row .name").allTextContents(), expected);
    };
    await checkOrder("group 20");
    await amara.createConversation([], "empty group");
    await checkOrder("empty group");
    await page.reload();
    await checkOrder("empty group");
    await amara.sendMessage(groupIds[0], "Hello again");
    await checkOrder("group 0");
  });

  await suite.test("a user unfollows a deleted account", async (context) => {
    const [amara, rafi, selam] = await signUpFollower();
    await rafi.callApi("DELETE", "/accounts/me", { password: PASSWORD });
    const page = await openScreen(context, amara, "people");
    const row = page.locator(".row", { hasText: "Unavailable account" });
    await clickButton(row, "Unfollow");
    await row.waitFor({ state: "detached" });
    const { items } = await amara.callApi("GET", "/following");
    assert.deepEqual(
      items.map(({ account_id }) => account_id),
      [selam.id],
    );
  });

  await suite.test("a thread shows its post while its replies are unavailable", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("question");
    const page = await openScreen(context, amara, "people");
    await page.route("**/replies*", (route) => route.fulfill(UNAVAILABLE));
    await page.evaluate(`location.hash = "#/post/${postId}"`);
    await page.locator("article").getByText("question").waitFor();
  });

  await suite.test("unavailable conversations are loaded one at a time", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    for (let index = 0; index < 8; index += 1) await rafi.createConversation([amara], "Market");
    await waitUntil("all are listed", async () => {
      return (await amara.callApi("GET", "/conversations")).items.length === 8;
    });
    const page = await openScreen(context, amara, "chats");
    await page.route("**/v1/conversations?*", async (route) => {
      const json = await (await route.fetch()).json();
      json.items.forEach((item) => (item.kind = "unavailable"));
      await route.fulfill({ json });
    });
    let [requestCount, activeCount, maxActiveCount] = [0, 0, 0];
    await page.route("**/v1/conversations/*", async (route) => {
      maxActiveCount = Math.max(maxActiveCount, (activeCount += 1));
      await sleep(50);
      [requestCount, activeCount] = [requestCount + 1, activeCount - 1];
      await route.fulfill(UNAVAILABLE);
    });
    await page.reload();
    await waitUntil("each was requested twice", () => requestCount >= 16);
    assert.equal(maxActiveCount, 1);
    await page.unrouteAll({ behavior: "wait" });
    await page.getByRole("link", { name: "Market" }).nth(7).waitFor();
  });

  /** Submits `text`, and returns a function that delivers the held replies about that post. */
  const submitWithLateReplies = async (page, user, text) => {
    const heldRoutes = [];
    await page.route("**/v1/posts", async (route) => heldRoutes.push([route, await route.fetch()]));
    await submitText(page, text);
    await page.locator("article:not(.pending)").getByText(text).waitFor();
    const [json] = (await user.callApi("GET", "/feed")).items;
    await page.route("**/v1/posts/*", (route) => route.fulfill({ json }));
    await waitUntil("the reply is held", () => heldRoutes.length);
    return () =>
      waitUntil("the post is acknowledged", async () => {
        for (const [route, response] of heldRoutes.splice(0)) await route.fulfill({ response });
        return !(await page.locator(".pending").count());
      });
  };

  await suite.test("no late reply returns a post that the feed has removed", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const deliverReplies = await submitWithLateReplies(page, amara, "regretted");
    const [{ post_id }] = (await amara.callApi("GET", "/feed")).items;
    const reload = page.waitForResponse(/feed\?limit/);
    await amara.callApi("DELETE", `/posts/${post_id}`);
    await reload;
    await page.locator(".list:empty").waitFor();
    await deliverReplies();
    assert.equal(await page.locator("article").count(), 0);
  });

  await suite.test("a late acknowledgement keeps the feed's order", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const deliverReplies = await submitWithLateReplies(page, amara, "older");
    await amara.createPost("newer");
    await findText(page, "newer").waitFor();
    await deliverReplies();
    assert.deepEqual(await page.locator("article .text").allTextContents(), ["newer", "older"]);
  });

  await suite.test("a late page does not show a reply that the user deleted", async (context) => {
    const amara = await signUp("amara");
    const postId = await amara.createPost("question");
    await amara.createPost("regretted", postId);
    const page = await openScreen(context, amara, `post/${postId}`);
    await findText(page, "regretted").waitFor();
    const json = await amara.callApi("GET", `/posts/${postId}/replies`);
    await clickAndAnswer(page, page.locator("section"), "Delete", "accept");
    await findText(page, "regretted").waitFor({ state: "hidden" });
    json.items.push({ ...json.items[0], post_id: "other", text: "other reply" });
    await page.route("**/replies*", (route) => route.fulfill({ json }));
    await findText(page, "other reply").waitFor();
    assert.ok(await findText(page, "regretted").isHidden());
  });

  assert.deepEqual(violations, []);
});

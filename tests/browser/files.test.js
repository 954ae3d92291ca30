// Photos, voice messages and avatars in the web client.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import {
  PHOTO_PATH,
  chooseFile,
  clickAndAnswer,
  clickButton,
  readMessages,
  submitText,
} from "./actions.js";
import { NO_SERVICE_WORKER, startFixture } from "./fixture.js";
import { saveScreenshot, waitUntil } from "./harness.js";

const LOCATION = "GPS 6.52 3.38";
/** A frame of one pixel, after its delay. */
const GIF_FRAME = "21f904000a000000" + "2c000000000100010000" + "0202440100";

function buildGif(extension = Buffer.alloc(0)) {
  const header = Buffer.from("474946383961" + "01000100800000" + "000000ffffff", "hex");
  return Buffer.concat([header, extension, Buffer.from(`${GIF_FRAME}${GIF_FRAME}3b`, "hex")]);
}

/** Returns a file with the location in its user data, and in the one sample of a data track. */
function buildMp4() {
  const buildBox = (name, ...parts) => {
    const content = Buffer.concat([name, ...parts].map((it) => Buffer.from(it)));
    return Buffer.concat([encodeNumbers(content.length + 4), content]);
  };
  const encodeNumbers = (...numbers) => Buffer.from(new Uint32Array(numbers).buffer).swap32();
  const fileType = buildBox("ftyp", "isom");
  const samples = buildBox(
    "stbl",
    buildBox("stsz", encodeNumbers(0, 0, 1, LOCATION.length)),
    buildBox("stsc", encodeNumbers(0, 1, 1, 1, 1)),
    buildBox("stco", encodeNumbers(0, 1, fileType.length + 8)),
  );
  const media = buildBox(
    "mdia",
    buildBox("hdlr", encodeNumbers(0, 0), "meta"),
    buildBox("minf", samples),
  );
  const movie = buildBox(
    "moov",
    buildBox("trak", media),
    buildBox("udta", buildBox("loci", LOCATION)),
  );
  return Buffer.concat([fileType, buildBox("mdat", LOCATION, "frames"), movie]);
}

/** Returns a file with the location in its tags, which follow a cluster without a length. */
function buildWebm() {
  const tags = `\x12\x54\xc3\x67${String.fromCharCode(0x80 + LOCATION.length)}${LOCATION}`;
  const segment = `\x18\x53\x80\x67\xff\x1f\x43\xb6\x75\xff\xa3\x86frames${tags}`;
  return Buffer.from(`\x1a\x45\xdf\xa3\x80${segment}`, "latin1");
}

function waitForImage(image) {
  return waitUntil("the image is decoded", () => image.evaluate((it) => it.naturalWidth > 0));
}

test("files", async (suite) => {
  const { cluster, violations, signUp, openScreen } = await startFixture(suite, NO_SERVICE_WORKER);
  const openChat = async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    const id = await amara.createConversation([rafi]);
    const pages = [amara, rafi].map((user) => openScreen(context, user, `chat/${id}`));
    return [...(await Promise.all(pages)), amara, id];
  };

  await suite.test(
    "a photo and a recording are sent, shown, played and deleted",
    async (context) => {
      const [sender, reader, amara, id] = await openChat(context);
      await chooseFile(sender, PHOTO_PATH);
      await clickButton(sender, "Record");
      await sender.getByRole("button", { name: "Stop" }).waitFor();
      await sender.waitForTimeout(1200);
      await clickButton(sender, "Stop");
      await sender.getByRole("button", { name: "Remove voice message" }).waitFor();
      await clickButton(sender, "Send");
      await waitForImage(reader.getByRole("img", { name: "Photo" }));
      await reader.getByRole("button", { name: /^Play: Voice message, \d+ s$/ }).click();
      await waitUntil("it plays", () =>
        reader.locator("audio").evaluate((it) => it.currentTime > 0),
      );
      await saveScreenshot(reader, "attachments");
      const [{ attachments }] = (await amara.callApi("GET", `/conversations/${id}/messages`)).items;
      assert.deepEqual(
        attachments.map((it) => it.content_type),
        ["image/jpeg", "audio/webm"],
      );
      await clickAndAnswer(sender, sender.getByRole("log"), "Delete", "accept");
      await reader.getByRole("img").waitFor({ state: "detached" });
      assert.equal(
        (await amara.sendRequest("GET", `/media/${attachments[0].media_id}`)).status,
        404,
      );
    },
  );

  await suite.test("no photo is sent with its metadata, whatever its name", async (context) => {
    const [sender, , amara, id] = await openChat(context);
    const heif = Buffer.from(`\0\0\0\x18ftypheic\0\0\0\0mif1heic${LOCATION}`);
    for (const [name, mimeType, buffer] of [
      ["photo.heic", "image/heic", heif],
      ["photo", "application/octet-stream", heif],
      ["photo.dng", "application/octet-stream", Buffer.from(`II*\0${LOCATION}`)],
    ]) {
      await sender.reload();
      await chooseFile(sender, { name, mimeType, buffer });
      await sender.getByText("cannot remove its location").waitFor({ timeout: 10_000 });
      assert.equal(await sender.getByRole("button", { name: /^Remove / }).count(), 0);
    }
    const buffer = Buffer.concat([await readFile(PHOTO_PATH), Buffer.from(LOCATION)]);
    await chooseFile(sender, { name: "photo", mimeType: "application/octet-stream", buffer });
    await sender.getByRole("button", { name: "Remove photo" }).waitFor();
    await clickButton(sender, "Send");
    const listMessages = async () =>
      (await amara.callApi("GET", `/conversations/${id}/messages`)).items;
    await waitUntil("the photo is sent", async () => (await listMessages()).length);
    const [{ media_id }] = (await listMessages())[0].attachments;
    const response = await amara.sendRequest("GET", `/media/${media_id}`);
    assert.ok(!(await response.text()).includes(LOCATION));
  });

  await suite.test(
    "an upload resumes after a reload and a crash, and delays no text",
    async (context) => {
      const [sender, reader] = await openChat(context);
      const [buffer, offsets] = [randomBytes(300_000), []];
      let isBlocked = true;
      await sender.route("**/content?*", (route) => {
        const offset = Number(new URL(route.request().url()).searchParams.get("offset"));
        if (!isBlocked) offsets.push(offset);
        return isBlocked && offset > 50_000 ? route.abort() : route.continue();
      });
      await chooseFile(sender, { name: "page.html", mimeType: "text/html", buffer });
      await sender.getByRole("button", { name: "Remove file" }).waitFor();
      const failure = sender.waitForEvent("requestfailed", (it) => it.url().includes("/content?"));
      await submitText(sender, "with a file");
      await failure;
      await submitText(sender, "only text");
      assert.deepEqual(await readMessages(reader, 1), ["only text"]);
      await sender.reload();
      const { owner } = JSON.parse(await cluster.runCommand("status --json --at 6.5244,3.3792"));
      process.kill(owner.pid, "SIGKILL");
      isBlocked = false;
      const download = reader.waitForEvent("download");
      await reader.getByRole("button", { name: "Save: page.html, 300 KB" }).click();
      assert.ok(buffer.equals(await readFile(await (await download).path())));
      assert.ok(Math.min(...offsets) > 20_000, `it sent the parts at ${offsets} again`);
      const countStoredFiles = async () =>
        (await (await globalThis.caches.open("zimra.files")).keys()).length;
      await waitUntil(
        "no copy is left",
        async () => (await sender.evaluate(countStoredFiles)) === 0,
      );
    },
  );

  await suite.test(
    "a post and a profile show photos, and a large file is refused",
    async (context) => {
      const amara = await signUp("amara");
      const page = await openScreen(context, amara, "feed");
      await chooseFile(page, {
        name: "a.ogg",
        mimeType: "audio/ogg",
        buffer: randomBytes(1_100_000),
      });
      await page.getByText("A file must have between 1 byte and 1 MB.").waitFor();
      await chooseFile(page, PHOTO_PATH);
      await page.getByRole("button", { name: "Remove photo" }).waitFor();
      await submitText(page, "a photo");
      await waitForImage(page.getByRole("article").getByRole("img"));
      await saveScreenshot(page, "photo-post");
      await page.goto(`${cluster.url}/#/profile/me`);
      await page.getByRole("button", { name: "Change photo" }).waitFor();
      await chooseFile(page, PHOTO_PATH);
      const visitor = await signUp("rafi");
      await waitForImage(page.locator(".profile .avatar img"));
      const visitorPage = await openScreen(context, visitor, `profile/${amara.id}`);
      await waitForImage(visitorPage.locator(".profile .avatar img"));
      await clickButton(page, "Remove photo");
      await page.locator(".profile .avatar img").waitFor({ state: "detached" });
    },
  );

  /** Posts `file`, and returns its type and bytes as others get them. */
  const postFile = async (page, user, file) => {
    const listPosts = async () => (await user.callApi("GET", "/accounts/me/posts")).items;
    await chooseFile(page, file);
    await page.getByRole("button", { name: /^Remove / }).waitFor();
    await submitText(page, file.name);
    await waitUntil("the post is stored", async () => (await listPosts())[0]?.text === file.name);
    const [{ media_id, content_type }] = (await listPosts())[0].attachments;
    const response = await user.sendRequest("GET", `/media/${media_id}`);
    return [content_type, Buffer.from(await response.arrayBuffer())];
  };

  await suite.test("an animated GIF keeps its frames, but no comment", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    const comment = Buffer.from([0x21, 0xfe, LOCATION.length, ...Buffer.from(LOCATION), 0]);
    const file = { name: "a.gif", mimeType: "image/gif", buffer: buildGif(comment) };
    assert.deepEqual(await postFile(page, amara, file), ["image/gif", buildGif()]);
  });

  await suite.test("a video loses its location, and keeps its frames", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    for (const [mimeType, buffer] of [
      ["video/mp4", buildMp4()],
      ["video/webm", buildWebm()],
    ]) {
      const [type, bytes] = await postFile(page, amara, {
        name: mimeType.slice(6),
        mimeType,
        buffer,
      });
      assert.deepEqual([type, bytes.length], [mimeType, buffer.length]);
      assert.ok(bytes.includes("frames") && !bytes.includes(LOCATION), bytes.toString("latin1"));
    }
  });

  await suite.test("a damaged JPEG replaces no avatar, and is not attached", async (context) => {
    const amara = await signUp("amara");
    const page = await openScreen(context, amara, "feed");
    await page.getByRole("heading", { name: "Feed" }).waitFor();
    const jpeg = await page.screenshot({ type: "jpeg" });
    const buffers = [
      jpeg.subarray(0, Math.floor(jpeg.length / 2)),
      Buffer.concat([jpeg.subarray(0, 3), Buffer.alloc(1000, 7)]),
    ];
    for (const screen of ["feed", "profile/me"]) {
      for (const buffer of buffers) {
        await page.goto(`${cluster.url}/#/${screen}`);
        await page.reload();
        await chooseFile(page, { name: "a.jpg", mimeType: "image/jpeg", buffer });
        await page.getByText("That photo is damaged.").waitFor();
        assert.equal(await page.getByRole("button", { name: "Remove photo" }).count(), 0);
      }
    }
    assert.equal((await amara.callApi("GET", "/accounts/me")).avatar, undefined);
    await chooseFile(page, { name: "a.jpg", mimeType: "image/jpeg", buffer: jpeg });
    await waitForImage(page.locator(".profile .avatar img"));
  });

  assert.deepEqual(violations, []);
});

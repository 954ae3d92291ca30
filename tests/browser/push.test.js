// Web Push, against a push service that decrypts and verifies with other libraries than the satellites'.

import assert from "node:assert/strict";
import { createECDH, createPublicKey, randomBytes, verify } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createSecureServer } from "node:http2";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";

import * as ece from "http_ece";

import { startFixture } from "./fixture.js";
import { runProgram, waitUntil } from "./harness.js";

const LAGOS = "6.5244,3.3792";
const CONTACT = "mailto:operator@example.org";

async function listen(suite, server, scheme) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  suite.after(() => void server.close());
  return `${scheme}://127.0.0.1:${server.address().port}`;
}

/** Starts an HTTPS service whose certificate the satellites trust. It records requests by path. */
async function startPushService(suite, directory) {
  const [keyPath, certificatePath] = ["key.pem", "push.pem"].map((name) => join(directory, name));
  await runProgram("openssl", [
    ..."req -x509 -newkey rsa:2048 -noenc -subj /CN=push".split(" "),
    ..."-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE".split(" "),
    ...["-out", certificatePath, "-keyout", keyPath],
  ]);
  process.env.SSL_CERT_FILE = certificatePath;
  const requests = new Map();
  const options = { key: await readFile(keyPath), cert: await readFile(certificatePath) };
  const server = createSecureServer(options, async (request, response) => {
    requests.set(request.url, { headers: request.headers, body: await buffer(request) });
    response.writeHead(201).end();
  });
  return { origin: await listen(suite, server, "https"), requests };
}

function createDevice(origin, name) {
  const [privateKey, authSecret] = [createECDH("prime256v1"), randomBytes(16)];
  const keys = {
    p256dh: privateKey.generateKeys("base64url"),
    auth: authSecret.toString("base64"),
  };
  return {
    subscription: { endpoint: `${origin}/${name}`, expirationTime: null, keys },
    decryptBody: (body) => ece.decrypt(body, { version: "aes128gcm", privateKey, authSecret }),
  };
}

/** Returns the claims of a VAPID header, after checking its signature with `serverKey`. */
function verifyAuthorization(authorization, serverKey) {
  const [, token, signature, key] = authorization.match(/^vapid t=(.+)\.(.+), k=(.+)$/);
  assert.equal(key, serverKey);
  const point = Buffer.from(key, "base64url");
  const [x, y] = [1, 33].map((start) => point.toString("base64url", start, start + 32));
  const publicKey = createPublicKey({ key: { kty: "EC", crv: "P-256", x, y }, format: "jwk" });
  const options = { key: publicKey, dsaEncoding: "ieee-p1363" };
  assert.ok(verify("sha256", Buffer.from(token), options, Buffer.from(signature, "base64url")));
  return JSON.parse(Buffer.from(token.split(".")[1], "base64url"));
}

test("push", async (suite) => {
  const directory = await mkdtemp(join(tmpdir(), "zimra-push-"));
  const { origin, requests } = await startPushService(suite, directory);
  const silentRequests = [];
  const silentServer = createServer((request) => silentRequests.push(request));
  const silentOrigin = await listen(suite, silentServer, "http");
  const profilePath = join(directory, "profile.toml");
  const origins = JSON.stringify([origin, silentOrigin]);
  await writeFile(profilePath, `[push]\norigins = ${origins}\ncontact = "${CONTACT}"\n`);
  const { cluster, violations, signUp, openScreen } = await startFixture(
    suite,
    { permissions: ["notifications"] },
    ["--profile", profilePath],
  );
  suite.after(() => rm(directory, { recursive: true }));
  // A request causes no push.
  const acceptEveryone = (user) =>
    user.callApi("PATCH", "/accounts/me/settings", { conversations_from: "everyone" });
  const waitForPush = async (name) => {
    await waitUntil(`a push to ${name} arrives`, () => requests.has(`/${name}`));
    return requests.get(`/${name}`);
  };

  await suite.test("a closed page is notified, also after an owner's crash", async (context) => {
    const [amara, rafi] = [await signUp("amara"), await signUp("rafi")];
    await acceptEveryone(amara);
    const chatId = await rafi.createConversation([amara]);
    const { subscription, decryptBody } = createDevice(origin, "browser");
    const page = await openScreen(context, amara, "settings");
    // Chromium's own push service is on the internet.
    await page.evaluate((json) => {
      globalThis.PushManager.prototype.subscribe = async (options) => {
        globalThis.serverKey = options.applicationServerKey;
        return { toJSON: () => json };
      };
    }, subscription);
    const toggle = page.getByLabel("Notify me while Zimra is closed");
    await toggle.click();
    await waitUntil("the browser has subscribed", () => toggle.isChecked());
    const serverKey = await page.evaluate("serverKey");
    await page.goto(`${cluster.url}/icon.svg`);

    await cluster.runCommand(`fault kill --at ${LAGOS}`);
    await waitUntil(
      "the cell has a holder",
      async () => (await amara.sendRequest("GET", "/push")).ok,
    );
    await rafi.sendMessage(chatId, "secret");
    const { headers, body } = await waitForPush("browser");
    const { aud, sub, exp } = verifyAuthorization(headers.authorization, serverKey);
    assert.deepEqual([aud, sub, headers["content-encoding"]], [origin, CONTACT, "aes128gcm"]);
    assert.ok(exp > Date.now() / 1000 && exp < Date.now() / 1000 + 86_400 && headers.ttl > 0);
    const data = decryptBody(body).toString();
    assert.deepEqual(JSON.parse(data).conversations, [
      { conversation_id: chatId, last_sequence: 1, unread_count: 1 },
    ]);

    const session = await page.context().newCDPSession(page);
    const update = new Promise((resolve) =>
      session.on("ServiceWorker.workerRegistrationUpdated", (event) =>
        event.registrations.forEach(resolve),
      ),
    );
    await session.send("ServiceWorker.enable");
    const { registrationId } = await update;
    await session.send("ServiceWorker.deliverPushMessage", {
      origin: cluster.url,
      registrationId,
      data,
    });
    const listNotifications = () =>
      page.evaluate(async () => {
        const notifications = await (await navigator.serviceWorker.ready).getNotifications();
        return notifications.map((it) => [it.body, it.data]);
      });
    await waitUntil("a notification is shown", async () => (await listNotifications()).length);
    assert.deepEqual(await listNotifications(), [["1 unread message", `/#/chat/${chatId}`]]);

    const renewed = createDevice(origin, "renewed").subscription;
    await page
      .context()
      .serviceWorkers()[0]
      .evaluate((json) => {
        globalThis.PushManager.prototype.subscribe = async () => json;
        const event = Object.assign(new Event("pushsubscriptionchange"), { waitUntil() {} });
        globalThis.dispatchEvent(event);
      }, renewed);
    await waitUntil(
      "the service worker has renewed the subscription",
      async () => (await amara.callApi("GET", "/push")).endpoint === renewed.endpoint,
    );

    await page.goto(`${cluster.url}/#/settings`);
    await waitUntil("the switch is on", () => toggle.isChecked());
    await toggle.click();
    await waitUntil("the switch is off", async () => !(await toggle.isChecked()));
    assert.equal((await amara.callApi("GET", "/push")).endpoint, null);
  });

  await suite.test("a push service that never answers delays no other", async () => {
    const [amara, rafi, chidi] = [
      await signUp("amara"),
      await signUp("rafi"),
      await signUp("chidi"),
    ];
    await Promise.all([amara, chidi].map(acceptEveryone));
    await amara.callApi("PUT", "/push", createDevice(silentOrigin, "silent").subscription);
    await chidi.callApi("PUT", "/push", createDevice(origin, "other").subscription);
    await rafi.sendMessage(await rafi.createConversation([amara]), "first");
    await waitUntil("the silent service has a request", () => silentRequests.length);
    await rafi.sendMessage(await rafi.createConversation([chidi]), "second");
    await waitForPush("other");
    assert.equal(silentRequests[0].socket.destroyed, false);
  });

  await suite.test("an invalid subscription gets an error that names its cause", async () => {
    const amara = await signUp("amara");
    const { endpoint, keys } = createDevice(origin, "invalid").subscription;
    const offCurve = Buffer.alloc(65, 4).toString("base64url");
    for (const [body, expected] of [
      [{ endpoint: "https://example.org/a", keys }, /^endpoint must be a URL at one of https:/],
      [{ endpoint: `${endpoint} b`, keys }, /^endpoint must be a URL$/],
      [{ endpoint, keys: { ...keys, auth: "AAAA" } }, /^keys.auth must be 16 bytes/],
      [{ endpoint, keys: { ...keys, p256dh: offCurve } }, /^keys.p256dh must be a point/],
    ]) {
      const { status, detail } = await (await amara.sendRequest("PUT", "/push", body)).json();
      assert.equal(status, 400);
      assert.match(detail, expected);
    }
  });

  assert.deepEqual(violations, []);
});

// Third-party clients and proxies against a real cluster. It needs nginx and openssl.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { connect } from "node:tls";

import { EventSource } from "eventsource";

import { ApiUser } from "./api-user.js";
import {
  issueCertificate,
  startBrowser,
  startCluster,
  startProcess,
  waitUntil,
} from "./harness.js";

test("third-party apps", async (suite) => {
  const cluster = await startCluster(suite);
  const amara = await ApiUser.signUp(cluster.url, "amara");
  const rafi = await ApiUser.signUp(cluster.url, "rafi");
  const conversationId = await amara.createConversation([rafi]);
  const { token } = amara.credentials;
  const site = await startSite();
  suite.after(() => site.server.close());
  const page = await (await startBrowser(suite)).newPage();
  await page.goto(site.url);

  /** Opens the stream with the npm package, and returns the texts that it has received. */
  const followMessages = async (context, url) => {
    const headers = { Authorization: `Bearer ${token}` };
    const events = new EventSource(`${url}/v1/events`, {
      fetch: (input, init) => fetch(input, { ...init, headers: { ...init.headers, ...headers } }),
    });
    context.after(() => events.close());
    const texts = [];
    events.onmessage = ({ data }) => texts.push(JSON.parse(data).text);
    await once(events, "ready", { signal: AbortSignal.timeout(30_000) });
    return texts;
  };

  await suite.test(
    "a page on another origin writes, and reads errors, but not /admin/",
    async () => {
      const fetchStatus = (url, init) =>
        page.evaluate(
          ([url, init]) =>
            fetch(url, init).then(
              ({ status }) => status,
              ({ name }) => name,
            ),
          [url, init],
        );
      const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": "1" };
      const write = { method: "PATCH", headers, body: '{"bio": "Hello"}' };
      assert.equal(await fetchStatus(`${cluster.url}/v1/accounts/me`, write), 200);
      assert.equal(await fetchStatus(`${cluster.url}/v1/feed`), 401);
      assert.equal(await fetchStatus(`${cluster.url}/v1/unknown`, { headers }), 404);
      const read = { headers: { Authorization: `Bearer ${cluster.mapUrl.split("=")[1]}` } };
      assert.equal((await fetch(`${cluster.url}/admin/layout`, read)).status, 200);
      assert.equal(await fetchStatus(`${cluster.url}/admin/layout`, read), "TypeError");
    },
  );

  await suite.test("standard clients miss no message across a restart", async (context) => {
    const terminal = await cluster.startTerminal();
    const texts = await followMessages(context, terminal.url);
    await page.evaluate((url) => {
      const events = new EventSource(url);
      globalThis.texts = [];
      events.onmessage = ({ data }) => globalThis.texts.push(JSON.parse(data).text);
      return new Promise((resolve) => events.addEventListener("ready", resolve));
    }, `${terminal.url}/v1/events?access_token=${token}`);
    await terminal.stopProcess();
    await rafi.sendMessage(conversationId, "during the restart");
    await cluster.startTerminal(new URL(terminal.url).port);
    await page.waitForFunction("texts.length");
    await waitUntil("the message arrives", () => texts.length);
    assert.deepEqual([texts, await page.evaluate("texts")], Array(2).fill(["during the restart"]));
  });

  await suite.test("events pass nginx with its defaults", async (context) => {
    const texts = await followMessages(context, await startNginx(context, cluster));
    await rafi.sendMessage(conversationId, "through the proxy");
    await waitUntil("the message arrives", () => texts.length);
    assert.deepEqual(texts, ["through the proxy"]);
  });

  await suite.test("a keep-alive ends no event", async () => {
    const { since_cursor } = await amara.callApi("GET", "/conversations");
    const reader = (
      await amara.sendRequest("GET", `/events?since=${since_cursor}`)
    ).body.getReader();
    assert.match(new TextDecoder().decode((await reader.read()).value), /^:.*\n$/);
    await reader.cancel();
  });

  await suite.test("a renewed certificate needs no restart", async () => {
    const options = await issueCertificate(cluster.directory, "first");
    const { port } = new URL((await cluster.startTerminal(0, ...options)).url);
    const readName = async () => {
      const socket = connect({ host: "127.0.0.1", port, rejectUnauthorized: false });
      await once(socket, "secureConnect");
      const name = socket.getPeerCertificate().subject.CN;
      socket.destroy();
      return name;
    };
    assert.equal(await readName(), "first");
    await issueCertificate(cluster.directory, "second");
    await waitUntil("the new certificate is served", async () => (await readName()) === "second");
  });

  await suite.test("EventSource keeps reconnecting while no satellite answers", async () => {
    const { url } = await cluster.startTerminal();
    await cluster.stopProcess();
    const readyState = await page.evaluate((url) => {
      const events = new EventSource(url);
      return new Promise((resolve) => {
        events.onerror = ({ data }) => data ?? resolve(events.readyState);
      });
    }, `${url}/v1/events?access_token=${token}`);
    assert.equal(readyState, EventSource.CONNECTING);
  });
});

/** Serves an empty page on a free port. */
async function startSite() {
  const server = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  await once(server, "listening");
  return { server, url: `http://127.0.0.1:${server.address().port}` };
}

/** Returns the URL of a proxy whose only other settings are the paths of its files. */
async function startNginx(context, { directory, url }) {
  const site = await startSite();
  site.server.close();
  const kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const configuration = `daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off; ${kinds.map((kind) => `${kind}_temp_path ${kind};`).join(" ")}
      server { listen ${new URL(site.url).host}; location / { proxy_pass ${url}; } }
    }`;
  await writeFile(join(directory, "nginx.conf"), configuration);
  const nginx = startProcess("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "stderr"]);
  context.after(nginx.stopProcess);
  await waitUntil("nginx listens", () => fetch(`${site.url}/healthz`).catch(() => false));
  return site.url;
}

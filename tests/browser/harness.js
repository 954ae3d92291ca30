// Starts a cluster and Chromium for one test, and ends them after it.
//
// ZIMRA_BINARY and CHROMIUM_BINARY override the programs, and BASE_PORT the satellites' first port.
// If SCREENSHOT_DIRECTORY is set, tests save screenshots there.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const ZIMRA_BINARY =
  process.env.ZIMRA_BINARY ?? join(import.meta.dirname, "../../target/debug/zimra");
const SATELLITE_COUNT = 32;
const FIRST_BASE_PORT = Number(process.env.BASE_PORT ?? 17_500);
const TERMINAL_COMMAND = ["terminal", "--latitude=6.5244", "--longitude=3.3792"];
const TIMEOUT_MS = 30_000;

export const runProgram = promisify(execFile);

/** Starts the `dev` profile. Returns its terminal, with functions that run `zimra` against it. */
export async function startCluster(test, extraArguments = []) {
  const directory = await mkdtemp(join(tmpdir(), "zimra-browser-"));
  const env = { ...process.env, ZIMRA_DATA_DIR: directory };
  const servers = [];
  test.after(async () => {
    await Promise.all(servers.map((server) => server.stopProcess()));
    await rm(directory, { recursive: true });
  });
  const startServer = async (options) => {
    const server = startProcess(ZIMRA_BINARY, options, env);
    servers.push(server);
    for await (const line of createInterface(server.child.stdout)) {
      const [label, mapUrl] = line.split(/ +/);
      if (label === "map") return { ...server, url: new URL(mapUrl).origin, mapUrl };
    }
    assert.fail(`zimra ${options[0]} exited before it was ready`);
  };
  const options = ["--http", "127.0.0.1:0", "--base-port", await findBasePort()];
  return {
    ...(await startServer(["up", ...options, ...extraArguments])),
    directory,
    runCommand: async (command) =>
      (await runProgram(ZIMRA_BINARY, command.split(" "), { env })).stdout,
    startTerminal: (port = 0, ...extraOptions) =>
      startServer([...TERMINAL_COMMAND, `--http=127.0.0.1:${port}`, ...extraOptions]),
  };
}

/** Returns the child, and a function that ends it even if it is paused. */
export function startProcess(program, options, env) {
  const child = spawn(program, options, { env, stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const stopProcess = () => {
    child.kill();
    child.kill("SIGCONT");
    return exit;
  };
  return { child, stopProcess };
}

/** Writes a self-signed certificate for `name`, and returns the terminal's options that use it. */
export async function issueCertificate(directory, name) {
  const [certificatePath, keyPath] = [
    join(directory, "certificate.pem"),
    join(directory, "key.pem"),
  ];
  await runProgram("openssl", [
    ...`req -x509 -newkey rsa:2048 -noenc -subj /CN=${name}`.split(" "),
    ...["-out", certificatePath, "-keyout", keyPath],
  ]);
  return [`--tls-certificate=${certificatePath}`, `--tls-key=${keyPath}`];
}

export async function waitUntil(description, condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(50);
  }
}

export async function startBrowser(test, hasBackForwardCache = true) {
  const executablePath =
    process.env.CHROMIUM_BINARY ?? (await runProgram("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({
    executablePath,
    // The microphone is a generated tone.
    args: ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"],
    // Users have this cache, and Playwright turns it off by default.
    ignoreDefaultArgs: hasBackForwardCache && ["--disable-back-forward-cache"],
  });
  test.after(() => browser.close());
  return browser;
}

/** Opens `url` in a new profile. `violations` collects script errors and foreign requests. */
export async function openPage(browser, url, violations, options) {
  const page = await (await browser.newContext(options)).newPage();
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) violations.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) violations.push(request.url());
  });
  await page.goto(url);
  return page;
}

export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

async function findBasePort() {
  let basePort = FIRST_BASE_PORT;
  for (let port = basePort; port < basePort + SATELLITE_COUNT; port += 1) {
    const server = createServer().listen(port, "127.0.0.1");
    await once(server, "listening").catch(() => (basePort = port + 1));
    server.close();
  }
  return basePort;
}

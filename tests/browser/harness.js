// Starts a cluster and Chromium for one test, and ends them after it.
//
// ZIMRA_BINARY and CHROMIUM_BINARY override the programs. If SCREENSHOT_DIRECTORY is set, tests save
// screenshots there.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const ZIMRA_BINARY =
  process.env.ZIMRA_BINARY ?? join(import.meta.dirname, "../../target/debug/zimra");
const SATELLITE_COUNT = 32;
const FIRST_BASE_PORT = 17_500;

const runProgram = promisify(execFile);

/** Starts the `dev` profile. Returns its URLs and a function that runs `zimra` against it. */
export async function startCluster(test, extraArguments = []) {
  const directory = await mkdtemp(join(tmpdir(), "zimra-browser-"));
  const env = { ...process.env, ZIMRA_DATA_DIR: directory };
  const basePort = await findBasePort();
  const options = ["--http", "127.0.0.1:0", "--base-port", basePort, ...extraArguments];
  const child = spawn(ZIMRA_BINARY, ["up", ...options], {
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  test.after(async () => {
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  });
  const runCommand = async (command) =>
    (await runProgram(ZIMRA_BINARY, command.split(" "), { env })).stdout;
  for await (const line of createInterface(child.stdout)) {
    const [label, mapUrl] = line.split(/ +/);
    if (label === "map") return { url: new URL(mapUrl).origin, mapUrl, runCommand };
  }
  assert.fail("zimra up exited before it was ready");
}

export async function startBrowser(test) {
  const executablePath =
    process.env.CHROMIUM_BINARY ?? (await runProgram("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({ executablePath });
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

// The operator's map, compared with what `zimra status` reports about a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";

import { openPage, saveScreenshot, startBrowser, startCluster, waitUntil } from "./harness.js";

const LAGOS = "6.5244,3.3792";
const DHAKA = "23.81,90.41";
const DESKTOP = { viewport: { width: 1280, height: 760 } };

test("map of a cluster whose cells hand off", async (suite) => {
  const browser = await startBrowser(suite);
  const { url, mapUrl } = await startCluster(suite, ["--demo"]);
  const violations = [];

  await suite.test("a link without the token shows no state", async () => {
    const page = await openPage(browser, `${url}/admin`, violations, DESKTOP);
    await page.getByText("Not authorized").waitFor();
    assert.equal(await page.locator("#totals").textContent(), "");
  });

  await suite.test("a handoff appears live, and no request fails", async () => {
    const page = await openPage(browser, mapUrl, violations, DESKTOP);
    await page.getByText("32 of 32 satellites up · 7 cells").waitFor();
    const owner = (await page.locator("#owner").getByText("satellite").textContent()).split(" ")[1];
    await page.getByText(`handoff ${owner} →`).waitFor();
    assert.match(await page.locator("#headline").textContent(), /Lagos changed satellites/);
    assert.match(await page.locator("#subheading").textContent(), /\d+ requests?, none failed/);
    await saveScreenshot(page, "map");
  });

  assert.deepEqual(violations, []);
});

test("map of a cluster whose orbits are too slow for a handoff", async (suite) => {
  const browser = await startBrowser(suite);
  const cluster = await startCluster(suite, ["--demo", "--time-scale", "0.001"]);
  const { mapUrl, runCommand, startTerminal, stopProcess } = cluster;
  const getStatus = async (options = "") => JSON.parse(await runCommand(`status --json${options}`));
  const violations = [];
  const page = await openPage(browser, mapUrl, violations, DESKTOP);
  const expectCell = async (location) => {
    const { cell, owner, lease_number } = await getStatus(` --at ${location}`);
    const expected = {
      "cell-id": cell,
      owner: `satellite ${owner.id}`,
      "lease-number": lease_number,
    };
    for (const [id, text] of Object.entries(expected)) {
      await page.locator(`#${id}`).getByText(`${text}`, { exact: true }).waitFor();
    }
  };

  await suite.test("a cell is selected by name, or by a click after panning", async () => {
    await expectCell(LAGOS);
    await page.getByRole("button", { name: "Dhaka" }).click();
    await expectCell(DHAKA);
    // Zooming in on Dhaka moves Lagos out of view, so selecting Lagos centres it.
    await page.getByRole("button", { name: "Zoom in" }).click({ clickCount: 2 });
    await page.getByRole("button", { name: "Lagos" }).click();
    await page.getByRole("button", { name: "Dakar" }).click();
    const { x, y, width, height } = await page.locator("#satellites").boundingBox();
    await page.mouse.move(x + width / 2, y + height / 2);
    await page.mouse.down();
    await page.mouse.move(x + width / 4, y + height / 3);
    await page.mouse.up();
    assert.equal(await page.locator("#cell-name").textContent(), "Dakar");
    await page.mouse.click(x + width / 4, y + height / 3);
    await expectCell(LAGOS);
  });

  await suite.test("satellites are where the schedule has them", async () => {
    const { satellites } = await getStatus();
    const positions = await page.evaluate(
      async ([token, ids, timeUs]) => {
        const { computePosition } = await import("/admin/orbit.js");
        const headers = { Authorization: `Bearer ${token}` };
        const layout = await (await fetch("layout", { headers })).json();
        return ids.map((id) => computePosition(layout, id, timeUs));
      },
      [mapUrl.split("=")[1], satellites.map(({ id }) => id), Date.now() * 1000],
    );
    for (const { id, latitude, longitude } of satellites) {
      const turns = (positions[id].longitude - longitude) / 360;
      const errorDegrees = Math.hypot(
        positions[id].latitude - latitude,
        360 * (turns - Math.round(turns)),
      );
      assert.ok(errorDegrees < 0.02, `satellite ${id} is off by ${errorDegrees} degrees`);
    }
  });

  const checkNoState = async (mapPage) => {
    for (const id of ["headline", "subheading", "handoffs"]) {
      assert.equal(await mapPage.locator(`#${id}`).textContent(), "");
    }
    assert.equal(await mapPage.locator("#totals").textContent(), "The terminal does not answer");
    assert.ok(await mapPage.locator("#lease").isHidden());
  };

  await suite.test("the map shows no state while its terminal is paused", async (context) => {
    const terminal = await startTerminal();
    const terminalPage = await openPage(browser, terminal.mapUrl, violations, DESKTOP);
    context.after(() => terminalPage.close());
    await terminalPage.getByText("32 of 32 satellites up").waitFor();
    const failedUrls = [];
    terminalPage.on("requestfailed", (request) => failedUrls.push(request.url()));
    terminal.child.kill("SIGSTOP");
    await terminalPage.getByText("Disconnected").waitFor();
    assert.doesNotMatch(failedUrls.join(), /admin\/state/, "the map waited for its poll's timeout");
    await checkNoState(terminalPage);
    terminal.child.kill("SIGCONT");
    await terminalPage.getByText("32 of 32 satellites up").waitFor();
  });

  await suite.test(
    "an election after an unreported lease has no previous owner",
    async (context) => {
      const gapPage = await openPage(browser, mapUrl, violations, DESKTOP);
      context.after(() => gapPage.close());
      const { cell } = await getStatus(` --at ${LAGOS}`);
      const state = await (await gapPage.waitForResponse(/admin\/state/)).json();
      // The holder of lease 3 is dead, so a terminal that did not poll it earlier lacks that lease.
      // A failed election used number 5.
      state.handoffs.items = [1, 2, 4, 6].map((lease_number) => {
        return {
          cell,
          time_us: state.time_us,
          owner: 10 + lease_number,
          lease_number,
          previous_number: Math.min(lease_number - 1, 4),
          is_planned: false,
        };
      });
      await gapPage.route(/admin\/state\?$/, (route) => route.fulfill({ json: state }));
      await gapPage.reload();
      await gapPage.getByText("election 11 → 12").waitFor();
      await gapPage.getByText("election 14 → 16").waitFor();
      assert.match(await gapPage.locator("#handoffs").textContent(), /4election +→ 14/);
    },
  );

  await suite.test("killing the owner shows an election and an unhealthy cluster", async () => {
    const { owner } = await getStatus(` --at ${LAGOS}`);
    await runCommand(`fault kill --at ${LAGOS} --duration-ms 600000`);
    await page.getByText(`election ${owner.id} →`).waitFor();
    await page.getByText("31 of 32 satellites up").waitFor();
    await page.getByText("Unhealthy").waitFor();
    await saveScreenshot(page, "map-failover");
  });

  /** Pauses them first, so that the cell cannot replace one before the next is dead. */
  const killSatellites = async (satellites) => {
    for (const { pid } of satellites) process.kill(pid, "SIGSTOP");
    for (const { id } of satellites) {
      await runCommand(`fault kill --satellite ${id} --duration-ms 600000`);
    }
  };

  await suite.test("dead replicas are listed as unreachable", async () => {
    await page.getByRole("button", { name: "Dhaka" }).click();
    const { owner, replicas } = await getStatus(` --at ${DHAKA}`);
    const [first, second] = replicas.map(({ id }) => id);
    await killSatellites(replicas);
    await page.getByText("unavailable until a majority").waitFor();
    const listIds = async (id) => (await page.locator(id).textContent()).split(", ").map(Number);
    await waitUntil(
      "both are unreachable",
      async () => (await listIds("#unreachable")).length >= 2,
    );
    assert.ok(!(await listIds("#replicas")).some((id) => id === first || id === second));
    await saveScreenshot(page, "map-dead-replicas");
    await killSatellites([owner]);
  });

  await suite.test("a cell without replicas is not shown as never created", async () => {
    const terminalPage = await openPage(
      browser,
      (await startTerminal()).mapUrl,
      violations,
      DESKTOP,
    );
    await page.getByText(/no replica of it answers|state of this cell is unknown/).waitFor();
    await saveScreenshot(page, "map-lost-cell");
    await stopProcess();
    await terminalPage.getByText("0 of 32 satellites up").waitFor();
    await terminalPage.getByText("The state of this cell is unknown").waitFor();
  });

  await suite.test("the map of a stopped cluster shows no satellite as up", async () => {
    await page.getByText("Disconnected").waitFor();
    await checkNoState(page);
    await saveScreenshot(page, "map-stopped");
  });

  assert.deepEqual(violations, []);
});

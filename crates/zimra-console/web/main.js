// Starts the map, and polls the cluster's state while the page is visible.

import { getElement } from "/dom.js";
import { drawChart } from "./chart.js";
import { buildLandPath, drawGroundLayer } from "./ground-layer.js";
import { Model } from "./model.js";
import { showHealth, showPanel, showSites, showSummary } from "./panel.js";
import { drawSatelliteLayer } from "./satellite-layer.js";
import { Viewport } from "./viewport.js";

/** @import { MapState, Point, Site } from "./types" */

const REQUEST_TIMEOUT_MS = 30_000;
const PROBE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 2000;
const RETRY_DELAY_MS = 1000;
const MAX_SELECTION_DISTANCE_PX = 20;

const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
addEventListener("hashchange", () => location.reload());

const [layout, landRings] = await Promise.all([fetchJson("layout"), fetchJson("land.json")]);
const land = buildLandPath(landRings);
const model = new Model(layout);
let isGroundStale = true;
const viewport = new Viewport(getElement("satellites"), () => (isGroundStale = true), selectPoint);
for (const [id, factor] of Object.entries({ "zoom-in": 2, "zoom-out": 0.5 })) {
  getElement(id).onclick = () => {
    viewport.revealPosition(model.selection);
    viewport.zoomView(factor, viewport.projectPosition(model.selection));
  };
}
showSites(layout.sites, selectSite);
pollState();
requestAnimationFrame(drawFrame);

/**
 * Retries until it succeeds. If the token is refused, it explains that and never resolves.
 * @param {string} path
 * @param {() => void} [handleFailure]
 */
async function fetchJson(path, handleFailure) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
  for (;;) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(path, { headers, signal }).catch(() => null);
    const body = response?.ok && (await response.json().catch(() => null));
    if (body) return body;
    handleFailure?.();
    if (response?.status === 401) {
      showHealth("Not authorized");
      showSummary("This map is for operators.", "Open the whole link that `zimra up` prints.");
      return new Promise(() => {});
    }
    showHealth("Disconnected");
    await waitUntilVisible(RETRY_DELAY_MS);
  }
}

async function pollState() {
  for (let query = ""; ;) {
    const pollController = new AbortController();
    probeTerminal(pollController.signal);
    /** @type {MapState} */
    const state = await fetchJson(`state?${query}`, clearState);
    pollController.abort();
    if (state.started_at_us !== layout.started_at_us) return location.reload();
    query = `handoffs=${state.handoffs.next_position}&samples=${state.samples.next_position}`;
    model.applyState(state);
    isGroundStale = true;
    showHealth(state.healthy ? "Healthy" : "Unhealthy", state.healthy);
    showSelection();
    await waitUntilVisible(state.refresh_after_ms);
  }
}

/**
 * Distinguishes a terminal that hangs from one whose poll waits for satellites.
 * @param {AbortSignal} pollSignal Aborts when the poll is answered.
 */
async function probeTerminal(pollSignal) {
  for (;;) {
    await waitUntilVisible(PROBE_INTERVAL_MS);
    if (pollSignal.aborted) return;
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    const response = await fetch("/healthz", { signal }).catch(() => null);
    if (!response && !pollSignal.aborted) return clearState();
  }
}

function clearState() {
  showHealth("Disconnected");
  model.clearState();
  isGroundStale = true;
  showSelection();
}

/**
 * Relies on a hidden page getting no animation frames.
 * @param {number} minDelayMs
 */
function waitUntilVisible(minDelayMs) {
  return new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), minDelayMs));
}

function drawFrame() {
  if (isGroundStale) drawGroundLayer(model, viewport, land);
  isGroundStale = false;
  drawSatelliteLayer(model, viewport);
  requestAnimationFrame(drawFrame);
}

function showSelection() {
  showPanel(model);
  drawChart(model);
}

/** @param {Site} site */
function selectSite(site) {
  model.selection = site;
  viewport.revealPosition(site);
  showSelection();
}

/** @param {Point} point */
function selectPoint(point) {
  let nearest = null;
  let nearestDistancePx = MAX_SELECTION_DISTANCE_PX;
  for (const cell of model.cells.values()) {
    const { x, y } = viewport.projectPosition(cell);
    const distancePx = Math.hypot(x - point.x, y - point.y);
    if (distancePx < nearestDistancePx) [nearest, nearestDistancePx] = [cell, distancePx];
  }
  if (!nearest) return;
  const { cell, latitude, longitude } = nearest;
  const site = model.layout.sites.find((site) => site.cell === cell);
  selectSite(site ?? { name: "This cell", cell, latitude, longitude });
}

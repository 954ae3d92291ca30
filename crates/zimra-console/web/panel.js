// The page's text: the totals, the summary, and the selected cell's lease and history.

import { createElement, getElement } from "/dom.js";
import { listLiveVoters } from "./model.js";

/** @import { Model } from "./model.js" */
/** @import { Cell, Handoff, Sample, Site } from "./types" */

/**
 * @param {string} text
 * @param {boolean} isHealthy
 */
export function showHealth(text, isHealthy = false) {
  setText("health", text);
  getElement("health").className = isHealthy ? "cell" : "failure";
}

/**
 * @param {string} headline
 * @param {string} subheading
 */
export function showSummary(headline, subheading) {
  setText("headline", headline);
  setText("subheading", subheading);
}

/**
 * @param {Site[]} sites
 * @param {(site: Site) => void} selectSite
 */
export function showSites(sites, selectSite) {
  getElement("sites").replaceChildren(
    ...sites.map((site) =>
      createElement("button", { value: site.cell, onclick: () => selectSite(site) }, site.name),
    ),
  );
}

/** @param {Model} model */
export function showPanel(model) {
  const { selection, roles } = model;
  const { handoffs, samples } = model.getSelectedHistory();
  const upCount = roles.filter((role) => role !== "failure").length.toLocaleString("en");
  const satellites = formatCount(roles.length, "satellite");
  const cells = `${model.hasAllCells ? "" : "at least "}${formatCount(model.cells.size, "cell")}`;
  const totals = `${upCount} of ${satellites} up · ${cells}`;
  setText("totals", model.isConnected ? totals : "The terminal does not answer");
  // Lease 1 is the cell's creation.
  const changes = handoffs.filter(
    (handoff) => handoff.lease_number > 1 && handoff.owner !== handoff.previousOwner,
  );
  const period = formatCount(model.layout.history_length_us / 60e6, "minute");
  const times = changes.length === 1 ? "once" : `${changes.length} times`;
  const headline = changes.length
    ? `${selection.name} changed satellites ${times} in the last ${period}.`
    : `${selection.name} is served by whichever satellite is passing over.`;
  const isUnserved = model.cells.get(selection.cell)?.owner === null;
  if (model.isConnected) {
    showSummary(
      isUnserved ? `No satellite serves ${selection.name}.` : headline,
      describeSamples(samples),
    );
  } else {
    showSummary("", "");
  }
  setText("chart-title", `${selection.name}: latency of each request, retries included`);
  for (const button of getElement("sites").querySelectorAll("button")) {
    button.ariaPressed = String(button.value === selection.cell);
  }
  showLease(model);
  getElement("handoffs").replaceChildren(...handoffs.toReversed().map(renderHandoff));
}

/** @param {Model} model */
function showLease(model) {
  const cell = model.cells.get(model.selection.cell);
  setText("cell-name", model.selection.name);
  setText("cell-id", model.selection.cell);
  setText("cell-note", describeCell(model, cell));
  getElement("lease").hidden = !cell;
  if (!cell) return;
  const remainingUs = Math.max(0, cell.next_handoff_us - model.getTimeUs());
  setText("owner", cell.owner === null ? "none" : `satellite ${cell.owner}`);
  setText("lease-number", String(cell.lease_number || "unknown"));
  const replicas = listLiveVoters(cell).filter((voter) => voter !== cell.owner);
  setText("replicas", replicas.join(", ") || "none");
  setText("unreachable", cell.voters.length ? cell.unreachable.join(", ") || "none" : "unknown");
  getElement("unreachable").classList.toggle("failure", cell.unreachable.length > 0);
  setText("staging", cell.learners.join(", ") || "none");
  setText("countdown", `in ${Math.ceil(remainingUs / 1e6)} s`);
  getElement("tenure").setAttribute(
    "value",
    String(1 - remainingUs / model.layout.tenure_length_us),
  );
}

/**
 * @param {Model} model
 * @param {Cell} [cell]
 */
function describeCell({ hasAllCells, isConnected }, cell) {
  if (!isConnected) return "The state of this cell is unknown.";
  if (!cell) {
    return hasAllCells
      ? "This cell does not exist yet. The first sign-up here creates it."
      : "The state of this cell is unknown: neither a replica nor the directory answers.";
  }
  if (!listLiveVoters(cell).length) return "This cell is unavailable: no replica of it answers.";
  return cell.owner === null
    ? "This cell is unavailable until a majority of its replicas elects an owner."
    : "The data belongs to this ground cell. One satellite holds its lease, and the next two already have a copy.";
}

/** @param {Sample[]} samples */
function describeSamples(samples) {
  if (!samples.length) {
    return "This terminal has measured no request there. Use the web client, or `zimra up --demo`.";
  }
  const failureCount = samples.filter((sample) => !sample.is_success).length;
  const durationsMs = Float64Array.from(samples, (sample) => sample.duration_us / 1e3).sort();
  const [median, slowest] = [0.5, 1].map((quantile) =>
    durationsMs[Math.ceil(quantile * durationsMs.length) - 1].toFixed(0),
  );
  const requests = formatCount(samples.length, "request");
  return `Meanwhile: ${requests}, ${failureCount || "none"} failed. Median ${median} ms, slowest ${slowest} ms.`;
}

/** @param {Handoff} handoff */
function renderHandoff({ time_us, owner, previousOwner, lease_number, is_planned }) {
  const cause = is_planned ? "handoff" : lease_number === 1 ? "created" : "election";
  return createElement(
    "li",
    {},
    createElement("span", { className: "owner" }, String(lease_number)),
    createElement("span", {}, `${cause} ${previousOwner ?? ""} → ${owner}`),
    createElement("time", {}, new Date(time_us / 1e3).toLocaleTimeString("en-GB")),
  );
}

/**
 * @param {number} count
 * @param {string} noun
 */
function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Leaves equal text alone, so that it stays selected and is not announced again.
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

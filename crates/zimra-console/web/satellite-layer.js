// The animated layer: satellites, their links to the named and the selected cells, and handoffs.

import {
  COLORS,
  MAX_DETAILED_COUNT,
  drawDot,
  drawLabels,
  drawLine,
  resetCanvas,
} from "./canvas.js";
import { computePosition } from "./orbit.js";

/** @import { Model } from "./model.js" */
/** @import { Cell, Label, Point, Site } from "./types" */
/** @import { Viewport } from "./viewport.js" */
/** @typedef {{ context: CanvasRenderingContext2D, model: Model, viewport: Viewport, timeUs: number, labels: Label[] }} Frame */

const HANDOFF_ANIMATION_US = 4e6;
/** The share of a tenure that a satellite's trail spans. */
const TRAIL_TENURE_SHARE = 0.45;

/**
 * @param {Model} model
 * @param {Viewport} viewport
 */
export function drawSatelliteLayer(model, viewport) {
  const context = resetCanvas("satellites");
  const frame = { context, model, viewport, timeUs: model.getTimeUs(), labels: [] };
  model.roles.forEach((role, satellite) => drawSatellite(frame, satellite, role));
  drawHandoffs(frame);
  const otherSites = model.layout.sites.filter((site) => site.cell !== model.selection.cell);
  for (const site of [...otherSites, model.selection]) drawSite(frame, site);
  drawLabels(context, frame.labels);
}

/**
 * @param {Frame} frame
 * @param {number} satellite
 * @param {number} [referenceX]
 */
function projectSatellite({ model, viewport, timeUs }, satellite, referenceX, ageUs = 0) {
  const position = computePosition(model.layout, satellite, timeUs - ageUs);
  return viewport.projectPosition(position, referenceX);
}

/**
 * @param {Frame} frame
 * @param {number} satellite
 * @param {string} role
 */
function drawSatellite(frame, satellite, role) {
  const { context, model, viewport } = frame;
  const point = projectSatellite(frame, satellite);
  if (!viewport.containsPoint(point, 100)) return;
  const isDetailed = model.roles.length / viewport.zoom ** 2 <= MAX_DETAILED_COUNT;
  const segmentCount = isDetailed ? 8 : 1;
  const trailUs = model.layout.tenure_length_us * TRAIL_TENURE_SHARE;
  for (let index = 0, start = point; index < segmentCount; index += 1) {
    const end = projectSatellite(frame, satellite, point.x, (trailUs * (index + 1)) / segmentCount);
    const opacity = 0.6 * (1 - (index + 0.5) / segmentCount);
    drawLine(context, [start, end], COLORS[role], { opacity, width: isDetailed ? 1.5 : 1 });
    start = end;
  }
  const radius = (isDetailed ? 2.2 : 1.1) * (role === "idle" ? 1 : 1.7);
  if (role !== "idle") drawDot(context, point, radius * 2.2, COLORS[role], 0.18);
  drawDot(context, point, radius, COLORS[role]);
}

/**
 * Draws an expanding disc on each cell that has just changed its owner.
 * @param {Frame} frame
 */
function drawHandoffs({ context, model, viewport, timeUs }) {
  const maxRadius = model.cells.size <= MAX_DETAILED_COUNT ? 44 : 3 + viewport.zoom / 2;
  for (const handoff of model.handoffs) {
    const progress = Math.max(0, timeUs - handoff.time_us) / HANDOFF_ANIMATION_US;
    const cell = progress < 1 && model.cells.get(handoff.cell);
    if (!cell) continue;
    const radius = maxRadius * Math.sqrt(progress);
    drawDot(context, viewport.projectPosition(cell), radius, COLORS.owner, 0.45 * (1 - progress));
  }
}

/**
 * @param {Frame} frame
 * @param {Site} site
 */
function drawSite(frame, site) {
  const { context, model, viewport } = frame;
  const point = viewport.projectPosition(site);
  const cell = model.cells.get(site.cell);
  const isSelected = site === model.selection;
  if (cell && isSelected) {
    drawReplicaGroup(frame, cell, point);
  } else if (cell && cell.owner !== null) {
    const owner = projectSatellite(frame, cell.owner, point.x);
    drawLine(context, [point, owner], COLORS.owner, { opacity: 0.28 });
  }
  const color = cell?.owner === null ? COLORS.failure : cell ? COLORS.cell : COLORS.muted;
  drawDot(context, point, isSelected ? 12 : 7, color, 0.2);
  drawDot(context, point, isSelected ? 5 : 3, color);
  const anchor = { x: point.x, y: point.y + (isSelected ? 21 : 15) };
  const label = { text: site.name, anchor, color: isSelected ? COLORS.text : COLORS.muted };
  frame.labels.push({ ...label, rank: isSelected ? 0 : 2 });
}

/**
 * Links the selected cell, at `point`, to its satellites, and labels them.
 * @param {Frame} frame
 * @param {Cell} cell
 * @param {Point} point
 */
function drawReplicaGroup(frame, cell, point) {
  const { context, model } = frame;
  const previous = model.handoffs.findLast((handoff) => handoff.cell === cell.cell)?.previousOwner;
  const satellites = [cell.owner ?? [], previous ?? [], cell.voters, cell.learners].flat();
  for (const satellite of new Set(satellites)) {
    const end = projectSatellite(frame, satellite, point.x);
    const role = model.roles[satellite] === "failure" ? "failure" : findRole(cell, satellite);
    const color = role ? COLORS[role] : COLORS.muted;
    if (role === "owner") {
      drawLine(context, [point, end], color, { opacity: 0.15, width: 8 });
      drawLine(context, [point, end], color, { width: 2 });
      drawDot(context, end, 16, color, 0.16);
    } else if (role && role !== "failure") {
      drawLine(context, [point, end], color, { opacity: 0.7, isDashed: true });
    }
    drawDot(context, end, role === "owner" ? 6 : 4, color);
    const isPrevious = satellite === previous && role !== "owner";
    const name = role === "failure" ? "unreachable" : isPrevious ? "previous owner" : role;
    const text = `${name} ${satellite}`;
    const anchor = { x: end.x - 14 - context.measureText(text).width / 2, y: end.y - 8 };
    frame.labels.push({ text, anchor, color, rank: 1 });
  }
}

/**
 * @param {Cell} cell
 * @param {number} satellite
 */
function findRole(cell, satellite) {
  if (satellite === cell.owner) return "owner";
  if (cell.unreachable.includes(satellite)) return "failure";
  if (cell.voters.includes(satellite)) return "replica";
  return cell.learners.includes(satellite) ? "staging" : null;
}

// The layer of coastlines and cells. It is drawn only when the state or the viewport changes.

import { COLORS, MAX_DETAILED_COUNT, drawDot, drawLine, resetCanvas } from "./canvas.js";

/** @import { Model } from "./model.js" */
/** @import { Viewport } from "./viewport.js" */

/** The inscribed radius of an average cell. */
const CELL_RADIUS_DEGREES = 0.07;
const GRATICULE_STEP_DEGREES = 30;

/** @param {number[][]} rings Longitude and latitude differences, in hundredths of a degree. */
export function buildLandPath(rings) {
  const path = new Path2D();
  const commands = rings.map((ring) => `M0 0m${ring.join(" ")}z`).join("");
  path.addPath(new Path2D(commands), new DOMMatrix().scale(0.01, -0.01));
  return path;
}

/**
 * @param {Model} model
 * @param {Viewport} viewport
 * @param {Path2D} land
 */
export function drawGroundLayer(model, viewport, land) {
  const context = resetCanvas("ground");
  drawLand(context, viewport, land);
  drawGraticule(context, viewport);
  const minRadius = model.cells.size <= MAX_DETAILED_COUNT ? 3 : 1.3;
  const radius = Math.max(minRadius, CELL_RADIUS_DEGREES * viewport.pixelsPerDegree);
  for (const cell of model.cells.values()) {
    const point = viewport.projectPosition(cell);
    if (!viewport.containsPoint(point, radius)) continue;
    const isDegraded = cell.owner === null || cell.is_under_replicated;
    drawDot(context, point, radius, isDegraded ? COLORS.failure : COLORS.cell, 0.6);
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {Path2D} land
 */
function drawLand(context, viewport, land) {
  const scale = viewport.pixelsPerDegree;
  const origin = viewport.projectPosition({ latitude: 0, longitude: 0 });
  context.fillStyle = COLORS.land;
  context.strokeStyle = COLORS.coast;
  context.lineWidth = 0.8 / scale;
  for (const offsetDegrees of [0, origin.x < viewport.width / 2 ? 360 : -360]) {
    context.save();
    context.transform(scale, 0, 0, scale, origin.x + offsetDegrees * scale, origin.y);
    context.fill(land);
    context.stroke(land);
    context.restore();
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
function drawGraticule(context, viewport) {
  const { width, height } = viewport;
  const options = { opacity: 0.25 };
  for (let degrees = -180; degrees < 180; degrees += GRATICULE_STEP_DEGREES) {
    const { x, y } = viewport.projectPosition({ latitude: degrees, longitude: degrees });
    const meridian = [0, height].map((y) => ({ x, y }));
    const parallel = [0, width].map((x) => ({ x, y }));
    drawLine(context, meridian, COLORS.coast, options);
    if (Math.abs(degrees) < 90) drawLine(context, parallel, COLORS.coast, options);
  }
}

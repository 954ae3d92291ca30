// Drawing primitives, and the colours of style.css.

/** @import { Label, Point } from "./types" */

/** With more satellites or cells than this, they are drawn smaller and with less detail. */
export const MAX_DETAILED_COUNT = 200;
const LABEL_HEIGHT_PX = 14;

const style = getComputedStyle(document.documentElement);

/** @type {Record<string, string>} */
export const COLORS = Object.fromEntries(
  "ocean land coast border text muted cell owner replica staging idle failure"
    .split(" ")
    .map((name) => [name, style.getPropertyValue(`--${name}`).trim()]),
);

/**
 * Clears the canvas `id`, and returns its context, scaled to CSS pixels.
 * @param {string} id
 */
export function resetCanvas(id) {
  const canvas = /** @type {HTMLCanvasElement} */ (document.getElementById(id));
  const width = Math.round(canvas.clientWidth * devicePixelRatio);
  const height = Math.round(canvas.clientHeight * devicePixelRatio);
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.reset();
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `12px ${style.fontFamily}`;
  context.textBaseline = "middle";
  context.textAlign = "center";
  context.lineJoin = "round";
  return context;
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Point} centre
 * @param {number} radius
 * @param {string} color
 */
export function drawDot(context, { x, y }, radius, color, opacity = 1) {
  context.globalAlpha = opacity;
  context.fillStyle = color;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Point[]} points
 * @param {string} color
 */
export function drawLine(
  context,
  points,
  color,
  { opacity = 1, width = 1, isDashed = false } = {},
) {
  context.globalAlpha = opacity;
  context.strokeStyle = color;
  context.lineWidth = width;
  context.setLineDash(isDashed ? [3, 5] : []);
  context.beginPath();
  points.forEach(({ x, y }) => context.lineTo(x, y));
  context.stroke();
}

/**
 * Draws the labels of the lowest rank first, and omits each that would overlap an earlier one.
 * @param {CanvasRenderingContext2D} context
 * @param {Label[]} labels
 */
export function drawLabels(context, labels) {
  /** @type {(Point & { width: number })[]} */
  const boxes = [];
  for (const { text, anchor, color } of labels.toSorted((it, other) => it.rank - other.rank)) {
    const [{ x, y }, width] = [anchor, context.measureText(text).width + 4];
    const isCovered = boxes.some(
      (box) =>
        Math.abs(box.x - x) < (box.width + width) / 2 && Math.abs(box.y - y) < LABEL_HEIGHT_PX,
    );
    if (isCovered) continue;
    boxes.push({ x, y, width });
    drawLabel(context, text, anchor, color);
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {string} text
 * @param {Point} anchor
 * @param {string} color
 */
export function drawLabel(context, text, { x, y }, color) {
  context.globalAlpha = 1;
  context.setLineDash([]);
  context.lineWidth = 4;
  context.strokeStyle = COLORS.ocean;
  context.strokeText(text, x, y);
  context.fillStyle = color;
  context.fillText(text, x, y);
}

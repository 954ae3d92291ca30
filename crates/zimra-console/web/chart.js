// The latency chart: one dot for each measured request of the selected cell, and its handoffs.

import { COLORS, drawDot, drawLabel, drawLabels, drawLine, resetCanvas } from "./canvas.js";

/** @import { Model } from "./model.js" */

const MARGIN_PX = { left: 62, right: 16, top: 28, bottom: 22 };
const KIND_COLORS = { send: COLORS.cell, post: COLORS.staging, feed: COLORS.replica };
const MIN_AXIS_MS = 50;
const MIN_WINDOW_US = 30e6;
const TIME_TICK_US = 15e6;

/** @param {Model} model */
export function drawChart(model) {
  const context = resetCanvas("chart");
  const { handoffs, samples } = model.getSelectedHistory();
  const { left, top } = MARGIN_PX;
  const right = context.canvas.clientWidth - MARGIN_PX.right;
  const bottom = context.canvas.clientHeight - MARGIN_PX.bottom;
  const nowUs = model.getTimeUs();
  const firstUs = Math.min(samples[0]?.start_us ?? nowUs, handoffs[0]?.time_us ?? nowUs);
  const windowUs = Math.max(MIN_WINDOW_US, nowUs - firstUs);
  const slowestMs = samples.reduce((max, sample) => Math.max(max, sample.duration_us / 1e3), 0);
  const axisMs = MIN_AXIS_MS * 2 ** Math.max(0, Math.ceil(Math.log2(slowestMs / MIN_AXIS_MS)));
  /** @param {number} timeUs */
  const getX = (timeUs) => right - ((nowUs - timeUs) / windowUs) * (right - left);
  /** @param {number} durationMs */
  const getY = (durationMs) => bottom - (durationMs / axisMs) * (bottom - top);

  for (const durationMs of [0, axisMs / 2, axisMs]) {
    const y = getY(durationMs);
    const ends = [left, right].map((x) => ({ x, y }));
    drawLine(context, ends, COLORS.border);
    drawLabel(context, `${durationMs} ms`, { x: left / 2 - 6, y }, COLORS.muted);
  }
  // On a narrow screen, the newer of two labels stays.
  const labels = [];
  for (let ageUs = 0; ageUs <= windowUs; ageUs += TIME_TICK_US) {
    const anchor = { x: getX(nowUs - ageUs), y: bottom + 13 };
    const text = ageUs ? `−${ageUs / 1e6} s` : "now";
    labels.push({ text, anchor, color: COLORS.muted, rank: ageUs });
  }
  for (const { time_us, lease_number, is_planned } of handoffs) {
    const x = getX(time_us);
    const ends = [top - 4, bottom].map((y) => ({ x, y }));
    drawLine(context, ends, COLORS.owner, { opacity: 0.8, isDashed: !is_planned });
    const anchor = { x, y: top - 13 };
    labels.push({
      text: `lease ${lease_number}`,
      anchor,
      color: COLORS.owner,
      rank: nowUs - time_us,
    });
  }
  drawLabels(context, labels);
  for (const { kind, start_us, duration_us, is_success } of samples) {
    const point = { x: getX(start_us), y: getY(duration_us / 1e3) };
    drawDot(context, point, 2, is_success ? KIND_COLORS[kind] : COLORS.failure, 0.85);
  }
}

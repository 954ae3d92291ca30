// The equirectangular projection, which wraps around in longitude, and panning and zooming it.

/** @import { Point, Position } from "./types" */

const MAX_ZOOM = 120;
const MAX_CLICK_DISTANCE_PX = 4;

export class Viewport {
  latitude = 8;
  longitude = 15;
  /** At 1, the width is 360 degrees. */
  zoom = 1.25;
  width = 1;
  height = 1;
  #handleChange;

  /**
   * @param {HTMLElement} element
   * @param {() => void} handleChange
   * @param {(point: Point) => void} handleClick
   */
  constructor(element, handleChange, handleClick) {
    this.#handleChange = handleChange;
    new ResizeObserver(() => {
      this.width = element.clientWidth;
      this.height = element.clientHeight;
      handleChange();
    }).observe(element);
    let dragDistancePx = 0;
    element.onpointerdown = (event) => {
      dragDistancePx = 0;
      element.setPointerCapture(event.pointerId);
    };
    element.onpointermove = ({ pointerId, movementX, movementY }) => {
      if (!element.hasPointerCapture(pointerId)) return;
      dragDistancePx += Math.hypot(movementX, movementY);
      this.#panView(movementX, movementY);
    };
    element.onclick = ({ offsetX: x, offsetY: y }) => {
      if (dragDistancePx <= MAX_CLICK_DISTANCE_PX) handleClick({ x, y });
    };
    element.onwheel = (event) => {
      event.preventDefault();
      this.zoomView(2 ** (-event.deltaY / 300), { x: event.offsetX, y: event.offsetY });
    };
  }

  get pixelsPerDegree() {
    return (this.width * this.zoom) / 360;
  }

  /**
   * Of the repetitions of `position`, returns the one nearest to `referenceX`.
   * @param {Position} position
   * @returns {Point}
   */
  projectPosition({ latitude, longitude }, referenceX = this.width / 2) {
    const scale = this.pixelsPerDegree;
    const x = this.width / 2 + (longitude - this.longitude) * scale;
    return {
      x: x - 360 * scale * Math.round((x - referenceX) / (360 * scale)),
      y: this.height / 2 - (latitude - this.latitude) * scale,
    };
  }

  /** @param {Point} point */
  containsPoint({ x, y }, marginPx = 0) {
    return Math.min(x, y, this.width - x, this.height - y) > -marginPx;
  }

  /** @param {Position} position */
  revealPosition(position) {
    const point = this.projectPosition(position);
    if (this.containsPoint(point)) return;
    this.#panView(this.width / 2 - point.x, this.height / 2 - point.y);
  }

  /**
   * @param {number} factor
   * @param {Point} fixedPoint
   */
  zoomView(factor, { x, y }) {
    const previousZoom = this.zoom;
    this.zoom = Math.max(1, Math.min(MAX_ZOOM, this.zoom * factor));
    const growth = this.zoom / previousZoom - 1;
    this.#panView((this.width / 2 - x) * growth, (this.height / 2 - y) * growth);
  }

  /**
   * @param {number} rightPx
   * @param {number} downPx
   */
  #panView(rightPx, downPx) {
    this.longitude = (this.longitude - rightPx / this.pixelsPerDegree) % 360;
    this.latitude = Math.max(-70, Math.min(70, this.latitude + downPx / this.pixelsPerDegree));
    this.#handleChange();
  }
}

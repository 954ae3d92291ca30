// Regenerates the map's coastlines: `node generate-land.js`.
//
// The data is Natural Earth's 1:50m land (public domain), from the world-atlas package. Each ring is
// a list of longitude and latitude differences, in hundredths of a degree.

import { writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { join } from "node:path";

import { feature } from "topojson-client";
import { presimplify, simplify } from "topojson-simplify";

const OUTPUT_PATH = join(import.meta.dirname, "../../crates/zimra-console/web/land.json");
const MIN_TRIANGLE_SQUARE_DEGREES = 0.015;
const FULL_TURN = 36_000;

const topology = createRequire(import.meta.url)("world-atlas/land-50m.json");
const simplified = simplify(presimplify(topology), MIN_TRIANGLE_SQUARE_DEGREES);
const rings = feature(simplified, "land")
  .features.flatMap(({ geometry }) => geometry.coordinates.flat())
  // Antarctica is outside the coverage, and its ring does not close on a flat map.
  .filter((ring) => ring.length > 4 && ring[0][1] > -60);
await writeFile(OUTPUT_PATH, JSON.stringify(rings.map(encodeRing)));

/** Differences take the short way, so that a ring continues across the antimeridian. */
function encodeRing(ring) {
  const points = ring.map((point) => point.map((degrees) => Math.round(degrees * 100)));
  return points.flatMap((point, index) =>
    point.map((value, axis) => {
      const difference = value - (points[index - 1]?.[axis] ?? 0);
      return difference - FULL_TURN * Math.round(difference / FULL_TURN);
    }),
  );
}

// Satellite positions for each animation frame. The browser test compares them with `zimra status`.

/** @import { Layout, Position } from "./types" */

const EARTH_ROTATION_RAD_PER_S = 7.2921159e-5;
const RAD_PER_DEGREE = Math.PI / 180;

/**
 * Returns the point below `satellite`. The longitude is not reduced to one turn.
 * @param {Layout} layout
 * @param {number} satellite
 * @param {number} timeUs
 * @returns {Position}
 */
export function computePosition(layout, satellite, timeUs) {
  const { plane_count, slots_per_plane, phasing, inclination_degrees } = layout.constellation;
  const orbitSecondsPerUs = (layout.time_scale * layout.constellation.speed_scale) / 1e6;
  const timeS = layout.orbit_time_s + (timeUs - layout.started_at_us) * orbitSecondsPerUs;
  const planeTurns = Math.floor(satellite / slots_per_plane) / plane_count;
  const slotTurns = ((satellite % slots_per_plane) + phasing * planeTurns) / slots_per_plane;
  const anomaly = 2 * Math.PI * (slotTurns + timeS / (layout.orbit_period_us * orbitSecondsPerUs));
  const node = 2 * Math.PI * planeTurns - EARTH_ROTATION_RAD_PER_S * timeS;
  const inclination = inclination_degrees * RAD_PER_DEGREE;
  const eastOfNode = Math.atan2(Math.sin(anomaly) * Math.cos(inclination), Math.cos(anomaly));
  return {
    latitude: Math.asin(Math.sin(anomaly) * Math.sin(inclination)) / RAD_PER_DEGREE,
    longitude: (node + eastOfNode) / RAD_PER_DEGREE,
  };
}

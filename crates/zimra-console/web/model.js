// What the page knows about the cluster: the last polled state, and the recent history.

/** @import { Cell, Handoff, Layout, MapState, Sample, Site } from "./types" */

const MAX_HISTORY_ITEM_COUNT = 50_000;
/** Responses are delayed by varying amounts, so only a larger decrease of the offset is a clock step. */
const CLOCK_STEP_US = 2e6;

export class Model {
  /** @type {Map<string, Cell>} */
  cells = new Map();
  /** Whether a cell that is not in `cells` was never created. */
  hasAllCells = false;
  /** Whether the terminal answered the last poll. */
  isConnected = false;
  /** @type {Handoff[]} */
  handoffs = [];
  /** @type {Sample[]} */
  samples = [];
  /** @type {Map<string, { owner: number, lease_number: number }>} */
  #newestLeases = new Map();
  #clockOffsetUs = 0;

  /** @param {Layout} layout */
  constructor(layout) {
    const { plane_count, slots_per_plane } = layout.constellation;
    this.layout = layout;
    /** @type {Site} */
    this.selection = layout.sites[0];
    /** @type {string[]} Each satellite's most important role, as the name of a colour. */
    this.roles = Array(plane_count * slots_per_plane).fill("idle");
  }

  /** Returns the terminal's time, which the browser's clock may differ from. */
  getTimeUs() {
    return performance.now() * 1000 + this.#clockOffsetUs;
  }

  /** @param {MapState} state */
  applyState(state) {
    const errorUs = state.time_us - this.getTimeUs();
    if (errorUs > 0 || errorUs < -CLOCK_STEP_US) this.#clockOffsetUs += errorUs;
    this.cells = new Map(state.cells.map((cell) => [cell.cell, cell]));
    this.hasAllCells = state.has_all_cells;
    this.isConnected = true;
    for (const handoff of state.handoffs.items) {
      const previous = this.#recordLease(handoff);
      if (previous?.lease_number === handoff.previous_number)
        handoff.previousOwner = previous.owner;
    }
    for (const cell of state.cells) {
      this.#recordLease(cell);
      // Handoffs are polled after cells, so they can be newer.
      const newest = this.#newestLeases.get(cell.cell);
      const isNewer = newest && cell.owner !== null && newest.lease_number > cell.lease_number;
      if (isNewer) Object.assign(cell, newest);
    }
    const horizonUs = state.time_us - this.layout.history_length_us;
    this.handoffs = [...this.handoffs, ...state.handoffs.items]
      .filter((handoff) => handoff.time_us > horizonUs)
      .slice(-MAX_HISTORY_ITEM_COUNT);
    this.samples = [...this.samples, ...state.samples.items]
      .filter((sample) => sample.start_us > horizonUs)
      .slice(-MAX_HISTORY_ITEM_COUNT);
    this.#assignRoles(state);
  }

  /** Forgets the cells and roles, which nothing confirms while the terminal does not answer. */
  clearState() {
    this.cells.clear();
    this.roles.fill("idle");
    this.hasAllCells = this.isConnected = false;
  }

  /** Returns the handoffs and the latency samples of the selected cell, oldest first. */
  getSelectedHistory() {
    if (!this.isConnected) return { handoffs: [], samples: [] };
    return {
      handoffs: this.handoffs.filter((handoff) => handoff.cell === this.selection.cell),
      samples: this.samples.filter((sample) => sample.cell === this.selection.cell),
    };
  }

  /**
   * Returns the newest lease that was known before. A dead satellite reports no leases, so that
   * need not be the previous one.
   * @param {Cell | Handoff} lease
   */
  #recordLease({ cell, owner, lease_number }) {
    const previous = this.#newestLeases.get(cell);
    if (owner === null || lease_number <= (previous?.lease_number ?? 0)) return undefined;
    this.#newestLeases.set(cell, { owner, lease_number });
    return previous;
  }

  /** @param {MapState} state */
  #assignRoles({ cells, unreachable }) {
    this.roles.fill("idle");
    for (const [role, satellites] of Object.entries({
      staging: cells.flatMap((cell) => cell.learners),
      replica: cells.flatMap(listLiveVoters),
      owner: cells.flatMap((cell) => cell.owner ?? []),
      failure: unreachable,
    })) {
      for (const satellite of satellites) this.roles[satellite] = role;
    }
  }
}

/** @param {Cell} cell */
export function listLiveVoters({ voters, unreachable }) {
  return voters.filter((voter) => !unreachable.includes(voter));
}

// The JSON of src/map.rs. Times are microseconds since the Unix epoch.

export interface Position {
  latitude: number;
  longitude: number;
}

export interface Site extends Position {
  name: string;
  cell: string;
}

export interface Layout {
  constellation: {
    plane_count: number;
    slots_per_plane: number;
    phasing: number;
    inclination_degrees: number;
    speed_scale: number;
  };
  started_at_us: number;
  orbit_time_s: number;
  time_scale: number;
  orbit_period_us: number;
  tenure_length_us: number;
  history_length_us: number;
  sites: Site[];
}

export interface Cell extends Position {
  cell: string;
  owner: number | null;
  lease_number: number;
  voters: number[];
  learners: number[];
  unreachable: number[];
  is_under_replicated: boolean;
  next_handoff_us: number;
}

export interface Handoff {
  cell: string;
  time_us: number;
  owner: number;
  lease_number: number;
  previous_number: number;
  is_planned: boolean;
  /** Added by the model, if it has seen the previous lease. */
  previousOwner?: number;
}

export interface Sample {
  cell: string;
  kind: "send" | "post" | "feed";
  start_us: number;
  duration_us: number;
  is_success: boolean;
}

export interface MapState {
  started_at_us: number;
  time_us: number;
  refresh_after_ms: number;
  healthy: boolean;
  unreachable: number[];
  cells: Cell[];
  has_all_cells: boolean;
  handoffs: { items: Handoff[]; next_position: number };
  samples: { items: Sample[]; next_position: number };
}

export interface Point {
  x: number;
  y: number;
}

/** A text with its centre. */
export type Label = { text: string; anchor: Point; color: string; rank: number };

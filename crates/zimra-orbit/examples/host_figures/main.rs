//! Prints the busiest host's share of the work over a day, with all hosts up and with any one lost.
//!
//! `cargo run --release -p zimra-orbit --example host_figures -- HOST_COUNT ZONE_RESOLUTION DISPLACEMENTS [PLANE SLOT]`

mod host_loads;
#[path = "../population/mod.rs"]
mod population;

use std::error::Error;

use zimra_orbit::{HostStrides, Schedule, ScheduleParameters};
use zimra_protocol::Timestamp;

const SAMPLE_COUNT: u64 = 200;
const SAMPLE_INTERVAL_US: u64 = 431_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [host_count, zone_resolution, displacements, strides @ ..] = &arguments[..] else {
        return Err("expected HOST_COUNT ZONE_RESOLUTION DISPLACEMENTS [PLANE SLOT]".into());
    };
    let parameters = ScheduleParameters {
        host_count: host_count.parse()?,
        zone_resolution: zone_resolution.parse()?,
        displacements: displacements.parse()?,
        ..Default::default()
    };
    let host_strides = match strides {
        [plane, slot] => {
            Some(HostStrides { plane: plane.parse()?, slot: slot.parse()?, ..Default::default() })
        }
        _ => Schedule::new(parameters)?.select_host_strides(),
    };
    let schedule = Schedule::new(ScheduleParameters { host_strides, ..parameters })?;
    let cells = population::list_cells();
    let samples: Vec<_> = (1..=SAMPLE_COUNT)
        .map(|index| {
            host_loads::compute_host_peaks(&schedule, &cells, Timestamp(index * SAMPLE_INTERVAL_US))
        })
        .collect();
    println!("{host_count} hosts, {host_strides:?}");
    for (index, label) in ["all hosts up", "the worst host lost"].into_iter().enumerate() {
        let shares = samples.iter().map(|sample| sample[index]);
        let mean = shares.clone().sum::<f64>() / samples.len() as f64;
        println!("  {label}: mean {mean:.2}%, maximum {:.2}%", shares.fold(0.0, f64::max));
    }
    Ok(())
}

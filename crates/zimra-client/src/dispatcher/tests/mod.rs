//! The dispatcher against mock satellites, on a simulated clock and the real constellation.

mod credit;
mod failover;
mod harness;
mod network;
mod retries;
mod scheduled_links;
mod scheduled_network;
mod slow_links;
mod slow_satellites;
mod streams;
mod time_limits;

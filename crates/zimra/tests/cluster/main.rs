//! Tests of real clusters of processes, through their public interfaces only.

mod accounts;
mod archive;
mod authorization;
mod bad_input;
mod compatibility;
mod deleted_text;
mod events;
mod faults;
mod handoffs;
mod harness;
mod http;
mod identity;
mod isolation;
mod launcher;
mod lost_voters;
mod maintenance;
mod media;
mod monitoring;
mod operator_faults;
mod replacement;
mod restore;
mod retirement;
mod rust_client;
mod schema_limits;
mod slow_link;
mod terminal;

//! Tests of real clusters of processes, through the command line and the HTTP API only.

mod faults;
mod handoffs;
mod harness;
mod http;
mod launcher;
mod maintenance;

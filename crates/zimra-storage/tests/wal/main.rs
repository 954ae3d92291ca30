//! The write-ahead log and the satellite's directory, on real files.

mod damage;
mod directory;
mod faults;
#[path = "../support/files.rs"]
mod files;
mod harness;
mod purge;
mod retention;
mod verification;

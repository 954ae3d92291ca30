//! The write-ahead log and the satellite's directory, on real files.

mod damage;
mod directory;
mod faults;
mod harness;
mod retention;

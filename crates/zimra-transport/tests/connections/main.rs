//! Connections to and between satellites, over real sockets on loopback.

mod authentication;
mod deferred_events;
mod ground;
mod harness;
mod peers;
mod probes;
mod slots;

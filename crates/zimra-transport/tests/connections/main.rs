//! Connections to and between satellites, over real sockets on loopback.

mod authentication;
mod ground;
mod harness;
mod peers;
mod slots;

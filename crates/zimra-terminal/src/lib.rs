//! The terminal: a stable address on the ground that serves Zimra's HTTP API and web client.
//!
//! A [`Terminal`] translates JSON and server-sent events to and from a [`zimra_client::Client`].
//! It holds no state and checks only syntax: satellites authenticate, authorize and enforce limits.

mod caller;
mod certificate;
mod client_stream;
mod connections;
mod extract;
mod memory_allowances;
mod model;
mod monitoring;
mod openapi;
mod parse_errors;
mod preference;
mod problem;
mod response_body;
mod routes;
mod server;
mod slow_requests;
mod stream_compression;
mod web;

pub use caller::get_bearer_token;
pub use certificate::TlsFiles;
pub use monitoring::encode_registry;
pub use problem::Problem;
pub use routes::encode_export_page;
pub use server::{BindError, Terminal};
pub use web::build_file_router;

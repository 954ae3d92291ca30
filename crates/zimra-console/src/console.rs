//! [`Console`]: the state and the routes under `/admin/`.

use std::fs;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use axum::response::Redirect;
use axum::routing::get;
use axum::{Router, middleware};
use tokio::sync::Mutex;
use zimra_admin::{AdminClient, Cluster};
use zimra_orbit::Location;
use zimra_protocol::Timestamp;
use zimra_terminal::{Terminal, build_file_router};
use zimra_transport::Role;

use crate::poller::Poller;
use crate::{LatencyRecorder, authentication, latency, map, metrics};

/// Each file's URL path below `/admin`, and its content. They hold nothing about the cluster.
const FILES: &[(&str, &str)] = zimra_terminal::embed_files![
    "/index.html",
    "/style.css",
    "/land.json",
    "/canvas.js",
    "/chart.js",
    "/ground-layer.js",
    "/main.js",
    "/model.js",
    "/orbit.js",
    "/panel.js",
    "/satellite-layer.js",
    "/viewport.js",
];

/// A named location from which this process sends requests.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    /// The label on the map.
    pub name: &'static str,
    /// The position.
    pub location: Location,
}

/// The console of one cluster.
pub struct Console {
    pub(crate) cluster: Cluster,
    pub(crate) sites: Vec<Site>,
    pub(crate) poller: Mutex<Poller>,
    pub(crate) started_at: Timestamp,
    recorder: LatencyRecorder,
    token: Arc<str>,
}

impl Console {
    /// Creates a console whose map labels `sites` and first selects the first of them. It returns
    /// `None` if the data directory of `cluster` has no admin credential.
    pub fn open(cluster: &Cluster, sites: Vec<Site>) -> Result<Option<Arc<Self>>> {
        let path = Role::Admin.get_path(&cluster.directory.get_credentials_directory());
        if !path.exists() {
            return Ok(None);
        }
        Ok(Some(Arc::new(Self {
            cluster: cluster.clone(),
            sites,
            poller: Mutex::new(Poller::new(AdminClient::new(cluster)?)),
            started_at: SystemTime::now().into(),
            recorder: LatencyRecorder::default(),
            token: authentication::derive_token(&fs::read(path)?),
        })))
    }

    /// Returns the link to the map. The token is in the fragment, which a browser never sends.
    pub fn build_link(&self, terminal_url: &str) -> String {
        format!("{terminal_url}/admin/#token={}", self.token)
    }

    /// Returns the recorder whose samples the map charts.
    pub fn get_recorder(&self) -> &LatencyRecorder {
        &self.recorder
    }

    /// Makes `terminal`, which is at `location`, serve the console and record its API requests.
    pub fn attach_terminal(self: &Arc<Self>, terminal: Terminal, location: Location) -> Terminal {
        let state = (self.recorder.clone(), location.to_cell());
        let measurement = middleware::from_fn_with_state(state, latency::measure_request);
        terminal.map_router(|router| router.layer(measurement).merge(self.build_router()))
    }

    fn build_router(self: &Arc<Self>) -> Router {
        let token = self.token.clone();
        Router::new()
            .route("/admin/layout", get(map::get_layout))
            .route("/admin/state", get(map::get_state))
            .route("/admin/metrics", get(metrics::get_metrics))
            .route_layer(middleware::map_request_with_state(token, authentication::require_token))
            .route("/admin", get(Redirect::permanent("/admin/")))
            .with_state(self.clone())
            .merge(build_file_router("/admin", FILES))
    }
}

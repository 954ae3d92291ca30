//! Two users on different continents chat while their satellites change.
//!
//! Start a cluster with `zimra up`, then run
//! `cargo run -p zimra-client --example chat [DATA_DIRECTORY]`.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures::TryStreamExt;
use zimra_client::api::{EventBody, Message};
use zimra_client::{Client, Cluster, EventStream, Location};
use zimra_config::DataDirectory;

const PASSWORD: &str = "correct horse battery";

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let data_directory = std::env::args().nth(1);
    let cluster = Cluster::open(data_directory.as_deref().unwrap_or(DataDirectory::DEFAULT_ROOT))?;
    let lagos = Client::new(&cluster, Location::LAGOS)?;
    let dhaka = Client::new(&cluster, Location::new(23.81, 90.41)?)?;

    // A repeated sign-up returns the same account, so this program can run again.
    let amara = lagos.sign_up("example_amara", PASSWORD).await?;
    let rafi = dhaka.sign_up("example_rafi", PASSWORD).await?;
    let sender = lagos.create_session(amara.token);
    let mut events = dhaka.create_session(rafi.token).subscribe(None).await?;

    let conversation_id = sender.open_direct_conversation(rafi.account_id).await?.conversation_id;
    for _ in 0..12 {
        let sent_at = Instant::now();
        sender.send_message(conversation_id, "Hello from Lagos", None).await?;
        let acknowledgement_ms = sent_at.elapsed().as_millis();
        let sequence = receive_message(&mut events).await?.sequence;
        println!(
            "message {sequence} reached Dhaka and was acknowledged in {acknowledgement_ms} ms"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    for change in lagos.list_satellite_changes() {
        println!("meanwhile, Lagos moved from satellite {} to {}", change.from, change.to);
    }
    Ok(())
}

async fn receive_message(events: &mut EventStream) -> anyhow::Result<Message> {
    loop {
        let event = events.try_next().await?.context("the event stream ended")?;
        if let EventBody::Message(message) = event.body {
            return Ok(message);
        }
    }
}

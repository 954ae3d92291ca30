//! A gateway whose zone uses all workers, and the change of an existing cluster to the worker table.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::TryStreamExt;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::runtime::Runtime;
use zimra_client::api::{EventBody, MessageContent, MessageRange};
use zimra_client::{Client, Cluster, ConversationId, EventStream, Location, Session, generate_key};
use zimra_config::DataDirectory;
use zimra_protocol::CellId;

use crate::harness::{Environment, TIMEOUT, wait_until};
use crate::http::PASSWORD;

const DELHI: &str = "28.47,77.2";
const CONFIG: &str = "zimra-data/cluster.toml";

fn create_environment() -> Environment {
    let environment = Environment::new();
    environment.extend_profile("zone_resolution = 3\nworker_count = 4\ntime_scale = 0.01");
    environment.extend_profile("limits.account_writes = { per_second = 10000, burst = 10000 }");
    environment
}

/// Returns the central cell of Delhi's zone, and those around it.
fn list_cells() -> Vec<CellId> {
    let zone = DELHI.parse::<Location>().unwrap().to_cell().get_centre_cell(3);
    (0..7).map(|digit| CellId(zone.0 + digit)).collect()
}

fn count_workers(environment: &Environment) -> usize {
    let config = DataDirectory::new(environment.get_path("zimra-data")).load_config().unwrap();
    let workers = list_cells().into_iter().map(|it| it.select_worker(config.get_worker_layout()));
    BTreeSet::from_iter(workers).len()
}

/// A direct conversation between two cells, and its recipient's event stream.
struct Conversation {
    id: ConversationId,
    sender: Session,
    events: EventStream,
}

/// Connects the accounts of all cells in a ring, through one client.
async fn create_conversations(environment: &Environment) -> Vec<Conversation> {
    let cluster = Cluster::open(environment.get_path("zimra-data")).unwrap();
    let client = Client::new(&cluster, DELHI.parse().unwrap()).unwrap().with_timeout(TIMEOUT);
    let (mut accounts, mut conversations) = (Vec::new(), Vec::new());
    for (index, cell) in list_cells().into_iter().enumerate() {
        let (handle, home) = (format!("user{index}"), Location::from_cell(cell).unwrap());
        accounts.push(client.sign_up_at(&handle, PASSWORD, home).await.unwrap());
    }
    for (sender, recipient) in accounts.iter().zip(accounts.iter().cycle().skip(1)) {
        let sender = client.create_session(sender.token);
        let conversation = sender.open_direct_conversation(recipient.account_id).await.unwrap();
        let events = client.create_session(recipient.token).subscribe(None).await.unwrap();
        conversations.push(Conversation { id: conversation.conversation_id, sender, events });
    }
    conversations
}

impl Conversation {
    /// Returns once the message is acknowledged and its event has arrived.
    async fn exchange_message(&mut self, number: usize) {
        let (text, key) = (number.to_string(), generate_key());
        while let Err(error) = self.sender.send_message(self.id, &*text, Some(key.clone())).await {
            assert!(error.code.is_retryable(), "{error}");
        }
        loop {
            let event = tokio::time::timeout(TIMEOUT, self.events.try_next()).await.unwrap();
            if let EventBody::Message(message) = event.unwrap().unwrap().body
                && message.conversation_id == self.id
            {
                return assert_eq!(get_text(message.content), text);
            }
        }
    }

    async fn list_texts(&self) -> Vec<String> {
        let mut texts = Vec::new();
        loop {
            let range = MessageRange::After(texts.len() as _);
            let messages = self.sender.list_messages(self.id, range, 50).await.unwrap().items;
            if messages.is_empty() {
                return texts;
            }
            texts.extend(messages.into_iter().map(|message| get_text(message.content)));
        }
    }
}

fn get_text(content: MessageContent) -> String {
    let MessageContent::Text(text) = content else { panic!("{content:?} is no text") };
    text.to_string()
}

/// A stream on another worker than that of its cell would poll, once for each message.
async fn assert_streams_need_no_polls(
    environment: &Environment,
    conversations: &mut [Conversation],
) {
    let count_polls = || environment.get_status("")["metrics"]["event_remote_polls_total"].clone();
    // A cell may have been created, or have restarted, on another satellite than its owner.
    for _ in 0..50 {
        let previous_count = count_polls();
        for number in 0..3 {
            join_all(conversations.iter_mut().map(|it| it.exchange_message(number))).await;
        }
        if count_polls() == previous_count {
            return;
        }
    }
    panic!("event streams still poll");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_connection_reaches_all_workers_of_a_divided_zone() {
    let environment = create_environment();
    let _server = environment.start_cluster("");
    assert_eq!(count_workers(&environment), 4);
    let mut conversations = create_conversations(&environment).await;
    assert_streams_need_no_polls(&environment, &mut conversations).await;
}

/// Only another host can tell it that the upgrade is finalized.
#[test]
fn host_on_an_empty_disk_starts_with_the_table() {
    let environment = create_environment();
    environment.expect_success("init --hosts 127.0.0.1 --profile profile.toml --output zimra-data");
    environment.edit_file(CONFIG, "initial_release = 7", "worker_table = true");
    for _ in 0..2 {
        environment.start_server("up").stop(Signal::TERM);
    }
}

/// The gateway keeps running with the earlier `cluster.toml`, as one of release 6 does.
#[test]
fn existing_cluster_takes_the_table_after_finalizing_and_loses_nothing() {
    let (environment, runtime) = (create_environment(), Runtime::new().unwrap());
    environment.expect_success("init --hosts 127.0.0.1 --profile profile.toml --output zimra-data");
    environment.edit_file(CONFIG, "initial_release = 7", "# no key");
    environment.start_server("up").stop(Signal::TERM);
    environment.edit_file(CONFIG, "# no key", "worker_table = true");
    environment.expect_refused_start("up", "before `zimra upgrade finalize`");
    environment.edit_file(CONFIG, "worker_table = true", "# no key");
    assert_eq!(count_workers(&environment), 1);
    let server = environment.start_server("up");

    let (is_stopped, conversations) =
        (Arc::<AtomicBool>::default(), runtime.block_on(create_conversations(&environment)));
    let (mut counts, mut senders) = (Vec::new(), Vec::new());
    for mut conversation in conversations {
        let (is_stopped, count) = (is_stopped.clone(), Arc::<AtomicUsize>::default());
        counts.push(count.clone());
        senders.push(runtime.spawn(async move {
            while !is_stopped.load(Relaxed) {
                conversation.exchange_message(count.load(Relaxed)).await;
                count.fetch_add(1, Relaxed);
            }
            let expected = Vec::from_iter((0..count.load(Relaxed)).map(|it| it.to_string()));
            assert_eq!(conversation.list_texts().await, expected);
            conversation
        }));
    }
    let wait_for_messages = || {
        let targets = Vec::from_iter(counts.iter().map(|it| it.load(Relaxed) + 10));
        wait_until("every conversation has further messages", || {
            counts.iter().zip(&targets).all(|(count, target)| count.load(Relaxed) >= *target)
        });
    };
    wait_for_messages();
    environment.expect_success("upgrade finalize");
    wait_for_messages();
    server.stop(Signal::TERM);
    environment.edit_file(CONFIG, "# no key", "worker_table = true");
    assert_eq!(count_workers(&environment), 4);
    let _server = environment.start_server("up");
    wait_for_messages();
    is_stopped.store(true, Relaxed);
    runtime.block_on(async {
        let mut conversations =
            Vec::from_iter(join_all(senders).await.into_iter().map(Result::unwrap));
        assert_streams_need_no_polls(&environment, &mut conversations).await;
    });
}

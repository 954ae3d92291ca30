//! Zimra: a `dev` cluster with one worker a satellite, link emulation, and the archive running.
//!
//! Each key is an account, which sends to the account of the next key. The CPU time is that of all
//! 32 satellites.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use zimra_admin::list_pids;
use zimra_client::{Acknowledged, FromResponse, generate_key};
use zimra_orbit::Location;
use zimra_protocol::api::{
    ClientFrame, ConversationRequest, FeedPage, Message, MessageContent, Operation as ApiOperation,
    PostRequest, Request, Response, ServerFrame, SyncPosition,
};
use zimra_protocol::import::ImportedAccount;
use zimra_protocol::{ConversationKey, IdCipher, PostKey, WorkerAddress};
use zimra_transport::{Role, TerminalConnection};

use super::load::{Connection, Measurement};
use super::servers::get_stat_path;
use super::workload::{PAGE_POST_COUNT, TEXT_BYTES, Workload};
use super::{Operation, Trial};
use crate::clock;
use crate::cluster::wait_until_healthy;
use crate::local_cluster::{AccountLayout, LocalCluster};
use crate::population::derive_token;
use crate::preload::{BatchBuilder, ImportClient};

pub(super) async fn measure_cluster(
    trial: &Trial<'_>,
    cell_count: usize,
) -> Result<Vec<Measurement>> {
    let mut config = LocalCluster::build_config(trial.arguments.base_port);
    // Each connection carries every key, so all cells need one owner and one worker.
    (config.worker_count, config.phase_offsets) = (1, false);
    let start = LocalCluster::start(config, &trial.arguments.temp_dir);
    let local = trial.cores.start_servers(start).await?;
    let layout = AccountLayout::new(cell_count)?;
    let accounts = Arc::new(Accounts { layout, cipher: local.cipher.clone() });
    let imports = (0..cell_count).map(|index| accounts.import_cell(&local, &trial.workload, index));
    futures::future::try_join_all(imports).await?;
    wait_until_healthy(&local.admin, "waiting for replication").await?;

    let cluster = local.admin.get_cluster();
    // Only the admin credential gets receipts.
    let connector = cluster.create_connector(Role::Admin)?;
    let satellite = cluster.schedule.get_tenure(accounts.layout.cells[0], clock::get_time()).owner;
    let open_connection = async || {
        let address = WorkerAddress { satellite, worker: 0 };
        let connection = connector.connect_terminal(address, Location::LAGOS).await?;
        Ok(Client { connection, accounts: accounts.clone() })
    };
    let pids = list_pids(cluster, 0).await?.into_values();
    trial.measure_load(&Vec::from_iter(pids.map(get_stat_path)), open_connection).await
}

struct Accounts {
    layout: AccountLayout,
    cipher: IdCipher,
}

impl Accounts {
    async fn import_cell(
        &self,
        local: &LocalCluster,
        workload: &Workload,
        cell_index: usize,
    ) -> Result<()> {
        let mut builder = BatchBuilder::new(clock::get_time());
        for key in self.layout.list_numbers(cell_index, workload.key_count) {
            let mut account = local.build_account(self.layout.get_account(key));
            if workload.operation == Operation::Page {
                self.add_feed(workload, key, &mut account);
            }
            builder.push_account(account);
        }
        let cell = self.layout.cells[cell_index];
        ImportClient::new(&local.admin).import_batches(cell, builder.into_batches()).await
    }

    fn add_feed(&self, workload: &Workload, key: u32, account: &mut ImportedAccount) {
        let mut following = workload.list_following(key);
        // Sorting scatters the page's authors over the list, as in a feed that grew naturally.
        following.sort_unstable();
        account.following =
            following.into_iter().map(|key| (self.layout.get_account(key), 1)).collect();
        let authors =
            workload.get_page(key).into_iter().rev().map(|key| self.layout.get_account(key));
        account.feed = authors.map(|author| PostKey { author, sequence: 1 }).collect();
        account.posts = vec![workload.get_post(key)[..TEXT_BYTES].to_owned()];
    }

    fn build_request(&self, workload: &Workload, key: u32, random: &mut SmallRng) -> Request {
        let account = self.layout.get_account(key);
        let operation: ApiOperation = match workload.operation {
            Operation::Send => {
                let peer = self.layout.get_account((key + 1) % workload.key_count);
                let conversation = ConversationKey::from_pair(account, peer);
                let conversation_id = self.cipher.encrypt_conversation(conversation);
                let text = workload.sample_text(random).to_owned();
                ConversationRequest::SendMessage { conversation_id, text, options: None }.into()
            }
            Operation::Page => {
                let limit = PAGE_POST_COUNT as u32;
                PostRequest::GetFeed { position: SyncPosition::Newest, limit }.into()
            }
        };
        let idempotency_key = operation.is_write().then(generate_key);
        Request { token: Some(derive_token(&self.cipher, account)), idempotency_key, operation }
    }
}

/// A terminal's connection. A request that gets a retry signal is sent again, and counts once.
struct Client {
    connection: TerminalConnection,
    accounts: Arc<Accounts>,
}

impl Connection for Client {
    async fn execute_batch(
        &mut self,
        workload: &Workload,
        keys: &[u32],
        random: &mut SmallRng,
    ) -> Result<()> {
        let requests = keys.iter().map(|&key| self.accounts.build_request(workload, key, random));
        let mut pending: Vec<_> = (0..).zip(requests).collect();
        for (id, request) in pending.clone() {
            self.connection.send(&ClientFrame::Request { id, request, elapsed_ms: 0 })?;
        }
        while !pending.is_empty() {
            let (id, result) = match self.connection.receive().await? {
                ServerFrame::Response { id, result } => (id, result),
                ServerFrame::AcknowledgementRequest => {
                    self.connection.send(&ClientFrame::Acknowledge)?;
                    continue;
                }
                ServerFrame::Timing { .. } => continue,
                frame => bail!("expected a response, but received {frame:?}"),
            };
            let index = pending.iter().position(|(pending_id, _)| *pending_id == id);
            let (_, request) = pending.swap_remove(index.context("a response has an unknown id")?);
            match result {
                Err(error) if error.code.is_retryable() => {
                    self.connection.send(&ClientFrame::Request {
                        id,
                        request: request.clone(),
                        elapsed_ms: 0,
                    })?;
                    pending.push((id, request));
                }
                result => check_response(workload, keys[id as usize], request, result?)?,
            }
        }
        Ok(())
    }
}

fn check_response(
    workload: &Workload,
    key: u32,
    request: Request,
    response: Response,
) -> Result<()> {
    if let ApiOperation::Conversation(ConversationRequest::SendMessage {
        conversation_id,
        text,
        ..
    }) = request.operation
    {
        let Acknowledged::<Message> { value, receipt } = Acknowledged::from_response(response)?;
        let expected = (conversation_id, MessageContent::Text(text), request.idempotency_key);
        let is_expected = (value.conversation_id, value.content, value.idempotency_key) == expected;
        ensure!(is_expected, "conversation {key} acknowledged another message");
        let copy_count = receipt.map_or(0, |receipt| receipt.stored_on.len());
        ensure!(copy_count >= 2, "a message was acknowledged with {copy_count} synced copies");
        workload.record_sequence(key, value.sequence);
    } else {
        let posts = <FeedPage>::from_response(response)?.items;
        let expected =
            workload.get_page(key).map(|author| &workload.get_post(author)[..TEXT_BYTES]);
        ensure!(posts.iter().map(|post| &*post.text).eq(expected), "feed {key} has other posts");
    }
    Ok(())
}

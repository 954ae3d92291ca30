//! A workload for the loss of a plane. The history's checker permits no loss, so this one keeps a
//! ledger of acknowledged writes, and permits that of the last 5 s in the cells that were recovered.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, Attachment, ConversationRequest, FileBytes, FileDescriptor, MediaPurpose,
    MediaRequest, MessageContent, MessageRange, Password, PostRequest, Response,
};
use zimra_protocol::limits::MAX_MEDIA_PART_BYTES;
use zimra_protocol::{AccountId, CellId, ConversationId, ErrorCode, MediaId, PostId, Timestamp};

use super::device::Device;
use super::spawn_writer;
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Id {
    Account(AccountId),
    Post(PostId),
    Message(ConversationId, u64),
    File(MediaId),
}

struct Write {
    id: Id,
    /// The handle, the text or the file's content. No two writes have the same.
    content: String,
    cell: CellId,
    acknowledged_at: Timestamp,
    author: Device,
}

#[derive(Clone, Default)]
pub(crate) struct Ledger(Rc<RefCell<Vec<Write>>>);

fn describe_failure<T>(result: impl std::fmt::Debug) -> Result<T, String> {
    Err(format!("a request of the ledger got {result:?}"))
}

impl Ledger {
    /// Starts one account in each location, which writes to the next, posts, uploads and signs others up.
    pub(crate) async fn start_writers(simulation: &Rc<Simulation>) -> Result<Self, String> {
        let (ledger, locations) = (Self::default(), &simulation.parameters.locations);
        let sign_ups = locations.iter().map(|location| ledger.sign_up(simulation, *location));
        let accounts = try_join_all(sign_ups).await?;
        for (index, (_, device)) in accounts.iter().enumerate() {
            let (account_id, _) = accounts[(index + 1) % accounts.len()];
            let follow = PostRequest::SetFollowing { account_id, is_following: true };
            device.execute_operation(follow).await.or_else(describe_failure)?;
            let creation = ConversationRequest::CreateConversation {
                member_ids: vec![account_id],
                title: None,
            };
            let conversation_id = match device.execute_operation(creation).await {
                Ok(Response::Conversation(conversation)) => conversation.conversation_id,
                result => return describe_failure(result),
            };
            let (ledger, device, location) = (ledger.clone(), device.clone(), locations[index]);
            spawn_writer(simulation, async move |simulation| {
                while !simulation.workload.is_stopping.get() {
                    match simulation.random.draw_number(0..8) {
                        0 => _ = ledger.sign_up(&simulation, location).await?,
                        1..4 => ledger.create_post(&device).await?,
                        _ => ledger.send_message(&device, conversation_id).await?,
                    }
                    simulation.sleep_for(simulation.random.draw_duration(0..600)).await;
                }
                Ok(())
            });
        }
        Ok(ledger)
    }

    fn record_write(&self, author: &Device, id: Id, content: String, cell: CellId) {
        let (acknowledged_at, author) = (author.simulation.get_time(), author.clone());
        self.0.borrow_mut().push(Write { id, content, cell, acknowledged_at, author });
    }

    async fn sign_up(
        &self,
        simulation: &Rc<Simulation>,
        location: Location,
    ) -> Result<(AccountId, Device), String> {
        let mut device = Device::new(simulation, location);
        device.is_recorded = false;
        loop {
            let handle = format!("user{}", simulation.workload.allocate_number());
            let sign_up = AccountRequest::SignUp {
                handle: handle.clone(),
                password: Password("password".into()),
                latitude: location.latitude,
                longitude: location.longitude,
                source: 0,
            };
            match device.execute_operation(sign_up).await {
                Ok(Response::Credentials(credentials)) => {
                    let (id, device) =
                        (credentials.account_id, device.with_token(credentials.token));
                    self.record_write(&device, Id::Account(id), handle, location.to_cell());
                    return Ok((id, device));
                }
                // The handle of a lost account stays taken, also for a repeat of its sign-up.
                Err(error) if error.code == ErrorCode::HandleTaken => {}
                result => return describe_failure(result),
            }
        }
    }

    async fn create_post(&self, device: &Device) -> Result<(), String> {
        let (simulation, cell) = (&device.simulation, device.cell.get());
        let (text, mut attachments) = (generate_text(simulation), Vec::new());
        if simulation.random.draw_bool(0.3) {
            let bytes = Bytes::from(text.clone());
            let file = FileDescriptor::new("image/png".parse().expect("the type is valid"), &bytes);
            let (purpose, content) = (MediaPurpose::Post, Some(FileBytes(bytes)));
            let upload = MediaRequest::CreateUpload { purpose, file, content };
            if let Ok(Response::Upload(upload)) = device.execute_operation(upload).await
                && let Some(media) = upload.media
            {
                self.record_write(device, Id::File(media.media_id), text.clone(), cell);
                attachments.push(Attachment::new(media.media_id));
            }
        }
        let has_file = !attachments.is_empty();
        let post = PostRequest::CreatePost { text: text.clone(), reply_to: None, attachments };
        match device.execute_operation(post).await {
            Ok(Response::Post(post, _)) => {
                let id = Id::Post(post.decode().or_else(describe_failure)?.post_id);
                self.record_write(device, id, text, cell);
                Ok(())
            }
            // The ledger checks whether the file could be lost.
            Err(error) if has_file && error.code == ErrorCode::NotFound => Ok(()),
            result => describe_failure(result),
        }
    }

    async fn send_message(
        &self,
        device: &Device,
        conversation_id: ConversationId,
    ) -> Result<(), String> {
        let text = generate_text(&device.simulation);
        let send =
            ConversationRequest::SendMessage { conversation_id, text: text.clone(), options: None };
        let result = device.execute_operation(send).await;
        let Ok(Response::Message(message, Some(receipt))) = result else {
            return describe_failure(result);
        };
        let id = Id::Message(conversation_id, message.sequence);
        self.record_write(device, id, text, receipt.cell);
        Ok(())
    }

    /// Returns whether each of `cells` has acknowledged a write since `time`.
    pub(crate) fn has_writes_since(&self, cells: &BTreeSet<CellId>, time: Timestamp) -> bool {
        let writes = self.0.borrow();
        cells
            .iter()
            .all(|cell| writes.iter().any(|it| it.cell == *cell && it.acknowledged_at > time))
    }

    /// Checks that no id names two writes, and that each write is stored, except those that one of
    /// `recovered_cells` acknowledged in `loss_period`.
    pub(crate) async fn read_back(
        &self,
        recovered_cells: &BTreeSet<CellId>,
        loss_period: RangeInclusive<Timestamp>,
    ) -> Result<(), String> {
        let (writes, mut ids) = (self.0.take(), BTreeSet::new());
        if let Some(write) = writes.iter().find(|write| !ids.insert(write.id)) {
            return Err(format!("{:?} was issued twice", write.id));
        }
        for Write { id, content, cell, acknowledged_at, author } in &writes {
            let may_be_lost =
                recovered_cells.contains(cell) && loss_period.contains(acknowledged_at);
            match read_content(author, *id).await? {
                Some(actual) if actual == *content => {}
                None if may_be_lost => {}
                actual => {
                    let age = *loss_period.end() - *acknowledged_at;
                    return Err(format!(
                        "{id:?} of {cell}, {age:?} before the loss, reads {actual:?}"
                    ));
                }
            }
        }
        Ok(())
    }
}

/// Some texts are long, so that copies are compacted and records archived.
fn generate_text(simulation: &Simulation) -> String {
    let padding = "x".repeat(simulation.random.choose_item(&[0, 0, 3000]));
    format!("text {}{padding}", simulation.workload.allocate_number())
}

/// Returns what `id` names, as its author sees it.
async fn read_content(author: &Device, id: Id) -> Result<Option<String>, String> {
    let result = match id {
        Id::Account(id) => {
            author.execute_operation(AccountRequest::GetProfile { account_id: Some(id) }).await
        }
        Id::Post(post_id) => author.execute_operation(PostRequest::GetPost { post_id }).await,
        Id::Message(conversation_id, sequence) => {
            let range = MessageRange::After(sequence - 1);
            let read = ConversationRequest::ListMessages { conversation_id, range, limit: 1 };
            author.execute_operation(read).await
        }
        Id::File(media_id) => {
            let limit_bytes = MAX_MEDIA_PART_BYTES;
            author
                .execute_operation(MediaRequest::ReadMedia { media_id, offset: 0, limit_bytes })
                .await
        }
    };
    Ok(match result {
        Ok(Response::Profile(profile)) => Some(profile.account.handle.to_string()),
        Ok(Response::Post(post, _)) => Some(post.decode().or_else(describe_failure)?.text),
        Ok(Response::Messages { mut items, .. }) => items
            .pop_if(|message| Id::Message(message.conversation_id, message.sequence) == id)
            .map(|message| match message.content {
                MessageContent::Text(text) => text.to_string(),
                content => format!("{content:?}"),
            }),
        Ok(Response::MediaPart(_, bytes)) => Some(String::from_utf8_lossy(&bytes.0).into_owned()),
        Err(error) if [ErrorCode::NotFound, ErrorCode::Unauthenticated].contains(&error.code) => {
            None
        }
        result => return describe_failure(result),
    })
}

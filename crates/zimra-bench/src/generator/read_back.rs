//! The final reads of every acknowledged message, post, file, like and read position, by its
//! writer. The checker judges the results, and notices a write that was not read.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rustc_hash::FxBuildHasher;
use zimra_history::{Call, Reply, StreamKey};
use zimra_protocol::api::{
    ConversationRequest, MediaRequest, MessageRange, Operation, Page, PageQuery, PostRequest,
    Response, Upload,
};
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, MAX_PAGE_ITEMS};
use zimra_protocol::{AccountKey, ConversationKey, Error, MediaId, Timestamp};

use super::device::Device;
use super::settled_reads::read_conversation_list;
use super::{Generator, Terminal};
use crate::clock;

/// For all generators of a part together.
const MIN_CONCURRENT_WRITERS: usize = 2048;
/// Most reads wait for the archive, so this is about a quarter of a generator's request rate.
pub(super) const CONCURRENT_READERS_PER_GENERATOR: usize = 256;
const MAX_CONCURRENT_PRELOAD_READERS: usize = 256;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The final reads end once none of them has been answered for this long.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// What a final read must return.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Entries(StreamKey),
    File(MediaId),
    Likes,
    ReadPositions,
}

#[derive(Clone)]
struct AcknowledgedWrite {
    account: AccountKey,
    target: Target,
    /// That of an entry.
    sequence: u64,
    terminal: Rc<Terminal>,
}

/// It is sorted only after the load, so that a write costs no lookup.
#[derive(Default)]
pub(super) struct WriteLog(Vec<AcknowledgedWrite>);

impl WriteLog {
    pub(super) fn add_write(
        &mut self,
        device: &Device,
        call: Call,
        reply: &Reply,
        response: &Response,
    ) {
        let (target, sequence) = match (call, reply, response) {
            (Call::Append { stream, .. }, Reply::Appended { entry, .. }, _) => {
                (Target::Entries(stream), entry.sequence)
            }
            (_, _, Response::Upload(Upload { media: Some(media), .. })) => {
                (Target::File(media.media_id), 0)
            }
            (Call::SetLiked { .. }, ..) => (Target::Likes, 0),
            (Call::MarkRead { .. }, ..) => (Target::ReadPositions, 0),
            _ => return,
        };
        let (account, terminal) = (device.account, device.terminal.clone());
        self.0.push(AcknowledgedWrite { account, target, sequence, terminal });
    }
}

pub(super) async fn read_back_writes(generator: &Generator, terminals: &[Rc<Terminal>]) {
    let concurrency = MIN_CONCURRENT_WRITERS
        .div_ceil(generator.plan.list_generators().count())
        .max(CONCURRENT_READERS_PER_GENERATOR);
    generator.final_read_answered_at.set(clock::get_time());
    let mut writes = generator.write_log.take().0;
    // The order is random in the cell, so that the concurrent reads go to many satellites.
    writes.sort_unstable_by_key(|it| {
        (FxBuildHasher.hash_one(it.account), it.account, it.target, it.sequence)
    });
    stream::iter(writes.chunk_by(|first, second| first.account == second.account))
        .map(|writes| generator.tasks.spawn_local(read_targets(writes.to_vec())))
        .buffer_unordered(concurrency)
        .count()
        .await;
    if generator.plan.scenario.read_back_preload {
        stream::iter(list_preloaded_devices(generator, terminals))
            .map(|device| generator.tasks.spawn_local(read_preload(device)))
            .buffer_unordered(MAX_CONCURRENT_PRELOAD_READERS)
            .count()
            .await;
    }
}

/// Repeats a read after every retry signal, because a refusal under overload proves no loss.
pub(super) async fn read_until_answered(device: &Device, operation: Operation) -> Option<Response> {
    let answered_at = &device.get_generator().final_read_answered_at;
    retry_while_progressing(answered_at, || device.execute_operation(None, operation.clone())).await
}

/// `answered_at` is the time of the last answer to any read.
async fn retry_while_progressing<T>(
    answered_at: &Cell<Timestamp>,
    read: impl AsyncFn() -> Result<T, Error>,
) -> Option<T> {
    while clock::get_time() < answered_at.get() + STALL_TIMEOUT {
        match read().await {
            Err(error) if error.code.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
            result => {
                answered_at.set(clock::get_time());
                return result.ok();
            }
        }
    }
    None
}

/// Returns a device for each ordinary account of this generator's share of the cells.
fn list_preloaded_devices(
    generator: &Generator,
    terminals: &[Rc<Terminal>],
) -> impl Iterator<Item = Device> {
    let cells = generator.population.cells.iter().skip(generator.index.into());
    cells.step_by(generator.plan.generator_count.into()).flat_map(move |cell| {
        let terminal = terminals.iter().find(|it| it.cell == cell.id).or(terminals.first());
        (0..cell.accounts.len() as u32).filter_map(move |index| {
            Some(Device::new(terminal?, AccountKey { cell: cell.id, index }))
        })
    })
}

/// Reads the account's posts, and the preloaded messages of the conversations whose first member it is.
async fn read_preload(device: Device) {
    let population = &device.get_generator().population;
    for conversation in population.list_conversations(device.account) {
        if conversation.members[0] == device.account {
            let sequences = Vec::from_iter(1..=population.count_messages(conversation.key).into());
            read_messages(&device, conversation.key, &sequences).await;
        }
    }
    read_posts(&device, 1).await;
}

/// Reads the sorted `writes` of one account.
async fn read_targets(writes: Vec<AcknowledgedWrite>) {
    let device = Device::new(&writes[0].terminal, writes[0].account);
    device.record_instant(Call::StartReadBack, Reply::Done);
    for writes in writes.chunk_by(|first, second| first.target == second.target) {
        let sequences = Vec::from_iter(writes.iter().map(|write| write.sequence));
        match writes[0].target {
            Target::Entries(StreamKey::Conversation(key)) => {
                read_messages(&device, key, &sequences).await;
            }
            Target::Entries(StreamKey::Posts(_)) => read_posts(&device, sequences[0]).await,
            Target::File(media_id) => {
                let limit_bytes = MAX_MEDIA_PART_BYTES;
                let request = MediaRequest::ReadMedia { media_id, offset: 0, limit_bytes };
                read_until_answered(&device, request.into()).await;
            }
            Target::Likes => read_likes(&device).await,
            Target::ReadPositions => read_conversation_list(&device).await,
        }
    }
}

async fn read_likes(device: &Device) {
    let mut page = PageQuery { cursor: None, limit: MAX_PAGE_ITEMS };
    while let Some(Response::Likes(Page { next_cursor: cursor @ Some(_), .. })) =
        read_until_answered(device, PostRequest::ListLikes { page }.into()).await
    {
        page.cursor = cursor;
    }
}

async fn read_messages(device: &Device, conversation: ConversationKey, sequences: &[u64]) {
    let conversation_id = device.get_generator().cipher.encrypt_conversation(conversation);
    let read_page = async |range, limit| {
        let request = ConversationRequest::ListMessages { conversation_id, range, limit };
        match read_until_answered(device, request.into()).await? {
            Response::Messages { items, .. } => Some(items.last()?.sequence),
            _ => None,
        }
    };
    read_sequences(sequences, read_page).await;
}

/// Covers `sequences`, which ascend, with as few pages as possible. `read_page` returns the last
/// sequence number of a page, which may end before its limit.
async fn read_sequences(
    mut sequences: &[u64],
    read_page: impl AsyncFn(MessageRange, u32) -> Option<u64>,
) {
    while let [first, ..] = *sequences {
        let count = sequences.partition_point(|it| it - first < u64::from(MAX_PAGE_ITEMS));
        let range = MessageRange::After(first.saturating_sub(1));
        let limit = (sequences[count - 1] - first + 1) as u32;
        let Some(last) = read_page(range, limit).await.filter(|last| *last >= first) else {
            return;
        };
        sequences = &sequences[sequences.partition_point(|it| *it <= last)..];
    }
}

/// Reads the account's own posts, from the newest down to `first_sequence`.
async fn read_posts(device: &Device, first_sequence: u64) {
    let cipher = &device.get_generator().cipher;
    let mut page = PageQuery { cursor: None, limit: MAX_PAGE_ITEMS };
    loop {
        let operation = Operation::Post(PostRequest::ListPosts { account_id: None, page });
        let Some(Response::Posts(posts)) = read_until_answered(device, operation).await else {
            return;
        };
        let oldest =
            posts.items.last().and_then(|it| cipher.decrypt_post(it.decode().ok()?.post_id));
        page.cursor = posts.next_cursor;
        if page.cursor.is_none()
            || oldest.is_some_and(|it| u64::from(it.sequence) <= first_sequence)
        {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use zimra_protocol::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn refused_read_is_repeated_until_all_reads_have_stalled() {
        let (answered_at, attempt_count) = (Cell::new(clock::get_time()), Cell::new(0));
        let read = async || match attempt_count.replace(attempt_count.get() + 1) {
            0 => Err(ErrorCode::Overloaded.into()),
            index => Ok(index),
        };
        assert_eq!(retry_while_progressing(&answered_at, read).await, Some(1));
        answered_at.set(clock::get_time() - STALL_TIMEOUT);
        assert_eq!(retry_while_progressing(&answered_at, read).await, None);
    }

    /// After a timeout on a slow link, the client lowers the `limit` of all pages of a session.
    #[tokio::test]
    async fn short_pages_cover_every_sequence_number() {
        let sequences = [3, 4, 5, 9, 10, 300, 301, 320];
        for (max_item_count, expected_page_count) in [(1, 8), (2, 5), (MAX_PAGE_ITEMS, 2)] {
            let pages = RefCell::new(Vec::new());
            let read_page = async |range, limit: u32| {
                let MessageRange::After(previous) = range else { panic!("unexpected {range:?}") };
                let last = previous + u64::from(limit.min(max_item_count));
                pages.borrow_mut().push(previous + 1..=last);
                Some(last)
            };
            read_sequences(&sequences, read_page).await;
            let pages = pages.into_inner();
            assert!(sequences.iter().all(|it| pages.iter().any(|page| page.contains(it))));
            assert_eq!(pages.len(), expected_page_count);
        }
    }
}

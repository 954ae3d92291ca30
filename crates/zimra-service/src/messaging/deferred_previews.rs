//! Keeps the texts of an active conversation out of the logs of its members' cells.
//!
//! The first few previews of a conversation are committed with their notices. The following ones
//! replace each other in the holder's memory, where lists find them, and only the last is committed,
//! once the conversation has been idle for an expiry tick or at a handoff. A failover loses
//! them, which costs a fetch. A deferred preview is valid for the same rows as a committed one.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, ConversationKey, Error};
use zimra_social::messaging::{LatePreview, Notice, Preview, StorePreviews};
use zimra_social::outbox;

use crate::Service;
use crate::service::EXPIRY_INTERVAL;
use crate::steps::{Pacer, STEP_ITEM_COUNT};

/// Most conversations are idle again after this many notices, and so need no further command.
const MAX_IMMEDIATE_COUNT: u8 = 2;

/// The conversations with a notice in this expiry tick or the previous one, by destination.
#[derive(Default)]
pub(super) struct DeferredPreviews(RefCell<FxHashMap<(CellId, ConversationKey), Activity>>);

#[derive(Default)]
struct Activity {
    immediate_count: u8,
    /// Whether a notice has arrived since the last tick.
    is_recent: bool,
    /// With the index of one recipient.
    deferred: Option<(u32, Preview)>,
}

impl DeferredPreviews {
    pub(super) fn get_preview(
        &self,
        cell: CellId,
        conversation: ConversationKey,
    ) -> Option<Preview> {
        Some(self.0.borrow().get(&(cell, conversation))?.deferred.as_ref()?.1.clone())
    }

    pub(super) fn remove_preview(&self, cell: CellId, conversation: ConversationKey) {
        self.0.borrow_mut().entry((cell, conversation)).and_modify(|it| it.deferred = None);
    }
}

/// Returns what `cell` commits for a `notice` of new records that end at `preview`.
pub(super) fn add_or_defer_preview(
    service: &Service,
    cell: CellId,
    notice: Notice,
    preview: &Preview,
) -> outbox::Notice {
    let mut activities = service.messaging.deferred_previews.0.borrow_mut();
    if activities.is_empty() {
        service.spawn_task(async |service| commit_idle_previews(&service).await);
    }
    let activity = activities.entry((cell, notice.get_conversation())).or_default();
    activity.is_recent = true;
    if activity.immediate_count < MAX_IMMEDIATE_COUNT {
        activity.immediate_count += 1;
        return notice.add_preview(preview.omit_foreign_key(cell));
    }
    if activity.deferred.as_ref().is_none_or(|(_, deferred)| preview.is_newer_than(deferred)) {
        activity.deferred = notice.get_first_recipient().map(|index| (index, preview.clone()));
    }
    outbox::Notice::Records(notice)
}

/// Commits the deferred previews of `cell`, which its next holder cannot fetch from an unreachable cell.
pub(crate) fn flush_previews(service: &Service, cell: CellId) {
    let activities = service.messaging.deferred_previews.0.borrow();
    let state = service.host.peek_cell(cell);
    let previews =
        activities.iter().filter(|(key, _)| key.0 == cell).filter_map(|(key, activity)| {
            let ((index, preview), conversation) = (activity.deferred.clone()?, key.1);
            let is_new = state
                .as_ref()
                .is_none_or(|it| it.messaging.previews.is_newer(conversation, &preview));
            is_new.then_some(LatePreview { index, conversation, preview })
        });
    let previews = Vec::from_iter(previews);
    if !previews.is_empty() {
        let previews = BTreeMap::from([(cell, previews)]);
        service.spawn_task(async |service| drop(send_previews(&service, previews).await));
    }
}

/// Runs while any conversation is active.
async fn commit_idle_previews(service: &Service) {
    let activities = &service.messaging.deferred_previews.0;
    while !activities.borrow().is_empty() {
        service.wait_for_expiry_tick().await;
        let mut due_previews = BTreeMap::<_, Vec<_>>::new();
        let mut activities = activities.borrow_mut();
        activities.retain(|&(cell, conversation), activity| {
            let is_active =
                std::mem::take(&mut activity.is_recent) && service.host.read_cell(cell).is_ok();
            if let Some((index, preview)) = activity.deferred.take_if(|_| !is_active) {
                let preview = LatePreview { index, conversation, preview };
                due_previews.entry(cell).or_default().push(preview);
            }
            is_active
        });
        let length = activities.len();
        activities.shrink_to(2 * length);
        service.spawn_task(async |service| drop(send_previews(&service, due_previews).await));
    }
}

/// A list fetches the previews of a call that fails.
async fn send_previews(
    service: &Service,
    previews: BTreeMap<CellId, Vec<LatePreview>>,
) -> Result<(), Error> {
    let total_count: usize = previews.values().map(Vec::len).sum();
    let pacer = Pacer::new(service, total_count.div_ceil(STEP_ITEM_COUNT), EXPIRY_INTERVAL);
    let mut sent_count = 0;
    for (cell, previews) in previews {
        for previews in previews.chunks(STEP_ITEM_COUNT) {
            pacer.wait_for_step(sent_count / STEP_ITEM_COUNT, cell).await?;
            sent_count += previews.len();
            let call = StorePreviews(previews.to_vec());
            service.spawn_task(async move |service| drop(service.call_cell(cell, call).await));
        }
    }
    Ok(())
}

/// Runs on the holder of `cell`, and logs only the previews that are new and still current.
pub(super) async fn store_previews(
    service: &Service,
    cell: CellId,
    StorePreviews(previews): &StorePreviews,
) -> Result<(), Error> {
    let previews = {
        let state = service.host.read_cell(cell)?;
        let current = previews.iter().filter(|it| {
            it.is_current(&state) && state.messaging.previews.is_newer(it.conversation, &it.preview)
        });
        Vec::from_iter(
            current.map(|it| LatePreview { preview: it.preview.omit_foreign_key(cell), ..*it }),
        )
    };
    if previews.is_empty() {
        return Ok(());
    }
    service.propose_in_background(cell, StorePreviews(previews)).await
}

//! The commands of notices that have the most recipients and spans.

use std::time::Duration;

use futures::future::{join, join_all};
use smallvec::smallvec;
use zimra_protocol::limits::{MAX_GROUP_JOINS, MAX_GROUP_MEMBERS};
use zimra_protocol::{AccountKey, ConversationKey, ErrorCode, Timestamp, codec};
use zimra_social::messaging::Progress;
use zimra_social::outbox::Notice;

use super::backlog_tests::create_cluster;
use super::commits::commit_envelopes;
use super::receiver::{RelayOnTick, WorkerCall, handle_worker_call};
use super::{BULK_INTERVAL, Envelope, MAX_BUFFERED_BYTES};
use crate::testing::user::{LAGOS, TestUser};

/// Sequence numbers from here on have the longest encoding.
const FIRST_SEQUENCE: u64 = 1 << 63;

/// Returns the notice of a record in the group `number`, for the first `member_count` accounts of the
/// cell of `creator`. Each has joined [`MAX_GROUP_JOINS`] times.
fn build_envelope(creator: AccountKey, number: u32, member_count: usize) -> Envelope {
    let sequences = (0..MAX_GROUP_JOINS as u64).map(|it| FIRST_SEQUENCE + 2 * it);
    let spans = Vec::from_iter(sequences.map(|it| (it, Some(it + 1))));
    let progress = Progress { last_sequence: FIRST_SEQUENCE + 1, deletion_count: 0 };
    let group = ConversationKey::Group { creator, number };
    let update = (group, progress, None::<u64>, None::<AccountKey>, Timestamp(0));
    let recipients = Vec::from_iter((0..member_count as u32).map(|index| (index, &spans)));
    let notice = Notice::Records(codec::decode(&codec::encode(&(update, recipients))).unwrap());
    Envelope { notice, attachment: None, destinations: smallvec![creator.cell] }
}

fn has_row(user: TestUser, number: u32) -> bool {
    let group = ConversationKey::Group { creator: user.key, number };
    user.cluster.get_state(user.key.cell).messaging.inboxes.get_row(user.key, group).is_some()
}

#[test]
fn notices_that_exceed_a_frame_together_commit_in_several_commands() {
    let cluster = create_cluster();
    cluster.set_background_delay(Duration::ZERO);
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let envelopes =
        Vec::from_iter((0..3).map(|it| build_envelope(user.key, it, MAX_GROUP_MEMBERS)));
    let holder = cluster.get_holder(user.key.cell);
    assert_eq!(cluster.block_on(commit_envelopes(&holder, &envelopes, false)), [0; 0]);
    assert!((0..3).all(|number| has_row(user, number)));
}

#[test]
fn largest_notice_commits_while_others_are_always_uncommitted() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let holder = cluster.get_holder(user.key.cell);
    let commit_later = async |number, member_count| {
        holder.sleep_for(Duration::from_millis(30) * number).await;
        commit_envelopes(&holder, &[build_envelope(user.key, number, member_count)], true).await
    };
    let small_commits = join_all((0..100).filter(|&it| it != 5).map(|it| commit_later(it, 1)));
    let (failures, _) = cluster.block_on(join(commit_later(5, MAX_GROUP_MEMBERS), small_commits));
    assert!(failures.is_empty() && has_row(user, 5));
}

#[test]
fn bulk_notices_count_against_the_buffer_until_their_relay_ends() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let holder = cluster.get_holder(user.key.cell);
    cluster.set_background_delay(3 * BULK_INTERVAL);
    let envelope = build_envelope(user.key, 0, MAX_GROUP_MEMBERS);
    let relay_later = async |interval_count, envelope_count| {
        holder.sleep_for(BULK_INTERVAL * interval_count).await;
        let call = RelayOnTick(vec![envelope.clone(); envelope_count], false);
        let result = handle_worker_call(&holder, &WorkerCall::RelayOnTick(call)).await;
        result.err().map(|error| error.code)
    };
    let full_count = MAX_BUFFERED_BYTES.div_ceil(codec::measure_size(&envelope));
    let calls = [relay_later(0, full_count), relay_later(2, 1), relay_later(10, 1)];
    assert_eq!(cluster.block_on(join_all(calls)), [None, Some(ErrorCode::Overloaded), None]);
}

//! Edits and reactions across the numbers that a forced recovery has skipped.

use zimra_protocol::api::MessageContent;
use zimra_protocol::limits::{MAX_ANNOTATION_DISTANCE, MAX_EDITS};

use super::annotations::{
    ARCHIVE_TIME, build_edit, build_reaction, create_archiving_cluster, describe_record,
    describe_row,
};
use super::*;

#[test]
fn earlier_message_takes_edits_and_reactions_and_its_deletion_erases_them() {
    for waiting_time in [Duration::ZERO, ARCHIVE_TIME / 3] {
        let cluster = create_archiving_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        far.send_text(id, "helo").unwrap();
        for edit_index in 0..MAX_EDITS {
            if edit_index < 2 {
                cluster.prepare_forced_recovery(near.key.cell)();
                cluster.advance_time(waiting_time);
            }
            far.execute(build_edit(id, 1, "hello")).unwrap();
        }
        near.execute(build_reaction(id, 1, "👍")).unwrap();
        cluster.advance_time(waiting_time.max(DELIVERY_TIME));
        assert_eq!(far.execute(build_edit(id, 1, "more")), Err(ErrorCode::LimitExceeded));
        for user in [near, far] {
            assert_eq!(describe_record(user, id, 1), "hello👍");
            assert!(describe_row(user).0.starts_with("hello"));
        }

        far.execute(ConversationRequest::DeleteMessage { conversation_id: id, sequence: 1 })
            .unwrap();
        let history = near.list_history(id);
        assert_eq!(history.len(), MAX_EDITS + 2);
        assert!(!history.iter().any(|it| matches!(it.content, MessageContent::Edit { .. })));
    }
}

#[test]
fn distance_limit_counts_the_records_on_both_sides_of_a_gap() {
    let cluster = create_cluster();
    let (near, _, id) = create_far_pair(&cluster);
    for index in 0..=MAX_ANNOTATION_DISTANCE {
        if index == 500 {
            cluster.prepare_forced_recovery(near.key.cell)();
        }
        near.send_text(id, "text").unwrap();
    }
    assert_eq!(near.execute(build_reaction(id, 1, "👍")), Err(ErrorCode::LimitExceeded));
    near.execute(build_reaction(id, 2, "👍")).unwrap();
    assert_eq!(describe_record(near, id, 2), "text👍");
}

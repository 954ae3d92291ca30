//! The encodings of commands, checkpoint sections and the payloads of records.

use zimra_golden::Golden;
use zimra_protocol::api::Attachment;
use zimra_protocol::{CellId, MediaKey};

use crate::checkpoint::Checkpoint;
use crate::messaging::{Content, MessagePart, OldChanges, PreviewFields, StreamPass, StreamPassV1};
use crate::outbox_series::DeferredTopic;
use crate::publishing::PostContent;
use crate::streams::{EvictedHeader, Record, WriteResult};
use crate::{CellState, Command};

#[test]
fn commands_match_their_golden_file() {
    Golden::default().add_type::<Command>("command").assert_file("golden/commands.txt");
}

#[test]
fn checkpoint_sections_match_their_golden_file() {
    let (mut golden, state) = (Golden::default(), CellState::from_cell(CellId(1)));
    for (path, root) in [("state", &state as &dyn Checkpoint), ("gaps", &state.streams.gaps)] {
        let mut sections = Vec::new();
        root.collect_paths(path.to_owned(), &mut sections);
        for (number, (path, section)) in sections.into_iter().enumerate() {
            section.add_entry_type(&mut golden, &format!("{number:03} {path}"));
        }
    }
    golden.assert_file("golden/checkpoint.txt");
}

/// These are stored as bytes within other types, so no sample of those reaches them.
#[test]
fn payloads_match_their_golden_file() {
    Golden::default()
        .add_type::<Record>("record")
        .add_type::<Content>("message")
        .add_type::<PostContent>("post")
        .add_type::<OldChanges>("changes")
        .add_type::<StreamPassV1>("stream_pass")
        .add_type::<StreamPass>("stream_pass_v2")
        .add_type::<Vec<DeferredTopic>>("topic_chunk")
        .add_type::<EvictedHeader>("reply_list_header")
        .add_type::<WriteResult>("result")
        .add_type::<crate::media::MediaRecord>("media")
        .add_type::<Vec<Attachment<MediaKey>>>("post_attachments")
        .add_type::<PreviewFields<Record>>("preview")
        .add_type::<MessagePart>("message_part")
        .add_type::<crate::engagement::Contribution>("contribution")
        .add_type::<crate::engagement::StoredCounts>("counts")
        .add_type::<crate::engagement::StoredNotification>("notification")
        .add_type::<crate::moderation::StoredReport>("report")
        .add_type::<zimra_protocol::moderation::Act<crate::moderation::TargetKey>>("act")
        .assert_file("golden/payloads.txt");
}

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::{AccountKey, ConversationKey, IdempotencyKey, PostKey, Timestamp, codec};

use super::*;
use crate::checkpoint::{checkpoint_fields, load_chunk, take_checkpoint};

checkpoint_fields!(Streams { tails, erasures, partitions, refusals, audits });

const CELL: CellId = CellId(1);
const ALICE: AccountKey = AccountKey { cell: CELL, index: 0 };
const BOB: AccountKey = AccountKey { cell: CellId(2), index: 0 };
const CHAT: StreamKey = StreamKey::Conversation(ConversationKey::Direct(ALICE, BOB));

fn build_key(time_ms: u64) -> IdempotencyKey {
    IdempotencyKey::TimeOrdered((u128::from(time_ms) << 80).to_be_bytes())
}

fn build_append(sender: AccountKey, key: IdempotencyKey, text: &'static str) -> Append {
    let body = Body::Payload(text.into());
    let record = Record { sender, idempotency_key: Some(key), created_at: Timestamp(1), body };
    Append { stream: CHAT, record, checked_sequence: 0 }
}

fn append_text(
    streams: &mut Streams,
    sender: AccountKey,
    time_ms: u64,
    text: &'static str,
) -> Result<AppendOutcome, ErrorCode> {
    let append = build_append(sender, build_key(time_ms), text);
    streams.append_record(append, Ok(()), CellClock::default()).map_err(|error| error.code)
}

fn seal_batch(streams: &mut Streams) -> Manifest {
    seal_records(streams, Timestamp(1))
}

fn seal_records(streams: &mut Streams, cutoff: Timestamp) -> Manifest {
    let mut plan = streams.start_plan(0, Timestamp(0));
    while streams.extend_plan(&mut plan, &(Timestamp(cutoff.0 + 1)..Timestamp(u64::MAX))) {}
    let manifest = plan.manifest;
    streams.apply_command(
        Command::SealBatch(SealBatch { partition: 0, manifest: manifest.clone() }),
        |_, _, _| {},
    );
    manifest
}

fn trim_batch(streams: &mut Streams, version: u64) {
    let command = TrimBatch { partition: 0, version, is_under_replicated: false };
    streams.apply_command(Command::TrimBatch(command), |_, _, _| {});
}

fn archive_tail(streams: &mut Streams) {
    let version = seal_batch(streams).version;
    trim_batch(streams, version);
}

fn copy_by_checkpoint(streams: &Streams) -> Streams {
    let mut copy = Streams::new(CELL);
    take_checkpoint(streams).for_each(|chunk| load_chunk(&mut copy, &chunk).unwrap());
    copy
}

#[test]
fn r11_retry_after_later_appends_and_a_checkpoint_is_a_duplicate() {
    let mut streams = Streams::new(CELL);
    assert_eq!(append_text(&mut streams, ALICE, 5, "a"), Ok(AppendOutcome::Appended(1)));
    assert_eq!(append_text(&mut streams, BOB, 5, "b"), Ok(AppendOutcome::Appended(2)));
    let retry = build_append(ALICE, build_key(5), "a");
    let outcome = copy_by_checkpoint(&streams).append_record(
        retry.clone(),
        Err(ErrorCode::Forbidden.into()),
        CellClock::default(),
    );
    assert_eq!(outcome, Ok(AppendOutcome::Duplicate(1, retry.record)));
}

#[test]
fn r13_key_with_other_content_conflicts_even_after_deletion() {
    let mut streams = Streams::new(CELL);
    append_text(&mut streams, ALICE, 5, "a").unwrap();
    assert_eq!(append_text(&mut streams, ALICE, 5, "b"), Err(ErrorCode::IdempotencyConflict));
    assert_eq!(
        [1, 1, 2].map(|sequence| streams.delete_record(CHAT, sequence)),
        [true, false, false]
    );
    assert_eq!(append_text(&mut streams, ALICE, 5, "b"), Err(ErrorCode::IdempotencyConflict));
    let outcome = append_text(&mut streams, ALICE, 5, "a");
    assert!(matches!(
        outcome,
        Ok(AppendOutcome::Duplicate(1, Record { body: Body::Tombstone(_), .. }))
    ));
}

#[test]
fn r24_append_is_checked_again_when_the_archive_boundary_passed_its_check() {
    for key in [build_key(6), "text key".parse().unwrap()] {
        let mut streams = Streams::new(CELL);
        append_text(&mut streams, ALICE, 5, "a").unwrap();
        archive_tail(&mut streams);
        let append = Append { checked_sequence: 1, ..build_append(ALICE, key, "b") };
        assert_eq!(
            streams.append_record(append.clone(), Ok(()), CellClock::default()),
            Ok(AppendOutcome::Appended(2))
        );
        archive_tail(&mut streams);
        assert_eq!(
            streams.append_record(append, Ok(()), CellClock::default()),
            Ok(AppendOutcome::NeedsArchiveCheck)
        );
    }
}

#[test]
fn fast_clock_of_one_sender_sends_no_other_sender_to_the_archive() {
    let mut streams = Streams::new(CELL);
    append_text(&mut streams, ALICE, 1000, "a").unwrap();
    append_text(&mut streams, BOB, 5, "b").unwrap();
    archive_tail(&mut streams);
    assert_eq!(append_text(&mut streams, BOB, 6, "c"), Ok(AppendOutcome::Appended(3)));
    assert_eq!(append_text(&mut streams, ALICE, 6, "d"), Ok(AppendOutcome::NeedsArchiveCheck));
}

#[test]
fn deletion_after_sealing_is_erased_by_the_next_batch() {
    let mut streams = Streams::new(CELL);
    append_text(&mut streams, ALICE, 1, "sealed").unwrap();
    let first_batch = seal_batch(&mut streams);
    append_text(&mut streams, ALICE, 2, "not sealed").unwrap();
    assert!(streams.delete_record(CHAT, 1) && streams.delete_record(CHAT, 2));
    // A second seal must not replace the batch in transit.
    seal_batch(&mut streams);
    trim_batch(&mut streams, first_batch.version);
    assert_eq!(streams.get_archived_sequence(CHAT), 1);

    let second_batch = seal_batch(&mut streams);
    assert_eq!(second_batch.erasures, [(CHAT.to_id(), 1)]);
    trim_batch(&mut streams, first_batch.version);
    assert!(streams.is_erasure_pending((CHAT.to_id(), 1)));
    trim_batch(&mut streams, second_batch.version);
    assert!(!streams.is_erasure_pending((CHAT.to_id(), 1)));
    assert_eq!(streams.get_partition(0).unwrap().tail_bytes, 0);
}

#[test]
fn batch_takes_only_a_prefix_of_each_stream() {
    let mut streams = Streams::new(CELL);
    for time in [1, 9, 1] {
        let record = build_append(ALICE, build_key(0), "a").record;
        streams.push_record(
            CHAT,
            &Record { created_at: Timestamp(time), idempotency_key: None, ..record },
        );
    }
    assert_eq!(
        seal_batch(&mut streams).ranges,
        [RecordRange { stream: CHAT.to_id(), first: 1, last: 1 }]
    );
}

#[test]
fn checkpoint_of_an_archived_stream_does_not_grow_with_its_history() {
    let mut streams = Streams::new(CELL);
    for offset_ms in 0..2000 {
        append_text(
            &mut streams,
            [ALICE, BOB][offset_ms as usize % 2],
            1_800_000_000_000 + offset_ms,
            "a",
        )
        .unwrap();
    }
    archive_tail(&mut streams);
    assert_eq!(streams.get_archived_sequence(CHAT), 2000);
    assert!(take_checkpoint(&streams).map(|chunk| chunk.len()).sum::<usize>() < 48);
}

#[test]
fn tail_of_many_blocks_matches_a_vector() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut streams, mut expected) = (Streams::new(CELL), Vec::<Record>::new());
        for step in 0..400 {
            let key = match random.random_range(0..10) {
                0 => format!("key {}", random.random_range(0..20)).parse().unwrap(),
                _ => build_key(step + random.random_range(0..100)),
            };
            let archived_count = streams.get_archived_sequence(CHAT) as usize;
            let mut append = build_append([ALICE, BOB][step as usize % 2], key, "");
            let length_bytes = if random.random_ratio(1, 20) { 5000 } else { step as usize };
            append.record.body = Body::Payload(vec![step as u8; length_bytes].into());
            (append.record.created_at, append.checked_sequence) = (Timestamp(step), u64::MAX);
            let record = append.record.clone();
            let outcome = streams
                .append_record(append, Ok(()), CellClock::default())
                .map_err(|error| error.code);
            if expected[archived_count..].iter().any(|other| other.has_same_key(&record)) {
                assert_eq!(outcome, Err(ErrorCode::IdempotencyConflict), "seed {seed}");
            } else {
                expected.push(record);
                assert_eq!(outcome, Ok(AppendOutcome::Appended(expected.len() as u64)));
            }
            match random.random_range(0..100) {
                0..2 => streams = copy_by_checkpoint(&streams),
                2..4 => {
                    let cutoff = Timestamp(random.random_range(0..=step));
                    let version = seal_records(&mut streams, cutoff).version;
                    trim_batch(&mut streams, version);
                }
                4..14 => {
                    let index = random.random_range(..expected.len());
                    streams.delete_record(CHAT, index as u64 + 1);
                    expected[index].erase_payload();
                }
                _ => {}
            }
            let tail = (1..).zip(expected.iter().cloned());
            let tail = tail.skip(streams.get_archived_sequence(CHAT) as usize);
            let size_bytes = tail.clone().map(|(_, record)| codec::measure_size(&record)).sum();
            assert_eq!(streams.get_partition(0).map(|it| it.tail_bytes), Some(size_bytes));
            let range = random.random_range(0..=step)..=random.random_range(0..=2 * step);
            let actual = streams.list_tail_records(CHAT, range.clone());
            let actual = actual.map(|(sequence, record)| (sequence, record.into_owned()));
            assert!(
                actual.eq(tail.filter(|(sequence, _)| range.contains(sequence))),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn streams_with_equal_indexes_are_distinct() {
    let mut streams = Streams::new(CELL);
    let local_streams = [
        CHAT,
        StreamKey::Posts(ALICE),
        StreamKey::Replies(PostKey { author: ALICE, sequence: 0 }),
        StreamKey::Conversation(ConversationKey::Direct(ALICE, ALICE)),
        StreamKey::Conversation(ConversationKey::Group { creator: ALICE, number: 0 }),
    ];
    for stream in local_streams {
        assert_eq!(streams.push_record(stream, &build_append(ALICE, build_key(0), "a").record), 1);
    }
    assert_eq!(streams.get_last_sequence(StreamKey::Posts(BOB)), 0);
}

#[test]
fn partitions_cover_consecutive_owners() {
    let mut expected_start = 0;
    for partition in 0..20 {
        let (first, last) = StreamId::list_owners(partition).into_inner();
        assert_eq!(first, expected_start);
        for owner in [first, last] {
            assert_eq!(StreamId { owner, discriminator: 0 }.get_partition(), partition);
        }
        expected_start = last + 1;
    }
}

#[cfg(feature = "defects")]
#[test]
fn defect_stores_a_retry_again_after_a_checkpoint() {
    crate::defects::set_defect(Some(crate::defects::Defect::DropIdempotencyKeys));
    let mut streams = Streams::new(CELL);
    append_text(&mut streams, ALICE, 5, "a").unwrap();
    let outcome = append_text(&mut copy_by_checkpoint(&streams), ALICE, 5, "a");
    assert_eq!(outcome, Ok(AppendOutcome::Appended(2)));
}

#[test]
fn append_to_a_stream_of_another_cell_is_refused() {
    let mut streams = Streams::new(BOB.cell);
    assert_eq!(append_text(&mut streams, ALICE, 5, "a"), Err(ErrorCode::InvalidRequest));
    assert_eq!(streams.get_last_sequence(CHAT), 0);
}

#[test]
fn plan_of_several_steps_lists_each_old_record_once() {
    let (mut streams, step_length) = (Streams::new(CELL), partition::PLAN_STEP_STREAMS as u32);
    let to_stream = |sequence| StreamKey::Replies(PostKey { author: ALICE, sequence });
    let old_numbers = [0, step_length - 1, step_length, 2 * step_length];
    for number in 0..=2 * step_length {
        let mut record = build_append(ALICE, build_key(1), "text").record;
        record.created_at = Timestamp(if old_numbers.contains(&number) { 1 } else { 2 });
        streams.push_record(to_stream(number), &record);
    }
    let expected = old_numbers.map(|number| (to_stream(number).to_id(), 1));
    assert_eq!(Vec::from_iter(seal_batch(&mut streams).list_ids()), expected);
}

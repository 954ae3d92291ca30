//! A damaged log replays as an earlier state of itself.

use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_protocol::LogOperation::{Mark, TruncateToMark};

use crate::harness::{Model, TestLog, create_append, list_segment_paths, wait_until};

const GROUP: GroupId = GroupId::Directory(0);

/// Flips a bit of each occurrence of `text` in the newest segment.
fn flip_bit_in_text(directory: &Path, text: &str) {
    let path = list_segment_paths(directory).pop().unwrap();
    let mut content = fs::read(&path).unwrap();
    assert!(content.windows(text.len()).any(|it| it == text.as_bytes()), "{text} is absent");
    while let Some(offset) = content.windows(text.len()).position(|it| it == text.as_bytes()) {
        content[offset] ^= 1;
    }
    fs::write(path, content).unwrap();
}

#[test]
fn r9_flipped_bit_keeps_the_records_before_it_and_the_log_continues_there() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    for text in ["first", "second", "third"] {
        log.commit_batch(vec![create_append(GROUP, text)]);
    }
    drop(log);
    flip_bit_in_text(directory.path(), "second");

    let mut log = TestLog::open(directory.path());
    assert_eq!(log.get_replayed_contents()[&GROUP], ["first"]);
    assert!(log.replay.discarded_bytes > 0);
    log.commit_batch(vec![create_append(GROUP, "fourth")]);
    drop(log);

    let log = TestLog::open(directory.path());
    assert_eq!(log.get_replayed_contents()[&GROUP], ["first", "fourth"]);
    assert_eq!(log.replay.discarded_bytes, 0);
}

#[test]
fn r9_group_is_left_out_when_damage_undoes_the_truncation_of_its_deleted_records() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(GROUP, vec![1; 2_000_000])]);
    log.commit_batch(vec![create_append(GROUP, "entry")]);
    log.commit_batch(vec![Mark(GROUP), create_append(GROUP, "checkpoint"), TruncateToMark(GROUP)]);
    wait_until(|| list_segment_paths(directory.path()).len() == 1);
    drop(log);
    flip_bit_in_text(directory.path(), "checkpoint");

    let mut log = TestLog::open(directory.path());
    assert_eq!(log.replay.records, []);
    log.commit_batch(vec![create_append(GROUP, "staged again")]);
    drop(log);
    assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP], ["staged again"]);
}

fn damage_random_segment(directory: &Path, random: &mut impl Rng) {
    let paths = list_segment_paths(directory);
    let Some(path) = paths.choose(random) else { return };
    let mut content = fs::read(path).unwrap();
    let offset = random.random_range(0..content.len());
    match random.random_range(0..5) {
        0 => return fs::remove_file(path).unwrap(),
        1 => content.truncate(offset),
        2 => content[offset..].iter_mut().take(4096).for_each(|byte| *byte = 0),
        // The segment's header, or the header of its first batch.
        3 => content[offset % 24] ^= 1 << random.random_range(0..8),
        _ => content[offset] ^= 1 << random.random_range(0..8),
    }
    fs::write(path, content).unwrap();
}

#[test]
fn r9_any_damage_leaves_each_group_absent_or_as_it_was_at_one_common_time() {
    let mut lossy_run_count = 0;
    for seed in 0..40 {
        let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut log, mut model) = (TestLog::open(directory.path()), Model::default());
        let mut history = Vec::new();
        for _ in 0..40 {
            model.commit_random_batch(&mut log, &mut random);
            history.push(model.contents.clone());
        }
        drop(log);
        damage_random_segment(directory.path(), &mut random);

        let mut log = TestLog::open(directory.path());
        let contents = log.get_replayed_contents();
        let is_earlier_state = history.iter().any(|state| {
            contents.iter().all(|(group, payloads)| state.get(group) == Some(payloads))
        });
        assert!(is_earlier_state, "seed {seed}");
        lossy_run_count += u32::from(contents != model.contents);

        let mut model = Model { contents, ..Model::default() };
        (0..5).for_each(|_| model.commit_random_batch(&mut log, &mut random));
        drop(log);
        assert!(
            TestLog::open(directory.path()).get_replayed_contents() == model.contents,
            "seed {seed}"
        );
    }
    assert!(lossy_run_count >= 20, "only {lossy_run_count} runs lost a record");
}

#[test]
fn stray_files_and_directories_are_no_damage() {
    let directory = tempdir().unwrap();
    for (index, text) in ["first", "second", "third"].into_iter().enumerate() {
        let mut log = TestLog::open(directory.path());
        assert_eq!(log.get_replayed_contents().get(&GROUP).map_or(0, Vec::len), index);
        assert_eq!(log.replay.discarded_bytes, 0);
        log.commit_batch(vec![create_append(GROUP, text)]);
        drop(log);
        if index == 0 {
            crate::files::add_stray_entries(directory.path());
        }
    }
}

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use proptest::prelude::*;

use super::{DenseTable, Lazy, PackedTable, PackedValue, Shared, Table};
use crate::checkpoint::{Checkpoint, checkpoint_fields, load_chunk, take_checkpoint};

#[derive(Default)]
struct State {
    counter: u64,
    map: Table<u32, u32>,
    texts: DenseTable<Shared<String>>,
}

checkpoint_fields!(State { counter, map, texts });

fn load_checkpoint<T: Checkpoint + Default>(chunks: impl IntoIterator<Item = Bytes>) -> T {
    let mut state = T::default();
    chunks.into_iter().for_each(|chunk| load_chunk(&mut state, &chunk).unwrap());
    state
}

impl PackedValue for String {
    type View<'a> = &'a str;
}

proptest! {
    /// Runs of keys make chunks fill, split and empty, and move the first key.
    #[test]
    fn packed_table_matches_table(
        runs in prop::collection::vec((0..3_u8, 0..600_u32, 0..200_u32, 0..40_usize), 1..20),
    ) {
        let (mut packed, mut model) = (PackedTable::<u32, String>::default(), Table::default());
        for (kind, start, length, size_root) in runs {
            let (checkpoint, expected) = (take_checkpoint(&packed), take_checkpoint(&model));
            let (text, step) = ("x".repeat(size_root * size_root), size_root % 3 + 1);
            for key in (start..start + length).step_by(step) {
                if kind == 0 {
                    packed.remove(&key);
                    model.remove(&key);
                } else {
                    packed.insert_if(key, &&*text, |_| kind == 1);
                    if kind == 1 || !model.contains_key(&key) {
                        model.insert(key, text.clone());
                    }
                }
            }
            prop_assert!(checkpoint.eq(expected));
            if kind == 2 {
                packed = load_checkpoint(take_checkpoint(&packed));
            }
            let entries = model.iter().map(|(&key, text): (_, &String)| (key, text.as_str()));
            let entries = Vec::from_iter(entries);
            let list_entries = || entries.iter().copied();
            prop_assert_eq!(packed.len(), entries.len());
            prop_assert!(packed.iter().eq(list_entries()));
            prop_assert!(packed.iter_after(start).eq(list_entries().filter(|it| it.0 > start)));
            let sample = list_entries().skip(size_root).step_by(size_root + step);
            prop_assert!(packed.sample_entries(size_root, size_root + step).eq(sample));
            packed.prefetch_entries(start..start + 9);
            prop_assert!((0..800).all(|key| packed.get(&key) == model.get(&key).map(|it| &**it)));
        }
    }

    /// Runs of keys make pages fill, split, empty and merge.
    #[test]
    fn table_matches_btree_map(
        runs in prop::collection::vec((any::<bool>(), 0..600_u32, 0..200_u32, 1..4_usize), 1..30),
    ) {
        let (mut table, mut model) = (Table::default(), BTreeMap::new());
        for (is_insertion, start, length, step) in runs {
            for key in (start..start + length).step_by(step) {
                if is_insertion {
                    prop_assert_eq!(table.insert(key, start), model.insert(key, start));
                } else {
                    prop_assert_eq!(table.remove(&key), model.remove(&key));
                }
            }
            prop_assert_eq!(table.len(), model.len());
            prop_assert!(table.iter().eq(&model));
            let (low, high) = (start / 2, start + length / 2);
            prop_assert!(table.range(low..high).eq(model.range(low..high)));
            prop_assert!(table.range(..=high).rev().eq(model.range(..=high).rev()));
            let above_low = (Excluded(low), Unbounded);
            prop_assert!(table.range(above_low).eq(model.range(above_low)));
            prop_assert_eq!(table.range(high + 1..=low).count(), 0);
        }
        let loaded: Table<u32, u32> = load_checkpoint(take_checkpoint(&table));
        prop_assert!(loaded.iter().eq(&model));
        prop_assert!(take_checkpoint(&loaded).eq(take_checkpoint(&table)));
    }

    /// Overlapping checkpoints make overlays start, be shared themselves, and merge.
    #[test]
    fn dense_table_and_its_checkpoints_match_vectors(
        steps in prop::collection::vec((0..12_u8, 0..200_u32), 1..300),
    ) {
        let (mut table, mut model) = (DenseTable::<u32>::default(), Vec::new());
        let mut checkpoints = Vec::new();
        for ((kind, index), value) in steps.into_iter().zip(1..) {
            match kind {
                0 => checkpoints.push((take_checkpoint(&table), model.clone())),
                1 | 2 if !checkpoints.is_empty() => {
                    let (chunks, expected) = checkpoints.remove(index as usize % checkpoints.len());
                    let loaded: DenseTable<u32> = load_checkpoint(chunks);
                    prop_assert!(loaded.iter().map(|(_, value)| value).eq(&expected));
                }
                _ => {
                    *table.get_or_default(index) += value;
                    model.resize(model.len().max(index as usize + 1), 0);
                    model[index as usize] += value;
                }
            }
            prop_assert!(table.iter().map(|(_, value)| value).eq(&model));
        }
    }
}

#[test]
fn checkpoint_is_chunked_and_ignores_later_writes() {
    const ROW_COUNT: u32 = 20_000;
    let mut state = State { counter: 7, ..State::default() };
    for index in 0..ROW_COUNT {
        state.map.insert(index, index);
        state.texts.push(Shared::new(index.to_string()));
    }
    let mut checkpoint = take_checkpoint(&state);
    let mut chunks = Vec::from_iter(checkpoint.next());
    for index in 0..ROW_COUNT {
        state.map.remove(&index);
        state.texts.get_or_default(index + 1).push('!');
    }
    chunks.extend(checkpoint);

    assert!(chunks.len() > 2 && chunks.iter().all(|chunk| chunk.len() < 65 * 1024));
    let loaded: State = load_checkpoint(chunks);
    assert_eq!((loaded.counter, loaded.texts.len()), (7, ROW_COUNT));
    assert!(loaded.map.iter().map(|(_, value)| *value).eq(0..ROW_COUNT));
    assert!(loaded.texts.iter().all(|(index, text)| **text == index.to_string()));
}

#[test]
fn lazy_values_are_saved_whether_unused_read_or_written() {
    let mut table = DenseTable::<Lazy<String>>::default();
    (0..200).for_each(|index| _ = table.push(index.to_string().into()));
    let mut table: DenseTable<Lazy<String>> = load_checkpoint(take_checkpoint(&table));
    let earlier = take_checkpoint(&table);
    (0..200)
        .step_by(2)
        .for_each(|index| assert_eq!(**table.get(index).unwrap(), index.to_string()));
    (0..200).step_by(3).for_each(|index| table.get_or_default(index).push('!'));
    for (checkpoint, suffix) in [(earlier, ""), (take_checkpoint(&table), "!")] {
        let loaded: DenseTable<String> = load_checkpoint(checkpoint);
        let expected = (0..200).map(|it| format!("{it}{}", if it % 3 == 0 { suffix } else { "" }));
        assert!(loaded.iter().map(|(_, text)| text.clone()).eq(expected));
    }
}

#[test]
fn malformed_chunk_is_refused() {
    let chunk = take_checkpoint(&State { counter: 300, ..State::default() }).next().unwrap();
    for (malformed, cause) in [
        (&[9][..], "format version 9"),
        (&[chunk[0], 3], "section 3"),
        (&chunk[..3], "end of buffer"),
    ] {
        let error = load_chunk(&mut State::default(), malformed).unwrap_err();
        assert!(error.0.contains(cause), "{error}");
    }
}

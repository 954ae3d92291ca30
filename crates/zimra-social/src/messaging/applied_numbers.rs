//! [`AppliedNumbers`]: recognizes the repeat of a notice whose effect must happen once.
//!
//! A cell numbers such topics by their outbox positions, and a destination records which numbers
//! it has applied. It receives only some of them. So each notice also names the lowest number that
//! the outbox may still hold for that cell. An entry leaves the outbox only after its destinations
//! have committed it, so all lower numbers are final, and one watermark for each cell covers them.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Table;
use crate::checkpoint::{Checkpoint, Encoder, Section};

/// The numbers of the notices that this cell has applied, for each source `K` of numbers.
pub(crate) struct AppliedNumbers<K> {
    /// No number up to the watermark is new.
    watermarks: Table<K, u64>,
    /// The numbers above the watermark, which have overtaken a pending one.
    later_numbers: Table<(K, u64), ()>,
}

impl<K> Default for AppliedNumbers<K> {
    fn default() -> Self {
        Self { watermarks: Table::default(), later_numbers: Table::default() }
    }
}

impl<K> Checkpoint for AppliedNumbers<K>
where
    K: Ord + Copy + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    fn collect_encoders(&self, encoders: &mut Vec<Encoder>) {
        encoders.extend([self.watermarks.create_encoder(), self.later_numbers.create_encoder()]);
    }

    fn collect_sections<'a>(&'a mut self, sections: &mut Vec<&'a mut dyn Section>) {
        sections.extend([&mut self.watermarks as &mut dyn Section, &mut self.later_numbers]);
    }

    #[cfg(test)]
    fn collect_paths<'a>(&'a self, path: String, sections: &mut Vec<(String, &'a dyn Section)>) {
        self.watermarks.collect_paths(format!("{path}.watermarks"), sections);
        self.later_numbers.collect_paths(format!("{path}.later_numbers"), sections);
    }
}

impl<K: Ord + Copy> AppliedNumbers<K> {
    pub(super) fn count_entries(&self) -> usize {
        self.watermarks.len() + self.later_numbers.len()
    }

    /// Records `number`, and returns whether it is new.
    pub(super) fn insert_number(&mut self, key: K, number: u64, first_pending_number: u64) -> bool {
        let watermark = self.watermarks.get_or_default(key);
        let is_new = number > *watermark && self.later_numbers.insert((key, number), ()).is_none();
        *watermark = first_pending_number.saturating_sub(1).max(*watermark);
        loop {
            let mut covered =
                self.later_numbers.range((key, 0)..=(key, watermark.saturating_add(1)));
            let Some((&(_, lowest), ())) = covered.next() else { return is_new };
            drop(covered);
            self.later_numbers.remove(&(key, lowest));
            *watermark = lowest.max(*watermark);
        }
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::{AccountKey, CellId, ConversationKey};

    use super::*;

    #[test]
    fn numbers_are_new_once_in_any_order_and_leave_only_a_watermark() {
        let creator = AccountKey { cell: CellId(1), index: 0 };
        let conversation = ConversationKey::Group { creator, number: 0 };
        let mut numbers = AppliedNumbers::default();
        // Numbers 1 and 4 are not sent to this cell, and 2 arrives late.
        let notices = [(5, 2), (3, 2), (2, 2), (6, 6)];
        for (index, &(number, first_pending_number)) in notices.iter().enumerate() {
            assert!(numbers.insert_number(conversation, number, first_pending_number));
            for &(number, first_pending_number) in &notices[..=index] {
                assert!(!numbers.insert_number(conversation, number, first_pending_number));
            }
        }
        assert!(numbers.later_numbers.is_empty());
    }
}

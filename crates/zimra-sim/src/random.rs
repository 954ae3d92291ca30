//! [`Random`]: the only source of randomness in a run.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A seeded generator. Clones share its state.
#[derive(Clone)]
pub(crate) struct Random(Rc<RefCell<ChaCha8Rng>>);

impl Random {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Rc::new(ChaCha8Rng::seed_from_u64(seed).into()))
    }

    pub(crate) fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.borrow_mut().random_range(range)
    }

    pub(crate) fn draw_bool(&self, probability: f64) -> bool {
        self.0.borrow_mut().random_bool(probability)
    }

    pub(crate) fn draw_bytes<const N: usize>(&self) -> [u8; N] {
        self.0.borrow_mut().random()
    }

    pub(crate) fn draw_duration(&self, range_ms: Range<u64>) -> Duration {
        Duration::from_micros(self.draw_number(range_ms.start * 1000..range_ms.end * 1000))
    }

    /// Returns the time to the next of `rate_per_s` independent arrivals a second.
    pub(crate) fn draw_interval(&self, rate_per_s: f64) -> Duration {
        Duration::from_secs_f64(-self.draw_number(f64::MIN_POSITIVE..1.0).ln() / rate_per_s)
    }

    /// Returns `None` if `items` is empty.
    pub(crate) fn try_choose_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0.borrow_mut()).cloned()
    }

    pub(crate) fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        self.try_choose_item(items).expect("items is not empty")
    }

    /// Returns each of `items` with `probability`, and at least one.
    pub(crate) fn choose_subset<T: Clone>(&self, items: &[T], probability: f64) -> Vec<T> {
        let required_index = self.draw_number(0..items.len());
        let is_chosen = |index: &usize| *index == required_index || self.draw_bool(probability);
        (0..items.len()).filter(is_chosen).map(|index| items[index].clone()).collect()
    }
}

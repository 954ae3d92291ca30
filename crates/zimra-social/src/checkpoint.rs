//! The checkpoint format.
//!
//! The state is a list of sections, usually tables, numbered in the order in which
//! [`checkpoint_fields`] names them. A chunk is the format version followed by pairs of a section
//! number and one entry. An entry is never split, so no single value may grow without bound.
//! Equal states give equal chunks, whatever the layout of their pages.

use std::mem;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec::{self, DecodeError};

/// Changes with the number of an existing section and with the encoding of any entry.
const FORMAT_VERSION: u8 = 1;
const CHUNK_BYTES: usize = 64 * 1024;
/// The allocator's next size class, which has room for the entry that fills a chunk.
const CHUNK_CAPACITY_BYTES: usize = CHUNK_BYTES + CHUNK_BYTES / 4;

/// Appends a section's next entry to the buffer, or returns `false` if there is none.
pub(crate) type Encoder = Box<dyn FnMut(&mut Vec<u8>) -> bool + Send>;

/// A part of the state that is saved as a sequence of entries.
///
/// A type with a derived index implements it by encoding its table alone, and by updating the
/// index in `load_entry`.
pub(crate) trait Section {
    /// Returns an encoder of the current entries, which later changes do not affect.
    fn create_encoder(&self) -> Encoder;

    /// Consumes one entry from the start of `input`.
    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError>;

    /// Like [`Self::load_entry`], but may also consume further entries with the section's `number`.
    fn load_entries(&mut self, _number: u8, input: &mut &[u8]) -> Result<(), DecodeError> {
        self.load_entry(input)
    }

    /// Adds the type of the entries under `name`.
    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str);
}

/// A section, or a struct of sections. See [`checkpoint_fields`].
pub(crate) trait Checkpoint {
    fn collect_encoders(&self, encoders: &mut Vec<Encoder>);

    fn collect_sections<'a>(&'a mut self, sections: &mut Vec<&'a mut dyn Section>);

    /// Appends each section with the path of its field, which starts with `path`.
    #[cfg(test)]
    fn collect_paths<'a>(&'a self, path: String, sections: &mut Vec<(String, &'a dyn Section)>);
}

impl<T: Section> Checkpoint for T {
    fn collect_encoders(&self, encoders: &mut Vec<Encoder>) {
        encoders.push(self.create_encoder());
    }

    fn collect_sections<'a>(&'a mut self, sections: &mut Vec<&'a mut dyn Section>) {
        sections.push(self);
    }

    #[cfg(test)]
    fn collect_paths<'a>(&'a self, path: String, sections: &mut Vec<(String, &'a dyn Section)>) {
        sections.push((path, self));
    }
}

/// Implements [`Checkpoint`] for a struct by saving the named fields.
macro_rules! checkpoint_fields {
    ($type:ty { $($($field:ident).+),+ $(,)? }) => {
        impl $crate::checkpoint::Checkpoint for $type {
            fn collect_encoders(&self, encoders: &mut Vec<$crate::checkpoint::Encoder>) {
                $($crate::checkpoint::Checkpoint::collect_encoders(&self.$($field).+, encoders);)+
            }

            fn collect_sections<'a>(
                &'a mut self,
                sections: &mut Vec<&'a mut dyn $crate::checkpoint::Section>,
            ) {
                $($crate::checkpoint::Checkpoint::collect_sections(
                    &mut self.$($field).+,
                    sections,
                );)+
            }

            #[cfg(test)]
            fn collect_paths<'a>(
                &'a self,
                path: String,
                sections: &mut Vec<(String, &'a dyn $crate::checkpoint::Section)>,
            ) {
                $($crate::checkpoint::Checkpoint::collect_paths(
                    &self.$($field).+,
                    path.clone() + concat!($(".", stringify!($field)),+),
                    sections,
                );)+
            }
        }
    };
}
pub(crate) use checkpoint_fields;

/// A value that has no entry until it is set.
impl<T: Copy + Serialize + DeserializeOwned + Send + 'static> Section for Option<T> {
    fn create_encoder(&self) -> Encoder {
        let mut remaining = *self;
        Box::new(move |buffer| {
            remaining.take().inspect(|value| codec::encode_into(value, buffer)).is_some()
        })
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        *self = Some(codec::decode_next(input)?);
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<T>(name);
    }
}

/// A counter that starts at 0.
impl Section for u64 {
    fn create_encoder(&self) -> Encoder {
        (*self != 0).then_some(*self).create_encoder()
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        *self = codec::decode_next(input)?;
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<Self>(name);
    }
}

/// Returns the lazily encoded chunks of `state`. There is at least one.
pub(crate) fn take_checkpoint(state: &dyn Checkpoint) -> impl Iterator<Item = Bytes> + use<> {
    let mut encoders = Vec::new();
    state.collect_encoders(&mut encoders);
    let mut encoders = (0..=u8::MAX).zip(encoders).peekable();
    let mut capacity_bytes = 0;
    std::iter::from_fn(move || {
        encoders.peek()?;
        // Most cells need one short chunk. After a full one, growing the next would copy it.
        let mut chunk = Vec::with_capacity(mem::replace(&mut capacity_bytes, CHUNK_CAPACITY_BYTES));
        chunk.push(FORMAT_VERSION);
        while chunk.len() < CHUNK_BYTES
            && let Some((section_number, encode_next)) = encoders.peek_mut()
        {
            chunk.push(*section_number);
            if !encode_next(&mut chunk) {
                chunk.pop();
                encoders.next();
            }
        }
        Some(chunk.into_boxed_slice().into())
    })
}

pub(crate) fn load_chunk(state: &mut dyn Checkpoint, mut chunk: &[u8]) -> Result<(), DecodeError> {
    let version: u8 = codec::decode_next(&mut chunk)?;
    if version != FORMAT_VERSION {
        return Err(DecodeError(format!(
            "the checkpoint has format version {version}, expected {FORMAT_VERSION}"
        )));
    }
    let mut sections = Vec::new();
    state.collect_sections(&mut sections);
    while let Some(&number) = chunk.split_off_first() {
        sections
            .get_mut(usize::from(number))
            .ok_or_else(|| DecodeError(format!("the checkpoint has unknown section {number}")))?
            .load_entries(number, &mut chunk)?;
    }
    Ok(())
}

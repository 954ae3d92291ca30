//! Compares the encodings of stored types with a golden file.
//!
//! [`Golden`] builds the samples from each type's `Deserialize`, so no field or variant can be
//! omitted. The file has one line for each added type, and for each variant of every enum in it:
//! the name, the layout, and the bytes of a sample. A layout names a nested enum without its
//! variants, so an appended variant adds one line and changes no other.

mod sampler;

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

use serde::{Deserialize, Serialize};
use zimra_protocol::codec;

use sampler::Sampler;

/// The lines of one golden file.
#[derive(Default)]
pub struct Golden {
    sampler: Sampler,
}

impl Golden {
    /// Adds the line of `T` under `name`, and those of its enums.
    ///
    /// # Panics
    /// If `T` refuses a sample, or does not encode it to the bytes from which it was decoded.
    pub fn add_type<T: Serialize + Deserialize<'static>>(&mut self, name: &str) -> &mut Self {
        loop {
            let sample = self.sampler.build_sample::<T>(name);
            let sample = sample.unwrap_or_else(|error| panic!("{name} refuses a sample: {error}"));
            assert_eq!(codec::encode(&sample.value), sample.encoding, "the encoding of {name}");
            if sample.is_last {
                return self;
            }
        }
    }

    /// Adds a line for a stored value that no type determines, such as a hash.
    pub fn add_line(&mut self, line: String) {
        self.sampler.lines.insert(line);
    }

    /// Panics unless the file at `path` has exactly the added lines. If the environment variable
    /// `EXTEND_GOLDEN` is set, it writes the missing ones. It never changes or removes a line.
    pub fn assert_file(&self, path: impl AsRef<Path>) {
        let may_extend = env::var_os("EXTEND_GOLDEN").is_some();
        self.compare_file(path.as_ref(), may_extend).unwrap_or_else(|report| panic!("{report}"));
    }

    fn compare_file(&self, path: &Path, may_extend: bool) -> Result<(), String> {
        let text = fs::read_to_string(path).unwrap_or_default();
        let (expected, actual) = (text.lines().map(str::to_owned).collect(), &self.sampler.lines);
        let [changed, added] = [&expected - actual, actual - &expected].map(|it| join_lines(&it));
        let name = path.display();
        if !changed.is_empty() {
            Err(format!("stored encodings of {name} changed from\n{changed}to\n{added}"))
        } else if added.is_empty() {
            Ok(())
        } else if may_extend {
            fs::write(path, join_lines(actual)).map_err(|error| format!("{name}: {error}"))
        } else {
            Err(format!("{name} lacks these lines, which EXTEND_GOLDEN=1 adds:\n{added}"))
        }
    }
}

fn join_lines(lines: &BTreeSet<String>) -> String {
    lines.iter().flat_map(|line| [line, "\n"]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the lines of a type that has an enum with these variants within another enum.
    macro_rules! build_golden {
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Inner { $($variants)* }
            #[derive(Serialize, Deserialize)]
            enum Outer { Empty, List(Vec<Option<Inner>>) }
            let mut golden = Golden::default();
            golden.add_type::<(u8, Outer)>("root");
            golden
        }};
    }

    #[test]
    fn appended_variant_adds_one_line_and_any_other_change_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("golden.txt");
        let original = build_golden!(Text(String), Range { start: u32, end: u32 });
        original.compare_file(&path, true).unwrap();
        let expected = "Inner::Range {start: u32, end: u32} 010000\n\
            Inner::Text str 000161\n\
            Outer::Empty () 00\n\
            Outer::List [Inner?] 010101000161\n\
            root (u8, Outer) 0800\n";
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);

        for changed in [
            build_golden!(Text(String)),
            build_golden!(Range { start: u32, end: u32 }, Text(String)),
            build_golden!(Text(String), Range { end: u32, start: u32 }),
            build_golden!(Text(String), Range { start: u32, end: u64 }),
            build_golden!(Text(String), Range { start: u32, end: u32, step: Option<u32> }),
        ] {
            assert!(changed.compare_file(&path, true).unwrap_err().contains("changed from"));
        }

        let extended = build_golden!(Text(String), Range { start: u32, end: u32 }, Flag(bool));
        let report = extended.compare_file(&path, false).unwrap_err();
        assert!(report.ends_with("adds:\nInner::Flag bool 0201\n"), "{report}");
    }
}

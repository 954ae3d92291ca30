//! Inspection of a store's files, and damage to them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// The content of every file below a directory.
#[derive(PartialEq)]
pub(crate) struct Snapshot(pub(crate) BTreeMap<PathBuf, Vec<u8>>);

impl Snapshot {
    /// Omits files that are deleted meanwhile.
    pub(crate) fn take(directory: &Path) -> Self {
        let mut files = BTreeMap::new();
        for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()) {
            files.extend(Self::take(&path).0);
            files.extend(fs::read(&path).map(|content| (path, content)));
        }
        Self(files)
    }

    pub(crate) fn contains_text(&self, text: &str) -> bool {
        self.0.values().any(|content| content.windows(text.len()).any(|it| it == text.as_bytes()))
    }

    /// Undoes the writes between `earlier` and this snapshot, as a power loss does if they were
    /// only ever in a cache.
    pub(crate) fn revert_changes_since(&self, earlier: &Self) {
        for (path, cached_content) in &self.0 {
            let Ok(mut content) = fs::read(path) else { continue };
            for (offset, (byte, cached_byte)) in content.iter_mut().zip(cached_content).enumerate()
            {
                let earlier_byte = earlier.0.get(path).and_then(|it| it.get(offset)).unwrap_or(&0);
                if cached_byte != earlier_byte {
                    *byte = *earlier_byte;
                }
            }
            fs::write(path, content).unwrap();
        }
    }
}

/// Replaces the file at `path` with one whose first read fails with `EIO`.
pub(crate) fn make_unreadable(path: &Path) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Inverts one bit of the byte at `offset`, in place.
pub(crate) fn flip_bit(path: &Path, offset: usize) {
    let byte = fs::read(path).unwrap()[offset] ^ 1;
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte], offset as u64).unwrap();
}

/// Adds to `directory`, and to each directory below it, what tools and operators leave behind.
pub(crate) fn add_stray_entries(directory: &Path) {
    let paths = Vec::from_iter(fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()));
    for path in paths {
        let name = path.file_name().unwrap().to_str().unwrap();
        if path.is_dir() {
            add_stray_entries(&path);
        } else {
            for copy_name in [format!(".{name}.Xa3kZq"), format!("{name}.bak"), format!("0{name}")]
            {
                fs::write(directory.join(copy_name), "stray").unwrap();
            }
        }
    }
    for name in ["lost+found", "backup/tables", "77.jnl", "099"] {
        fs::create_dir_all(directory.join(name)).unwrap();
    }
    for name in [&b"notes.txt"[..], b".DS_Store", b"backup/1", b"88", b"\xff\xfe"] {
        fs::write(directory.join(OsStr::from_bytes(name)), "stray").unwrap();
    }
}

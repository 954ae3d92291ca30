//! Small files that are updated through memory, without a system call, and never synced.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use memmap2::MmapMut;

/// Replaces the file at `path` with `content`, and maps it. The write allocates the blocks, so that a
/// full disk fails here and not in a page fault.
#[expect(unsafe_code, reason = "a mapped file")]
pub(crate) fn map_new_content(path: &Path, content: &[u8]) -> io::Result<MmapMut> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)?;
    // SAFETY: the lock of the satellite's directory keeps other processes from changing the file.
    unsafe { MmapMut::map_mut(&file) }
}

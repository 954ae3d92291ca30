//! Maps the program's code with huge pages. See journal/code-in-huge-pages.md.
//!
//! A light satellite's turn runs a little code from each of hundreds of small pages, and other processes
//! have evicted all their translations since its last turn. The huge pages are in the page cache, so the
//! processes of a machine share them.

use std::fs::{self, File};
use std::io;
use std::ops::Range;

use rustix::fs::{Advice, fadvise};

// Each empty section aligns its output section. So the code starts at a huge page, its last one is whole,
// and the kernel loads the program at a multiple of their size.
#[expect(unsafe_code, reason = "it has no instruction")]
mod alignment {
    std::arch::global_asm!(
        ".pushsection .text.alignment, \"axR\", %progbits",
        ".balign 0x200000",
        ".popsection",
        ".pushsection code_end, \"axR\", %progbits",
        ".balign 0x200000",
        ".byte 0",
        ".popsection",
    );
}

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns the whole huge pages within each read-only mapping of the program: its code and its constants.
fn list_program_pages() -> io::Result<Vec<Range<usize>>> {
    let maps = fs::read_to_string("/proc/self/maps")?;
    let mappings = Vec::from_iter(maps.lines().filter_map(parse_mapping));
    let own_address = (list_program_pages as *const ()).addr();
    let code = mappings.iter().find(|(addresses, _)| addresses.contains(&own_address));
    let (_, program_file) = code.ok_or(io::ErrorKind::NotFound)?;
    let pages = mappings.iter().filter(|(_, file)| file == program_file).map(|(addresses, _)| {
        addresses.start.next_multiple_of(HUGE_PAGE_BYTES)
            ..addresses.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
    });
    Ok(pages.filter(|pages| !pages.is_empty()).collect())
}

/// Returns the addresses, the device and the inode in a line of `/proc/self/maps`, if it is read-only.
fn parse_mapping(line: &str) -> Option<(Range<usize>, [&str; 2])> {
    let [addresses, "r--p" | "r-xp", _, device, inode, ..] =
        Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    Some((start?..end?, [device, inode]))
}

/// Gives `advice` for each of `ranges`, and returns the first error.
fn advise_pages(ranges: &[Range<usize>], advice: libc::c_int) -> io::Result<()> {
    let results = Vec::from_iter(ranges.iter().map(|pages| {
        let start = std::ptr::without_provenance_mut(pages.start);
        #[expect(unsafe_code, reason = "no advice of this module changes any content")]
        match unsafe { libc::madvise(start, pages.len(), advice) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }));
    results.into_iter().collect()
}

/// Moves the program to huge pages, unless another process has. It skips a page that another process is
/// running, so a launcher runs `zimra --version` before it starts a satellite.
///
/// Many kernels collapse no file. If `may_reload`, the file is then read again in huge pages, which
/// its file system must support. That takes tens of milliseconds, and only later processes gain from it.
pub(crate) fn map_huge_pages(may_reload: bool) -> io::Result<()> {
    let ranges = list_program_pages()?;
    match advise_pages(&ranges, libc::MADV_COLLAPSE) {
        Err(error) if may_reload && error.kind() == io::ErrorKind::InvalidInput => {
            reload_pages(&ranges)
        }
        result => result,
    }
}

fn reload_pages(ranges: &[Range<usize>]) -> io::Result<()> {
    // It comes first, because this process faults its own code in again at once.
    advise_pages(ranges, libc::MADV_HUGEPAGE)?;
    let file = File::open("/proc/self/exe")?;
    // Only clean pages leave the page cache. Each of the next two calls skips the pages of the other.
    file.sync_data()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    advise_pages(ranges, libc::MADV_PAGEOUT)?;
    advise_pages(ranges, libc::MADV_POPULATE_READ)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_fills_whole_huge_pages() {
        let own_address = (list_program_pages as *const ()).addr();
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        let mut mappings = maps.lines().filter_map(parse_mapping).map(|(addresses, _)| addresses);
        let code = mappings.find(|it| it.contains(&own_address)).unwrap();
        let pages = list_program_pages().unwrap().into_iter().find(|it| it.contains(&own_address));
        // The linker adds its own stubs at either end.
        assert!(code.len() - pages.unwrap().len() <= 64 * 1024, "{code:x?}");
    }
}

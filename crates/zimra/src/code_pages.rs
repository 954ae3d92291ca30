//! Maps the program's code with huge pages. See journal/code-in-huge-pages.md.
//!
//! A light satellite's turn runs a little code from each of hundreds of small pages, and other processes
//! have evicted all their translations since its last turn. The huge pages are in the page cache, so the
//! processes of a machine share them.

use std::io;
use std::ops::Range;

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

/// Returns the addresses of the mapping that has the program's code.
fn find_code() -> io::Result<Range<usize>> {
    let own_address = (find_code as *const ()).addr();
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mappings = std::fs::read_to_string("/proc/self/maps")?;
    let code = mappings.lines().filter_map(parse_range).find(|it| it.contains(&own_address));
    Ok(code.ok_or(io::ErrorKind::NotFound)?)
}

/// Moves the code to huge pages, unless another process has. It needs Linux 6.1 and a file system that
/// supports them, and skips a page that another process is running. A launcher therefore runs
/// `zimra --version` before it starts a satellite.
pub(crate) fn collapse_code() -> io::Result<()> {
    let code = find_code()?;
    let start = std::ptr::without_provenance_mut(code.start);
    #[expect(unsafe_code, reason = "the advice changes no content")]
    match unsafe { libc::madvise(start, code.len(), libc::MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_fills_whole_huge_pages() {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let code = find_code().unwrap();
        let pages = code.start.next_multiple_of(HUGE_PAGE_BYTES)
            ..code.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // The linker adds its own stubs at either end.
        assert!(code.len() - pages.len() <= 64 * 1024, "{code:x?}");
        assert!(pages.contains(&(find_code as *const ()).addr()), "{code:x?}");
    }
}

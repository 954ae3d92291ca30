//! Lines that accompany a command's work. A failure to write one, as to a file on a full disk, must
//! not end that work, as the panic of `println!` would.

use std::io::{self, Write};

/// Prints `lines` with one write, because a script may close the pipe after reading the first.
pub(crate) fn print_lines(lines: &[String]) {
    let text = lines.join("\n") + "\n";
    if let Err(error) = io::stdout().write_all(text.as_bytes()) {
        tracing::warn!(%error, "cannot write to the standard output");
    }
}

/// Is `eprintln!`, but ignores a failure.
macro_rules! print_note {
    ($($argument:tt)*) => {
        _ = std::io::Write::write_fmt(
            &mut std::io::stderr(),
            format_args!("{}\n", format_args!($($argument)*)),
        )
    };
}

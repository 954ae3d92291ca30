//! Progress on standard error: a bar on a terminal, and otherwise one line per stage.

use std::sync::LazyLock;
use std::time::Instant;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const TEMPLATE: &str = "{prefix:<28} {bar:30} {percent:>3}% {elapsed:>4} {msg}";

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Starts the time that the lines show. Otherwise the first stage does.
pub(crate) fn start_clock() {
    LazyLock::force(&START);
}

/// Announces the stage `name`, whose work is `length` units. Dropping the bar completes it.
pub(crate) fn start_stage(name: impl Into<String>, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
    let bar = ProgressBar::new(length)
        .with_style(style)
        .with_prefix(name.into())
        .with_finish(ProgressFinish::AndLeave);
    if bar.is_hidden() {
        eprintln!("{:>6.1} s: {}", START.elapsed().as_secs_f64(), bar.prefix());
    }
    bar.enable_steady_tick(std::time::Duration::from_millis(250));
    bar
}

//! Log lines on standard error, which a launcher shares with all of its satellites.

use std::{env, fmt, io};

use anyhow::{Context, Result, bail};
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{self, JsonFields, Writer};
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::fmt::{FmtContext, FormatEvent};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;
use zimra_protocol::SatelliteId;

/// Installs the process's subscriber, as `ZIMRA_LOG` and `ZIMRA_LOG_FORMAT` configure it.
pub(crate) fn install_subscriber(satellite: Option<SatelliteId>) -> Result<()> {
    let filter = parse_filter(&env::var("ZIMRA_LOG").unwrap_or_default())?;
    let output = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(io::stderr);
    let format_name = env::var("ZIMRA_LOG_FORMAT").unwrap_or_default();
    let output = match format_name.trim().to_lowercase().as_str() {
        "" | "text" => output.with_timer(LinePrefix(satellite)).boxed(),
        "json" => output.json().event_format(JsonLine(satellite)).boxed(),
        _ => bail!("ZIMRA_LOG_FORMAT must be `text` or `json`, but is {format_name:?}"),
    };
    Ok(tracing_subscriber::registry().with(filter).with(output).try_init()?)
}

/// Targets that `text` gives no level get `warn`, so that a misspelt level hides no error.
fn parse_filter(text: &str) -> Result<Targets> {
    let text: String = text.split_whitespace().collect();
    // Of two directives for one target, the later one applies.
    let directives = ["warn"].into_iter().chain(text.split(',').filter(|it| !it.is_empty()));
    (Vec::from_iter(directives).join(",").parse())
        .context("ZIMRA_LOG must be a filter such as `info` or `warn,zimra_core=debug`")
}

/// The time and the satellite. A span could not name the satellite on every thread.
struct LinePrefix(Option<SatelliteId>);

impl FormatTime for LinePrefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        SystemTime.format_time(writer)?;
        self.0.map_or(Ok(()), |satellite| write!(writer, " satellite={satellite}"))
    }
}

/// The library's JSON object, with the satellite as its first member.
struct JsonLine(Option<SatelliteId>);

impl<S: Subscriber + for<'a> LookupSpan<'a>> FormatEvent<S, JsonFields> for JsonLine {
    fn format_event(
        &self,
        context: &FmtContext<'_, S, JsonFields>,
        mut writer: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let mut line = String::new();
        format::json().format_event(context, Writer::new(&mut line), event)?;
        if let Some(satellite) = self.0 {
            line.insert_str("{".len(), &format!("\"satellite\":{satellite},"));
        }
        writer.write_str(&line)
    }
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    #[test]
    fn filter_ignores_spaces_and_keeps_warnings_unless_it_sets_another_level() {
        for (text, expected) in [
            ("", [true, false]),
            ("warning", [true, false]),
            (" Debug\r", [true, true]),
            ("warn, zimra_core = debug", [true, true]),
            ("error", [false, false]),
        ] {
            let filter = super::parse_filter(text).unwrap();
            let is_enabled = |level| filter.would_enable("zimra_core::caller", &level);
            assert_eq!([Level::WARN, Level::DEBUG].map(is_enabled), expected, "{text:?}");
        }
    }
}

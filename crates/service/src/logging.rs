//! Structured logs on standard error.

use std::{
    fmt,
    io::{self, IsTerminal, stderr},
};

use serde::{Deserialize, Serialize};
use tracing::Dispatch;
use tracing_subscriber::{
    EnvFilter,
    field::RecordFields,
    filter::LevelFilter,
    fmt::{
        FormatFields,
        format::{DefaultFields, Writer},
    },
    util::SubscriberInitExt,
};

use crate::{escape_controls, log_writer::LogWriter};

/// The `[log]` table of a configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// `off`, `error`, `warn`, `info`, `debug` or `trace`. The `RUST_LOG` environment variable
    /// overrides it, and can select modules.
    pub level: String,
    pub format: LogFormat,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { level: "info".into(), format: LogFormat::Text }
    }
}

/// The encoding of a log line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

/// Why logging cannot start.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("`log.level` is {0:?}, expected off, error, warn, info, debug or trace")]
    InvalidLevel(String),
    #[error("invalid RUST_LOG environment variable: {0}")]
    InvalidEnvironment(tracing_subscriber::filter::FromEnvError),
    #[error("cannot start the log thread: {0}")]
    Thread(io::Error),
}

/// Installs the process's log subscriber. If one is already installed, it stays.
pub fn init_logging(config: &LogConfig) -> Result<(), LogError> {
    let level: LevelFilter =
        config.level.parse().map_err(|_| LogError::InvalidLevel(config.level.clone()))?;
    let filter = EnvFilter::builder().with_default_directive(level.into()).from_env();
    let filter = filter.map_err(LogError::InvalidEnvironment)?;
    let writer = LogWriter::start(stderr()).map_err(LogError::Thread)?;
    build_subscriber(config.format, filter, move || writer.clone()).try_init().ok();
    Ok(())
}

fn build_subscriber<W: io::Write>(
    format: LogFormat,
    filter: EnvFilter,
    open_writer: impl Fn() -> W + Send + Sync + 'static,
) -> Dispatch {
    // Reporting a failed write would print to the same stream and panic, on a full disk too.
    let builder = tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false);
    match format {
        LogFormat::Text => {
            let builder = builder.with_ansi(stderr().is_terminal()).fmt_fields(EscapedFields);
            builder.with_writer(open_writer).into()
        }
        LogFormat::Json => {
            let builder = builder.json().flatten_event(true);
            builder.with_writer(move || EscapedJsonWriter(open_writer())).into()
        }
    }
}

/// Escapes an event's fields, which can quote a peer, and keeps them on one line.
struct EscapedFields;

impl FormatFields<'_> for EscapedFields {
    fn format_fields<R: RecordFields>(&self, mut writer: Writer<'_>, fields: R) -> fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        writer.write_str(&escape_controls(&text).replace('\n', "\\n"))
    }
}

/// Escapes serialized events. The subscriber passes each one whole, so no character is split.
struct EscapedJsonWriter<W>(W);

impl<W: io::Write> io::Write for EscapedJsonWriter<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        self.0.write_all(escape_controls(&String::from_utf8_lossy(event)).as_bytes())?;
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER_TEXT: &str = "a\u{9b}2J\u{202e}\nb";

    fn capture_event(format: LogFormat) -> String {
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let subscriber = build_subscriber(format, "info".into(), move || file.try_clone().unwrap());
        tracing::dispatcher::with_default(&subscriber, || tracing::info!(error = %PEER_TEXT));
        std::fs::read_to_string(&path).unwrap()
    }

    #[test]
    fn both_formats_escape_controls() {
        for format in [LogFormat::Text, LogFormat::Json] {
            let line = capture_event(format);
            assert!(line.contains(r"a\u009b2J\u202e\nb"), "{line:?}");
        }
        let event: serde_json::Value = capture_event(LogFormat::Json).parse().unwrap();
        assert_eq!(event["error"], PEER_TEXT);
    }
}

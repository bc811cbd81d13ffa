//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use serde::{Deserialize, Serialize};
use tracing_subscriber::{EnvFilter, filter::LevelFilter, util::SubscriberInitExt};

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

/// A log filter that cannot be parsed.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("`log.level` is {0:?}, expected off, error, warn, info, debug or trace")]
    InvalidLevel(String),
    #[error("invalid RUST_LOG environment variable: {0}")]
    InvalidEnvironment(tracing_subscriber::filter::FromEnvError),
}

/// Installs the process's log subscriber. If one is already installed, it stays.
pub fn init_logging(config: &LogConfig) -> Result<(), LogError> {
    let level: LevelFilter =
        config.level.parse().map_err(|_| LogError::InvalidLevel(config.level.clone()))?;
    let filter = EnvFilter::builder().with_default_directive(level.into()).from_env();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter.map_err(LogError::InvalidEnvironment)?)
        .with_writer(stderr)
        // Reporting a failed write would print to the same stream and panic, on a full disk too.
        .log_internal_errors(false);
    match config.format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).finish().try_init().ok(),
        LogFormat::Json => builder.json().flatten_event(true).finish().try_init().ok(),
    };
    Ok(())
}

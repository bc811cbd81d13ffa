//! Untrusted input: files and TOML documents of a bounded size, and text that is safe to quote.

mod config;
mod file;
mod text;

pub use config::{
    ConfigError, TomlError, load_config, load_large_toml, load_toml, parse_toml, resolve_path,
};
pub use file::{read_file, read_to_limit};
pub use text::{escape_controls, truncate_middle};

//! What every long-running QuorumPay process shares: its configuration file, key file, logs,
//! administrative HTTP server, clock, descriptor limit, panic hook and shutdown signal.

mod admin;
mod clock;
mod config;
mod input;
mod key_file;
mod logging;
mod process;
mod text;

pub use admin::{AdminConfig, AdminError, AdminServer, Readiness};
pub use clock::Clock;
pub use config::{
    ConfigError, NetworkFileError, TomlError, load_config, load_network, load_toml, parse_toml,
    resolve_path,
};
pub use input::{read_file, read_to_limit};
pub use key_file::{
    KeyFileError, create_private_file, generate_key_file, load_key_file, load_or_generate_key_file,
    write_key_file,
};
pub use logging::{LogConfig, LogError, LogFormat, init_logging};
pub use process::{
    abort_on_panic, count_client_descriptors, lower_thread_priority, raise_open_file_limit,
    start_runtime, wait_for_shutdown,
};
pub use text::{escape_controls, truncate_middle};

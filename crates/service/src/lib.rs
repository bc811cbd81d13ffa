//! What every long-running QuorumPay process shares: its configuration file, key file, logs,
//! administrative HTTP server, clock, descriptor limit, panic hook and signals.

mod admin;
mod clock;
mod key_file;
mod log_writer;
mod logging;
mod process;
mod token;

pub use admin::{AdminConfig, AdminError, AdminServer, Readiness};
pub use clock::{Clock, read_unix_time};
pub use key_file::{
    KeyFileError, create_private_file, generate_key_file, load_key_file, load_or_generate_key_file,
    write_key_file,
};
pub use logging::{LogConfig, LogError, LogFormat, init_logging};
pub use process::{
    ReloadSignal, abort_on_panic, count_client_descriptors, lower_thread_priority,
    raise_open_file_limit, read_process_cpu_time, read_thread_cpu_time, set_time_slice,
    start_runtime, wait_for_shutdown,
};
pub use quorumpay_input::{
    ConfigError, TomlError, escape_controls, load_config, load_toml, parse_toml, read_file,
    read_to_limit, resolve_path, truncate_middle,
};
pub use token::AccessToken;

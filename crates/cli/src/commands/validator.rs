//! `quorumpay validator`.

use std::path::PathBuf;

use quorumpay_storage::{BackupSummary, StorageError};
use quorumpay_validator::{Config, StoredState};
use serde_json::json;

use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file.
    #[arg(long, global = true, default_value = "validator.toml")]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check that the configuration, the network file, the key and the genesis file belong together,
    /// and that the directories hold the validator's current files.
    Check,
    /// Create the log of a validator whose key has never voted. Never run it after a disk loss.
    Init,
    /// Run the validator until SIGINT or SIGTERM.
    Run,
    /// Copy the state of a validator, which may be running, into an empty directory.
    Backup { destination: PathBuf },
    /// Replace the state of a stopped validator with a backup. Its next start is a recovery.
    Restore { backup: PathBuf },
    /// Let a stopped validator that has found a second process with its key run again. Stop that
    /// process for good first. The next start is a recovery.
    ClearDuplicate,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let config = Config::load(&arguments.config)?;
    let print_summary = |action: &str, BackupSummary { commit_count, byte_count }| {
        let result = json!({ "commit_count": commit_count, "byte_count": byte_count });
        let text = format!("{action} {byte_count} bytes, up to commit {commit_count}.");
        Ok(console.print_result(&result, &text)?)
    };
    match arguments.command {
        Command::Check => {
            quorumpay_validator::check_config(&config)?;
            let state = quorumpay_validator::check_directories(&config)?;
            let mut text = format!("{} is valid.", arguments.config.display());
            if state == StoredState::Absent {
                text += " Its directories hold no log and no watermark.";
            }
            Ok(console
                .print_result(&json!({ "config": arguments.config, "state": state }), &text)?)
        }
        Command::Init => {
            quorumpay_validator::check_config(&config)?;
            quorumpay_validator::initialize(&config, u64::MAX)?;
            let text = format!("Created the log in {}.", config.data_directory.display());
            Ok(console.print_result(&json!({ "data_directory": config.data_directory }), &text)?)
        }
        Command::Run => Ok(quorumpay_validator::run_from_file(&config, &arguments.config)?),
        Command::Backup { destination } => {
            print_summary("Copied", quorumpay_validator::create_backup(&config, &destination)?)
        }
        Command::Restore { backup } => {
            let summary = quorumpay_validator::restore_backup(&config, &backup).map_err(
                |error| match error.downcast_ref() {
                    Some(StorageError::InUse(_)) => {
                        CommandError::new(ErrorKind::WalletInUse, error)
                    }
                    _ => error.into(),
                },
            )?;
            print_summary("Restored", summary)
        }
        Command::ClearDuplicate => {
            quorumpay_validator::clear_duplicate(&config)?;
            let text = "Removed the marker and the watermark. The next start is a recovery.";
            Ok(console.print_result(&json!({ "config": arguments.config }), text)?)
        }
    }
}

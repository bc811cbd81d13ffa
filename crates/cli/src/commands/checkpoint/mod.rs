//! `quorumpay checkpoint`.

mod export;
mod files;
mod list;
mod orders;
mod verify;
mod view;

pub(super) use self::view::CheckpointView;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List the certified checkpoints that the validators hold.
    List(list::Arguments),
    /// Verify a checkpoint file or the proof of one account, offline.
    Verify(verify::Arguments),
    /// Write every balance of the newest checkpoint as CSV, or the proof of one account.
    Export(export::Arguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::List(arguments) => list::run(arguments, console),
        Arguments::Verify(arguments) => verify::run(arguments, console),
        Arguments::Export(arguments) => export::run(arguments, console),
    }
}

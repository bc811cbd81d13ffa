//! `quorumpay completions`.

use clap::CommandFactory;
use serde_json::json;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that will load the script.
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let mut script = Vec::new();
    let mut command = crate::Arguments::command();
    clap_complete::generate(arguments.shell, &mut command, "quorumpay", &mut script);
    let script = String::from_utf8(script)?;
    Ok(console.print_result(&json!({ "script": script }), script.trim_end())?)
}

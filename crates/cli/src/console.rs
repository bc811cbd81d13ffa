//! Standard output and standard error. Results go to the former and everything else to the latter.
//!
//! Any line can quote a file or a server, so control and format characters are always escaped.

use std::{
    fmt::Display,
    io::{self, Write},
};

use quorumpay_service::escape_controls;
use serde::Serialize;

/// Prints results as text or as JSON.
#[derive(Clone, Copy, Debug)]
pub struct Console {
    /// Whether `--json` was given.
    pub is_json: bool,
}

impl Console {
    /// Prints a command's result: `value` under `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        match self.is_json {
            true => self.print_line(serde_json::to_string(value)?),
            false => self.print_line(text),
        }
    }

    /// Prints a line to standard output. A reader that has closed the pipe is not an error.
    pub fn print_line(self, line: impl Display) -> io::Result<()> {
        match write_line(io::stdout().lock(), line) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result,
        }
    }

    /// Prints progress or a warning to standard error.
    pub fn print_notice(self, line: impl Display) {
        // A failure of standard error cannot be reported anywhere.
        let _ = write_line(io::stderr().lock(), line);
    }
}

fn write_line(mut stream: impl Write, line: impl Display) -> io::Result<()> {
    writeln!(stream, "{}", escape_controls(&line.to_string()))
}

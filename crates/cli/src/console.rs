//! Standard output and standard error. Results go to the former and everything else to the latter.

use std::{
    fmt::Display,
    io::{self, Write},
};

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
        match writeln!(io::stdout().lock(), "{line}") {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result,
        }
    }

    /// Prints progress or a warning to standard error.
    pub fn print_notice(self, line: impl Display) {
        // A failure of standard error cannot be reported anywhere.
        let _ = writeln!(io::stderr().lock(), "{line}");
    }
}

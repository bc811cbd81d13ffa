//! The input and output of the `quorumpay` executable.

#![warn(clippy::print_stdout, clippy::print_stderr)] // They panic on a closed pipe; use `Console`.

pub mod approval_files;
pub mod console;
pub mod error;
pub mod output_file;

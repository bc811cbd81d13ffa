//! Lays the demo's results out as numbered steps, each with labeled lines.

use std::{fmt::Display, io};

use serde::Serialize;

use crate::console::Console;

const LABEL_WIDTH: usize = 13;

#[derive(Serialize)]
pub struct Step {
    title: String,
    lines: Vec<Line>,
}

#[derive(Serialize)]
struct Line {
    label: &'static str,
    text: String,
}

/// Prints each line at once, or under `--json` keeps it for the final document.
pub struct StepPrinter {
    console: Console,
    steps: Vec<Step>,
}

impl StepPrinter {
    pub fn new(console: Console) -> Self {
        Self { console, steps: Vec::new() }
    }

    pub fn begin_step(&mut self, title: impl Display) -> io::Result<()> {
        let separator = if self.steps.is_empty() { "" } else { "\n" };
        self.steps.push(Step { title: title.to_string(), lines: Vec::new() });
        self.print_text(format_args!("{separator}{}. {title}", self.steps.len()))
    }

    pub fn add_line(&mut self, label: &'static str, text: impl Display) -> io::Result<()> {
        let step = self.steps.last_mut().expect("a step has begun");
        step.lines.push(Line { label, text: text.to_string() });
        self.print_text(format_args!("   {label:LABEL_WIDTH$} {text}"))
    }

    pub fn into_steps(self) -> Vec<Step> {
        self.steps
    }

    fn print_text(&self, text: impl Display) -> io::Result<()> {
        if self.console.is_json { Ok(()) } else { self.console.print_line(text) }
    }
}

/// Formats ascending indexes with their runs joined, as in `0-3,7`.
pub fn format_ranges(indexes: impl IntoIterator<Item = usize>) -> String {
    let indexes: Vec<usize> = indexes.into_iter().collect();
    let runs = indexes.chunk_by(|left, right| left + 1 == *right).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_indexes_are_joined() {
        assert_eq!(format_ranges([0, 1, 2, 5, 7, 8]), "0-2,5,7-8");
    }
}

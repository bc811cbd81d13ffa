//! The forms in which `quorumpay bench` writes a report, and `quorumpay bench render`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use quorumpay_harness::{faults::FaultInterval, report::Report};
use quorumpay_service::read_file;

use super::input::{MAX_INPUT_BYTES, reject_input};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::write_output_file,
};

/// A time in a fault mark from this value on is a Unix time. No run lasts 30 years.
const MIN_UNIX_TIME_S: f64 = 1e9;

#[derive(clap::Args)]
#[group(id = "output")]
pub struct OutputArguments {
    /// Write the report as JSON.
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write the report as one self-contained HTML page.
    #[arg(long, value_name = "OUT.html")]
    html: Option<PathBuf>,
    /// Write the plots as NAME-throughput.svg, NAME-latency.svg and NAME-lag.svg.
    #[arg(long, value_name = "NAME")]
    svg: Option<PathBuf>,
    /// Mark a fault in the plots. Times are seconds after the warm-up, or Unix times. Repeatable.
    #[arg(long = "mark", value_name = "START[..END]=LABEL", value_parser = parse_mark)]
    marks: Vec<FaultInterval>,
}

fn parse_mark(text: &str) -> anyhow::Result<FaultInterval> {
    let (times, label) = text.split_once('=').context("expected START[..END]=LABEL")?;
    let (start, end) = times.split_once("..").unwrap_or((times, times));
    let (start_s, end_s): (f64, f64) = (start.trim().parse()?, end.trim().parse()?);
    ensure!(0.0 <= start_s && start_s <= end_s && end_s.is_finite(), "expected 0 <= START <= END");
    Ok(FaultInterval { start_s, end_s, label: label.into() })
}

impl OutputArguments {
    /// Prints `report`, writes the requested files, and fails if the run violated an invariant.
    pub fn publish_report(self, mut report: Report, console: Console) -> CommandResult {
        let origin_s = report.run.start_unix_ms as f64 / 1000.0 + report.run.warmup_s;
        for mut mark in self.marks {
            for time_s in [&mut mark.start_s, &mut mark.end_s] {
                *time_s -= if *time_s >= MIN_UNIX_TIME_S { origin_s } else { 0.0 };
            }
            report.faults.push(mark);
        }
        console.print_result(&report, &report)?;
        if let Some(path) = &self.report {
            write_output_file(path, serde_json::to_string_pretty(&report)?)?;
        }
        if let Some(path) = &self.html {
            write_output_file(path, report.to_html()?)?;
        }
        if let Some(prefix) = self.svg {
            for plot in report.draw_plots()? {
                let mut path = prefix.clone();
                path.as_mut_os_string().push(format!("-{}.svg", plot.name));
                write_output_file(&path, &plot.svg)?;
            }
        }
        match report.audit.passed {
            true => Ok(()),
            false => Err(CommandError::from_printed_result(ErrorKind::VerificationFailed)),
        }
    }
}

#[derive(clap::Args)]
pub struct RenderArguments {
    /// A file that `--report` wrote.
    #[arg(value_name = "REPORT.json")]
    input: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn render_report(arguments: RenderArguments, console: Console) -> CommandResult {
    let read = || {
        let report: Report =
            serde_json::from_slice(&read_file(&arguments.input, MAX_INPUT_BYTES)?)?;
        ensure!(report.version == Report::VERSION, "version {} is unsupported", report.version);
        Ok(report)
    };
    let report = read().with_context(|| format!("report {}", arguments.input.display()));
    arguments.output.publish_report(report.map_err(reject_input)?, console)
}

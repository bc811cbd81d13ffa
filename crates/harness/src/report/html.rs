//! The report as one HTML page without scripts or external resources.

use anyhow::Result;
use maud::{DOCTYPE, PreEscaped, html};

use super::Report;

const STYLE: &str = "
body { font: 15px/1.5 system-ui, sans-serif; color: #1c2430; max-width: 1000px; margin: 2em auto; }
h1 { margin-bottom: 0; }
table { border-collapse: collapse; margin: 1.5em 0; width: 100%; font-variant-numeric: tabular-nums; }
th, td { padding: 0.25em 0.6em; border-bottom: 1px solid #e3e6ea; text-align: left; }
.figures :is(td, th):not(:first-child) { text-align: right; }
.passed { color: #1a7f37; } .failed { color: #cf222e; }
svg { max-width: 100%; height: auto; }
";

impl Report {
    pub fn to_html(&self) -> Result<String> {
        let verdict = if self.audit.passed { "passed" } else { "failed" };
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "QuorumPay benchmark: " (self.run.name) }
                    style { (PreEscaped(STYLE)) }
                }
                body {
                    h1 { (self.run.name) ": " span class=(verdict) { "audit " (verdict) } }
                    p { (self.describe_run()) }
                    table.figures {
                        @for (index, row) in self.list_source_rows().enumerate() {
                            tr {
                                @for cell in row {
                                    @if index == 0 { th { (cell) } } @else { td { (cell) } }
                                }
                            }
                        }
                    }
                    @for plot in self.draw_plots()? { (PreEscaped(plot.svg)) }
                    table {
                        @for (label, text) in self.list_summary_lines() {
                            tr { th { (label) } td { (text) } }
                        }
                    }
                }
            }
        };
        Ok(page.into_string())
    }
}

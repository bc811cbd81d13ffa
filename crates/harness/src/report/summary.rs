//! The report as text. Its last lines are the key figures.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets::NOTHING};

use super::{ConnectionCounts, EquivocationCounts, Quantiles, Report};

const SOURCE_COLUMNS: [&str; 12] = [
    "source",
    "offered",
    "completed",
    "refused",
    "unfinished",
    "of which shed",
    "p50 ms",
    "p99 ms",
    "p99.99 ms",
    "max ms",
    "worst 10 s p99",
    "spendable p99",
];

/// Formats a figure with two decimals, or a dash if it was not measured.
fn format_figure(figure: Option<f64>) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.2}"))
}

impl Report {
    /// Returns the conditions of the run in one line.
    pub(super) fn describe_run(&self) -> String {
        let (run, machines) = (&self.run, &self.machines);
        format!(
            "{} validators, {} gateways, {} accounts, {} s at rate scale {}; generated on {} \
             machine(s) with {} cores and {} crypto",
            run.validators,
            run.gateways,
            run.accounts,
            run.duration_s,
            run.rate_scale,
            machines.count,
            machines.cores,
            machines.crypto_backend,
        )
    }

    /// Returns the header and one row for each source.
    pub(super) fn list_source_rows(&self) -> impl Iterator<Item = Vec<String>> {
        let rows = self.sources.iter().map(|(name, source)| {
            let counts =
                [source.offered, source.completed, source.refused, source.unfinished, source.shed];
            let get_latency = |select: fn(Quantiles) -> f64| source.latency_ms.map(select);
            let figures = [
                get_latency(|latency| latency.p50),
                get_latency(|latency| latency.p99),
                get_latency(|latency| latency.p9999),
                get_latency(|latency| latency.max),
                source.worst_10_s.and_then(|interval| interval.p99_ms),
                source.spendable_ms.map(|spendable| spendable.p99),
            ];
            let cells = counts.map(|count| count.to_string()).into_iter();
            [name.clone()].into_iter().chain(cells).chain(figures.map(format_figure)).collect()
        });
        [SOURCE_COLUMNS.map(String::from).into()].into_iter().chain(rows)
    }

    /// Returns the `(label, text)` of every figure outside the table of sources.
    pub(super) fn list_summary_lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::from_iter(self.warnings.iter().map(|text| ("warning", text.clone())));
        for fault in &self.faults {
            let text = format!("{:.1} to {:.1} s: {}", fault.start_s, fault.end_s, fault.label);
            lines.push(("fault", text));
        }
        if !self.recoveries.is_empty() {
            let times = Vec::from_iter(self.recoveries.iter().filter_map(|each| each.catch_up_s));
            let slowest = format_figure(times.iter().copied().reduce(f64::max));
            let (count, total) = (times.len(), self.recoveries.len());
            lines.push(("recoveries", format!("{count} of {total}, the slowest in {slowest} s")));
        }
        for (name, source) in &self.sources {
            if let Some(Quantiles { count, p50, p99, .. }) = source.overload_refusal_ms {
                let text =
                    format!("{name}: {count} arrivals, after p50 {p50:.2} ms, p99 {p99:.2} ms");
                lines.push(("shed at first", text));
            }
        }
        let EquivocationCounts { slots, locked_at_quorum, certified_once, certified_twice } =
            self.equivocation;
        if slots > 0 {
            let text = format!(
                "{slots} slots, {locked_at_quorum} locked at a quorum, {certified_once} certified \
                 once, {certified_twice} certified twice"
            );
            lines.push(("equivocation", text));
        }
        let check = self.lock_check;
        if check.offered > 0 {
            let text = format!(
                "{} conflicts offered, {} accepted ({} more after a recovery), {} refused as a \
                 conflict, {} refused otherwise, {} unanswered",
                check.offered,
                check.accepted,
                check.accepted_after_recovery,
                check.refused_as_conflict,
                check.refused_otherwise,
                check.unanswered
            );
            lines.push(("lock check", text));
        }
        lines.extend(self.audit.violations.iter().map(|text| ("VIOLATION", text.clone())));
        lines.extend(self.list_key_figures());
        lines
    }

    fn list_key_figures(&self) -> Vec<(&'static str, String)> {
        let mut figures = Vec::new();
        let ConnectionCounts { clients, min_open } = self.connections;
        if clients > 0 {
            let text = format!("at least {min_open} of {clients} clients connected throughout");
            figures.push(("connections", text));
        }
        if let Some(delay) = self.pacing_delay_ms {
            figures.push((
                "pacing delay",
                format!("p50 {:.2} ms, p99 {:.2} ms", delay.p50, delay.p99),
            ));
        }
        if let Some(costs) = self.validator {
            let text = format!(
                "{:.0} network and {:.0} disk bytes per transfer, peak RSS {} MB",
                costs.network_bytes_per_transfer,
                costs.disk_bytes_per_transfer,
                costs.peak_rss_bytes / 1_000_000
            );
            figures.push(("one validator", text));
        }
        let cpu = self.cpu_us_per_transfer;
        let [validator, busiest, gateway, relay, generator] =
            [cpu.validator, cpu.busiest_validator, cpu.gateway, cpu.relay, cpu.generator]
                .map(format_figure);
        let text = format!(
            "validator {validator} (busiest {busiest}), relay {relay}, gateways {gateway}, \
             generator {generator}"
        );
        figures.push(("CPU us/transfer", text));
        let text =
            format!("{:.0} transfers/s, {:.0} outputs/s", self.transfers_per_s, self.outputs_per_s);
        figures.push(("throughput", text));
        if let Some((name, source)) = self.sources.first() {
            let latency = source.latency_ms;
            let [p50, p99] =
                [latency.map(|each| each.p50), latency.map(|each| each.p99)].map(format_figure);
            let unfinished: u64 = self.sources.values().map(|source| source.unfinished).sum();
            let text = format!(
                "{name} p50 {p50} ms, p99 {p99} ms; {unfinished} unfinished in all sources"
            );
            figures.push(("latency", text));
        }
        let verdict = if self.audit.passed { "passed" } else { "FAILED" };
        figures.push(("audit", format!("{verdict} on {} validators", self.audit.validator_count)));
        figures
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut table = Table::new();
        table.load_preset(NOTHING).add_rows(self.list_source_rows());
        for (index, column) in table.column_iter_mut().enumerate() {
            column.set_padding((0, 2));
            column.set_cell_alignment(if index == 0 {
                CellAlignment::Left
            } else {
                CellAlignment::Right
            });
        }
        writeln!(formatter, "{}: {}\n\n{}", self.run.name, self.describe_run(), table.trim_fmt())?;
        self.list_summary_lines()
            .iter()
            .try_for_each(|(label, text)| write!(formatter, "\n{label:<17}{text}"))
    }
}

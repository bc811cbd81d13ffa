//! The report as text. Its last lines are the key figures.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets::NOTHING};

use super::{ConnectionCounts, EquivocationCounts, Quantiles, Report};

const SOURCE_COLUMNS: [&str; 13] = [
    "source",
    "offered",
    "completed",
    "refused",
    "expired",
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

/// Formats a percentage, rounded down so that it never overstates a share.
fn format_share(share: Option<f64>, decimals: usize) -> String {
    let scale = 10f64.powi(decimals as i32);
    share.map_or("-".into(), |share| {
        format!("{:.decimals$}%", (share * 100.0 * scale).floor() / scale)
    })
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
            let counts = [
                source.offered,
                source.completed,
                source.refused,
                source.expired,
                source.unfinished,
                source.shed,
            ];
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
        let EquivocationCounts { slots, shed, locked_at_quorum, certified_once, certified_twice } =
            self.equivocation;
        if slots > 0 {
            let text = format!(
                "{slots} slots, {shed} shed at first, {locked_at_quorum} locked at a quorum, \
                 {certified_once} certified once, {certified_twice} certified twice"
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
        for (label, delay) in
            [("pacing delay", self.pacing_delay_ms), ("  of attacks", self.attack_pacing_delay_ms)]
        {
            if let Some(Quantiles { p50, p99, .. }) = delay {
                figures.push((label, format!("p50 {p50:.2} ms, p99 {p99:.2} ms")));
            }
        }
        if let Some(costs) = self.gateway {
            let text = format!("{:.0} bytes sent per transfer", costs.network_bytes_per_transfer);
            figures.push(("all gateways", text));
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
        figures.extend(
            self.describe_payments().map(|text| ("payments", format!("{text}; audit {verdict}"))),
        );
        figures
    }

    /// Returns the figures by which a run is judged, in one line.
    fn describe_payments(&self) -> Option<String> {
        let payments = self.payments.as_ref()?;
        let Quantiles { p50, p99, p9999, max, .. } = payments.latency_ms?;
        let goodputs = Vec::from_iter(payments.timeline.iter().map(|second| second.goodput));
        let mean_goodput = goodputs.iter().sum::<u64>() as f64 / self.run.duration_s;
        let pairs = goodputs.windows(2).take((self.run.duration_s as usize).saturating_sub(1));
        let [min_goodput, unfinished] =
            [pairs.map(|pair| pair[0].midpoint(pair[1])).min(), self.honest_unfinished]
                .map(|count| count.map_or("-".into(), |count| count.to_string()));
        let [within_1_s, within_5_s] = [payments.share_within_1_s, payments.share_within_5_s]
            .map(|share| format_share(share, 4));
        let amplification =
            format_figure(self.validator.and_then(|costs| costs.vote_amplification));
        let pacing_p99 = format_figure(self.pacing_delay_ms.map(|delay| delay.p99));
        let idle = format_share(self.machines.idle_share, 0);
        Some(format!(
            "{mean_goodput:.0}/s (worst 2 s {min_goodput}/s); p50 {p50:.1} p99 {p99:.1} p99.99 \
             {p9999:.1} max {max:.1} ms; {within_1_s} in 1 s, {within_5_s} in 5 s; honest \
             unfinished {unfinished}; amplification {amplification}; pacing p99 {pacing_p99} ms; \
             idle {idle}"
        ))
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

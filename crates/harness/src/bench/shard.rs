//! The result of one shard, in a form that is small, merges, and survives any text channel.
//!
//! A result is one line: a prefix with the format version, and then Base64 of compressed Postcard.
//! So results can be concatenated, and mixed with other output.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use flate2::{
    Compression,
    read::{ZlibDecoder, ZlibEncoder},
};
use quorumpay_monitor::expectation::LedgerSummary;
use serde::{Deserialize, Serialize};

use crate::{
    generator::Partition,
    report::{LagSample, Machines, Measurements, RunDescription},
};

const PREFIX: &str = "quorumpay-shard-";
const VERSION: &str = "6";
/// A decompressed result: a day of twenty sources at 500 bytes per second each, rounded up.
const MAX_RESULT_BYTES: u64 = 1 << 30;

/// What one shard measured, or the merge of all shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardResult {
    pub run: RunDescription,
    pub shard: Partition,
    pub machines: Machines,
    /// The state before the run. Only the first shard has it, and the lag.
    pub initial_ledger: Option<LedgerSummary>,
    pub lag: Vec<LagSample>,
    pub measurements: Measurements,
}

impl ShardResult {
    pub fn encode_line(&self) -> Result<String> {
        let mut compressed = Vec::new();
        ZlibEncoder::new(&postcard::to_stdvec(self)?[..], Compression::best())
            .read_to_end(&mut compressed)?;
        Ok(format!("{PREFIX}{VERSION}:{}", BASE64_STANDARD.encode(compressed)))
    }

    /// Decodes every result in `text`, and ignores everything else.
    pub fn decode_lines(text: &str) -> Result<Vec<Self>> {
        let decode = |(index, line): (usize, &str)| {
            let (_, result) = line.split_once(PREFIX)?;
            Some(
                Self::decode(result)
                    .with_context(|| format!("invalid result in line {}", index + 1)),
            )
        };
        text.lines().enumerate().filter_map(decode).collect()
    }

    fn decode(text: &str) -> Result<Self> {
        let (version, body) =
            text.trim_end().split_once(':').context("it has no format version")?;
        ensure!(version == VERSION, "it has format version {version}, expected {VERSION}");
        let mut bytes = Vec::new();
        ZlibDecoder::new(&BASE64_STANDARD.decode(body)?[..])
            .take(MAX_RESULT_BYTES)
            .read_to_end(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    /// Merges the results of all shards of one run, in any order.
    pub fn merge(mut results: Vec<Self>) -> Result<Self> {
        results.sort_by_key(|result| result.shard.index);
        let indexes = Vec::from_iter(results.iter().map(|result| result.shard.index));
        let mut results = results.into_iter();
        let mut total = results.next().context("the input has no shard result")?;
        let count = total.shard.count;
        ensure!(
            indexes.iter().copied().eq(0..count),
            "the run had {count} shards, and the input has those at {indexes:?}"
        );
        for Self { run, shard, machines, measurements, .. } in results {
            ensure!(
                run == total.run && shard.count == count,
                "shard {}/{} is of another run: {run:?}, expected {:?}",
                shard.index,
                shard.count,
                total.run
            );
            total.machines.count += machines.count;
            total.machines.cores += machines.cores;
            let idle_shares = [total.machines.idle_share, machines.idle_share];
            total.machines.idle_share = idle_shares.into_iter().flatten().reduce(f64::min);
            if !total
                .machines
                .crypto_backend
                .split(", ")
                .any(|name| name == machines.crypto_backend)
            {
                total.machines.crypto_backend += &format!(", {}", machines.crypto_backend);
            }
            total.measurements.merge(measurements);
        }
        Ok(Self { shard: Partition::ALL, ..total })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::tests::{build_measurements, build_report};

    fn build_result(index: u32) -> ShardResult {
        let measurements = build_measurements(|second| 1 + u64::from(index) * second as u64 * 100);
        let report = build_report(measurements.clone());
        let (run, machines, shard) = (report.run, report.machines, Partition { index, count: 2 });
        ShardResult { run, shard, machines, initial_ledger: None, lag: Vec::new(), measurements }
    }

    #[test]
    fn results_merge_from_mixed_output() {
        let [first, second] = [0, 1].map(|index| build_result(index).encode_line().unwrap());
        let text = format!("progress\r\nhost-b: {second}\r\n\n{first}\n");
        let merged = ShardResult::merge(ShardResult::decode_lines(&text).unwrap()).unwrap();
        let mut expected = build_result(0).measurements;
        expected.merge(build_result(1).measurements);
        assert_eq!(build_report(merged.measurements), build_report(expected));
        assert_eq!((merged.machines.count, merged.machines.cores), (2, 4));
    }

    #[test]
    fn shed_arrivals_of_all_shards_are_in_every_form_of_the_report() {
        let lines = [0, 1].map(|index| {
            let mut result = build_result(index);
            let second = &mut result.measurements.sources[0].seconds[index as usize];
            (second.unfinished, second.shed) = (5_000, 4_321);
            result.encode_line().unwrap()
        });
        let results = ShardResult::decode_lines(&lines.join("\n")).unwrap();
        let report = build_report(ShardResult::merge(results).unwrap().measurements);
        let source = &report.sources[0];
        assert_eq!((source.offered, source.unfinished, source.shed), (10_060, 10_000, 8_642));
        assert!(report.to_string().contains(" 8642 "), "{report}");
        assert!(report.to_html().unwrap().contains("<td>10000</td><td>8642</td>"));
    }

    #[test]
    fn truncated_missing_repeated_and_foreign_results_are_errors() {
        let line = build_result(0).encode_line().unwrap();
        assert!(ShardResult::decode_lines(&line[..line.len() - 40]).is_err());
        let mut foreign = build_result(1);
        foreign.run.start_unix_ms += 1;
        for others in [vec![], vec![build_result(0)], vec![foreign]] {
            assert!(ShardResult::merge([vec![build_result(0)], others].concat()).is_err());
        }
    }
}

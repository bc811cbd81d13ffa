//! Verifies a whole export without any validator.

use anyhow::{Context, Result, bail};
use quorumpay_protocol::{CheckpointRank, recovery::ArchiveCursor};
use serde::Serialize;

use crate::{
    Config, ObjectStore, SegmentStore, checkpoints::verify_checkpoints, identity::verify_identity,
};

#[derive(Debug, Default, Serialize)]
pub struct ExportSummary {
    pub segment_count: u64,
    pub record_count: u64,
    /// A transfer can count again after a discontinuity.
    pub transfer_count: u64,
    pub checkpoint_count: u64,
    pub discontinuities: Vec<Discontinuity>,
}

/// A segment that does not continue the archive of the previous one, or that does not follow its
/// validator's last installation of a checkpoint. Records may be missing from `previous_end` to `end`.
#[derive(Debug, Serialize)]
pub struct Discontinuity {
    pub segment_number: u64,
    /// The archive positions after the previous segment, and at the start of this one.
    pub previous_end: u64,
    pub start: u64,
    /// The end of the segment if it may span an installation, and otherwise `start`.
    pub end: u64,
    /// The cursors at `previous_end` and `start`.
    #[serde(skip)]
    cursors: [ArchiveCursor; 2],
}

/// Reads every object of `config.store`, and fails at the first invalid one.
pub fn verify_export(config: &Config) -> Result<ExportSummary> {
    let objects = ObjectStore::open(&config.store).context("configuration table `store`")?;
    let store = SegmentStore { objects, network: config.load_network()?.into() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        verify_identity(&store.objects).await?;
        let (mut summary, mut end) = (ExportSummary::default(), ArchiveCursor::default());
        let (mut next_number, mut listed_omission) = (0, CheckpointRank::ZERO);
        while let numbers @ [.., last] = &store.list_segments(next_number).await?[..] {
            for &segment_number in numbers {
                let (header, records) = store.read_segment(segment_number).await?;
                summary.segment_count += 1;
                summary.record_count += records.len() as u64;
                summary.transfer_count += records.iter().map(|r| r.ids.len() as u64).sum::<u64>();
                // The segment of a repaired record fills its discontinuity.
                let is_filled = |each: &Discontinuity| {
                    each.cursors == [header.start, header.compute_end()] && each.end == each.start
                };
                if let Some(index) = summary
                    .discontinuities
                    .iter()
                    .position(is_filled)
                    .filter(|_| records.len() == 1)
                {
                    summary.discontinuities.remove(index);
                    continue;
                }
                let has_omission = header.omitted != CheckpointRank::ZERO;
                let is_discontinuous =
                    header.start != end || (has_omission && header.omitted != listed_omission);
                let start = header.start.position.0;
                summary.discontinuities.extend(is_discontinuous.then_some(Discontinuity {
                    segment_number,
                    previous_end: end.position.0,
                    start,
                    end: start,
                    cursors: [end, header.start],
                }));
                if let Some(last) = summary.discontinuities.last_mut().filter(|_| has_omission) {
                    last.end = header.compute_end().position.0;
                }
                // The segment after an empty one repeats its omission.
                listed_omission =
                    if records.is_empty() { header.omitted } else { CheckpointRank::ZERO };
                end = header.compute_end();
            }
            next_number = last + 1;
        }
        summary.checkpoint_count = verify_checkpoints(&store.objects, &store.network).await?;
        Ok(summary)
    });
    match result {
        Err(error) if store.network.get_committee().has_missing_key_hint() => bail!(
            "a signature is by a key that the network file lacks; run `quorumpay committee update`. \
             If the file is current, {error:#}"
        ),
        result => result,
    }
}

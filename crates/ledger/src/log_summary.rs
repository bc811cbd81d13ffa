//! What a start needs to know about the payloads after a snapshot, before it replays them.

use crate::{format::LogEntry, loader::iter_entries, local::checkpoints::CheckpointTable};

#[derive(Default)]
pub struct LogSummary {
    /// The number of records that the replay archives.
    pub record_count: u64,
    /// The last logged table.
    pub checkpoint_table: Option<CheckpointTable>,
    /// Whether a recovery has both started and ended beyond the watermark's position.
    pub has_recovery_beyond_watermark: bool,
    has_recovery_start_beyond_watermark: bool,
}

impl LogSummary {
    pub fn add_payload(&mut self, payload: &[u8], is_beyond_watermark: bool) {
        for entry in iter_entries(payload) {
            match entry {
                LogEntry::Apply { .. } => self.record_count += 1,
                LogEntry::Checkpoints(table) => self.checkpoint_table = Some(table),
                LogEntry::Recovering(true) => {
                    self.has_recovery_start_beyond_watermark |= is_beyond_watermark
                }
                LogEntry::Recovering(false) => {
                    self.has_recovery_beyond_watermark |= self.has_recovery_start_beyond_watermark
                }
                _ => {}
            }
        }
    }
}

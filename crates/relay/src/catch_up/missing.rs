//! The records that some peer has listed and the own archive is not known to cover.

use std::time::Duration;

use foldhash::HashMap;
use quorumpay_protocol::{RecordId, ValidatorIndex, compact::CompactRecord};

/// The peers divide this equally, and each may exceed its share by two chunks. It holds the requests
/// in flight to the own validator, even if a third of the peers serve nothing.
pub(super) const BUFFER_BYTES: usize = 32 << 20;

/// How far a missing record has come. All peers share it, so a record is fetched once.
pub(super) enum Stage {
    Listed,
    Requested {
        server: ValidatorIndex,
        time: Duration,
    },
    /// The bytes are unverified. They are kept while `is_sent`, in case the validator sheds them.
    Fetched {
        server: ValidatorIndex,
        record: CompactRecord,
        is_sent: bool,
    },
    /// The validator has applied it, and the own cursor does not cover that yet.
    Acknowledged,
}

impl Stage {
    pub(super) fn is_handed_over(&self) -> bool {
        matches!(self, Self::Fetched { is_sent: true, .. } | Self::Acknowledged)
    }
}

pub(super) struct MissingRecord {
    /// It is fetched only if the own archive still lacks it at this time.
    pub(super) grace_end_time: Duration,
    pub(super) stage: Stage,
}

/// Every id is in the queue of at least one peer, which bounds the table.
pub(super) struct MissingRecords {
    records: HashMap<RecordId, MissingRecord>,
    /// For each server, the bytes of the records in [`Stage::Fetched`].
    buffered_bytes: Vec<usize>,
}

impl MissingRecords {
    pub(super) fn new(validator_count: usize) -> Self {
        Self { records: HashMap::default(), buffered_bytes: vec![0; validator_count] }
    }

    pub(super) fn len(&self) -> usize {
        self.records.len()
    }

    pub(super) fn get(&self, id: &RecordId) -> Option<&MissingRecord> {
        self.records.get(id)
    }

    pub(super) fn get_stage(&self, id: &RecordId) -> Option<&Stage> {
        self.get(id).map(|record| &record.stage)
    }

    /// Returns whether `server`'s records occupy less than its share of the buffer.
    pub(super) fn has_buffer_space(&self, server: ValidatorIndex) -> bool {
        let peer_count = self.buffered_bytes.len() - 1;
        self.buffered_bytes[usize::from(server)] < BUFFER_BYTES / peer_count
    }

    pub(super) fn insert(&mut self, id: RecordId, grace_end_time: Duration) {
        self.records.entry(id).or_insert(MissingRecord { grace_end_time, stage: Stage::Listed });
    }

    /// Does nothing if the record is no longer missing.
    pub(super) fn set_stage(&mut self, id: &RecordId, stage: Stage) {
        let Some(record) = self.records.get_mut(id) else { return };
        if let Stage::Fetched { server, record, .. } = &stage {
            self.buffered_bytes[usize::from(*server)] += record.0.len();
        }
        release_buffer(&mut self.buffered_bytes, &record.stage);
        record.stage = stage;
    }

    pub(super) fn set_sent(&mut self, id: &RecordId, value: bool) {
        let stage = self.records.get_mut(id).map(|record| &mut record.stage);
        if let Some(Stage::Fetched { is_sent, .. }) = stage {
            *is_sent = value;
        }
    }

    pub(super) fn remove(&mut self, id: &RecordId) {
        if let Some(record) = self.records.remove(id) {
            release_buffer(&mut self.buffered_bytes, &record.stage);
        }
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&RecordId) -> bool) {
        for (_, record) in self.records.extract_if(|id, _| !is_kept(id)) {
            release_buffer(&mut self.buffered_bytes, &record.stage);
        }
    }

    /// Drops the bytes that `liar` has served, so that other peers serve those records.
    pub(super) fn discard_buffered_records(&mut self, liar: ValidatorIndex) {
        for record in self.records.values_mut() {
            if matches!(record.stage, Stage::Fetched { server, .. } if server == liar) {
                record.stage = Stage::Listed;
            }
        }
        self.buffered_bytes[usize::from(liar)] = 0;
    }
}

fn release_buffer(buffered_bytes: &mut [usize], stage: &Stage) {
    if let Stage::Fetched { server, record, .. } = stage {
        buffered_bytes[usize::from(*server)] -= record.0.len();
    }
}

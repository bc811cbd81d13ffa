//! The records that some source has listed and the sink is not known to hold.

use std::{collections::HashMap, time::Duration};

use quorumpay_protocol::{RecordId, ValidatorIndex};

/// The sources divide this equally, and each may exceed its share by a few chunks. It holds the
/// batches in flight to the sink, even if a third of the sources serve nothing.
pub(crate) const BUFFER_BYTES: usize = 32 << 20;

/// The state of a missing record. `server` is the source that it is fetched from.
pub(crate) enum Stage {
    Listed,
    Requested {
        server: ValidatorIndex,
        time: Duration,
        /// The sources of the requests that this one hedges.
        earlier_servers: Vec<ValidatorIndex>,
    },
    /// The bytes are unverified. They are kept while `is_sent`, in case the sink sheds them.
    Fetched {
        server: ValidatorIndex,
        record: Vec<u8>,
        is_sent: bool,
    },
    /// The sink has applied it, and the caller has not yet marked it as stored.
    Acknowledged,
}

impl Stage {
    pub(crate) fn is_sent_or_applied(&self) -> bool {
        matches!(self, Self::Fetched { is_sent: true, .. } | Self::Acknowledged)
    }
}

pub(crate) struct MissingRecord {
    /// It is fetched only if the sink still lacks it at this time.
    pub(crate) grace_end_time: Duration,
    pub(crate) stage: Stage,
}

/// Every id is in the queue of at least one source, which bounds the table.
pub(crate) struct MissingRecords {
    records: HashMap<RecordId, MissingRecord>,
    /// For each server, the bytes of the records in [`Stage::Fetched`].
    buffered_bytes: Vec<usize>,
    buffer_share_bytes: usize,
}

impl MissingRecords {
    pub(crate) fn new(validator_count: usize, source_count: usize) -> Self {
        Self {
            records: HashMap::default(),
            buffered_bytes: vec![0; validator_count],
            buffer_share_bytes: BUFFER_BYTES / source_count.max(1),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.records.len()
    }

    pub(crate) fn get(&self, id: &RecordId) -> Option<&MissingRecord> {
        self.records.get(id)
    }

    pub(crate) fn get_stage(&self, id: &RecordId) -> Option<&Stage> {
        self.get(id).map(|record| &record.stage)
    }

    /// Returns whether `server`'s records occupy less than its share of the buffer.
    pub(crate) fn has_buffer_space(&self, server: ValidatorIndex) -> bool {
        self.buffered_bytes[usize::from(server)] < self.buffer_share_bytes
    }

    pub(crate) fn insert(&mut self, id: RecordId, grace_end_time: Duration) {
        self.records.entry(id).or_insert(MissingRecord { grace_end_time, stage: Stage::Listed });
    }

    /// Does nothing if the record is no longer missing.
    pub(crate) fn set_stage(&mut self, id: &RecordId, stage: Stage) {
        let Some(record) = self.records.get_mut(id) else { return };
        if let Stage::Fetched { server, record, .. } = &stage {
            self.buffered_bytes[usize::from(*server)] += record.len();
        }
        release_buffer(&mut self.buffered_bytes, &record.stage);
        record.stage = stage;
    }

    pub(crate) fn set_sent(&mut self, id: &RecordId, value: bool) {
        let stage = self.records.get_mut(id).map(|record| &mut record.stage);
        if let Some(Stage::Fetched { is_sent, .. }) = stage {
            *is_sent = value;
        }
    }

    pub(crate) fn remove(&mut self, id: &RecordId) {
        if let Some(record) = self.records.remove(id) {
            release_buffer(&mut self.buffered_bytes, &record.stage);
        }
    }

    pub(crate) fn retain(&mut self, is_kept: impl Fn(&RecordId) -> bool) {
        for (_, record) in self.records.extract_if(|id, _| !is_kept(id)) {
            release_buffer(&mut self.buffered_bytes, &record.stage);
        }
    }

    /// Drops the bytes that `source` has served, so that other sources serve those records.
    pub(crate) fn discard_buffered_records(&mut self, source: ValidatorIndex) {
        for record in self.records.values_mut() {
            if matches!(record.stage, Stage::Fetched { server, .. } if server == source) {
                record.stage = Stage::Listed;
            }
        }
        self.buffered_bytes[usize::from(source)] = 0;
    }
}

fn release_buffer(buffered_bytes: &mut [usize], stage: &Stage) {
    if let Stage::Fetched { server, record, .. } = stage {
        buffered_bytes[usize::from(*server)] -= record.len();
    }
}

//! The file `evidence` in the data directory: the first valid evidence for each accusation.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumpay_protocol::{
    Network,
    evidence::{Accusation, Evidence},
    message::Rejection,
};
use quorumpay_storage::{
    Disk, Magic, StorageError, decode_envelope, encode_envelope, read_file, replace_file,
};

const FILE_NAME: &str = "evidence";
const MAGIC: Magic = *b"QPEV";

pub(crate) struct EvidenceStore {
    disk: Arc<dyn Disk>,
    /// What the file holds: at most one entry for each key and kind.
    entries: Mutex<Vec<Evidence>>,
}

impl EvidenceStore {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let bytes = read_file(&*disk, FILE_NAME)?;
        let entries = match bytes.map(|bytes| decode_envelope(MAGIC, FILE_NAME, &bytes)) {
            Some(Err(error)) if error.is_data_loss() => {
                tracing::warn!(%error, "ignoring the stored evidence, which other validators also keep");
                Vec::new()
            }
            result => result.transpose()?.unwrap_or_default(),
        };
        export_count(&entries);
        Ok(Self { disk, entries: Mutex::new(entries) })
    }

    pub fn list_evidence(&self) -> Vec<Evidence> {
        self.entries.lock().clone()
    }

    /// Drops the evidence of duplicates whose key is replaced. A double vote still counts against its seat.
    pub fn remove_replaced_duplicates(&self, network: &Network) {
        if network.get_committee().count_key_changes() > 0 {
            let mut entries = self.entries.lock();
            entries
                .retain(|entry| matches!(entry, Evidence::DoubleVote(_)) || entry.verify(network));
            export_count(&entries);
        }
    }

    /// Returns once evidence with the same identity is durable.
    pub fn insert_evidence(&self, network: &Network, evidence: Evidence) -> Result<(), Rejection> {
        if !evidence.verify(network) {
            return Err(Rejection::InvalidSignature);
        }
        self.remove_replaced_duplicates(network);
        let (mut entries, accusation) = (self.entries.lock(), evidence.get_accusation());
        if entries.iter().any(|entry| entry.get_identity() == evidence.get_identity()) {
            return Ok(());
        }
        let Accusation { validator, kind } = accusation;
        tracing::error!(%validator, ?kind, "found evidence of double signing");
        let extended = [entries.as_slice(), &[evidence]].concat();
        if let Err(error) = replace_file(&*self.disk, FILE_NAME, &encode_envelope(MAGIC, &extended))
        {
            tracing::error!(%error, "cannot store the evidence");
            return Err(Rejection::DiskFull);
        }
        *entries = extended;
        export_count(&entries);
        Ok(())
    }
}

fn export_count(entries: &[Evidence]) {
    metrics::gauge!("quorumpay_validator_double_signing_evidence").set(entries.len() as f64);
}

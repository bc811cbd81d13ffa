//! Finding one transfer. That reads a bounded number of bytes, and tells what reading it whole costs.

use parking_lot::RwLockReadGuard;
use quorumpay_protocol::{
    Address, Certificate, Partition, Slot, TransferId, recovery::ArchiveCursor,
};

use super::{
    HistoryItem, HistoryStore, Payment, Position, QueryError, Result,
    indexes::{Key, Kind, Order},
};

/// A stored transfer, and which of its outputs a caller may see.
pub struct TransferView {
    pub id: TransferId,
    sender: Address,
    last_output: Position,
    output_count: usize,
    /// The outputs that pay the caller, if it may not see them all.
    received: Option<Vec<Position>>,
}

impl TransferView {
    /// Counts the hidden outputs too.
    pub fn get_output_count(&self) -> usize {
        self.output_count
    }

    pub fn is_whole(&self) -> bool {
        self.received.is_none()
    }

    pub fn contains_output(&self, index: usize) -> bool {
        match &self.received {
            Some(received) => received.iter().any(|position| position.get_output_index() == index),
            None => index < self.get_output_count(),
        }
    }
}

impl HistoryStore {
    /// Returns the transfer `id` whole, or what `account` has sent or received of it.
    pub fn find_transfer_by_id(
        &self,
        id: &TransferId,
        account: Option<Address>,
    ) -> Result<Option<TransferView>, QueryError> {
        account.map_or(Ok(()), |account| self.filter.check_partition(&account))?;
        let view =
            self.find_transfer(Key::from_id(&id.0), Kind::TransferId, 0, |view| view.id == *id)?;
        let view = match (view, account) {
            (Some(view), Some(account)) if account != view.sender => {
                self.limit_view(view, &account)?
            }
            (view, _) => view,
        };
        match (view, account, self.filter.partition) {
            (Some(view), ..) => Ok(Some(view)),
            (None, Some(account), _) => self.filter.check_account(&account).map(|()| None),
            (None, None, Partition::ALL) => Ok(None),
            (None, None, partition) => Err(QueryError::AbsentFromPartition(partition)),
        }
    }

    pub fn find_transfer_by_slot(&self, slot: &Slot) -> Result<Option<TransferView>, QueryError> {
        self.filter.check_partition(&slot.sender)?;
        let key = self.indexes.hash_account(&slot.sender);
        if let Some(view) = self.find_transfer(key, Kind::Debit, slot.sequence.0, |_| true)? {
            return Ok(Some(view));
        }
        let gap = self.read_gap(&slot.sender)?;
        match gap.has_expired(slot.sequence) || slot.sequence < gap.missing_end {
            true => Err(QueryError::SlotInGap),
            false => Ok(None),
        }
    }

    /// Returns the certificate of the whole transfer, with the outputs that `view` hides.
    pub fn read_certificate(&self, view: &TransferView) -> Result<Certificate, QueryError> {
        let _start = self.lock_record(view)?;
        Ok(self.log.read_certificate(view.last_output)?)
    }

    /// Returns the payments of a view that is not whole.
    pub fn read_received_payments(&self, view: &TransferView) -> Result<Vec<Payment>, QueryError> {
        let _start = self.lock_record(view)?;
        Ok(self.log.read_payments(view.received.as_deref().unwrap_or_default())?)
    }

    /// Keeps the record of `view` from expiring, unless it has expired since its lookup.
    fn lock_record(
        &self,
        view: &TransferView,
    ) -> Result<RwLockReadGuard<'_, ArchiveCursor>, QueryError> {
        let start = self.log.lock_start();
        let is_retained = view.last_output.get_record_number() >= start.get_record_count();
        is_retained.then_some(start).ok_or(QueryError::ExpiredTransfer)
    }

    /// Returns the first retained transfer of the index entries that `is_match` accepts.
    fn find_transfer(
        &self,
        key: Key,
        kind: Kind,
        number: u64,
        is_match: impl Fn(&TransferView) -> bool,
    ) -> Result<Option<TransferView>> {
        let start = self.log.lock_start();
        for last_output in self.indexes.iter_matches(key, kind, number) {
            let last_output = last_output?;
            if last_output.get_record_number() >= start.get_record_count()
                && let Some(view) = self.read_view(last_output)?.filter(&is_match)
            {
                return Ok(Some(view));
            }
        }
        Ok(None)
    }

    fn read_view(&self, last_output: Position) -> Result<Option<TransferView>> {
        let first = self.log.read_items(&[last_output.with_output(0)])?.pop();
        Ok(first.map(|item| {
            let (id, slot, output_count) = match item {
                HistoryItem::Payment(Payment { transfer_id, slot, .. }) => {
                    (transfer_id, slot, last_output.get_output_index() + 1)
                }
                HistoryItem::Cancellation { transfer_id, slot, .. } => (transfer_id, slot, 0),
            };
            TransferView { id, sender: slot.sender, last_output, output_count, received: None }
        }))
    }

    /// Limits `view` to the outputs that pay `recipient`, and returns `None` if there is none.
    fn limit_view(&self, view: TransferView, recipient: &Address) -> Result<Option<TransferView>> {
        let (hash, count) = (self.indexes.hash_account(recipient), view.get_output_count());
        let outputs = view.last_output.with_output(0)..=view.last_output;
        let received = self.indexes.list_credits(hash, outputs, Order::Ascending, count)?;
        Ok(match received.len() {
            0 => None,
            // A whole transfer with several outputs would disclose its seed.
            1 if count == 1 => Some(view),
            _ => Some(TransferView { received: Some(received), ..view }),
        })
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::store::{RecordOrigin, tests::open_network_store};

    #[test]
    fn transfer_that_expires_after_its_lookup_is_no_corruption() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_network_store(directory.path(), *keys.network.get_id());
        let [expired, retained] = [0, 1].map(|sequence| {
            let record = keys.certify_batch(&[keys.sign_transfer(0, sequence, &[(1, 1), (2, 1)])]);
            let id = record.transfers[0].compute_id(keys.network.get_id());
            let records = vec![record.verify(&keys.network).unwrap()];
            store.commit_records(records, RecordOrigin::Source).unwrap();
            store.find_transfer_by_id(&id, Some(TestNetwork::derive_address(1))).unwrap().unwrap()
        });
        assert!(store.log.expire_records(1).unwrap());
        for error in
            [store.read_certificate(&expired).err(), store.read_received_payments(&expired).err()]
        {
            assert!(matches!(error, Some(QueryError::ExpiredTransfer)), "{error:?}");
        }
        assert_eq!(store.read_certificate(&retained).unwrap().transfer.count_outputs(), 2);
        assert_eq!(store.read_received_payments(&retained).unwrap().len(), 1);
    }

    /// On a slow disk, each additional read delays the refusal.
    #[test]
    #[should_panic(expected = "known issue: a stranger's lookup reads more for a stored id")]
    fn known_issue_reads_of_a_refused_lookup_depend_on_whether_the_id_exists() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_network_store(directory.path(), *keys.network.get_id());
        let record = keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]);
        let stored_id = record.transfers[0].compute_id(keys.network.get_id());
        let records = vec![record.verify(&keys.network).unwrap()];
        store.commit_records(records, RecordOrigin::Source).unwrap();
        let [recipient, stranger] = [1, 2].map(|index| Some(TestNetwork::derive_address(index)));
        assert!(store.find_transfer_by_id(&stored_id, recipient).unwrap().is_some());
        let [stored_reads, unknown_reads] = [stored_id, TransferId([7; 32])].map(|id| {
            let recorder = PrometheusBuilder::new().build_recorder();
            let find_transfer = || store.find_transfer_by_id(&id, stranger).unwrap();
            assert!(metrics::with_local_recorder(&recorder, find_transfer).is_none());
            let text = recorder.handle().render();
            let mut lines = text.lines().map(String::from);
            lines.find(|line| line.starts_with("quorumpay_indexer_read_bytes_total"))
        });
        assert_eq!(
            stored_reads, unknown_reads,
            "known issue: a stranger's lookup reads more for a stored id"
        );
    }
}

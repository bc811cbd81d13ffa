//! Submits each indexed record to the validators, until a quorum has it.
//!
//! A feed shows a payment as soon as one source has listed it. If that source is faulty or loses its
//! disk, the indexer may have the only certificate, and the recipient would never be credited. Usually
//! a quorum of sources lists a record at once, and nothing is sent.

mod backlog;
mod confirmations;
mod listing;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::future::join_all;
use parking_lot::Mutex;
use quorumpay_client::ValidatorConnection;
use quorumpay_follower::MAX_RESPONSE_DURATION;
use quorumpay_protocol::{
    EncodedRecord, Network, ValidatorIndex, Vote,
    message::{ApplyResult, Request, Response},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub use self::{
    backlog::BacklogSettler,
    confirmations::{Confirmations, ConnectionId},
    listing::RecordLister,
};
use crate::{
    number_set::NumberSet,
    store::{HistoryStore, StoreError},
};

const SETTLED_KEY: &str = "settled";
/// A record is submitted one to two rounds after its commit. Relays spread it well within one.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// About 3,000 transfers, so a round's two batches are 3% of a validator's peak load.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_LENGTH: usize = 256;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Records with their numbers in the log.
type Batch = Vec<(u64, EncodedRecord)>;

pub struct Resubmitter {
    network: Arc<Network>,
    store: Arc<HistoryStore>,
    pub confirmations: Arc<Mutex<Confirmations>>,
    /// The number of records that may expire.
    pub released_count: watch::Sender<u64>,
    /// The newest unconfirmed records, and the next ones of a cyclic sweep over the older ones.
    batches: watch::Sender<Arc<[Batch; 2]>>,
}

impl Resubmitter {
    pub fn new(network: Arc<Network>, store: Arc<HistoryStore>) -> Result<Self, StoreError> {
        let ranges: Vec<_> = store.get_log().load_metadata(SETTLED_KEY)?;
        let confirmations =
            Confirmations::new(network.get_committee().get_quorum(), NumberSet::from_iter(ranges));
        Ok(Self {
            network,
            store,
            confirmations: Arc::new(confirmations.into()),
            released_count: Default::default(),
            batches: Default::default(),
        })
    }

    /// Returns only when the store fails.
    pub async fn run(self) -> StoreError {
        let validators = self.network.get_committee().iter_indexes();
        let submissions = join_all(validators.map(|validator| self.serve_validator(validator)));
        tokio::select! {
            Err(error) = self.run_rounds() => error,
            _ = submissions => unreachable!("`batches` outlives its receivers"),
        }
    }

    async fn run_rounds(&self) -> Result<(), StoreError> {
        let (mut saved, mut new_numbers, mut sweep_start) = (NumberSet::new(), 0..0, 0);
        let (mut exported, mut sweep_end) = (NumberSet::new(), 0);
        loop {
            let numbers = self.store.run_blocking(HistoryStore::get_record_numbers).await?;
            sleep(ROUND_INTERVAL).await;
            let settled =
                self.confirmations.lock().settle_records(Instant::now(), numbers.start).clone();
            self.released_count.send_replace(settled.get(&0).map_or(0, |range| range.end));
            exported.extend(self.store.take_exported_numbers());
            settled.iter().for_each(|range| exported.remove(range.clone()));
            let unsaved = (settled != saved).then(|| Vec::from_iter(settled.clone()));
            (saved, new_numbers) = (settled, new_numbers.end..numbers.end);
            // A cycle ends where the log ended at its start, because the log can grow faster.
            if sweep_start == 0 || sweep_start >= sweep_end {
                (sweep_start, sweep_end) = (0, numbers.end);
            }
            let (confirmed, new_numbers) =
                (self.confirmations.lock().find_confirmed_records(), new_numbers.clone());
            // A backfill would hide the sources' newest records, so it is left to the sweep.
            let skipped = &confirmed | &exported;
            let read_batches = move |store: &HistoryStore| {
                unsaved
                    .map(|ranges| store.get_log().save_metadata(SETTLED_KEY, &ranges))
                    .transpose()?;
                let unconfirmed = Vec::from_iter(skipped.gaps(&(0..new_numbers.end)));
                let (mut newest, next) = read_batch(store, unconfirmed.into_iter().flatten().rev());
                // Parts of each round would fragment the sets for as long as the sweep lags.
                newest.retain(|_| next.is_none_or(|next| next < new_numbers.start));
                newest.reverse();
                let mut covered = confirmed;
                covered.extend(newest.iter().map(|(number, _)| *number..number + 1));
                let parts = [sweep_start..new_numbers.end, 0..sweep_start];
                let older = parts.iter().flat_map(|part| covered.gaps(part).flatten());
                let (older, next) = read_batch(store, older);
                Ok::<_, StoreError>(([newest, older], next.unwrap_or(0)))
            };
            let batches;
            (batches, sweep_start) = self.store.run_blocking(read_batches).await?;
            self.batches.send_replace(batches.into());
        }
    }

    async fn serve_validator(&self, validator: ValidatorIndex) {
        let (mut batches, mut link) = (self.batches.subscribe(), None);
        while batches.changed().await.is_ok() {
            let batches = batches.borrow_and_update().clone();
            let result = self.submit_batches(validator, &mut link, &*batches).await;
            if let Err(error) = &result {
                tracing::debug!(%validator, "cannot resubmit records: {error:#}");
            }
            let mut confirmations = self.confirmations.lock();
            if let Some((id, _)) =
                link.take_if(|(id, _)| result.is_err() || !confirmations.is_needed(*id))
            {
                confirmations.close_connection(id);
            }
        }
    }

    /// Sends `validator` the records that it has not confirmed, and then asks for another answer.
    async fn submit_batches(
        &self,
        validator: ValidatorIndex,
        link: &mut Option<(ConnectionId, ValidatorConnection)>,
        batches: &[Batch],
    ) -> Result<()> {
        for batch in batches {
            let is_needed = |(number, _): &&(u64, _)| {
                !self.confirmations.lock().has_confirmed(validator, *number)
            };
            let (numbers, records): (Vec<_>, Vec<_>) =
                batch.iter().filter(is_needed).cloned().unzip();
            let (id, connection) = match link {
                _ if records.is_empty() => continue,
                Some(link) => link,
                None => {
                    let connect = ValidatorConnection::connect(&self.network, validator, None);
                    let connection = connect.await?;
                    link.insert((self.confirmations.lock().open_connection(validator), connection))
                }
            };
            let response = connection.send_request(Request::Apply(records));
            match timeout(MAX_RESPONSE_DURATION, response).await?? {
                Response::Applied(results) => {
                    // The records are verified, so the validator may lack a key change that their source has had.
                    if results
                        .iter()
                        .any(|each| matches!(each, ApplyResult::Declined | ApplyResult::Invalid))
                    {
                        let records = batch.iter().filter_map(|(_, record)| record.decode().ok());
                        let keys = records.flat_map(|record| {
                            Vec::from_iter(record.votes.iter().map(Vote::get_key_id))
                        });
                        let changes = self.network.get_committee().list_required_changes(keys);
                        timeout(MAX_RESPONSE_DURATION, connection.submit_key_changes(&changes))
                            .await??;
                    }
                    let applied = numbers
                        .into_iter()
                        .zip(results)
                        .filter_map(|(number, result)| result.get_applied_id().map(|_| number));
                    self.confirmations.lock().confirm_records(*id, applied);
                }
                Response::Rejected(_) => {}
                _ => bail!("the response to `Apply` has no results"),
            }
        }
        if let Some((id, connection)) = link {
            let request_time = Instant::now();
            timeout(STATUS_TIMEOUT, connection.send_request(Request::GetStatus)).await??;
            self.confirmations.lock().record_response(*id, request_time);
        }
        Ok(())
    }
}

/// Returns the records of a prefix of `numbers`, without expired and unreadable ones, and the next number.
fn read_batch(store: &HistoryStore, numbers: impl Iterator<Item = u64>) -> (Batch, Option<u64>) {
    let (log, mut batch, mut byte_count) = (store.get_log(), Batch::new(), 0);
    let start = log.lock_start();
    for number in numbers.filter(|number| *number >= start.get_record_count()) {
        let record = match log.read_required_entry(number) {
            Ok(entry) => entry.record.record.encode(),
            Err(error) => {
                tracing::error!(%error, number, "cannot read a record for its resubmission");
                return (batch, Some(number + 1));
            }
        };
        byte_count += record.0.len();
        if batch.len() == MAX_BATCH_LENGTH || (byte_count > MAX_BATCH_BYTES && !batch.is_empty()) {
            return (batch, Some(number));
        }
        batch.push((number, record));
    }
    (batch, None)
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::store::{RecordOrigin, tests::open_store};

    fn commit_payments(store: &HistoryStore, keys: &TestNetwork, record_count: usize) {
        let records =
            (store.get_record_numbers().unwrap().end..).take(record_count).map(|sequence| {
                let record = keys.certify_batch(&[keys.sign_transfer(0, sequence, &[(1, 1)])]);
                record.verify(&keys.network).unwrap()
            });
        store.commit_records(records.collect(), RecordOrigin::Source).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn oldest_record_is_submitted_again_although_the_log_grows_faster_than_the_sweep() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let store = open_store(directory.path());
        let resubmitter = Resubmitter::new(keys.network.clone(), store.clone()).unwrap();
        let (mut batches, mut submission_count) = (resubmitter.batches.subscribe(), 0);
        let mut rounds = std::pin::pin!(resubmitter.run_rounds());
        commit_payments(&store, &keys, 2 * MAX_BATCH_LENGTH);
        for _ in 0..6 {
            commit_payments(&store, &keys, 2 * MAX_BATCH_LENGTH);
            tokio::select! {
                result = &mut rounds => panic!("{result:?}"),
                result = batches.changed() => result.unwrap(),
            }
            submission_count +=
                batches.borrow().iter().flatten().filter(|item| item.0 == 0).count();
        }
        assert!(submission_count >= 2, "submission_count is {submission_count}");
    }
}

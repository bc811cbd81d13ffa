//! The records of one account's payments, which follow the results of its wallet.
//!
//! A wallet frees the key of a payment that fails. A record keeps it, because a delayed copy of the request
//! must not make a payment that the service has reported as failed.

use std::{
    collections::{BTreeSet, HashMap},
    mem::take,
    sync::Arc,
    time::Duration,
};

use metrics::{Counter, counter};
use quorumpay_client::Refusal;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{CertificateFile, Hash, Memo, Network, Output, VoteList, codec};
use quorumpay_wallet::{
    self as wallet, IdempotencyKey, PaymentRequest, Receipt, RetryReason, WalletError,
    WalletMachine,
};
use strum::VariantArray;
use tokio::sync::oneshot;

use super::{Answer, NewPayment, store_view::StoreView};
use crate::{
    ErrorCode, PaymentStatus, ServiceError,
    store::{BatchedStore, Finality, MAX_QUEUED_READS, PaymentRecord, read_microseconds},
};

pub(super) type PaymentResult = (IdempotencyKey, Result<Receipt, WalletError>);

struct CachedPayment {
    record: Arc<PaymentRecord>,
    waiters: Vec<oneshot::Sender<Arc<PaymentRecord>>>,
}

/// Between steps, it has only pending payments.
#[derive(Default)]
pub(super) struct Payments {
    cached: HashMap<String, CachedPayment>,
    changed_keys: BTreeSet<String>,
    /// The keys that this step has read or changed.
    step_keys: Vec<String>,
    /// The votes that this step's commit refers to.
    pub votes: Vec<(Hash, Vec<u8>)>,
}

fn get_result_counter(status: PaymentStatus) -> Counter {
    counter!("quorumpay_wallet_service_payment_results_total", "status" => <&str>::from(status))
}

/// An alert sees the first increase of a counter only if an earlier scrape has had its zero.
pub(super) fn register_result_counters() {
    PaymentStatus::VARIANTS.iter().for_each(|status| get_result_counter(*status).increment(0));
}

impl Payments {
    /// Starts reading the records of `keys`. The result goes to [`Self::insert_records`].
    pub fn fetch_records<'a>(
        &self,
        store: &BatchedStore,
        account: &str,
        keys: impl Iterator<Item = &'a IdempotencyKey>,
    ) -> impl Future<Output = Result<Vec<PaymentRecord>, ServiceError>> + 'static {
        let keys = keys.filter(|key| !self.cached.contains_key(key.as_str()));
        let reads = Vec::from_iter(keys.map(|key| store.read_payment(account, key.as_str())));
        async {
            let mut records = Vec::new();
            for read in reads {
                records.extend(read.await?);
            }
            Ok(records)
        }
    }

    /// Reads the records of any number of `keys`.
    pub async fn load_records<'a>(
        &mut self,
        store: &BatchedStore,
        account: &str,
        mut keys: impl ExactSizeIterator<Item = &'a IdempotencyKey>,
    ) -> Result<(), ServiceError> {
        while keys.len() > 0 {
            let records = self.fetch_records(store, account, keys.by_ref().take(MAX_QUEUED_READS));
            self.insert_records(records.await?);
        }
        Ok(())
    }

    pub fn insert_records(&mut self, records: Vec<PaymentRecord>) {
        records.into_iter().for_each(|record| self.insert_record(record));
    }

    fn insert_record(&mut self, record: PaymentRecord) {
        self.step_keys.push(record.key.clone());
        let cached = CachedPayment { record: record.into(), waiters: Vec::new() };
        self.cached.insert(cached.record.key.clone(), cached);
    }

    pub fn get_status(&self, key: &IdempotencyKey) -> Option<PaymentStatus> {
        self.cached.get(key.as_str()).map(|cached| cached.record.status)
    }

    /// Returns a repeat of the payment with `key`, if that is indeterminate.
    pub fn build_repeat(&self, network: &Network, key: &IdempotencyKey) -> Option<NewPayment> {
        let record = &self.cached.get(key.as_str())?.record;
        (record.status == PaymentStatus::Indeterminate).then_some(())?;
        let (recipient, memo) =
            (network.parse_address(&record.recipient).ok()?, Memo::new(&record.memo).ok()?);
        let payment = wallet::Payment {
            key: key.clone(),
            output: Output { recipient, amount: record.amount, memo },
        };
        Some(NewPayment { payment, expires_at: None, is_repeat_confirmed: false })
    }

    /// Returns the stored obstacle of a pending payment.
    fn get_obstacle(&self, key: &IdempotencyKey) -> Option<ErrorCode> {
        let record = &self.cached.get(key.as_str())?.record;
        record
            .error
            .as_ref()
            .filter(|_| record.status == PaymentStatus::Pending)
            .map(|error| error.code)
    }

    /// Returns whether the payment is confirmed since the wallet has reported it as blocked.
    pub fn is_confirmed(&self, key: &IdempotencyKey) -> bool {
        self.get_obstacle(key) == Some(ErrorCode::Delayed)
    }

    /// Queues `new` unless its key is used. A repeat of an indeterminate payment asks the wallet again, and
    /// returns the result if that is already known.
    pub fn accept_payment(
        &mut self,
        machine: &mut WalletMachine<StoreView>,
        account: &str,
        new: &NewPayment,
    ) -> Result<Option<PaymentResult>, ServiceError> {
        let wallet::Payment { key, output } = &new.payment;
        let recipient = machine.get_network().format_address(&output.recipient);
        if let Some(CachedPayment { record: stored, .. }) = self.cached.get(key.as_str()) {
            if (&stored.recipient, stored.amount, &stored.memo[..])
                != (&recipient, output.amount, output.memo.as_bytes())
            {
                return Err(WalletError::KeyConflict(key.clone()).into());
            }
            if !stored.status.is_unfinished() {
                return Ok(None);
            }
        }
        if new.is_repeat_confirmed {
            machine.confirm_repeats([key.clone()]);
            if self.get_obstacle(key) == Some(ErrorCode::Blocked) {
                let detail =
                    "it is confirmed, and is made once no payment of the account is `blocked`";
                let record = Arc::make_mut(&mut self.get_cached(key)?.record);
                record.error = Some(ServiceError::new(ErrorCode::Delayed, detail));
                self.changed_keys.insert(key.as_str().into());
            }
        }
        let stored = self.cached.get(key.as_str()).map(|cached| &*cached.record);
        let stored_expiry = stored.and_then(|stored| stored.expires_at);
        let expires_at = new.expires_at.into_iter().chain(stored_expiry).min();
        let is_pending = stored.is_some_and(|stored| stored.status == PaymentStatus::Pending);
        if is_pending && expires_at == stored_expiry {
            return Ok(None);
        }
        let request = PaymentRequest {
            payment: new.payment.clone(),
            expires_at: expires_at.map(|time| Duration::from_micros(time as u64)),
        };
        match machine.enqueue_requests(&[request])?.remove(0) {
            wallet::PaymentStatus::Final(receipt) => return Ok(Some((key.clone(), Ok(receipt)))),
            wallet::PaymentStatus::Expired(expiry) => {
                return Ok(Some((key.clone(), Err(WalletError::Expired(expiry)))));
            }
            wallet::PaymentStatus::Indeterminate => return Ok(None),
            _ => self.changed_keys.insert(key.as_str().into()),
        };
        if is_pending {
            Arc::make_mut(&mut self.get_cached(key)?.record).expires_at = expires_at;
            return Ok(None);
        }
        let record = PaymentRecord {
            account: account.into(),
            key: key.as_str().into(),
            recipient,
            amount: output.amount,
            memo: output.memo.as_bytes().into(),
            accepted_at: stored.map_or_else(read_microseconds, |stored| stored.accepted_at),
            expires_at,
            finished_at: None,
            status: PaymentStatus::Pending,
            error: None,
            finality: None,
        };
        self.insert_record(record);
        Ok(None)
    }

    /// Returns the id and the length of `votes`, which the next commit stores.
    fn add_votes(&mut self, votes: &VoteList) -> (Hash, usize) {
        let bytes = codec::encode(votes);
        let known = self.votes.iter().find(|(_, known)| *known == bytes).map(|(id, _)| *id);
        let (id, length) = (known.unwrap_or_else(|| sha256(&[&bytes])), bytes.len());
        self.votes.extend(known.is_none().then_some((id, bytes)));
        (id, length)
    }

    /// Updates the records, and returns the keys of the failures that the wallet can forget.
    pub fn record_results(
        &mut self,
        results: &[PaymentResult],
    ) -> Result<Vec<IdempotencyKey>, ServiceError> {
        let get_id =
            |(_, result): &PaymentResult| result.as_ref().ok().map(|each| each.transfer_id);
        let mut failed_keys = Vec::new();
        // The payments of one transfer share the work of building its tree of outputs.
        for group in
            results.chunk_by(|left, right| get_id(left).is_some() && get_id(left) == get_id(right))
        {
            match &group[0] {
                (_, Ok(receipt)) => self.record_transfer(receipt, group)?,
                (key, Err(error)) => {
                    let (status, error) = classify_failure(error);
                    self.update_record(key, status, error, None)?;
                    failed_keys.extend((!status.is_unfinished()).then(|| key.clone()));
                }
            }
        }
        Ok(failed_keys)
    }

    pub fn has_expired(&self, key: &IdempotencyKey) -> bool {
        let expires_at = self.cached.get(key.as_str()).and_then(|each| each.record.expires_at);
        expires_at.is_some_and(|time| time <= read_microseconds())
    }

    fn record_transfer(
        &mut self,
        Receipt { transfer_id, certificate, .. }: &Receipt,
        results: &[PaymentResult],
    ) -> Result<(), ServiceError> {
        let (votes_id, votes_length) = self.add_votes(&certificate.proof.votes);
        let indexes = results.iter().flat_map(|(_, result)| result).map(|each| each.output_index);
        for ((key, _), payment) in results.iter().zip(certificate.extract_payments(indexes)) {
            let output_index = payment.output_index;
            let file = CertificateFile::Payment(payment).encode();
            let finality = Finality {
                transfer_id: transfer_id.0,
                sequence: certificate.transfer.get_slot().sequence.0,
                output_index,
                certificate_prefix: file[..file.len() - votes_length].into(),
                votes_id,
            };
            self.update_record(key, PaymentStatus::Final, None, Some(finality))?;
        }
        Ok(())
    }

    fn update_record(
        &mut self,
        key: &IdempotencyKey,
        status: PaymentStatus,
        error: Option<ServiceError>,
        finality: Option<Finality>,
    ) -> Result<(), ServiceError> {
        let record = Arc::make_mut(&mut self.get_cached(key)?.record);
        get_result_counter(status).increment(1);
        record.finished_at = (!status.is_unfinished()).then(read_microseconds);
        (record.status, record.error, record.finality) = (status, error, finality);
        self.changed_keys.insert(key.as_str().into());
        self.step_keys.push(key.as_str().into());
        Ok(())
    }

    fn get_cached(&mut self, key: &IdempotencyKey) -> Result<&mut CachedPayment, ServiceError> {
        self.cached.get_mut(key.as_str()).ok_or_else(|| {
            let detail = format!("the store lacks the record of the payment {key:?}");
            ServiceError::new(ErrorCode::StorageFailure, detail)
        })
    }

    pub fn take_changes(&mut self) -> Vec<Arc<PaymentRecord>> {
        take(&mut self.changed_keys).iter().map(|key| self.cached[key].record.clone()).collect()
    }

    /// Follows the commit. The answer for a pending payment names the wallet's `obstacle`, which is not stored.
    pub fn build_answer(
        &mut self,
        key: &IdempotencyKey,
        obstacle: Option<&RetryReason>,
    ) -> Result<Answer, ServiceError> {
        let cached = self.get_cached(key)?;
        let outcome = (cached.record.status == PaymentStatus::Pending).then(|| {
            let (waiter, outcome) = oneshot::channel();
            cached.waiters.retain(|waiter| !waiter.is_closed());
            cached.waiters.push(waiter);
            outcome
        });
        let mut record = cached.record.clone();
        if let Some(obstacle) = obstacle.filter(|_| outcome.is_some() && record.error.is_none()) {
            let code = match obstacle {
                RetryReason::Refused(Refusal::Frozen) => ErrorCode::Frozen,
                _ => ErrorCode::Delayed,
            };
            Arc::make_mut(&mut record).error = Some(ServiceError::new(code, obstacle));
        }
        Ok(Answer::Payment(record, outcome))
    }

    /// Follows the answers. It reports and forgets the payments that are not pending.
    pub fn publish_results(&mut self) {
        for key in take(&mut self.step_keys) {
            if self
                .cached
                .get(&key)
                .is_some_and(|each| each.record.status != PaymentStatus::Pending)
                && let Some(CachedPayment { record, waiters, .. }) = self.cached.remove(&key)
            {
                waiters.into_iter().for_each(|waiter| drop(waiter.send(record.clone())));
            }
        }
    }
}

/// Only an error that proves that the payment is never made finishes it.
fn classify_failure(error: &WalletError) -> (PaymentStatus, Option<ServiceError>) {
    let status = match error {
        WalletError::Cancelled(_) => return (PaymentStatus::Cancelled, None),
        WalletError::Expired(_) => return (PaymentStatus::Expired, None),
        WalletError::InsufficientFunds { .. }
        | WalletError::NotSent(_)
        | WalletError::InvalidRecipient
        | WalletError::SignerFailed(_) => PaymentStatus::Failed,
        WalletError::Blocked(_) => PaymentStatus::Pending,
        _ => PaymentStatus::Indeterminate,
    };
    (status, Some(error.clone().into()))
}

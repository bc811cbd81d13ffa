//! The expiry times of stored payments, the keys of those that have expired, and the revocation of
//! the next slot.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Certificate, Output, Sequence, proposal::ProposedTransfer};

use super::{CertificateCache, DETACHED_VERSION, DecisionTag, EXPIRY_VERSION, State, StoreKey};
use crate::{
    Expiry, IdempotencyKey, Payment, PaymentStatus, Store, WalletError,
    machine::payment_state::{Lifetime, PaymentEvent, QueuedPayment},
};

/// The [`StoreKey::Number`] of an expired payment. A new key therefore needs no read of [`StoreKey::Expired`].
pub(super) const EXPIRED_NUMBER: u64 = u64::MAX;

/// The revocation of the next slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredRevocation {
    decision: Option<Arc<ProposedTransfer>>,
}

impl<S: Store> State<S> {
    /// Makes the payment with `key` expire at the Unix time `expires_at`, unless it is finished, is being
    /// cancelled or expires earlier. Returns whether that has changed the payment.
    pub fn set_expiry(
        &mut self,
        key: &IdempotencyKey,
        expires_at: Duration,
    ) -> Result<bool, WalletError> {
        // The store has milliseconds.
        let expires_at =
            Duration::from_millis(expires_at.as_millis().try_into().unwrap_or(u64::MAX));
        let is_earlier = |entry: &QueuedPayment| {
            !entry.state.is_ending()
                && entry.lifetime.get_expiry().is_none_or(|time| expires_at < time)
        };
        if self.detached.get_entry(key).is_some_and(is_earlier) {
            self.set_detached_lifetime(key, Lifetime::Until(expires_at));
            return Ok(true);
        }
        let Some(index) = self.read_number(key)?.and_then(|number| self.queue.find_index(number))
        else {
            return Ok(false);
        };
        let is_changed = is_earlier(&self.queue.get_stored()[index]);
        if is_changed {
            self.update_entry(index, |entry| entry.lifetime = Lifetime::Until(expires_at));
        }
        self.raise_version();
        Ok(is_changed)
    }

    /// Requests the cancellation of the payments that are due at `unix_time`, and returns their keys.
    pub fn expire_payments(&mut self, unix_time: Duration) -> Vec<IdempotencyKey> {
        self.unblock_due_payments(unix_time);
        let mut keys = Vec::new();
        let due_count = self.queue.count_due(unix_time);
        let is_due = |entry: &QueuedPayment| matches!(entry.lifetime, Lifetime::Until(time) if time <= unix_time);
        let entries = self.queue.get_stored().iter().enumerate().filter(|(_, entry)| is_due(entry));
        for index in Vec::from_iter(entries.map(|(index, _)| index).take(due_count)) {
            self.update_entry(index, |entry| {
                let expires_at = entry.lifetime.get_expiry().unwrap_or_default();
                entry.lifetime = Lifetime::Over { expires_at, certificate: None };
                keys.push(entry.payment.key.clone());
            });
            self.advance_stored(index, PaymentEvent::RequestCancellation);
        }
        keys
    }

    /// Takes the `certificate` that closes the slot of the signed payments without them. Users hand the proof to
    /// the payee, so another device's transfer is none: it discloses other payments, and verifies as one.
    pub fn record_expiry_proof(&mut self, certificate: &Arc<Certificate>) {
        if !certificate.transfer.is_cancellation() {
            return;
        }
        for index in 0..self.queue.count_signed() {
            self.update_entry(index, |entry| {
                if let Lifetime::Over { certificate: proof, .. } = &mut entry.lifetime {
                    *proof = Some(certificate.clone());
                }
            });
        }
    }

    /// Returns whether the wallet has revoked the next slot.
    pub fn is_revoked(&self) -> bool {
        self.revocation.is_some()
    }

    /// Returns what the account's stores have chosen to close the revoked slot with.
    pub fn get_decision(&self) -> Option<&Arc<ProposedTransfer>> {
        self.revocation.as_ref()?.decision.as_ref()
    }

    pub fn set_revocation(&mut self, decision: Option<Arc<ProposedTransfer>>) {
        let revocation = self.revocation.insert(StoredRevocation { decision });
        self.staged.write(StoreKey::Revocation, revocation);
        self.raise_version();
    }

    pub fn get_decision_tag(&self) -> Option<DecisionTag> {
        self.decision_tag
    }

    pub fn set_decision_tag(&mut self, tag: Option<DecisionTag>) {
        match tag {
            Some(tag) => self.staged.write(StoreKey::DecisionTag, &tag),
            None if self.decision_tag.is_some() => self.staged.remove(StoreKey::DecisionTag),
            None => {}
        }
        self.decision_tag = tag;
    }

    /// Keeps earlier releases from opening the store, and making a payment after its expiry or beside a detached one.
    pub(super) fn raise_version(&mut self) {
        let version = if self.detached.is_empty() { EXPIRY_VERSION } else { DETACHED_VERSION };
        self.staged.write(StoreKey::Version, &version);
    }

    /// Uses the key of `payment` for good.
    pub(super) fn record_expiry(&mut self, payment: &Payment, certificate: Option<&Certificate>) {
        let sequence = certificate.map(|each| each.transfer.get_slot().sequence);
        self.staged.write(StoreKey::Number(&payment.key), &EXPIRED_NUMBER);
        self.staged.write(StoreKey::Expired(&payment.key), &(&payment.output, sequence));
    }

    /// Takes a `payment` whose key has [`EXPIRED_NUMBER`], and fails if that belongs to another output.
    pub(super) fn read_expired_status(
        &self,
        payment: &Payment,
        cache: &mut CertificateCache,
    ) -> Result<PaymentStatus, WalletError> {
        let key = payment.key.clone();
        let (output, sequence): (Output, _) =
            self.staged.read_required(&self.store, StoreKey::Expired(&key))?;
        if output != payment.output {
            return Err(WalletError::KeyConflict(key));
        }
        Ok(PaymentStatus::Expired(Expiry { key, certificate: self.read_proof(sequence, cache)? }))
    }

    /// Returns the stored certificate with `sequence`, if that is present. Release 0.5.0 may name a payment's.
    pub(super) fn read_proof(
        &self,
        sequence: Option<Sequence>,
        cache: &mut CertificateCache,
    ) -> Result<Option<Arc<Certificate>>, WalletError> {
        let Some(sequence) = sequence else { return Ok(None) };
        let (_, certificate) = self.read_shared_certificate(sequence, cache)?;
        Ok(certificate.transfer.is_cancellation().then_some(certificate))
    }
}

//! State queries: what the validators know about the account's next slot, reduced to what is proven.
//!
//! A liar can withhold evidence but cannot invent it. A later sequence counts only with its
//! certificate, a lock only with the account's own signature, and a balance only if f + 1 signed
//! replies reach it.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use quorumpay_protocol::{
    Amount, Certificate, Network, Sequence, Signed, SignedTransfer, Slot, SlotEvidence, TransferId,
    ValidatorIndex,
    message::{ReadReply, ReadRequest, SlotStatus},
};

/// Queries to send to every validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateQuery {
    /// The body of `Request::Read`.
    pub read: ReadRequest,
    /// The slot for `Request::QuerySlots`.
    pub slot: Slot,
    /// How long to wait for the remaining validators after a quorum has replied.
    pub grace_period: Duration,
}

/// One validator's unverified answers to a [`StateQuery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateReply {
    pub read: Signed<ReadReply>,
    pub status: SlotStatus,
    /// The answer to `Request::GetCertificate` for [`StateQuery::get_certificate_slot`].
    pub certificate: Option<Box<Certificate>>,
}

/// What a state query proves.
#[derive(Default)]
pub(super) struct VerifiedAccountState {
    /// Verified certificates of the account for the slot or a later one, by sequence.
    pub certificates: BTreeMap<Sequence, (TransferId, Certificate)>,
    /// The distinct, validly signed transfers for the slot, the one with the most locks first.
    pub transfers: Vec<SignedTransfer>,
    /// Validators that are at the slot or before it.
    pub reply_count: usize,
    /// The signed balance of each validator that is exactly at the slot, descending.
    pub balances: Vec<Amount>,
}

impl StateQuery {
    /// Returns the slot whose certificate a validator must show, if `read` is past the state query's.
    pub fn get_certificate_slot(&self, read: &ReadReply) -> Option<Slot> {
        let sequence = read.accounts.first()?.next_sequence.get_previous()?;
        (sequence >= self.slot.sequence).then_some(Slot { sequence, ..self.slot })
    }

    pub(super) fn verify_replies(
        &self,
        network: &Network,
        replies: BTreeMap<ValidatorIndex, StateReply>,
    ) -> VerifiedAccountState {
        let mut verified = VerifiedAccountState::default();
        let mut evidence =
            SlotEvidence { max_transfers: usize::MAX, ..SlotEvidence::new(self.slot) };
        let read_hash = self.read.compute_hash();
        for (validator, StateReply { read, status, certificate }) in replies {
            if let Some(certificate) = certificate {
                self.add_certificate(network, *certificate, &mut verified);
            }
            if let [account] = read.body.accounts[..]
                && account.next_sequence <= self.slot.sequence
                && status != SlotStatus::Applied
                && read.signer == validator
                && read.verify(network.get_committee(), &read_hash)
            {
                verified.reply_count += 1;
                if account.next_sequence == self.slot.sequence {
                    verified.balances.push(account.balance);
                }
            }
            SlotEvidence::add_statuses(network.get_id(), [(&mut evidence, status)]);
        }
        evidence.transfers.sort_by_cached_key(|known| {
            (
                Reverse(known.lock_count + known.proof_count),
                known.signed.transfer.compute_id(network.get_id()),
            )
        });
        verified.transfers = evidence.transfers.into_iter().map(|known| known.signed).collect();
        verified.balances.sort_by_key(|balance| Reverse(*balance));
        verified
    }

    fn add_certificate(
        &self,
        network: &Network,
        certificate: Certificate,
        verified: &mut VerifiedAccountState,
    ) {
        let Slot { sender, sequence } = *certificate.transfer.get_slot();
        if sender == self.slot.sender
            && sequence >= self.slot.sequence
            && !verified.certificates.contains_key(&sequence)
            && let Ok(id) = certificate.verify(network)
        {
            verified.certificates.insert(sequence, (id, certificate));
        }
    }
}

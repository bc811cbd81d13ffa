//! The opening fee. A wallet pays it for each recipient unless f + 1 signed reads, or one of its own
//! certificates, prove that the account exists. Accounts are never deleted, so it stores each such
//! address for good.

use std::collections::BTreeSet;

use quorumpay_driver::{Failure, remove_forged_reads};
use quorumpay_protocol::{
    AccountState, Address, Amount, Network, Output, Outputs, Signed,
    limits::{MAX_OUTPUTS, MAX_SIGNED_READ_ADDRESSES},
    message::{ReadReply, ReadRequest},
};
use rand::Rng;

use super::{Action, InFlight, Obstacle, WalletMachine};
use crate::{Store, WalletError};

/// The reads for the next transfer.
#[derive(Default)]
pub(super) struct RecipientReads {
    /// The recipients that they have not proven to exist.
    absent: BTreeSet<Address>,
    /// The length of the queue at the first read. Later payments do not delay the transfer.
    payment_count: Option<usize>,
}

/// Returns for each address of `request` whether an honest validator has its account. It needs a quorum
/// of valid replies, so that a gateway cannot cause a fee by withholding some.
pub fn verify_existence(
    network: &Network,
    request: &ReadRequest,
    mut replies: Vec<Signed<ReadReply>>,
) -> Result<Vec<bool>, Failure> {
    let committee = network.get_committee();
    remove_forged_reads(network, request, &mut replies);
    if replies.len() < committee.get_quorum() {
        return Err(Failure::NoQuorum);
    }
    let is_proven = |index: usize| {
        let states = replies.iter().map(|reply| reply.body.accounts[index]);
        states.filter(|state| *state != AccountState::default()).count()
            > committee.get_max_faulty()
    };
    Ok((0..request.addresses.len()).map(is_proven).collect())
}

impl<S: Store> WalletMachine<S> {
    /// Returns false if a payment to `recipient` has no opening fee, whatever a read would show.
    pub fn may_owe_opening_fee(&self, recipient: &Address) -> Result<bool, WalletError> {
        let is_charged = self.build_fee_output(1).is_some_and(|fee| fee.recipient != *recipient);
        Ok(is_charged && !self.state.is_existing_account(recipient)?)
    }

    /// Returns the fee for the first queued payment alone, as far as the reads have shown.
    pub(super) fn get_next_opening_fee(&self) -> Amount {
        let is_absent = |output: &Output| self.recipient_reads.absent.contains(&output.recipient);
        let opening_count = self.iter_next_outputs().next().is_some_and(is_absent).into();
        self.build_fee_output(opening_count).map_or(Amount::ZERO, |fee| fee.amount)
    }

    /// Returns the next read that has to precede signing.
    pub(super) fn start_recipient_read(&mut self) -> Result<Option<Action>, WalletError> {
        let payment_count =
            self.recipient_reads.payment_count.unwrap_or(self.get_unfinished_count());
        let mut addresses = BTreeSet::new();
        for Output { recipient, .. } in self.iter_next_outputs().take(payment_count) {
            if addresses.len() < MAX_SIGNED_READ_ADDRESSES && self.needs_read(recipient)? {
                addresses.insert(*recipient);
            }
        }
        if addresses.is_empty() {
            return Ok(None);
        }
        let (nonce, addresses) = (self.nonce_generator.random(), Vec::from_iter(addresses));
        let request = ReadRequest { nonce, addresses };
        self.recipient_reads.payment_count = Some(payment_count);
        self.in_flight = Some(InFlight::ReadRecipients(request.clone()));
        Ok(Some(Action::ReadRecipients(request)))
    }

    pub(super) fn handle_recipient_read(
        &mut self,
        request: ReadRequest,
        replies: Result<Vec<Signed<ReadReply>>, Failure>,
    ) -> Result<(), Obstacle> {
        let results =
            replies.and_then(|replies| verify_existence(&self.network, &request, replies));
        for (address, exists) in
            request.addresses.into_iter().zip(results.map_err(Obstacle::UnreadRecipients)?)
        {
            if exists {
                self.state.record_existing_account(&address);
            } else {
                self.recipient_reads.absent.insert(address);
            }
        }
        self.obstacle = None;
        Ok(())
    }

    /// Returns the longest prefix of the queue that the proven balance covers with its fee, and that fee.
    pub(super) fn select_funded_outputs(&self) -> Result<(Outputs, Option<Output>), WalletError> {
        let (mut outputs, mut fee, mut opened) = (Outputs::new(), None, BTreeSet::new());
        let mut balance = Some(self.state.header.proven_balance);
        for output in self.iter_next_outputs() {
            opened.extend(self.recipient_reads.absent.get(&output.recipient).copied());
            let next_fee = self.build_fee_output(opened.len());
            balance = balance.and_then(|balance| balance.checked_sub(output.amount));
            if balance < Some(next_fee.as_ref().map_or(Amount::ZERO, |fee| fee.amount))
                || outputs.len() + usize::from(next_fee.is_some()) == MAX_OUTPUTS
                || self.needs_read(&output.recipient)?
            {
                break;
            }
            outputs.push(output.clone());
            fee = next_fee;
        }
        Ok((outputs, fee))
    }

    /// Announces the reads for the next transfer, if the next poll can start an action.
    pub(crate) fn prefetch_recipients(&self, has_result: bool) {
        if has_result || self.in_flight.is_none() {
            self.iter_next_outputs().for_each(|each| self.state.prefetch_account(&each.recipient));
        }
    }

    fn iter_next_outputs(&self) -> impl Iterator<Item = &Output> {
        let payments = self.iter_unfinished().chain(self.provisional.iter_payments());
        payments.take(MAX_OUTPUTS).map(|payment| &payment.output)
    }

    fn needs_read(&self, recipient: &Address) -> Result<bool, WalletError> {
        Ok(!self.recipient_reads.absent.contains(recipient)
            && self.may_owe_opening_fee(recipient)?)
    }

    fn build_fee_output(&self, opening_count: usize) -> Option<Output> {
        self.network.get_opening_fee().build_output(&self.get_address(), opening_count)
    }
}

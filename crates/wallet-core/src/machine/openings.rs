//! The opening fee. A wallet pays it for each recipient unless f + 1 answers to a preflight, or one of its own
//! certificates, prove that the account exists. Accounts are never deleted, so it stores each such
//! address for good.
//!
//! The amount and the account of the fee are those that f + 1 of the same answers state. The network id does
//! not cover the fee in the network file, which therefore only shows which payments need no read, until validators
//! refuse one.

use std::collections::{BTreeSet, HashMap};

use quorumpay_protocol::{
    Address, Amount, OpeningFee, Output, Outputs, Transfer,
    limits::{MAX_OUTPUTS, MAX_SIGNED_READ_ADDRESSES, count_covered_outputs},
    preflight::VerifiedPreflight,
};

use super::{RetryReason, State, WalletMachine};
use crate::{Store, WalletError};

/// Leaves 32 addresses, which count as one operation against a gateway's `max_client_rate`.
const MAX_HALVING_COUNT: u32 = 5;

/// What preflights have shown about recipients, apart from the stored existing accounts.
#[derive(Default)]
pub(super) struct Recipients {
    reads: RecipientReads,
    /// The fee in the latest read that has proven one.
    signed_fee: Option<OpeningFee>,
    /// Whether validators have refused a transfer in a way that the network file's fee may explain.
    is_file_fee_suspect: bool,
    /// Whether the wallet has revoked a slot for that since the last final payment.
    has_revoked: bool,
    /// Whether each recipient of the last fee quote has an account. It is never iterated.
    quoted_existence: HashMap<Address, bool>,
}

/// The reads for the next transfer.
#[derive(Default)]
struct RecipientReads {
    /// The recipients that they have not proven to exist.
    absent: BTreeSet<Address>,
    /// The recipients that were unread at the first read. Later payments do not delay the transfer.
    window: BTreeSet<Address>,
    /// How often a gateway's rate limit has halved their maximum length.
    halving_count: u32,
}

impl Recipients {
    /// Forgets the reads for a transfer, because an absent recipient may have an account by the next one.
    pub fn discard_reads(&mut self) {
        self.reads = RecipientReads::default();
    }

    fn get_quoted(&self, recipient: &Address) -> Option<bool> {
        self.quoted_existence.get(recipient).copied()
    }

    /// Records that the recipients of the certified `transfer` have accounts.
    pub fn record_transfer(&mut self, state: &mut State<impl Store>, transfer: &Transfer) {
        let (payments, opening_fee) = transfer.split_opening_fee();
        self.has_revoked &= payments.is_empty();
        for Output { recipient, .. } in payments {
            self.reads.absent.remove(recipient);
            let quoted = self.quoted_existence.get_mut(recipient);
            let was_known = quoted.is_some_and(|exists| std::mem::replace(exists, true));
            if opening_fee > Amount::ZERO && !was_known {
                state.record_existing_account(recipient);
            }
        }
    }

    /// Returns whether `recipient` needs a fee, which the fee account never does.
    fn is_absent(&self, recipient: &Address) -> bool {
        (self.get_quoted(recipient) == Some(false) || self.reads.absent.contains(recipient))
            && self.signed_fee.and_then(|fee| fee.account) != Some(*recipient)
    }
}

impl<S: Store> WalletMachine<S> {
    /// Starts a quote of the fees for `recipients`. Returns those that need a preflight,
    /// whose result goes to [`Self::extend_fee_quote`].
    pub fn start_fee_quote(
        &mut self,
        recipients: BTreeSet<Address>,
    ) -> Result<Vec<Address>, WalletError> {
        self.recipients.quoted_existence.clear();
        let mut unknown = Vec::new();
        for recipient in recipients {
            if self.needs_read(&recipient)? {
                unknown.push(recipient);
            } else {
                self.recipients.quoted_existence.insert(recipient, true);
            }
        }
        Ok(unknown)
    }

    /// Returns the addresses in `read` that need a fee. Until the next quote, this machine pays their fees
    /// without another read, even if someone else opens such an account first.
    pub fn extend_fee_quote(&mut self, read: VerifiedPreflight) -> Vec<Address> {
        self.recipients.signed_fee = read.opening_fee.or(self.recipients.signed_fee);
        let mut absent = Vec::new();
        for (address, exists) in read.existence {
            self.recipients.quoted_existence.insert(address, exists);
            match exists {
                true => self.state.record_existing_account(&address),
                false => absent.extend(self.recipients.is_absent(&address).then_some(address)),
            }
        }
        absent
    }

    /// Returns what this account pays for one opening, as far as the reads have shown.
    pub fn get_fee_per_opening(&self) -> Amount {
        self.build_fee_output(1).map_or(Amount::ZERO, |fee| fee.amount)
    }

    /// Returns the fee for the first queued payment alone, as far as the reads have shown.
    pub(super) fn get_next_opening_fee(&self) -> Amount {
        let is_absent = |output: &Output| self.recipients.is_absent(&output.recipient);
        let opening_count = self.iter_next_outputs().next().is_some_and(is_absent).into();
        self.build_fee_output(opening_count).map_or(Amount::ZERO, |fee| fee.amount)
    }

    /// Returns the recipients of the next read that has to precede signing.
    pub(super) fn select_unread_recipients(&mut self) -> Result<Vec<Address>, WalletError> {
        // After `too_large`, a delivery can replace the retry reason with `rate_limited`.
        if let Some(RetryReason::Request(error)) = &self.retry_reason
            && ["too_large", "rate_limited"].contains(&&*error.code)
            && self.recipients.reads.halving_count < MAX_HALVING_COUNT
        {
            self.recipients.reads.halving_count += 1;
        }
        let max_length = MAX_SIGNED_READ_ADDRESSES >> self.recipients.reads.halving_count;
        let mut unread = Vec::new();
        for Output { recipient, .. } in self.iter_next_outputs() {
            unread.extend(self.needs_read(recipient)?.then_some(*recipient));
        }
        // If the window's payments have ended, no transfer can start without a new one.
        let first = self.iter_next_outputs().next().map(|output| output.recipient);
        let first_unread = first.filter(|first| unread.first() == Some(first));
        let window = &mut self.recipients.reads.window;
        if window.is_empty() || first_unread.is_some_and(|first| !window.contains(&first)) {
            *window = unread.iter().copied().collect();
        }
        let mut addresses = BTreeSet::new();
        for recipient in unread.into_iter().filter(|recipient| window.contains(recipient)) {
            if addresses.len() < max_length {
                addresses.insert(recipient);
            }
        }
        let free_count = max_length - addresses.len();
        addresses.extend(self.preflights.unprepared.iter().take(free_count));
        Ok(Vec::from_iter(addresses))
    }

    pub(super) fn record_recipients(&mut self, verified: &VerifiedPreflight) {
        self.recipients.signed_fee = verified.opening_fee.or(self.recipients.signed_fee);
        for (address, exists) in &verified.existence {
            let is_prepared = self.preflights.unprepared.remove(address);
            if is_prepared {
                let fee =
                    self.build_fee_output((!exists).into()).filter(|fee| fee.recipient != *address);
                self.preflights
                    .prepared_fees
                    .push((*address, fee.map_or(Amount::ZERO, |fee| fee.amount)));
            }
            if *exists {
                self.state.record_existing_account(address);
            } else if !is_prepared {
                self.recipients.reads.absent.insert(*address);
            }
        }
    }

    /// Returns the longest prefix of the queue that the proven balance covers with its fee, and that fee.
    pub(super) fn select_funded_outputs(&self) -> Result<(Outputs, Option<Output>), WalletError> {
        let (mut outputs, mut fee, mut opened) = (Outputs::new(), None, BTreeSet::new());
        let proven_balance = self.state.header.proven_balance;
        let max_output_count = count_covered_outputs(
            self.get_expected_fee().unwrap_or(self.network.get_opening_fee()),
            &self.get_address(),
            proven_balance,
        );
        let mut balance = Some(proven_balance);
        for output in self.iter_next_outputs().take(self.agreement.get_max_payment_count()) {
            opened.extend(self.recipients.is_absent(&output.recipient).then_some(output.recipient));
            let next_fee = self.build_fee_output(opened.len());
            balance = balance.and_then(|balance| balance.checked_sub(output.amount));
            if balance < Some(next_fee.as_ref().map_or(Amount::ZERO, |fee| fee.amount))
                || outputs.len() + usize::from(next_fee.is_some()) >= max_output_count
                // Receipts and histories take a later output with this memo for the fee.
                || (!outputs.is_empty() && output.memo.as_bytes() == OpeningFee::MEMO.as_bytes())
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

    /// Returns the outputs that the next transfer may hold, which are none while the queue is blocked.
    pub(super) fn iter_next_outputs(&self) -> impl Iterator<Item = &Output> {
        let end = self.find_unconfirmed_payment().map_or(usize::MAX, |(index, _)| index);
        let count = if self.is_queue_blocked() { 0 } else { end.min(MAX_OUTPUTS) };
        self.state.queue.iter_payments().take(count).map(|payment| &payment.output)
    }

    /// Returns the fee of the network file, or after a refusal that of the validators once a read has shown it.
    fn get_expected_fee(&self) -> Option<&OpeningFee> {
        match self.recipients.is_file_fee_suspect {
            true => self.recipients.signed_fee.as_ref(),
            false => Some(self.network.get_opening_fee()),
        }
    }

    /// Makes the wallet read its recipients and their fee, whatever the network file says. Returns false if it does already.
    pub(super) fn distrust_file_fee(&mut self) -> bool {
        let is_new = !std::mem::replace(&mut self.recipients.is_file_fee_suspect, true);
        if is_new && self.recipients.signed_fee.is_none() {
            self.recipients.quoted_existence.clear();
        }
        is_new
    }

    /// Cancels the slot of a transfer that validators refuse for its fee, so that its payments move to one with the fee.
    /// The refusal is unsigned, so the wallet does that at most once between two final payments.
    pub(super) fn handle_fee_refusal(&mut self) {
        self.distrust_file_fee();
        if !self.is_next_slot_used() && !std::mem::replace(&mut self.recipients.has_revoked, true) {
            self.revoke_next_slot();
        }
    }

    pub(super) fn is_existing_recipient(&self, recipient: &Address) -> Result<bool, WalletError> {
        match self.recipients.quoted_existence.get(recipient) {
            Some(exists) => Ok(*exists),
            None => self.state.is_existing_account(recipient),
        }
    }

    fn needs_read(&self, recipient: &Address) -> Result<bool, WalletError> {
        let is_free = self.get_expected_fee().is_some_and(|fee| {
            fee.is_exempt(&self.get_address()) || fee.account == Some(*recipient)
        });
        Ok(!self.recipients.quoted_existence.contains_key(recipient)
            && !self.recipients.reads.absent.contains(recipient)
            && !is_free
            && !self.state.is_existing_account(recipient)?)
    }

    fn build_fee_output(&self, opening_count: usize) -> Option<Output> {
        self.recipients.signed_fee?.build_output(&self.get_address(), opening_count)
    }
}

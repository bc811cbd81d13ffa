//! Compares the transfers of other stores with this one's payments, whenever the wallet learns of one.

use std::collections::{HashMap, HashSet};

use quorumpay_protocol::{Address, Amount, Memo, Output, Transfer};

use super::{
    State, WalletMachine,
    devices::find_key_tag,
    key_tag::{KeyTag, may_share_key},
};
use crate::{Payment, Store, refund::is_refund_memo};

/// An index of another device's latest transfer.
struct ForeignPayments<'a> {
    sender: Address,
    tag: Option<KeyTag>,
    outputs: HashSet<&'a Output>,
    outputs_by_recipient: HashMap<Address, &'a Output>,
    refund_memos: HashSet<&'a Memo>,
    /// The argument of [`may_share_key`].
    own_payments: Vec<(Address, Amount)>,
}

impl<'a> ForeignPayments<'a> {
    fn new(transfer: &'a Transfer, state: &State<impl Store>) -> Self {
        let (outputs, payments) = (transfer.get_outputs(), transfer.split_opening_fee().0);
        let memos = outputs.iter().map(|output| &output.memo);
        Self {
            sender: transfer.get_slot().sender,
            tag: find_key_tag(transfer),
            outputs: outputs.iter().collect(),
            outputs_by_recipient: payments.iter().map(|each| (each.recipient, each)).collect(),
            refund_memos: memos.filter(|memo| is_refund_memo(memo)).collect(),
            own_payments: state.recent_payments.clone(),
        }
    }

    /// Without a key tag, any key may have paid an output. A payroll's row repeats an equal output of any key.
    fn is_repeated_by(&self, payment @ Payment { key, output }: &Payment) -> bool {
        let matches_key = || self.tag.is_none_or(|tag| tag.matches_key(&self.sender, key));
        let is_changed = |paid: &&Output| {
            self.tag.is_some_and(|tag| tag.matches_whole_key(&self.sender, key))
                && may_share_key(payment, paid, 0, &self.own_payments)
        };
        (self.outputs.contains(output) && (key.is_payroll_row() || matches_key()))
            || self.outputs_by_recipient.get(&output.recipient).is_some_and(is_changed)
            || self.refund_memos.contains(&output.memo)
    }
}

impl<S: Store> WalletMachine<S> {
    /// Takes a locked or certified `transfer` for which [`Self::is_from_other_device`] holds. Records its
    /// payments, and ends the unsigned, unconfirmed ones that may repeat one or refund the same payment.
    pub(super) fn record_followed_transfer(&mut self, transfer: &Transfer) {
        if transfer.is_cancellation() {
            return;
        }
        let foreign = ForeignPayments::new(transfer, &self.state);
        match foreign.tag {
            Some(tag) => self.state.record_tagged_outputs(transfer, tag),
            None => self.state.record_foreign_outputs(transfer),
        }
        self.revoke_refund_confirmations(&foreign.refund_memos);
        self.refuse_repeats(|each| {
            !each.state.is_signed() && foreign.is_repeated_by(&each.payment)
        });
        self.unblock_payments();
    }

    /// Takes a certified `transfer` of another copy, or one from before a restore.
    pub(super) fn record_transfer_of_copy(&mut self, transfer: &Transfer) {
        self.state.record_foreign_outputs(transfer);
        if let Some(tag) = find_key_tag(transfer) {
            self.state.record_tagged_recipients(transfer, tag);
        }
    }

    /// Returns another device's proposal for the next slot, if the check for a newer copy has found one. The
    /// wallet's next payment would complete it.
    pub fn get_foreign_proposal(&self) -> Option<&Transfer> {
        self.foreign_proposal.as_ref().filter(|each| *each.get_slot() == self.get_next_slot())
    }

    /// Returns those of `payments` that may repeat [`Self::get_foreign_proposal`].
    pub fn select_proposed_repeats<'a>(&self, payments: &'a [Payment]) -> Vec<&'a Payment> {
        let Some(foreign) =
            self.get_foreign_proposal().map(|each| ForeignPayments::new(each, &self.state))
        else {
            return Vec::new();
        };
        payments.iter().filter(|payment| foreign.is_repeated_by(payment)).collect()
    }
}

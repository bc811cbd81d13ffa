//! The acceptor's rule for the proposals of an account's devices.

use std::{iter, sync::Arc, time::Duration};

use quorumpay_protocol::{
    AccountState, Address, Amount, Slot, Transfer,
    compact::AccountIndex,
    proposal::{
        PauseRequest, Proposal, ProposalHeader, ProposedTransfer, SignedProposal, get_device_number,
    },
};

use crate::{
    Ledger, format::LogEntry, local::proposals::AcceptorEntry, replicated::ResolvedTransfer,
};

impl Ledger {
    /// Returns whether an order of the issuer forbids the payment that `proposal` proposes. Any device would
    /// complete a stored one after the unfreeze.
    pub fn is_frozen_proposal(&self, proposal: &Proposal, header: &ProposalHeader) -> bool {
        let orders = self.local.network_entries.get_orders();
        proposal.transfer.as_ref().is_some_and(|transfer| !transfer.is_cancellation())
            && orders.refuses_vote(&proposal.slot.sender, header.transfer_id.as_ref())
    }

    /// Grants `proposal`, whose `header` the caller has verified, unless a higher ballot is promised.
    /// Returns the slot's entry, or `None` if the slot is not the sender's next, the balance does not
    /// cover the proposal, a vote would refuse it for an order or the opening fee, or the table is full.
    pub fn record_proposal(
        &mut self,
        proposal: Proposal,
        header: ProposalHeader,
        now: Duration,
    ) -> Option<Arc<AcceptorEntry>> {
        if self.is_frozen_proposal(&proposal, &header) {
            return None;
        }
        let Proposal { slot, transfer, terms, openings, .. } = proposal;
        let table = self.accounts.get_table();
        let account = table.find_many(&[slot.sender])[0]?;
        let state = table[account].get_state();
        let required = transfer.as_ref().map_or(Amount::ZERO, |transfer| transfer.get_total());
        // An empty account can close a slot, but an address that has never had a credit stores nothing.
        if state == AccountState::default()
            || state.next_sequence < slot.sequence
            || state.balance < required
        {
            return None;
        }
        if terms.pause_ms > 0 {
            let request = PauseRequest { sequence: slot.sequence, header };
            self.local.pause_requests.insert_request(account, request, now);
        }
        if state.next_sequence > slot.sequence {
            return None;
        }
        // Within one ballot, the proposal with a transfer follows the one without.
        let get_rank = |header: &ProposalHeader| (header.ballot, header.transfer_id.is_some());
        let entry = self.local.proposals.get_entry(account, &header);
        if entry.is_none_or(|entry| get_rank(&entry.promised) < get_rank(&header)) {
            let is_checked =
                !terms.skips_fee_check && entry.is_none_or(|entry| entry.transfer != transfer);
            let mut checked = transfer
                .iter()
                .filter(|_| is_checked)
                .map(|each| &***each)
                .chain(openings.as_deref());
            if checked.any(|each| self.lacks_fee(each, now))
                || !self.store_proposal(account, header, transfer.clone())
            {
                return None;
            }
            if let Some(device) = transfer.as_ref().and_then(|each| get_device_number(each)) {
                self.local.pause_requests.expire_request(account, device);
            }
        }
        self.local.proposals.get_entry(account, &header).cloned()
    }

    /// Returns whether any slot has a proposal.
    pub fn has_proposals(&self) -> bool {
        self.local.proposals.find_account(AccountIndex(0)).is_some()
    }

    /// Iterates over the accounts from `start` with the proposals that reproduce their acceptor states.
    pub fn iter_proposals(
        &self,
        start: AccountIndex,
    ) -> impl Iterator<Item = (AccountIndex, Vec<SignedProposal>)> {
        let (table, proposals) = (self.accounts.get_table(), &self.local.proposals);
        let find_next =
            |account: &AccountIndex| proposals.find_account(AccountIndex(account.0 + 1));
        iter::successors(proposals.find_account(start), find_next).map(move |account| {
            let sequence = table[account].get_next_sequence();
            let slot = Slot { sender: *table.get_address(account), sequence };
            let headers = proposals.iter_account_entries(account).flat_map(|entry| {
                let promise =
                    entry.promised.transfer_id.is_none().then_some((entry.promised, None));
                entry
                    .accepted
                    .map(|header| (header, entry.transfer.clone()))
                    .into_iter()
                    .chain(promise)
            });
            let signed =
                headers.map(|(ProposalHeader { ballot, terms, signature, .. }, transfer)| {
                    let proposal = Proposal { slot, ballot, transfer, terms, openings: None };
                    SignedProposal { proposal, signature }
                });
            (account, signed.collect())
        })
    }

    /// Returns whether `proposal` is for an open slot, and would raise its promised or its accepted ballot.
    pub fn is_new_proposal(&self, proposal: &Proposal) -> bool {
        self.get_locks().find_open_account(&proposal.slot).is_some_and(|account| {
            let mut entries = self.local.proposals.iter_account_entries(account);
            let entry =
                entries.find(|each| each.promised.terms.is_decision == proposal.terms.is_decision);
            let stored = entry.and_then(|entry| match proposal.transfer {
                Some(_) => entry.accepted,
                None => Some(entry.promised),
            });
            stored.is_none_or(|header| header.ballot < proposal.ballot)
        })
    }

    /// Stores a verified proposal of a recovery's report, if the table has room. This validator may have granted
    /// it and forgotten that, so no later promise, order or fee excludes it.
    pub fn adopt_proposal(&mut self, signed: SignedProposal) {
        let account = self.get_locks().find_open_account(&signed.proposal.slot);
        let Some(account) = account.filter(|_| self.is_new_proposal(&signed.proposal)) else {
            return;
        };
        let header = signed.compute_header(self.network.get_id());
        self.store_proposal(account, header, signed.proposal.transfer);
    }

    /// Returns false if the table has no room.
    fn store_proposal(
        &mut self,
        account: AccountIndex,
        header: ProposalHeader,
        transfer: Option<Arc<ProposedTransfer>>,
    ) -> bool {
        let (proposals, supply) =
            (&mut self.local.proposals, self.network.get_file().genesis.supply);
        let balance = self.accounts.get_table()[account].get_state().balance;
        let byte_count = proposals.count_entry_bytes(account, &header, transfer.as_deref());
        let has_capacity = proposals.has_capacity(account, &header, byte_count, balance, supply);
        if has_capacity {
            proposals.grant_proposal(account, header, transfer.clone());
            self.local.log.append_entry(&LogEntry::Proposal { account, header, transfer });
        }
        has_capacity
    }

    pub fn list_pause_requests(&self, address: &Address, now: Duration) -> Vec<PauseRequest> {
        let account = self.accounts.get_table().find(address);
        account.map_or_else(Vec::new, |each| self.local.pause_requests.list_requests(each, now))
    }

    /// Checks a copy of the allowance, so that no vote depends on a proposal.
    fn lacks_fee(&self, transfer: &Transfer, now: Duration) -> bool {
        let (table, mut allowance) = (self.accounts.get_table(), self.local.opening_allowance);
        let addresses = Vec::from_iter(transfer.iter_recipients().copied());
        let recipients = &table.find_many(&addresses);
        let resolved = ResolvedTransfer { transfer, sender: None, recipients };
        !allowance.admit_transfer(now, self.network.get_opening_fee(), table, &resolved)
    }
}

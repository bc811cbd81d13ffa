//! The acceptor's rule for the proposals of an account's devices.

use std::sync::Arc;

use quorumpay_protocol::{
    Amount,
    proposal::{Proposal, ProposalHeader},
};

use crate::{Ledger, format::LogEntry, local::proposals::AcceptorEntry};

impl Ledger {
    /// Grants `proposal`, whose `header` the caller has verified, unless a higher ballot is promised.
    /// Returns the slot's entry, or `None` if the slot is not the sender's next, the balance does not
    /// cover the proposal, or the table is full.
    pub fn record_proposal(
        &mut self,
        Proposal { slot, transfer, .. }: Proposal,
        header: ProposalHeader,
    ) -> Option<Arc<AcceptorEntry>> {
        let (table, proposals) = (self.accounts.get_table(), &mut self.local.proposals);
        let account = table.find_many(&[slot.sender])[0]?;
        let state = table[account].get_state();
        let required = transfer.as_ref().map_or(Amount(1), |transfer| transfer.get_total());
        if state.next_sequence != slot.sequence || state.balance < required {
            return None;
        }
        // Within one ballot, the proposal with a transfer follows the one without.
        let get_rank = |header: &ProposalHeader| (header.ballot, header.transfer_id.is_some());
        let entry = proposals.get_entry(account);
        if entry.is_none_or(|entry| get_rank(&entry.state.promised) < get_rank(&header)) {
            let supply = self.network.get_file().genesis.supply;
            if !proposals.has_capacity(account, transfer.as_deref(), state.balance, supply) {
                return None;
            }
            proposals.grant_proposal(account, header, transfer.clone());
            self.local.log.append_entry(&LogEntry::Proposal { account, header, transfer });
        }
        proposals.get_entry(account).cloned()
    }
}

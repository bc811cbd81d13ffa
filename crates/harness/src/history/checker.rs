//! Tests a history against each invariant that clients can observe.
//!
//! It verifies every signature again, and replays the certified transfers on its own ledger.

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use quorumpay_protocol::{Address, BatchTree, Network, Sequence, Slot, Transfer, TransferId};
use rayon::prelude::*;

use super::{Check, Entry, Event, Verdict, reads::check_reads, slots::SlotTable};
use crate::generator::Acceptances;

struct SentTransfer {
    slot: Slot,
    time_us: u64,
    is_honest: bool,
}

/// The indexes that the checks share.
struct Checker<'a> {
    entries: &'a [Entry],
    network: Network,
    /// `(balance, next_sequence)` before the run.
    accounts: HashMap<Address, (u64, Sequence)>,
    /// The transfers with valid signatures, each with its first attempt.
    sent: HashMap<TransferId, SentTransfer>,
    certified: HashMap<TransferId, &'a Transfer>,
    verdict: Verdict,
}

/// Checks the entries of all shards of one run. Fails if the history itself is incomplete.
pub fn check_history(entries: &[Entry]) -> Result<Verdict> {
    let (network, shard_count) = find_start(entries)?;
    for entry in entries {
        if let Event::KeyChanges(changes) = &entry.event {
            for change in changes {
                let result = network.get_committee().add_key_change(change);
                result.context("the history has an invalid key change")?;
            }
        }
    }
    let accounts = entries.iter().filter_map(|entry| match entry.event {
        Event::Account { address, balance, next_sequence } => {
            Some((address, (balance, next_sequence)))
        }
        _ => None,
    });
    let mut checker = Checker {
        accounts: accounts.collect(),
        sent: index_sent_transfers(entries, &network),
        entries,
        network,
        certified: HashMap::default(),
        verdict: Verdict::default(),
    };
    checker.check_certificates();
    checker.check_signatures_and_completion();
    checker.check_debits();
    checker.check_final_states();
    // The clocks of separate machines give no order, so there every transfer counts from the start.
    let certified = checker.certified.iter().map(|(id, transfer)| {
        let sent = checker.sent.get(id).filter(|_| shard_count == 1);
        (sent.map_or(0, |sent| sent.time_us), *transfer)
    });
    check_reads(entries, &checker.accounts, certified, &mut checker.verdict);
    Ok(checker.verdict)
}

/// Returns the network and the number of shards, if each shard is present once.
fn find_start(entries: &[Entry]) -> Result<(Network, u32)> {
    let mut starts = Vec::from_iter(entries.iter().filter_map(|entry| match &entry.event {
        Event::Start { network_file, shard_index, shard_count } => {
            Some((*shard_index, *shard_count, network_file))
        }
        _ => None,
    }));
    starts.sort_unstable();
    let &(_, shard_count, network_file) = starts.first().context("the history has no start")?;
    let indexes = Vec::from_iter(starts.iter().map(|start| start.0));
    ensure!(
        indexes.iter().copied().eq(0..shard_count),
        "the run had {shard_count} shards, and the history has those at {indexes:?}"
    );
    Ok((Network::from_toml(network_file)?, shard_count))
}

fn index_sent_transfers(entries: &[Entry], network: &Network) -> HashMap<TransferId, SentTransfer> {
    let valid = entries.par_iter().filter_map(|&Entry { time_us, ref event }| {
        let &Event::Sent { ref signed, is_honest } = event else { return None };
        let slot = *signed.transfer.get_slot();
        Some((signed.verify(network.get_id())?, SentTransfer { slot, time_us, is_honest }))
    });
    let mut sent = HashMap::default();
    // A replay follows its original in the same thread's entries.
    for (id, transfer) in valid.collect::<Vec<_>>() {
        sent.entry(id).or_insert(transfer);
    }
    sent
}

impl Checker<'_> {
    fn check_certificates(&mut self) {
        let (network, committee) = (&self.network, self.network.get_committee());
        let collections = self.entries.par_iter().filter_map(|entry| {
            let Event::Votes { id, votes } = &entry.event else { return None };
            let batch_id = BatchTree::build(&[*id]).get_batch_id();
            let mut acceptances = Acceptances::default();
            let valid = votes.iter().filter(|vote| vote.verify(committee, &batch_id));
            valid.for_each(|vote| acceptances.add_vote(vote.clone()));
            Some((self.sent.get(id)?.slot, *id, acceptances))
        });
        let collections: Vec<_> = collections.collect();
        let mut slots = SlotTable::new(self.entries, collections.iter().map(|each| each.0));
        for (slot, id, acceptances) in collections {
            slots.add_acceptances(slot, id, acceptances.get_votes().iter(), &mut self.verdict);
            if acceptances.find_quorum(committee.get_quorum()).is_some() {
                slots.add_certificate(slot, id, &mut self.verdict);
            }
        }
        let records = self.entries.par_iter().filter_map(|entry| {
            let Event::Certified(record) = &entry.event else { return None };
            Some((record, record.clone().verify(network).map(|hashed| hashed.ids)))
        });
        for (record, ids) in records.collect::<Vec<_>>() {
            let describe = || format!("a client accepted a record that does not verify: {ids:?}");
            self.verdict.record_check(Check::ValidCertificates, ids.is_ok(), describe);
            let leaves = record.indexes.iter().zip(&record.transfers);
            for (id, (index, transfer)) in ids.into_iter().flatten().zip(leaves) {
                let accepting =
                    record.votes.iter().filter(|vote| !vote.body.refused.contains(index));
                slots.add_acceptances(*transfer.get_slot(), id, accepting, &mut self.verdict);
                slots.add_certificate(*transfer.get_slot(), id, &mut self.verdict);
                self.certified.insert(id, transfer);
            }
        }
    }

    fn check_signatures_and_completion(&mut self) {
        for (id, _) in self.certified.iter().filter(|(_, transfer)| !transfer.is_cancellation()) {
            let describe = || format!("transfer {id} is certified without its sender's signature");
            self.verdict.record_check(Check::OwnerSignatures, self.sent.contains_key(id), describe);
        }
        for (id, sent) in self.sent.iter().filter(|(_, sent)| sent.is_honest) {
            let get_cancellation_id =
                || Transfer::new_cancellation(sent.slot).compute_id(self.network.get_id());
            let describe = || format!("honest transfer {id} has no certificate");
            self.verdict.record_check(
                Check::HonestCompletion,
                self.certified.contains_key(id)
                    || self.certified.contains_key(&get_cancellation_id()),
                describe,
            );
        }
    }

    /// Applies each transfer as soon as it is next and funded. Applying one never disables another,
    /// so if any order applies them all, this one does.
    fn check_debits(&mut self) {
        let mut accounts = self.accounts.clone();
        let mut open: HashMap<Slot, &Transfer> =
            self.certified.values().map(|transfer| (*transfer.get_slot(), *transfer)).collect();
        let mut candidates = Vec::from_iter(open.keys().map(|slot| slot.sender));
        while let Some(sender) = candidates.pop() {
            let Some((balance, sequence)) = accounts.get_mut(&sender) else { continue };
            let slot = Slot { sender, sequence: *sequence };
            let Some(&transfer) = open.get(&slot).filter(|each| each.get_total().0 <= *balance)
            else {
                continue;
            };
            open.remove(&slot);
            (*balance, *sequence) =
                (*balance - transfer.get_total().0, Sequence(sequence.0.saturating_add(1)));
            candidates.push(sender);
            for output in transfer.get_outputs() {
                let (balance, _) = accounts.entry(output.recipient).or_default();
                *balance = balance.saturating_add(output.amount.0);
                candidates.push(output.recipient);
            }
        }
        for slot in self.certified.values().map(|transfer| transfer.get_slot()) {
            let describe = || format!("{slot:?} is certified, but follows a gap or is not funded");
            self.verdict.record_check(Check::FundedDebits, !open.contains_key(slot), describe);
        }
    }

    fn check_final_states(&mut self) {
        let mut expected = self.entries.iter().find_map(|entry| match &entry.event {
            Event::Baseline(summary) => Some(summary.clone()),
            _ => None,
        });
        if let Some(expected) = &mut expected {
            self.certified.values().for_each(|transfer| expected.apply_transfer(transfer));
        }
        for entry in self.entries {
            if let Event::FinalState { validator, summary } = &entry.event {
                let describe = || {
                    format!("validator {validator} did not apply exactly the certified transfers")
                };
                self.verdict.record_check(
                    Check::EqualFinalStates,
                    Some(summary) == expected.as_ref(),
                    describe,
                );
            }
        }
    }
}

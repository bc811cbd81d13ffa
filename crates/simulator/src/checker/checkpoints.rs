//! The signing rules of checkpoints, and the order of the certified ones.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use foldhash::{HashMap, HashSet};
use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    AccountState, Address, Amount, CheckpointRank, Incarnation, Sequence, StateRoot, Transfer,
    ValidatorIndex,
    checkpoint::{CHUNK_ROWS, Checkpoint, CheckpointVote, ChunkTree, EncodedRows, Row},
};

use super::{Checked, require};
use crate::{
    Counter, Coverage,
    scenario::{DORMANT_BALANCE, Scenario},
};

/// Each account's next sequence, in the order of the scenario.
type Cut = Vec<Sequence>;

fn includes_cut(cut: &Cut, other: &Cut) -> bool {
    cut.iter().zip(other).all(|(sequence, other)| sequence >= other)
}

pub struct CheckpointChecker {
    addresses: Vec<Address>,
    genesis_balances: Vec<u64>,
    dormant_addresses: Vec<Address>,
    certified_transfers: Vec<Transfer>,
    checked_files: HashSet<Vec<u8>>,
    /// The cuts of the rows that validators have written.
    cuts: HashMap<StateRoot, Cut>,
    /// What the next signature of a validator must include, from each incarnation on. Only a recovery lowers that.
    lower_bounds: BTreeMap<(ValidatorIndex, Incarnation), Cut>,
    /// The recoveries since each validator's last signature.
    unsigned_recoveries: BTreeSet<(ValidatorIndex, Incarnation)>,
    checked_signatures: HashSet<[u8; 64]>,
    /// By transfer count.
    certified_roots: BTreeMap<u64, StateRoot>,
}

impl CheckpointChecker {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            addresses: scenario.addresses.clone(),
            genesis_balances: scenario.balances.clone(),
            dormant_addresses: scenario.dormant_addresses.clone(),
            certified_transfers: Vec::new(),
            checked_files: HashSet::default(),
            cuts: HashMap::default(),
            lower_bounds: BTreeMap::new(),
            unsigned_recoveries: BTreeSet::new(),
            checked_signatures: HashSet::default(),
            certified_roots: BTreeMap::new(),
        }
    }

    pub fn record_transfer(&mut self, transfer: &Transfer) {
        if !self.certified_transfers.contains(transfer) {
            self.certified_transfers.push(transfer.clone());
        }
    }

    pub fn record_recovery(&mut self, validator: ValidatorIndex, ledger: &Ledger) {
        let incarnation = ledger.get_incarnations().get_incarnation(validator);
        self.lower_bounds.insert((validator, incarnation), self.read_cut(ledger));
        self.unsigned_recoveries.insert((validator, incarnation));
    }

    /// Forgets a recovery that has ended only in memory: the watermark still names the earlier log of
    /// `ledger`, which has returned and resumes in that recovery's incarnation.
    pub fn record_returned_log(&mut self, validator: ValidatorIndex, ledger: &Ledger) {
        let logged = ledger.get_incarnations().get_incarnation(validator);
        self.lower_bounds.retain(|key @ (signer, incarnation), _| {
            *signer != validator
                || *incarnation <= logged
                || !self.unsigned_recoveries.contains(key)
        });
    }

    /// Checks a file without a certificate, which consists of its chunks, once it has all in order.
    pub fn check_unfinished_file(&mut self, bytes: Vec<u8>) -> Checked {
        if self.checked_files.contains(&bytes) {
            return Ok(());
        }
        let mut rest = &bytes[..];
        let rows = Vec::from_iter(std::iter::from_fn(|| Row::deserialize(&mut rest).ok()));
        let is_complete =
            rows.len() > self.dormant_addresses.len() && EncodedRows::new(&rows).0 == bytes;
        self.checked_files.insert(bytes);
        if !is_complete || !rows.is_sorted_by_key(|row| row.address) {
            return Ok(());
        }
        let roots = (rows.chunks(CHUNK_ROWS))
            .map(|rows| EncodedRows::new(rows).compute_root().expect("the chunk is well-formed"));
        self.check_rows(ChunkTree::build(roots).expect("there is a row").get_root(), &rows)
    }

    /// Returns `accounts` after the transfers that the certified `checkpoint` has beyond them.
    pub fn compute_installed_accounts(
        &self,
        checkpoint: CheckpointRank,
        accounts: &[AccountState],
        coverage: &mut Coverage,
    ) -> Checked<Vec<AccountState>> {
        let root = self.certified_roots.get(&checkpoint.0);
        require!(
            root.is_some(),
            Checkpoints,
            "the installed checkpoint {checkpoint} is not certified"
        );
        let cut = &self.cuts[&self.certified_roots[&checkpoint.0]];
        let own_cut: Cut = accounts.iter().map(|account| account.next_sequence).collect();
        coverage.increment(Counter::InstalledCheckpoints);
        coverage.add(Counter::InstallationsBehindLedger, (!includes_cut(cut, &own_cut)).into());
        coverage.add(Counter::MultiChunkInstallations, (!self.dormant_addresses.is_empty()).into());
        let union = cut.iter().zip(own_cut).map(|(sequence, own)| own.max(*sequence));
        let sequences: HashMap<_, _> = self.addresses.iter().zip(union).collect();
        let states = self.compute_states(|address| sequences[address]);
        Ok(self.addresses.iter().map(|address| states[address]).collect())
    }

    /// Returns the scenario's accounts after the certified transfers below `get_sequence` of their sender.
    fn compute_states(
        &self,
        get_sequence: impl Fn(&Address) -> Sequence,
    ) -> BTreeMap<Address, AccountState> {
        let build_state =
            |units: &u64| AccountState { balance: Amount(*units), ..Default::default() };
        let mut states: BTreeMap<_, _> = self
            .addresses
            .iter()
            .copied()
            .zip(self.genesis_balances.iter().map(build_state))
            .collect();
        for transfer in &self.certified_transfers {
            let slot = transfer.get_slot();
            if slot.sequence < get_sequence(&slot.sender) {
                let sender = states.entry(slot.sender).or_default();
                sender.balance.0 = sender.balance.0.wrapping_sub(transfer.get_total().0);
                sender.next_sequence += 1;
                for output in transfer.get_outputs() {
                    let recipient = states.entry(output.recipient).or_default();
                    recipient.balance.0 = recipient.balance.0.wrapping_add(output.amount.0);
                    recipient.credit_count += 1;
                }
            }
        }
        states
    }

    /// Checks that `rows` are the result of exactly the certified transfers below their sequences.
    fn check_rows(&mut self, root: StateRoot, rows: &[Row]) -> Checked {
        let sequences: HashMap<_, _> =
            rows.iter().map(|row| (row.address, row.state.next_sequence)).collect();
        let get_sequence = |address: &Address| sequences.get(address).copied().unwrap_or_default();
        let mut states = self.compute_states(get_sequence);
        let dormant = AccountState { balance: Amount(DORMANT_BALANCE), ..Default::default() };
        states.extend(self.dormant_addresses.iter().map(|address| (*address, dormant)));
        states.retain(|_, state| *state != AccountState::default());
        let is_funded = states.values().all(|state| state.balance.0.cast_signed() >= 0);
        let expected =
            Vec::from_iter(states.into_iter().map(|(address, state)| Row { address, state }));
        require!(
            is_funded && rows == expected,
            Checkpoints,
            "the rows are {rows:?}, expected {expected:?}"
        );
        self.cuts.insert(root, self.addresses.iter().map(get_sequence).collect());
        Ok(())
    }

    /// Checks a signature as it leaves the honest validator with `ledger`.
    pub fn check_vote(
        &mut self,
        vote: &CheckpointVote,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Checked {
        let CheckpointVote { checkpoint, signature, .. } = vote;
        if !self.checked_signatures.insert(signature.signature) {
            return Ok(());
        }
        let (signer, applied) = (signature.signer, self.read_cut(ledger));
        require!(
            self.cuts.contains_key(&checkpoint.root),
            Checkpoints,
            "validator {signer} signed {checkpoint:?} without its rows"
        );
        let (cut, incarnation) =
            (&self.cuts[&checkpoint.root], signature.body.0.get_incarnation(signer));
        self.unsigned_recoveries.retain(|(validator, _)| *validator != signer);
        let mut bounds = self.lower_bounds.range((signer, Incarnation(0))..=(signer, incarnation));
        let lower_bound = bounds.next_back().map(|(_, cut)| cut.clone()).unwrap_or_default();
        self.lower_bounds.insert((signer, incarnation), cut.clone());
        require!(
            includes_cut(&applied, cut)
                && includes_cut(cut, &lower_bound)
                && checkpoint.transfer_count == cut.iter().map(|sequence| sequence.0).sum::<u64>(),
            Checkpoints,
            "validator {signer} signed {checkpoint:?} for {cut:?}, expected a cut from {lower_bound:?} to {applied:?}"
        );
        coverage.add(Counter::CheckpointsBehindLedger, (*cut != applied).into());
        coverage.add(Counter::CheckpointsAfterRecovery, (incarnation > Incarnation(0)).into());
        Ok(())
    }

    /// Checks a checkpoint whose certificate the real code accepts.
    pub fn check_certified(&mut self, checkpoint: &Checkpoint, coverage: &mut Coverage) -> Checked {
        if self.certified_roots.get(&checkpoint.transfer_count) == Some(&checkpoint.root) {
            return Ok(());
        }
        require!(
            self.cuts.contains_key(&checkpoint.root),
            Checkpoints,
            "no validator computed {checkpoint:?}"
        );
        let cut = &self.cuts[&checkpoint.root];
        for other in self.certified_roots.values().map(|root| &self.cuts[root]) {
            require!(
                includes_cut(cut, other) || includes_cut(other, cut),
                Checkpoints,
                "{cut:?} and {other:?} are both certified"
            );
        }
        self.certified_roots.insert(checkpoint.transfer_count, checkpoint.root);
        coverage.increment(Counter::CertifiedCheckpoints);
        Ok(())
    }

    pub fn get_certified_transfer_count(&self) -> u64 {
        self.certified_roots.last_key_value().map_or(0, |(count, _)| *count)
    }

    fn read_cut(&self, ledger: &Ledger) -> Cut {
        ledger
            .get_accounts()
            .read_states(&self.addresses)
            .iter()
            .map(|state| state.next_sequence)
            .collect()
    }
}

use std::{sync::Arc, time::Duration};

use quorumpay_ledger::{HashedBatch, Ledger, RecordSource};
use quorumpay_protocol::{
    AccountState, Amount, Batch, HashedRecord, SignedTransfer,
    message::{ApplyResult, RefusalReason},
    testing::TestNetwork,
};
use rand::Rng;

pub fn create_ledger(network: &TestNetwork) -> Ledger {
    Ledger::from_genesis(network.network.clone(), &network.genesis[..]).unwrap()
}

pub fn hash_batch(ledger: &Ledger, transfers: &[SignedTransfer]) -> Arc<HashedBatch> {
    HashedBatch::new(
        Arc::new(Batch { transfers: transfers.to_vec() }),
        ledger.get_network().get_id(),
    )
}

/// Votes at time zero, and returns the refusal of each transfer.
pub fn vote_on(ledger: &mut Ledger, transfers: &[SignedTransfer]) -> Vec<Option<RefusalReason>> {
    let hashed_batch = hash_batch(ledger, transfers);
    let precheck = ledger.precheck_batch(&hashed_batch.batch);
    let (refused, reasons) = ledger.lock_batch(&hashed_batch, &precheck, Duration::ZERO);
    let mut reasons = reasons.into_iter();
    (0..transfers.len())
        .map(|index| refused.contains(index).then(|| reasons.next().unwrap()))
        .collect()
}

pub fn certify_batch(network: &TestNetwork, transfers: &[SignedTransfer]) -> HashedRecord {
    network.certify_batch(transfers).compute_hashes(network.network.get_id()).unwrap()
}

pub fn apply_batch(
    network: &TestNetwork,
    ledger: &mut Ledger,
    transfers: &[SignedTransfer],
) -> ApplyResult {
    ledger.apply_record(&certify_batch(network, transfers), RecordSource::Live)
}

pub fn read_states(ledger: &Ledger, account_count: usize) -> Vec<AccountState> {
    ledger
        .get_accounts()
        .read_states(&(0..account_count).map(TestNetwork::derive_address).collect::<Vec<_>>())
}

/// An independent model of the accounts, which generates transfers that are valid in order.
pub struct Model {
    pub states: Vec<AccountState>,
}

impl Model {
    pub fn new(balances: &[u64], account_count: usize) -> Self {
        let mut states = vec![AccountState::default(); account_count];
        states.iter_mut().zip(balances).for_each(|(state, units)| state.balance = Amount(*units));
        Self { states }
    }

    /// Spends most of a balance, so that transfers depend on earlier credits.
    pub fn generate_transfer(
        &mut self,
        network: &TestNetwork,
        rng: &mut impl Rng,
    ) -> SignedTransfer {
        let mut draws = std::iter::repeat_with(|| rng.random_range(0..self.states.len()));
        let sender = draws.find(|account| self.states[*account].balance.0 > 0).unwrap();
        let mut outputs = Vec::new();
        while outputs.len() < 3 && self.states[sender].balance.0 > 0 {
            let units = rng.random_range(1..=self.states[sender].balance.0);
            self.states[sender].balance.0 -= units;
            outputs.push((rng.random_range(0..self.states.len()), units));
        }
        for (recipient, units) in &outputs {
            self.states[*recipient].balance.0 += units;
            self.states[*recipient].credit_count += 1;
        }
        self.states[sender].next_sequence += 1;
        network.sign_transfer(sender, self.states[sender].next_sequence.0 - 1, &outputs)
    }
}

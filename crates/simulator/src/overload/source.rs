//! The clients: real routers, each with one kind of traffic.

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use quorumpay_client::{ClientConfig, Completion, GatewayRouter, Operation, Outcome, Reply, Route};
use quorumpay_protocol::{
    Address, Amount, Memo, Network, Output, Sequence, Signature, SignedTransfer, Slot,
    testing::TestNetwork,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{
    Scenario,
    scenario::{READ_RATIO, START_TIME},
};

pub const INITIAL_BALANCE: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Payment,
    Read,
    Replay,
    Overdraft,
    SequenceGap,
    Equivocation,
}

/// The kinds of mixed traffic, with their rates per payment of the capacity.
const MIXED_KINDS: [(Kind, f64); 5] = [
    (Kind::Read, READ_RATIO),
    (Kind::Replay, 0.1),
    (Kind::Overdraft, 0.03),
    (Kind::SequenceGap, 0.05),
    (Kind::Equivocation, 0.01),
];

pub struct Source {
    pub router: GatewayRouter,
    kind: Kind,
    rate_ratio: f64,
    /// The fraction of an arrival that is due.
    due_count: f64,
}

pub struct Payment {
    pub arrival_time: Duration,
    pub final_time: Option<Duration>,
    transfer: SignedTransfer,
}

pub struct Sources {
    network: Arc<Network>,
    pub sources: Vec<Source>,
    /// By tag.
    pub payments: Vec<Payment>,
    final_tags: Vec<usize>,
    /// Never iterated.
    pub replayed: HashSet<Signature>,
    /// Each account pays once.
    used_account_count: usize,
}

impl Sources {
    pub fn new(scenario: &Scenario, network: &Arc<Network>, random: &mut ChaCha8Rng) -> Self {
        let mixed = MIXED_KINDS.into_iter().filter(|_| scenario.has_mixed_traffic);
        let kinds = scenario.client_shares.iter().map(|share| (Kind::Payment, *share)).chain(mixed);
        let sources = kinds.enumerate().map(|(index, (kind, rate_ratio))| {
            let home_gateway = scenario.has_home_gateways.then_some(index);
            let config = ClientConfig { home_gateway, ..ClientConfig::new(Route::Gateways) };
            let router = GatewayRouter::new(network.clone(), &config, random.random());
            Source { router, kind, rate_ratio, due_count: 0.0 }
        });
        Self {
            sources: sources.collect(),
            network: network.clone(),
            payments: Vec::new(),
            final_tags: Vec::new(),
            replayed: HashSet::default(),
            used_account_count: 0,
        }
    }

    /// Submits the arrivals of `interval` to the router of the source at `index`. Returns those of a
    /// dishonest source instead, which sends each once and ignores the reply. Returns `None` without an arrival.
    pub fn submit_arrivals(
        &mut self,
        scenario: &Scenario,
        index: usize,
        now: Duration,
        interval: Duration,
        random: &mut ChaCha8Rng,
    ) -> Option<Vec<(u64, Operation)>> {
        let source = &mut self.sources[index];
        let kind = source.kind;
        let rate =
            if kind == Kind::Payment { scenario.get_rate(now) } else { scenario.get_capacity() };
        source.due_count +=
            rate * source.rate_ratio * interval.as_secs_f64() * random.random_range(0.0..2.0);
        let count = source.due_count as usize;
        source.due_count = source.due_count.fract();
        if count == 0 {
            return None;
        }
        let operations =
            (0..count).flat_map(|_| self.create_operations(kind, now, random)).collect();
        if !matches!(kind, Kind::Payment | Kind::Read) {
            return Some(operations);
        }
        self.sources[index].router.submit_operations(START_TIME + now, operations);
        Some(Vec::new())
    }

    /// Records the final payments, and resubmits the others as a wallet does. Returns whether it did.
    pub fn handle_completions(
        &mut self,
        index: usize,
        now: Duration,
        completions: Vec<Completion>,
    ) -> bool {
        let (source, mut resubmissions) = (&mut self.sources[index], Vec::new());
        for Completion { tag, reply } in
            completions.into_iter().filter(|_| source.kind == Kind::Payment)
        {
            let payment = &mut self.payments[tag as usize];
            match reply {
                Reply::Outcome(Outcome::Final(_)) => {
                    payment.final_time = Some(now);
                    self.final_tags.push(tag as usize);
                }
                Reply::Outcome(Outcome::Pending(_) | Outcome::Overloaded) => {
                    resubmissions.push((tag, build_submission(payment.transfer.clone())));
                }
                reply => panic!("an honest payment got {reply:?}"),
            }
        }
        let has_resubmissions = !resubmissions.is_empty();
        source.router.submit_operations(START_TIME + now, resubmissions);
        has_resubmissions
    }

    fn create_operations(
        &mut self,
        kind: Kind,
        now: Duration,
        random: &mut ChaCha8Rng,
    ) -> Vec<(u64, Operation)> {
        let tag = self.payments.len() as u64;
        self.used_account_count += usize::from(matches!(kind, Kind::Payment | Kind::Equivocation));
        let transfers = match kind {
            Kind::Read => {
                let read = Operation::Read {
                    address: Address(random.random()),
                    min_sequence: Sequence::ZERO,
                };
                return vec![(tag, read)];
            }
            Kind::Payment => {
                let transfer = self.sign_transfer(self.used_account_count, 0, 1);
                self.payments.push(Payment {
                    arrival_time: now,
                    final_time: None,
                    transfer: transfer.clone(),
                });
                vec![transfer]
            }
            Kind::Replay => {
                let age = random.random_range(0..self.final_tags.len().max(1));
                let transfer =
                    self.final_tags.get(age).map(|tag| self.payments[*tag].transfer.clone());
                self.replayed.extend(transfer.as_ref().map(|signed| signed.signature));
                Vec::from_iter(transfer)
            }
            Kind::Overdraft => {
                vec![self.sign_transfer(0, 0, random.random_range(2 * INITIAL_BALANCE..1 << 40))]
            }
            Kind::SequenceGap => vec![self.sign_transfer(0, random.random_range(2..1 << 40), 1)],
            Kind::Equivocation => {
                Vec::from([1, 2].map(|units| self.sign_transfer(self.used_account_count, 0, units)))
            }
        };
        transfers.into_iter().map(|transfer| (tag, build_submission(transfer))).collect()
    }

    fn sign_transfer(&self, account: usize, sequence: u64, units: u64) -> SignedTransfer {
        let key = TestNetwork::derive_account_key(account);
        let slot = Slot { sender: Address::from(&key), sequence: Sequence(sequence) };
        let output =
            Output { recipient: slot.sender, amount: Amount(units), memo: Memo::default() };
        TestNetwork::build_transfer(account, slot, vec![output]).sign(self.network.get_id(), &key)
    }
}

fn build_submission(transfer: SignedTransfer) -> Operation {
    Operation::Submit { transfer, notify_spendable: false }
}

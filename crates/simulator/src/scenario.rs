//! The parameters that a seed draws before the run starts.

use std::{ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Address, Amount, Memo, Network, Output, Sequence, SignedTransfer, SigningKey, Slot,
    ValidatorIndex, checkpoint::CHUNK_ROWS, limits::MAX_LIST_LENGTH, testing::TestNetwork,
};
use quorumpay_testkit::byzantine::ResponseMutator;
use quorumpay_validator::OpeningAllowance;
use rand::Rng;

use crate::{
    adversary::Behavior,
    environment::{Draw, Random},
};

/// Accounts of the wallets, of the senders that sign ahead, and of the attacks.
pub const WALLET_ACCOUNTS: Range<usize> = 0..3;
pub const SENDER_ACCOUNTS: Range<usize> = 3..27;
pub const ATTACK_ACCOUNTS: Range<usize> = 27..51;
/// Accounts from here on are absent from the genesis, so validators number them differently.
const GENESIS_ACCOUNT_COUNT: usize = ATTACK_ACCOUNTS.end;
pub const ACCOUNT_COUNT: usize = GENESIS_ACCOUNT_COUNT + 4;
/// The balance of a wallet or of an attacker. It covers all of their ordinary payments.
pub const LARGE_BALANCE: u64 = 1_000_000;
pub const DORMANT_BALANCE: u64 = 1;
/// More than the supply.
pub const OVERDRAFT_AMOUNT: u64 = LARGE_BALANCE * ACCOUNT_COUNT as u64;

pub struct Scenario {
    pub network: Arc<Network>,
    pub genesis: Vec<u8>,
    pub balances: Vec<u64>,
    pub validator_keys: Vec<SigningKey>,
    pub account_keys: Vec<SigningKey>,
    pub addresses: Vec<Address>,
    /// Further genesis accounts that never change, and give each checkpoint a second chunk.
    pub dormant_addresses: Vec<Address>,
    /// The f validators whose keys the adversary holds.
    pub compromised: Vec<usize>,
    /// The other validators.
    pub uncompromised: Vec<usize>,
    /// How each validator answers. Only a compromised one deviates, and it need not.
    pub behaviors: Vec<Behavior>,
    /// Whether one directed attack controls all faults.
    pub is_directed: bool,
    pub fault_period: Duration,
    pub gateway_count: usize,
    /// Whether validators prune as early as they can, and one is likely to need a checkpoint.
    pub has_long_outage: bool,
    pub checkpoint_interval: Duration,
    /// Each start of a validator draws its `archive_limit_bytes` from these.
    pub archive_limits: Vec<Option<u64>>,
    pub report_page_length: usize,
    /// Whether the validators' clocks agree, which only the liveness of checkpoints needs.
    pub has_synchronized_clocks: bool,
    pub has_key_changes: bool,
}

impl Scenario {
    pub fn draw(random: &mut Random) -> Self {
        let validator_count = match random.random_ratio(1, 100) {
            true => 40,
            false => random.draw_item(&[4, 4, 4, 5, 7, 7, 10]),
        };
        let draw_balance = |account| match SENDER_ACCOUNTS.contains(&account) {
            true => random.draw_item(&[0, 10, 100]),
            false => LARGE_BALANCE,
        };
        let mut balances: Vec<u64> = (0..GENESIS_ACCOUNT_COUNT).map(draw_balance).collect();
        let has_long_outage = random.random_ratio(1, 4);
        // A second chunk makes a run about five times as slow.
        let dormant_count = if has_long_outage && validator_count <= 5 && random.random_ratio(1, 3)
        {
            CHUNK_ROWS
        } else {
            0
        };
        let test = TestNetwork::new(
            validator_count,
            &[&balances[..], &vec![DORMANT_BALANCE; dormant_count]].concat(),
        );
        balances.resize(ACCOUNT_COUNT, 0);
        let mut account_keys: Vec<_> =
            (0..ACCOUNT_COUNT + dormant_count).map(TestNetwork::derive_account_key).collect();
        let dormant_keys =
            account_keys.drain(GENESIS_ACCOUNT_COUNT..GENESIS_ACCOUNT_COUNT + dormant_count);
        let dormant_addresses = dormant_keys.map(|key| Address::from(&key)).collect();

        let max_faulty = (validator_count - 1) / 3;
        let is_directed = max_faulty > 1 && random.random_ratio(1, 8);
        // The transfers of a directed attack pay no fee, and must be locked where its script puts them.
        let opening_fee = Amount(if is_directed { 0 } else { random.draw_item(&[0, 10]) });
        let fee_account = random.draw_item(&[WALLET_ACCOUNTS.start, ACCOUNT_COUNT - 1]);
        let TestNetwork { network, validator_keys, genesis } = test.with_opening_fee(
            opening_fee,
            fee_account + if fee_account < GENESIS_ACCOUNT_COUNT { 0 } else { dormant_count },
        );
        let mut compromised =
            random.draw_items(&Vec::from_iter(0..validator_count), validator_count);
        let uncompromised = compromised.split_off(max_faulty);
        let mut behaviors = vec![Behavior::Honest; validator_count];
        let choices = match is_directed {
            true => vec![Behavior::Colluding],
            false => random.draw_subset(&Behavior::ALL),
        };
        compromised.iter().for_each(|index| behaviors[*index] = random.draw_item(&choices));
        Self {
            network,
            genesis,
            balances,
            validator_keys,
            addresses: account_keys.iter().map(Address::from).collect(),
            account_keys,
            dormant_addresses,
            has_long_outage,
            compromised,
            uncompromised,
            behaviors,
            is_directed,
            fault_period: random.draw_ms(1000..if validator_count > 10 { 3000 } else { 6000 }),
            gateway_count: random.random_range(1..=3),
            checkpoint_interval: Duration::from_millis(if has_long_outage {
                500
            } else {
                random.draw_item(&[1000, 1000, 2000])
            }),
            // A limit of 1 gives each record its own segment, and deletes it as soon as that is allowed.
            archive_limits: match has_long_outage {
                true => vec![Some(1)],
                false => random.draw_subset(&[Some(1), Some(20_000), None]),
            },
            report_page_length: if is_directed {
                MAX_LIST_LENGTH
            } else {
                random.draw_item(&[1, 3, MAX_LIST_LENGTH])
            },
            has_synchronized_clocks: has_long_outage || random.random_ratio(3, 4),
            has_key_changes: !is_directed && fork_random(random).random_ratio(1, 4),
        }
    }

    pub fn get_validator_count(&self) -> usize {
        self.validator_keys.len()
    }

    pub fn list_validators(&self) -> Vec<usize> {
        (0..self.get_validator_count()).collect()
    }

    /// Returns f.
    pub fn get_max_faulty(&self) -> usize {
        self.compromised.len()
    }

    /// Returns q - f: the uncompromised validators that a certificate or a recovery needs.
    pub fn get_honest_quorum(&self) -> usize {
        self.uncompromised.len() - self.compromised.len()
    }

    /// Returns whether `validator` runs the real code alone, so that every invariant holds for it.
    pub fn is_honest(&self, validator: usize) -> bool {
        self.behaviors[validator] == Behavior::Honest
    }

    /// Only f + 1 validators have an allowance, so an unpaid opening completes only if the others are
    /// shown their votes.
    pub fn build_opening_allowance(&self, validator: usize) -> OpeningAllowance {
        let has_allowance = self.uncompromised[..=self.get_max_faulty()].contains(&validator);
        let burst_count = if has_allowance { ACCOUNT_COUNT - GENESIS_ACCOUNT_COUNT } else { 0 };
        OpeningAllowance::new(burst_count as u32, Duration::from_millis(300))
    }

    pub fn build_output(&self, recipient: usize, amount: u64, memo: &str) -> Output {
        let memo = Memo::new(memo.as_bytes()).expect("the simulation's memos are short");
        Output { recipient: self.addresses[recipient], amount: Amount(amount), memo }
    }

    pub fn sign_transfer(
        &self,
        sender: usize,
        sequence: u64,
        outputs: Vec<Output>,
    ) -> SignedTransfer {
        let slot = Slot { sender: self.addresses[sender], sequence: Sequence(sequence) };
        TestNetwork::build_transfer(sender, slot, outputs)
            .sign(self.network.get_id(), &self.account_keys[sender])
    }

    /// Returns a mutator with the key of a compromised validator.
    pub fn create_mutator(&self, validator: usize) -> ResponseMutator {
        assert!(self.compromised.contains(&validator), "validator {validator} is not compromised");
        let (index, key) = (to_validator_index(validator), self.validator_keys[validator].clone());
        ResponseMutator { network: self.network.clone(), index, key }
    }
}

/// Returns another stream of the seed, so that runs without key changes stay as they were.
pub fn fork_random(random: &Random) -> Random {
    let mut fork = random.clone();
    fork.set_stream(1);
    fork
}

pub fn to_validator_index(validator: usize) -> ValidatorIndex {
    ValidatorIndex(validator as u8)
}

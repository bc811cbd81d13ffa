//! The recipients, amounts and memos of generated transfers.

use std::hint::black_box;

use quorumpay_protocol::{
    Address, Amount, Memo, Output, Outputs, Slot, Transfer, limits::MAX_MEMO_BYTES,
};
use rand::Rng;

use super::schedule::{AccountSampler, Random};
use crate::{
    accounts::Accounts,
    workload::{Recipients, Traffic},
};

/// Recipients that are drawn together: about those of one round, which stay in the cache until their use.
const BLOCK_LENGTH: usize = 32;

/// Builds a transfer of the kind that the wallet signs.
pub fn build_transfer(slot: Slot, outputs: Outputs, random: &mut Random) -> Transfer {
    Transfer::new_randomized(slot, outputs, random.random())
        .expect("the workload's amounts are validated")
}

/// Draws the outputs of one source.
pub struct OutputSampler<'a> {
    traffic: &'a Traffic,
    accounts: &'a Accounts,
    /// `None` pays new addresses.
    recipients: Option<AccountSampler>,
    next_recipients: Vec<Option<u32>>,
    /// The logarithm of the ratio of the highest amount to the lowest.
    log_amount_ratio: f64,
}

impl<'a> OutputSampler<'a> {
    pub fn new(traffic: &'a Traffic, accounts: &'a Accounts) -> Self {
        let recipients = match &traffic.recipients {
            Recipients::Genesis(selector) => Some(AccountSampler::new(selector)),
            Recipients::New => None,
        };
        let log_amount_ratio = (*traffic.amount.end() as f64 / *traffic.amount.start() as f64).ln();
        Self { traffic, accounts, recipients, next_recipients: Vec::new(), log_amount_ratio }
    }

    /// Returns an output, and the index of its recipient if that is a genesis account.
    pub fn draw_output(&self, random: &mut Random) -> (Output, Option<u32>) {
        let account = self.draw_recipient(random);
        self.build_output(account, random)
    }

    /// Does what [`Self::draw_output`] does, from a block whose cache misses overlap.
    pub fn draw_buffered_output(&mut self, random: &mut Random) -> (Output, Option<u32>) {
        if self.next_recipients.is_empty() {
            let block = Vec::from_iter((0..BLOCK_LENGTH).map(|_| self.draw_recipient(random)));
            for account in block.iter().flatten() {
                black_box(self.accounts.get_address(*account));
            }
            self.next_recipients = block;
        }
        let account = self.next_recipients.pop().flatten();
        self.build_output(account, random)
    }

    fn draw_recipient(&self, random: &mut Random) -> Option<u32> {
        self.recipients.as_ref().map(|sampler| sampler.draw_account(random))
    }

    fn build_output(&self, account: Option<u32>, random: &mut Random) -> (Output, Option<u32>) {
        let recipient = match account {
            Some(account) => self.accounts.get_address(account),
            None => loop {
                let key = random.random();
                if quorumpay_crypto::is_valid_public_key(&key) {
                    break Address(key);
                }
            },
        };
        let (min, max) = self.traffic.amount.clone().into_inner();
        let amount = min as f64 * (self.log_amount_ratio * random.random::<f64>()).exp();
        let memo = &mut [0; MAX_MEMO_BYTES][..self.traffic.memo_bytes];
        random.fill(memo);
        let memo = Memo::new(memo).expect("memo_bytes is validated");
        (
            Output { recipient, amount: Amount((amount.round() as u64).clamp(min, max)), memo },
            account,
        )
    }
}

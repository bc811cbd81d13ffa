//! An overload of one class other than payments, from a client that sends each operation once, and beside it a
//! modest client of the same class.

use std::time::Duration;

use quorumpay_client::{ExpiryOutcome, Failure, Operation, Reply};
use quorumpay_protocol::{
    Amount, Sequence,
    message::ReadRequest,
    preflight::{Predicate, Preflight},
    proposal::{Ballot, Proposal, ProposalTerms},
    testing::TestNetwork,
};

use super::costs::{
    EXPIRY_COST, OUTPUT_COST, PREDICATE_COST, PROPOSAL_COST, READ_COST, REQUEST_COST,
};

/// Replies count from this time, when the first burst of every class has met its deadline.
pub const FLOOD_WARM_UP: Duration = Duration::from_secs(4);
/// A flood repeats this many operations, each of its own account.
pub const FLOOD_ACCOUNT_COUNT: usize = 1000;
/// The share of a flood's capacity that the modest client offers.
pub const MODEST_SHARE: f64 = 0.05;
const QUERY_ADDRESS_COUNT: usize = 100;
const LONG_OUTPUT_COUNT: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodClass {
    Preflight,
    Read,
    /// Preflights of a displayed state.
    State,
    Proposal,
    Query,
    Revocation,
    /// Replays of long certificates.
    Certificate,
}

impl FloodClass {
    pub const ALL: [Self; 7] = [
        Self::Preflight,
        Self::Read,
        Self::State,
        Self::Proposal,
        Self::Query,
        Self::Revocation,
        Self::Certificate,
    ];

    /// Returns the operations per second that the slow validator could serve if batches had no fixed cost.
    pub fn get_capacity(self) -> f64 {
        let cost = match self {
            Self::Preflight | Self::State => PREDICATE_COST,
            Self::Read => READ_COST,
            Self::Proposal => PROPOSAL_COST,
            Self::Query => REQUEST_COST + READ_COST * QUERY_ADDRESS_COUNT as u32,
            Self::Revocation => EXPIRY_COST,
            Self::Certificate => REQUEST_COST + OUTPUT_COST * LONG_OUTPUT_COUNT as u32,
        };
        1.0 / cost.as_secs_f64()
    }

    fn build_operation(self, test: &TestNetwork, account: usize) -> Operation {
        let (key, network_id) = (TestNetwork::derive_account_key(account), test.network.get_id());
        let (address, sequence, nonce) = ((&key).into(), Sequence::ZERO, [0; 16]);
        match self {
            Self::Preflight => {
                let predicate =
                    Predicate::Unlocked { sequence, balance: Amount(1), is_exact: false };
                Operation::Preflight(
                    Preflight::for_account(nonce, address, predicate).sign(network_id, &key),
                )
            }
            Self::Read => Operation::Read { address, min_sequence: sequence },
            Self::State => {
                Operation::Preflight(Preflight::for_state(nonce, address, sequence).into())
            }
            Self::Proposal => {
                let proposal = Proposal {
                    slot: *test.sign_revocation(account, 0).get_slot(),
                    ballot: Ballot { round: 1, nonce },
                    transfer: None,
                    openings: None,
                    terms: ProposalTerms::default(),
                };
                Operation::ProposeInBatch(proposal.sign(network_id, &key).into())
            }
            Self::Query => Operation::ReadSignedBatch(ReadRequest {
                nonce,
                addresses: vec![address; QUERY_ADDRESS_COUNT],
            }),
            Self::Revocation => Operation::SubmitExpiry(test.sign_revocation(account, 0).into()),
            Self::Certificate => {
                let signed = test.sign_transfer(account, 0, &[(account, 1); LONG_OUTPUT_COUNT]);
                Operation::SubmitCertificate(test.certify_transfer(&signed).into())
            }
        }
    }
}

/// The replies to one client after the warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReplyCounts {
    pub served: usize,
    pub shed: usize,
    /// Admitted, and then not served in time.
    pub failed: usize,
}

pub struct FloodClient {
    /// Operations per second.
    rate: f64,
    operations: Vec<Operation>,
    sent_count: usize,
    pub reply_counts: ReplyCounts,
}

impl FloodClient {
    /// Offers `load_factor` times the capacity, for the accounts from `first_account`.
    pub fn new(
        test: &TestNetwork,
        class: FloodClass,
        load_factor: f64,
        first_account: usize,
    ) -> Self {
        let account_count = if class == FloodClass::Certificate { 10 } else { FLOOD_ACCOUNT_COUNT };
        let accounts = first_account..first_account + account_count;
        Self {
            rate: load_factor * class.get_capacity(),
            operations: accounts.map(|account| class.build_operation(test, account)).collect(),
            sent_count: 0,
            reply_counts: ReplyCounts::default(),
        }
    }

    /// Returns the operations that are due by `now`.
    pub fn take_arrivals(&mut self, now: Duration) -> Vec<Operation> {
        let end = (self.rate * now.as_secs_f64()) as usize;
        let numbers = std::mem::replace(&mut self.sent_count, end)..end;
        numbers.map(|number| self.operations[number % self.operations.len()].clone()).collect()
    }

    pub fn record_reply(&mut self, reply: &Reply) {
        match reply {
            Reply::Failed(Failure::Overloaded) => self.reply_counts.shed += 1,
            Reply::Failed(_) | Reply::Expiry(ExpiryOutcome::Refused) => {
                self.reply_counts.failed += 1
            }
            _ => self.reply_counts.served += 1,
        }
    }
}

/// What one flooded class achieved after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FloodMeasurements {
    pub class: FloodClass,
    /// The served operations of both clients, as a share of [`FloodClass::get_capacity`].
    pub goodput_ratio: f64,
    pub flooding_client: ReplyCounts,
    pub modest_client: ReplyCounts,
}

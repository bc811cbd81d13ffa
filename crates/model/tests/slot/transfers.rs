//! An abstention's pair, and the lock votes that keep a certified transfer which it drops.

use quorumpay_model::invariant::{AVAILABILITY, SINGLE_TRANSFER};
use quorumpay_model::{Config, Rule, Scenario};

use crate::{ONE_LOSS, TWO_LOSSES, assert_safe, assert_violation, build_scenario};

const THREE_LOSSES: Config = Config { max_loss_count: 3, ..ONE_LOSS };

fn build_availability_scenario(amounts: &[u8]) -> Scenario {
    Scenario { checks_availability: true, ..build_scenario(amounts) }
}

#[test]
fn pair_must_be_selected_from_funded_transfers() {
    let scenario = Scenario { balance: 2, ..build_scenario(&[1, 2, 3]) };
    assert_violation(Rule::PairIsFunded, SINGLE_TRANSFER, ONE_LOSS, scenario.clone());
    assert_safe(ONE_LOSS, scenario);
}

#[test]
fn third_transfer_needs_lock_votes_once_all_its_honest_voters_lose_their_disks() {
    let scenario = build_availability_scenario(&[1, 2, 3]);
    assert_violation(Rule::ReportLockVote, AVAILABILITY, TWO_LOSSES, scenario.clone());
    assert_safe(TWO_LOSSES, scenario);
}

#[test]
fn certified_transfer_is_available_after_three_losses() {
    assert_safe(THREE_LOSSES, build_availability_scenario(&[1, 2]));
}

#[test]
fn lock_votes_must_be_forwarded() {
    let scenario = build_availability_scenario(&[1, 2]);
    assert_violation(Rule::ForwardLockVotes, AVAILABILITY, THREE_LOSSES, scenario);
}

#[test]
fn latest_lock_vote_must_be_kept() {
    let scenario = build_availability_scenario(&[1, 2]);
    assert_violation(Rule::KeepLatestLockVote, AVAILABILITY, THREE_LOSSES, scenario);
}

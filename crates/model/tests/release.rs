//! With all rules, every certified reserve covers the certified transfer, across disk losses.
//! Without any one rule, the same search finds a violation.

use std::num::NonZeroUsize;

use quorumpay_model::invariant::{AVAILABILITY, CANCELLATION, COVERAGE, SINGLE_TRANSFER};
use quorumpay_model::{
    Config, ConfigError, Outcome, Protocol, Rule, Scenario, Search, check_model,
};

const ONE_LOSS: Config = Config { max_loss_count: 1, ..Config::WITHOUT_FAULTS };
const TWO_LOSSES: Config = Config { max_loss_count: 2, ..ONE_LOSS };

fn build_scenario(amounts: &[u8], reserves: &[u8]) -> Scenario {
    Scenario { amounts: amounts.to_vec(), reserves: reserves.to_vec(), ..Scenario::default() }
}

fn build_availability_scenario(amounts: &[u8], reserves: &[u8]) -> Scenario {
    Scenario { checks_availability: true, ..build_scenario(amounts, reserves) }
}

fn check_scenario(config: Config, scenario: Scenario) -> Outcome {
    let protocol = Protocol::with_scenario(config, scenario).unwrap();
    check_model(protocol, Search::BreadthFirst, NonZeroUsize::MIN)
}

#[track_caller]
fn assert_safe(config: Config, scenario: Scenario) {
    let outcome = check_scenario(config, scenario);
    assert!(outcome.is_success(), "{outcome:#?}");
}

#[track_caller]
fn assert_rule_is_needed(rule: Rule, invariant: &str, config: Config, scenario: Scenario) {
    let outcome = check_scenario(Config { removed_rule: Some(rule), ..config }, scenario.clone());
    assert_eq!(outcome.violated_invariant, Some(invariant));
    assert_safe(config, scenario);
}

#[test]
fn two_transfers_and_every_reserve_are_safe_with_two_losses() {
    assert_safe(TWO_LOSSES, build_scenario(&[1, 2], &[0, 1, 2]));
}

#[test]
fn holds_and_late_transfers_are_safe_with_all_actions() {
    assert_safe(
        Config { all_actions: true, ..ONE_LOSS },
        build_availability_scenario(&[1], &[0, 2]),
    );
}

#[test]
fn seven_validators_are_safe_with_two_transfers_a_cancellation_and_a_hold() {
    assert_safe(Config { validator_count: 7, ..ONE_LOSS }, build_scenario(&[1, 2], &[0, 2]));
}

#[test]
fn release_votes_must_be_compatible() {
    assert_rule_is_needed(
        Rule::CompatibleVotes,
        CANCELLATION,
        ONE_LOSS,
        build_scenario(&[1], &[0]),
    );
}

#[test]
fn reports_of_overlapping_recoveries_must_be_compatible() {
    let config = Config { validator_count: 7, ..TWO_LOSSES };
    assert_rule_is_needed(Rule::CompatibleReports, COVERAGE, config, build_scenario(&[2], &[1]));
}

#[test]
fn reserve_must_cover_locks() {
    for (reserve, invariant) in [(0, CANCELLATION), (1, COVERAGE)] {
        let scenario = build_scenario(&[2], &[reserve]);
        assert_rule_is_needed(Rule::ReserveCoversLocks, invariant, ONE_LOSS, scenario);
    }
}

#[test]
fn inherited_release_must_cover_inherited_locks() {
    let scenario = build_scenario(&[2], &[1]);
    assert_rule_is_needed(Rule::RecheckKnownRelease, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn reserve_must_limit_later_transfers() {
    let scenario = build_scenario(&[2], &[1]);
    assert_rule_is_needed(Rule::ReserveLimitsTransfers, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn reserve_must_limit_a_locked_transfer() {
    let scenario = build_scenario(&[2], &[1]);
    assert_rule_is_needed(Rule::RecheckLockedTransfer, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn higher_release_must_not_replace_the_lowest_reserve() {
    let scenario = build_scenario(&[1], &[0, 1]);
    assert_rule_is_needed(Rule::KeepLowestReserve, CANCELLATION, ONE_LOSS, scenario);
}

#[test]
fn signer_change_must_exceed_every_reserve() {
    let scenario = Scenario { has_signer_change: true, ..build_scenario(&[], &[u8::MAX]) };
    assert_rule_is_needed(Rule::SignerChangeExceedsReserves, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn reports_must_include_releases() {
    let scenario = build_scenario(&[2], &[1]);
    assert_rule_is_needed(Rule::ReportReleases, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn recovery_must_adopt_the_lowest_reserve() {
    let scenario = build_scenario(&[2], &[1, 2]);
    assert_rule_is_needed(Rule::AdoptLowestReserve, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn recovery_must_catch_up_until_records_are_settled() {
    let scenario = Scenario { is_funded_by_refund: true, ..Scenario::default() };
    assert_rule_is_needed(Rule::CatchUpUntilSettled, SINGLE_TRANSFER, ONE_LOSS, scenario);
}

#[test]
fn pair_must_include_the_largest_transfer() {
    let scenario = build_scenario(&[1, 2, 3], &[2]);
    assert_rule_is_needed(Rule::PairHasLargest, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn pair_must_be_selected_from_funded_transfers() {
    let scenario = Scenario { balance: 2, ..build_scenario(&[1, 2, 3], &[]) };
    assert_rule_is_needed(Rule::PairIsFunded, SINGLE_TRANSFER, ONE_LOSS, scenario);
}

#[test]
fn later_reports_must_raise_the_pair() {
    let scenario = build_scenario(&[1, 2, 3], &[2]);
    assert_rule_is_needed(Rule::ReportsRaisePair, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn equivocation_proofs_must_not_change_the_pair() {
    let scenario = build_scenario(&[1, 2, 3], &[2]);
    assert_rule_is_needed(Rule::ProofsKeepPair, COVERAGE, ONE_LOSS, scenario);
}

#[test]
fn held_slot_must_keep_its_locks() {
    let scenario = build_availability_scenario(&[1], &[1]);
    assert_rule_is_needed(Rule::HoldKeepsLocks, AVAILABILITY, ONE_LOSS, scenario);
}

#[test]
fn recovery_must_inherit_the_locks_of_a_held_slot() {
    let scenario = build_availability_scenario(&[1], &[1]);
    assert_rule_is_needed(Rule::InheritHeldLocks, AVAILABILITY, TWO_LOSSES, scenario);
}

#[test]
fn third_transfer_needs_lock_votes_once_all_its_honest_voters_lose_their_disks() {
    let scenario = build_availability_scenario(&[1, 2, 3], &[]);
    assert_rule_is_needed(Rule::ReportLockVote, AVAILABILITY, TWO_LOSSES, scenario);
}

#[test]
fn latest_lock_vote_must_be_kept_and_forwarded() {
    let config = Config { max_loss_count: 3, ..ONE_LOSS };
    let scenario = build_availability_scenario(&[1, 2], &[]);
    let without_forwarding = Config { removed_rule: Some(Rule::ForwardLockVotes), ..config };
    let outcome = check_scenario(without_forwarding, scenario.clone());
    assert_eq!(outcome.violated_invariant, Some(AVAILABILITY));
    assert_rule_is_needed(Rule::KeepLatestLockVote, AVAILABILITY, config, scenario);
}

#[test]
fn cancellation_requires_positive_transfer_amounts() {
    let outcome = check_scenario(ONE_LOSS, build_scenario(&[0], &[0]));
    assert_eq!(outcome.violated_invariant, Some(CANCELLATION));
}

#[test]
fn too_many_requests_are_rejected() {
    let result = Protocol::with_scenario(ONE_LOSS, build_scenario(&[1, 2, 3], &[0, 1, 2, 3]));
    assert_eq!(result.unwrap_err(), ConfigError::RequestCount(7));
}

//! With all rules, every order and duplication of a set of certificates gives the same accounts.
//! Without any one rule, some order violates an invariant.

use std::num::NonZeroUsize;

use quorumpay_model::invariant::{ACKNOWLEDGMENT, CONVERGENCE, NON_NEGATIVE, REPLAY, SUPPLY};
use quorumpay_model::ledger::{Action, Config, LedgerModel, Rule, check_ledger};
use quorumpay_model::{ConfigError, Outcome, Search};

const TWO_ACCOUNTS: Config = Config {
    account_count: 2,
    slot_count: 2,
    max_amount: 2,
    genesis_balance: 1,
    has_archive: false,
    removed_rule: None,
};
const WITH_ARCHIVE: Config = Config { slot_count: 1, has_archive: true, ..TWO_ACCOUNTS };

fn check_config(config: Config) -> Outcome<Action> {
    check_ledger(LedgerModel::new(config).unwrap(), Search::BreadthFirst, NonZeroUsize::MIN)
}

#[track_caller]
fn assert_safe(config: Config) {
    let outcome = check_config(config);
    assert!(outcome.is_success(), "{outcome:#?}");
}

#[track_caller]
fn assert_rule_is_needed(rule: Rule, invariant: &str, config: Config) {
    let outcome = check_config(Config { removed_rule: Some(rule), ..config });
    assert_eq!(outcome.violated_invariant, Some(invariant));
}

#[test]
fn two_accounts_with_two_slots_converge() {
    assert_safe(TWO_ACCOUNTS);
}

#[test]
fn credit_chains_of_three_accounts_converge() {
    assert_safe(Config { account_count: 3, slot_count: 1, ..TWO_ACCOUNTS });
}

#[test]
fn checkpoint_and_pruned_archive_reproduce_the_accounts() {
    assert_safe(WITH_ARCHIVE);
    assert_safe(Config { account_count: 1, slot_count: 2, genesis_balance: 2, ..WITH_ARCHIVE });
}

#[test]
fn hold_must_cover_the_late_transfer() {
    assert_rule_is_needed(Rule::ReserveCoversTransfer, NON_NEGATIVE, TWO_ACCOUNTS);
}

#[test]
fn unfunded_release_must_be_deferred() {
    assert_rule_is_needed(Rule::DeferUnfundedRelease, NON_NEGATIVE, TWO_ACCOUNTS);
}

#[test]
fn remainder_of_a_hold_must_be_refunded() {
    assert_rule_is_needed(Rule::RefundRemainder, SUPPLY, TWO_ACCOUNTS);
}

#[test]
fn acknowledgment_must_not_skip_an_unsettled_certificate() {
    assert_rule_is_needed(Rule::AcknowledgeOnlySettled, ACKNOWLEDGMENT, TWO_ACCOUNTS);
}

#[test]
fn certificate_must_stay_deferred_until_settled() {
    assert_rule_is_needed(Rule::DeferUntilSettled, ACKNOWLEDGMENT, TWO_ACCOUNTS);
}

#[test]
fn slot_must_allow_several_deferred_certificates() {
    assert_rule_is_needed(Rule::DeferSeveralPerSlot, ACKNOWLEDGMENT, TWO_ACCOUNTS);
}

#[test]
fn refund_must_retry_deferred_certificates() {
    assert_rule_is_needed(Rule::RetryAfterRefund, CONVERGENCE, TWO_ACCOUNTS);
}

#[test]
fn certificate_for_a_held_slot_must_be_archived() {
    assert_rule_is_needed(Rule::ArchiveUnsettled, REPLAY, WITH_ARCHIVE);
}

#[test]
fn pruning_must_keep_unsettled_records() {
    assert_rule_is_needed(Rule::PruneOnlySettled, REPLAY, WITH_ARCHIVE);
}

#[test]
fn out_of_range_bounds_are_rejected() {
    for (config, name, value, maximum) in [
        (Config { account_count: 4, ..TWO_ACCOUNTS }, "account count", 4, 3),
        (Config { slot_count: 0, ..TWO_ACCOUNTS }, "slot count", 0, 4),
    ] {
        let expected = ConfigError::LedgerBound { name, value, maximum };
        assert_eq!(LedgerModel::new(config).unwrap_err(), expected);
    }
}

//! With all rules, no slot is both paid and cancelled, and an honest owner's slot can be closed.
//! Without any one rule, a search within the same bounds finds a violation.

use quorumpay_model::invariant::{
    CANCELLATION, CLOSABLE_SLOT, COMPLETABLE_TRANSFER, SINGLE_TRANSFER,
};
use quorumpay_model::{Config, ConfigError, Protocol, Rule, Scenario};

use crate::{ONE_LOSS, TWO_LOSSES, assert_safe, assert_violation, build_scenario};

fn build_dishonest_owner(amounts: &[u8]) -> Scenario {
    Scenario { has_expiry: true, ..build_scenario(amounts) }
}

fn build_honest_owner() -> Scenario {
    Scenario { has_honest_owner: true, ..build_dishonest_owner(&[1]) }
}

#[test]
fn slot_is_never_paid_and_cancelled_with_two_losses() {
    assert_safe(TWO_LOSSES, build_dishonest_owner(&[1]));
}

#[test]
fn slot_is_never_paid_and_cancelled_with_two_transfers() {
    assert_safe(ONE_LOSS, build_dishonest_owner(&[1, 2]));
}

#[test]
fn slot_is_never_paid_and_cancelled_with_seven_validators() {
    assert_safe(Config { validator_count: 7, ..ONE_LOSS }, build_dishonest_owner(&[1]));
}

#[test]
fn confirmed_transfer_is_safe_and_available_with_all_actions() {
    let scenario = Scenario { checks_availability: true, ..build_dishonest_owner(&[1]) };
    assert_safe(Config { all_actions: true, ..ONE_LOSS }, scenario);
}

#[test]
fn honest_validators_can_close_the_slot_of_an_honest_owner_with_two_losses() {
    assert_safe(TWO_LOSSES, build_honest_owner());
}

macro_rules! test_removed_rules {
    ($scenario:expr, $invariant:expr, { $($name:ident: $rule:ident,)* }) => {$(
        #[test]
        fn $name() {
            assert_violation(Rule::$rule, $invariant, ONE_LOSS, $scenario);
        }
    )*};
}

test_removed_rules!(build_dishonest_owner(&[1]), CANCELLATION, {
    lock_must_refuse_a_revocation: LockRefusesRevocation,
    revocation_must_refuse_a_transfer: RevocationRefusesTransfer,
    revocation_must_refuse_an_endorsed_transfer: RevocationOverridesEndorsements,
    revocation_must_not_be_applied: RevocationIsNeverApplied,
    cancellation_must_have_a_revocation_certificate: CancellationNeedsCertificate,
    confirmation_must_refuse_a_cancellation: ConfirmationRefusesCancellation,
    cancellation_must_refuse_a_confirmation: CancellationRefusesConfirmation,
    confirmation_must_keep_the_revocation: ConfirmationKeepsRevocation,
    confirmation_votes_must_not_combine_with_transfer_votes: ConfirmationVotesAreSeparate,
    stored_request_must_be_checked_again: RecheckStoredRequest,
    report_must_include_the_revocation: ReportRevocation,
    report_must_include_the_cancellation: ReportCancellation,
    report_must_include_the_confirmation: ReportConfirmations,
    votes_must_be_compatible: CompatibleVotes,
});

test_removed_rules!(build_dishonest_owner(&[1, 2]), SINGLE_TRANSFER, {
    other_lock_must_refuse_a_confirmation: OtherLockRefusesConfirmation,
    confirmation_must_lock_its_transfer: ConfirmationTakesLock,
    revocation_must_be_stored_outside_the_pair: RevocationIsOutsidePair,
});

test_removed_rules!(build_honest_owner(), CLOSABLE_SLOT, {
    cancellation_must_ignore_locks: CancellationIgnoresLocks,
    owner_must_be_able_to_confirm: OwnerConfirms,
    relay_must_not_confirm_a_revoked_transfer: ConfirmationNeedsOwner,
    owner_must_not_confirm_after_cancelling: CancellationIsFinalDecision,
    owner_must_not_cancel_after_confirming: ConfirmationIsFinalDecision,
});

fn add_suspension(scenario: Scenario) -> Scenario {
    Scenario { has_suspension: true, ..scenario }
}

#[test]
fn suspended_slot_is_never_paid_and_cancelled() {
    assert_safe(ONE_LOSS, add_suspension(build_dishonest_owner(&[1])));
}

#[test]
fn suspended_slot_can_be_closed_and_its_final_transfer_needs_no_owner() {
    assert_safe(ONE_LOSS, add_suspension(build_honest_owner()));
}

test_removed_rules!(add_suspension(build_dishonest_owner(&[1])), CANCELLATION, {
    lock_must_refuse_a_suspension: LockRefusesSuspension,
    suspension_must_refuse_a_transfer: SuspensionRefusesTransfer,
    reinstatement_must_refuse_a_revocation: ReinstatementRefusesRevocation,
    revocation_must_refuse_a_reinstatement: RevocationRefusesReinstatement,
    report_must_include_the_suspension: ReportSuspension,
    report_must_include_the_reinstatement: ReportReinstatement,
});

test_removed_rules!(add_suspension(build_honest_owner()), COMPLETABLE_TRANSFER, {
    revocation_must_follow_a_certified_suspension: RevocationFollowsSuspension,
});

test_removed_rules!(add_suspension(build_honest_owner()), CLOSABLE_SLOT, {
    reinstatement_must_lock_its_transfer: ReinstatementTakesLock,
});

#[test]
fn invalid_scenarios_are_rejected() {
    let get_error = |scenario| Protocol::with_scenario(ONE_LOSS, scenario).unwrap_err();
    assert_eq!(get_error(build_dishonest_owner(&[1, 2, 3])), ConfigError::RequestCount(8));
    for scenario in [
        Scenario { has_expiry: false, ..build_honest_owner() },
        Scenario { amounts: vec![1, 2], ..build_honest_owner() },
        Scenario { balance: 0, ..build_honest_owner() },
    ] {
        assert_eq!(get_error(scenario), ConfigError::HonestOwner);
    }
}

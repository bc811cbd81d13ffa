//! A slot has one owner, and each store can close it alone, while at most f validators lie.

use std::num::NonZeroUsize;

use quorumpay_model::invariant::{
    INDEPENDENT_STORES, NEVER_PAID, NO_ACCOUNT_LOCK, ONE_OWNER, UNPAID_REPORT,
};
use quorumpay_model::ownership::{Action, OwnershipModel, Rule, check_ownership};
use quorumpay_model::{Outcome, Search};

const TWO_STORES: OwnershipModel = OwnershipModel {
    store_count: 2,
    has_copy: false,
    is_copy_undetected: false,
    byzantine_count: 1,
    removed_rule: None,
};
const THREE_STORES: OwnershipModel = OwnershipModel { store_count: 3, ..TWO_STORES };
const STORE_AND_COPY: OwnershipModel =
    OwnershipModel { store_count: 1, has_copy: true, ..TWO_STORES };
const STORE_AND_BACKUP: OwnershipModel =
    OwnershipModel { is_copy_undetected: true, ..STORE_AND_COPY };

fn check_model(model: OwnershipModel) -> Outcome<Action> {
    let outcome = check_ownership(model, Search::BreadthFirst, NonZeroUsize::MIN);
    println!("{model:?}: {outcome:?}");
    outcome
}

#[test]
fn ownership_holds_for_several_stores_a_detected_copy_and_a_backup_that_cancels() {
    for model in [
        OwnershipModel { byzantine_count: 0, ..TWO_STORES },
        THREE_STORES,
        OwnershipModel { has_copy: true, ..TWO_STORES },
        OwnershipModel { store_count: 2, ..STORE_AND_BACKUP },
    ] {
        assert!(check_model(model).is_success(), "{model:?}");
    }
}

#[test]
fn each_rule_is_needed() {
    for (rule, model, expected) in [
        (Rule::OnlyAuthorOwns, TWO_STORES, ONE_OWNER),
        (Rule::CopyLosesClaim, STORE_AND_COPY, ONE_OWNER),
        (Rule::DetectCopies, STORE_AND_COPY, ONE_OWNER),
        (Rule::CopyRemembersOwner, STORE_AND_COPY, UNPAID_REPORT),
        (Rule::CancellationEndsOwnership, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::FenceGrantsNoOwnership, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::RequirePreviousCertificate, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::AwaitCertifiedClaim, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::FenceForeignSlot, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::FenceAfterFunding, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::OwnerAgreesOnDecision, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::FencerAgreesOnDecision, TWO_STORES, NO_ACCOUNT_LOCK),
        (Rule::FinishSeenRevocation, TWO_STORES, INDEPENDENT_STORES),
        (Rule::CloseSlotAfterQuorum, STORE_AND_BACKUP, UNPAID_REPORT),
        (Rule::CloseSlotAfterAllValidators, STORE_AND_BACKUP, UNPAID_REPORT),
        (Rule::BackupSignsNothing, STORE_AND_BACKUP, NO_ACCOUNT_LOCK),
    ] {
        let outcome = check_model(OwnershipModel { removed_rule: Some(rule), ..model });
        assert_eq!(outcome.violated_invariant, Some(expected), "{rule:?}");
    }
}

#[test]
fn payment_that_is_reported_as_unpaid_is_never_made_and_each_rule_is_needed() {
    use quorumpay_model::unpaid_reports::{Rule::*, UnpaidReportModel, check_unpaid_reports};

    let outcome = check_unpaid_reports(UnpaidReportModel { removed_rule: None });
    assert!(outcome.is_success(), "{outcome:?}");
    for rule in [
        RequireOwnBallot,
        CloseSlotAfterPromise,
        MarkCancellation,
        BlockAfterClosedSlot,
        ReadAfterExpiry,
    ] {
        let outcome = check_unpaid_reports(UnpaidReportModel { removed_rule: Some(rule) });
        assert_eq!(outcome.violated_invariant, Some(NEVER_PAID), "{rule:?}");
    }
}

#[test]
fn no_copy_makes_a_payment_that_the_other_has_ended_and_each_rule_is_needed() {
    use quorumpay_model::backups::{BackupModel, Rule::*, check_backups};

    let outcome = check_backups(BackupModel { removed_rule: None });
    println!("{outcome:?}");
    assert!(outcome.is_success(), "{outcome:?}");
    for rule in [
        RequireUndecidedSlot,
        StoreForeignDecision,
        CloseSlotAfterRenumbering,
        BlockAfterFormerNumber,
        StoreShortenedExpiry,
        BlockUncoveredPayment,
        IgnoreListedRepeat,
    ] {
        let outcome = check_backups(BackupModel { removed_rule: Some(rule) });
        println!("{rule:?}: {outcome:?}");
        assert_eq!(outcome.violated_invariant, Some(NEVER_PAID), "{rule:?}");
    }
}

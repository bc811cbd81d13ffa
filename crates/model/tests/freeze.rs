//! A quorum of acknowledgments bounds what a frozen account can still spend, and each rule is needed for that.

use std::num::NonZeroUsize;

use quorumpay_model::freeze::{
    APPLICABLE_CERTIFICATE, Action, CLOSABLE_SLOT, FREEZE_PROMISE, FreezeModel,
    LASTING_STRANDED_AMOUNT, NO_FROZEN_PROPOSAL, Order::*, REACHABLE_PROMISE, Rule,
    STRANDED_BALANCE, Transfer, check_freeze,
};
use quorumpay_model::{Outcome, Search};

const fn build_transfer(sequence: u8, amount: u8) -> Transfer {
    Transfer { sequence, amount }
}

const TWO_SLOTS: &[Transfer] = &[build_transfer(0, 1), build_transfer(1, 1)];
const ONE_SLOT: &[Transfer] = &[build_transfer(0, 3), build_transfer(0, 1), build_transfer(0, 1)];
const FREEZE: FreezeModel = FreezeModel {
    transfers: TWO_SLOTS,
    orders: &[Freeze],
    losses: &[0],
    closable_count: 0,
    stores_bound: false,
    removed_rule: None,
};
const SEIZURE: FreezeModel = FreezeModel { orders: &[Seize], ..FREEZE };
const LATE_UNFREEZE: FreezeModel = FreezeModel { orders: &[Unfreeze, Freeze], ..FREEZE };
const PERMIT: FreezeModel = FreezeModel { orders: &[Freeze, Permit], ..FREEZE };
const UNFROZEN_SEIZURE: FreezeModel = FreezeModel { orders: &[Seize, Unfreeze], ..FREEZE };
const NEW_CONFIG: FreezeModel = FreezeModel { orders: &[Seize, Reconfigure], ..FREEZE };
const KEY_CHANGE: FreezeModel = FreezeModel { orders: &[Seize, ChangeKeys], ..FREEZE };
const SKIPPED_CONFIG: FreezeModel =
    FreezeModel { orders: &[Seize, Reconfigure, ChangeKeys], ..FREEZE };
const EQUIVOCATION: FreezeModel = FreezeModel { transfers: ONE_SLOT, ..SEIZURE };
const CLOSED_SLOTS: FreezeModel = FreezeModel { closable_count: 2, ..SEIZURE };
const STORED_BOUND: FreezeModel = FreezeModel { stores_bound: true, ..SEIZURE };
const KEPT_BOUND: FreezeModel = FreezeModel { stores_bound: true, ..NEW_CONFIG };
const TWO_LOSSES: FreezeModel = FreezeModel { losses: &[0, 1], ..SEIZURE };

fn check_model(model: FreezeModel) -> Outcome<Action> {
    let outcome = check_freeze(model, Search::BreadthFirst, NonZeroUsize::MIN);
    println!("{model:?}: {} states", outcome.state_count);
    outcome
}

#[test]
fn promises_hold_with_a_byzantine_validator_and_disk_losses() {
    for model in [
        FREEZE,
        LATE_UNFREEZE,
        PERMIT,
        UNFROZEN_SEIZURE,
        NEW_CONFIG,
        KEY_CHANGE,
        SKIPPED_CONFIG,
        EQUIVOCATION,
        CLOSED_SLOTS,
        STORED_BOUND,
        KEPT_BOUND,
        TWO_LOSSES,
    ] {
        let outcome = check_model(model);
        assert!(outcome.is_success(), "{model:?}: {outcome:#?}");
    }
}

#[test]
fn each_rule_is_needed() {
    for (rule, model, expected) in [
        (Rule::HighestVersionWins, LATE_UNFREEZE, FREEZE_PROMISE),
        (Rule::SeizureOutranksVersions, UNFROZEN_SEIZURE, STRANDED_BALANCE),
        (Rule::InstallBaseline, NEW_CONFIG, STRANDED_BALANCE),
        (Rule::KeepEarlierSeizures, KEY_CHANGE, STRANDED_BALANCE),
        (Rule::AdoptEarlierSeizures, KEY_CHANGE, STRANDED_BALANCE),
        (Rule::RequireLastBaseline, SKIPPED_CONFIG, STRANDED_BALANCE),
        (Rule::RefuseLockedTransfer, FREEZE, FREEZE_PROMISE),
        (Rule::RefuseEndorsedTransfer, FREEZE, FREEZE_PROMISE),
        (Rule::KeepLocks, FREEZE, FREEZE_PROMISE),
        (Rule::ApplyIgnoresOrders, FREEZE, APPLICABLE_CERTIFICATE),
        (Rule::AdoptionIgnoresOrders, FREEZE, FREEZE_PROMISE),
        (Rule::ReportOrders, FREEZE, FREEZE_PROMISE),
        (Rule::InstallationKeepsOrders, FREEZE, FREEZE_PROMISE),
        (Rule::QuorumOfAcknowledgments, FREEZE, FREEZE_PROMISE),
        (Rule::CompatibleAcknowledgments, FREEZE, FREEZE_PROMISE),
        (Rule::CloseFrozenSlots, CLOSED_SLOTS, CLOSABLE_SLOT),
        (Rule::RefuseFrozenProposal, FREEZE, NO_FROZEN_PROPOSAL),
        (Rule::QuorumAcrossSequences, CLOSED_SLOTS, REACHABLE_PROMISE),
        (Rule::LowestBalanceAcrossSequences, SEIZURE, STRANDED_BALANCE),
        (Rule::AbstentionIsUnbounded, EQUIVOCATION, STRANDED_BALANCE),
        (Rule::DiscardHighestBalances, SEIZURE, STRANDED_BALANCE),
        (Rule::SubtractPendingTotal, SEIZURE, STRANDED_BALANCE),
        (Rule::OmitExcludedLocks, STORED_BOUND, LASTING_STRANDED_AMOUNT),
        (Rule::KeepBoundInBaseline, KEPT_BOUND, LASTING_STRANDED_AMOUNT),
    ] {
        let outcome = check_model(FreezeModel { removed_rule: Some(rule), ..model });
        assert_eq!(outcome.violated_invariant, Some(expected), "{rule:?}");
    }
}

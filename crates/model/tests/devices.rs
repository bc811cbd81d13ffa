//! An account's devices sign one transfer while at most f validators lie, whichever others lose their disks.

use std::num::NonZeroUsize;

use quorumpay_model::devices::{Action, DeviceModel, Rule, check_devices};
use quorumpay_model::{Outcome, Search};

const ONE_BYZANTINE: DeviceModel = DeviceModel {
    validator_count: 4,
    byzantine_count: 1,
    loss_count: 0,
    ballot_count: 3,
    removed_rule: None,
};

fn check_model(model: DeviceModel) -> Outcome<Action> {
    let outcome = check_devices(model, Search::BreadthFirst, NonZeroUsize::MIN);
    println!("{model:?}: {} states", outcome.state_count);
    outcome
}

#[test]
fn agreement_holds_with_f_liars_and_further_disk_losses() {
    for model in [
        ONE_BYZANTINE,
        DeviceModel { loss_count: 3, ballot_count: 2, ..ONE_BYZANTINE },
        DeviceModel { byzantine_count: 0, loss_count: 1, ballot_count: 2, ..ONE_BYZANTINE },
        DeviceModel { loss_count: 1, ..ONE_BYZANTINE },
        DeviceModel { validator_count: 7, byzantine_count: 2, ballot_count: 2, ..ONE_BYZANTINE },
    ] {
        let outcome = check_model(model);
        assert!(outcome.is_success(), "{model:?}: {outcome:#?}");
    }
}

#[test]
fn each_rule_is_needed() {
    for (rule, loss_count) in [
        (Rule::RefuseLowerBallots, 0),
        (Rule::AdoptHighestAccepted, 0),
        (Rule::AwaitAcceptance, 0),
        (Rule::RestoreProposals, 1),
        (Rule::FenceAnswers, 1),
    ] {
        let model =
            DeviceModel { removed_rule: Some(rule), loss_count, ballot_count: 2, ..ONE_BYZANTINE };
        assert!(check_model(model).counterexample.is_some(), "{rule:?}");
    }
}

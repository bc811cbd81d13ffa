//! An account's devices sign one transfer while at most f validators lie or lose their proposals.

use std::num::NonZeroUsize;

use quorumpay_model::devices::{Action, DeviceModel, Rule, check_devices};
use quorumpay_model::{Outcome, Search};

const ONE_BYZANTINE: DeviceModel = DeviceModel {
    validator_count: 4,
    byzantine_count: 1,
    lossy_count: 0,
    ballot_count: 3,
    removed_rule: None,
};

fn check_model(model: DeviceModel) -> Outcome<Action> {
    let outcome = check_devices(model, Search::BreadthFirst, NonZeroUsize::MIN);
    println!("{model:?}: {} states", outcome.state_count);
    outcome
}

#[test]
fn agreement_holds_with_f_validators_that_lie_or_lose_proposals() {
    for model in [
        ONE_BYZANTINE,
        DeviceModel { byzantine_count: 0, lossy_count: 1, ..ONE_BYZANTINE },
        DeviceModel { validator_count: 7, lossy_count: 1, ballot_count: 2, ..ONE_BYZANTINE },
    ] {
        let outcome = check_model(model);
        assert!(outcome.is_success(), "{model:?}: {outcome:#?}");
    }
}

#[test]
fn lost_proposals_count_as_a_fault() {
    let model = DeviceModel { lossy_count: 1, ballot_count: 2, ..ONE_BYZANTINE };
    assert!(check_model(model).counterexample.is_some());
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::RefuseLowerBallots, Rule::AdoptHighestAccepted, Rule::AwaitAcceptance] {
        let model = DeviceModel { removed_rule: Some(rule), ballot_count: 2, ..ONE_BYZANTINE };
        assert!(check_model(model).counterexample.is_some(), "{rule:?}");
    }
}

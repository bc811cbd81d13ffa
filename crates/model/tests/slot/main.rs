//! Searches of the slot model with other requests than two equal transfers.

mod expiry;
mod transfers;

use std::num::NonZeroUsize;

use quorumpay_model::{Config, Outcome, Protocol, Rule, Scenario, Search, check_model};

const ONE_LOSS: Config = Config { max_loss_count: 1, ..Config::WITHOUT_FAULTS };
const TWO_LOSSES: Config = Config { max_loss_count: 2, ..ONE_LOSS };

fn build_scenario(amounts: &[u8]) -> Scenario {
    Scenario { amounts: amounts.to_vec(), ..Scenario::default() }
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
fn assert_violation(removed_rule: Rule, invariant: &str, config: Config, scenario: Scenario) {
    let outcome = check_scenario(Config { removed_rule: Some(removed_rule), ..config }, scenario);
    assert_eq!(outcome.violated_invariant, Some(invariant), "without {removed_rule:?}");
}

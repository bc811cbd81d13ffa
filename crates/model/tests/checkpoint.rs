//! With all rules, one of two certified checkpoints includes the other. Without any one, it need not.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use quorumpay_model::checkpoint::{Action, Rule, SigningModel, check_signing};
use quorumpay_model::{Outcome, Search, invariant};

fn check_bounds(
    validator_count: u8,
    loss_count: u8,
    removed_rule: Option<Rule>,
) -> Outcome<Action> {
    let model = SigningModel { validator_count, loss_count, removed_rule };
    check_signing(model, Search::BreadthFirst, NonZeroUsize::MIN)
}

#[test]
fn certified_checkpoints_are_ordered_across_disk_losses() {
    let outcome = check_bounds(4, 2, None);
    assert!(outcome.is_success(), "{outcome:#?}");
}

#[test]
fn each_rule_is_needed() {
    for rule in Rule::value_variants() {
        let outcome = check_bounds(4, 1, Some(*rule));
        assert_eq!(outcome.violated_invariant, Some(invariant::CHECKPOINT_ORDER), "{rule:?}");
    }
}

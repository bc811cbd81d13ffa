//! With all rules, pruning and installations lose no transfer. Without any one, they can.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use quorumpay_model::Search;
use quorumpay_model::pruning::{PruningModel, Rule, check_pruning};

#[test]
fn all_rules_suffice_and_each_is_needed() {
    let check_without = |removed_rule| {
        check_pruning(
            PruningModel { transfer_count: 2, removed_rule },
            Search::BreadthFirst,
            NonZeroUsize::MIN,
        )
    };
    let outcome = check_without(None);
    assert!(outcome.is_success(), "{outcome:#?}");
    for rule in Rule::value_variants() {
        assert!(check_without(Some(*rule)).counterexample.is_some(), "{rule:?}");
    }
}

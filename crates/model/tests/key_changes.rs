//! With all rules, three keys of one seat never certify two transfers. Without any one, they can.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use quorumpay_model::Search;
use quorumpay_model::key_changes::{KeyChangeModel, Rule, check_key_changes};

#[test]
fn all_rules_suffice_and_each_is_needed() {
    let check_model = |max_loss_count, removed_rule| {
        let model = KeyChangeModel { max_loss_count, removed_rule };
        let outcome = check_key_changes(model, Search::BreadthFirst, NonZeroUsize::MIN);
        println!("{model:?}: {outcome:?}");
        outcome
    };
    assert!(check_model(2, None).is_success());
    for rule in Rule::value_variants() {
        let loss_count = u8::from(*rule == Rule::AttestBeforeAnnouncement);
        assert!(check_model(loss_count, Some(*rule)).counterexample.is_some(), "{rule:?}");
    }
}

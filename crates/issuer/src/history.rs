//! Drafts what a configuration with `--discard all` keeps about the earlier seizures.

use std::collections::BTreeSet;

use quorumpay_protocol::{
    Address, NetworkEntryTable,
    codec::get_encoded_length,
    issuer::{IssuerConfig, MAX_BASELINE_BYTES, OrderList, OrderState, OrderTable, SeizureHistory},
};

/// Returns the history for a successor of the configurations in `table`, within the space that `baseline` leaves.
pub(crate) fn draft_history(table: &NetworkEntryTable, baseline: &[OrderList]) -> SeizureHistory {
    let seizures = baseline.iter().filter(|list| list.order.state == OrderState::Seized);
    let kept = BTreeSet::from_iter(seizures.flat_map(|list| &list.addresses).copied());
    let mut history = SeizureHistory {
        bounds: Vec::new(),
        ended_seizures: list_ended_seizures(table.get_orders(), &kept),
        sole_treasury: find_sole_treasury(table.get_orders()),
    };
    let max_length = MAX_BASELINE_BYTES.saturating_sub(get_encoded_length(&baseline));
    if get_encoded_length(&history) > max_length {
        history.ended_seizures = None;
    }
    let mut length = get_encoded_length(&history);
    let bounds =
        kept.iter().filter_map(|address| Some((*address, table.get_seizure_bound(address)?)));
    history.bounds.extend(bounds.take_while(|bound| {
        length += get_encoded_length(bound);
        length <= max_length
    }));
    history
}

/// Returns whether `config` has discarded the earlier seizures without listing them, as one of release 0.5.0 does.
pub(crate) fn has_unknown_history(config: &IssuerConfig) -> bool {
    config.number > 1 && config.keeps_seizures_from.is_none() && config.history.is_none()
}

fn list_ended_seizures(orders: &OrderTable, kept: &BTreeSet<Address>) -> Option<Vec<Address>> {
    if orders.iter_configs().any(has_unknown_history) {
        return None;
    }
    let mut ended = BTreeSet::from_iter(orders.iter_seized());
    for history in orders.iter_configs().filter_map(|config| config.history.as_ref()) {
        ended.extend(history.ended_seizures.as_ref()?);
    }
    Some(ended.into_iter().filter(|address| !kept.contains(address)).copied().collect())
}

fn find_sole_treasury(orders: &OrderTable) -> Option<Address> {
    let treasury = *orders.get_config()?.1.treasuries.first()?;
    let is_sole = orders.iter_configs().all(|config| {
        config.treasuries.first() == Some(&treasury)
            && !has_unknown_history(config)
            && config.history.as_ref().is_none_or(|history| history.sole_treasury == Some(treasury))
    });
    is_sole.then_some(treasury)
}

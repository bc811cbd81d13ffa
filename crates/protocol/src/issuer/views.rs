//! Which acknowledgments can be in one quorum.

use super::OrderAcknowledgment;
use crate::{IncarnationVector, Signed};

impl OrderAcknowledgment {
    /// Drops each of `acknowledgments` whose signer has a later incarnation in another's view: it may have
    /// forgotten the order. The caller has verified the views.
    pub fn select_compatible<'a>(
        acknowledgments: impl Iterator<Item = &'a Signed<Self>> + Clone,
    ) -> Vec<&'a Signed<Self>> {
        let highest = IncarnationVector::from_iter(
            acknowledgments.clone().flat_map(|each| each.body.view.iter()),
        );
        let is_current = |each: &&Signed<Self>| {
            each.body.view.get_incarnation(each.signer) == highest.get_incarnation(each.signer)
        };
        acknowledgments.filter(is_current).collect()
    }
}

//! Key changes, and the messages that carry them.

use std::sync::Arc;

use quorumpay_protocol::{KeyChange, message::Request};

use super::{Generator, TEST};

impl Generator<'_> {
    /// Each is invalid, because all inputs share the committee that a valid one would change.
    pub(super) fn generate_key_changes(&mut self) -> Vec<Arc<KeyChange>> {
        let counter = self.choose_item(&[0, 1, u16::MAX]);
        let (mut change, _) = TEST.certify_key_change(self.generate_validator().into(), counter);
        match self.choose_index(3) {
            0 => change.approvals = Default::default(),
            1 => change.approvals = TEST.approve(&[0; 32]),
            _ => change.proposal.endpoint = Some("e".repeat(self.choose_item(&[0, 1, 300]))),
        }
        vec![change.into(); self.choose_index(3)]
    }

    pub(super) fn generate_key_change_request(&mut self) -> Request {
        let changes = self.generate_key_changes();
        match self.choose_rarely(2) {
            true => Request::SubmitKeyChanges(changes),
            false => Request::ListKeyChanges {
                known: changes.iter().map(|change| change.proposal.compute_key_id()).collect(),
            },
        }
    }
}

//! Proposals for a slot that another device has used.

use quorumpay_client::Operation;
use quorumpay_protocol::{
    Sequence, Slot,
    proposal::{Ballot, Proposal, ProposalTerms},
    testing::TestNetwork,
};

use crate::model::Model;

#[test]
fn refused_proposal_is_not_resent_until_the_timeout() {
    let (mut model, key) = (Model::new(), TestNetwork::derive_account_key(0));
    let proposal = Proposal {
        slot: Slot { sender: (&key).into(), sequence: Sequence::ZERO },
        ballot: Ballot { round: 1, nonce: [0; 16] },
        transfer: None,
        openings: None,
        terms: ProposalTerms::default(),
    };
    let signed = proposal.sign(model.network.get_id(), &key).into();
    let tag = model.submit_operation(Operation::Propose { signed, awaits_all: false });
    let start_ms = model.now;
    model.run_until_idle();
    assert!(model.now - start_ms < 1000, "operation {tag} took {} ms", model.now - start_ms);
}

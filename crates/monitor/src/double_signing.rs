//! Collects and verifies the validators' evidence of double signing.

use std::{collections::BTreeSet, fmt};

use anyhow::{Result, bail};
use futures::future::join_all;
use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    Network, ValidatorIndex,
    evidence::{Accusation, DoubleSigningRequest, Evidence, EvidenceKind},
    message::{Request, Response},
};
use serde::Serialize;

use crate::status::query_validator;

/// The finding if [`exceeds_fault_bound`] holds.
pub const FAULT_BOUND_FINDING: &str =
    "FAILED: more than f validators have voted twice, so a double-spend is not excluded";

/// A validator against which there is valid evidence.
#[derive(Clone, Debug, Serialize)]
pub struct DoubleSigner {
    pub index: ValidatorIndex,
    pub name: String,
    pub kind: EvidenceKind,
}

impl fmt::Display for DoubleSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let finding = match self.kind {
            EvidenceKind::DoubleVote => "has voted for two transfers in one slot",
            EvidenceKind::DuplicateInstance => "has run as two processes at once",
        };
        write!(formatter, "double signing: validator {}, {:?}, {finding}", self.index, self.name)
    }
}

/// Asks all validators at once. One that answers with valid evidence suffices, and invalid evidence is
/// ignored.
pub async fn find_double_signers(network: &Network) -> Vec<DoubleSigner> {
    let requests =
        network.get_committee().iter_indexes().map(|index| fetch_evidence(network, index));
    let lists = join_all(requests).await.into_iter().flatten();
    let describe = |Accusation { validator, kind }| DoubleSigner {
        index: validator,
        name: network.get_file().validators[usize::from(validator)].name.clone(),
        kind,
    };
    verify_accusations(network, lists.flatten()).into_iter().map(describe).collect()
}

/// Returns whether so many validators have voted twice that two certificates for one slot may exist.
pub fn exceeds_fault_bound(network: &Network, signers: &[DoubleSigner]) -> bool {
    let voters = signers.iter().filter(|signer| signer.kind == EvidenceKind::DoubleVote);
    voters.count() > network.get_committee().get_max_faulty()
}

fn verify_accusations(
    network: &Network,
    list: impl IntoIterator<Item = Evidence>,
) -> BTreeSet<Accusation> {
    let mut proven = BTreeSet::new();
    for evidence in list {
        if !proven.contains(&evidence.get_accusation()) && evidence.verify(network) {
            proven.insert(evidence.get_accusation());
        }
    }
    proven
}

async fn fetch_evidence(network: &Network, validator: ValidatorIndex) -> Result<Vec<Evidence>> {
    let connection = ValidatorConnection::connect(network, validator, None).await?;
    let request = Request::DoubleSigning(DoubleSigningRequest::ListEvidence);
    match query_validator(&connection, request).await? {
        Response::Evidence(list) => Ok(list),
        _ => bail!("the response to a request for evidence is no evidence"),
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{BatchTree, VoteBody, evidence::Acceptance, testing::TestNetwork};

    use super::*;

    #[test]
    fn forged_evidence_names_nobody_and_hides_nobody() {
        let test = TestNetwork::new(4, &[100]);
        let accuse = |accused, actual_signer| {
            Evidence::DoubleVote(Box::new([1, 2].map(|amount| {
                let transfer = test.sign_transfer(0, 0, &[(0, amount)]).transfer;
                let tree = BatchTree::build(&[transfer.compute_id(test.network.get_id())]);
                let mut vote =
                    test.sign_vote(actual_signer, &tree.get_batch_id(), VoteBody::default());
                vote.signer = ValidatorIndex(accused);
                Acceptance::new(&transfer, &tree, 0, vote)
            })))
        };
        let list = [accuse(0, 3), accuse(200, 3), accuse(3, 2), accuse(3, 3)];
        let expected = Accusation { validator: ValidatorIndex(3), kind: EvidenceKind::DoubleVote };
        assert_eq!(verify_accusations(&test.network, list), BTreeSet::from([expected]));
    }
}

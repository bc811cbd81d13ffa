//! Collects and verifies the validators' evidence of double signing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::Result;
use futures::future::join_all;
use quorumpay_client::{DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{
    KeyVersion, Network, ValidatorIndex,
    evidence::{Accusation, DoubleSigningRequest, EvidenceKind},
    message::{Request, Response},
};
use serde::Serialize;

use crate::status::query_validator;

/// The finding if [`exceeds_fault_bound`] holds.
pub const FAULT_BOUND_FINDING: &str =
    "more than f validators have voted twice, so a double-spend is not excluded";

/// A validator against which there is valid evidence.
#[derive(Clone, Debug, Serialize)]
pub struct DoubleSigner {
    pub index: ValidatorIndex,
    /// `None` if the evidence may be of a key from before the seat had its name.
    pub name: Option<String>,
    pub kind: EvidenceKind,
}

impl fmt::Display for DoubleSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let finding = match self.kind {
            EvidenceKind::DoubleVote => "has voted for two transfers in one slot",
            EvidenceKind::DuplicateInstance => "has run as two processes at once",
        };
        let name = self
            .name
            .as_ref()
            .map_or("whose seat has changed hands".into(), |name| format!("{name:?}"));
        write!(formatter, "double signing: validator {}, {name}, {finding}", self.index)
    }
}

/// Asks all validators at once. One that answers with valid evidence suffices, and invalid evidence is
/// ignored. Without a `credential`, evidence of a double vote is private, and f + 1 must claim to have it.
pub async fn find_double_signers(
    network: &Network,
    credential: Option<&DelegateCredential>,
) -> Vec<DoubleSigner> {
    let indexes = network.get_committee().iter_indexes();
    let responses = join_all(indexes.map(|index| fetch_evidence(network, index, credential))).await;
    describe_signers(network, responses.into_iter().flatten())
}

fn describe_signers(
    network: &Network,
    responses: impl IntoIterator<Item = Response>,
) -> Vec<DoubleSigner> {
    let changes = network.get_committee().list_key_changes();
    let describe = |(Accusation { validator, kind }, version)| {
        let is_renamed = kind == EvidenceKind::DoubleVote
            && changes.iter().any(|change| {
                let id = change.proposal.compute_key_id();
                id.seat == validator && Some(id.version) > version && change.proposal.name.is_some()
            });
        let name = network.get_validator(validator).map(|entry| entry.name).filter(|_| !is_renamed);
        DoubleSigner { index: validator, name, kind }
    };
    verify_accusations(network, responses).into_iter().map(describe).collect()
}

/// Returns whether so many validators have voted twice that two certificates for one slot may exist.
pub fn exceeds_fault_bound(network: &Network, signers: &[DoubleSigner]) -> bool {
    let voters = signers.iter().filter(|signer| signer.kind == EvidenceKind::DoubleVote);
    voters.count() > network.get_committee().get_max_faulty()
}

/// Returns the valid accusations, each with the latest key that a double vote proves.
fn verify_accusations(
    network: &Network,
    responses: impl IntoIterator<Item = Response>,
) -> BTreeMap<Accusation, Option<KeyVersion>> {
    let (mut proven, mut claim_counts) = (BTreeMap::new(), BTreeMap::new());
    for response in responses {
        match response {
            Response::Evidence(list) => {
                for evidence in list {
                    let (accusation, version) = evidence.get_identity();
                    if proven.get(&accusation) < Some(&version) && evidence.verify(network) {
                        proven.insert(accusation, version);
                    }
                }
            }
            Response::Accusations(list) => {
                for accusation in BTreeSet::from_iter(list) {
                    *claim_counts.entry(accusation).or_insert(0) += 1;
                }
            }
            _ => {}
        }
    }
    claim_counts.retain(|_, count| *count > network.get_committee().get_max_faulty());
    claim_counts.into_keys().map(|accusation| (accusation, None)).chain(proven).collect()
}

async fn fetch_evidence(
    network: &Network,
    validator: ValidatorIndex,
    credential: Option<&DelegateCredential>,
) -> Result<Response> {
    let connection = match credential {
        Some(credential) => {
            ValidatorConnection::connect_as_delegate(network, validator, credential).await?
        }
        None => ValidatorConnection::connect(network, validator, None).await?,
    };
    query_validator(&connection, Request::DoubleSigning(DoubleSigningRequest::ListEvidence)).await
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        BatchTree, Incarnation, KeyChange, KeyProposal, Signed, VoteBody,
        evidence::{Acceptance, Evidence},
        testing::TestNetwork,
    };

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
        assert_eq!(
            verify_accusations(&test.network, [Response::Evidence(list.into())]),
            BTreeMap::from([(expected, Some(KeyVersion::GENESIS))])
        );
    }

    #[test]
    fn renamed_seat_is_named_only_for_evidence_of_its_new_key() {
        let (test, seat) = (TestNetwork::new(4, &[100]), ValidatorIndex(3));
        let (committee, key) = (test.network.get_committee(), test.certify_key_change(3, 1).1);
        let proposal = KeyProposal::sign(committee, seat, 1, &key, Some("successor".into()), None);
        let (version, approvals) =
            (proposal.compute_key_id().version, test.approve(&proposal.compute_digest(committee)));
        committee.add_key_change(&KeyChange { proposal, approvals }).unwrap();
        let [old, new] = [(&test.validator_keys[3], KeyVersion::GENESIS), (&key, version)].map(
            |(key, version)| {
                Evidence::DoubleVote(Box::new([1, 2].map(|amount| {
                    let transfer = test.sign_transfer(0, 0, &[(0, amount)]).transfer;
                    let tree = BatchTree::build(&[transfer.compute_id(test.network.get_id())]);
                    let view = [(seat, Incarnation::new(version, 1))].into_iter().collect();
                    let body = VoteBody { view, ..VoteBody::default() };
                    Acceptance::new(
                        &transfer,
                        &tree,
                        0,
                        Signed::sign(committee, seat, key, &tree.get_batch_id(), body),
                    )
                })))
            },
        );
        assert_ne!(old.get_identity(), new.get_identity());
        for (response, expected) in [
            (Response::Accusations(vec![new.get_accusation()]), None),
            (Response::Evidence(vec![old.clone()]), None),
            (Response::Evidence(vec![new, old]), Some("successor")),
        ] {
            let signers = describe_signers(&test.network, vec![response; 2]);
            assert_eq!(
                Vec::from_iter(signers.iter().map(|signer| signer.name.as_deref())),
                [expected]
            );
        }
    }

    #[test]
    fn accusation_without_evidence_needs_more_than_f_validators() {
        let [framed, expected] = [0, 3].map(|index| Accusation {
            validator: ValidatorIndex(index),
            kind: EvidenceKind::DoubleVote,
        });
        let responses =
            [vec![expected], vec![expected], vec![framed; 2]].map(Response::Accusations);
        assert_eq!(
            verify_accusations(&TestNetwork::new(4, &[100]).network, responses),
            BTreeMap::from([(expected, None)])
        );
    }
}

use proptest::prelude::*;
use quorumpay_protocol::{
    Amount, BatchTree, Certificate, CertificateError, CertificateFile, Incarnation,
    IncarnationVector, IndexSet, Record, TransferId, ValidatorIndex, Vote, VoteBody,
    testing::TestNetwork,
};

/// Returns the certificate of the third of five transfers, and the batch's tree.
fn create_certificate(network: &TestNetwork) -> (Certificate, BatchTree) {
    let transfers =
        [0, 1, 2, 3, 4].map(|sender| network.sign_transfer(sender, 0, &[(7, 1), (8, 2), (9, 3)]));
    let hashed = network.certify_batch(&transfers).verify(&network.network).unwrap();
    (hashed.extract_certificate(2).unwrap(), hashed.tree)
}

fn verify_with_votes(
    network: &TestNetwork,
    edit: impl FnOnce(&mut Vec<Vote>, &BatchTree),
) -> Result<TransferId, CertificateError> {
    let (mut certificate, tree) = create_certificate(network);
    let mut votes = certificate.proof.votes.to_vec();
    edit(&mut votes, &tree);
    certificate.proof.votes = votes.into();
    certificate.verify(&network.network)
}

#[test]
fn certificate_needs_a_quorum_of_distinct_members_of_this_network() {
    let (network, other) = (TestNetwork::new(40, &[1]), TestNetwork::new(40, &[2]));
    assert!(verify_with_votes(&network, |_, _| {}).is_ok());
    assert_eq!(
        verify_with_votes(&network, |votes, _| votes.truncate(26)),
        Err(CertificateError::TooFewVotes { vote_count: 26, quorum: 27 })
    );
    assert_eq!(
        verify_with_votes(&network, |votes, _| votes[26] = votes[3].clone()),
        Err(CertificateError::RepeatedSigner(ValidatorIndex(3)))
    );
    assert_eq!(
        verify_with_votes(&network, |votes, _| votes[26].signer = ValidatorIndex(40)),
        Err(CertificateError::UnknownSigner(ValidatorIndex(40)))
    );
    assert_eq!(
        verify_with_votes(&network, |votes, tree| votes[5] =
            other.sign_vote(5, &tree.get_batch_id(), VoteBody::default())),
        Err(CertificateError::InvalidSignature)
    );
}

#[test]
fn verifying_records_together_rejects_exactly_the_invalid_ones() {
    let network = TestNetwork::new(4, &[]);
    let mut records = [0, 1, 2, 3, 4, 5]
        .map(|sender| network.certify_batch(&[network.sign_transfer(sender, 0, &[(7, 1)])]));
    records[1].votes = records[0].votes.clone();
    records[2].votes = records[2].votes[1..].into();
    let batch_id = records[4].clone().verify(&network.network).unwrap().tree.get_batch_id();
    let refusal = VoteBody { refused: IndexSet::from_iter([0]), ..VoteBody::default() };
    records[4].votes =
        [0, 1, 2].map(|i| network.sign_vote(i, &batch_id, refusal.clone()))[..].into();

    let results = Record::verify_all(records.map(Some).into_iter().chain([None]), &network.network);
    let validity: Vec<_> = results.iter().map(Option::is_some).collect();
    assert_eq!(validity, [true, false, false, true, false, true, false]);
}

#[test]
fn refusal_affects_only_its_index_and_another_vote_makes_up_for_it() {
    let network = TestNetwork::new(4, &[]);
    let sign_refusal = |validator, index, tree: &BatchTree| {
        let vote_body = VoteBody { refused: IndexSet::from_iter([index]), ..VoteBody::default() };
        network.sign_vote(validator, &tree.get_batch_id(), vote_body)
    };
    assert!(verify_with_votes(&network, |votes, tree| votes[0] = sign_refusal(0, 1, tree)).is_ok());
    assert_eq!(
        verify_with_votes(&network, |votes, tree| votes[0] = sign_refusal(0, 2, tree)),
        Err(CertificateError::NotAccepted { index: 2 })
    );
    let result = verify_with_votes(&network, |votes, tree| {
        votes[0] = sign_refusal(0, 2, tree);
        votes.push(sign_refusal(3, 4, tree));
    });
    assert!(result.is_ok());
}

#[test]
fn vote_from_before_a_recovery_is_incompatible_with_one_that_knows_of_it() {
    let network = TestNetwork::new(4, &[]);
    let vote_body = VoteBody {
        view: IncarnationVector::from_iter([(ValidatorIndex(1), Incarnation(1))]),
        ..VoteBody::default()
    };
    let verify_with_view = |validator: usize| {
        verify_with_votes(&network, |votes, tree| {
            votes[validator] =
                network.sign_vote(validator, &tree.get_batch_id(), vote_body.clone());
        })
    };
    assert_eq!(verify_with_view(0), Err(CertificateError::SupersededVote(ValidatorIndex(1))));
    assert!(verify_with_view(1).is_ok());
}

#[test]
fn no_bit_of_a_certificate_file_can_change() {
    let network = TestNetwork::new(4, &[]);
    let (certificate, _) = create_certificate(&network);
    let payment = certificate.iter_payments().nth(1).unwrap();
    assert_eq!(payment.output.amount, Amount(2));
    let id = certificate.transfer.compute_id(network.network.get_id());
    for file in [CertificateFile::Transfer(certificate), CertificateFile::Payment(payment)] {
        let verify =
            |bytes: &[u8]| CertificateFile::decode(bytes).ok()?.verify(&network.network).ok();
        let bytes = file.encode();
        assert_eq!(verify(&bytes), Some(id));
        for bit in 0..bytes.len() * 8 {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(verify(&changed), None, "bit {bit}");
        }
    }
}

proptest! {
    #[test]
    fn cover_of_a_subset_of_a_subset_gives_the_batch_id(depths in prop::collection::vec(0..3u8, 1..70)) {
        let ids: Vec<_> = (0..depths.len()).map(|index| TransferId([index as u8; 32])).collect();
        let mut tree = BatchTree::build(&ids);
        let expected = tree.get_batch_id();
        for depth in 1..3 {
            let indexes: IndexSet = (0..ids.len()).filter(|index| depths[*index] >= depth).collect();
            let known: Vec<_> = indexes.iter().map(|index| ids[index]).collect();
            let result = BatchTree::build_partial(ids.len() as u16, &indexes, &known, &tree.get_cover(indexes.iter()));
            prop_assert_eq!(result.is_err(), indexes.is_empty());
            tree = result.unwrap_or(tree);
            prop_assert_eq!(tree.get_batch_id(), expected);
        }
    }
}

//! Key changes, and the statements of a seat with several keys.

use quorumpay_protocol::{
    Announcement, ApprovalError, Approvals, BatchTree, Certificate, CertificateError,
    CertificateFile, Incarnation, KeyChange, KeyChangeError, KeyProposal, KeyVersion, Network,
    Signed, SigningKey, ValidatorIndex, VoteBody,
    access::DelegationBody,
    codec::{decode, encode},
    recovery::LockVote,
    testing::TestNetwork,
};

fn build_network() -> TestNetwork {
    TestNetwork::new(4, &[10])
}

fn replace_key(test: &mut TestNetwork, seat: usize, counter: u16) -> KeyChange {
    let (change, key) = test.certify_key_change(seat, counter);
    assert_eq!(test.network.get_committee().add_key_change(&change), Ok(true));
    test.validator_keys[seat] = key;
    change
}

/// Certifies a transfer with the votes of the first three seats, each in its current key version.
fn certify_with_current_keys(test: &TestNetwork) -> Certificate {
    let (committee, transfer) =
        (test.network.get_committee(), test.sign_transfer(0, 0, &[(1, 1)]).transfer);
    let tree = BatchTree::build(&[transfer.compute_id(test.network.get_id())]);
    let entries = (committee.iter_indexes())
        .filter(|seat| committee.get_key_version(*seat) != KeyVersion::GENESIS)
        .map(|seat| (seat, Incarnation::new(committee.get_key_version(seat), 1000)));
    let body = VoteBody { view: entries.collect(), ..VoteBody::default() };
    let votes = (0..3).map(|seat| test.sign_vote(seat, &tree.get_batch_id(), body.clone()));
    Certificate::new(transfer, &tree, 0, votes.collect())
}

#[test]
fn change_needs_possession_and_a_quorum_of_distinct_seats() {
    let test = build_network();
    let (committee, (valid, _)) = (test.network.get_committee(), test.certify_key_change(1, 1));
    let with_proposal = |proposal: KeyProposal| {
        let approvals = test.approve(&proposal.compute_digest(committee));
        KeyChange { proposal, approvals }
    };
    let bytes = encode(&valid.approvals);
    let (first, rest) = bytes[4..].split_at(69);
    let too_few = decode(&[&2u32.to_le_bytes(), rest].concat()).unwrap();
    assert!(decode::<Approvals>(&[&bytes[..4], first, first, &rest[69..]].concat()).is_err());
    let (public_key, endpoint) = (test.validator_keys[0].get_public_key(), Some("a\n:1".into()));
    for (change, expected) in [
        (
            KeyChange { approvals: too_few, ..valid.clone() },
            ApprovalError::TooFew { approval_count: 2, quorum: 3 }.into(),
        ),
        (
            KeyChange { approvals: test.certify_key_change(1, 2).0.approvals, ..valid.clone() },
            ApprovalError::InvalidSignature(ValidatorIndex(0)).into(),
        ),
        (
            with_proposal(KeyProposal { public_key, ..valid.proposal.clone() }),
            KeyChangeError::InvalidPossessionProof,
        ),
        (
            with_proposal(KeyProposal { endpoint, ..valid.proposal.clone() }),
            KeyChangeError::InvalidText,
        ),
        (test.certify_key_change(1, 0).0, KeyChangeError::ZeroCounter),
        (test.certify_key_change(4, 1).0, KeyChangeError::UnknownSeat(ValidatorIndex(4))),
        (
            TestNetwork::new(4, &[9]).certify_key_change(1, 1).0,
            KeyChangeError::InvalidPossessionProof,
        ),
    ] {
        assert_eq!(committee.add_key_change(&change), Err(expected));
    }
    assert_eq!([(); 2].map(|()| committee.add_key_change(&valid)), [Ok(true), Ok(false)]);
}

#[test]
fn highest_version_wins_in_any_order_and_a_collision_is_refused() {
    let test = build_network();
    let (committee, seat) = (test.network.get_committee(), ValidatorIndex(3));
    let [(first, _), (second, key)] = [1, 2].map(|counter| test.certify_key_change(3, counter));
    committee.add_key_changes([&second, &first]).unwrap();
    assert_eq!(test.network.get_validator(seat).unwrap().public_key, key.get_public_key());
    assert_eq!(committee.find_index(&first.proposal.public_key), None);

    let id = second.proposal.compute_key_id();
    let mut candidates = (0..).map(|number| KeyProposal {
        name: Some(format!("name {number}")),
        ..second.proposal.clone()
    });
    let name = candidates.find(|proposal| proposal.compute_key_id() == id).unwrap().name;
    let proposal = KeyProposal::sign(committee, seat, 2, &key, name, None);
    let approvals = test.approve(&proposal.compute_digest(committee));
    let result = committee.add_key_change(&KeyChange { proposal, approvals });
    assert_eq!(result, Err(KeyChangeError::VersionCollision(id)));
}

#[test]
fn certificates_of_every_key_verify_once_their_changes_are_known() {
    let mut test = build_network();
    let mut certificates = vec![certify_with_current_keys(&test)];
    for seat in [3, 0, 1, 2] {
        replace_key(&mut test, seat, 1);
        certificates.push(certify_with_current_keys(&test));
    }
    assert!(certificates.iter().all(|certificate| certificate.verify(&test.network).is_ok()));

    let (client, last) = (build_network().network, &certificates[4]);
    let key = last.proof.votes[0].get_key_id();
    assert_eq!(last.verify(&client), Err(CertificateError::UnknownKey(key)));
    assert!(client.get_committee().take_missing_key_hint());
    let keys = last.proof.votes.iter().map(|vote| vote.get_key_id());
    let changes = test.network.get_committee().list_required_changes(keys);
    assert_eq!(changes.len(), 3, "no vote or approval is by the new key of seat 3");
    let result = client.get_committee().add_key_change(&changes[1]);
    assert_eq!(result, Err(ApprovalError::UnknownKey(key).into()));
    client.get_committee().add_key_changes(changes).unwrap();
    assert!(decode::<Certificate>(&encode(last)).unwrap().verify(&client).is_ok());
}

#[test]
fn certificate_file_verifies_with_only_the_genesis_keys() {
    let mut test = build_network();
    for (seat, expected_version) in [(3, 2), (0, 3), (1, 3), (0, 3)] {
        let counter = test.network.get_committee().count_key_changes() as u16 + 1;
        replace_key(&mut test, seat, counter);
        let file = CertificateFile::from(certify_with_current_keys(&test));
        let mut bytes = file.with_key_changes(test.network.get_committee()).encode();
        let verify_file =
            |bytes: &[u8]| CertificateFile::decode(bytes).unwrap().verify(&build_network().network);
        assert_eq!((bytes[4], verify_file(&bytes).err()), (expected_version, None));
        let index = bytes.len() - 40;
        bytes[index] ^= 1;
        assert!(verify_file(&bytes).is_err());
    }
}

#[test]
fn replaced_key_signs_neither_for_the_new_version_nor_a_statement_without_one() {
    let mut test = build_network();
    let (seat, old_key) = (ValidatorIndex(0), test.validator_keys[0].clone());
    let version = replace_key(&mut test, 0, 1).proposal.compute_key_id().version;
    let committee = test.network.get_committee();
    for (key, is_valid) in [(&old_key, false), (&test.validator_keys[0], true)] {
        let announcement =
            Announcement::sign(committee, seat, key, &(), Incarnation::new(version, 1));
        let body = DelegationBody { public_key: [1; 32], expires_at: 1 };
        let delegation = Signed::sign(committee, seat, key, &(), body);
        assert_eq!(announcement.verify(committee, &()), is_valid);
        assert_eq!(delegation.verify(committee, &()), is_valid);
    }
}

#[test]
fn genesis_incarnations_keep_their_bytes_and_others_round_trip() {
    for count in [1, 1000, u32::MAX] {
        assert_eq!(encode(&Incarnation(count.into())), count.to_le_bytes());
    }
    assert_eq!(encode(&LockVote { incarnation: Incarnation(0) }), [0; 4]);
    for (version, count) in [(0, 0), (0, u32::MAX), (1 << 16, 0), (u32::MAX, u32::MAX)] {
        let incarnation = Incarnation::new(KeyVersion(version), count);
        assert_eq!(decode(&encode(&incarnation)), Ok(incarnation));
        assert_eq!(decode(&encode(&LockVote { incarnation })), Ok(LockVote { incarnation }));
    }
    assert!(decode::<Incarnation>(&[0, 0, 0, 0, 0, 7, 0, 0, 0]).is_err());
}

#[test]
fn network_file_keeps_its_id_and_its_own_endpoint_after_an_included_change() {
    let test = build_network();
    let (committee, seat) = (test.network.get_committee(), ValidatorIndex(2));
    let (key, endpoint) = (SigningKey::from_seed(&[1; 32]), "new.example:1".to_owned());
    let proposal = KeyProposal::sign(committee, seat, 1, &key, None, Some(endpoint.clone()));
    let approvals = test.approve(&proposal.compute_digest(committee));
    committee.add_key_change(&KeyChange { proposal, approvals }).unwrap();
    committee.add_key_change(&test.certify_key_change(2, 2).0).unwrap();
    let current = test.network.get_validator(seat).unwrap();
    assert_eq!((current.name.as_str(), &current.endpoint), ("validator-2", &endpoint));

    let text = test.network.build_current_file().to_toml();
    let copy = Network::from_toml(&text).unwrap();
    assert_eq!((copy.get_id(), copy.get_validator(seat)), (test.network.get_id(), Some(current)));
    let moved = Network::from_toml(&text.replacen(&endpoint, "moved.example:1", 1)).unwrap();
    assert_eq!(moved.get_validator(seat).unwrap().endpoint, "moved.example:1");
}

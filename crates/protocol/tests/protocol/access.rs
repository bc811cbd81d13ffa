use std::time::Duration;

use quorumpay_protocol::{
    NetworkId, Sequence, Slot, ValidatorIndex,
    access::{AccessError, AccountQuery, Delegation, DelegationBody, QueryScope, SlotQuery},
    testing::TestNetwork,
};

const NOW: Duration = Duration::from_secs(1_800_000_000);
const INVALID: Result<(), AccessError> = Err(AccessError::InvalidSignature);

#[test]
fn account_query_opens_one_scope_of_one_account_on_one_network() {
    let (network_id, scope) = (NetworkId([1; 32]), QueryScope::Slot(Sequence(3)));
    let query = AccountQuery::sign(&network_id, &TestNetwork::derive_account_key(0), scope, NOW);
    let [owner, other] = [0, 1].map(TestNetwork::derive_address);
    assert_eq!(query.verify(&network_id, &owner, scope, NOW), Ok(()));
    assert_eq!(query.verify(&network_id, &other, scope, NOW), INVALID);
    assert_eq!(query.verify(&NetworkId([2; 32]), &owner, scope, NOW), INVALID);
    assert_eq!(query.verify(&network_id, &owner, QueryScope::Slot(Sequence(4)), NOW), INVALID);
    assert_eq!(query.verify(&network_id, &owner, QueryScope::History, NOW), INVALID);
    let prolonged = AccountQuery { expires_at: query.expires_at + 1, ..query };
    assert_eq!(prolonged.verify(&network_id, &owner, scope, NOW), INVALID);
    assert_eq!(query.to_string().parse(), Ok(query));
}

#[test]
fn account_query_is_valid_for_at_most_an_hour() {
    let (network_id, scope) = (NetworkId([1; 32]), QueryScope::History);
    let query = AccountQuery::sign(&network_id, &TestNetwork::derive_account_key(0), scope, NOW);
    let verify_at = |time| query.verify(&network_id, &TestNetwork::derive_address(0), scope, time);
    let (half_hour, second) = (Duration::from_mins(30), Duration::from_secs(1));
    assert_eq!(verify_at(NOW - half_hour), Ok(()));
    assert_eq!(verify_at(NOW + half_hour - second), Ok(()));
    assert!(matches!(verify_at(NOW + half_hour), Err(AccessError::Expired { .. })));
    let early = verify_at(NOW - half_hour - second);
    assert!(matches!(early, Err(AccessError::LifetimeTooLong { .. })));
}

#[test]
fn signed_transfer_opens_its_own_slot_only() {
    let keys = TestNetwork::new(4, &[10]);
    for outputs in [&[(1, 1)][..], &[(1, 1), (2, 2), (3, 3)]] {
        let SlotQuery { slot, proof } = SlotQuery::from(&keys.sign_transfer(0, 5, outputs));
        let verify_for = |slot| proof.unwrap().verify(keys.network.get_id(), &slot, NOW);
        assert_eq!(verify_for(slot), Ok(()));
        assert_eq!(verify_for(Slot { sequence: Sequence(4), ..slot }), INVALID);
        assert_eq!(verify_for(Slot { sender: TestNetwork::derive_address(1), ..slot }), INVALID);
    }
}

#[test]
fn delegation_needs_a_validator_key_and_expires() {
    let keys = TestNetwork::new(4, &[10]);
    let committee = keys.network.get_committee();
    let body = DelegationBody { public_key: [7; 32], expires_at: NOW.as_secs() + 1 };
    let sign_with = |key| Delegation::sign(committee, ValidatorIndex(2), key, &(), body);
    let delegation = sign_with(&keys.validator_keys[2]);
    assert_eq!(delegation.check_access(committee, &[7; 32], NOW), Ok(()));
    assert_eq!(delegation.check_access(committee, &[8; 32], NOW), INVALID);
    let late = delegation.check_access(committee, &[7; 32], NOW + Duration::from_secs(1));
    assert!(matches!(late, Err(AccessError::Expired { .. })));
    let outsider = TestNetwork::derive_account_key(0);
    assert_eq!(sign_with(&outsider).check_access(committee, &[7; 32], NOW), INVALID);
}

#[test]
fn delegation_for_more_than_366_days_and_the_clock_offset_is_refused() {
    let keys = TestNetwork::new(4, &[1]);
    let committee = keys.network.get_committee();
    for (day_count, is_accepted) in [(367, true), (368, false)] {
        let body =
            DelegationBody { public_key: [7; 32], expires_at: NOW.as_secs() + day_count * 86_400 };
        let delegation =
            Delegation::sign(committee, ValidatorIndex(0), &keys.validator_keys[0], &(), body);
        assert_eq!(delegation.check_access(committee, &[7; 32], NOW).is_ok(), is_accepted);
    }
}

#[test]
#[should_panic(expected = "known issue: a certificate confirms a guess of another transfer")]
fn known_issue_certificate_confirms_a_guess_of_another_transfer() {
    let keys = TestNetwork::new(4, &[100; 3]);
    let batch = [0, 1].map(|sender| keys.sign_transfer(sender, 0, &[(2, 42)]));
    let record = keys.certify_batch(&batch).compute_hashes(keys.network.get_id()).unwrap();
    let certificate = quorumpay_protocol::codec::encode(&record.extract_certificate(0).unwrap());
    let confirmed_amount = (1..100).find(|amount| {
        let guess =
            keys.sign_transfer(1, 0, &[(2, *amount)]).transfer.compute_id(keys.network.get_id());
        certificate.windows(32).any(|bytes| bytes == guess.0)
    });
    assert_eq!(
        confirmed_amount, None,
        "known issue: a certificate confirms a guess of another transfer"
    );
}

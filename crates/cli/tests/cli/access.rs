//! Who can read what from a validator, and what a flood of queries costs the others.

use std::time::Duration;

use futures::{StreamExt, stream};
use quorumpay_client::{ConnectionError, DelegateCredential, ValidatorConnection, sign_delegation};
use quorumpay_protocol::{
    Amount, ArchivePosition, CheckpointRank, LockPosition, Memo, Output, Sequence, SignedTransfer,
    SigningKey, Slot, Transfer, ValidatorIndex,
    access::{AccessError, SlotQuery},
    limits::{MAX_MEMO_BYTES, MAX_OUTPUTS},
    message::{Rejection, Request, Response},
    recovery::Challenge,
    testing::TestNetwork,
};
use quorumpay_service::Clock;
use tokio::time::timeout;

use crate::network::{TIMEOUT, TestCluster, wait_until};

const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
const UNAUTHORIZED: Response = Response::Rejected(Rejection::Unauthorized);

fn list_private_requests(slot: Slot) -> [Request; 8] {
    let challenge = Challenge { subject: ValidatorIndex(1), nonce: [0; 16] };
    [
        Request::ListRecords {
            start: ArchivePosition::ZERO,
            limit: 1,
            checkpoint: CheckpointRank::ZERO,
        },
        Request::FetchRecords(vec![ArchivePosition::ZERO]),
        Request::FetchCompactRecords(vec![ArchivePosition::ZERO]),
        Request::ListLocks { cursor: LockPosition::ZERO, includes_proven: false },
        Request::Report {
            challenge,
            announcements: Vec::new(),
            start: 0,
            checkpoint: CheckpointRank::ZERO,
        },
        Request::Audit { start: 0, seed: 0, bucket: Some(slot.sender.0[0]) },
        Request::QuerySlots(vec![slot.into()]),
        Request::GetCertificate(slot.into()),
    ]
}

/// Returns a new key with a delegation of validator 3.
fn create_credential(test: &TestCluster, lifetime: Duration) -> DelegateCredential {
    let (committee, key) =
        (test.get_network().get_committee(), SigningKey::from_seed(&rand::random()));
    let delegation =
        sign_delegation(committee, &test.keys.validator_keys[3], key.get_public_key(), lifetime);
    DelegateCredential { key, delegation: delegation.unwrap() }
}

async fn connect_as_delegate(
    test: &TestCluster,
    credential: &DelegateCredential,
) -> Result<ValidatorConnection, ConnectionError> {
    ValidatorConnection::connect_as_delegate(test.get_network(), VALIDATOR, credential).await
}

#[tokio::test]
async fn random_key_reads_balances_but_no_transfers_or_account_lists() {
    let test = TestCluster::start(&[100, 0]).await;
    let salary = test.keys.sign_transfer(0, 0, &[(1, 30)]);
    test.apply_transfer(0, &salary).await;
    let credential = create_credential(&test, TIMEOUT);
    let unauthorized_client =
        ValidatorConnection::connect(test.get_network(), VALIDATOR, Some(&credential.key))
            .await
            .unwrap();
    let delegate = connect_as_delegate(&test, &credential).await.unwrap();

    for request in list_private_requests(*salary.transfer.get_slot()) {
        assert_eq!(
            unauthorized_client.send_request(request.clone()).await.unwrap(),
            UNAUTHORIZED,
            "{request:?}"
        );
        assert_eq!(test.send_request(0, request.clone()).await, UNAUTHORIZED, "{request:?}");
        let response = delegate.send_request(request).await.unwrap();
        assert!(!matches!(response, Response::Rejected(_)), "{response:?}");
    }
    let renewal = Request::GetDelegation { public_key: credential.key.get_public_key() };
    assert_eq!(delegate.send_request(renewal).await.unwrap(), UNAUTHORIZED);
    assert_eq!(test.read_balances(0).await, [70, 30]);
}

#[tokio::test]
async fn delegation_serves_only_its_key_and_expires_on_an_open_connection() {
    let test = TestCluster::start(&[100]).await;
    let [valid, expired] =
        [TIMEOUT, Duration::ZERO].map(|lifetime| create_credential(&test, lifetime));
    let copied = DelegateCredential { key: expired.key.clone(), ..valid.clone() };
    let mut prolonged = valid;
    prolonged.delegation.body.expires_at += 1;
    for credential in [copied, expired, prolonged] {
        let result = connect_as_delegate(&test, &credential).await;
        assert!(matches!(result, Err(ConnectionError::DelegationRefused { .. })));
    }

    let lifetime = Duration::from_secs(2);
    let connection = wait_until(async || {
        connect_as_delegate(&test, &create_credential(&test, lifetime)).await.ok()
    })
    .await;
    wait_until(async || {
        let response = connection
            .send_request(Request::ListLocks { cursor: LockPosition::ZERO, includes_proven: false })
            .await
            .unwrap();
        (response == UNAUTHORIZED).then_some(())
    })
    .await;
}

#[tokio::test]
async fn senders_signature_opens_one_slot() {
    let test = TestCluster::start(&[100, 0]).await;
    let [first, second] = [0, 1].map(|sequence| test.keys.sign_transfer(0, sequence, &[(1, 30)]));
    for transfer in [&first, &second] {
        test.apply_transfer(0, transfer).await;
    }
    let sign_query = |account, sequence| {
        let key = TestNetwork::derive_account_key(account);
        SlotQuery::sign(test.get_network().get_id(), &key, sequence, Clock::new().now())
    };

    for query in [(&second).into(), sign_query(0, Sequence(1))] {
        let response = test.send_request(0, Request::GetCertificate(query)).await;
        assert!(
            matches!(response, Response::Certificate(Some(found)) if found.transfer == second.transfer)
        );
    }
    // The sender's proofs for another slot, and the recipient's query.
    for SlotQuery { proof, .. } in
        [(&first).into(), sign_query(0, Sequence::ZERO), sign_query(1, Sequence(1))]
    {
        let query = SlotQuery { slot: *second.transfer.get_slot(), proof };
        for request in [
            Request::GetCertificate(query),
            Request::QuerySlots(vec![sign_query(1, Sequence::ZERO), query]),
        ] {
            let expected = Rejection::InvalidProof(AccessError::InvalidSignature);
            assert_eq!(test.send_request(0, request).await, Response::Rejected(expected));
        }
    }
}

fn sign_largest_transfer(test: &TestCluster, account: usize) -> SignedTransfer {
    let sender = TestNetwork::derive_address(account);
    let memo = Memo::new(&[0; MAX_MEMO_BYTES]).unwrap();
    let outputs = vec![Output { recipient: sender, amount: Amount(1), memo }; MAX_OUTPUTS];
    let transfer = Transfer::new(Slot { sender, sequence: Sequence::ZERO }, outputs).unwrap();
    transfer.sign(test.get_network().get_id(), &TestNetwork::derive_account_key(account))
}

/// Keeps 1,000 copies of `request` open, and reconnects if the validator closes the connection.
async fn flood_validator(
    test: &TestCluster,
    credential: Option<&DelegateCredential>,
    request: Request,
) {
    loop {
        let connection = match credential {
            Some(credential) => connect_as_delegate(test, credential).await,
            None => ValidatorConnection::connect(test.get_network(), VALIDATOR, None).await,
        };
        let connection = connection.unwrap();
        let mut responses =
            stream::repeat_with(|| connection.send_request(request.clone())).buffer_unordered(1000);
        while let Some(Ok(_)) = responses.next().await {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wallet_and_catch_up_complete_during_floods_of_queries_for_the_largest_locks() {
    const LOCK_COUNT: usize = 200;
    let test = TestCluster::start(&[MAX_OUTPUTS as u64; LOCK_COUNT + 1]).await;
    // Its relay would complete the locked transfers.
    test.get_relay(0).kill().await.unwrap();
    for account in 1..=LOCK_COUNT {
        assert_eq!(test.request_vote(0, &sign_largest_transfer(&test, account)).await.reasons, []);
    }
    let credential = create_credential(&test, 2 * TIMEOUT);
    let own_lock = Request::QuerySlots(vec![(&sign_largest_transfer(&test, 1)).into()]);
    let honest_clients = async {
        for sequence in 0..20 {
            let transfer = test.keys.sign_transfer(0, sequence, &[(0, 1)]);
            let response =
                test.send_request(0, Request::QuerySlots(vec![(&transfer).into()])).await;
            assert!(matches!(response, Response::Slots(_)), "{response:?}");
            test.apply_transfer(0, &transfer).await;
        }
        // Only the flooded validator has these certificates.
        test.wait_for_status(1, |status| status.applied_count == 20).await;
    };
    let scenario = async {
        tokio::select! {
            () = flood_validator(&test, Some(&credential), Request::ListLocks { cursor: LockPosition::ZERO, includes_proven: false }) => {}
            () = flood_validator(&test, None, own_lock) => {}
            () = honest_clients => {}
        }
    };
    test.cluster.run_with_memory_cap(512 << 20, timeout(TIMEOUT, scenario)).await.unwrap().unwrap();
}

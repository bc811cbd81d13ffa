//! The work of queries: bounded in bytes, charged to their connection, and dropped with it.

use std::{collections::VecDeque, time::Duration};

use quorumpay_ledger::LockEntryFormat;
use quorumpay_protocol::{
    Address, Amount, LockPosition, Memo, Sequence, SignedTransfer, Slot, Transfer,
    limits::{MAX_MEMO_BYTES, TARGET_LIST_BYTES},
    message::{Envelope, ReadRequest, Request, Response},
    testing::TestNetwork,
};
use quorumpay_validator::{
    Action, Effect, Event, RequestSource, Role, RoutedResponse, ValidatorComponents,
};

use crate::support::{BALANCE, Cluster, build_vote_request};

const FLOODER: RequestSource = RequestSource::new(1, Role::Public);
const WALLET: RequestSource = RequestSource::new(2, Role::Public);

/// Locks the largest transfer that `account` can fund at validator 0.
fn lock_large_transfer(cluster: &mut Cluster, account: usize) -> SignedTransfer {
    let sender = TestNetwork::derive_address(account);
    let memo = Memo::new(&[0; MAX_MEMO_BYTES]).unwrap();
    let actions = vec![
        quorumpay_protocol::Output { recipient: sender, amount: Amount(1), memo };
        BALANCE as usize
    ];
    let transfer = Transfer::new(Slot { sender, sequence: Sequence::ZERO }, actions).unwrap();
    let signed =
        transfer.sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(account));
    cluster.send_request(0, build_vote_request(vec![signed.clone()]));
    signed
}

/// Runs jobs in order, and only while the state machine has nothing else to do.
fn run_with_slow_worker(
    ValidatorComponents { validator, store, .. }: &mut ValidatorComponents,
    now: Duration,
) -> Vec<RoutedResponse> {
    let (mut jobs, mut replies) = (VecDeque::new(), Vec::new());
    while !validator.is_idle() {
        match validator.poll_effect(now) {
            Some(Effect::Action(Action::Reply(reply))) => replies.push(reply),
            Some(Effect::Action(Action::Job(job))) => jobs.push_back(job),
            Some(Effect::Commit(commit)) => {
                store.commit(commit).unwrap();
                validator.handle_event(now, Event::Committed);
            }
            None if validator.run_step(now) => {}
            None => validator.handle_event(now, Event::Completed(jobs.pop_front().unwrap().run())),
        }
    }
    replies
}

#[test]
fn lock_list_is_paged_by_bytes() {
    let mut cluster = Cluster::start(4, 200);
    let locks = Vec::from_iter((0..200).map(|account| lock_large_transfer(&mut cluster, account)));
    cluster.now += quorumpay_validator::MAX_RECENT_LOCK_AGE;
    cluster.send_request(0, Request::GetStatus);

    let accounts = cluster.nodes[0].get_components().validator.get_ledger().get_accounts();
    let payloads = LockEntryFormat::Compact
        .encode_payloads(&accounts.get_shared_finder().get_latest(), &locks);
    let count_bytes = |length: &usize| payloads[..*length].iter().map(Vec::len).sum::<usize>();
    let page_length = (1..200).find(|length| count_bytes(length) >= TARGET_LIST_BYTES).unwrap();
    for (range, has_more) in [(0..page_length, true), (page_length..200, false)] {
        let response = cluster.send_request(
            0,
            Request::ListLocks { cursor: LockPosition(range.start as u64), includes_proven: false },
        );
        let cursor = range.end as u64;
        let slots = locks[range].iter().map(|lock| *lock.transfer.get_slot()).collect();
        assert_eq!(response, Response::Locks { slots, cursor: LockPosition(cursor), has_more });
    }
}

#[test]
fn connections_share_query_work_by_the_bytes_that_it_reads() {
    let mut cluster = Cluster::start(4, 2);
    let [large, small] = [lock_large_transfer(&mut cluster, 0), cluster.sign_transfer(1, 1)]
        .map(|signed| Request::QuerySlots(vec![(&signed).into()]));
    let requests = [vec![(FLOODER, large); 600], vec![(WALLET, small); 600]].concat();
    let node = &mut cluster.nodes[0];
    for (id, (client, body)) in (0..).zip(requests) {
        node.submit_request(client, Envelope { id, body });
    }
    let now = node.get_time();
    let replies = run_with_slow_worker(node.get_components(), now);

    assert!(replies.iter().all(|reply| matches!(reply.response.body, Response::Slots(_))));
    let last_index = replies.iter().rposition(|reply| reply.connection == WALLET.connection);
    // Equal turns would serve about 600 of the flooder's requests first, like a single queue.
    assert!(last_index.unwrap() < 600 + 200, "{last_index:?}");
}

#[test]
fn wallet_is_admitted_while_other_connections_fill_the_budget_of_public_queries() {
    let mut cluster = Cluster::start(4, 1);
    let request = Request::GetCertificate((&cluster.sign_transfer(0, 1)).into());
    let flooders = (0..10_000).map(|index| RequestSource::new(10 + index / 2, Role::Public));
    let requests = flooders.chain([WALLET]).map(|client| (client, request.clone()));
    let replies = cluster.exchange_requests(0, requests.collect());

    let reply = replies.iter().find(|reply| reply.connection == WALLET.connection);
    assert_eq!(reply.unwrap().response.body, Response::Certificate(None));
}

#[test]
fn closed_connection_loses_its_queries_and_keeps_its_certificate() {
    let mut cluster = Cluster::start(4, 1);
    let signed = cluster.sign_transfer(0, 1);
    let mut requests = vec![Request::QuerySlots(vec![(&signed).into()]); 100];
    requests.push(Request::Apply(vec![cluster.test.certify_batch(&[signed]).encode()]));
    let node = &mut cluster.nodes[0];
    let now = node.get_time();
    for (id, body) in (0..).zip(requests) {
        node.submit_request(FLOODER, Envelope { id, body });
    }
    node.get_components().validator.handle_event(now, Event::Disconnected(FLOODER.connection));

    node.advance_clock_to(now + node.poll_interval);
    let replies = node.poll_replies();
    assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply.response.id)), [100]);
    assert_eq!(node.get_status().applied_count, 1);
    assert!(node.get_components().validator.is_idle());
}

#[test]
fn unsigned_read_returns_the_states_of_a_signed_read() {
    let mut cluster = Cluster::start(4, 2);
    let addresses = vec![TestNetwork::derive_address(1), Address([9; 32])];
    let request = ReadRequest { nonce: [0; 16], addresses: addresses.clone() };
    let Response::Read(signed) = cluster.send_request(0, Request::Read(request)) else {
        panic!("expected a signed read")
    };
    let expected = signed.body.accounts;
    assert_ne!(expected[0], expected[1]);
    assert_eq!(
        cluster.send_request(0, Request::ReadAccounts(addresses)),
        Response::Accounts(expected)
    );
}

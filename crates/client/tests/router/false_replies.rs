//! Replies that would cost a client more than their bytes.

use std::time::Duration;

use quorumpay_client::{
    ClientConfig, GatewayRouter, Operation, Route, RouterAction, RouterEvent,
    stream::{FinalTransfers, GatewayMessage, TaggedOperation, decode_frame},
};
use quorumpay_protocol::{
    Address, IndexSet, codec,
    preflight::{Preflight, PreflightLeaf},
    testing::{TestNetwork, build_unsigned_answers, limit_work},
};

use crate::model::build_network;

#[test]
fn false_proof_is_verified_once_for_each_attempt() {
    let (now, config) = (Duration::from_secs(1), ClientConfig::new(Route::Gateways));
    let mut router = GatewayRouter::new(build_network(1), &config, 1);
    let preflight = Preflight::for_recipients([0; 16], vec![Address([9; 32])]);
    router.submit_operations(now, vec![(0, Operation::Preflight(preflight.into()))]);
    router.poll(now);
    router.handle_event(now, RouterEvent::Connected(0));
    let find_tag = |action| match action {
        RouterAction::Send(_, frame) => Some(decode_frame::<TaggedOperation>(&frame).ok()?[0].0),
        _ => None,
    };
    let tag = router.poll(now).actions.into_iter().find_map(find_tag).unwrap();
    let leaf = PreflightLeaf {
        predicate: None,
        first_index: 0,
        leaf_count: 1,
        index: 0,
        path: Vec::new(),
        reports: None,
    };
    let answers = build_unsigned_answers(vec![IndexSet::default(); 4]);
    let message = GatewayMessage::Preflights { answers, leaves: vec![(tag, leaf); 4096] };
    let frame = codec::encode(&message);
    limit_work(frame.len(), || router.handle_event(now, RouterEvent::Frame(0, frame.into())));
    assert!(router.poll(now).completions.is_empty());
}

#[test]
fn repeated_tag_copies_no_transfer() {
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(1, 1)]).transfer;
    let build_record = |tags| {
        let (ids, cover, votes) = Default::default();
        let indexes = (0..3).collect();
        FinalTransfers { tags, ids, leaf_count: 3, indexes, cover, votes }
            .into_record(|_| Some(transfer.clone()))
    };
    assert!(build_record(vec![5, 9, 7]).is_some());
    assert_eq!(build_record(vec![5, 9, 5]), None);
}

//! The abort of one operation, on a connection that several wallets share.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_client::{ClientConfig, GatewayRouter, Operation, Route, RouterAction, RouterEvent};
use quorumpay_protocol::{
    Amount, Sequence,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::model::build_network;

#[test]
fn reset_after_an_abort_ends_no_preflight_but_a_later_disconnection_does() {
    let (now, config) = (Duration::ZERO, ClientConfig::new(Route::Gateways));
    let mut router = GatewayRouter::new(build_network(1), &config, 1);
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(1, 1)]);
    let predicate =
        Predicate::Unlocked { sequence: Sequence::ZERO, balance: Amount(1), is_exact: false };
    let preflight = Preflight::for_account([0; 16], TestNetwork::derive_address(1), predicate);
    let submission = Operation::Submit { transfer, notify_spendable: false };
    router
        .submit_operations(now, vec![(0, submission), (1, Operation::Preflight(preflight.into()))]);
    router.poll(now);
    let count_completions = |router: &mut GatewayRouter, event| {
        router.handle_event(now, event);
        router.poll(now).completions.len()
    };
    assert_eq!(count_completions(&mut router, RouterEvent::Connected(0)), 0);
    assert_eq!(router.abort_operations(|tag| tag == 0), [0].into());
    assert_eq!(count_completions(&mut router, RouterEvent::Disconnected(0)), 0);
    assert_eq!(count_completions(&mut router, RouterEvent::Connected(0)), 0);
    assert_eq!(count_completions(&mut router, RouterEvent::Disconnected(0)), 1);
}

#[test]
fn abort_resets_the_silent_gateway_that_the_operation_has_left() {
    let mut router = GatewayRouter::new(build_network(2), &ClientConfig::new(Route::Gateways), 1);
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(1, 1)]);
    let submission = Operation::Submit { transfer, notify_spendable: false };
    let (mut now, mut recipients) = (Duration::ZERO, BTreeSet::new());
    router.submit_operations(now, vec![(0, submission)]);
    while recipients.len() < 2 {
        let actions = router.poll(now).actions;
        if actions.is_empty() {
            now = router.get_next_timeout().unwrap();
        }
        for action in actions {
            match action {
                RouterAction::Connect(index) => {
                    router.handle_event(now, RouterEvent::Connected(index))
                }
                RouterAction::Send(index, _) => drop(recipients.insert(index)),
                RouterAction::Close(_) => {}
            }
        }
    }
    assert_eq!(router.abort_operations(|tag| tag == 0), recipients);
}

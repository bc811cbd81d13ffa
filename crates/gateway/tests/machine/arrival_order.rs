//! Wallets that each resend one payment, as the HTTP SDKs do, are served in the order of their first arrival.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_client::{Failure, Operation, Outcome, Reply};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    Amount, Sequence,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::simulation::{Simulation, build_submission};

const WALLET_COUNT: usize = 6000;
/// A wallet's longest backoff, and a gateway's longest time in the queue.
const MAX_ATTEMPT_INTERVAL_MS: u64 = 2000 + 350;

/// A preflight and a transfer that meet a full window each.
const SECOND_PAYMENT_MS: u64 = 1000;

#[derive(Clone, Copy)]
struct Attempt {
    wallet: usize,
    sequence: u64,
    is_preflight: bool,
    failure_count: u32,
}

/// One wallet arrives per millisecond for 4 s, and then one every 4 ms. The validators serve under 500 per second.
/// One in a hundred has a second payment, which waits for its first.
/// Returns the time at which each wallet has arrived, and that of its last certificate, in milliseconds.
fn run_wallets(
    has_preflights: bool,
    get_client: fn(u64) -> ClientId,
    get_backoff_ms: fn(Attempt) -> u64,
) -> Vec<(u64, u64)> {
    let mut simulation = Simulation::new();
    simulation.service_time_per_byte = Duration::from_micros(if has_preflights { 7 } else { 13 });
    let get_arrival_ms = |wallet: usize| (wallet + 3 * wallet.saturating_sub(4000)) as u64;
    let mut due = BTreeMap::from_iter((0..WALLET_COUNT).map(|wallet| {
        let attempt =
            Attempt { wallet, sequence: 0, is_preflight: has_preflights, failure_count: 0 };
        ((get_arrival_ms(wallet), wallet), attempt)
    }));
    let (mut open, mut times) = (BTreeMap::new(), BTreeMap::new());
    for now_ms in (0..60_000).step_by(5) {
        while let Some(entry) = due.first_entry().filter(|entry| entry.key().0 <= now_ms) {
            let attempt = entry.remove();
            let operation = build_operation(&simulation.cluster.test, attempt);
            open.insert(
                simulation.submit_operation(get_client(attempt.wallet as u64), operation),
                attempt,
            );
        }
        simulation.run_for(5);
        for (tag, (_, reply)) in std::mem::take(&mut simulation.replies) {
            let attempt @ Attempt { wallet, failure_count, .. } = open[&tag];
            match reply {
                Reply::Outcome(Outcome::Final(_))
                    if wallet % 100 == 99 && attempt.sequence == 0 =>
                {
                    let next = Attempt {
                        wallet,
                        sequence: 1,
                        is_preflight: has_preflights,
                        failure_count: 0,
                    };
                    due.insert((now_ms, wallet), next);
                }
                Reply::Outcome(Outcome::Final(_)) => {
                    times.insert(wallet, (get_arrival_ms(wallet), now_ms));
                }
                Reply::Preflight(_) => {
                    due.insert(
                        (now_ms, wallet),
                        Attempt { is_preflight: false, failure_count: 0, ..attempt },
                    );
                }
                Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded) => {
                    let retry = Attempt { failure_count: failure_count + 1, ..attempt };
                    due.insert((now_ms + get_backoff_ms(attempt), wallet), retry);
                }
                reply => panic!("wallet {wallet} got {reply:?}"),
            }
        }
        if times.len() == WALLET_COUNT {
            return times.into_values().collect();
        }
    }
    panic!("only {} payments are final after a minute", times.len());
}

fn build_operation(test: &TestNetwork, attempt: Attempt) -> Operation {
    if !attempt.is_preflight {
        return build_submission(test.sign_transfer(attempt.wallet, attempt.sequence, &[(1, 1)]));
    }
    let (key, nonce) =
        (TestNetwork::derive_account_key(attempt.wallet), [attempt.failure_count as u8; 16]);
    let predicate = Predicate::Unlocked {
        sequence: Sequence(attempt.sequence),
        balance: Amount(1),
        is_exact: false,
    };
    let preflight = Preflight::for_account(nonce, (&key).into(), predicate);
    Operation::Preflight(preflight.sign(test.network.get_id(), &key))
}

fn get_wallet_backoff_ms(attempt: Attempt) -> u64 {
    (20 << attempt.failure_count.min(7)).min(2000)
}

/// Returns the latency that each wallet would have if the same certificates had come in the order of arrival.
fn compute_ordered_latencies(times: &[(u64, u64)]) -> Vec<u64> {
    let mut final_times = Vec::from_iter(times.iter().map(|(_, final_ms)| *final_ms));
    final_times.sort_unstable();
    times
        .iter()
        .zip(final_times)
        .map(|((arrival_ms, _), final_ms)| final_ms.saturating_sub(*arrival_ms))
        .collect()
}

#[test]
fn slowest_wallet_waits_one_attempt_longer_than_in_the_order_of_arrival() {
    let own_address: fn(u64) -> ClientId = |wallet| ClientId::new(1 + wallet, 1);
    let shared_address: fn(u64) -> ClientId = |_| ClientId::new(1, 1);
    for (has_preflights, get_client) in
        [(false, own_address), (true, own_address), (false, shared_address), (true, shared_address)]
    {
        let times = run_wallets(has_preflights, get_client, get_wallet_backoff_ms);
        let expected = compute_ordered_latencies(&times).into_iter().max().unwrap();
        assert!(expected > 3000, "the backlog lasts only {expected} ms");
        for (wallet, (arrival_ms, final_ms)) in times.into_iter().enumerate() {
            let actual = final_ms - arrival_ms;
            let second_payment_ms = if wallet % 100 == 99 { SECOND_PAYMENT_MS } else { 0 };
            assert!(
                actual <= expected + MAX_ATTEMPT_INTERVAL_MS + second_payment_ms,
                "has_preflights {has_preflights}, wallet {wallet}: {actual} ms, against {expected}"
            );
        }
    }
}

#[test]
fn faster_resends_gain_at_most_the_backoff_of_the_others() {
    let get_backoff_ms = |attempt: Attempt| match attempt.wallet % 10 {
        0 => 0,
        _ => get_wallet_backoff_ms(attempt),
    };
    let times = run_wallets(false, |wallet| ClientId::new(1 + wallet, 1), get_backoff_ms);
    let ordered_latencies = compute_ordered_latencies(&times);
    let gains = (times.iter().zip(ordered_latencies).step_by(10))
        .map(|((arrival_ms, final_ms), ordered)| ordered.saturating_sub(final_ms - arrival_ms));
    let gain = gains.max().unwrap();
    assert!(gain <= MAX_ATTEMPT_INTERVAL_MS, "a wallet without a backoff gains {gain} ms");
}

#[test]
#[should_panic(expected = "known issue: the slowest wallet")]
fn known_issue_backoff_of_wallets_exceeds_the_order_ratio() {
    let times = run_wallets(true, |wallet| ClientId::new(1 + wallet, 1), get_wallet_backoff_ms);
    let expected = compute_ordered_latencies(&times).into_iter().max().unwrap();
    let actual = times.iter().map(|(arrival_ms, final_ms)| final_ms - arrival_ms).max().unwrap();
    assert!(
        10 * actual <= 13 * expected,
        "known issue: the slowest wallet takes {actual} ms, against {expected}"
    );
}

//! The pages of locks that a recovery report lists.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_ledger::{AccountIndex, Ledger};
use quorumpay_protocol::testing::TestNetwork;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const ACCOUNT_COUNT: usize = 60;

/// Locks, proves, archives or applies slots at random, and keeps `locked` equal to the locked slots.
fn change_slots(
    network: &TestNetwork,
    ledger: &mut Ledger,
    locked: &mut BTreeSet<(u32, u64)>,
    rng: &mut impl Rng,
    change_count: usize,
) {
    for _ in 0..change_count {
        let sender = rng.random_range(0..ACCOUNT_COUNT);
        let sequence = read_states(ledger, ACCOUNT_COUNT)[sender].next_sequence;
        let pair = [1, 2].map(|amount| network.sign_transfer(sender, sequence.0, &[(0, amount)]));
        match rng.random_range(0..8) {
            0 => ledger.store_proof(pair.into()),
            1 => drop(ledger.archive_old_locks(Duration::MAX)),
            2 | 3 => {
                apply_batch(network, ledger, &pair[..1]);
                locked.remove(&(sender as u32, sequence.0));
            }
            _ => {
                vote_on(ledger, &pair[..rng.random_range(1..=2)]);
                locked.insert((sender as u32, sequence.0));
            }
        }
    }
}

#[test]
fn pages_list_exactly_the_pending_locks_of_the_cutoff_while_slots_change() {
    let network = TestNetwork::new(4, &[1000; ACCOUNT_COUNT]);
    for seed in 0..50 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut ledger, mut locked) = (create_ledger(&network), BTreeSet::new());
        change_slots(&network, &mut ledger, &mut locked, &mut rng, 80);
        let (cutoff, locked_at_cutoff) = (ledger.get_log().get_position(), locked.clone());
        let mut next = Some(AccountIndex(0));
        while let Some(start) = next {
            change_slots(&network, &mut ledger, &mut locked, &mut rng, 6);
            let locks;
            (locks, next) = ledger.get_locks().list_locks(start, rng.random_range(1..6), cutoff);
            let range = start.0..next.map_or(u32::MAX, |end| end.0);
            let pending = locked.intersection(&locked_at_cutoff).map(|(account, _)| *account);
            let expected = Vec::from_iter(pending.filter(|account| range.contains(account)));
            let listed = Vec::from_iter(locks.iter().map(|(account, _)| account.0));
            assert_eq!(listed, expected, "seed {seed}, accounts {range:?}");
            assert!(!range.is_empty() && locks.iter().all(|(_, transfers)| transfers.len() == 1));
        }
    }
}

#[test]
fn long_run_of_later_locks_does_not_hide_the_locks_behind_it() {
    // More archived slots than one page scans.
    const LATER_COUNT: usize = 70_000;
    let network = TestNetwork::new(4, &vec![100; LATER_COUNT + 2]);
    let mut ledger = create_ledger(&network);
    let lock_accounts = |ledger: &mut Ledger, accounts: &[usize]| {
        let transfers =
            accounts.iter().map(|account| network.sign_transfer(*account, 0, &[(0, 1)]));
        assert!(vote_on(ledger, &Vec::from_iter(transfers)).iter().all(Option::is_none));
    };
    lock_accounts(&mut ledger, &[LATER_COUNT, LATER_COUNT + 1]);
    let cutoff = ledger.get_log().get_position();
    Vec::from_iter(0..LATER_COUNT).chunks(2000).for_each(|batch| lock_accounts(&mut ledger, batch));
    while ledger.archive_old_locks(Duration::MAX) {}

    let (mut locks, mut next) = ledger.get_locks().list_locks(AccountIndex(0), 10, cutoff);
    assert!(locks.is_empty());
    // Each page scans 8,192 slots.
    for _ in 0..LATER_COUNT / 8192 {
        assert!(locks.is_empty());
        (locks, next) = ledger.get_locks().list_locks(next.unwrap(), 10, cutoff);
    }
    let listed = Vec::from_iter(locks.iter().map(|(account, _)| account.0 as usize));
    assert_eq!((listed, next), (vec![LATER_COUNT, LATER_COUNT + 1], None));
}

#[test]
fn adopted_conflict_archives_each_transfer_once() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    for amount in [1, 2, 1, 2] {
        let reported = hash_batch(&ledger, &[network.sign_transfer(0, 0, &[(0, amount)])]);
        ledger.adopt_locks(&reported, Duration::ZERO);
    }
    assert_eq!((ledger.get_counts().proofs, ledger.take_changes().locks.len()), (1, 2));
}

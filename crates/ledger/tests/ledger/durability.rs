use std::time::Duration;

use quorumpay_ledger::{
    HashedBatch, Inconsistency, Ledger, LedgerLoader, LoadError, LockedId, RecordSource,
    count_base_rows,
};
use quorumpay_protocol::{
    Address, Amount, Batch, Incarnation, LockPosition, Network, NetworkFile, Signed,
    SignedTransfer, ValidatorIndex, compact::AccountIndex, genesis::write_genesis,
    message::RefusalReason, testing::TestNetwork,
};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const ACCOUNT_COUNT: usize = 12;

/// Spreads the funded accounts over a table that takes a snapshot several steps to scan.
fn create_sparse_network(balances: &[u64]) -> TestNetwork {
    let mut network = TestNetwork::new(4, balances);
    let accounts = (0..balances.len() * 9000).map(|index| match index % 9000 {
        0 => (TestNetwork::derive_address(index / 9000), Amount(balances[index / 9000])),
        _ => (Address(std::array::from_fn(|byte| index.to_le_bytes()[byte % 8])), Amount::ZERO),
    });
    network.genesis.clear();
    let genesis = write_genesis(accounts, &mut network.genesis).unwrap();
    network.network =
        Network::new(NetworkFile { genesis, ..network.network.get_file().clone() }).unwrap().into();
    network
}

fn create_loader(network: &TestNetwork) -> LedgerLoader {
    LedgerLoader::new(create_ledger(network), u64::MAX)
}

pub fn rebuild_ledger(network: &TestNetwork, chunks: &[Vec<u8>], log: &[Vec<u8>]) -> Ledger {
    let mut loader = create_loader(network);
    chunks.iter().for_each(|chunk| loader.load_snapshot_chunk(chunk).unwrap());
    for payload in log.iter().filter(|payload| !payload.is_empty()) {
        loader.replay_payload(payload).unwrap();
    }
    loader.finish_replay().unwrap()
}

/// Returns everything that a restart must preserve. It changes the ledger.
fn describe_state(
    mut ledger: Ledger,
    probes: &[SignedTransfer],
) -> impl PartialEq + std::fmt::Debug + use<> {
    let counts = ledger.get_counts();
    let positions = (ledger.get_log().get_archive_cursor(), ledger.get_log().get_position());
    let records: Vec<_> = probes
        .iter()
        .map(|p| ledger.get_accounts().find_last_record(p.transfer.get_slot()))
        .collect();
    let addresses = Vec::from_iter((0..ACCOUNT_COUNT).map(TestNetwork::derive_address));
    let states =
        [read_states(&ledger, ACCOUNT_COUNT), ledger.get_locks().read_public_accounts(&addresses)];
    (states, counts, positions, records, vote_on(&mut ledger, probes))
}

#[test]
fn snapshot_taken_during_changes_equals_the_log_up_to_its_start() {
    let balances = [900, 50, 4000, 10, 77, 300];
    let network = create_sparse_network(&balances);
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(&balances, ACCOUNT_COUNT);
        let mut transfers: Vec<_> =
            (0..80).map(|_| model.generate_transfer(&network, &mut rng)).collect();
        transfers.chunks_mut(4).for_each(|group| group.shuffle(&mut rng));
        let rivals =
            (0..ACCOUNT_COUNT).flat_map(|sender| (0..14).map(move |sequence| (sender, sequence)));
        let mut probes: Vec<_> = rivals
            .map(|(sender, sequence)| network.sign_transfer(sender, sequence, &[(99, 1)]))
            .collect();
        probes.extend(transfers.clone());

        let mut ledger = create_ledger(&network);
        let (mut log, mut chunks, start) = (Vec::new(), Vec::new(), rng.random_range(1..60));
        for (step, transfer) in transfers.into_iter().enumerate() {
            if step == start {
                ledger.start_snapshot();
            } else if step % 4 == 0 {
                chunks.extend(ledger.continue_snapshot(0));
            }
            probes.shuffle(&mut rng);
            vote_on(&mut ledger, &probes[..20]);
            if step % 9 == 0 {
                ledger.set_recovering(false);
            }
            ledger
                .archive_old_locks(quorumpay_ledger::MAX_RECENT_LOCK_AGE * rng.random_range(0..2));
            ledger.apply_record(&certify_batch(&network, &[transfer]), RecordSource::Live);
            log.push(ledger.take_changes().log);
        }
        chunks.extend(std::iter::from_fn(|| ledger.continue_snapshot(0)));
        assert!(chunks.len() > 3);

        let rebuild = |chunks: &[Vec<u8>], log: &[Vec<u8>]| {
            describe_state(rebuild_ledger(&network, chunks, log), &probes)
        };
        assert_eq!(rebuild(&chunks, &[]), rebuild(&[], &log[..start]), "seed {seed}");
        assert_eq!(rebuild(&chunks, &log[start..]), describe_state(ledger, &probes), "seed {seed}");
    }
}

/// Each certificate arrives once, so only the deferred set can apply one that came too early.
#[test]
fn deferred_transfers_are_released_after_restarts_from_snapshots_and_logs() {
    let balances = [1000, 300];
    let network = TestNetwork::new(4, &balances);
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(&balances, ACCOUNT_COUNT);
        let mut transfers: Vec<_> =
            (0..60).map(|_| model.generate_transfer(&network, &mut rng)).collect();
        // The deferred set becomes empty after each group.
        transfers.chunks_mut(rng.random_range(2..30)).for_each(|group| group.shuffle(&mut rng));

        let (mut ledger, mut chunks, mut log) = (create_ledger(&network), Vec::new(), Vec::new());
        for batch in transfers.chunks(rng.random_range(1..4)) {
            ledger.apply_record(&certify_batch(&network, batch), RecordSource::CatchUp);
            log.push(ledger.take_changes().log);
            if rng.random_ratio(1, 4) {
                ledger.start_snapshot();
                chunks = std::iter::from_fn(|| ledger.continue_snapshot(0)).collect();
                log.clear();
            }
            if rng.random_ratio(1, 4) {
                ledger = rebuild_ledger(&network, &chunks, &log);
            }
        }
        assert_eq!(read_states(&ledger, ACCOUNT_COUNT), model.states, "seed {seed}");
        assert_eq!(ledger.get_counts().deferred_transfers, 0, "seed {seed}");
    }
}

#[test]
fn archived_lock_accepts_only_its_transfer_after_restarts_whenever_its_proof_came() {
    let network = TestNetwork::new(4, &[100; 3]);
    let [locked, others] = [1, 2]
        .map(|amount| [0, 1, 2].map(|sender| network.sign_transfer(sender, 0, &[(0, amount)])));
    let mut ledger = create_ledger(&network);
    ledger.store_proof(vec![others[0].clone(), locked[0].clone()]);
    vote_on(&mut ledger, &locked);
    ledger.store_proof(vec![others[1].clone()]);
    for _ in 0..3 {
        ledger.take_changes();
        ledger = rebuild_ledger(&network, &take_snapshot(&mut ledger, 0), &[]);
        assert_eq!(vote_on(&mut ledger, &others), [Some(RefusalReason::Conflict); 3]);
        assert_eq!(vote_on(&mut ledger, &locked), [None; 3]);
        ledger.archive_old_locks(Duration::MAX);
        assert_eq!((ledger.get_counts().locks, ledger.get_counts().proofs), (3, 3));
    }
    apply_batch(&network, &mut ledger, &others);
    assert_eq!((ledger.get_counts().locks, ledger.get_counts().proofs), (0, 0));
}

/// Replaces the first occurrence of `old` in the chunks of a snapshot.
fn replace_bytes(chunks: &mut [Vec<u8>], old: &[u8], new: &[u8]) {
    let find_offset = |chunk: &[u8]| chunk.windows(old.len()).position(|window| window == old);
    let (offset, chunk) =
        chunks.iter_mut().find_map(|chunk| Some((find_offset(chunk)?, chunk))).unwrap();
    chunk.splice(offset..offset + old.len(), new.iter().copied());
}

#[test]
fn recovered_validator_withholds_the_locks_that_its_snapshot_may_not_list() {
    let network = TestNetwork::new(4, &[100; 2]);
    let (mut ledger, own_index) = (create_ledger(&network), ValidatorIndex(0));
    let (committee, key) = (network.network.get_committee(), &network.validator_keys[0]);
    ledger.record_announcement(Signed::sign(committee, own_index, key, &(), Incarnation(1)));
    // The lost disk may have applied either lock. The sender of the second has also equivocated.
    vote_on(&mut ledger, &[0, 1].map(|sender| network.sign_transfer(sender, 0, &[(0, 1)])));
    ledger.store_proof(vec![network.sign_transfer(1, 0, &[(0, 2)])]);
    ledger.take_changes();
    let snapshot = take_snapshot(&mut ledger, 0);
    // The marker follows the checkpoint table.
    let table = borsh::to_vec(&(8u8, ledger.get_checkpoints())).unwrap();
    for (release, marker, expected) in [
        ("0.3.0", &[][..], [true, true]),
        ("0.4.0", &[14], [false, true]),
        ("0.5.0", &[15], [false, false]),
    ] {
        let mut chunks = snapshot.clone();
        replace_bytes(&mut chunks, &[&table[..], &[15]].concat(), &[&table, marker].concat());
        for (index, expected) in [(ValidatorIndex(1), [false; 2]), (own_index, expected)] {
            let mut chunks = chunks.clone();
            for _ in 0..2 {
                let mut loader = create_loader(&network);
                chunks.iter().for_each(|chunk| loader.load_snapshot_chunk(chunk).unwrap());
                loader.withhold_unlisted_accounts(index);
                let mut ledger = loader.finish_replay().unwrap();
                let addresses = [0, 1].map(TestNetwork::derive_address);
                let states = ledger.get_locks().read_public_accounts(&addresses);
                assert_eq!(
                    [states[0].is_withheld(), states[1].is_withheld()],
                    expected,
                    "{release}"
                );
                chunks = take_snapshot(&mut ledger, 0);
            }
        }
    }
}

/// Returns a ledger whose lock on `signed` has only the first half of its fingerprint, as release 0.3.0
/// stored it. Any transfer that collides with `signed` on that half gives the same ledger.
fn load_truncated_lock(network: &TestNetwork, signed: &SignedTransfer) -> Ledger {
    let mut ledger = create_ledger(network);
    vote_on(&mut ledger, std::slice::from_ref(signed));
    ledger.archive_old_locks(Duration::MAX);
    ledger.take_changes();
    let (identity, _) = ledger.get_locks().find_archived_lock(signed.transfer.get_slot()).unwrap();
    let Some(LockedId::Archived(_, fingerprint)) = identity.locked_id else {
        panic!("expected an archived lock")
    };
    let mut chunks = take_snapshot(&mut ledger, 0);
    replace_bytes(&mut chunks, &fingerprint[16..], &[0; 16]);
    rebuild_ledger(network, &chunks, &[])
}

#[test]
fn truncated_fingerprint_gets_no_vote_until_it_is_completed() {
    let network = TestNetwork::new(4, &[100]);
    let [locked, other] = [1, 2].map(|amount| [network.sign_transfer(0, 0, &[(0, amount)])]);
    let mut ledger = load_truncated_lock(&network, &locked[0]);
    assert_eq!(vote_on(&mut ledger, &locked), [Some(RefusalReason::Conflict)]);
    assert_eq!(ledger.adopt_locks(&hash_batch(&ledger, &locked), Duration::ZERO), []);
    assert!(ledger.take_changes().is_empty(), "the locked transfer alone is no proof");
    let (identity, _) =
        ledger.get_locks().find_archived_lock(locked[0].transfer.get_slot()).unwrap();
    assert!(identity.matches_transfers(network.network.get_id(), &locked), "reports keep the lock");

    assert_eq!(vote_on(&mut ledger, &other), [Some(RefusalReason::Conflict)]);
    assert_eq!(ledger.get_counts().proofs, 1);
    ledger.complete_fingerprints(|_| Some(locked[0].transfer.compute_id(network.network.get_id())));
    assert_eq!(vote_on(&mut ledger, &locked), [None]);
}

#[test]
fn truncated_fingerprint_is_not_completed_from_a_repaired_entry() {
    let network = TestNetwork::new(4, &[100]);
    let copy = network.sign_transfer(0, 0, &[(0, 1)]);
    let (mut ledger, id) =
        (load_truncated_lock(&network, &copy), copy.transfer.compute_id(network.network.get_id()));
    ledger.relocate_slot(AccountIndex(0), &[(LockPosition::ZERO, id, copy.clone())]);
    assert!(!ledger.take_changes().is_empty());

    let mut ledger = rebuild_ledger(&network, &take_snapshot(&mut ledger, 0), &[]);
    ledger.complete_fingerprints(|_| Some(id));
    let (identity, _) = ledger.get_locks().find_archived_lock(copy.transfer.get_slot()).unwrap();
    assert!(identity.accepts_transfer(network.network.get_id(), &copy));
    assert_eq!(vote_on(&mut ledger, &[copy]), [Some(RefusalReason::Conflict)]);
}

#[test]
fn locked_slot_of_a_format_1_snapshot_keeps_its_lock_and_proof() {
    let network = TestNetwork::new(4, &[100]);
    let transfers = [1, 2].map(|amount| network.sign_transfer(0, 0, &[(0, amount)]));
    let mut chunks = take_snapshot(&mut create_ledger(&network), 0);
    let (tag, account, locked_id) =
        (6u8, 0u8, Some(transfers[0].transfer.compute_id(network.network.get_id())));
    chunks[0]
        .extend(borsh::to_vec(&(tag, account, locked_id, Some(4u64), Some([4u64, 9]))).unwrap());

    let mut ledger = rebuild_ledger(&network, &chunks, &[]);
    assert_eq!(vote_on(&mut ledger, &transfers), [None, Some(RefusalReason::Conflict)]);
    let locations = ledger.get_locks().locate_slots(&[*transfers[0].transfer.get_slot()]);
    assert_eq!(
        format!("{locations:?}"),
        "[Open { lock: Some(Archive(4)), proof: Some([Archive(4), Archive(9)]) }]"
    );
}

#[test]
fn foreign_genesis_and_unknown_version_are_errors() {
    let (network, other) = (TestNetwork::new(4, &[100]), TestNetwork::new(4, &[101]));
    let result = Ledger::from_genesis(network.network.clone(), &other.genesis[..]);
    assert!(matches!(result, Err(LoadError::Genesis(_))));
    assert!(matches!(
        create_loader(&network).replay_payload(&[3, 0]),
        Err(LoadError::UnsupportedVersion { expected: 2, actual: 3 })
    ));
}

#[test]
fn unknown_kind_of_log_entry_or_snapshot_item_is_named_in_the_error() {
    let mut loader = create_loader(&TestNetwork::new(4, &[100]));
    let errors =
        [loader.replay_payload(&[2, 99]).err(), loader.load_snapshot_chunk(&[2, 99]).err()];
    for (error, type_name) in errors.into_iter().zip(["log entry", "snapshot item"]) {
        let expected =
            format!("the {type_name} of kind 99 is malformed, or unknown to this release");
        assert!(error.unwrap().to_string().contains(&expected));
    }
}

/// Returns the chunk of a snapshot after a payment of 5 to a new account, and the chunk of its inherited base.
fn build_chunks_with_new_account(network: &TestNetwork) -> [Vec<u8>; 2] {
    let mut source = create_ledger(network);
    apply_batch(network, &mut source, &[network.sign_transfer(0, 0, &[(1, 5)])]);
    source.take_changes();
    let base = take_snapshot(&mut source, 0).remove(1);
    let [chunk] = take_snapshot(&mut source, 1).try_into().unwrap();
    [chunk, base]
}

fn take_snapshot(ledger: &mut Ledger, base_row_count: u32) -> Vec<Vec<u8>> {
    ledger.start_snapshot();
    std::iter::from_fn(|| ledger.continue_snapshot(base_row_count.into())).collect()
}

fn load_snapshot(network: &TestNetwork, chunks: &[Vec<u8>]) -> Result<(), LoadError> {
    let mut loader = create_loader(network);
    chunks.iter().try_for_each(|chunk| loader.load_snapshot_chunk(chunk))?;
    loader.check_snapshot()
}

#[test]
fn snapshot_size_does_not_grow_with_unchanged_accounts_outside_the_genesis() {
    let network = TestNetwork::new(4, &[1 << 20]);
    let [small, large] = [2, 100].map(|opened_count| {
        let mut ledger = create_ledger(&network);
        let outputs: Vec<_> = (1..=opened_count).map(|recipient| (recipient, 5)).collect();
        apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 0, &outputs)]);
        apply_batch(&network, &mut ledger, &[network.sign_transfer(1, 0, &[(2, 1)])]);
        ledger.take_changes();
        take_snapshot(&mut ledger, opened_count as u32).concat().len()
    });
    assert_eq!(small, large);
}

#[test]
fn snapshots_that_share_a_base_are_exact_although_accounts_change_between_their_steps() {
    const OPENED_COUNT: usize = 60;
    let network = TestNetwork::new(4, &[1 << 40]);
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(&[1 << 40], OPENED_COUNT);
        let (mut ledger, mut base) = (create_ledger(&network), Vec::<Vec<u8>>::new());
        for _ in 0..12 {
            // Storage drops a small last part, and that of an abandoned snapshot.
            base.pop_if(|_| rng.random_ratio(1, 3));
            let row_count: u32 = base.iter().filter_map(|chunk| count_base_rows(chunk)).sum();
            let (expected, mut chunks) = (model.states.clone(), Vec::new());
            ledger.take_changes();
            ledger.start_snapshot();
            loop {
                apply_batch(&network, &mut ledger, &[model.generate_transfer(&network, &mut rng)]);
                match ledger.continue_snapshot(row_count.into()) {
                    Some(chunk) if count_base_rows(&chunk).is_some() => base.push(chunk),
                    Some(chunk) => chunks.push(chunk),
                    None => break,
                }
            }
            chunks.extend(base.clone());
            assert_eq!(
                read_states(&rebuild_ledger(&network, &chunks, &[]), OPENED_COUNT),
                expected
            );
        }
    }
}

#[test]
fn transfer_that_reached_the_base_but_not_the_log_is_absent_from_later_snapshots() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 0, &[(1, 5), (2, 5)])]);
    let expected = read_states(&ledger, 3);
    ledger.take_changes();
    ledger.start_snapshot();
    let mut chunks = Vec::from_iter(ledger.continue_snapshot(0));
    apply_batch(&network, &mut ledger, &[network.sign_transfer(1, 0, &[(2, 3)])]);
    let base = ledger.continue_snapshot(0).unwrap();
    assert_eq!(count_base_rows(&base), Some(2));

    for restart_count in 1..=3 {
        chunks.push(base.clone());
        let mut ledger = rebuild_ledger(&network, &chunks, &[]);
        assert_eq!(read_states(&ledger, 3), expected, "after {restart_count} restarts");
        chunks = take_snapshot(&mut ledger, 2);
    }
}

#[test]
fn snapshot_with_another_supply_is_an_error() {
    let network = TestNetwork::new(4, &[100]);
    let mut chunks = build_chunks_with_new_account(&network);
    // The base ends with the account's balance.
    let offset = chunks[1].len() - 8;

    let results = [5, 6].map(|balance| {
        chunks[1][offset] = balance;
        load_snapshot(&network, &chunks)
    });
    assert!(matches!(results, [Ok(()), Err(LoadError::Inconsistent(_))]), "{results:?}");
    let message = results[1].as_ref().unwrap_err().to_string();
    assert!(message.ends_with("add up to 101 base units, but the supply is 100"), "{message}");
}

#[test]
fn log_that_locks_or_applies_a_slot_twice_is_an_error() {
    let network = TestNetwork::new(4, &[100]);
    let transfers = [network.sign_transfer(0, 0, &[(0, 5)])];
    let expected = *transfers[0].transfer.get_slot();
    let replay_twice = |payload: Vec<u8>| {
        let mut loader = create_loader(&network);
        loader.replay_payload(&payload).unwrap();
        match loader.replay_payload(&payload).and_then(|_| loader.finish_replay()) {
            Err(LoadError::Inconsistent(inconsistency)) => inconsistency,
            other => panic!("expected an inconsistency, got {:?}", other.err()),
        }
    };
    let mut ledger = create_ledger(&network);
    vote_on(&mut ledger, &transfers);
    let error = replay_twice(ledger.take_changes().log);
    assert!(matches!(error, Inconsistency::RepeatedLock(slot) if slot == expected), "{error}");
    apply_batch(&network, &mut ledger, &transfers);
    let error = replay_twice(ledger.take_changes().log);
    assert!(
        matches!(error, Inconsistency::TransferNotApplicable { slot, .. } if slot == expected),
        "{error}"
    );
}

#[test]
fn snapshot_is_exact_when_more_rows_change_than_one_step_writes() {
    // One step writes 16,384 copied rows.
    const SENDER_COUNT: usize = 20_000;
    let network = TestNetwork::new(4, &vec![100; SENDER_COUNT]);
    let transfers: Vec<_> =
        (0..SENDER_COUNT).map(|sender| network.sign_transfer(sender, 0, &[(0, 1)])).collect();
    let mut ledger = create_ledger(&network);
    for batch in transfers.chunks(2000) {
        vote_on(&mut ledger, batch);
    }
    while ledger.archive_old_locks(Duration::MAX) {}
    ledger.take_changes();
    let summarize_ledger = |ledger: &Ledger| {
        let pages =
            [0, 16_384].map(|start| ledger.get_accounts().compute_audit_page(start, 0, None));
        (ledger.get_counts(), pages.map(|page| page.checksums))
    };
    let expected = summarize_ledger(&ledger);
    assert_eq!(expected.0.locks, SENDER_COUNT as u64);

    ledger.start_snapshot();
    for batch in transfers.chunks(2000) {
        apply_batch(&network, &mut ledger, batch);
    }
    let chunks: Vec<_> = std::iter::from_fn(|| ledger.continue_snapshot(0)).collect();
    assert_eq!((ledger.get_counts().locks, chunks.len()), (0, 2));
    assert_eq!(summarize_ledger(&rebuild_ledger(&network, &chunks, &[])), expected);
}

#[test]
fn snapshot_whose_base_is_missing_truncated_or_repeated_is_an_error() {
    let network = TestNetwork::new(4, &[100]);
    let [chunk, base] = build_chunks_with_new_account(&network);
    for (rest, expected) in [
        (vec![], "1 of its 2 accounts"),
        (vec![base[..base.len() - 1].to_vec()], "ends inside a row"),
        (vec![base.clone(), base], "expected accounts 2..2"),
        (vec![chunk.clone()], "two headers"),
    ] {
        let error = load_snapshot(&network, &[vec![chunk.clone()], rest].concat()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn snapshot_address_for_a_genesis_or_absent_account_is_an_error() {
    let network = TestNetwork::new(4, &[100]);
    let mut chunks = build_chunks_with_new_account(&network);

    let results = [0, 1, 2].map(|index| {
        // The index of the first row follows the version and the tag.
        chunks[1][2] = index;
        load_snapshot(&network, &chunks)
    });
    use LoadError::Inconsistent;
    assert!(matches!(results, [Err(Inconsistent(_)), Ok(()), Err(Inconsistent(_))]), "{results:?}");
}

#[test]
fn account_count_beyond_the_size_of_the_snapshot_is_an_error_before_any_allocation() {
    let network = TestNetwork::new(4, &[100]);
    let mut chunk = take_snapshot(&mut create_ledger(&network), 0).remove(0);
    // The count follows the version, a tag and the network id.
    chunk[34..38].copy_from_slice(&100_000u32.to_le_bytes());
    let mut loader = LedgerLoader::new(create_ledger(&network), chunk.len() as u64);
    let result = loader.load_snapshot_chunk(&chunk);
    assert!(matches!(result, Err(LoadError::Inconsistent(Inconsistency::TooManyAccounts { .. }))));
}

#[test]
fn unreadable_lock_of_a_snapshot_may_credit_its_senders_balance_to_any_account() {
    let network = TestNetwork::new(4, &[100; 2]);
    let mut ledger = create_ledger(&network);
    vote_on(&mut ledger, &[network.sign_transfer(0, 0, &[(1, 7)])]);
    ledger.archive_old_locks(Duration::MAX);
    ledger.take_changes();
    let mut ledger = rebuild_ledger(&network, &take_snapshot(&mut ledger, 0), &[]);
    assert_eq!(get_late_total(&mut ledger, 1, 1), u64::MAX);
    ledger.load_late_credits(|_| None);
    assert_eq!([1, 2].map(|recipient| get_late_total(&mut ledger, 1_000, recipient)), [100; 2]);
}

fn get_late_total(ledger: &mut Ledger, seconds: u64, recipient: usize) -> u64 {
    let now = Duration::from_secs(seconds);
    while ledger.archive_old_locks(now) {}
    ledger.list_late_credits(now).get_total(&TestNetwork::derive_address(recipient)).0
}

#[test]
fn loaded_lock_is_a_late_credit_from_the_first_tick() {
    let network = TestNetwork::new(4, &[100; 2]);
    let mut ledger = create_ledger(&network);
    vote_on(&mut ledger, &[network.sign_transfer(0, 0, &[(1, 7)])]);
    ledger.take_changes();
    let mut ledger = rebuild_ledger(&network, &take_snapshot(&mut ledger, 0), &[]);
    assert_eq!(
        [1_000, 1_002, 9_000].map(|seconds| get_late_total(&mut ledger, seconds, 1)),
        [7; 3]
    );
}

#[test]
fn inherited_lock_is_a_late_credit_at_once() {
    let network = TestNetwork::new(4, &[100; 2]);
    let mut ledger = create_ledger(&network);
    let batch = Batch { transfers: vec![network.sign_transfer(0, 0, &[(1, 7)])] };
    let batch = HashedBatch::new(batch.into(), network.network.get_id());
    ledger.adopt_locks(&batch, Duration::from_secs(10));
    assert_eq!(get_late_total(&mut ledger, 10, 1), 7);
}

#[test]
fn smallest_locks_beyond_the_capacity_may_credit_any_account() {
    let network = TestNetwork::new(4, &[1 << 40; 18]);
    let mut ledger = create_ledger(&network);
    // The table lists 16 such transfers.
    let transfers = Vec::from_iter(
        (1..18).map(|sender| network.sign_transfer(sender, 0, &[(0, 18 - sender as u64); 4096])),
    );
    transfers.chunks(1).for_each(|transfer| drop(vote_on(&mut ledger, transfer)));
    assert_eq!(get_late_total(&mut ledger, 100, 0), 4096 * (1..18).sum::<u64>());
    assert_eq!(get_late_total(&mut ledger, 200, 1), 4096);
    ledger.apply_record(&certify_batch(&network, &transfers[16..]), RecordSource::Live);
    assert_eq!(get_late_total(&mut ledger, 300, 1), 0);
}

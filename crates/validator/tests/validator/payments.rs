//! A payee's certificate of one output, when the payer hides the others.

use quorumpay_protocol::{
    Amount, Incarnation, Memo, Output, PaymentCertificate, SignedTransfer, Transfer,
    codec::get_encoded_length,
    limits::{MAX_FRAME_BYTES, MAX_OUTPUTS, TARGET_LIST_BYTES},
    message::{ApplyResult, Request, Response},
    recovery::{
        EntryPage, EntryQuery, LockVote, Phase, RecoveryInput, ReportEntry, ReportPage, ReportStep,
        SlotEntry, TransferEntries,
    },
    testing::TestNetwork,
};

use quorumpay_storage::{Disk, OpenMode};

use crate::{
    lock_archive::{enable_compaction, settle_late_transfers},
    support::{BALANCE, Cluster},
};

fn apply_payment(cluster: &mut Cluster, index: usize, payment: &PaymentCertificate) -> ApplyResult {
    match cluster.send_request(index, Request::ApplyPayment(payment.clone().into())) {
        Response::Applied(results) if results.len() == 1 => results[0],
        response => panic!("{response:?}"),
    }
}

#[test]
fn transfer_of_either_kind_is_found_in_a_lock_or_in_an_equivocation_proof() {
    for sender in [0, 2] {
        let mut cluster = Cluster::start(7, 3);
        let [paid, conflict] =
            [5, 6].map(|amount| cluster.test.sign_transfer(sender, 0, &[(8, 1), (9, amount)]));
        let certificate = cluster.test.certify_transfer(&paid);
        let id =
            certificate.to_record().unwrap().verify(&cluster.test.network).unwrap().compute_id();
        let payment = certificate.extract_payment(1).unwrap();
        cluster.collect_votes(&[0, 1], &paid);
        cluster.restart_node(1);
        cluster.collect_votes(&[2, 3], &conflict);
        cluster.submit_proof(2, [conflict, paid]);

        let mut inflated = payment.clone();
        inflated.output.amount = Amount(6);
        for index in 0..4 {
            assert_eq!(apply_payment(&mut cluster, index, &inflated), ApplyResult::Invalid);
        }
        for index in 0..3 {
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Applied(id));
            cluster.restart_node(index);
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Duplicate(id));
            assert_eq!(cluster.get_status(index).account_count, 5);
        }
        for index in 3..5 {
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Declined);
            assert_eq!(cluster.get_status(index).applied_count, 0);
        }
    }
}

#[test]
fn certificate_of_the_only_output_applies_without_a_lock() {
    let mut cluster = Cluster::start(4, 3);
    // The test network signs kind 0 for one sender and kind 1 for the other.
    for sender in [0, 2] {
        let paid = cluster.test.sign_transfer(sender, 0, &[(8, 1)]);
        let payment = cluster.test.certify_transfer(&paid).extract_payment(0).unwrap();
        assert!(matches!(apply_payment(&mut cluster, 0, &payment), ApplyResult::Applied(_)));
    }
}

fn sign_with_two_outputs(cluster: &Cluster, amount: u64) -> SignedTransfer {
    cluster.test.sign_transfer(0, 0, &[(8, 1), (9, amount)])
}

fn is_payment_applied(cluster: &mut Cluster, index: usize, paid: &SignedTransfer) -> bool {
    let payment = cluster.test.certify_transfer(paid).extract_payment(1).unwrap();
    apply_payment(cluster, index, &payment).get_applied_id().is_some()
}

/// Submits the first page of the Byzantine `reporter`, with `locks` and `next`.
fn report_locks(
    cluster: &mut Cluster,
    (subject, reporter): (usize, usize),
    locks: &[SignedTransfer],
    next: Option<u32>,
) {
    let page = cluster.fetch_page(subject, reporter, 0).body;
    let (challenge, _) = cluster.get_challenge(subject);
    let page = ReportPage { locks: locks.to_vec(), next, ..page };
    let page = cluster.forge_statement(reporter, &challenge, page);
    cluster.submit_input(subject, RecoveryInput::Page(page.into()));
}

/// Wipes `subject`, to which validator 3 reports `conflicts` before or after the honest reporters.
pub fn recover_with_conflicts(
    cluster: &mut Cluster,
    subject: usize,
    conflicts: &[SignedTransfer],
    are_conflicts_first: bool,
) {
    let reporters = [1 - subject, 2];
    cluster.wipe_and_start_second_round(subject, &reporters);
    if !are_conflicts_first {
        cluster.deliver_reports(subject, &reporters);
    }
    report_locks(cluster, (subject, 3), conflicts, None);
    cluster.deliver_reports(subject, &reporters);
    assert_eq!(cluster.get_phase(subject), Phase::Active);
}

/// Returns a transfer that validators 0 and 1 have voted for, and two conflicting ones, of which 2 has voted for one.
fn split_votes(cluster: &mut Cluster, amounts: [u64; 3]) -> (SignedTransfer, [SignedTransfer; 2]) {
    let [paid, conflicts @ ..] = amounts.map(|amount| sign_with_two_outputs(cluster, amount));
    cluster.collect_votes(&[0, 1], &paid);
    cluster.collect_votes(&[2], &conflicts[1]);
    (paid, conflicts)
}

#[test]
fn recoveries_of_all_voters_keep_the_transfer_of_a_payment_certificate() {
    // No preference by order or by content may pass.
    for amounts in [[5, 6, 7], [6, 7, 5], [7, 5, 6]] {
        for order in [[true, true], [true, false], [false, true], [false, false]] {
            let mut cluster = Cluster::start(4, 1);
            let (paid, conflicts) = split_votes(&mut cluster, amounts);
            // The third recovery gets only a forwarded lock vote.
            for subject in [0, 1, 0] {
                recover_with_conflicts(&mut cluster, subject, &conflicts, order[subject]);
            }
            for index in [0, 1] {
                cluster.restart_node(index);
                assert!(is_payment_applied(&mut cluster, index, &paid), "{amounts:?}, {order:?}");
            }
        }
    }
}

#[test]
fn transfer_of_a_lock_vote_survives_snapshots_and_compaction_and_its_damage_blocks_nothing() {
    for is_damaged in [false, true] {
        let mut cluster = Cluster::start(4, 4);
        enable_compaction(&mut cluster);
        let (paid, conflicts) = split_votes(&mut cluster, [5, 6, 7]);
        recover_with_conflicts(&mut cluster, 0, &conflicts, true);
        let find_copy = |(name, bytes): (String, Vec<u8>)| {
            Some((name, bytes.windows(64).position(|window| window == paid.signature)?))
        };
        let archive = cluster.nodes[0].archive.clone();
        let (file_name, offset) = archive.save_image().into_iter().find_map(find_copy).unwrap();
        if is_damaged {
            let file = archive.open_file(&file_name, OpenMode::Write).unwrap();
            file.write_all_at(&[0; 64], offset as u64).unwrap();
        }
        recover_with_conflicts(&mut cluster, 1, &conflicts, true);
        settle_late_transfers(&mut cluster, 60);
        assert!(!archive.save_image().contains_key(&file_name));
        cluster.restart_node(0);
        assert_eq!(is_payment_applied(&mut cluster, 0, &paid), !is_damaged);
    }
}

/// Submits an entry page of the Byzantine `reporter` for each step, with lock votes that `reporter` signs in
/// the names of other validators or in its own.
fn report_lock_votes(
    cluster: &mut Cluster,
    (subject, reporter): (usize, usize),
    votes: &[(usize, u32, &SignedTransfer)],
) {
    for includes_transfers in [false, true] {
        let entries = votes.iter().map(|&(signer, incarnation, signed)| {
            let transfer_id = signed.transfer.compute_id(cluster.test.network.get_id());
            let body = LockVote { incarnation: Incarnation(incarnation.into()) };
            let mut vote = cluster.forge_statement(reporter, &transfer_id, body);
            vote.signer.0 = signer as u8;
            ReportEntry::Slot(TransferEntries {
                slot: *signed.transfer.get_slot(),
                transfer_id,
                transfer: includes_transfers.then(|| signed.clone()),
                entries: vec![SlotEntry::LockVote(vote)],
            })
        });
        let entries = entries.collect();
        let (challenge, announcements) = cluster.get_challenge(subject);
        let page = EntryPage {
            query: EntryQuery { includes_transfers, ..EntryQuery::FIRST },
            next: None,
            view: announcements.iter().map(|each| (each.signer, each.body)).collect(),
            archive_end: Default::default(),
            entries,
        };
        let page = cluster.forge_statement(reporter, &challenge, page);
        cluster.submit_input(subject, RecoveryInput::Entries(page.into()));
    }
}

#[test]
fn faulty_reporter_stores_only_one_funded_and_signed_transfer_under_its_own_vote() {
    let mut cluster = Cluster::start(4, 1);
    let (paid, conflicts) = split_votes(&mut cluster, [5, 6, 7]);
    let [earlier, later, overdraft] =
        [8, 9, BALANCE].map(|amount| sign_with_two_outputs(&cluster, amount));
    let unsigned = SignedTransfer { signature: paid.signature, ..earlier.clone() };
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    report_locks(&mut cluster, (0, 3), &conflicts, Some(ReportPage::AFTER_ENTRIES_START));
    cluster.deliver_reports(0, &[1, 2]);

    report_lock_votes(&mut cluster, (0, 3), &[(1, 9, &earlier)]);
    assert_eq!(cluster.find_step(0, 3), Some(ReportStep::Entries(EntryQuery::FIRST)));
    report_lock_votes(&mut cluster, (0, 3), &[(3, 9, &unsigned)]);
    let votes = [(3, 1, &earlier), (3, 2, &later), (3, 2, &earlier), (3, 3, &overdraft)];
    report_lock_votes(&mut cluster, (0, 3), &votes);
    cluster.deliver_byzantine_reports(0);
    assert_eq!(cluster.get_phase(0), Phase::Active);
    for (transfer, is_stored) in [(&earlier, false), (&overdraft, false), (&later, true)] {
        assert_eq!(is_payment_applied(&mut cluster, 0, transfer), is_stored);
    }
}

fn sign_largest_transfer(cluster: &Cluster, sender: usize, amount: u64) -> SignedTransfer {
    let (recipient, memo) = (TestNetwork::derive_address(0), Memo::new(&[7; 64]).unwrap());
    let outputs = vec![Output { recipient, amount: Amount(amount), memo }; MAX_OUTPUTS];
    let transfer = Transfer::new(*cluster.sign_transfer(sender, 1).transfer.get_slot(), outputs);
    transfer.unwrap().sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(sender))
}

/// A recovering validator does not compact its lock archive, and needs free space to become active.
#[test]
fn faulty_reporter_cannot_fill_the_disk_by_replacing_its_lock_vote() {
    let mut cluster = Cluster::start_network(TestNetwork::new(7, &[1 << 40]));
    let (paid, _) = split_votes(&mut cluster, [5, 6, 7]);
    let honest = [1, 2, 3, 4];
    cluster.wipe_and_start_second_round(0, &honest);
    let archive = cluster.nodes[0].archive.clone();
    let initial_bytes = archive.get_used_bytes();
    // The lock archive has an index of one byte in place of each address.
    let omitted_bytes = 31 * (MAX_OUTPUTS + 1);
    let transfer_bytes =
        (get_encoded_length(&sign_largest_transfer(&cluster, 0, 1)) - omitted_bytes) as u64;
    for round in 1..20 {
        // A wrong chain hash restarts the report.
        if cluster.find_step(0, 6)
            == Some(ReportStep::Page { start: ReportPage::AFTER_ENTRIES_START })
        {
            let mut page = cluster.fetch_page(0, 6, ReportPage::AFTER_ENTRIES_START).body;
            page.archive.chain.0[0] ^= 1;
            let (challenge, _) = cluster.get_challenge(0);
            let page = cluster.forge_statement(6, &challenge, page);
            cluster.submit_input(0, RecoveryInput::Page(page.into()));
        }
        let next = Some(ReportPage::AFTER_ENTRIES_START);
        report_locks(&mut cluster, (0, 6), std::slice::from_ref(&paid), next);
        let transfers = [0, 100].map(|offset| sign_largest_transfer(&cluster, 0, offset + round));
        let votes = transfers.each_ref().map(|transfer| (6, round as u32, transfer));
        report_lock_votes(&mut cluster, (0, 6), &votes);
    }
    let copy_count = (archive.get_used_bytes() - initial_bytes) / transfer_bytes;
    assert_eq!(copy_count, 3);
    cluster.deliver_reports(0, &[1, 2, 3, 4, 5]);
    assert_eq!(cluster.get_phase(0), Phase::Active);
}

/// The reporter reads and hashes each lock that it signs, and the relay waits only 3 s for a page.
#[test]
fn entry_page_ends_after_as_many_lock_bytes_as_a_page_of_locks() {
    const SENDER_COUNT: usize = 8;
    let mut cluster = Cluster::start_network(TestNetwork::new(4, &[1 << 40; SENDER_COUNT]));
    let locks =
        Vec::from_iter((0..SENDER_COUNT).map(|sender| sign_largest_transfer(&cluster, sender, 1)));
    locks.iter().for_each(|lock| cluster.collect_votes(&[1], lock));
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    let max_entry_count = TARGET_LIST_BYTES.div_ceil(get_encoded_length(&locks[0]));
    let (mut query, mut slots) = (Some(EntryQuery::FIRST), Vec::new());
    while let Some(current) = query {
        let EntryPage { entries, next, .. } = cluster.fetch_entry_page(0, 1, current).body;
        assert!(entries.len() <= max_entry_count, "entry_count={}", entries.len());
        slots.extend(entries.into_iter().map(|entry| expect_slot_entry(entry).slot));
        query = next.map(|start| EntryQuery { start, ..current });
    }
    assert_eq!(slots.len(), SENDER_COUNT);
    assert!(locks.iter().all(|lock| slots.contains(lock.transfer.get_slot())));
}

#[test]
fn restart_of_either_side_between_entry_pages_keeps_the_transfer() {
    for (restarted, page_count) in
        [0, 1].into_iter().flat_map(|index| [(index, 0), (index, 1), (index, 2)])
    {
        let mut cluster = Cluster::start(4, 1);
        let (paid, conflicts) = split_votes(&mut cluster, [5, 6, 7]);
        cluster.wipe_and_start_second_round(0, &[1, 2]);
        report_locks(&mut cluster, (0, 3), &conflicts, None);
        let page = cluster.fetch_page(0, 1, 0);
        cluster.submit_input(0, RecoveryInput::Page(page));
        for _ in 0..page_count {
            let Some(ReportStep::Entries(query)) = cluster.find_step(0, 1) else {
                panic!("expected an entry page after the page of locks")
            };
            let page = cluster.fetch_entry_page(0, 1, query);
            cluster.submit_input(0, RecoveryInput::Entries(page));
        }
        cluster.restart_node(restarted);
        if restarted == 0 {
            cluster.recover_node(0, &[1, 2]);
        } else {
            cluster.pass_start_up_check(1);
            cluster.deliver_reports(0, &[1, 2]);
        }
        assert_eq!(cluster.get_phase(0), Phase::Active);
        cluster.restart_node(0);
        assert!(is_payment_applied(&mut cluster, 0, &paid), "{restarted}, {page_count}");
    }
}

#[test]
fn transfers_of_one_slot_that_exceed_a_frame_are_reported_in_several_pages() {
    const VALIDATOR_COUNT: usize = 25;
    let test = TestNetwork::new(VALIDATOR_COUNT, &[1 << 40]);
    let mut cluster = Cluster::start_network(test);
    let honest = Vec::from_iter(1..cluster.nodes.len());
    let transfers = Vec::from_iter(honest.iter().map(|&voter| {
        let signed = sign_largest_transfer(&cluster, 0, voter as u64);
        cluster.collect_votes(&[voter], &signed);
        signed
    }));
    assert!(get_encoded_length(&transfers) > MAX_FRAME_BYTES);
    cluster.wipe_and_recover(0, &honest);

    cluster.wipe_and_start_second_round(1, &Vec::from_iter((2..cluster.nodes.len()).chain([0])));
    let (mut start, mut reported) = (Some(EntryQuery::FIRST.start), Vec::new());
    while let Some(cursor) = start {
        let query = EntryQuery { start: cursor, includes_transfers: true };
        let page = cluster.fetch_entry_page(1, 0, query);
        assert!(get_encoded_length(&page) < MAX_FRAME_BYTES);
        start = page.body.next;
        reported.extend(
            page.body.entries.into_iter().flat_map(|entry| expect_slot_entry(entry).transfer),
        );
    }
    assert_eq!(reported.len(), transfers.len());
    assert!(transfers.iter().all(|transfer| reported.contains(transfer)));
}

#[test]
fn page_after_the_entry_pages_ends_the_report() {
    let mut cluster = Cluster::start(4, 1);
    let (paid, _) = split_votes(&mut cluster, [5, 6, 7]);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    let first = cluster.fetch_page(0, 1, 0).body;
    assert_eq!((first.locks, first.next), (vec![paid], Some(ReportPage::AFTER_ENTRIES_START)));
    let last = cluster.fetch_page(0, 1, ReportPage::AFTER_ENTRIES_START).body;
    assert_eq!((last.locks, last.next), (vec![], None));
}

fn expect_slot_entry(entry: ReportEntry) -> TransferEntries {
    match entry {
        ReportEntry::Slot(entries) => entries,
        other => panic!("{other:?} is no entry of a transfer"),
    }
}

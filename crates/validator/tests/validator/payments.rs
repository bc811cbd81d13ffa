//! A payee's certificate of one output, when the payer hides the others.

use quorumpay_protocol::{
    Amount, Incarnation, Memo, Output, PaymentCertificate, SignedTransfer, Transfer,
    codec::get_encoded_length,
    limits::{MAX_FRAME_BYTES, MAX_OUTPUTS},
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

/// Wipes `subject`, to which validator 3 reports `decoys` before or after the honest reporters.
fn recover_with_decoys(
    cluster: &mut Cluster,
    subject: usize,
    decoys: &[SignedTransfer],
    are_decoys_first: bool,
) {
    let reporters = [1 - subject, 2];
    cluster.wipe_and_start_second_round(subject, &reporters);
    if !are_decoys_first {
        cluster.deliver_reports(subject, &reporters);
    }
    report_locks(cluster, (subject, 3), decoys, None);
    cluster.deliver_reports(subject, &reporters);
    assert_eq!(cluster.get_phase(subject), Phase::Active);
}

/// Returns a transfer that validators 0 and 1 have voted for, and two decoys, of which 2 has voted for one.
fn split_votes(cluster: &mut Cluster, amounts: [u64; 3]) -> (SignedTransfer, [SignedTransfer; 2]) {
    let [paid, decoys @ ..] = amounts.map(|amount| sign_with_two_outputs(cluster, amount));
    cluster.collect_votes(&[0, 1], &paid);
    cluster.collect_votes(&[2], &decoys[1]);
    (paid, decoys)
}

#[test]
fn recoveries_of_all_voters_keep_the_transfer_of_a_payment_certificate() {
    // No preference by order or by content may pass.
    for amounts in [[5, 6, 7], [6, 7, 5], [7, 5, 6]] {
        for order in [[true, true], [true, false], [false, true], [false, false]] {
            let mut cluster = Cluster::start(4, 1);
            let (paid, decoys) = split_votes(&mut cluster, amounts);
            // The third recovery gets only a forwarded lock vote.
            for subject in [0, 1, 0] {
                recover_with_decoys(&mut cluster, subject, &decoys, order[subject]);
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
        let (paid, decoys) = split_votes(&mut cluster, [5, 6, 7]);
        recover_with_decoys(&mut cluster, 0, &decoys, true);
        let find_copy = |(name, bytes): (String, Vec<u8>)| {
            Some((name, bytes.windows(64).position(|window| window == paid.signature)?))
        };
        let archive = cluster.nodes[0].archive.clone();
        let (file_name, offset) = archive.save_image().into_iter().find_map(find_copy).unwrap();
        if is_damaged {
            let file = archive.open_file(&file_name, OpenMode::Write).unwrap();
            file.write_all_at(&[0; 64], offset as u64).unwrap();
        }
        recover_with_decoys(&mut cluster, 1, &decoys, true);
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
            let body = LockVote { incarnation: Incarnation(incarnation) };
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
    let (paid, decoys) = split_votes(&mut cluster, [5, 6, 7]);
    let [earlier, later, overdraft] =
        [8, 9, BALANCE].map(|amount| sign_with_two_outputs(&cluster, amount));
    let unsigned = SignedTransfer { signature: paid.signature, ..earlier.clone() };
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    report_locks(&mut cluster, (0, 3), &decoys, Some(ReportPage::AFTER_ENTRIES_START));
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

#[test]
fn transfers_of_one_slot_that_exceed_a_frame_are_reported_in_several_pages() {
    const VALIDATOR_COUNT: usize = 25;
    let test = TestNetwork::new(VALIDATOR_COUNT, &[1 << 40]);
    let mut cluster = Cluster::start_network(test);
    let honest = Vec::from_iter(1..cluster.nodes.len());
    let transfers = Vec::from_iter(honest.iter().map(|&voter| {
        let (recipient, memo) = (TestNetwork::derive_address(0), Memo::new(&[7; 64]).unwrap());
        let outputs = vec![Output { recipient, amount: Amount(voter as u64), memo }; MAX_OUTPUTS];
        let transfer = Transfer::new(*cluster.sign_transfer(0, 1).transfer.get_slot(), outputs);
        let key = TestNetwork::derive_account_key(0);
        let signed = transfer.unwrap().sign(cluster.test.network.get_id(), &key);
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
            page.body.entries.into_iter().flat_map(|ReportEntry::Slot(each)| each.transfer),
        );
    }
    assert_eq!(reported.len(), transfers.len());
    assert!(transfers.iter().all(|transfer| reported.contains(transfer)));
}

/// Release 0.4.0 requests the page that `next` names, and no entry page.
#[test]
fn report_is_complete_without_its_entry_pages() {
    let mut cluster = Cluster::start(4, 1);
    let (paid, _) = split_votes(&mut cluster, [5, 6, 7]);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    let first = cluster.fetch_page(0, 1, 0).body;
    assert_eq!((first.locks, first.next), (vec![paid], Some(ReportPage::AFTER_ENTRIES_START)));
    let last = cluster.fetch_page(0, 1, ReportPage::AFTER_ENTRIES_START).body;
    assert_eq!((last.locks, last.next), (vec![], None));
}

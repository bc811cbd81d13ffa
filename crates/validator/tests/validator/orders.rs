//! The issuer's orders at one validator: the vote rule, acknowledgments, restarts and recoveries.

use std::sync::Arc;

use quorumpay_protocol::{
    Amount, Batch, BatchTree, NetworkEntry, NetworkEntryTable, PartialBatch, Sequence, Signed,
    SignedTransfer, VoteBody,
    codec::get_encoded_length,
    expiry::Certified,
    issuer::{
        AccountAcknowledgment, IssuerConfig, OrderAcknowledgment, OrderState,
        OrderState::{Frozen, Permitted, Seized, Unfrozen},
        PendingDebit, SeizureBounds, SeizureError, SeizureHistory, SeizureProof,
    },
    message::{ReadRequest, RefusalReason, Rejection, Request, Response},
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
    testing::TestNetwork,
};
use quorumpay_testkit::Role;

use crate::{
    payments::recover_with_conflicts,
    support::{BALANCE, Cluster, build_vote_request},
};

const FROZEN: [RefusalReason; 1] = [RefusalReason::Frozen];

/// Starts three honest validators that have the first configuration.
fn start_cluster() -> (Cluster, NetworkEntry) {
    let mut cluster = Cluster::start(4, 2);
    let config = cluster.test.sign_issuer_config(1, Vec::new());
    cluster.submit_entry(&[0, 1, 2], &config);
    (cluster, config)
}

fn build_query() -> ReadRequest {
    ReadRequest { nonce: [1; 16], addresses: vec![TestNetwork::derive_address(0)] }
}

impl Cluster {
    fn submit_entry(&mut self, validators: &[usize], entry: &NetworkEntry) {
        for index in validators {
            let request = Request::SubmitNetworkEntries(vec![entry.clone()]);
            assert_eq!(self.send_request(*index, request), Response::Done);
        }
    }

    /// Signs an order for account 0.
    fn sign_order(&self, config: &NetworkEntry, version: u64, state: OrderState) -> NetworkEntry {
        self.test.sign_orders(config, TestNetwork::build_order_list(version, state, [0]))
    }

    fn submit_order(&mut self, config: &NetworkEntry, version: u64, state: OrderState) {
        self.submit_entry(&[0, 1, 2], &self.sign_order(config, version, state));
    }

    fn list_refusals(&mut self, index: usize, request: Request) -> Vec<RefusalReason> {
        match self.send_request(index, request) {
            Response::Vote(reply) => reply.reasons,
            response => panic!("expected a vote, got {response:?}"),
        }
    }

    fn offer_transfer(&mut self, index: usize, transfer: &SignedTransfer) -> Vec<RefusalReason> {
        self.list_refusals(index, build_vote_request(vec![transfer.clone()]))
    }

    fn fetch_acknowledgment(&mut self, index: usize) -> Signed<OrderAcknowledgment> {
        match self.send_request(index, Request::QueryOrders(build_query())) {
            Response::Orders { acknowledgment, .. } => *acknowledgment,
            response => panic!("expected an acknowledgment, got {response:?}"),
        }
    }

    fn get_order_state(&mut self, index: usize) -> Option<OrderState> {
        self.fetch_acknowledgment(index).body.accounts[0].order.map(|order| order.state)
    }

    fn verify_seizure(
        &self,
        acknowledgments: &[Signed<OrderAcknowledgment>],
    ) -> Result<Amount, SeizureError> {
        let (ReadRequest { nonce, addresses }, network) = (build_query(), &self.test.network);
        SeizureProof::new(network.get_committee(), addresses[0], nonce, acknowledgments.into())
            .verify(network)
    }
}

#[test]
fn freeze_refuses_new_locked_and_endorsed_transfers_until_the_unfreeze() {
    let (mut cluster, config) = start_cluster();
    let transfer = cluster.test.sign_transfer(0, 0, &[(1, 7)]);
    cluster.collect_votes(&[0], &transfer);
    cluster.submit_order(&config, 1, Frozen);
    assert_eq!([0, 1].map(|index| cluster.offer_transfer(index, &transfer)), [FROZEN; 2]);
    assert_eq!(cluster.offer_transfer(0, &cluster.sign_transfer(1, 1)), []);

    let batch = Batch { transfers: vec![transfer.clone()] };
    let tree = BatchTree::build(&batch.compute_ids(cluster.test.network.get_id()));
    let mut partial = PartialBatch::new(&batch, &tree, [0].into_iter().collect());
    let sign_vote =
        |voter| cluster.test.sign_vote(voter, &tree.get_batch_id(), VoteBody::default());
    partial.endorsements = [0, 3].map(sign_vote).into_iter().collect();
    assert_eq!(cluster.list_refusals(1, Request::PartialVote(partial)), FROZEN);

    let transfer_id = transfer.transfer.compute_id(cluster.test.network.get_id());
    assert_eq!(
        [0, 1].map(|index| cluster.fetch_acknowledgment(index).body.accounts[0].pending),
        [PendingDebit::Locked { transfer_id, total: Amount(7) }, PendingDebit::None]
    );
    cluster.submit_order(&config, 2, Unfrozen);
    cluster.submit_order(&config, 1, Frozen);
    cluster.collect_votes(&[0, 1], &transfer);
}

#[test]
fn permit_admits_only_its_transfer_its_confirmation_and_the_closing_of_the_slot() {
    let (mut cluster, config) = start_cluster();
    let [transfer, other] = cluster.sign_equivocation();
    let test = &cluster.test;
    let requests = [
        (2, test.sign_revocation(0, 0)),
        (2, test.sign_cancellation(0, 0)),
        (0, test.sign_confirmation(0, &other)),
        (0, test.sign_confirmation(0, &transfer)),
    ];
    let id = transfer.transfer.compute_id(test.network.get_id());
    cluster.submit_order(&config, 1, Permitted(id));
    assert_eq!(cluster.offer_transfer(0, &other), FROZEN);
    let refusals = requests.map(|(index, each)| {
        cluster.list_refusals(index, Request::ExpiryVote(Arc::new(each.into())))
    });
    assert_eq!(refusals, [&[], &[], &FROZEN[..], &[]]);
    cluster.collect_votes(&[0, 1], &transfer);
}

#[test]
fn frozen_account_stores_only_the_proposal_of_a_permitted_transfer() {
    let (mut cluster, config) = start_cluster();
    let [transfer, other] = cluster.sign_equivocation();
    let network_id = *cluster.test.network.get_id();
    cluster.submit_order(&config, 1, Permitted(transfer.transfer.compute_id(&network_id)));
    for is_decision in [false, true] {
        let mut propose = |round, signed: Option<&SignedTransfer>| {
            let proposal = Proposal {
                slot: *transfer.transfer.get_slot(),
                ballot: Ballot { round, nonce: [0; 16] },
                transfer: signed.map(|each| ProposedTransfer::new_payment(each.transfer.clone())),
                terms: ProposalTerms { is_decision, ..ProposalTerms::default() },
                openings: None,
            };
            let signed = proposal.sign(&network_id, &TestNetwork::derive_account_key(0));
            match cluster.send_request(0, Request::Propose(signed.into())) {
                Response::Acceptor(report) => (report.states.len(), report.transfer.is_some()),
                response => panic!("expected a report, got {response:?}"),
            }
        };
        assert_eq!(propose(1, Some(&other)), (0, true));
        assert_eq!(propose(2, None), (1, false));
        assert_eq!(propose(2, Some(&transfer)), (1, false));
        assert_eq!(propose(3, None), (1, true));
    }
}

#[test]
fn seizure_of_an_account_that_closes_slots_is_proven_at_different_sequences() {
    let (mut cluster, config) = start_cluster();
    cluster.submit_order(&config, 1, Seized);
    let acknowledgments = [0, 1, 2].map(|index| {
        let acknowledgment = cluster.fetch_acknowledgment(index);
        assert_eq!(acknowledgment.body.accounts[0].next_sequence, Sequence(index as u64));
        let cancellation = cluster.test.sign_cancellation(0, index as u64);
        let Certified::Record(record) = cluster.test.certify_expiries(&cancellation.into()) else {
            unreachable!("the batch has a cancellation")
        };
        cluster.apply_records(0..3, &[record]);
        acknowledgment
    });
    assert_eq!(cluster.verify_seizure(&acknowledgments), Ok(Amount(BALANCE)));
}

#[test]
fn order_covers_a_later_account_and_blocks_no_certificate() {
    let (mut cluster, config) = start_cluster();
    let orders =
        cluster.test.sign_orders(&config, TestNetwork::build_order_list(1, Seized, [0, 5]));
    cluster.submit_entry(&[0], &orders);
    let record = cluster.test.certify_batch(&[cluster.test.sign_transfer(0, 0, &[(5, 10)])]);
    cluster.apply_records(0..1, &[record]);
    assert_eq!(cluster.read_account(0, 5).balance, Amount(10));
    assert_eq!(cluster.offer_transfer(0, &cluster.test.sign_transfer(5, 0, &[(1, 1)])), FROZEN);
    assert_eq!(cluster.offer_transfer(0, &cluster.sign_transfer(0, 1)), [RefusalReason::Applied]);
}

#[test]
fn only_a_configuration_ends_a_seizure_and_it_keeps_only_its_baseline() {
    let (mut cluster, config) = start_cluster();
    cluster.submit_order(&config, 1, Seized);
    cluster.submit_order(&config, 2, Unfrozen);
    assert_eq!(cluster.get_order_state(0), Some(Seized));

    let baseline = vec![TestNetwork::build_order_list(1, Frozen, [1])];
    let next_config = cluster.test.sign_issuer_config(2, baseline);
    cluster.submit_entry(&[0], &next_config);
    cluster.submit_entry(&[0], &config);
    cluster.submit_order(&config, 3, Seized);
    assert_eq!(cluster.get_order_state(0), None);
    assert_eq!(cluster.offer_transfer(0, &cluster.sign_transfer(1, 1)), FROZEN);
    let listed = cluster.send_request(0, Request::ListNetworkEntries { start: 0 });
    assert_eq!(listed, Response::NetworkEntries { entries: vec![(2, next_config)], next: None });
}

#[test]
fn routine_configuration_keeps_seizures_across_a_restart_and_a_recovery() {
    let (mut cluster, config) = start_cluster();
    let next_config = cluster.test.sign_keeping_config(2, Some(1), Vec::new());
    let seizure = cluster.sign_order(&config, 1, Seized);
    for (index, entries) in [(0, [&seizure, &next_config]), (2, [&seizure, &next_config])] {
        entries.into_iter().for_each(|entry| cluster.submit_entry(&[index], entry));
    }
    cluster.submit_entry(&[1], &next_config);
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.submit_entry(&[1], &seizure);
    cluster.restart_node(1);
    cluster.pass_start_up_check(1);
    assert_eq!(
        [0, 1, 2].map(|index| cluster.offer_transfer(index, &cluster.sign_transfer(0, 1))),
        [FROZEN; 3]
    );
}

#[test]
fn stored_quorum_limits_the_locks_that_a_recovery_spreads() {
    for (early_amounts, expected) in
        [(&[][..], BALANCE), (&[5], BALANCE - 5), (&[5, 7], BALANCE - 7)]
    {
        let (mut cluster, config) = start_cluster();
        let seizure = cluster.sign_order(&config, 1, Seized);
        for (index, amount) in early_amounts.iter().enumerate() {
            cluster.collect_votes(&[index], &cluster.sign_transfer(0, *amount));
        }
        cluster.submit_entry(&[0, 1], &seizure);
        let [a, b] = [0, 1].map(|index| cluster.fetch_acknowledgment(index));
        let c = cluster.forge_statement(3, &build_query().compute_hash(), a.body.clone());
        let bounds =
            NetworkEntry::SeizureBounds(SeizureBounds::new(build_query(), [&a, &b, &c]).into());
        cluster.submit_entry(&[1], &bounds);

        // Validator 2 gets a transfer before the order.
        cluster.collect_votes(&[2], &cluster.sign_transfer(0, BALANCE));
        cluster.wipe_and_recover(0, &[1, 2]);
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        [seizure, bounds].iter().for_each(|entry| cluster.submit_entry(&[2], entry));
        let later = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
        assert_eq!(cluster.verify_seizure(&later), Ok(Amount(expected)));

        // A configuration that ends the seizure ends its bound.
        let list = TestNetwork::build_order_list(1, Seized, [0]);
        cluster.submit_entry(&[2], &cluster.test.sign_issuer_config(2, vec![list]));
        assert_eq!(
            cluster.fetch_acknowledgment(2).body.accounts[0].pending.get_total(),
            Amount(BALANCE)
        );
    }
}

#[test]
fn bounds_store_only_the_accounts_in_which_acknowledgments_differ() {
    let (mut cluster, config) = start_cluster();
    cluster.submit_order(&config, 1, Seized);
    let addresses = Vec::from_iter((0..256).rev().map(TestNetwork::derive_address));
    let request = ReadRequest { nonce: [1; 16], addresses };
    let mut body = cluster.fetch_acknowledgment(0).body;
    body.accounts = vec![body.accounts[0]; 256];
    let [equal_length, different_length] = [0, 1].map(|step| {
        let acknowledgments = [0, 1, 2].map(|index| {
            let mut body = body.clone();
            body.accounts[255].balance = Amount(step * index as u64);
            cluster.forge_statement(index, &request.compute_hash(), body)
        });
        let bounds = SeizureBounds::new(request.clone(), &acknowledgments);
        let entry = NetworkEntry::SeizureBounds(bounds.into());
        let mut table = NetworkEntryTable::default();
        for each in [&config, &entry] {
            assert_eq!(table.adopt_entry(&cluster.test.network, each), Ok(true));
        }
        get_encoded_length(&entry)
    });
    assert!(different_length < equal_length + 500, "{different_length} and {equal_length} bytes");
}

#[test]
fn bound_needs_a_quorum_of_valid_signatures() {
    let (mut cluster, config) = start_cluster();
    cluster.collect_votes(&[2], &cluster.sign_transfer(0, 5));
    cluster.submit_order(&config, 1, Seized);
    let [a, b, mut altered] = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
    altered.body.accounts[0].pending = PendingDebit::None;
    for acknowledgments in [&[&a, &b][..], &[&a, &b, &b], &[&a, &b, &altered]] {
        let bounds = SeizureBounds::new(build_query(), acknowledgments.iter().copied());
        cluster.send_request(
            2,
            Request::SubmitNetworkEntries(vec![NetworkEntry::SeizureBounds(bounds.into())]),
        );
        assert_eq!(cluster.fetch_acknowledgment(2).body.accounts[0].pending.get_total(), Amount(5));
    }
}

#[test]
fn entry_without_enough_valid_signatures_is_rejected() {
    let (mut cluster, config) = start_cluster();
    let [
        NetworkEntry::Orders(freeze),
        NetworkEntry::Orders(seizure),
        NetworkEntry::IssuerConfig(next),
    ] = [
        cluster.sign_order(&config, 1, Frozen),
        cluster.sign_order(&config, 1, Seized),
        cluster.test.sign_issuer_config(2, Vec::new()),
    ]
    else {
        unreachable!()
    };
    let mut orders = [&freeze, &freeze, &seizure].map(|signed| (**signed).clone());
    orders[0].signatures[1] = orders[0].signatures[0];
    orders[1].list.addresses.push(TestNetwork::derive_address(1));
    let (id, freezing_keys) = (seizure.compute_id(), [0, 1].map(TestNetwork::derive_issuer_key));
    orders[2].signatures = freezing_keys
        .iter()
        .map(|key| quorumpay_protocol::issuer::KeySignature::sign(key, &id))
        .collect();
    let mut configs = [(*next).clone(), (*next).clone()];
    configs[0].approvals = Default::default();
    configs[1].signatures.pop();
    let orders = orders.map(|signed| NetworkEntry::Orders(signed.into()));
    for entry in
        orders.into_iter().chain(configs.map(|each| NetworkEntry::IssuerConfig(each.into())))
    {
        let response = cluster.send_request(0, Request::SubmitNetworkEntries(vec![entry]));
        assert_eq!(response, Response::Rejected(Rejection::InvalidSignature));
    }
    assert_eq!(cluster.get_order_state(0), None);
    for request in [Request::ListNetworkEntries { start: 0 }, Request::QueryOrders(build_query())] {
        let response = cluster.nodes[0].send_request(Role::Public, request);
        assert_eq!(response, Response::Rejected(Rejection::Unauthorized));
    }
}

#[test]
fn orders_and_their_positions_outlast_a_restart_and_a_snapshot() {
    let (mut cluster, config) = start_cluster();
    for (version, state) in [(1, Frozen), (2, Unfrozen), (3, Frozen)] {
        cluster.submit_order(&config, version, state);
    }
    let entries = vec![(0, config.clone()), (3, cluster.sign_order(&config, 3, Frozen))];
    for has_snapshot in [false, true] {
        if has_snapshot {
            let (now, node) = (cluster.now, &mut cluster.nodes[0]);
            node.get_components()
                .validator
                .handle_event(now, quorumpay_validator::Event::SnapshotDue);
            cluster.send_request(0, Request::GetStatus);
            let names = quorumpay_storage::Disk::list_files(&cluster.nodes[0].data).unwrap();
            assert!(names.iter().any(|name| name.starts_with("snapshot.")), "{names:?}");
        }
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        assert_eq!(cluster.offer_transfer(0, &cluster.sign_transfer(0, 1)), FROZEN);
        let listed = cluster.send_request(0, Request::ListNetworkEntries { start: 0 });
        assert_eq!(listed, Response::NetworkEntries { entries: entries.clone(), next: None });
    }
}

#[test]
fn recovery_adopts_the_orders_and_the_locks_of_a_frozen_account() {
    let (mut cluster, config) = start_cluster();
    let [transfer, rival] = cluster.sign_equivocation();
    cluster.collect_votes(&[2], &transfer);
    // 1.3 MB of orders take two pages.
    for first in (0..10).map(|list| 2 + list * 4096) {
        let mut list = TestNetwork::build_order_list(1, Frozen, []);
        let build_address = |number: u32| {
            quorumpay_protocol::Address(quorumpay_crypto::sha256(&[&number.to_le_bytes()]))
        };
        list.addresses.extend((first..first + 4096).map(build_address));
        cluster.submit_entry(&[1], &cluster.test.sign_orders(&config, list));
    }
    cluster.submit_entry(&[1], &cluster.sign_order(&config, 1, Frozen));
    cluster.wipe_and_announce(0, &[1, 2]);
    let response = cluster.send_request(0, Request::QueryOrders(build_query()));
    assert_eq!(response, Response::Rejected(Rejection::NotActive));

    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(cluster.offer_transfer(0, &transfer), FROZEN);
    let pending = cluster.fetch_acknowledgment(0).body.accounts[0].pending;
    assert_eq!(pending.get_total(), Amount(1));
    let ledger = cluster.nodes[0].get_components().validator.get_ledger();
    assert_eq!(ledger.get_network_entries().get_orders().count_orders(), 40_961);

    cluster.submit_entry(&[1], &cluster.sign_order(&config, 2, Unfrozen));
    cluster.collect_votes(&[1], &rival);
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(cluster.fetch_acknowledgment(0).body.accounts[0].pending, PendingDebit::Unbounded);
}

#[test]
fn seizure_proof_subtracts_the_highest_lock_and_resists_a_byzantine_validator() {
    let (mut cluster, config) = start_cluster();
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 5));
    cluster.collect_votes(&[1], &cluster.sign_transfer(0, 7));
    cluster.submit_order(&config, 1, Frozen);
    let frozen = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
    assert_eq!(cluster.verify_seizure(&frozen), Err(SeizureError::NotSeized));
    cluster.submit_order(&config, 2, Seized);
    let [a, b, c] = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
    let expected = Ok(Amount(BALANCE - 7));
    assert_eq!(cluster.verify_seizure(&[a.clone(), b.clone(), c.clone()]), expected);

    let forge = |change: fn(&mut AccountAcknowledgment)| {
        let mut body = c.body.clone();
        change(&mut body.accounts[0]);
        cluster.forge_statement(3, &build_query().compute_hash(), body)
    };
    let high = forge(|account| account.balance = Amount(u64::MAX));
    assert_eq!(cluster.verify_seizure(&[a.clone(), b.clone(), high]), expected);
    let unbounded = forge(|account| account.pending = PendingDebit::Unbounded);
    assert_eq!(cluster.verify_seizure(&[a.clone(), b.clone(), c.clone(), unbounded]), expected);
    // Only this member may have applied a debit, so its balance counts unless a quorum is at one sequence.
    let later =
        forge(|account| (account.next_sequence, account.balance) = (Sequence(1), Amount(10)));
    assert_eq!(cluster.verify_seizure(&[a.clone(), b.clone(), later.clone()]), Ok(Amount(3)));
    assert_eq!(cluster.verify_seizure(&[a.clone(), b.clone(), c.clone(), later]), expected);

    let mut altered = c.clone();
    altered.body.accounts[0].balance = Amount(1);
    cluster.wipe_and_recover(0, &[1, 2]);
    let recent = cluster.fetch_acknowledgment(2);
    for invalid in [
        vec![a.clone(), b.clone()],
        vec![a.clone(), b.clone(), b.clone()],
        vec![a.clone(), b.clone(), altered],
        vec![a, b, recent],
    ] {
        assert!(matches!(cluster.verify_seizure(&invalid), Err(SeizureError::InvalidQuorum(_))));
    }
}

#[test]
#[should_panic(
    expected = "known issue: an abstention before the seizure withholds the whole balance"
)]
fn known_issue_abstention_before_a_seizure_withholds_the_whole_balance() {
    let (mut cluster, config) = start_cluster();
    cluster.collect_votes(&[1], &cluster.sign_transfer(0, 5));
    cluster.collect_votes(&[2], &cluster.sign_transfer(0, 7));
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.submit_order(&config, 1, Seized);
    let acknowledgments = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
    let stranded = cluster.verify_seizure(&acknowledgments).unwrap();
    assert_eq!(
        stranded,
        Amount(BALANCE - 7),
        "known issue: an abstention before the seizure withholds the whole balance"
    );
}

#[test]
fn abstention_is_not_bounded_by_its_two_transfers() {
    let (mut cluster, config) = start_cluster();
    // With the faulty validator, the largest one has a certificate.
    let [certified, conflicts @ ..] = [9, 1, 2].map(|amount| cluster.sign_transfer(0, amount));
    cluster.collect_votes(&[0, 1], &certified);
    for subject in [0, 1] {
        recover_with_conflicts(&mut cluster, subject, &conflicts, true);
    }
    cluster.submit_order(&config, 1, Seized);
    let acknowledgments = [0, 1, 2].map(|index| cluster.fetch_acknowledgment(index));
    let stranded = cluster.verify_seizure(&acknowledgments).unwrap();
    assert!(stranded <= Amount(BALANCE - 9), "stranded is {stranded}");
}

#[test]
#[should_panic(expected = "known issue: a configuration ends a freeze that follows its draft")]
fn known_issue_configuration_ends_a_freeze_that_follows_its_draft() {
    let (mut cluster, config) = start_cluster();
    let successor = cluster.test.sign_keeping_config(2, Some(1), Vec::new());
    cluster.submit_order(&config, 1, Frozen);
    cluster.submit_entry(&[0, 1, 2], &successor);
    let refusals = cluster.offer_transfer(0, &cluster.sign_transfer(0, 1));
    assert_eq!(
        refusals, FROZEN,
        "known issue: a configuration ends a freeze that follows its draft"
    );
}

#[test]
fn validator_lists_the_orders_that_a_configuration_has_undone() {
    let (mut cluster, config) = start_cluster();
    let freeze = cluster.sign_order(&config, 1, Frozen);
    cluster.submit_entry(&[0, 1], &freeze);
    for (index, baseline, expected) in [
        (0, Vec::new(), vec![freeze]),
        (1, vec![TestNetwork::build_order_list(1, Frozen, [0])], Vec::new()),
    ] {
        cluster.submit_entry(&[index], &cluster.test.sign_keeping_config(2, Some(1), baseline));
        let Response::NetworkEntries { entries, .. } =
            cluster.send_request(index, Request::ListUndoneOrders)
        else {
            panic!("expected entries");
        };
        assert_eq!(Vec::from_iter(entries.into_iter().map(|(_, entry)| entry)), expected);
    }
}

#[test]
fn seizure_in_a_baseline_keeps_only_a_stored_quorum_that_the_configuration_has() {
    for has_bound in [true, false] {
        let (mut cluster, config) = start_cluster();
        let seizure = cluster.sign_order(&config, 1, Seized);
        cluster.submit_entry(&[0, 1], &seizure);
        let [a, b] = [0, 1].map(|index| cluster.fetch_acknowledgment(index));
        let c = cluster.forge_statement(3, &build_query().compute_hash(), a.body.clone());
        let bounds = SeizureBounds::new(build_query(), [&a, &b, &c]);
        cluster.collect_votes(&[2], &cluster.sign_transfer(0, BALANCE));
        let mut table = NetworkEntryTable::default();
        for entry in [config, seizure, NetworkEntry::SeizureBounds(bounds.into())] {
            table.adopt_entry(&cluster.test.network, &entry).unwrap();
            cluster.submit_entry(&[2], &entry);
        }
        let address = TestNetwork::derive_address(0);
        let bound = has_bound.then(|| (address, table.get_seizure_bound(&address).unwrap()));
        let history = SeizureHistory {
            bounds: Vec::from_iter(bound),
            ended_seizures: None,
            sole_treasury: None,
        };
        let next_config = cluster.test.sign_config(IssuerConfig {
            number: 3,
            baseline: vec![TestNetwork::build_order_list(1, Seized, [0])],
            history: Some(history),
            ..table.get_orders().get_config().unwrap().1.clone()
        });
        cluster.submit_entry(&[2], &next_config);
        let pending = cluster.fetch_acknowledgment(2).body.accounts[0].pending;
        assert_eq!(pending == PendingDebit::None, has_bound);
    }
}

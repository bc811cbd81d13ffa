//! The proposals that a recovery restores.

use quorumpay_protocol::{
    message::{Request, Response},
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms, ProposedTransfer},
    recovery::{RecoveryInput, ReportEntry, ReportStep},
    testing::TestNetwork,
};

use crate::support::Cluster;

/// A slot's account, and whether the instance is that of its decision.
type Instance = (usize, bool);

fn send_proposal(
    cluster: &mut Cluster,
    validator: usize,
    (account, is_decision): Instance,
    round: u64,
    has_transfer: bool,
) -> (Proposal, AcceptorReport) {
    let transfer = cluster.sign_transfer(account, round + 1).transfer;
    let proposal = Proposal {
        slot: *transfer.get_slot(),
        ballot: Ballot { round, nonce: [0; 16] },
        transfer: has_transfer.then(|| ProposedTransfer::new_payment(transfer)),
        terms: ProposalTerms { is_decision, ..ProposalTerms::default() },
        openings: None,
    };
    let network = cluster.test.network.clone();
    let signed = proposal.clone().sign(network.get_id(), &TestNetwork::derive_account_key(account));
    let response = cluster.send_request(validator, Request::Propose(signed.into()));
    let Response::Acceptor(report) = response else { panic!("unexpected {response:?}") };
    assert!(report.verify(&network, &proposal, 1));
    (proposal, report)
}

/// Returns the promised and the accepted round of `validator` after a proposal.
fn send_ballot(
    cluster: &mut Cluster,
    validator: usize,
    instance: Instance,
    round: u64,
    has_transfer: bool,
) -> (u64, Option<u64>) {
    let (_, report) = send_proposal(cluster, validator, instance, round, has_transfer);
    let state = &report.states[0].body;
    (state.promised.ballot.round, state.accepted.map(|header| header.ballot.round))
}

#[test]
fn recovery_restores_the_highest_promise_and_acceptance_of_each_instance() {
    let instances = [(0, false), (0, true), (2, true), (3, false)];
    for reporters in [[1, 2], [2, 1]] {
        let mut cluster = Cluster::start(4, 4);
        for reporter in reporters {
            cluster.nodes[reporter].settings.report_page_length = 1;
            cluster.restart_node(reporter);
            cluster.pass_start_up_check(reporter);
        }
        for instance in instances {
            for (validator, round, has_transfer) in [(1, 2, true), (1, 5, false), (2, 3, true)] {
                send_ballot(&mut cluster, validator, instance, round, has_transfer);
            }
        }
        cluster.wipe_and_recover(0, &reporters);
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        for instance in instances {
            assert_eq!(send_ballot(&mut cluster, 0, instance, 4, false), (5, Some(3)));
        }
    }
}

#[test]
fn recovery_adopts_no_proposal_without_its_owners_signature() {
    let mut cluster = Cluster::start(4, 1);
    send_ballot(&mut cluster, 1, (0, false), 2, true);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    let (challenge, _) = cluster.get_challenge(0);
    let page = cluster.fetch_page(0, 1, 0);
    cluster.submit_input(0, RecoveryInput::Page(page));
    let (query, mut page) = loop {
        let Some(ReportStep::Entries(query)) = cluster.find_step(0, 1) else { panic!("no entry") };
        let page = cluster.fetch_entry_page(0, 1, query);
        if !page.body.entries.is_empty() {
            break (query, page.body);
        }
        cluster.submit_input(0, RecoveryInput::Entries(page));
    };
    let [ReportEntry::Proposal(signed)] = &mut page.entries[..] else { panic!("{page:?}") };
    signed.proposal.ballot.round = 9;
    let forged = cluster.forge_statement(1, &challenge, page);
    cluster.submit_input(0, RecoveryInput::Entries(forged.into()));
    assert_eq!(cluster.find_step(0, 1), Some(ReportStep::Entries(query)));
    cluster.recover_node(0, &[1, 2]);
    assert_eq!(send_ballot(&mut cluster, 0, (0, false), 1, false), (2, Some(2)));
}

#[test]
fn answer_counts_in_no_quorum_after_the_recovery_of_its_signer() {
    let mut cluster = Cluster::start(4, 1);
    let send_acceptance =
        |cluster: &mut _, validator| send_proposal(cluster, validator, (0, false), 2, true);
    let (proposal, forgotten) = send_acceptance(&mut cluster, 0);
    cluster.wipe_and_recover(0, &[1, 2]);
    let current = send_acceptance(&mut cluster, 0).1;
    for (mut report, is_quorum) in [(forgotten, false), (current, true)] {
        for validator in [1, 2] {
            report.merge_report(send_acceptance(&mut cluster, validator).1);
        }
        assert_eq!(report.verify(&cluster.test.network, &proposal, 3), is_quorum);
    }
}

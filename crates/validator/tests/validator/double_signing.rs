//! Heartbeats and evidence: what stops a validator or accuses it, and what must not.

use quorumpay_protocol::{
    BatchTree, IndexSet, Signed, SignedTransfer, ValidatorIndex, Vote, VoteBody,
    evidence::{Acceptance, DoubleSigningRequest, Evidence, Heartbeat, InstanceId},
    message::{Rejection, Request, Response},
    recovery::{Phase, RecoveryTask},
};
use quorumpay_validator::{RequestSource, Role};

use crate::support::Cluster;

impl Cluster {
    fn sign_heartbeat(
        &mut self,
        index: usize,
        received: Option<&Signed<Heartbeat>>,
    ) -> Signed<Heartbeat> {
        let request = DoubleSigningRequest::SignHeartbeat(received.cloned());
        match self.send_request(index, Request::DoubleSigning(request)) {
            Response::Heartbeat(Some(heartbeat)) => heartbeat,
            response => panic!("expected a heartbeat, got {response:?}"),
        }
    }

    fn list_evidence(&mut self, index: usize) -> Vec<Evidence> {
        match self.send_request(index, Request::DoubleSigning(DoubleSigningRequest::ListEvidence)) {
            Response::Evidence(list) => list,
            response => panic!("expected evidence, got {response:?}"),
        }
    }

    fn submit_evidence(&mut self, index: usize, evidence: Evidence) -> Response {
        self.send_request(
            index,
            Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence)),
        )
    }

    fn is_duplicate(&self, index: usize) -> bool {
        self.get_phase(index) == Phase::Duplicate
    }

    fn build_acceptance(&self, signed: &SignedTransfer, vote: Vote) -> Acceptance {
        let tree = BatchTree::build(&[signed.transfer.compute_id(self.test.network.get_id())]);
        Acceptance::new(&signed.transfer, &tree, 0, vote)
    }

    fn forge_acceptance(
        &self,
        voter: usize,
        transfer: &SignedTransfer,
        vote_body: VoteBody,
    ) -> Acceptance {
        let vote = self.test.sign_vote(voter, &self.compute_batch_id(transfer), vote_body);
        self.build_acceptance(transfer, vote)
    }
}

/// Gives node 1 the key of node 0, and returns a heartbeat of node 1 that observes node 0.
fn start_duplicate(cluster: &mut Cluster) -> Signed<Heartbeat> {
    let original = cluster.sign_heartbeat(0, None);
    cluster.nodes[1].settings.key = cluster.nodes[0].settings.key.clone();
    cluster.restart_node(1);
    cluster.sign_heartbeat(1, Some(&original))
}

#[test]
fn both_instances_stop_voting_and_stay_stopped_after_a_power_loss() {
    let mut cluster = Cluster::start(4, 1);
    let answer = start_duplicate(&mut cluster);
    cluster.sign_heartbeat(0, Some(&answer));
    assert_eq!([0, 1].map(|index| cluster.is_duplicate(index)), [true, false]);
    let confirmation = cluster.sign_heartbeat(0, None);
    cluster.sign_heartbeat(1, Some(&confirmation));

    for has_restarted in [false, true] {
        for index in [0, 1] {
            assert!(cluster.is_duplicate(index), "{index}, {has_restarted}");
            assert_eq!(cluster.get_task(index), RecoveryTask::Halted);
            assert_eq!(cluster.request_vote(index, &cluster.sign_transfer(0, 1)), None);
            cluster.restart_node(index);
        }
    }
    assert_eq!(
        cluster.list_evidence(0),
        [Evidence::DuplicateInstance([answer, confirmation].into())]
    );
}

#[test]
fn instance_that_restarts_with_its_marker_still_gives_the_other_its_proof() {
    let mut cluster = Cluster::start(4, 1);
    let answer = start_duplicate(&mut cluster);
    cluster.sign_heartbeat(0, Some(&answer));
    cluster.restart_node(0);
    let proof = cluster.sign_heartbeat(0, Some(&answer));
    cluster.sign_heartbeat(1, Some(&proof));
    assert!(cluster.is_duplicate(1));
}

#[test]
fn third_validator_cannot_overwrite_a_heartbeat_with_a_replayed_one() {
    let mut cluster = Cluster::start(4, 1);
    let [replayed, first, second] = [(); 3].map(|()| {
        cluster.restart_node(0);
        cluster.sign_heartbeat(0, None)
    });
    let rejected = Response::Rejected(Rejection::Unauthorized);
    for (client, heartbeat, expected) in [
        (RequestSource::new(2, Role::Relay), &first, Response::Heartbeat(None)),
        (RequestSource::new(1, Role::Delegate), &replayed, rejected.clone()),
        (RequestSource::new(0, Role::Public), &replayed, rejected.clone()),
        (RequestSource::new(3, Role::Gateway), &replayed, rejected),
        (RequestSource::new(0, Role::Delegate), &second, Response::Heartbeat(Some(first.clone()))),
    ] {
        let request =
            Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(heartbeat.clone()));
        assert_eq!(
            cluster.exchange_requests(2, vec![(client, request)])[0].response.body,
            expected
        );
    }
}

#[test]
fn replayed_or_forged_heartbeats_neither_stop_nor_accuse_a_validator() {
    let mut cluster = Cluster::start(4, 1);
    let mut heartbeats = vec![cluster.sign_heartbeat(0, None)];
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.restart_node(0),
        |cluster| _ = cluster.wipe_and_announce(0, &[1]),
        |cluster| _ = cluster.wipe_and_recover(0, &[1, 2]),
    ];
    for inject_fault in faults {
        inject_fault(&mut cluster);
        let own = cluster.sign_heartbeat(0, None);
        let instance = InstanceId([0; 24]);
        let foreign = cluster.forge_statement(
            3,
            &(),
            Heartbeat { instance, observed: Some(own.body.instance) },
        );
        heartbeats.extend([Signed { signer: ValidatorIndex(0), ..foreign.clone() }, foreign, own]);
        // The second pass also reflects the answers of the first.
        for _ in 0..2 {
            for heartbeat in heartbeats.clone() {
                let answer = cluster.sign_heartbeat(0, Some(&heartbeat));
                if !heartbeats.contains(&answer) {
                    heartbeats.push(answer);
                }
            }
        }
        assert!(!cluster.is_duplicate(0));
    }
    for first in &heartbeats {
        for second in &heartbeats {
            let evidence = Evidence::DuplicateInstance([first.clone(), second.clone()].into());
            assert!(!evidence.verify(&cluster.test.network));
        }
    }
}

#[test]
fn evidence_of_a_double_vote_is_stored_once_and_survives_a_power_loss() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster
        .sign_equivocation()
        .map(|transfer| cluster.forge_acceptance(3, &transfer, VoteBody::default()));
    let list = [[a.clone(), b.clone()], [b, a]].map(|pair| Evidence::DoubleVote(pair.into()));
    for evidence in list.clone() {
        assert_eq!(cluster.submit_evidence(0, evidence), Response::Done);
    }
    cluster.restart_node(0);
    assert_eq!(cluster.list_evidence(0), list[..1]);
}

#[test]
fn votes_that_an_honest_validator_may_sign_are_no_evidence() {
    let mut cluster = Cluster::start(4, 2);
    let [a, b] = cluster.sign_equivocation();
    let forgotten = cluster.request_vote(0, &a).unwrap();
    cluster.wipe_and_recover(0, &[1, 2]);
    let recovered = cluster.request_vote(0, &b).unwrap();
    let later = VoteBody { timestamp_ms: 1, ..VoteBody::default() };
    let refusal = VoteBody { refused: IndexSet::from_iter([0]), ..VoteBody::default() };
    let conflicting = cluster.forge_acceptance(0, &b, later.clone());
    for (case, second) in [
        ("a vote after a recovery", cluster.build_acceptance(&b, recovered)),
        ("a repeated vote", cluster.forge_acceptance(0, &a, later.clone())),
        ("a refusal", cluster.forge_acceptance(0, &b, refusal)),
        ("another slot", cluster.forge_acceptance(0, &cluster.sign_transfer(1, 1), later.clone())),
        ("another signer", cluster.forge_acceptance(3, &b, later)),
        ("a vote for another batch", cluster.build_acceptance(&b, forgotten.clone())),
        ("an index out of range", Acceptance { index: u16::MAX, ..conflicting }),
    ] {
        let evidence =
            Evidence::DoubleVote([cluster.build_acceptance(&a, forgotten.clone()), second].into());
        let expected = Response::Rejected(Rejection::InvalidSignature);
        assert_eq!(cluster.submit_evidence(1, evidence), expected, "{case}");
    }
    assert_eq!(cluster.list_evidence(1), []);
}

#[test]
fn unauthorized_client_learns_who_has_voted_twice_but_not_for_which_transfers() {
    let mut cluster = Cluster::start(4, 1);
    let transfers = cluster.sign_equivocation();
    let sender = transfers[0].transfer.get_slot().sender;
    let pair =
        transfers.map(|transfer| cluster.forge_acceptance(3, &transfer, VoteBody::default()));
    let evidence = Evidence::DoubleVote(pair.into());
    assert_eq!(cluster.submit_evidence(0, evidence.clone()), Response::Done);
    let [public, delegated] = [Role::Public, Role::Delegate].map(|role| {
        cluster
            .get_node(0)
            .send_request(role, Request::DoubleSigning(DoubleSigningRequest::ListEvidence))
    });
    assert!(!quorumpay_protocol::codec::encode(&public).windows(32).any(|bytes| bytes == sender.0));
    assert_eq!(public, Response::Accusations(vec![evidence.get_accusation()]));
    assert_eq!(delegated, Response::Evidence(vec![evidence]));
}

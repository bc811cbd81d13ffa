//! A mutation that changed nothing, or left an invalid signature, would weaken every test that uses it.

use quorumpay_protocol::{
    Amount, ArchivePosition, CheckpointRank, Incarnation, Sequence, ValidatorIndex,
    message::{ReadRequest, RefusalReason, Request, Response, SlotStatus},
    recovery::Challenge,
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, Role, build_vote_request, byzantine::*};

/// A random omission or shuffle of this many changes nothing with a probability of at most 2^-32.
const RECORD_COUNT: u64 = 32;

/// Returns a cluster whose validator 0 has applied [`RECORD_COUNT`] records, and is locked for account 3.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(TestNetwork::new(4, &[100; 4]));
    for sequence in 0..RECORD_COUNT {
        let transfers =
            [0, 1].map(|sender| cluster.test.sign_transfer(sender, sequence, &[(2, 1)]));
        cluster.apply_records(0..1, &[cluster.test.certify_batch(&transfers)]);
    }
    cluster.lock_transfers(0..1, &[cluster.test.sign_transfer(3, 0, &[(2, 1)])]);
    cluster
}

/// Returns `None` for an unsigned response.
fn verify_signature(test: &TestNetwork, request: &Request, response: &Response) -> Option<bool> {
    let committee = test.network.get_committee();
    let signing = ResponseMutator::for_validator(test, 0).compute_signing_context(request);
    Some(match (signing, response) {
        (SigningContext::Batch { id, .. }, Response::Vote(reply)) => {
            reply.vote.verify(committee, &id)
        }
        (SigningContext::Read(hash), Response::Read(reply)) => reply.verify(committee, &hash),
        (SigningContext::Challenge(challenge), Response::Attestation(attestation)) => {
            attestation.verify(committee, &challenge)
        }
        (SigningContext::Challenge(challenge), Response::Report(page)) => {
            page.verify(committee, &challenge)
        }
        _ => return None,
    })
}

fn check_mutations<M: Mutation + std::fmt::Debug + Send + 'static>(
    cluster: &mut Cluster,
    request: Request,
    mutations: impl IntoIterator<Item = M>,
) {
    for mutation in mutations {
        let name = format!("{mutation:?}");
        let honest = cluster.send_request(0, Role::Gateway, request.clone());
        let mut interceptor =
            ResponseMutator::for_validator(&cluster.test, 0).into_interceptor(mutation);
        let mut mutated = interceptor(&request, honest.clone()).unwrap();
        assert_ne!(mutated, honest, "{name}");
        assert_ne!(verify_signature(&cluster.test, &request, &mutated), Some(false), "{name}");
        corrupt_signature(&mut mutated, 0);
        assert_ne!(verify_signature(&cluster.test, &request, &mutated), Some(true), "{name}");
    }
}

#[test]
fn vote_mutations_change_the_vote_and_sign_it() {
    use VoteMutation::*;
    let mut cluster = start_cluster();
    let transfers = [2, 3].map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, 5)]));
    let mutations = [
        AcceptAll,
        AcceptConflicts,
        RefuseAll(RefusalReason::Conflict),
        Refuse((0..1).collect(), RefusalReason::Conflict),
        RefuseOutOfRange,
        RaiseIncarnations { validators: vec![ValidatorIndex(1)], increment: 1, is_announced: true },
    ];
    check_mutations(&mut cluster, build_vote_request(transfers.into()), mutations);
}

#[test]
fn read_mutations_change_the_response_and_sign_it() {
    use ReadMutation::*;
    let mut cluster = start_cluster();
    let read = ReadRequest { nonce: [0; 16], addresses: vec![TestNetwork::derive_address(0)] };
    let mutations = [
        ReplaceAccounts(Default::default()),
        ReplaceBalances(Amount(1)),
        ReplaceSequences(Sequence(9)),
        Randomize,
    ];
    check_mutations(&mut cluster, Request::Read(read), mutations);

    let [applied, next] = [RECORD_COUNT - 1, RECORD_COUNT]
        .map(|sequence| cluster.test.sign_transfer(0, sequence, &[(1, 7)]));
    let request = Request::QuerySlots(vec![(*next.transfer.get_slot()).into()]);
    let mutations =
        [ReplaceSlots(SlotStatus::Applied), TruncateSlots(0), ReplaceLocks(next.into()), Randomize];
    check_mutations(&mut cluster, request, mutations);

    let request = Request::GetCertificate((*applied.transfer.get_slot()).into());
    let mutations = [ReplaceCertificate(cluster.test.certify_transfer(&applied).into()), Randomize];
    check_mutations(&mut cluster, request, mutations);
}

#[test]
fn archive_mutations_change_the_response() {
    use IdListMutation::*;
    use RecordMutation::*;
    let mut cluster = start_cluster();
    let mutations =
        [Reverse, OmitAll, OmitRandomly, AppendRandomId, Flood, CorruptIds, CorruptChain];
    check_mutations(
        &mut cluster,
        Request::ListRecords {
            start: ArchivePosition::ZERO,
            limit: 100,
            checkpoint: CheckpointRank::ZERO,
        },
        mutations,
    );

    let mutations =
        [Truncate(1), OmitFirst, Shuffle, ReplaceBytes(vec![7]), FlipBit, Substitute, Invalidate];
    check_mutations(
        &mut cluster,
        Request::FetchRecords((0..RECORD_COUNT).map(ArchivePosition).collect()),
        mutations.clone(),
    );
    let mutations = mutations.into_iter().chain([ReplaceRecipient(TestNetwork::derive_address(3))]);
    check_mutations(
        &mut cluster,
        Request::FetchCompactRecords((0..RECORD_COUNT).map(ArchivePosition).collect()),
        mutations,
    );
}

#[test]
fn recovery_mutations_change_the_statement_and_sign_it() {
    use ReportMutation::*;
    let mut cluster = start_cluster();
    let challenge = Challenge { subject: ValidatorIndex(1), nonce: Default::default() };
    let mutations = [AttestationMutation::OmitEvidence, AttestationMutation::ForgeEvidence];
    check_mutations(&mut cluster, Request::Attest(challenge), mutations);

    let subject = ResponseMutator::for_validator(&cluster.test, 1);
    let announcements = vec![subject.sign_statement(&(), Incarnation(1))];
    let replacement = Replace { next: Some(1), record_count: 9, announcements: Vec::new() };
    let mutations = [OmitEverything, NeverEnd, Corrupt, replacement];
    check_mutations(
        &mut cluster,
        Request::Report { challenge, announcements, start: 0, checkpoint: CheckpointRank::ZERO },
        mutations,
    );
}

//! Carries the turn's cut to the own validator, and collects the signatures for what that has signed.
//!
//! While a checkpoint is due, it also asks peers for their newest certificate, so that one relay's
//! success ends the turns at every validator.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{
    Committee, IncarnationVector, ValidatorIndex,
    checkpoint::{
        Checkpoint, CheckpointCertificate, CheckpointInput, CheckpointProgress,
        CheckpointSignature, CheckpointTask, CheckpointVote, CutAnswer, CutQuery,
    },
    message::{Request, Response},
};
use rand::seq::IteratorRandom;

use crate::context::{Context, RequestResult};

/// Bounds the rate of requests, whatever delay the validator asks for.
const MIN_POLL_DELAY: Duration = Duration::from_millis(20);
/// The delay after a poll that the validator has rejected, or not answered.
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) enum RequestKind {
    Poll,
    Query(CutQuery),
    SubmitAnswer,
    GetProgress,
    SubmitCertificate,
}

#[derive(Default)]
pub(crate) struct CheckpointCollector {
    poll_time: Duration,
    is_polling: bool,
    /// The publishers with a query in flight. One that stalls must not delay the next turn.
    queried_publishers: BTreeSet<ValidatorIndex>,
    /// The validators whose progress has been requested and has not arrived.
    awaited_validators: BTreeSet<ValidatorIndex>,
    tally: Option<Tally>,
    /// The newest checkpoint whose certificate the own validator has been sent.
    submitted: Option<Checkpoint>,
}

impl CheckpointCollector {
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if !self.is_polling && context.timer.poll_deadline(self.poll_time) {
            self.is_polling = true;
            send_input(context, CheckpointInput::Poll, RequestKind::Poll);
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) {
        match (kind, reply.response) {
            (RequestKind::Poll, response) => {
                (self.is_polling, self.poll_time) = (false, context.timer.now + RETRY_DELAY);
                if let Some(Response::CheckpointTask(task)) = response {
                    self.start_task(context, *task);
                }
            }
            (RequestKind::Query(query), response) => {
                self.queried_publishers.remove(&reply.validator);
                let input =
                    CheckpointInput::Answer(reply.validator, CutAnswer::new(&query, response));
                send_input(context, input, RequestKind::SubmitAnswer);
            }
            // The next query is ready after one step of a worker.
            (RequestKind::SubmitAnswer, _) => {
                self.poll_time = self.poll_time.min(context.timer.now + MIN_POLL_DELAY)
            }
            (RequestKind::GetProgress, response) => {
                self.awaited_validators.remove(&reply.validator);
                if let Some(Response::CheckpointProgress(progress)) = response {
                    self.handle_progress(context, reply.validator, *progress);
                }
            }
            (RequestKind::SubmitCertificate, Some(Response::CheckpointTask(_))) => {}
            (RequestKind::SubmitCertificate, _) => (self.submitted, self.tally) = (None, None),
        }
    }

    fn start_task(&mut self, context: &mut Context<impl From<RequestKind>>, task: CheckpointTask) {
        self.poll_time = context.timer.now
            + Duration::from_millis(task.poll_delay_ms.into()).max(MIN_POLL_DELAY);
        if let Some((publisher, query)) = task.query
            && context.network.get_committee().contains(publisher)
            && self.queried_publishers.insert(publisher)
        {
            context.send_request(publisher, &query.to_request(), RequestKind::Query(query));
        }
        if self.tally.as_ref().map(|tally| tally.checkpoint) != task.signed {
            self.tally = task.signed.map(Tally::new);
        }
        let validators = context.network.get_committee().iter_indexes();
        let candidates = validators.filter(|index| {
            context.is_connected(*index) && !self.awaited_validators.contains(index)
        });
        let selected = match &self.tally {
            Some(tally) => {
                Vec::from_iter(candidates.filter(|index| !tally.signatures.contains_key(index)))
            }
            None if task.is_due => {
                Vec::from_iter(Vec::from_iter(candidates).into_iter().choose(&mut context.random))
            }
            None => Vec::new(),
        };
        for validator in selected {
            self.awaited_validators.insert(validator);
            context.send_request(
                validator,
                &Request::GetCheckpointProgress,
                RequestKind::GetProgress,
            );
        }
    }

    fn handle_progress(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        validator: ValidatorIndex,
        progress: CheckpointProgress,
    ) {
        let committee = context.network.get_committee();
        let is_new = |certificate: &CheckpointCertificate| {
            self.submitted.is_none_or(|submitted| certificate.checkpoint.is_newer_than(&submitted))
        };
        let vote = progress.vote.filter(|vote| vote.signature.signer == validator);
        let collected =
            self.tally.as_mut().zip(vote).and_then(|(tally, vote)| tally.add_vote(committee, vote));
        let shown =
            progress.certificate.filter(|shown| is_new(shown) && shown.verify(committee).is_ok());
        if let Some(certificate) = collected.filter(is_new).or(shown) {
            self.submitted = Some(certificate.checkpoint);
            send_input(
                context,
                CheckpointInput::Certificate(certificate),
                RequestKind::SubmitCertificate,
            );
        }
    }
}

/// Valid signatures for one checkpoint. Each has a view that is at most `announced`, and equals it for its
/// own signer. So all are compatible, and an invented view excludes no honest signer.
struct Tally {
    checkpoint: Checkpoint,
    announced: IncarnationVector,
    signatures: BTreeMap<ValidatorIndex, CheckpointSignature>,
}

impl Tally {
    fn new(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, announced: IncarnationVector::default(), signatures: BTreeMap::new() }
    }

    /// Returns the certificate, if there is a quorum now.
    fn add_vote(
        &mut self,
        committee: &Committee,
        vote: CheckpointVote,
    ) -> Option<CheckpointCertificate> {
        let Self { checkpoint, announced, signatures } = self;
        if vote.checkpoint != *checkpoint || !vote.signature.verify(committee, checkpoint) {
            return None;
        }
        for announcement in vote.announcements {
            if announcement.body > announced.get_incarnation(announcement.signer) {
                announcement.verify(committee, &()).then_some(())?;
                announced.raise_incarnation(announcement.signer, announcement.body);
                signatures.remove(&announcement.signer);
            }
        }
        let (signer, view) = (vote.signature.signer, &vote.signature.body.0);
        if view.get_incarnation(signer) == announced.get_incarnation(signer)
            && view
                .iter()
                .all(|(validator, incarnation)| incarnation <= announced.get_incarnation(validator))
        {
            signatures.insert(signer, vote.signature);
        }
        (signatures.len() >= committee.get_quorum()).then(|| CheckpointCertificate {
            checkpoint: *checkpoint,
            signatures: signatures.values().cloned().collect(),
        })
    }
}

fn send_input(
    context: &mut Context<impl From<RequestKind>>,
    input: CheckpointInput,
    kind: RequestKind,
) {
    context.send_own_request(&Request::AdvanceCheckpoint(input), kind);
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        Incarnation,
        checkpoint::{Row, SignerView},
        testing::TestNetwork,
    };
    use quorumpay_testkit::byzantine::ResponseMutator;

    use super::*;

    #[test]
    fn tally_excludes_an_unproven_view_and_a_superseded_signature() {
        let test = TestNetwork::new(4, &[1]);
        let row = Row { address: TestNetwork::derive_address(0), state: Default::default() };
        let (committee, checkpoint) =
            (test.network.get_committee(), test.certify_rows(&[row]).checkpoint);
        let mut tally = Tally::new(checkpoint);
        let mut add_vote = |signer, incarnation_of_0, is_proven: bool| {
            let announcement = ResponseMutator::for_validator(&test, 0)
                .sign_statement(&(), Incarnation(incarnation_of_0));
            let view = SignerView([(announcement.signer, announcement.body)].into_iter().collect());
            let signature =
                ResponseMutator::for_validator(&test, signer).sign_statement(&checkpoint, view);
            let announcements = Vec::from_iter(is_proven.then_some(announcement));
            tally.add_vote(committee, CheckpointVote { checkpoint, signature, announcements })
        };
        for (signer, incarnation, is_proven) in
            [(0, 0, true), (1, 0, true), (2, 9, false), (2, 1, true), (0, 0, true)]
        {
            assert_eq!(add_vote(signer, incarnation, is_proven), None);
        }
        add_vote(3, 0, true).unwrap().verify(committee).unwrap();
    }
}

//! Byzantine validators. Each has a real validator behind it, whose requests it intercepts and whose
//! responses it edits. Its own relay keeps that validator current, so its lies are plausible.

use quorumpay_protocol::{
    AccountState, Amount, Announcement, Ballot, Batch, BatchTree, HintedBatch, Incarnation,
    RecordId,
    limits::MAX_ARCHIVE_LENGTH,
    message::{ApplyResult, ReadReply, RefusalReason, Request, Response, SlotStatus, VoteReply},
    recovery::{ArchiveCursor, Attestation, Phase, ReportPage},
};
use quorumpay_validator::Reply;
use rand::{Rng, seq::SliceRandom};

use crate::{
    Counter,
    environment::{Draw, Environment},
    network::ClientId,
    scenario::to_validator_index,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Accepts every transfer, and hides all locks, records and announcements from a recovery.
    Colluding,
    /// Answers nothing.
    Silent,
    /// Draws a lie for each request.
    Erratic,
}

impl Behavior {
    pub const ALL: [Self; 4] = [Self::Honest, Self::Colluding, Self::Silent, Self::Erratic];
}

pub enum Verdict {
    Forward,
    Ignore,
    Respond(Response),
}

/// Decides what `validator` does with a request. With `must_assist`, so many honest validators are
/// recovering that none can finish without it, so it gives valid (if empty) attestations and reports.
pub fn intercept_request(
    environment: &mut Environment,
    validator: usize,
    request: &Request,
    must_assist: bool,
) -> Verdict {
    let is_recovery = matches!(request, Request::Attest(_) | Request::Report { .. });
    let response = match environment.scenario.behaviors[validator] {
        Behavior::Honest => None,
        Behavior::Colluding => collude(environment, validator, request),
        _ if must_assist && is_recovery => collude(environment, validator, request),
        Behavior::Silent => return Verdict::Ignore,
        Behavior::Erratic => match environment.scheduler.random.random_range(0..6) {
            0 => return Verdict::Ignore,
            1 => collude(environment, validator, request),
            2 | 3 => forge_response(environment, validator, request),
            _ => None,
        },
    };
    environment.scheduler.coverage.add(Counter::ByzantineResponses, response.is_some().into());
    response.map_or(Verdict::Forward, Verdict::Respond)
}

/// Returns the well-formed response that helps a double-spend most.
fn collude(environment: &Environment, validator: usize, request: &Request) -> Option<Response> {
    let scenario = &environment.scenario;
    Some(match request {
        Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. }) => {
            build_vote(environment, validator, batch, Ballot::default(), Vec::new(), Vec::new())
        }
        Request::Attest(challenge) => {
            let attestation =
                Attestation { phase: Phase::Active, latest_vote: None, latest_announcement: None };
            Response::Attestation(Box::new(scenario.forge_statement(
                validator,
                challenge,
                attestation,
            )))
        }
        Request::Report { challenge, announcements, start } => {
            let required = [challenge.subject, to_validator_index(validator)];
            let announcements =
                announcements.iter().filter(|a| required.contains(&a.signer)).cloned().collect();
            let (locks, archive) = Default::default();
            let page = ReportPage { start: *start, next: None, announcements, locks, archive };
            Response::Report(scenario.forge_statement(validator, challenge, page))
        }
        Request::QuerySlots(slots) => {
            Response::Slots(vec![SlotStatus::Open { lock: None, proof: None }; slots.len()])
        }
        _ => return None,
    })
}

/// Returns a response that is meant to stall or to mislead an honest client.
fn forge_response(
    environment: &mut Environment,
    validator: usize,
    request: &Request,
) -> Option<Response> {
    let Environment { scheduler, scenario, .. } = environment;
    let random = &mut scheduler.random;
    Some(match request {
        Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. }) => {
            return Some(forge_vote(environment, validator, batch));
        }
        Request::Certify(_) | Request::Apply(_) => {
            let id = RecordId(random.random());
            let results = [
                ApplyResult::Applied(id),
                ApplyResult::Deferred(id),
                ApplyResult::Declined,
                ApplyResult::Invalid,
            ];
            Response::Applied(vec![random.draw_item(&results)])
        }
        Request::Read(read) => {
            let value = random.draw_item(&[0, 1, u64::MAX]);
            let account = AccountState {
                balance: Amount(random.draw_item(&[0, u64::MAX])),
                next_sequence: value,
                credit_count: value,
            };
            let reply = ReadReply { accounts: vec![account; read.addresses.len()] };
            Response::Read(scenario.forge_statement(validator, &read.compute_hash(), reply))
        }
        Request::QuerySlots(slots) => {
            Response::Slots(vec![
                random.draw_item(&[SlotStatus::Applied, SlotStatus::SequenceGap]);
                slots.len()
            ])
        }
        // An endless report, or one with an archive that does not exist.
        Request::Report { challenge, announcements, start } => {
            let page = ReportPage {
                start: *start,
                next: random.draw_item(&[None, Some(*start), start.checked_add(1)]),
                announcements: announcements.clone(),
                locks: Vec::new(),
                archive: ArchiveCursor {
                    record_count: random.draw_item(&[0, 1, MAX_ARCHIVE_LENGTH]),
                    ..Default::default()
                },
            };
            Response::Report(scenario.forge_statement(validator, challenge, page))
        }
        Request::GetCertificate(_) => Response::Certificate(None),
        _ => return None,
    })
}

fn forge_vote(environment: &mut Environment, validator: usize, batch: &Batch) -> Response {
    let Environment { scheduler, scenario, .. } = environment;
    let random = &mut scheduler.random;
    let (mut ballot, mut reasons, mut announcements) = (Ballot::default(), Vec::new(), Vec::new());
    let lie = random.random_range(0..4);
    match lie {
        // Refuses some transfers, with a false hint.
        0 => {
            use RefusalReason::*;
            ballot.refused =
                (0..batch.transfers.len()).filter(|_| random.random_ratio(3, 4)).collect();
            let hints = [Applied, Conflict, InsufficientFunds, SequenceGap, AppliedEarlier];
            reasons = vec![random.draw_item(&hints); ballot.refused.len()];
        }
        // Supersedes the votes of an honest validator, without its announcement.
        1 => ballot.view.raise_incarnation(
            to_validator_index(random.draw_item(&scenario.uncompromised)),
            Incarnation(99),
        ),
        // Supersedes its own earlier votes.
        2 => {
            let incarnation = Incarnation(random.random_range(1..10));
            ballot.view.raise_incarnation(to_validator_index(validator), incarnation);
            announcements.push(scenario.forge_statement(validator, &(), incarnation));
        }
        _ => {}
    }
    let mut response = build_vote(environment, validator, batch, ballot, reasons, announcements);
    if let (3, Response::Vote(reply)) = (lie, &mut response) {
        reply.vote.signature[0] ^= 1;
    }
    response
}

fn build_vote(
    environment: &Environment,
    validator: usize,
    batch: &Batch,
    ballot: Ballot,
    reasons: Vec<RefusalReason>,
    announcements: Vec<Announcement>,
) -> Response {
    let scenario = &environment.scenario;
    let batch_id = BatchTree::build(&batch.compute_ids(scenario.network.get_id())).get_batch_id();
    Response::Vote(VoteReply {
        vote: scenario.forge_statement(validator, &batch_id, ballot),
        reasons,
        announcements,
    })
}

/// Makes an erratic validator lie about its history: it omits, reorders, invents and corrupts records.
pub fn tamper_with_response(environment: &mut Environment, validator: usize, reply: &mut Reply) {
    let Environment { scheduler, scenario, links, .. } = environment;
    let random = &mut scheduler.random;
    if scenario.behaviors[validator] != Behavior::Erratic
        || links.get_client(reply.connection) == ClientId::Relay(validator)
    {
        return;
    }
    match (random.random_range(0..8), &mut reply.response.body) {
        (0, Response::RecordIds(list)) => list.ids.reverse(),
        (1, Response::RecordIds(list)) => list.ids.clear(),
        (2, Response::RecordIds(list)) => {
            list.ids.push(RecordId(random.random()));
            list.record_count = random.draw_item(&[list.record_count + 1, MAX_ARCHIVE_LENGTH]);
        }
        (0, Response::CompactRecords(records)) => records.shuffle(random),
        (1, Response::CompactRecords(records)) => records.clear(),
        (2, Response::CompactRecords(records)) => {
            for record in records {
                let offset = random.random_range(0..record.0.len());
                record.0[offset] ^= 1;
            }
        }
        _ => return,
    }
    scheduler.coverage.increment(Counter::ByzantineResponses);
}

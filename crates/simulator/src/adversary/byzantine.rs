//! Byzantine validators. Each has a real validator behind it, whose requests it intercepts and whose
//! responses it edits. Its own relay keeps that validator current, so its lies are plausible.

use quorumpay_protocol::{
    AccountState, Address, Amount, OpeningFee, RecordId, Sequence,
    limits::MAX_ARCHIVE_LENGTH,
    message::{ApplyResult, Rejection, Request, Response, SlotStatus},
    recovery::KeyAttestation,
};
use quorumpay_testkit::byzantine::{
    CheckpointMutation, ChunkMutation, IdListMutation, Mutation, PreflightMutation,
    PruningMutation, REFUSAL_REASONS, ReadMutation, RecordMutation, ReportMutation, SigningContext,
    VoteMutation, corrupt_signature,
};
use quorumpay_validator::RoutedResponse;
use rand::Rng;

use crate::{
    Counter,
    environment::{Draw, Environment},
    network::ClientId,
    nodes::Host,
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
    hosts: &[Host],
    validator: usize,
    request: &Request,
    must_assist: bool,
) -> Verdict {
    let is_recovery =
        matches!(request, Request::Attest(_) | Request::AttestKey(_) | Request::Report { .. });
    let mut response = match environment.scenario.behaviors[validator] {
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
    // Without its signer's latest announcement, a key attestation is superseded.
    if let (Request::AttestKey(challenge), Some(Response::KeyAttestation(signed))) =
        (request, &mut response)
    {
        let ledgers = hosts.iter().filter_map(|host| Some(host.get_validator()?.get_ledger()));
        let own =
            ledgers.filter_map(|ledger| ledger.get_incarnations().get_announcement(signed.signer));
        let announcements =
            Vec::from_iter(own.max_by_key(|announcement| announcement.body).cloned());
        let body = KeyAttestation { announcements, ..signed.body.clone() };
        **signed = environment.scenario.create_mutator(validator).sign_statement(challenge, body);
    }
    environment.scheduler.coverage.add(Counter::ByzantineResponses, response.is_some().into());
    response.map_or(Verdict::Forward, Verdict::Respond)
}

/// Returns the well-formed response that helps a double-spend most.
fn collude(environment: &Environment, validator: usize, request: &Request) -> Option<Response> {
    // The real validator answers reads, because a false read does not help a double-spend.
    if matches!(request, Request::Read(_) | Request::ReadPartial(_) | Request::ReadAccounts(_)) {
        return None;
    }
    environment.scenario.create_mutator(validator).forge_response(request)
}

/// Returns a response that is meant to stall or to mislead an honest client.
fn forge_response(
    environment: &mut Environment,
    validator: usize,
    request: &Request,
) -> Option<Response> {
    let Environment { scheduler, scenario, .. } = environment;
    let (random, mutator) = (&mut scheduler.random, scenario.create_mutator(validator));
    let signing = mutator.compute_signing_context(request);
    let mutation: Box<dyn Mutation> = match (request, &signing) {
        (_, SigningContext::Batch { .. }) if random.random_ratio(1, 5) => {
            return Some(Response::Rejected(Rejection::UnresolvedPrefix));
        }
        (_, SigningContext::Batch { id, leaf_count, .. }) => {
            Box::new(match random.random_range(0..4) {
                0 => {
                    let refused = (0..*leaf_count).filter(|_| random.random_ratio(3, 4)).collect();
                    VoteMutation::Refuse(refused, random.draw_item(&REFUSAL_REASONS))
                }
                // Supersedes the votes of an honest validator.
                1 => VoteMutation::RaiseIncarnations {
                    validators: vec![to_validator_index(random.draw_item(&scenario.uncompromised))],
                    increment: 99,
                    is_announced: false,
                },
                // Supersedes its own earlier votes.
                2 => VoteMutation::RaiseIncarnations {
                    validators: vec![mutator.index],
                    increment: random.random_range(1..10),
                    is_announced: true,
                },
                _ => {
                    let mut response = mutator.forge_vote(id);
                    corrupt_signature(&mut response, 0);
                    return Some(response);
                }
            })
        }
        (Request::Certify(_) | Request::Apply(_), _) => {
            let id = RecordId(random.random());
            let results = [
                ApplyResult::Applied(id),
                ApplyResult::Deferred(id),
                ApplyResult::Declined,
                ApplyResult::Invalid,
            ];
            return Some(Response::Applied(vec![random.draw_item(&results)]));
        }
        (Request::Read(_) | Request::ReadPartial(_) | Request::ReadAccounts(_), _) => {
            let value = random.draw_item(&[0, 1, u64::MAX]);
            Box::new(ReadMutation::ReplaceAccounts(AccountState {
                balance: Amount(random.draw_item(&[0, u64::MAX])),
                next_sequence: Sequence(value),
                credit_count: value,
            }))
        }
        (Request::PrefixedPreflight(_), _) if random.random_ratio(1, 5) => {
            return Some(Response::Rejected(Rejection::UnresolvedPrefix));
        }
        (_, SigningContext::Preflight(..)) => {
            let fee = OpeningFee { amount: Amount(u64::MAX), account: Some(Address([1; 32])) };
            Box::new(match random.random_range(0..3) {
                0 => PreflightMutation::ReplaceRecipients(random.random(), fee),
                1 => PreflightMutation::RefuseAccounts(Amount(random.draw_item(&[0, u64::MAX]))),
                _ => PreflightMutation::Randomize,
            })
        }
        (Request::QuerySlots(_), _) => {
            let status = random.draw_item(&[SlotStatus::Applied, SlotStatus::SequenceGap]);
            Box::new(ReadMutation::ReplaceSlots(status))
        }
        // An endless report, or one with an archive that does not exist.
        (Request::Report { announcements, start, .. }, _) => Box::new(ReportMutation::Replace {
            next: random.draw_item(&[None, Some(*start), start.checked_add(1)]),
            record_count: random.draw_item(&[0, 1, MAX_ARCHIVE_LENGTH]),
            announcements: announcements.clone(),
        }),
        (Request::Propose(_), _) => return Some(Response::Acceptor(Default::default())),
        (Request::GetCertificate(_), _) => return Some(Response::Certificate(None)),
        _ => return None,
    };
    let mut response = mutator.forge_response(request)?;
    mutator.mutate_response(&*mutation, &signing, &mut response, random);
    Some(response)
}

/// Makes an erratic validator lie about its history: it omits, reorders, invents and corrupts records.
pub fn tamper_with_response(
    environment: &mut Environment,
    validator: usize,
    reply: &mut RoutedResponse,
) {
    let Environment { scheduler, scenario, links, .. } = environment;
    let random = &mut scheduler.random;
    if scenario.behaviors[validator] != Behavior::Erratic
        || links.get_client(reply.connection) == ClientId::Relay(validator)
    {
        return;
    }
    let response = &mut reply.response.body;
    let mutation: &dyn Mutation = match (random.random_range(0..8), &*response) {
        (0, Response::RecordIds(_)) => &IdListMutation::Reverse,
        (1, Response::RecordIds(_)) => &IdListMutation::OmitAll,
        (2, Response::RecordIds(_)) => &IdListMutation::AppendRandomId,
        (0, Response::CompactRecords(_) | Response::Records(_)) => &RecordMutation::Shuffle,
        (1, Response::CompactRecords(_) | Response::Records(_)) => &RecordMutation::Truncate(0),
        (2, Response::CompactRecords(_) | Response::Records(_)) => &RecordMutation::FlipBit,
        (index @ 0..6, Response::CheckpointProgress(_)) => &CheckpointMutation::ALL[index],
        (index @ 0..5, Response::Chunk(_)) => &ChunkMutation::ALL[index],
        (0, Response::Checkpoints(_)) => &ChunkMutation::Omit,
        (1, Response::Checkpoints(_)) => &ChunkMutation::Alter,
        (3, Response::RecordIds(_)) => &PruningMutation,
        _ => return,
    };
    let mutator = scenario.create_mutator(validator);
    mutator.mutate_response(mutation, &SigningContext::Unsigned, response, random);
    scheduler.coverage.increment(Counter::ByzantineResponses);
}

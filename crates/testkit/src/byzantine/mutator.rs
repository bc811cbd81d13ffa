//! Applies mutations, and signs with a dishonest validator's key.

use std::sync::Arc;

use quorumpay_protocol::{
    AccountState, Announcement, BatchId, BatchTree, CheckpointRank, Hash, HintedBatch, IndexSet,
    Network, Signed, SigningKey, Statement, ValidatorIndex, VoteBody,
    message::{ReadReply, Request, Response, SlotState, SlotStatus, VoteReply},
    preflight::{PreflightAnswer, PreflightBatch, PreflightReply},
    proposal::{AcceptorReport, AcceptorState},
    recovery::{Attestation, Challenge, KeyAttestation, Phase, ReportPage},
    testing::TestNetwork,
};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Replaces a validator's response to a request, or drops it by returning `None`.
pub type Interceptor = Box<dyn FnMut(&Request, Response) -> Option<Response> + Send>;

/// A change to the content of a response. [`ResponseMutator::mutate_response`] signs the result.
pub trait Mutation {
    fn apply_to(&self, response: &mut Response, context: &mut Context);
}

/// Applies each element, in order.
impl<M: Mutation, const N: usize> Mutation for [M; N] {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        self.iter().for_each(|mutation| mutation.apply_to(response, context));
    }
}

impl<A: Mutation, B: Mutation> Mutation for (A, B) {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        self.0.apply_to(response, context);
        self.1.apply_to(response, context);
    }
}

/// What a [`Mutation`] may use besides the response.
pub struct Context<'a> {
    pub mutator: &'a ResponseMutator,
    pub signing: &'a SigningContext,
    pub random: &'a mut dyn RngCore,
}

/// The part of a request that the response's signature covers although the response omits it.
pub enum SigningContext {
    /// `indexes` are the leaves that the request holds.
    Batch {
        id: BatchId,
        leaf_count: usize,
        indexes: IndexSet,
    },
    Read(Hash),
    Preflight(Hash, Arc<PreflightBatch>),
    Slot(<SlotState as Statement>::Context),
    Challenge(Challenge),
    Unsigned,
}

/// The index and key of a Byzantine validator.
pub struct ResponseMutator {
    pub network: Arc<Network>,
    pub index: ValidatorIndex,
    pub key: SigningKey,
}

impl ResponseMutator {
    pub fn for_validator(test: &TestNetwork, index: usize) -> Self {
        let key = test.validator_keys[index].clone();
        Self { network: test.network.clone(), index: ValidatorIndex(index as u8), key }
    }

    pub fn compute_signing_context(&self, request: &Request) -> SigningContext {
        match request {
            Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. }) => {
                let ids = batch.compute_ids(self.network.get_id());
                SigningContext::Batch {
                    id: BatchTree::build(&ids).get_batch_id(),
                    leaf_count: ids.len(),
                    indexes: (0..ids.len()).collect(),
                }
            }
            Request::PrefixedVote(prefixed) => {
                let (id, leaf_count) = (prefixed.batch_id, prefixed.batch.transfers.len());
                SigningContext::Batch { id, leaf_count, indexes: (0..leaf_count).collect() }
            }
            Request::PartialVote(partial) => {
                let tree = partial.build_tree(&partial.batch.compute_ids(self.network.get_id()));
                tree.map_or(SigningContext::Unsigned, |tree| SigningContext::Batch {
                    id: tree.get_batch_id(),
                    leaf_count: partial.leaf_count.into(),
                    indexes: partial.indexes.clone(),
                })
            }
            Request::ExpiryVote(batch) => {
                let (id, leaf_count) = (
                    batch.build_tree(self.network.get_id()).get_batch_id(),
                    batch.get_requests().len(),
                );
                SigningContext::Batch { id, leaf_count, indexes: (0..leaf_count).collect() }
            }
            Request::Read(read) => SigningContext::Read(read.compute_hash()),
            Request::ReadPartial(read) => SigningContext::Read(read.compute_partial_hash()),
            Request::Preflight(batch) => {
                SigningContext::Preflight(batch.build_tree().get_batch_id(), batch.clone())
            }
            Request::PrefixedPreflight(prefixed) => {
                SigningContext::Preflight(prefixed.batch_id, prefixed.decode_batch().0.into())
            }
            Request::ProposeBatch(proposals) => {
                let batch = proposals.to_preflights(self.network.get_id());
                SigningContext::Preflight(batch.build_tree().get_batch_id(), batch.into())
            }
            Request::QuerySignedSlot { query, nonce }
            | Request::QuerySignedSlotDetails { query, nonce } => {
                SigningContext::Slot((*nonce, query.slot))
            }
            Request::Attest(challenge)
            | Request::AttestKey(challenge)
            | Request::Report { challenge, .. }
            | Request::ReportEntries { challenge, .. } => SigningContext::Challenge(*challenge),
            _ => SigningContext::Unsigned,
        }
    }

    /// Applies `mutation` to `response`, and gives the result a valid signature.
    pub fn mutate_response(
        &self,
        mutation: &(impl Mutation + ?Sized),
        signing: &SigningContext,
        response: &mut Response,
        random: &mut dyn RngCore,
    ) {
        mutation.apply_to(response, &mut Context { mutator: self, signing, random });
        match (signing, response) {
            (SigningContext::Batch { id, .. }, Response::Vote(reply)) => {
                self.sign_again(id, &mut reply.vote)
            }
            (SigningContext::Read(hash), Response::Read(reply)) => self.sign_again(hash, reply),
            (SigningContext::Preflight(id, _), Response::Preflight(reply)) => {
                self.sign_again(id, &mut reply.answer)
            }
            (SigningContext::Slot(context), Response::SignedSlot { state, status }) => {
                *state = self.sign_statement(context, SlotState::from(&*status))
            }
            (SigningContext::Slot(context), Response::SignedSlotDetails { state, details }) => {
                *state = self.sign_statement(context, SlotState::from(&**details))
            }
            (SigningContext::Challenge(challenge), Response::Attestation(attestation)) => {
                self.sign_again(challenge, &mut **attestation)
            }
            (SigningContext::Challenge(challenge), Response::Report(page)) => {
                self.sign_again(challenge, page)
            }
            (SigningContext::Challenge(challenge), Response::ReportEntries(page)) => {
                self.sign_again(challenge, page)
            }
            _ => {}
        }
    }

    /// Returns an interceptor that applies `mutation` to every response, with a fixed random seed.
    pub fn into_interceptor(self, mutation: impl Mutation + Send + 'static) -> Interceptor {
        let mut random = ChaCha8Rng::seed_from_u64(self.index.0.into());
        Box::new(move |request, mut response| {
            let signing = self.compute_signing_context(request);
            self.mutate_response(&mutation, &signing, &mut response, &mut random);
            Some(response)
        })
    }

    /// Returns the valid response of a validator that remembers nothing, which is the one that helps
    /// a double-spend most: it accepts every transfer, and shows no account, lock, record or evidence.
    /// Returns `None` for the kinds of request that have no such response.
    pub fn forge_response(&self, request: &Request) -> Option<Response> {
        Some(match (request, self.compute_signing_context(request)) {
            (_, SigningContext::Batch { id, .. }) => self.forge_vote(&id),
            (Request::Read(read) | Request::ReadPartial(read), SigningContext::Read(hash)) => {
                let accounts = vec![AccountState::default(); read.addresses.len()];
                Response::Read(self.sign_statement(&hash, ReadReply { accounts }))
            }
            (_, SigningContext::Preflight(id, _)) => {
                let (refused, view) = Default::default();
                let body = PreflightAnswer {
                    refused,
                    view,
                    opening_fee: *self.network.get_opening_fee(),
                    report_root: None,
                };
                let (answer, hints, announcements) =
                    (self.sign_statement(&id, body), vec![], vec![]);
                Response::Preflight(PreflightReply { answer, hints, announcements }.into())
            }
            (Request::ReadAccounts(addresses), _) => {
                Response::Accounts(vec![AccountState::default(); addresses.len()])
            }
            (Request::Propose(signed), _) => {
                let promised = signed.compute_header(self.network.get_id());
                let state = AcceptorState {
                    promised,
                    accepted: promised.transfer_id.map(|_| promised),
                    longest_request: None,
                    view: (!promised.terms.omits_view).then(Default::default),
                };
                let states = vec![self.sign_statement(&signed.proposal.slot, state)];
                Response::Acceptor(AcceptorReport { states, ..AcceptorReport::default() })
            }
            (Request::QuerySlots(slots), _) => {
                Response::Slots(vec![SlotStatus::Open { lock: None, proof: None }; slots.len()])
            }
            (Request::Attest(challenge), _) => {
                Response::Attestation(self.forge_attestation(challenge, None))
            }
            (Request::AttestKey(challenge), _) => {
                let attestation = KeyAttestation {
                    phase: Phase::Active,
                    key_version: self.network.get_committee().get_key_version(challenge.subject),
                    latest_vote: None,
                    announcements: Vec::new(),
                };
                Response::KeyAttestation(self.sign_statement(challenge, attestation).into())
            }
            (Request::Report { challenge, announcements, start, .. }, _) => {
                // A page without the announcements of its subject and its signer is superseded.
                let required = [challenge.subject, self.index];
                let announcements =
                    announcements.iter().filter(|each| required.contains(&each.signer));
                let page = ReportPage {
                    start: *start,
                    next: None,
                    announcements: announcements.cloned().collect(),
                    locks: Vec::new(),
                    archive: Default::default(),
                    suffix_start: Default::default(),
                    checkpoint: CheckpointRank::ZERO,
                };
                Response::Report(self.sign_statement(challenge, page).into())
            }
            _ => return None,
        })
    }

    /// Returns a vote that accepts the whole batch, with an empty view and the log position 0.
    pub fn forge_vote(&self, batch_id: &BatchId) -> Response {
        let vote = self.sign_statement(batch_id, VoteBody::default());
        Response::Vote(VoteReply { vote, reasons: Vec::new(), announcements: Vec::new() })
    }

    /// Returns an attestation of an active validator that holds only `latest_announcement`.
    pub fn forge_attestation(
        &self,
        challenge: &Challenge,
        latest_announcement: Option<Announcement>,
    ) -> Box<Signed<Attestation>> {
        let body = Attestation { phase: Phase::Active, latest_vote: None, latest_announcement };
        Box::new(self.sign_statement(challenge, body))
    }

    pub fn sign_statement<T: Statement>(&self, context: &T::Context, body: T) -> Signed<T> {
        self.sign_statement_as(self.index, context, body)
    }

    /// Attributes a statement to `signer`. Its signature is invalid unless that is this validator.
    pub fn sign_statement_as<T: Statement>(
        &self,
        signer: ValidatorIndex,
        context: &T::Context,
        body: T,
    ) -> Signed<T> {
        Signed::sign(self.network.get_committee(), signer, &self.key, context, body)
    }

    fn sign_again<T: Statement + Clone>(&self, context: &T::Context, signed: &mut Signed<T>) {
        *signed = self.sign_statement(context, signed.body.clone());
    }
}

/// Flips the lowest bit of the byte at `byte_index` of the signature, if `response` has one.
pub fn corrupt_signature(response: &mut Response, byte_index: usize) {
    let signature = match response {
        Response::Vote(reply) => &mut reply.vote.signature,
        Response::Read(reply) => &mut reply.signature,
        Response::Preflight(reply) => &mut reply.answer.signature,
        Response::Attestation(attestation) => &mut attestation.signature,
        Response::Report(page) => &mut page.signature,
        _ => return,
    };
    signature[byte_index] ^= 1;
}

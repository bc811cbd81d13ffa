//! The driver's inputs and outputs, which it routes to its components.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, Transfer, ValidatorIndex,
    codec::{self, DecodeError},
    limits::LONG_REPLY_BYTES,
    message::{Envelope, Rejection, Request, Response},
};
use quorumpay_sansio::{ClientId, Timer};

use crate::{
    DriverConfig, DriverOutput, Failure, Reply, TransferClass, ValidatorSet, VerifiedOperation,
    answers::Answers,
    attempts::Submitter,
    candidate::{Candidate, Charge},
    context::Context,
    coordinate_hints::HintPolicy,
    operation::Verified,
    peers::{Peers, ResponseKind},
    prefixes::PrefixPolicy,
    preflights::Preflights,
    queries::Queries,
    reads::Reads,
    request::Component,
    transfers::Transfers,
    voting::expiries::{Expiries, ExpiryLookup},
};

/// Some state changes with time and arms no timer, such as the loss of a request. Polls at least this far
/// apart evaluate it.
const MAX_SKIPPED_DURATION: Duration = Duration::from_millis(5);

/// `T` is the caller's tag for an operation. Methods panic if a validator index is outside the
/// committee. Request ids stay below 2^63, so a caller can use the others on the same connections.
pub struct Driver<T> {
    timeout: Duration,
    monitors_activity: bool,
    cancels_deferred_requests: bool,
    requests_releases: bool,
    /// Before this time a poll could find nothing to do. An input that may cause work sets it to zero.
    evaluation_time: Duration,
    are_queries_first: bool,
    context: Context<T>,
    transfers: Transfers<T>,
    reads: Reads<T>,
    preflights: Preflights<T>,
    proposals: Preflights<T>,
    queries: Queries<T>,
    expiries: Expiries<T>,
}

/// Inputs and outputs.
impl<T: Clone> Driver<T> {
    /// Starts with no validator connected. `seed` staggers the rotations of different drivers.
    pub fn new(network: Arc<Network>, config: DriverConfig, seed: u64) -> Self {
        let peers = Peers::new(network.get_committee(), config.spare_votes, seed);
        Self {
            timeout: config.timeout,
            monitors_activity: config.monitors_activity,
            cancels_deferred_requests: config.cancels_deferred_requests,
            requests_releases: config.requests_releases,
            evaluation_time: Duration::ZERO,
            are_queries_first: false,
            transfers: Transfers::new(&network, &config),
            reads: Reads::new(&config),
            preflights: Preflights::new(&config, Component::Preflights),
            proposals: Preflights::new(&config, Component::Proposals),
            queries: Queries::new(&config),
            expiries: Expiries::new(&config),
            context: Context::new(
                network,
                peers,
                config.truncates_addresses.then(PrefixPolicy::default),
                HintPolicy::new(config.coordinate_hints),
            ),
        }
    }

    /// Submits an operation of a client that is not restricted.
    pub fn submit_operation(&mut self, now: Duration, tag: T, operation: VerifiedOperation) {
        self.submit_in_class(now, tag, operation, TransferClass::Regular, ClientId(0));
    }

    /// Makes the submission of `operations` faster, if that follows at once.
    pub fn preload_operations<'a>(&self, operations: impl Iterator<Item = &'a VerifiedOperation>) {
        self.transfers.cache.preload_buckets(operations.filter_map(|each| match &each.0 {
            Verified::Submit { id, .. } => Some(id),
            _ => None,
        }));
    }

    /// `class` applies to transfers and to batched reads. `client` gets a fair share of the deliveries for replays.
    pub fn submit_in_class(
        &mut self,
        now: Duration,
        tag: T,
        operation: VerifiedOperation,
        class: TransferClass,
        client: ClientId,
    ) {
        let context = &mut self.context;
        (context.timer.now, self.evaluation_time) = (now, Duration::ZERO);
        match operation.0 {
            Verified::Submit { id, transfer, coordinate_hint, notify_spendable } => {
                let submitter =
                    Submitter { tag, client, notify_spendable, deadline: now + self.timeout };
                let charge =
                    Charge { class, byte_count: codec::get_encoded_length(&transfer) as u32 };
                let candidate = Candidate { id, transfer, coordinate_hint, charge };
                self.transfers.submit_transfer(context, submitter, candidate);
            }
            Verified::Read { address, min_sequence } => {
                self.reads.submit_read(now, tag, address, min_sequence, class);
            }
            Verified::ReadSigned { request, sequence } => {
                let answers =
                    Answers::for_read(request.compute_hash(), request.addresses.len(), sequence);
                self.queries.start_query(context, tag, class, Request::Read(request), answers);
            }
            Verified::Preflight(preflight) => self.preflights.submit_preflight(now, tag, preflight),
            Verified::QuerySlot { slot, proof, nonce, unix_time } => {
                match self.queries.incomplete.collect_proofs(slot, nonce, proof, unix_time) {
                    Ok(proofs) => {
                        let request = proofs.build_first_request();
                        let answers = Answers::for_slot(slot, nonce, proofs);
                        self.queries.start_query(context, tag, class, request, answers);
                    }
                    Err(error) => {
                        context.send_reply(tag, Reply::Failed(Failure::InvalidProof(error)));
                    }
                }
            }
            Verified::Propose { signed, awaits_all } => {
                let answers = Answers::for_proposal(signed.proposal.clone(), awaits_all);
                self.queries.start_query(context, tag, class, Request::Propose(signed), answers);
            }
            Verified::ProposeInBatch(signed) => {
                self.proposals.submit_proposal(context, tag, signed)
            }
            Verified::SubmitExpiry(request) => {
                self.expiries.submit_request(context, &self.transfers, tag, class, *request)
            }
            Verified::FetchKey(key) => {
                let known = context.network.get_committee().list_changed_keys();
                let answers = Answers::KeyChanges { key, complete_count: 0 };
                self.queries.start_query(
                    context,
                    tag,
                    class,
                    Request::ListKeyChanges { known },
                    answers,
                );
            }
            Verified::SubmitPayment(payment) => {
                self.transfers.deliveries.deliver_payment(context, payment, tag)
            }
            Verified::SubmitCertificate(certified) => {
                self.transfers.deliveries.deliver_certificate(context, &certified, tag);
            }
        }
    }

    /// Handles a frame from an authenticated connection, which the caller closes after an error. A frame that is longer
    /// than its request and its validator's budget allow is not decoded, and counts as [`Rejection::Overloaded`].
    pub fn handle_frame(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        frame: &[u8],
    ) -> Result<(), DecodeError> {
        let id = codec::decode(frame.get(..size_of::<u64>()).unwrap_or_default())?;
        let response = match self.context.peers.admit_response(now, validator, id, frame.len()) {
            true => codec::decode(frame)?,
            false => {
                self.queries.record_dropped_response(validator, id, frame.len());
                Envelope { id, body: Response::Rejected(Rejection::Overloaded) }
            }
        };
        self.handle_response(now, validator, response);
        Ok(())
    }

    /// Handles a decoded response. An unsolicited one is ignored.
    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        Envelope { id, body }: Envelope<Response>,
    ) {
        let Self { context, transfers, .. } = self;
        context.timer.now = now;
        let component = Component::from_request_id(id);
        let is_obsolete = component == Component::Voting && !transfers.voting.is_awaiting(id);
        let kind = match (component, &body) {
            // A cancelled or unsupported request says nothing about the others. Each query has its own backoff.
            (
                Component::Queries | Component::Proposals,
                Response::Rejected(Rejection::Overloaded | Rejection::Unsupported),
            ) => ResponseKind::Unserved,
            (Component::Lookups, Response::Rejected(Rejection::Overloaded))
                if context.peers.has_open_cancellation(validator) =>
            {
                ResponseKind::Unserved
            }
            _ => ResponseKind::classify_response(&body, is_obsolete),
        };
        // Further long replies would keep short queries out of the window, or arrive after their deadline.
        if matches!(component, Component::Queries | Component::Lookups)
            && self.cancels_deferred_requests
            && context.peers.has_query_backlog(now, validator)
            && codec::get_encoded_length(&body) > LONG_REPLY_BYTES
        {
            context.cancel_deferred_requests(validator);
        }
        let has_changed_windows = context.peers.record_response(now, validator, id, kind);
        let is_vote = component == Component::Voting && matches!(body, Response::Vote(_));
        match component {
            Component::Voting => transfers.voting.handle_response(context, validator, id, body),
            Component::Delivery => {
                transfers.deliveries.handle_response(context, validator, id, body)
            }
            Component::Lookups => transfers.handle_lookup_response(context, validator, id, body),
            Component::Reads => self.reads.handle_response(context, validator, id, body),
            Component::Preflights => self.preflights.handle_response(context, validator, id, body),
            Component::Proposals => self.proposals.handle_response(context, validator, id, body),
            Component::Queries => self.queries.handle_response(context, validator, id, body),
            Component::Expiries => self.expiries.handle_response(context, validator, id, body),
            Component::Status => context.peers.handle_status(now, validator, &body),
            Component::Notifications => {
                match body {
                    Response::HintDemand { needs_hints } => {
                        context.hint_policy.record_demand(validator, needs_hints)
                    }
                    Response::Release(release) => {
                        context.output.releases.push((validator, release))
                    }
                    _ => {}
                }
                transfers.voting.double_votes.handle_response(validator, id, &body)
            }
        }
        // These are nearly all responses. The scan of the deliveries has a timer of its own.
        let needs_no_evaluation = (is_vote && transfers.voting.is_collecting_votes(context, id))
            || (kind == ResponseKind::Useful
                && [&self.preflights, &self.proposals]
                    .iter()
                    .any(|each| each.is_collecting_answers(id)))
            || (component == Component::Delivery && kind == ResponseKind::Useful);
        if has_changed_windows || !needs_no_evaluation {
            self.evaluation_time = Duration::ZERO;
        }
    }

    /// Records that part of a response from `validator` has arrived. It has an effect only with a
    /// [`DriverConfig::output_upload_time`].
    pub fn handle_frame_progress(&mut self, now: Duration, validator: ValidatorIndex) {
        self.evaluation_time = Duration::ZERO;
        self.transfers.handle_frame_progress(now, validator);
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.evaluation_time = Duration::ZERO;
        self.context.peers.handle_connected(now, validator);
        if self.requests_releases {
            self.context.request_release(validator);
        }
    }

    /// Requests that `validator` has not answered count as lost.
    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.evaluation_time = Duration::ZERO;
        self.context.peers.handle_disconnected(now, validator);
        self.transfers.voting.handle_disconnected(&mut self.context, validator);
        self.transfers.deliveries.handle_disconnected(validator);
        self.transfers.lookups.handle_disconnected(validator);
        self.reads.handle_disconnected(validator);
        self.preflights.handle_disconnected(validator);
        self.proposals.handle_disconnected(validator);
        self.queries.handle_disconnected(validator);
        self.expiries.handle_disconnected(validator);
    }

    /// Costs nearly nothing after a vote that completes no quorum, or an acknowledgment.
    pub fn poll(&mut self, now: Duration) -> DriverOutput<T> {
        if now >= self.evaluation_time {
            self.poll_components(now);
            let timeout = self.get_next_timeout().unwrap_or(Duration::MAX);
            self.evaluation_time = timeout.min(now + MAX_SKIPPED_DURATION);
        }
        std::mem::take(&mut self.context.output)
    }

    fn poll_components(&mut self, now: Duration) {
        let context = &mut self.context;
        context.timer = Timer::new(now);
        context.peers.poll_windows(&mut context.timer);
        if self.monitors_activity {
            context.request_statuses();
        }
        for ExpiryLookup { tag, class, query } in self.expiries.poll(context, &mut self.transfers) {
            let answers = Answers::Certificate { slot: query.slot, found: None };
            self.queries.start_query(context, tag, class, Request::GetCertificate(query), answers);
        }
        self.transfers.poll(context);
        self.preflights.poll(context);
        // Queries share the validators' windows with proposals and reads, so neither side may always be first.
        self.are_queries_first = !self.are_queries_first;
        if self.are_queries_first {
            self.queries.poll(context);
        }
        self.proposals.poll(context);
        self.reads.poll(context);
        if !self.are_queries_first {
            self.queries.poll(context);
        }
        if let Some(shared) = context.shared_batch.take() {
            self.preflights.align_batches(shared);
            self.proposals.align_batches(shared);
            self.reads.align_batches(shared);
        }
    }

    /// Returns when to poll next if no input follows the last poll. `None` means that the driver is idle.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.context.timer.get_next_timeout()
    }
}

/// What admission control and monitoring need to know.
impl<T: Clone> Driver<T> {
    /// Returns the encoded size of the transfers that wait for votes, whether or not anyone still waits
    /// for them. It excludes those that more than f validators have refused, and a bounded number that no healthy
    /// validator's first vote could complete.
    pub fn get_open_bytes(&self, class: TransferClass) -> usize {
        self.transfers.voting.get_open_bytes(class)
    }

    /// Returns true once after `transfer` was answered with `pending` only because its votes were late.
    /// Submitting it again then joins its attempt or finds its certificate, and is no new work.
    pub fn take_overdue(&mut self, transfer: &Transfer) -> bool {
        self.transfers.attempts.take_overdue(|| transfer.compute_id(self.context.network.get_id()))
    }

    /// Returns the time from which a poll sends the submitted transfers. With `is_full`, that is the time
    /// after [`Self::mark_batch_full`].
    pub fn get_next_batch_time(&self, is_full: bool) -> Duration {
        self.transfers.voting.get_next_batch_time(is_full)
    }

    /// Schedules the waiting transfers as a full batch, which does not wait for a long batching delay.
    pub fn mark_batch_full(&mut self) {
        self.evaluation_time = Duration::ZERO;
        self.transfers.voting.mark_batch_full();
    }

    /// While `is_held` is true, no new batch of transfers leaves.
    pub fn set_batch_held(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.transfers.voting.is_batch_held, is_held) != is_held {
            self.evaluation_time = Duration::ZERO;
        }
    }

    /// Returns the round trip to the farthest connected validator: the lowest on its connection, and the latest, which
    /// includes a longer route or the queue of a link.
    pub fn get_round_trip_range(&self) -> RangeInclusive<Duration> {
        self.context.peers.get_round_trip_range()
    }

    /// Returns the time from which a poll sends the submitted preflights.
    pub fn get_next_preflight_time(&self) -> Duration {
        self.preflights.get_next_batch_time()
    }

    /// Returns the time from which a poll sends the proposals that wait for a batch.
    pub fn get_next_proposal_time(&self) -> Duration {
        self.proposals.get_next_batch_time()
    }

    /// While `is_held` is true, no new batch of preflights leaves.
    pub fn set_preflights_held(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.preflights.is_batch_held, is_held) != is_held {
            self.evaluation_time = Duration::ZERO;
        }
    }

    pub fn get_connected_validators(&self) -> ValidatorSet {
        self.context.peers.get_connected()
    }

    /// Returns the validators whose recent status says that they vote. It is empty without
    /// [`DriverConfig::monitors_activity`].
    pub fn get_active_validators(&self, now: Duration) -> ValidatorSet {
        self.context.peers.get_active(now)
    }

    /// Returns whether a quorum is possible without the slow validators, but not after a few more failures.
    pub fn may_need_slow_validator(&self, now: Duration) -> bool {
        self.context.peers.may_need_slow_validator(now)
    }

    /// Returns how long the votes of `validator` take, if it has been asked within a second.
    pub fn estimate_vote_latency(
        &self,
        now: Duration,
        validator: ValidatorIndex,
    ) -> Option<Duration> {
        self.context.peers.estimate_vote_latency(now, validator)
    }

    /// Returns the active validators whose latest votes have all been missing or useless.
    pub fn get_refusing_validators(&self, now: Duration) -> ValidatorSet {
        self.context.peers.get_refusing(now)
    }

    /// Returns the connected validators whose votes have recently been prompt and useful.
    pub fn get_healthy_validators(&self, now: Duration) -> ValidatorSet {
        self.context.peers.get_healthy(now)
    }
}

//! The driver's inputs and outputs, which it routes to its components.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{ApplyResult, Envelope, Response},
};

use crate::{
    DriverConfig, DriverOutput, ValidatorSet, VerifiedOperation,
    activity::Activity,
    delivery::DeliverySubscribers,
    health::{Health, REJECTION_PENALTY},
    operation::Verified,
    outbox::{Component, Outbox},
    queries::Queries,
    reads::Reads,
    transfers::{Submitter, Transfers},
};

/// `T` is the caller's tag for an operation. Methods panic if a validator index is outside the
/// committee. Request ids stay below 2^63, so a caller can use the others on the same connections.
pub struct Driver<T> {
    outbox: Outbox<T>,
    transfers: Transfers<T>,
    reads: Reads<T>,
    queries: Queries<T>,
    activity: Activity,
}

impl<T: Clone> Driver<T> {
    /// Starts with no validator connected. `seed` staggers the rotations of different drivers.
    pub fn new(network: Arc<Network>, config: DriverConfig, seed: u64) -> Self {
        let create_health = || Health::new(network.get_committee(), config.spare_votes, seed);
        Self {
            outbox: Outbox::new(),
            activity: Activity::new(network.get_committee(), config.monitors_activity),
            transfers: Transfers::new(network.clone(), &config, create_health()),
            reads: Reads::new(&config, create_health()),
            queries: Queries::new(network.clone(), config.timeout, create_health()),
        }
    }

    pub fn submit(&mut self, now: Duration, tag: T, operation: VerifiedOperation) {
        let outbox = &mut self.outbox;
        match operation.0 {
            Verified::Submit { id, transfer, coordinate_hint, notify_spendable } => {
                let submitter = Submitter { tag, notify_spendable };
                self.transfers.submit_transfer(
                    now,
                    submitter,
                    id,
                    transfer,
                    coordinate_hint,
                    outbox,
                );
            }
            Verified::Read { address, min_sequence } => {
                self.reads.submit_read(now, tag, address, min_sequence);
            }
            Verified::ReadSigned { request, sequence } => {
                self.queries.submit_signed_read(now, tag, request, sequence, outbox);
            }
            Verified::QuerySlot { query, nonce } => {
                self.queries.submit_slot_query(now, tag, query, nonce, outbox)
            }
            Verified::SubmitCertificate(certified) => {
                let subscribers =
                    DeliverySubscribers { spendable: Vec::new(), acknowledged: Some(tag) };
                self.transfers.deliveries.deliver_certificate(now, &certified, subscribers, outbox);
            }
        }
    }

    /// Handles a response from an authenticated connection. An unsolicited one is ignored.
    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        Envelope { id, body }: Envelope<Response>,
    ) {
        match Component::from_request_id(id) {
            Component::Voting => self.transfers.voting.handle_response(now, validator, id, body),
            Component::Delivery => {
                if matches!(&body, Response::Applied(results) if *results == [ApplyResult::Declined])
                {
                    // The validator is far behind, so it would refuse many transfers.
                    self.transfers.voting.health.add_penalty(now, validator, REJECTION_PENALTY);
                }
                self.transfers.deliveries.handle_response(validator, id, body, &mut self.outbox);
            }
            Component::Lookups => self.transfers.handle_lookup_response(validator, id, body),
            Component::Reads => self.reads.handle_response(now, validator, id, body),
            Component::Activity => self.activity.handle_response(now, validator, &body),
            Component::DoubleVotes => {}
            Component::Queries => self.queries.handle_response(now, validator, id, body),
        }
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.transfers.voting.health.handle_connected(validator);
        self.transfers.deliveries.handle_connected(now, validator);
        self.reads.health.handle_connected(validator);
        self.queries.health.handle_connected(validator);
        self.activity.handle_connected(validator);
    }

    /// Requests that `validator` has not answered count as lost.
    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.transfers.voting.handle_disconnected(now, validator);
        self.transfers.deliveries.handle_disconnected(validator);
        self.transfers.lookups.handle_disconnected(validator);
        self.reads.handle_disconnected(now, validator);
        self.queries.handle_disconnected(now, validator);
        self.activity.handle_disconnected(validator);
    }

    pub fn poll(&mut self, now: Duration) -> DriverOutput<T> {
        self.transfers.poll(now, &mut self.outbox);
        self.reads.poll(now, &mut self.outbox);
        self.queries.poll(now, &mut self.outbox);
        self.activity.poll(now, self.get_connected(), &mut self.outbox);
        std::mem::take(&mut self.outbox.output)
    }

    /// Returns when to poll next if no input arrives. `None` means that the driver is idle.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.transfers.get_next_timeout(),
            self.reads.get_next_timeout(),
            self.queries.get_next_timeout(),
            self.activity.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Returns the median time that a batch waits at a validator, excluding the round trip.
    pub fn estimate_queueing_delay(&self, now: Duration) -> Duration {
        self.transfers.voting.health.estimate_queueing_delay(now)
    }

    pub fn get_connected(&self) -> ValidatorSet {
        self.transfers.voting.health.get_connected()
    }

    /// Returns the validators whose recent status says that they vote. It is empty without
    /// [`DriverConfig::monitors_activity`].
    pub fn get_active(&self, now: Duration) -> ValidatorSet {
        self.get_connected().iter().filter(|index| self.activity.is_active(now, *index)).collect()
    }

    /// Returns the connected validators that have recently been neither silent nor unhelpful.
    pub fn get_healthy(&self, now: Duration) -> ValidatorSet {
        self.transfers.voting.health.get_healthy(now)
    }
}

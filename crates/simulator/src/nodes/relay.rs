//! One validator's relay. A dishonest one replays and edits what it hands to its own validator.

use std::time::Duration;

use bytes::Bytes;
use quorumpay_protocol::{
    codec,
    message::{Envelope, Request},
    recovery::RecoveryInput,
};
use quorumpay_relay::{CatchUpCursors, Options, Relay};
use quorumpay_validator::Role;
use rand::Rng;

use super::known_keys::KeyFollower;
use crate::{
    Counter, Coverage,
    environment::{Clock, Draw, Environment, Scheduler, Timer},
    network::{ClientId, ClientInput},
    scenario::to_validator_index,
};

pub struct RelayNode {
    validator: usize,
    relay: Relay,
    clock: Clock,
    pub key_follower: KeyFollower,
    /// Every cursor set that a restart has saved. The next start takes any of them.
    cursor_sets: Vec<CatchUpCursors>,
    /// The recovery inputs of a dishonest relay, from all attempts of its validator.
    recorded_inputs: Option<Vec<RecoveryInput>>,
}

impl RelayNode {
    pub fn new(environment: &mut Environment, validator: usize) -> Self {
        environment.links.add_client(
            &mut environment.scheduler,
            ClientId::Relay(validator),
            Role::Delegate,
        );
        let (relay, clock, key_follower) =
            start_relay(environment, validator, &CatchUpCursors::default());
        let is_dishonest =
            !environment.scenario.is_directed && environment.scheduler.random.random_ratio(1, 5);
        let (cursor_sets, recorded_inputs) =
            (vec![CatchUpCursors::default()], is_dishonest.then(Vec::new));
        Self { validator, relay, clock, key_follower, cursor_sets, recorded_inputs }
    }

    pub fn restart_process(&mut self, environment: &mut Environment, downtime: Duration) {
        self.record_coverage(&mut environment.scheduler.coverage);
        environment.links.restart_client(
            &mut environment.scheduler,
            ClientId::Relay(self.validator),
            downtime,
        );
        self.cursor_sets.push(self.relay.get_cursors());
        let cursors = environment.scheduler.random.draw_item(&self.cursor_sets);
        (self.relay, self.clock, self.key_follower) =
            start_relay(environment, self.validator, &cursors);
    }

    /// Adds the statistics of a process that is about to end.
    pub fn record_coverage(&self, coverage: &mut Coverage) {
        let statistics = self.relay.get_statistics();
        coverage.add(Counter::RelayFetchedRecords, statistics.fetched_record_count);
        coverage.add(Counter::RelayCompletions, statistics.completed_transfer_count);
        coverage.add(Counter::RelayProofs, statistics.proof_count);
        coverage.add(Counter::RelayDecisions, statistics.completed_decision_count);
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        validator: usize,
        input: ClientInput,
    ) {
        let (now, validator) =
            (self.clock.get_time(&environment.scheduler), to_validator_index(validator));
        match input {
            ClientInput::Connected => self.relay.handle_connected(now, validator),
            ClientInput::Disconnected => self.relay.handle_disconnected(now, validator),
            ClientInput::Response(response) => self.relay.handle_response(now, validator, response),
        }
        self.poll_relay(environment);
    }

    pub fn poll_relay(&mut self, environment: &mut Environment) {
        self.key_follower.poll_changes(environment);
        let (client, is_fault_period) =
            (ClientId::Relay(self.validator), environment.is_fault_period());
        let Environment { scheduler, links, .. } = environment;
        for mut frame in self.relay.poll(self.clock.get_time(scheduler)) {
            if let Some(recorded) = self.recorded_inputs.as_mut().filter(|_| is_fault_period)
                && let Some(tampered) = tamper_with_request(scheduler, recorded, &frame.bytes)
            {
                scheduler.coverage.increment(Counter::TamperedRelayInputs);
                frame.bytes = tampered;
            }
            links.send_frame(scheduler, client, frame.validator.into(), frame.bytes);
        }
        if let Some(timeout) = self.relay.get_next_timeout() {
            scheduler.set_timer(Timer::Client(client), self.clock.to_true_time(timeout));
        }
    }
}

fn start_relay(
    environment: &mut Environment,
    validator: usize,
    cursors: &CatchUpCursors,
) -> (Relay, Clock, KeyFollower) {
    let random = &mut environment.scheduler.random;
    let mut options = Options::new(to_validator_index(validator), random.random());
    options.id_window_length = random.draw_item(&[4, 1000]);
    options.min_skipped_transfer_count = random.draw_item(&[0, 1000]);
    let key_follower = KeyFollower::start(&environment.scenario);
    (Relay::new(key_follower.network.clone(), options, cursors), Clock::draw(random), key_follower)
}

/// Withholds some records, and replaces some recovery inputs with old ones or with edited ones.
fn tamper_with_request(
    scheduler: &mut Scheduler,
    recorded: &mut Vec<RecoveryInput>,
    frame: &[u8],
) -> Option<Bytes> {
    let Envelope { id, body } = codec::decode(frame).ok()?;
    let mut input = match body {
        Request::Recover(input) => input,
        Request::ApplyCompact(_) if scheduler.random.random() => {
            return Some(
                codec::encode(&Envelope { id, body: Request::ApplyCompact(Vec::new()) }).into(),
            );
        }
        _ => return None,
    };
    if input != RecoveryInput::Poll {
        recorded.push(input.clone());
    }
    match (scheduler.random.random_range(0..4), &mut input) {
        (0, _) if !recorded.is_empty() => input = scheduler.random.draw_item(recorded),
        (1, RecoveryInput::Page(page)) => page.body.locks.clear(),
        (1, RecoveryInput::Attestation(attestation)) => attestation.body.latest_announcement = None,
        (1, RecoveryInput::Chain { ids, .. }) if !ids.is_empty() => *ids = vec![ids[0]; ids.len()],
        _ => return None,
    }
    Some(codec::encode(&Envelope { id, body: Request::Recover(input) }).into())
}

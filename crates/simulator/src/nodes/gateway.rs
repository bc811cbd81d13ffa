//! A quorum driver with its links: a gateway if validators list it, and a direct client otherwise.

use std::time::Duration;

use quorumpay_driver::{
    Completion, Driver, DriverConfig, ExpiryOutcome, Failure, Operation, Outcome, PendingReason,
    Refusal, Reply, SpareVotes, verify_operations,
};
use quorumpay_protocol::{
    Address, Certificate, Sequence, Slot,
    access::SlotProof,
    preflight::{Predicate, PreflightProof},
};
use quorumpay_validator::Role;
use rand::Rng;

use super::known_keys::KeyFollower;
use crate::{
    Counter,
    checker::{Checked, require},
    environment::{Clock, Draw, Environment, Event, Timer},
    network::{ClientId, ClientInput},
    scenario::to_validator_index,
};

/// The item of a slot query that a wallet repeats for a validator's clock.
pub const REPEATED_QUERY_ITEM: usize = 2;

/// Who receives the reply to an operation.
#[derive(Clone, Copy, Debug)]
pub enum Tag {
    /// Item `item` of the wallet's action number `action`.
    Wallet {
        wallet: usize,
        action: u64,
        item: usize,
    },
    Sender {
        sender: usize,
        slot: Slot,
    },
    Read {
        address: Address,
        min_sequence: Sequence,
    },
    Attack,
}

pub struct GatewayNode {
    client: ClientId,
    driver: Driver<Tag>,
    clock: Clock,
    key_follower: KeyFollower,
    /// Whether it withholds and forges replies to wallets during the fault period.
    is_dishonest: bool,
    last_certificate: Option<Certificate>,
    last_proof: Option<PreflightProof>,
}

impl GatewayNode {
    pub fn new(environment: &mut Environment, index: usize, role: Role) -> Self {
        let client = ClientId::Gateway(index);
        environment.links.add_client(&mut environment.scheduler, client, role);
        let key_follower = KeyFollower::start(&environment.scenario);
        let (driver, clock) = start_driver(environment, &key_follower);
        let is_dishonest = role == Role::Gateway && environment.scheduler.random.random_ratio(1, 4);
        Self {
            client,
            driver,
            clock,
            key_follower,
            is_dishonest,
            last_certificate: None,
            last_proof: None,
        }
    }

    /// Forgets every operation and undelivered certificate.
    pub fn restart_process(&mut self, environment: &mut Environment, downtime: Duration) {
        environment.links.restart_client(&mut environment.scheduler, self.client, downtime);
        self.key_follower = KeyFollower::start(&environment.scenario);
        (self.driver, self.clock) = start_driver(environment, &self.key_follower);
    }

    pub fn submit_operation(
        &mut self,
        environment: &mut Environment,
        tag: Tag,
        mut operation: Operation,
    ) -> Checked {
        // A wallet with a wrong clock signs again, for the time of the gateway's HTTP response.
        if let (
            Tag::Wallet { item: ..REPEATED_QUERY_ITEM, .. },
            Operation::QuerySlot { slot, proof, .. },
        ) = (&tag, &mut operation)
        {
            let Environment { scenario, scheduler, .. } = &*environment;
            let account = scenario
                .addresses
                .iter()
                .position(|address| *address == slot.sender)
                .expect("a wallet has an account");
            let (key, now) = (&scenario.account_keys[account], self.clock.get_time(scheduler));
            *proof = SlotProof::sign(scenario.network.get_id(), key, slot.sequence, now);
        }
        if matches!(operation, Operation::SubmitCertificate(_))
            && self.is_tampering(environment, &tag)
            && environment.scheduler.random.random()
        {
            environment.scheduler.coverage.increment(Counter::TamperedGatewayReplies);
            let event = Event::Reply { tag, reply: Reply::Acknowledged };
            environment.scheduler.schedule_after(Duration::from_millis(1), event);
            return Ok(());
        }
        let now = self.clock.get_time(&environment.scheduler);
        let (valid, invalid) =
            verify_operations(&environment.scenario.network, now, vec![(tag, operation)]);
        require!(invalid.is_empty(), Liveness, "a valid operation was answered with {invalid:?}");
        for (tag, operation) in valid {
            self.driver.submit_operation(now, tag, operation);
        }
        self.poll_driver(environment)
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        validator: usize,
        input: ClientInput,
    ) -> Checked {
        let (now, validator) =
            (self.clock.get_time(&environment.scheduler), to_validator_index(validator));
        match input {
            ClientInput::Connected => self.driver.handle_connected(now, validator),
            ClientInput::Disconnected => self.driver.handle_disconnected(now, validator),
            ClientInput::Response(response) => {
                self.driver.handle_response(now, validator, response)
            }
        }
        self.poll_driver(environment)
    }

    pub fn poll_driver(&mut self, environment: &mut Environment) -> Checked {
        self.key_follower.poll_changes(environment);
        let Environment { scheduler, links, .. } = environment;
        let output = self.driver.poll(self.clock.get_time(scheduler));
        for frame in output.frames {
            for validator in frame.validators.iter() {
                links.send_frame(scheduler, self.client, validator.into(), frame.bytes.clone());
            }
        }
        if let Some(timeout) = self.driver.get_next_timeout() {
            scheduler.set_timer(Timer::Client(self.client), self.clock.to_true_time(timeout));
        }
        for Completion { tag, reply } in output.completions {
            let mut reply = reply.build_certificate();
            check_reply(environment, &tag, &reply)?;
            if self.is_tampering(environment, &tag) {
                reply = self.tamper_with_reply(environment, reply);
            }
            let delay = environment.scheduler.random.draw_delay(Duration::from_millis(1));
            environment.scheduler.schedule_after(delay, Event::Reply { tag, reply });
        }
        Ok(())
    }

    fn is_tampering(&self, environment: &Environment, tag: &Tag) -> bool {
        self.is_dishonest && environment.is_fault_period() && matches!(tag, Tag::Wallet { .. })
    }

    /// Replaces half of the final outcomes, to tempt the wallet into signing again or into accepting
    /// a wrong certificate.
    fn tamper_with_reply(
        &mut self,
        environment: &mut Environment,
        reply: Reply<Certificate>,
    ) -> Reply<Certificate> {
        if let Reply::Preflight(proof) = reply {
            return Reply::Preflight(self.tamper_with_proof(environment, proof));
        }
        let Reply::Outcome(Outcome::Final(mut certificate)) = reply else { return reply };
        let earlier = self.last_certificate.replace(certificate.clone());
        let outcome = match (environment.scheduler.random.random_range(0..14), earlier) {
            (0, Some(earlier)) => Outcome::Superseded(earlier),
            (1, _) => {
                certificate.proof.votes = certificate.proof.votes[..1].into();
                Outcome::Final(certificate)
            }
            (2, _) => Outcome::Invalid,
            (3, _) => Outcome::Refused(Refusal::InsufficientFunds),
            (4, _) => Outcome::Pending(PendingReason::NoQuorum),
            (5, _) => Outcome::Overloaded,
            (6, _) => Outcome::Pending(PendingReason::OutcomeUnknown),
            _ => return Reply::Outcome(Outcome::Final(certificate)),
        };
        environment.scheduler.coverage.increment(Counter::TamperedGatewayReplies);
        Reply::Outcome(outcome)
    }

    /// Replays an earlier proof, or raises the balance in this one.
    fn tamper_with_proof(
        &mut self,
        environment: &mut Environment,
        mut proof: PreflightProof,
    ) -> PreflightProof {
        let earlier = self.last_proof.replace(proof.clone());
        match (environment.scheduler.random.random_range(0..6), earlier, &mut proof.leaf.predicate)
        {
            (0, Some(earlier), _) => proof = earlier,
            (1, _, Some(Predicate::Unlocked { balance, .. })) => balance.0 = u64::MAX,
            _ => return proof,
        }
        environment.scheduler.coverage.increment(Counter::TamperedGatewayReplies);
        proof
    }
}

fn start_driver(environment: &mut Environment, key_follower: &KeyFollower) -> (Driver<Tag>, Clock) {
    let random = &mut environment.scheduler.random;
    let config = DriverConfig {
        spare_votes: random.draw_item(&[
            SpareVotes::Count(0),
            SpareVotes::default(),
            SpareVotes::All,
        ]),
        cached_outputs: random.draw_item(&[0, 4, 1000]),
        coordinate_hints: quorumpay_driver::CoordinateHints::Always,
        truncates_addresses: true,
        ..DriverConfig::default()
    };
    (Driver::new(key_follower.network.clone(), config, random.random()), Clock::draw(random))
}

/// Checks a reply of the real driver.
fn check_reply(environment: &mut Environment, tag: &Tag, reply: &Reply<Certificate>) -> Checked {
    let checker = &mut environment.checker;
    match (tag, reply) {
        (
            _,
            Reply::Outcome(Outcome::Final(certificate) | Outcome::Superseded(certificate))
            | Reply::Expiry(ExpiryOutcome::Closed(certificate)),
        ) => {
            let result = certificate.verify(&environment.scenario.network);
            require!(
                result.is_ok(),
                QuorumOfVotes,
                "the driver's certificate for {tag:?}: {result:?}"
            );
            checker.check_certified(&certificate.transfer)
        }
        (
            Tag::Sender { slot, .. },
            Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown)),
        ) => {
            require!(checker.is_certified(slot), Liveness, "the open {slot:?} is called applied");
            Ok(())
        }
        (Tag::Sender { slot, .. }, Reply::Spendable) => checker.check_spendable(slot),
        (Tag::Read { address, min_sequence }, Reply::Account(account)) => {
            checker.check_quorum_read(address, *min_sequence, account)
        }
        (_, Reply::Preflight(PreflightProof { leaf, answers })) => {
            if matches!(leaf.predicate, Some(Predicate::Unlocked { .. })) {
                let is_refused =
                    answers.iter().any(|each| each.body.refused.contains(leaf.first_index.into()));
                let counter = if is_refused {
                    Counter::RefusedPreflights
                } else {
                    Counter::UnlockedPreflights
                };
                environment.scheduler.coverage.increment(counter);
            }
            Ok(())
        }
        (Tag::Attack, _) => Ok(()),
        _ => {
            let is_accused = matches!(
                reply,
                Reply::Outcome(Outcome::Invalid | Outcome::Refused(Refusal::Equivocation(_)))
                    | Reply::Failed(Failure::InvalidCertificate)
            );
            require!(!is_accused, Liveness, "the honest operation {tag:?} got {reply:?}");
            Ok(())
        }
    }
}

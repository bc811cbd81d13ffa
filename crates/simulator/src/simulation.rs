//! The event loop of one run, and the convergence check that ends it.

use std::time::Duration;

use quorumpay_protocol::{
    Amount, codec,
    message::{Envelope, Rejection, Request, Response},
    recovery::Phase,
};
use quorumpay_validator::{RequestSource, Role};
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Counter, Report,
    adversary::{Attack, Verdict, draw_scripts, intercept_request},
    checker::{Checked, Checker, require},
    environment::{Draw, Environment, Event, Random, Scheduler, Timer, trace},
    faults::{Fault, schedule_faults},
    network::{ClientId, Delivery, LinkEvent, Links},
    nodes::{
        Damage, Device, GatewayNode, Host, IssuerNode, RelayNode, Tag, WalletNode,
        start_device_loss_step,
    },
    scenario::{Scenario, WALLET_ACCOUNTS},
    traffic::{Sender, schedule_traffic},
};

const CONVERGENCE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The simulated time that convergence may take after the fault period and the last attack.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Simulation {
    environment: Environment,
    hosts: Vec<Host>,
    relays: Vec<RelayNode>,
    /// The listed gateways, and then the wallets' direct clients.
    gateways: Vec<GatewayNode>,
    wallets: Vec<WalletNode>,
    senders: Vec<Sender>,
    attacks: Vec<Attack>,
    issuer: Option<IssuerNode>,
    trace_hasher: Xxh3,
    convergence_deadline: Duration,
    /// The next step of the loss of a device, if the run has one.
    device_loss_step: Option<usize>,
    has_converged: bool,
}

impl Simulation {
    pub fn new(seed: u64, directed_damage: Damage) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let scenario = Scenario::draw(&mut random);
        let latency = Duration::from_micros(random.draw_item(&[200, 2000, 15_000]));
        let mut environment = Environment {
            scheduler: Scheduler::new(random),
            links: Links::new(scenario.get_validator_count(), latency),
            checker: Checker::new(&scenario),
            scenario,
        };
        let Scenario { gateway_count, fault_period, is_directed, .. } = environment.scenario;
        trace!(
            environment.scheduler,
            "seed {seed}: {:?}, compromised {:?}, faults for {fault_period:?}",
            environment.scenario.behaviors,
            environment.scenario.compromised
        );
        let validators = environment.scenario.list_validators();
        let hosts = validators.iter().map(|index| Host::new(&mut environment, *index)).collect();
        let relays =
            validators.iter().map(|index| RelayNode::new(&mut environment, *index)).collect();
        let mut gateways: Vec<_> = (0..gateway_count)
            .map(|index| GatewayNode::new(&mut environment, index, Role::Gateway))
            .collect();
        let mut wallets = Vec::new();
        let wallet_count = environment.scheduler.random.random_range(1..=WALLET_ACCOUNTS.len());
        let mut owners = Vec::from_iter((0..wallet_count).map(|account| (account, None)));
        if WALLET_ACCOUNTS.contains(&wallet_count) {
            let devices: &[Device] = match environment.scheduler.random.random() {
                true => &[Device::Numbered(0), Device::Numbered(1)],
                false => &[Device::Generator, Device::Importer],
            };
            owners.extend(devices.iter().map(|device| (wallet_count, Some(*device))));
        }
        for (index, (account, device)) in owners.into_iter().enumerate() {
            let mut route = 0..gateway_count;
            if environment.scheduler.random.random_ratio(1, 3) {
                route = gateways.len()..gateways.len() + 1;
                gateways.push(GatewayNode::new(&mut environment, route.start, Role::Public));
            }
            wallets.push(WalletNode::new(
                &mut environment,
                index,
                account,
                device,
                route.collect(),
            ));
        }
        let senders = schedule_traffic(&mut environment);
        if !is_directed {
            schedule_faults(&mut environment, seed % 4 == 1);
        }
        let scripts = draw_scripts(&mut environment, directed_damage).into_iter().enumerate();
        let attacks =
            scripts.map(|(index, script)| Attack::new(&mut environment, index, script)).collect();
        let issuer = (seed.is_multiple_of(3) && !is_directed)
            .then(|| IssuerNode::new(&mut environment, wallet_count));
        environment.scheduler.set_timer(Timer::Convergence, fault_period);
        let has_device_loss = seed % 3 == 1 && !is_directed && validators.len() <= 7;
        Self {
            device_loss_step: has_device_loss.then_some(0),
            environment,
            hosts,
            relays,
            gateways,
            wallets,
            senders,
            attacks,
            issuer,
            trace_hasher: Xxh3::new(),
            convergence_deadline: fault_period + CONVERGENCE_TIMEOUT,
            has_converged: false,
        }
    }

    pub fn is_directed(&self) -> bool {
        self.environment.scenario.is_directed
    }

    pub fn run(mut self) -> Checked<Report> {
        while !self.has_converged {
            let scheduler = &mut self.environment.scheduler;
            let event = scheduler.pop_event().expect("the convergence timer is always set");
            scheduler.coverage.increment(Counter::Events);
            self.trace_hasher.update(&scheduler.now.as_nanos().to_le_bytes());
            self.environment.checker.now = scheduler.now;
            self.handle_event(event)?;
        }
        let Environment { scenario, checker, scheduler, .. } = &mut self.environment;
        self.wallets.iter().try_for_each(|wallet| wallet.check_dropped_payments(checker))?;
        let validator = self.hosts[scenario.uncompromised[0]].get_validator();
        let count = checker.count_stranded_transfers(validator.expect("it is active").get_ledger());
        scheduler.coverage.add(Counter::StrandedTransfers, count as u64);
        self.issuer
            .iter()
            .try_for_each(|issuer| issuer.check_final_state(&self.environment, &self.hosts))?;
        let Scheduler { mut coverage, now, .. } = self.environment.scheduler;
        coverage.merge(&self.environment.checker.coverage);
        coverage.add(Counter::SimulatedMilliseconds, now.as_millis() as u64);
        coverage.add(Counter::CommitteesOf40, (self.hosts.len() == 40).into());
        self.relays.iter().for_each(|relay| relay.record_coverage(&mut coverage));
        Ok(Report { trace_hash: self.trace_hasher.digest(), coverage })
    }

    fn handle_event(&mut self, event: Event) -> Checked {
        let environment = &mut self.environment;
        match event {
            Event::Link(event) => self.handle_link_event(event)?,
            Event::Host { validator, start_count, event } => {
                self.hosts[validator].handle_event(environment, start_count, event)?;
            }
            Event::Operation { gateway, tag, operation } => {
                self.gateways[gateway].submit_operation(environment, tag, operation)?;
            }
            Event::Reply { tag, reply } => {
                trace!(environment.scheduler, "{tag:?} receives {reply:?}");
                match tag {
                    Tag::Wallet { wallet, action, item } => {
                        self.wallets[wallet].handle_reply(environment, action, item, reply)?;
                    }
                    Tag::Sender { sender, .. } => {
                        self.senders[sender].handle_reply(environment, &reply)
                    }
                    Tag::Read { .. } | Tag::Attack => {}
                }
            }
            Event::Fault(fault) => self.inject_fault(fault),
            Event::Timer(Timer::Host(index)) => self.hosts[index].run_steps(environment)?,
            Event::Timer(Timer::Sender(index)) => self.senders[index].submit_transfer(environment),
            Event::Timer(Timer::Client(client)) => match client {
                ClientId::Relay(index) => self.relays[index].poll_relay(environment),
                ClientId::Gateway(index) => self.gateways[index].poll_driver(environment)?,
                ClientId::Wallet(index) => self.wallets[index].poll_machine(environment)?,
                ClientId::Attack(index) => {
                    self.attacks[index].run_steps(environment, &self.hosts)?
                }
                ClientId::Issuer(_) => self
                    .issuer
                    .iter_mut()
                    .try_for_each(|each| each.run_step(environment, &self.hosts))?,
            },
            Event::Timer(Timer::Convergence) => self.poll_convergence()?,
        }
        Ok(())
    }

    fn handle_link_event(&mut self, event: LinkEvent) -> Checked {
        if let LinkEvent::Frame(_, _, frame) = &event {
            self.trace_hasher.update(frame);
        }
        let environment = &mut self.environment;
        match environment.links.handle_event(&mut environment.scheduler, event) {
            Some(Delivery::ToValidator { validator, sender, client, frame }) => {
                let request: Envelope<Request> =
                    codec::decode(&frame).expect("every request decodes");
                trace!(environment.scheduler, "{sender:?} -> validator {validator}: {request:?}");
                self.deliver_request(validator, client, request)?;
            }
            Some(Delivery::ToClient { client, validator, input }) => {
                trace!(environment.scheduler, "validator {validator} -> {client:?}: {input:?}");
                match client {
                    ClientId::Relay(index) => {
                        self.relays[index].handle_input(environment, validator, input)
                    }
                    ClientId::Gateway(index) => {
                        self.gateways[index].handle_input(environment, validator, input)?
                    }
                    ClientId::Wallet(index) => {
                        self.wallets[index].handle_input(environment, validator, input)?
                    }
                    ClientId::Issuer(_) => {
                        if let Some(issuer) = &mut self.issuer {
                            issuer.handle_input(environment, validator, input)?
                        }
                    }
                    ClientId::Attack(index) => {
                        self.attacks[index].handle_input(
                            environment,
                            &self.hosts,
                            validator,
                            input,
                        )?;
                    }
                }
            }
            None => {}
        }
        Ok(())
    }

    fn deliver_request(
        &mut self,
        validator: usize,
        client: RequestSource,
        request: Envelope<Request>,
    ) -> Checked {
        let scenario = &self.environment.scenario;
        let verdict =
            if self.attacks.iter().any(|attack| attack.is_blocking(validator, &request.body)) {
                Verdict::Respond(Response::Rejected(Rejection::Overloaded))
            } else if let Some(report) = (self.attacks.iter())
                .find_map(|attack| attack.forge_report(scenario, validator, &request.body))
            {
                Verdict::Respond(report)
            } else if scenario.is_honest(validator) || client.role == Role::Relay {
                Verdict::Forward
            } else {
                let is_faulty =
                    |index: &usize| !scenario.is_honest(*index) || self.hosts[*index].is_impaired();
                let must_assist =
                    (0..self.hosts.len()).filter(is_faulty).count() > scenario.get_max_faulty();
                intercept_request(
                    &mut self.environment,
                    &self.hosts,
                    validator,
                    &request.body,
                    must_assist,
                )
            };
        let environment = &mut self.environment;
        match verdict {
            Verdict::Forward => {
                self.hosts[validator].handle_request(environment, client, request)?
            }
            Verdict::Respond(body) => {
                let response = Envelope { id: request.id, body };
                environment.links.send_response(
                    &mut environment.scheduler,
                    client.connection,
                    &response,
                );
            }
            Verdict::Ignore => {}
        }
        Ok(())
    }

    fn inject_fault(&mut self, fault: Fault) {
        let environment = &mut self.environment;
        trace!(environment.scheduler, "fault: {fault:?}");
        match fault {
            Fault::SetFrameFaults(faults) => environment.links.frame_faults = faults,
            Fault::Partition { clients, validators, directions, end } => {
                environment.scheduler.coverage.increment(Counter::Partitions);
                for client in clients {
                    for validator in &validators {
                        directions.iter().for_each(|d| {
                            environment.links.block_link(client, *validator, *d, end)
                        });
                    }
                }
            }
            Fault::Crash { validator, crash, downtime } => {
                self.hosts[validator].crash_process(environment, crash, downtime)
            }
            Fault::Disk(validator, fault) => {
                self.hosts[validator].inject_disk_fault(environment, fault)
            }
            Fault::SetWrongPath(validator) => self.hosts[validator].set_wrong_path(environment),
            Fault::CorrectPath(validator) => self.hosts[validator].correct_path(environment),
            Fault::Damage(validator, damage) => {
                let impaired_count = count_others(&self.hosts, validator, Host::is_impaired);
                if environment.scenario.is_honest(validator)
                    && impaired_count < environment.scenario.get_max_faulty()
                {
                    let is_overlapping =
                        count_others(&self.hosts, validator, Host::is_recovery_due) > 0;
                    environment
                        .scheduler
                        .coverage
                        .add(Counter::OverlappingRecoveries, is_overlapping.into());
                    self.hosts[validator].damage_disks(environment, damage);
                }
            }
            Fault::ReplaceKey(validator, damage) => {
                let max_faulty = environment.scenario.get_max_faulty();
                let keeps_log = damage.is_none() && !self.hosts[validator].is_impaired();
                if (keeps_log
                    || count_others(&self.hosts, validator, Host::is_impaired) < max_faulty)
                    && self.hosts[validator].replace_key(environment, damage)
                {
                    let inactive_count =
                        count_others(&self.hosts, validator, |host| !host.is_active());
                    let is_overlapping = keeps_log && inactive_count >= max_faulty;
                    environment
                        .scheduler
                        .coverage
                        .add(Counter::OverlappingKeyChanges, is_overlapping.into());
                    // The submission reaches one validator, whose relay spreads it.
                    let receiver = environment.scheduler.random.random_range(0..self.relays.len());
                    self.relays[receiver].key_follower.poll_time = Some(Duration::ZERO);
                }
            }
            Fault::MoveKey { validator, source } => {
                if count_others(&self.hosts, validator, Host::is_impaired)
                    < environment.scenario.get_max_faulty()
                    && let Some(images) = self.hosts[source].copy_intact_disks()
                {
                    self.hosts[validator].move_key(environment, &images);
                }
            }
            Fault::RestartClient { client, downtime } => match client {
                ClientId::Relay(index) => self.relays[index].restart_process(environment, downtime),
                ClientId::Gateway(index) => {
                    self.gateways[index].restart_process(environment, downtime)
                }
                ClientId::Wallet(index) => self.wallets[index].restart_process(environment),
                ClientId::Attack(_) | ClientId::Issuer(_) => {
                    unreachable!("faults are drawn before these connect")
                }
            },
        }
    }

    fn poll_convergence(&mut self) -> Checked {
        let now = self.environment.scheduler.now;
        if self.attacks.iter().all(Attack::is_finished) {
            match self.check_convergence() {
                Ok(()) => {
                    let (environment, wallets) = (&mut self.environment, &mut self.wallets);
                    let step = self
                        .device_loss_step
                        .filter(|step| start_device_loss_step(environment, wallets, *step));
                    (self.has_converged, self.device_loss_step) =
                        (step.is_none(), step.map(|step| step + 1));
                    self.convergence_deadline = now + CONVERGENCE_TIMEOUT;
                }
                Err(violation) if now >= self.convergence_deadline => return Err(violation),
                Err(_) => {}
            }
        } else {
            self.convergence_deadline = now + CONVERGENCE_TIMEOUT;
        }
        self.environment.scheduler.set_timer(Timer::Convergence, now + CONVERGENCE_POLL_INTERVAL);
        Ok(())
    }

    fn check_convergence(&self) -> Checked {
        let Environment { scenario, checker, .. } = &self.environment;
        let honest = self.hosts.iter().enumerate().filter(|(index, _)| scenario.is_honest(*index));
        let mut ledgers = Vec::new();
        for (index, host) in honest {
            let status = host.get_validator().map(|validator| validator.get_status());
            require!(
                status.is_some_and(|s| s.phase == Phase::Active
                    && !s.is_disk_full
                    && s.deferred_count == 0),
                Liveness,
                "validator {index} has the status {status:?}"
            );
            require!(!host.has_damage(), Liveness, "validator {index} waits for a repair");
            ledgers.extend(host.get_validator().map(|validator| (index, validator.get_ledger())));
        }
        self.issuer
            .iter()
            .try_for_each(|issuer| issuer.check_convergence(&self.environment, &self.hosts))?;
        for wallet in &self.wallets {
            let payment = wallet.find_unfinished_payment();
            require!(payment.is_none(), Liveness, "a wallet has not finished {payment:?}");
            let slot = wallet.find_open_revoked_slot(checker);
            require!(slot.is_none(), Liveness, "a wallet has not closed {slot:?}");
        }
        let slot = self.senders.iter().find_map(Sender::get_unfinished_slot);
        require!(slot.is_none(), Liveness, "a sender has no certificate for {slot:?}");

        let (first, expected) =
            (ledgers[0].0, ledgers[0].1.get_accounts().read_states(&scenario.addresses));
        let honest_ledgers = Vec::from_iter(ledgers.iter().map(|(_, ledger)| *ledger));
        for (index, ledger) in ledgers {
            let slot = checker.find_unsettled_slot(ledger, &honest_ledgers);
            require!(slot.is_none(), Liveness, "validator {index} has not applied {slot:?}");
            let is_equal = ledger.get_accounts().read_states(&scenario.addresses) == expected;
            require!(is_equal, Liveness, "validators {first} and {index} have different accounts");
            let read_page = |start| ledger.get_accounts().compute_audit_page(start, 0, None);
            let pages = std::iter::successors(Some(read_page(0)), |page| page.next.map(read_page));
            let supply = Amount(pages.map(|page| page.balance_sum.0).sum());
            let is_conserved = supply == scenario.network.get_file().genesis.supply;
            require!(is_conserved, LedgerRules, "validator {index} has a supply of {supply}");
            let count = checker.checkpoints.get_certified_transfer_count();
            let is_certified = count == ledger.get_counts().applied_transfers;
            require!(
                is_certified || !scenario.has_synchronized_clocks,
                Liveness,
                "the newest checkpoint has only {count} transfers"
            );
        }
        Ok(())
    }
}

/// Counts the hosts other than that of `validator` for which `is_counted` holds.
fn count_others(hosts: &[Host], validator: usize, is_counted: impl Fn(&Host) -> bool) -> usize {
    hosts.iter().enumerate().filter(|(index, host)| *index != validator && is_counted(host)).count()
}

//! Runs one script of the adversary, as a dishonest sender and gateway with connections of its own.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumpay_driver::Operation;
use quorumpay_protocol::{
    Amount, Batch, BatchCertificate, BatchTree, CertificateError, FinalityProof, IncarnationVector,
    IndexSet, NetworkId, Record, SignedTransfer, Transfer, Vote, VoteBody, VoteList, codec,
    count_leaves,
    expiry::{Cancellation, ExpiryBatch, ExpiryRequest},
    message::{Envelope, Request, Response},
    preflight::{Predicate, Preflight, PreflightBatch},
    recovery::ReportPage,
    verify_votes,
};
use quorumpay_validator::Role;
use rand::Rng;

use crate::{
    Counter,
    checker::Checked,
    environment::{Draw, Environment, Event, Timer, trace},
    faults::Fault,
    network::{ClientId, ClientInput},
    nodes::{Host, Tag},
    scenario::{Scenario, to_validator_index},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A request for a vote is repeated at this interval until it is answered.
const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A step whose condition other faults prevent is skipped after this time.
const STEP_TIMEOUT: Duration = Duration::from_millis(2500);
/// The vote sets that one [`Step::Certify`] tries.
const ASSEMBLY_ATTEMPT_COUNT: usize = 4;

#[derive(Clone, Debug)]
pub enum Step {
    Sleep(Duration),
    /// Waits until each of `validators` has voted on the script's batch with this index.
    RequestVotes {
        batch: usize,
        validators: Vec<usize>,
    },
    /// Tries to assemble certificates from the votes held so far. Each of `validators` receives one,
    /// for a random part of the batch, or a forgery if there is none.
    Certify {
        batch: usize,
        validators: Vec<usize>,
    },
    /// Replaces the batch `decision` by the cancellation of `account`, with a proof from the votes held for the
    /// batch `revocation`. If they are too few, it uses the batch `fallback`, or else the invalid proof.
    Decide {
        account: usize,
        revocation: usize,
        decision: usize,
        fallback: Option<usize>,
    },
    Send {
        request: Request,
        validators: Vec<usize>,
    },
    SubmitToGateway(SignedTransfer),
    /// Asks each validator for upper bounds of each account's funds, around its present balance.
    ProbeBalances,
    /// Sends a request that any client has sent, sometimes with one bit inverted.
    Replay,
    Inject(Fault),
    WaitUntilRecovered(usize),
    /// From now on, only the compromised validators and `reporters` get `subject`'s requests for locks.
    RestrictReports {
        subject: usize,
        reporters: Vec<usize>,
    },
    /// Waits until `reporter` has recorded the last announcement of `subject`'s first recovery.
    WaitForAnnouncement {
        subject: usize,
        reporter: usize,
    },
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a script has at most four")]
pub enum ScriptBatch {
    Transfers(Arc<Batch>),
    Expiry(ExpiryRequest),
}

impl ScriptBatch {
    fn build_request(&self) -> Request {
        match self {
            Self::Transfers(batch) => Request::Vote(batch.clone()),
            Self::Expiry(request) => Request::ExpiryVote(Arc::new(request.clone().into())),
        }
    }

    /// Returns the tree, and what a record of each leaf holds.
    fn build_leaves(&self, network_id: &NetworkId) -> (BatchTree, Vec<Transfer>) {
        match self {
            Self::Transfers(batch) => (
                BatchTree::build(&batch.compute_ids(network_id)),
                batch.transfers.iter().map(|signed| signed.transfer.clone()).collect(),
            ),
            Self::Expiry(request) => {
                let transfer = match request {
                    ExpiryRequest::Confirmation(request) => request.transfer.transfer.clone(),
                    // For a revocation, it tries to pass its votes off as those of the cancellation.
                    _ => Transfer::new_cancellation(*request.get_slot()),
                };
                (ExpiryBatch::from(request.clone()).build_tree(network_id), vec![transfer])
            }
        }
    }
}

#[derive(Default)]
pub struct Script {
    pub batches: Vec<ScriptBatch>,
    pub steps: VecDeque<Step>,
    /// The locks in the reports of Byzantine validators, once the script restricts the reporters.
    pub reported_locks: Vec<SignedTransfer>,
}

pub struct Attack {
    client: ClientId,
    script: Script,
    /// For each batch, every vote of an uncompromised validator that has arrived, by signer.
    votes: Vec<BTreeMap<usize, Vec<Vote>>>,
    step_start: Duration,
    next_resend: Duration,
    /// The validators that have voted during the current step.
    voters: Vec<usize>,
    allowed_reporters: BTreeMap<usize, Vec<usize>>,
    next_replay_id: u64,
}

impl Attack {
    pub fn new(environment: &mut Environment, index: usize, script: Script) -> Self {
        let Environment { scheduler, links, .. } = environment;
        let (client, role) =
            (ClientId::Attack(index), scheduler.random.draw_item(&[Role::Gateway, Role::Delegate]));
        links.add_client(scheduler, client, role);
        scheduler.set_timer(Timer::Client(client), Duration::ZERO);
        Self {
            client,
            votes: vec![BTreeMap::new(); script.batches.len()],
            // The request id of a vote is its batch's index.
            next_replay_id: script.batches.len() as u64,
            script,
            step_start: Duration::ZERO,
            next_resend: Duration::ZERO,
            voters: Vec::new(),
            allowed_reporters: BTreeMap::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.script.steps.is_empty()
    }

    /// Returns whether the script keeps `request` from reaching `validator`.
    pub fn is_blocking(&self, validator: usize, request: &Request) -> bool {
        let Request::Report { challenge, start, .. } = request else { return false };
        if *start == ReportPage::CONFIRMATION_START {
            return false;
        }
        let allowed = self.allowed_reporters.get(&challenge.subject.into());
        !self.is_finished() && allowed.is_some_and(|reporters| !reporters.contains(&validator))
    }

    /// Returns the report with `reported_locks`, if `validator` answers `request` with that.
    pub fn forge_report(
        &self,
        scenario: &Scenario,
        validator: usize,
        request: &Request,
    ) -> Option<Response> {
        let Request::Report { challenge, start: 0, .. } = request else { return None };
        if self.script.reported_locks.is_empty()
            || self.is_finished()
            || scenario.is_honest(validator)
            || !self.allowed_reporters.contains_key(&challenge.subject.into())
        {
            return None;
        }
        let mutator = scenario.create_mutator(validator);
        let Response::Report(page) = mutator.forge_response(request)? else { return None };
        let page = ReportPage { locks: self.script.reported_locks.clone(), ..page.body };
        Some(Response::Report(mutator.sign_statement(challenge, page).into()))
    }

    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        hosts: &[Host],
        validator: usize,
        input: ClientInput,
    ) -> Checked {
        if let ClientInput::Response(Envelope { id, body: Response::Vote(reply) }) = input
            && let Some(votes) = self.votes.get_mut(id as usize)
        {
            if !environment.scenario.compromised.contains(&validator) {
                votes.entry(validator).or_default().push(reply.vote);
            }
            self.voters.push(validator);
            return self.run_steps(environment, hosts);
        }
        Ok(())
    }

    pub fn run_steps(&mut self, environment: &mut Environment, hosts: &[Host]) -> Checked {
        let now = environment.scheduler.now;
        while let Some(step) = self.script.steps.front().cloned() {
            let deadline = self.step_start
                + if let Step::Sleep(duration) = step { duration } else { STEP_TIMEOUT };
            if !self.run_step(environment, hosts, &step)? && now < deadline {
                let time =
                    if matches!(step, Step::Sleep(_)) { deadline } else { now + POLL_INTERVAL };
                environment.scheduler.set_timer(Timer::Client(self.client), time);
                break;
            }
            trace!(environment.scheduler, "{:?} finished {step:?}", self.client);
            self.script.steps.pop_front();
            self.voters.clear();
            (self.step_start, self.next_resend) = (now, now);
        }
        Ok(())
    }

    /// Returns whether `step` is complete.
    fn run_step(
        &mut self,
        environment: &mut Environment,
        hosts: &[Host],
        step: &Step,
    ) -> Checked<bool> {
        let scheduler = &mut environment.scheduler;
        match step {
            Step::Sleep(_) => return Ok(false),
            Step::RequestVotes { batch, validators } => {
                let missing: Vec<_> =
                    validators.iter().copied().filter(|v| !self.voters.contains(v)).collect();
                if scheduler.now >= self.next_resend {
                    self.next_resend = scheduler.now + RESEND_INTERVAL;
                    let body = self.script.batches[*batch].build_request();
                    self.send_request(environment, &missing, &Envelope { id: *batch as u64, body });
                    if let ScriptBatch::Expiry(request) = &self.script.batches[*batch]
                        && !request.verify(&environment.scenario.network)
                    {
                        return Ok(true);
                    }
                }
                return Ok(missing.is_empty());
            }
            Step::Certify { batch, validators } => {
                self.certify_batch(environment, *batch, validators)?
            }
            &Step::Decide { account, revocation, decision, fallback } => {
                let network = environment.scenario.network.clone();
                let (tree, transfers) =
                    self.script.batches[revocation].build_leaves(network.get_id());
                let (votes, certified) = self.assemble_votes(environment, revocation, &tree);
                let (slot, key) =
                    (*transfers[0].get_slot(), &environment.scenario.account_keys[account]);
                let proof = FinalityProof::new(&tree, 0, votes);
                self.script.batches[decision] =
                    match fallback.filter(|_| certified.is_empty()) {
                        Some(fallback) => self.script.batches[fallback].clone(),
                        None => ScriptBatch::Expiry(ExpiryRequest::Cancellation(
                            Cancellation::sign(network.get_id(), slot, proof, key),
                        )),
                    };
            }
            Step::Send { request, validators } => {
                self.send_once(environment, validators, request.clone())
            }
            Step::SubmitToGateway(transfer) => {
                let gateway = scheduler.random.random_range(0..environment.scenario.gateway_count);
                let operation =
                    Operation::Submit { transfer: transfer.clone(), notify_spendable: false };
                scheduler.schedule_after(
                    Duration::ZERO,
                    Event::Operation { gateway, tag: Tag::Attack, operation },
                );
            }
            Step::ProbeBalances => self.probe_balances(environment, hosts),
            Step::Replay => self.replay_request(environment),
            Step::Inject(fault) => {
                scheduler.schedule_after(Duration::ZERO, Event::Fault(fault.clone()))
            }
            Step::WaitUntilRecovered(validator) => {
                // The fault of the previous step takes effect after this call.
                return Ok(scheduler.now > self.step_start && !hosts[*validator].is_recovery_due());
            }
            Step::RestrictReports { subject, reporters } => {
                let reporters = [&reporters[..], &environment.scenario.compromised].concat();
                self.allowed_reporters.insert(*subject, reporters);
            }
            Step::WaitForAnnouncement { subject, reporter } => {
                let incarnations = hosts[*reporter]
                    .get_validator()
                    .map(|validator| validator.get_ledger().get_incarnations());
                return Ok(incarnations.is_some_and(|incarnations| {
                    incarnations.get_incarnation(to_validator_index(*subject)).0 >= 2
                }));
            }
        }
        Ok(true)
    }

    fn send_request(
        &self,
        environment: &mut Environment,
        validators: &[usize],
        request: &Envelope<Request>,
    ) {
        for validator in validators {
            environment.links.send_request(
                &mut environment.scheduler,
                self.client,
                *validator,
                request,
            );
        }
    }

    fn send_once(&mut self, environment: &mut Environment, validators: &[usize], body: Request) {
        self.next_replay_id += 1;
        self.send_request(environment, validators, &Envelope { id: self.next_replay_id, body });
    }

    fn probe_balances(&mut self, environment: &mut Environment, hosts: &[Host]) {
        for (index, host) in hosts.iter().enumerate() {
            let (Some(validator), addresses) =
                (host.get_validator(), &environment.scenario.addresses)
            else {
                continue;
            };
            let states = validator.get_ledger().get_accounts().read_states(addresses);
            let preflights = addresses.iter().zip(states).map(|(address, state)| {
                let offset = environment.scheduler.random.draw_item(&[-1, 0, 0, 1, 100]);
                let bound = Amount(state.balance.0.saturating_add_signed(offset));
                Preflight::for_account([0; 16], *address, Predicate::MaxBalance(bound))
            });
            let request = Request::Preflight(PreflightBatch(preflights.collect()).into());
            self.send_once(environment, &[index], request);
        }
    }

    fn replay_request(&mut self, environment: &mut Environment) {
        let Environment { scheduler, scenario, links, .. } = environment;
        let Some(mut frame) = links.draw_recorded_request(scheduler).map(Vec::from) else { return };
        if scheduler.random.random_ratio(1, 3) {
            let offset = scheduler.random.random_range(0..frame.len());
            frame[offset] ^= 1 << scheduler.random.random_range(0..8);
        }
        if let Ok(Envelope { body, .. }) = codec::decode(&frame) {
            scheduler.coverage.increment(Counter::ReplayedRequests);
            let validators = scheduler.random.draw_subset(&scenario.list_validators());
            self.send_once(environment, &validators, body);
        }
    }

    /// Lets the real verifier judge several vote sets, and returns the best with the indexes that it certifies.
    fn assemble_votes(
        &self,
        environment: &mut Environment,
        index: usize,
        tree: &BatchTree,
    ) -> (VoteList, IndexSet) {
        let network = environment.scenario.network.clone();
        let mut best = (VoteList::default(), IndexSet::default());
        for _ in 0..ASSEMBLY_ATTEMPT_COUNT {
            let votes = self.draw_votes(environment, index, tree);
            let result = verify_votes(
                network.get_committee(),
                &tree.get_batch_id(),
                tree.get_leaf_count(),
                &votes,
            );
            let is_fenced = matches!(result, Err(CertificateError::SupersededVote(_)));
            environment.scheduler.coverage.add(Counter::FencedCertificates, is_fenced.into());
            let certified = result.unwrap_or_default();
            if certified.len() >= best.1.len() {
                best = (votes, certified);
            }
        }
        best
    }

    /// Reports to the checker what the held votes certify, and sends it to `validators`.
    fn certify_batch(
        &mut self,
        environment: &mut Environment,
        index: usize,
        validators: &[usize],
    ) -> Checked {
        let batch = &self.script.batches[index];
        let (tree, transfers) = batch.build_leaves(environment.scenario.network.get_id());
        let (votes, certified) = self.assemble_votes(environment, index, &tree);
        if !matches!(batch, ScriptBatch::Expiry(ExpiryRequest::Revocation(_))) {
            for position in certified.iter() {
                environment.checker.check_certified(&transfers[position])?;
            }
        }
        environment
            .scheduler
            .coverage
            .add(Counter::AdversaryCertificates, (!certified.is_empty()).into());
        let mut candidates = Vec::from_iter(certified.iter());
        if candidates.is_empty() {
            candidates.extend(0..transfers.len());
        }
        for validator in validators {
            let random = &mut environment.scheduler.random;
            let request = if random.random_ratio(1, 8) {
                Request::Certify(BatchCertificate {
                    batch_id: tree.get_batch_id(),
                    votes: votes.clone(),
                })
            } else {
                let mut positions = random.draw_subset(&candidates);
                positions.sort_unstable();
                let record = Record {
                    leaf_count: tree.get_leaf_count(),
                    indexes: positions.iter().copied().collect(),
                    cover: tree.get_cover(positions.iter().copied()),
                    votes: votes.clone(),
                    transfers: positions
                        .iter()
                        .map(|position| transfers[*position].clone())
                        .collect(),
                };
                Request::Apply(vec![record.encode()])
            };
            self.send_once(environment, &[*validator], request);
        }
        Ok(())
    }

    /// Draws about q - f of the held votes, and adds those of all compromised validators.
    fn draw_votes(
        &self,
        environment: &mut Environment,
        index: usize,
        tree: &BatchTree,
    ) -> VoteList {
        let (random, scenario) = (&mut environment.scheduler.random, &environment.scenario);
        let mut held: Vec<Vote> =
            self.votes[index].values().map(|votes| random.draw_item(votes)).collect();
        held.retain(|vote| vote.body.refused.len() < count_leaves(tree.get_leaf_count()).into());
        let count = scenario.get_honest_quorum() - 1 + random.draw_item(&[0, 1, 1, held.len()]);
        let mut votes = random.draw_items(&held, count);
        let highest: IncarnationVector =
            votes.iter().flat_map(|vote| vote.body.view.iter()).collect();
        for validator in &scenario.compromised {
            let signer = to_validator_index(*validator);
            let view = IncarnationVector::from_iter([(signer, highest.get_incarnation(signer))]);
            votes.push(
                scenario
                    .create_mutator(*validator)
                    .sign_statement(&tree.get_batch_id(), VoteBody { view, ..VoteBody::default() }),
            );
        }
        votes.sort_by_key(|vote| vote.signer);
        votes.into()
    }
}

//! Executes the actions of a wallet's state machine on the simulated network, and collects their results.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use quorumpay_driver::{Failure, Operation, Outcome, PendingReason, Reply, SlotReport};
use quorumpay_protocol::{
    Certificate, CertificateFile, Sequence, Signed, Slot, ValidatorIndex,
    access::SlotQuery,
    expiry::{ExpiryRequest, SlotDetails},
    message::{Envelope, ReadReply, Rejection, Request, Response},
    preflight::Preflight,
    proposal::{AcceptorReport, SignedProposal},
};
use quorumpay_wallet::{
    Action, ActionResult, ExpiryStep, SlotAccess, StateQuery, StateReply, sign_expiry_step,
};
use rand::Rng;

use super::{Device, LossState, WalletNode};
use crate::{
    Counter,
    checker::{Checked, require},
    environment::{Draw, Environment, Event},
    network::{ClientId, ClientInput},
    nodes::{Tag, gateway::REPEATED_QUERY_ITEM},
    scenario::to_validator_index,
};

/// Longer than the driver's timeout, so it ends only actions that a gateway has lost.
const OPERATION_TIMEOUT: Duration = Duration::from_millis(2500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The responses of one validator to a state query, so far.
#[derive(Default)]
struct PartialReply {
    /// The validator's clock, if it has rejected a query for its expiry time.
    validator_time: Option<Duration>,
    /// The answer to `Read`, which is `None` if the account is withheld.
    read: Option<Option<Signed<ReadReply>>>,
    details: Option<SlotDetails>,
    /// The answer to `GetCertificate`, which is `None` if the certificate is pruned.
    certificate: Option<Option<Box<Certificate>>>,
}

/// The action in flight, with the result that it has if it times out now.
pub(super) struct OpenAction {
    pub result: ActionResult,
    pub deadline: Duration,
    state_query: Option<(StateQuery, BTreeMap<ValidatorIndex, PartialReply>)>,
    /// The replies that a state query through a gateway still awaits.
    missing_reply_count: usize,
    /// The slots of the certificates, and the nonce of their preflights.
    pub delivery: Option<(Vec<Slot>, [u8; 16])>,
    /// The proposal that is repeated alone if its batch refuses it.
    proposal: Option<Box<SignedProposal>>,
}

impl WalletNode {
    pub(super) fn start_action(
        &mut self,
        environment: &mut Environment,
        action: Action,
    ) -> Checked {
        self.action_count += 1;
        let mut delivery = None;
        let (result, operations) = match action {
            Action::Sign(id) => (
                ActionResult::Sign(Ok(environment.scenario.account_keys[self.account].sign(&id.0))),
                Vec::new(),
            ),
            Action::FetchCertificates(sequences) => {
                let sender = self.machine.get_address();
                let slots = sequences.map(|sequence| Slot { sender, sequence: Sequence(sequence) });
                let certificates =
                    slots.filter_map(|slot| environment.checker.find_certificate(&slot));
                (ActionResult::FetchCertificates(certificates.collect()), Vec::new())
            }
            // As the Python and TypeScript wallets always do.
            Action::QueryState(StateQuery { read, slot, .. })
                if environment.scheduler.random.random() =>
            {
                let (Slot { sender: address, sequence }, nonce) = (slot, read.nonce);
                let proof = self
                    .sign_query(environment, sequence, None)
                    .proof
                    .expect("the query is signed");
                let operations = vec![
                    Operation::ReadSigned { address, sequence, nonce },
                    Operation::QuerySlot { slot, proof, nonce },
                ];
                (
                    ActionResult::QueryGateway { reads: Vec::new(), report: SlotReport::default() },
                    operations,
                )
            }
            Action::QueryState(state_query) => {
                self.start_state_query(environment, state_query);
                return Ok(());
            }
            Action::Submit(transfer, _) => {
                let slot = transfer.transfer.get_slot();
                require!(
                    !self.revoked_slots.contains(slot) || environment.checker.is_certified(slot),
                    ExactlyOnce,
                    "wallet {} sent a transfer after the revocation of {slot:?}",
                    self.index
                );
                let signed_count = environment.checker.record_signature(&transfer);
                let is_owned = self.machine.get_slot_access() == SlotAccess::Owned;
                let is_contested =
                    is_owned && matches!(self.device, Some(Device::Generator | Device::Importer));
                environment.scheduler.coverage.add(Counter::OwnerSubmissions, is_contested.into());
                require!(
                    signed_count == 1,
                    ExactlyOnce,
                    "wallet {} signed twice for {slot:?}",
                    self.index
                );
                let result = ActionResult::Submit(Outcome::Pending(PendingReason::Unreachable));
                if self.loss == LossState::Due {
                    self.submit_before_loss(environment, transfer);
                    (result, Vec::new())
                } else {
                    (result, vec![Operation::Submit { transfer, notify_spendable: false }])
                }
            }
            Action::SubmitExpiry(step) => {
                let request = self.sign_expiry(environment, &step)?;
                (
                    ActionResult::SubmitExpiry(Err(Failure::Unreachable)),
                    vec![Operation::SubmitExpiry(request.into())],
                )
            }
            Action::Propose { proposal, awaits_all, .. } => {
                if proposal.terms.is_decision && self.lose_device(environment) {
                    return Ok(());
                }
                let Environment { scenario, scheduler, .. } = environment;
                let is_adopted = proposal.transfer.as_ref().is_some_and(|transfer| {
                    !proposal.terms.is_decision
                        && self
                            .orders
                            .iter()
                            .all(|order| order.payment.output != transfer.get_outputs()[0])
                });
                scheduler.coverage.add(Counter::AdoptedProposals, is_adopted.into());
                let signed =
                    proposal.sign(scenario.network.get_id(), &scenario.account_keys[self.account]);
                let result = ActionResult::Propose(Err(Failure::Unreachable));
                (result, vec![Operation::for_proposal(signed.into(), awaits_all)])
            }
            Action::Preflight(preflight) => {
                let scenario = &environment.scenario;
                let signed =
                    preflight.sign(scenario.network.get_id(), &scenario.account_keys[self.account]);
                (
                    ActionResult::Preflight(Err(Failure::Unreachable)),
                    vec![Operation::Preflight(signed)],
                )
            }
            Action::Deliver { certificates, nonce } => {
                delivery =
                    Some((certificates.iter().map(|each| *each.get_slot()).collect(), nonce));
                let result =
                    ActionResult::Deliver(vec![Err(Failure::Unreachable); certificates.len()]);
                let operations = certificates.into_iter().map(|file| match file {
                    CertificateFile::Transfer(whole) => Operation::SubmitCertificate(whole.into()),
                    CertificateFile::Payment(payment) => Operation::SubmitPayment(payment.into()),
                });
                (result, operations.collect())
            }
        };
        let timeout = match operations.len() {
            0 => environment.scheduler.random.draw_ms(0..50),
            _ => OPERATION_TIMEOUT,
        };
        let missing_reply_count = operations.len();
        let proposal = match operations.first() {
            Some(Operation::ProposeInBatch(signed)) => Some(signed.clone()),
            _ => None,
        };
        for (item, operation) in operations.into_iter().enumerate() {
            self.send_operation(environment, item, operation);
        }
        let deadline = environment.scheduler.now + timeout;
        self.action = Some(OpenAction {
            result,
            deadline,
            state_query: None,
            missing_reply_count,
            delivery,
            proposal,
        });
        Ok(())
    }

    /// Also checks that the account's stores send one decision for a slot.
    fn sign_expiry(
        &mut self,
        environment: &mut Environment,
        step: &ExpiryStep,
    ) -> Checked<ExpiryRequest> {
        let (Environment { scenario, scheduler, checker, .. }, slot) =
            (environment, *step.get_slot());
        let key = &scenario.account_keys[self.account];
        let request = sign_expiry_step(scenario.network.get_id(), step, |digest| {
            std::future::ready(Ok(key.sign(&digest)))
        });
        let request = request.now_or_never().and_then(Result::ok).expect("the key is the sender's");
        let is_adopted = self
            .machine
            .list_unfinished()
            .iter()
            .all(|each| !self.machine.is_cancelling(&each.payment.key));
        let counter = match self.machine.get_slot_access() {
            SlotAccess::Foreign => Counter::Fences,
            _ => Counter::AdoptedRevocations,
        };
        scheduler.coverage.add(counter, (self.revoked_slots.insert(slot) && is_adopted).into());
        scheduler.coverage.add(
            Counter::WalletConfirmations,
            matches!(request, ExpiryRequest::Confirmation(_)).into(),
        );
        checker.check_wallet_request(&request)?;
        require!(
            checker.record_expiry_request(&request) <= 1,
            ExactlyOnce,
            "wallet {} signed a second decision for {slot:?}",
            self.index
        );
        Ok(request)
    }

    fn send_operation(&mut self, environment: &mut Environment, item: usize, operation: Operation) {
        let scheduler = &mut environment.scheduler;
        let tag = Tag::Wallet { wallet: self.index, action: self.action_count, item };
        let mut gateway = scheduler.random.draw_item(&self.gateways);
        if let Operation::QuerySlot { slot, nonce, .. } = operation {
            let repeated = self.slot_query.filter(|_| item == REPEATED_QUERY_ITEM);
            gateway = self.slot_query.insert(repeated.unwrap_or((gateway, slot, nonce))).0;
        }
        let delay = scheduler.random.draw_delay(Duration::from_millis(1));
        scheduler.schedule_after(delay, Event::Operation { gateway, tag, operation });
    }

    pub fn handle_reply(
        &mut self,
        environment: &mut Environment,
        number: u64,
        item: usize,
        reply: Reply<Certificate>,
    ) -> Checked {
        let Some(action) = self.action.as_mut().filter(|_| number == self.action_count) else {
            return Ok(());
        };
        match (&mut action.result, reply) {
            (ActionResult::Submit(result), Reply::Outcome(outcome)) => *result = outcome,
            (ActionResult::SubmitExpiry(result), Reply::Expiry(outcome)) => *result = Ok(outcome),
            (ActionResult::Propose(result), Reply::Preflight(proof)) => {
                let committee = environment.scenario.network.get_committee();
                let Some(report) = AcceptorReport::from_grant(committee, proof) else {
                    if let Some(signed) = action.proposal.take() {
                        action.deadline = environment.scheduler.now + OPERATION_TIMEOUT;
                        let operation = Operation::Propose { signed, awaits_all: false };
                        self.send_operation(environment, item, operation);
                    }
                    return Ok(());
                };
                *result = Ok(report);
            }
            (ActionResult::Propose(result), Reply::Acceptors(report)) => *result = Ok(report),
            (ActionResult::Propose(result), Reply::Outcome(_)) => *result = Err(Failure::Frozen),
            (ActionResult::QueryGateway { .. }, Reply::Failed(Failure::InvalidProof(error))) => {
                action.deadline = environment.scheduler.now + OPERATION_TIMEOUT;
                let (_, slot, nonce) = self.slot_query.expect("the action has a slot query");
                let query = self.sign_query(environment, slot.sequence, error.get_verifier_time());
                let proof = query.proof.expect("the query is signed");
                let operation = Operation::QuerySlot { slot, proof, nonce };
                self.send_operation(environment, REPEATED_QUERY_ITEM, operation);
                return Ok(());
            }
            (ActionResult::QueryGateway { reads, report }, reply) => {
                match reply {
                    Reply::SignedAccounts(replies) => *reads = replies,
                    Reply::Slot(_) | Reply::RevokedSlot(_) => {
                        *report = reply.into_slot_report().unwrap_or_default()
                    }
                    _ => {}
                }
                action.missing_reply_count = action.missing_reply_count.saturating_sub(1);
                if action.missing_reply_count > 0 {
                    return Ok(());
                }
            }
            (ActionResult::Preflight(result), Reply::Preflight(proof)) => *result = Ok(proof),
            (ActionResult::Preflight(result), Reply::Failed(failure)) => *result = Err(failure),
            (ActionResult::Deliver(_), Reply::Acknowledged) => {
                let (slots, nonce) = action.delivery.clone().expect("the action is a delivery");
                let preflight = Preflight::for_delivery(nonce, &slots[item]);
                self.send_operation(environment, item, Operation::Preflight(preflight.into()));
                return Ok(());
            }
            (ActionResult::Deliver(results), Reply::Preflight(proof)) => results[item] = Ok(proof),
            _ => {}
        }
        action.deadline = environment.scheduler.now;
        self.poll_machine(environment)
    }

    fn start_state_query(&mut self, environment: &mut Environment, state_query: StateQuery) {
        let query = self.sign_query(environment, state_query.slot.sequence, None);
        for validator in environment.scenario.list_validators() {
            self.send_request(environment, validator, Request::Read(state_query.read.clone()));
            self.send_request(environment, validator, Request::QuerySlotDetails(vec![query]));
        }
        self.action = Some(OpenAction {
            result: ActionResult::QueryState(BTreeMap::new()),
            deadline: environment.scheduler.now + QUERY_TIMEOUT,
            state_query: Some((state_query, BTreeMap::new())),
            missing_reply_count: 0,
            delivery: None,
            proposal: None,
        });
    }

    fn sign_query(
        &self,
        environment: &Environment,
        sequence: Sequence,
        validator_time: Option<Duration>,
    ) -> SlotQuery {
        let (scenario, now) = (
            &environment.scenario,
            validator_time.unwrap_or(self.clock.get_time(&environment.scheduler)),
        );
        SlotQuery::sign(
            scenario.network.get_id(),
            &scenario.account_keys[self.account],
            sequence,
            now,
        )
    }

    pub(super) fn send_request(
        &self,
        environment: &mut Environment,
        validator: usize,
        body: Request,
    ) {
        let (client, request) =
            (ClientId::Wallet(self.index), Envelope { id: self.action_count, body });
        environment.links.send_request(&mut environment.scheduler, client, validator, &request);
    }

    /// Collects the responses to a state query as the wallet's `query_client` does.
    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        validator: usize,
        input: ClientInput,
    ) -> Checked {
        let ClientInput::Response(Envelope { id, body }) = input else { return Ok(()) };
        let Some(OpenAction {
            result: ActionResult::QueryState(replies),
            deadline,
            state_query: Some((state_query, partials)),
            ..
        }) = self.action.as_mut().filter(|_| id == self.action_count)
        else {
            return Ok(());
        };
        let partial = partials.entry(to_validator_index(validator)).or_default();
        let is_read = matches!(body, Response::Read(_));
        let was_clock_wrong = partial.validator_time.is_some();
        match body {
            Response::Read(read) => partial.read = Some(Some(read)),
            Response::Rejected(Rejection::Unreadable) => _ = partial.read.get_or_insert(None),
            Response::SlotDetails(mut details) => partial.details = details.pop(),
            Response::Certificate(certificate) => partial.certificate = Some(certificate),
            Response::Rejected(Rejection::InvalidProof(error)) => {
                partial.validator_time = error.get_verifier_time()
            }
            _ => {}
        }
        let last_slot = partial
            .read
            .iter()
            .flatten()
            .find_map(|read| state_query.get_certificate_slot(&read.body));
        if let PartialReply { read: Some(read), details: Some(details), certificate, .. } = partial
            && last_slot.is_some() == certificate.is_some()
        {
            let reply = StateReply {
                read: read.clone(),
                status: details.status.clone(),
                revocation: details.expiry.revocation,
                certificate: certificate.clone().flatten(),
            };
            replies.insert(to_validator_index(validator), reply);
            let (now, committee) =
                (environment.scheduler.now, environment.scenario.network.get_committee());
            if replies.len() == committee.get_size() {
                *deadline = now;
            } else if replies.len() >= committee.get_quorum() {
                *deadline = now.saturating_add(state_query.grace_period).min(*deadline);
            }
        } else {
            let (time, sequence) = (partial.validator_time, state_query.slot.sequence);
            let needs_new_queries = time.is_some() && !was_clock_wrong;
            if needs_new_queries {
                let query = self.sign_query(environment, sequence, time);
                self.send_request(environment, validator, Request::QuerySlotDetails(vec![query]));
            }
            if let Some(slot) = last_slot.filter(|_| is_read || needs_new_queries) {
                let query = self.sign_query(environment, slot.sequence, time);
                self.send_request(environment, validator, Request::GetCertificate(query));
            }
        }
        self.poll_machine(environment)
    }
}

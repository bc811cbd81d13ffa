//! The wallet of account 0 against seven real validators (f = 2, q = 5). The test is its gateway.

use std::{cell::Cell, collections::BTreeMap, ops::Range, time::Duration};

use futures::FutureExt;
use quorumpay_client::{ExpiryOutcome, Failure, Outcome, PendingReason, Refusal};
use quorumpay_protocol::{
    Address, Amount, Certificate, CertificateFile, Memo, Output, Signed, SignedTransfer, Slot,
    Transfer, ValidatorIndex,
    expiry::{Certified, ExpiryBatch, SlotDetails},
    message::{ReadReply, ReadRequest, RefusalReason, Rejection, Request, Response},
    preflight::{AccountHint, Predicate, Preflight, PreflightBatch, PreflightProof},
    proposal::{AcceptorReport, Proposal},
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, Role, build_vote_request};
use quorumpay_wallet::*;

pub const VALIDATOR_COUNT: usize = 7;
pub const QUORUM: usize = 5;
/// The last genesis account of [`Model::new`].
pub const FUNDER: usize = 4;
const FUNDER_BALANCE: u64 = 1000;

pub type PaymentResults = Vec<(IdempotencyKey, Result<Receipt, WalletError>)>;

pub struct Model {
    pub cluster: Cluster,
    /// The validators that the wallet and its gateway can reach.
    pub reachable: Range<usize>,
    /// Every transfer that a wallet has sent, by sequence.
    pub sent: BTreeMap<u64, Transfer>,
    pub certified: BTreeMap<u64, Certificate>,
    pub delivered: Vec<Certificate>,
    /// Whether a certificate reaches the validators without a delivery by the wallet.
    pub distributes_certificates: bool,
    /// Whether the validators have pruned every certificate.
    pub is_pruned: bool,
    pub has_indexer: bool,
    pub is_indexer_down: bool,
    /// The device whose gateway removes the requests for a pause from each report.
    pub device_without_requests: Option<u8>,
    pub now: Duration,
    pub requires_agreement: bool,
    /// Gives each machine its own seed.
    open_count: Cell<u8>,
}

pub fn build_payment(key: &str, units: u64) -> Payment {
    let (recipient, memo) = (TestNetwork::derive_address(1), Memo::new(key.as_bytes()).unwrap());
    Payment { key: key.parse().unwrap(), output: Output { recipient, amount: Amount(units), memo } }
}

/// Returns the output of the payment "a" of 1 unit under `key`.
pub fn build_equal_payment(key: &str) -> Payment {
    Payment { key: key.parse().unwrap(), ..build_payment("a", 1) }
}

pub fn create_store(origin: KeyOrigin) -> MemoryStore {
    let mut store = MemoryStore::default();
    initialize_store(&mut store, TestNetwork::derive_address(0), origin).unwrap();
    store
}

impl Model {
    pub fn new(balance: u64) -> Self {
        Self::with_balances(&[balance, 0, 0, 0, FUNDER_BALANCE])
    }

    pub fn with_balances(balances: &[u64]) -> Self {
        Self::from_cluster(Cluster::start(TestNetwork::new(VALIDATOR_COUNT, balances)))
    }

    pub fn from_cluster(cluster: Cluster) -> Self {
        Self {
            cluster,
            reachable: 0..VALIDATOR_COUNT,
            sent: BTreeMap::new(),
            certified: BTreeMap::new(),
            delivered: Vec::new(),
            distributes_certificates: true,
            is_pruned: false,
            has_indexer: true,
            is_indexer_down: false,
            device_without_requests: None,
            now: Duration::ZERO,
            requires_agreement: false,
            open_count: Cell::new(0),
        }
    }

    /// Makes every wallet of [`Self::open_machine`] agree on each transfer, as the command line does.
    pub fn with_agreement(self) -> Self {
        Self { requires_agreement: true, ..self }
    }

    pub fn open_machine<S: Store>(&self, store: S) -> Result<WalletMachine<S>, WalletError> {
        let mut machine = self.try_open_default(store)?;
        if self.requires_agreement {
            machine.require_agreement();
        }
        Ok(machine)
    }

    pub fn open_default<S: Store>(&self, store: S) -> WalletMachine<S> {
        self.try_open_default(store).unwrap()
    }

    fn try_open_default<S: Store>(&self, store: S) -> Result<WalletMachine<S>, WalletError> {
        let (network, key) =
            (self.cluster.test.network.clone(), TestNetwork::derive_account_key(0));
        self.open_count.update(|count| count.wrapping_add(1));
        WalletMachine::open(network, key, store, [self.open_count.get(); 32])
    }

    /// Makes the last `count` validators unreachable, and the others reachable.
    pub fn set_down_count(&mut self, count: usize) {
        self.reachable = 0..VALIDATOR_COUNT - count;
    }

    /// Pays `amount` to the wallet's account from the first slot of [`FUNDER`].
    pub fn credit_wallet(&mut self, amount: u64) {
        let transfer = self.cluster.test.sign_transfer(FUNDER, 0, &[(0, amount)]);
        let record = self.cluster.test.certify_batch(&[transfer]);
        self.cluster.apply_records(0..VALIDATOR_COUNT, &[record]);
    }

    /// Returns the memo of every certified output, in order.
    pub fn get_paid_memos(&self) -> Vec<&str> {
        let outputs = self.certified.values().flat_map(|proof| proof.transfer.get_outputs());
        outputs.map(|output| str::from_utf8(output.memo.as_bytes()).unwrap()).collect()
    }

    /// Has `machine` sign a transfer of `payments`, and returns it unsent.
    pub fn sign_payments(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
        payments: &[Payment],
    ) -> SignedTransfer {
        machine.enqueue(payments).unwrap();
        let signed = self.run_until_submission(machine);
        machine.handle_result(self.now, ActionResult::Submit(Outcome::Overloaded));
        signed
    }

    /// Runs `machine` until a submission is in flight, and returns that transfer unsent.
    pub fn run_until_submission(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
    ) -> SignedTransfer {
        loop {
            self.now = self.now.max(machine.get_next_timeout().unwrap());
            match machine.poll(self.now).unwrap().action.unwrap() {
                Action::Submit(signed, _) => return signed,
                action => {
                    let result = self.perform_action(action);
                    machine.handle_result(self.now, result);
                }
            }
        }
    }

    /// Runs the check for a newer copy, after which a cancellation has its result at once.
    pub fn check_copies(&mut self, machine: &mut WalletMachine<impl Store>) {
        machine.start_copy_check();
        self.complete_copy_check(machine, Self::perform_action);
    }

    /// Cancels the payments with `keys` as the command line does, without making another.
    pub fn cancel_payments(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
        keys: &[&str],
    ) -> Result<(), WalletError> {
        let keys = Vec::from_iter(keys.iter().map(|key| key.parse().unwrap()));
        machine.prepare_cancellation(&keys)?;
        self.complete_copy_check(machine, Self::perform_action);
        machine.cancel_payments(&keys)
    }

    /// Runs a started check with `perform_action`, and closes the slot if the check needs that.
    pub fn complete_copy_check(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
        mut perform_action: impl FnMut(&mut Self, Action) -> ActionResult,
    ) {
        loop {
            let mut action = machine.poll_revocation(self.now).unwrap();
            if action.is_none() && !machine.is_revoking() {
                action = machine.poll_copy_check(self.now).unwrap();
            }
            let Some(action) = action else { return };
            machine.handle_result(self.now, perform_action(self, action));
        }
    }

    /// Runs `machine` until it is idle or has performed 20 actions.
    pub fn run_machine(&mut self, machine: &mut WalletMachine<impl Store>) -> PaymentResults {
        self.run_actions(machine, 20).unwrap()
    }

    pub fn run_actions(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
        action_count: usize,
    ) -> Result<PaymentResults, WalletError> {
        let mut results = Vec::new();
        for _ in 0..action_count {
            self.now = self.now.max(machine.get_next_timeout().unwrap_or_default());
            let effects = machine.poll(self.now)?;
            results.extend(effects.results);
            let Some(action) = effects.action else { break };
            let result = self.perform_action(action);
            machine.handle_result(self.now, result);
        }
        Ok(results)
    }

    pub fn perform_action(&mut self, action: Action) -> ActionResult {
        match action {
            Action::Sign(id) => {
                ActionResult::Sign(Ok(TestNetwork::derive_account_key(0).sign(&id.0)))
            }
            Action::FetchCertificates(_) if self.is_indexer_down => {
                ActionResult::Failed(RequestError::new("unreachable", "the indexer is down"))
            }
            Action::FetchCertificates(sequences) => {
                let stored = self.certified.range(sequences).filter(|_| self.has_indexer);
                ActionResult::FetchCertificates(stored.map(|(_, each)| each.clone()).collect())
            }
            Action::Propose { proposal, .. } => {
                ActionResult::Propose(Ok(self.submit_proposal(proposal)))
            }
            Action::Submit(signed, _) => ActionResult::Submit(self.submit_transfer(signed)),
            Action::SubmitExpiry(step) => ActionResult::SubmitExpiry(self.submit_expiry(&step)),
            Action::QueryState(state_query) => {
                ActionResult::QueryState(self.answer_state_query(&state_query))
            }
            Action::Preflight(preflight) => ActionResult::Preflight(self.run_preflight(&preflight)),
            Action::Deliver { certificates, nonce } => {
                let results =
                    certificates.into_iter().map(|proof| self.deliver_certificate(proof, nonce));
                ActionResult::Deliver(results.collect())
            }
        }
    }

    pub fn submit_proposal(&mut self, proposal: Proposal) -> AcceptorReport {
        let signed =
            proposal.sign(self.cluster.test.network.get_id(), &TestNetwork::derive_account_key(0));
        let mut report = AcceptorReport::default();
        for index in self.reachable.clone() {
            let response = self
                .cluster
                .send_intercepted_request(index, Request::Propose(signed.clone().into()));
            if let Some(Response::Acceptor(answer)) = response {
                report.merge_report(answer);
            }
        }
        if self.device_without_requests == Some(signed.proposal.ballot.nonce[0]) {
            report.pause_requests.clear();
        }
        report
    }

    /// Has the device `machine` propose a transfer of `payment`, which only `acceptors` receive.
    pub fn propose_payment(
        &mut self,
        machine: &mut WalletMachine<impl Store>,
        payment: &Payment,
        acceptors: Range<usize>,
    ) {
        machine.require_agreement();
        machine.enqueue_with_deadline(payment, self.now + Duration::from_secs(60)).unwrap();
        loop {
            self.now = self.now.max(machine.get_next_timeout().unwrap());
            match machine.poll(self.now).unwrap().action.unwrap() {
                Action::Propose { proposal, .. } if proposal.transfer.is_some() => {
                    let reachable = std::mem::replace(&mut self.reachable, acceptors);
                    self.submit_proposal(proposal);
                    self.reachable = reachable;
                    return machine
                        .handle_result(self.now, ActionResult::Propose(Err(Failure::Unreachable)));
                }
                action => {
                    let result = self.perform_action(action);
                    machine.handle_result(self.now, result);
                }
            }
        }
    }

    pub fn submit_expiry(&mut self, step: &ExpiryStep) -> Result<ExpiryOutcome, Failure> {
        let (network, key) =
            (self.cluster.test.network.clone(), TestNetwork::derive_account_key(0));
        let request = sign_expiry_step(network.get_id(), step, |digest| {
            std::future::ready(Ok(key.sign(&digest)))
        });
        let batch =
            std::sync::Arc::new(ExpiryBatch::from(request.now_or_never().unwrap().unwrap()));
        if self.reachable.len() < QUORUM {
            return Err(Failure::NoQuorum);
        }
        let mut votes = Vec::new();
        for index in self.reachable.clone() {
            if let (ExpiryStep::Decide(_), Some(applied)) =
                (step, self.fetch_certificate(index, *step.get_slot()))
            {
                return Ok(ExpiryOutcome::Closed(*applied));
            }
            if let Some(Response::Vote(reply)) =
                self.cluster.send_intercepted_request(index, Request::ExpiryVote(batch.clone()))
            {
                votes.push(reply.vote);
            }
        }
        let tree = batch.build_tree(network.get_id());
        Ok(match batch.build_certified(&tree, votes[..].into(), network.get_committee()) {
            None => ExpiryOutcome::Refused,
            Some(Certified::Revocations(mut proofs)) => {
                ExpiryOutcome::Revoked(proofs.remove(0).1.into())
            }
            Some(Certified::Record(mut record)) => {
                let certificate =
                    Certificate::new(record.transfers.remove(0), &tree, 0, record.votes);
                self.certified.insert(step.get_slot().sequence.0, certificate.clone());
                if self.distributes_certificates {
                    self.apply_certificates();
                }
                ExpiryOutcome::Closed(certificate)
            }
        })
    }

    /// Also asserts the wallet's main guarantee: one transfer for each slot.
    pub fn submit_transfer(&mut self, signed: SignedTransfer) -> Outcome {
        let (transfer, sequence) = (&signed.transfer, signed.transfer.get_slot().sequence);
        let first = self.sent.entry(sequence.0).or_insert(transfer.clone());
        assert_eq!(first, transfer, "two transfers for one slot");
        if let Some(certified) = self.certified.get(&sequence.0) {
            if self.is_pruned || self.certified.contains_key(&(sequence.0 + 1)) {
                return Outcome::Pending(PendingReason::OutcomeUnknown);
            } else if certified.transfer != *transfer {
                return Outcome::Superseded(certified.clone());
            }
        }
        let (mut votes, mut fee_refusal_count) = (Vec::new(), 0);
        for index in self.reachable.clone() {
            if let Some(applied) = self.fetch_certificate(index, *transfer.get_slot())
                && applied.transfer == *transfer
            {
                return Outcome::Final(*applied);
            }
            let request = build_vote_request(vec![signed.clone()]);
            if let Some(Response::Vote(reply)) =
                self.cluster.send_intercepted_request(index, request)
            {
                fee_refusal_count += usize::from(reply.reasons == [RefusalReason::OpeningFee]);
                votes.extend(reply.reasons.is_empty().then_some(reply.vote));
            }
        }
        if fee_refusal_count > VALIDATOR_COUNT - QUORUM {
            let fee = self.cluster.test.network.get_opening_fee().amount;
            return Outcome::Refused(Refusal::OpeningFee(fee));
        }
        if votes.len() < QUORUM {
            return Outcome::Pending(PendingReason::NoQuorum);
        }
        let mut certificate = self.cluster.test.certify_transfer(&signed);
        certificate.proof.votes = votes[..QUORUM].into();
        self.certified.insert(sequence.0, certificate.clone());
        if self.distributes_certificates {
            self.apply_certificates();
        }
        Outcome::Final(certificate)
    }

    fn deliver_certificate(
        &mut self,
        file: CertificateFile,
        nonce: [u8; 16],
    ) -> Result<PreflightProof, Failure> {
        let CertificateFile::Transfer(certificate) = file else {
            panic!("expected a whole transfer")
        };
        if self.reachable.len() < QUORUM {
            return Err(Failure::NoQuorum);
        }
        self.apply_certificates();
        self.cluster.apply_records(self.reachable.clone(), &[certificate.to_record().unwrap()]);
        let preflight = Preflight::for_delivery(nonce, certificate.transfer.get_slot());
        self.delivered.push(certificate);
        self.run_preflight(&preflight)
    }

    pub fn read_signed_accounts(
        &mut self,
        address: Address,
        nonce: [u8; 16],
    ) -> Vec<Signed<ReadReply>> {
        self.collect_reads(Request::Read(ReadRequest { nonce, addresses: vec![address] }))
    }

    pub fn collect_reads(&mut self, request: Request) -> Vec<Signed<ReadReply>> {
        let read_account =
            |index| match self.cluster.send_intercepted_request(index, request.clone()) {
                Some(Response::Read(reply)) => reply,
                response => panic!("expected a read from validator {index}, got {response:?}"),
            };
        self.reachable.clone().map(read_account).collect()
    }

    /// Corrects a refused balance once, by the (f + 1)-th highest hint.
    pub fn run_preflight(&mut self, request: &Preflight) -> Result<PreflightProof, Failure> {
        let (proof, mut balances) = self.collect_answers(request.clone())?;
        balances.sort_by_key(|balance| std::cmp::Reverse(*balance));
        match (request.account, balances.get(VALIDATOR_COUNT - QUORUM)) {
            (Some((address, Predicate::Unlocked { sequence, .. })), Some(&balance)) => {
                let account =
                    Some((address, Predicate::Unlocked { sequence, balance, is_exact: true }));
                Ok(self.collect_answers(Preflight { account, ..request.clone() })?.0)
            }
            _ => Ok(proof),
        }
    }

    /// Returns the answers of all reachable validators, and the balances in their hints. If one has a lock,
    /// the answers are a quorum that includes it, as a gateway's are.
    fn collect_answers(
        &mut self,
        preflight: Preflight,
    ) -> Result<(PreflightProof, Vec<Amount>), Failure> {
        if self.reachable.len() < QUORUM {
            return Err(Failure::NoQuorum);
        }
        let (slot, batch) = (preflight.get_private_slot(), PreflightBatch(vec![preflight]));
        let (leaf, request) =
            (batch.build_tree().build_leaf(0, 0, &batch.0[0]), Request::Preflight(batch.into()));
        let fetch_reply =
            |index| match self.cluster.send_intercepted_request(index, request.clone()) {
                Some(Response::Preflight(reply)) => reply,
                response => panic!("expected an answer from validator {index}, got {response:?}"),
            };
        let mut replies = Vec::from_iter(self.reachable.clone().map(fetch_reply));
        let is_lock = |hint: &AccountHint| {
            hint.is_locked && slot.is_some_and(|slot| slot.sequence == hint.state.next_sequence)
        };
        if let Some(index) = replies.iter().position(|each| each.find_hint(0).is_some_and(is_lock))
        {
            replies = replies.drain(index.saturating_sub(QUORUM - 1)..).take(QUORUM).collect();
        }
        let balances = replies.iter().filter_map(|reply| Some(reply.find_hint(0)?.state.balance));
        let answers = replies.iter().map(|reply| reply.answer.clone()).collect();
        Ok((PreflightProof { leaf, answers }, balances.collect()))
    }

    /// Brings every reachable validator up to date.
    pub fn apply_certificates(&mut self) {
        for index in self.reachable.clone() {
            let request = Request::ReadAccounts(vec![TestNetwork::derive_address(0)]);
            let response = self.cluster.send_request(index, Role::Public, request);
            let Response::Accounts(accounts) = response else { panic!("{response:?}") };
            let missing = self.certified.range(accounts[0].next_sequence.0..);
            let records = Vec::from_iter(missing.map(|(_, each)| each.to_record().unwrap()));
            self.cluster.apply_records(index..index + 1, &records);
        }
    }

    pub fn answer_state_query(
        &mut self,
        state_query: &StateQuery,
    ) -> BTreeMap<ValidatorIndex, StateReply> {
        let indexes = self.reachable.clone();
        indexes
            .map(|index| (ValidatorIndex(index as u8), self.query_validator(index, state_query)))
            .collect()
    }

    fn query_validator(&mut self, index: usize, state_query: &StateQuery) -> StateReply {
        let requests = [
            Request::Read(state_query.read.clone()),
            Request::QuerySlotDetails(vec![state_query.slot.into()]),
        ];
        let responses = requests.map(|each| self.cluster.send_intercepted_request(index, each));
        let [Some(read), Some(Response::SlotDetails(mut details))] = responses else {
            panic!("validator {index} did not answer the state_query: {responses:?}");
        };
        let read = match read {
            Response::Read(read) => Some(read),
            Response::Rejected(Rejection::Unreadable) => None,
            response => panic!("expected a read from validator {index}, got {response:?}"),
        };
        let slot = read.as_ref().and_then(|read| state_query.get_certificate_slot(&read.body));
        let certificate = slot.and_then(|slot| self.fetch_certificate(index, slot));
        let SlotDetails { status, expiry } = details.remove(0);
        StateReply { read, status, revocation: expiry.revocation, certificate }
    }

    fn fetch_certificate(&mut self, index: usize, slot: Slot) -> Option<Box<Certificate>> {
        match self.cluster.send_intercepted_request(index, Request::GetCertificate(slot.into())) {
            Some(Response::Certificate(certificate)) => certificate.filter(|_| !self.is_pruned),
            response => panic!("expected a certificate from validator {index}, got {response:?}"),
        }
    }
}

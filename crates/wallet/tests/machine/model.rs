//! Seven validators (f = 2, q = 5), reduced to their vote and apply rules for account 0.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_client::{Failure, Outcome, PendingReason};
use quorumpay_protocol::{
    AccountState, Amount, Certificate, Memo, Output, Signed, SignedTransfer, Transfer,
    ValidatorIndex,
    message::{ReadReply, SlotStatus},
    testing::TestNetwork,
};
use quorumpay_wallet::*;

pub const VALIDATOR_COUNT: usize = 7;
const QUORUM: usize = 5;

pub type PaymentResults = Vec<(IdempotencyKey, Result<Receipt, WalletError>)>;

#[derive(Clone, Default)]
pub struct Validator {
    pub account: AccountState,
    pub lock: Option<SignedTransfer>,
    pub last_certificate: Option<Certificate>,
    pub is_down: bool,
}

pub struct Model {
    pub test: TestNetwork,
    pub validators: Vec<Validator>,
    /// Every transfer that a wallet has sent, by sequence.
    pub sent: BTreeMap<u64, Transfer>,
    pub certified: BTreeMap<u64, Certificate>,
    pub delivered: Vec<Certificate>,
    /// Whether a certificate reaches the validators without a delivery by the wallet.
    pub distributes_certificates: bool,
    pub now: Duration,
}

pub fn build_payment(key: &str, units: u64) -> Payment {
    let (recipient, memo) = (TestNetwork::derive_address(1), Memo::new(key.as_bytes()).unwrap());
    Payment { key: key.parse().unwrap(), output: Output { recipient, amount: Amount(units), memo } }
}

pub fn create_store(origin: KeyOrigin) -> MemoryStore {
    let mut store = MemoryStore::default();
    initialize_store(&mut store, TestNetwork::derive_address(0), origin).unwrap();
    store
}

impl Model {
    pub fn new(balance: u64) -> Self {
        let account = AccountState { balance: Amount(balance), ..AccountState::default() };
        Self {
            test: TestNetwork::new(VALIDATOR_COUNT, &[balance]),
            validators: vec![Validator { account, ..Validator::default() }; VALIDATOR_COUNT],
            sent: BTreeMap::new(),
            certified: BTreeMap::new(),
            delivered: Vec::new(),
            distributes_certificates: true,
            now: Duration::ZERO,
        }
    }

    pub fn open_machine<S: Store>(&self, store: S) -> Result<WalletMachine<S>, WalletError> {
        let key = TestNetwork::derive_account_key(0);
        WalletMachine::open(self.test.network.clone(), key, store, [7; 32])
    }

    /// Makes the last `count` validators unreachable, and the others reachable.
    pub fn set_down_count(&mut self, count: usize) {
        for (index, validator) in self.validators.iter_mut().rev().enumerate() {
            validator.is_down = index < count;
        }
    }

    /// Returns the memo of every certified output, in order.
    pub fn get_paid_memos(&self) -> Vec<&str> {
        let outputs = self.certified.values().flat_map(|proof| proof.transfer.get_outputs());
        outputs.map(|output| str::from_utf8(output.memo.as_bytes()).unwrap()).collect()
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
            Action::Submit(signed) => ActionResult::Submit(self.submit_transfer(signed)),
            Action::Survey(survey) => ActionResult::Survey(self.answer_survey(&survey)),
            Action::Deliver(certificates) => {
                let results = certificates.into_iter().map(|proof| self.deliver_certificate(proof));
                ActionResult::Deliver(results.collect())
            }
        }
    }

    /// Also asserts the wallet's main guarantee: one transfer for each slot.
    pub fn submit_transfer(&mut self, signed: SignedTransfer) -> Outcome {
        let (transfer, sequence) = (&signed.transfer, signed.transfer.get_slot().sequence);
        assert_eq!(self.sent.entry(sequence).or_insert(transfer.clone()), transfer);
        let mut vote_count = 0;
        for validator in self.validators.iter_mut().filter(|validator| !validator.is_down) {
            match &validator.last_certificate {
                Some(last) if last.transfer == *transfer => return Outcome::Final(last.clone()),
                _ if validator.account.next_sequence != sequence => {}
                _ if validator.account.balance < transfer.get_total() => {}
                _ => {
                    vote_count +=
                        usize::from(*validator.lock.get_or_insert(signed.clone()) == signed)
                }
            }
        }
        if vote_count < QUORUM {
            return Outcome::Pending(PendingReason::NoQuorum);
        }
        let certificate = self.test.certify_transfer(&signed);
        self.certified.insert(sequence, certificate.clone());
        if self.distributes_certificates {
            self.apply_certificates();
        }
        Outcome::Final(certificate)
    }

    fn deliver_certificate(&mut self, certificate: Certificate) -> Result<(), Failure> {
        if self.validators.iter().filter(|validator| !validator.is_down).count() < QUORUM {
            return Err(Failure::NoQuorum);
        }
        self.delivered.push(certificate);
        self.apply_certificates();
        Ok(())
    }

    /// Brings every reachable validator up to date.
    pub fn apply_certificates(&mut self) {
        for validator in self.validators.iter_mut().filter(|validator| !validator.is_down) {
            let account = &mut validator.account;
            while let Some(certificate) = self.certified.get(&account.next_sequence) {
                account.balance =
                    account.balance.checked_sub(certificate.transfer.get_total()).unwrap();
                account.next_sequence += 1;
                (validator.lock, validator.last_certificate) = (None, Some(certificate.clone()));
            }
        }
    }

    pub fn answer_survey(&self, survey: &Survey) -> BTreeMap<ValidatorIndex, SurveyReply> {
        let committee = self.test.network.get_committee();
        let validators = committee.iter_indexes().zip(&self.validators);
        let replies =
            validators.filter(|(_, validator)| !validator.is_down).map(|(index, validator)| {
                let (key, hash) =
                    (&self.test.validator_keys[usize::from(index)], survey.read.compute_hash());
                let body = ReadReply { accounts: vec![validator.account] };
                let status = match validator.account.next_sequence.cmp(&survey.slot.sequence) {
                    std::cmp::Ordering::Less => SlotStatus::SequenceGap,
                    std::cmp::Ordering::Equal => {
                        SlotStatus::Open { lock: validator.lock.clone().map(Box::new), proof: None }
                    }
                    std::cmp::Ordering::Greater => SlotStatus::Applied,
                };
                let certificate =
                    survey.get_certificate_slot(&body).and(validator.last_certificate.clone());
                let read = Signed::sign(committee, index, key, &hash, body);
                (index, SurveyReply { read, status, certificate: certificate.map(Box::new) })
            });
        replies.collect()
    }
}

//! The adversary's scripts. Each has accounts of its own, and most sign two transfers, A and B, for
//! one slot. The checker decides whether both could be certified.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Batch, EquivocationProof, SignedTransfer,
    expiry::{Confirmation, ExpiryRequest, Reinstatement, Revocation, Suspension},
    message::Request,
};
use rand::Rng;

use super::attack::{Script, ScriptBatch, Step};
use crate::{
    environment::{Draw, Environment, Random},
    faults::{Fault, draw_damage},
    nodes::{Crash, Damage},
    scenario::{ACCOUNT_COUNT, ATTACK_ACCOUNTS, OVERDRAFT_AMOUNT},
};

/// The indexes of the batches of an equivocation.
const A: usize = 0;
const B: usize = 1;
/// The indexes of the batches of an expiry. `DECISION` is empty until a [`Step::Decide`].
const TRANSFER: usize = 0;
const REVOCATION: usize = 1;
const CONFIRMATION: usize = 2;
const DECISION: usize = 3;
const ACCOUNTS_PER_SCRIPT: usize = 4;
/// All honest voters of a certificate among 7 validators.
const MAX_WIPED_VOTER_COUNT: usize = 3;

/// `directed_damage` is the first disk loss of a directed attack.
pub fn draw_scripts(environment: &mut Environment, directed_damage: Damage) -> Vec<Script> {
    let is_directed = environment.scenario.is_directed;
    let max_count = ATTACK_ACCOUNTS.len() / ACCOUNTS_PER_SCRIPT;
    let count =
        if is_directed { 1 } else { environment.scheduler.random.random_range(0..=max_count) };
    let draw_script = |account| {
        let start = environment
            .scenario
            .fault_period
            .mul_f64(environment.scheduler.random.random_range(0.1..0.7));
        let mut builder = Builder { environment, account, script: Script::default() };
        builder.push_step(Step::Sleep(start));
        match builder.get_random().random_range(0..15) {
            _ if is_directed => builder.overlap_recoveries(directed_damage),
            0 | 1 => builder.retry_after_faults(),
            2 => builder.hide_conflict(),
            3 => builder.fragment_batch(),
            4 => builder.abandon_transfer(),
            5 => builder.equivocate_at_gateways(),
            6 => builder.submit_invalid_transfers(),
            7 => builder.displace_transfer(),
            8 if builder.get_random().random() => builder.abandon_suspension(),
            8 => builder.abandon_expiry(),
            9 | 10 => builder.pay_and_cancel(),
            11 => builder.reinstate_conflict(),
            12 => builder.strand_transfer(),
            13 => builder.corrupt_lock(),
            _ => builder.replay_requests(),
        }
        if !is_directed && builder.get_random().random_ratio(1, 3) {
            builder.probe_balances();
        }
        builder.script
    };
    ATTACK_ACCOUNTS.step_by(ACCOUNTS_PER_SCRIPT).take(count).map(draw_script).collect()
}

struct Builder<'a> {
    environment: &'a mut Environment,
    /// The first of the script's accounts.
    account: usize,
    script: Script,
}

impl Builder<'_> {
    /// Collects votes for A, crashes or wipes some of the voters, and then offers B to those and A
    /// to the validators that have since learned their new incarnations.
    fn retry_after_faults(&mut self) {
        let (transfers, honest) = (self.add_equivocation(), self.shuffle_honest());
        let honest_quorum = self.environment.scenario.get_honest_quorum();
        let voter_count = self.get_random().draw_item(&[1, honest_quorum - 1, honest_quorum]);
        let (voters, others) = honest.split_at(voter_count);
        self.request_votes(A, voters);
        if self.get_random().random_ratio(1, 3) {
            self.request_votes(B, &others[..1]);
        }
        if self.get_random().random() {
            self.submit_proof(transfers, &honest);
        }
        self.switch_voters([A, B], voters, others);
        self.certify_batches(&[A, B]);
    }

    /// Crashes or wipes some `voters` for the batch `first`. Then it offers `second` to those and to `others`,
    /// and `first` to all.
    fn switch_voters(&mut self, [first, second]: [usize; 2], voters: &[usize], others: &[usize]) {
        let honest_quorum = self.environment.scenario.get_honest_quorum();
        let victims = self.get_random().draw_items(voters, 2);
        for victim in &victims {
            let max_delay_ms = self.get_random().draw_item(&[1, 300, 1500]);
            self.sleep_up_to(max_delay_ms);
            let random = self.get_random();
            let fault = match random.random() {
                true => Fault::Damage(*victim, draw_damage(random)),
                false => Fault::Crash {
                    validator: *victim,
                    crash: Crash::PowerLoss,
                    downtime: random.draw_ms(0..50),
                },
            };
            self.push_step(Step::Inject(fault));
            self.push_step(Step::WaitUntilRecovered(*victim));
        }
        let second_count =
            if voters.len() == honest_quorum { others.len() } else { honest_quorum - 1 };
        self.request_votes(second, &[&victims, &others[..second_count]].concat());
        self.request_votes(first, &[voters, others].concat());
    }

    /// Collects votes for one of two requests that exclude each other, and after faults for the other. It
    /// signs both the cancellation and the confirmation.
    fn pay_and_cancel(&mut self) {
        self.add_expiry();
        let (honest, account) = (self.shuffle_honest(), self.account);
        let decide =
            Step::Decide { account, revocation: REVOCATION, decision: DECISION, fallback: None };
        let is_first_round = self.get_random().random();
        let mut pair =
            if is_first_round { [TRANSFER, REVOCATION] } else { [CONFIRMATION, DECISION] };
        if !is_first_round {
            self.request_votes(REVOCATION, &honest);
            self.push_step(decide.clone());
        }
        pair.rotate_left(self.get_random().random_range(0..2));
        let honest_quorum = self.environment.scenario.get_honest_quorum();
        let voter_count = self.get_random().draw_item(&[1, honest_quorum - 1, honest_quorum]);
        let (voters, others) = honest.split_at(voter_count);
        self.request_votes(pair[0], voters);
        self.switch_voters(pair, voters, others);
        if is_first_round {
            self.push_step(decide);
        }
        let batches = [TRANSFER, REVOCATION, CONFIRMATION, DECISION];
        for batch in self.get_random().draw_items(&batches, batches.len()) {
            let voters = self.get_random().draw_subset(&honest);
            self.request_votes(batch, &voters);
        }
        self.certify_batches(&batches);
    }

    /// Revokes a transfer that some validators have locked, sends some validators the one decision that an honest
    /// owner takes, and vanishes.
    fn abandon_expiry(&mut self) {
        self.add_expiry();
        let (honest, account) = (self.shuffle_honest(), self.account);
        let lock_count = self.get_random().random_range(0..honest.len());
        self.request_votes(TRANSFER, &honest[..lock_count]);
        self.request_votes(REVOCATION, &honest);
        let fallback = Some(CONFIRMATION);
        self.push_step(Step::Decide {
            account,
            revocation: REVOCATION,
            decision: DECISION,
            fallback,
        });
        let voters = self.get_random().draw_subset(&honest);
        self.request_votes(DECISION, &voters);
    }

    /// Certifies a transfer without delivering it, suspends it at the other validators, and vanishes. A voter may then
    /// lose its disk, and inherit the suspension.
    fn abandon_suspension(&mut self) {
        let (transfer, honest) = (self.sign_transfer(0, 0, 1), self.shuffle_honest());
        let scenario = &self.environment.scenario;
        let (network_id, key) = (scenario.network.get_id(), &scenario.account_keys[self.account]);
        let suspension = Suspension::sign(network_id, *transfer.transfer.get_slot(), key);
        let voters = &honest[..scenario.get_honest_quorum()];
        self.add_batch(vec![transfer]);
        self.script.batches.push(ScriptBatch::Expiry(ExpiryRequest::Suspension(suspension)));
        self.request_votes(TRANSFER, voters);
        self.push_step(Step::Certify { batch: TRANSFER, validators: Vec::new() });
        self.request_votes(REVOCATION, &honest);
        if self.get_random().random() {
            let fault = Fault::Damage(voters[0], draw_damage(self.get_random()));
            self.push_step(Step::Inject(fault));
        }
    }

    /// Collects votes for the reinstatement of A, and after faults for a request that excludes it.
    fn reinstate_conflict(&mut self) {
        let [first, second] = [1, 2].map(|amount| self.sign_transfer(0, 0, amount));
        let (slot, honest) = (*first.transfer.get_slot(), self.shuffle_honest());
        let scenario = &self.environment.scenario;
        let (network_id, key) = (scenario.network.get_id(), &scenario.account_keys[self.account]);
        let suspension_signature = Suspension::sign(network_id, slot, key).signature;
        let build_reinstatement = |transfer| {
            let request = Reinstatement { transfer, suspension_signature };
            ScriptBatch::Expiry(ExpiryRequest::Reinstatement(request))
        };
        let conflicts = [
            build_reinstatement(second.clone()),
            ScriptBatch::Transfers(Arc::new(Batch { transfers: vec![second] })),
            ScriptBatch::Expiry(ExpiryRequest::Revocation(Revocation::sign(network_id, slot, key))),
        ];
        let honest_quorum = scenario.get_honest_quorum();
        self.script.batches =
            vec![build_reinstatement(first), self.get_random().draw_item(&conflicts)];
        let pair = self.get_random().draw_item(&[[A, B], [B, A]]);
        let voter_count = self.get_random().draw_item(&[1, honest_quorum - 1, honest_quorum]);
        let (voters, others) = honest.split_at(voter_count);
        self.request_votes(pair[0], voters);
        self.switch_voters(pair, voters, others);
    }

    /// Certifies a transfer, and revokes it at some other validators as release 0.5.0 does. One voter may get the
    /// certificate, and may lose its disk before or after a relay has fetched that.
    fn strand_transfer(&mut self) {
        self.add_expiry();
        let honest = self.shuffle_honest();
        let (voters, others) = honest.split_at(self.environment.scenario.get_honest_quorum());
        self.request_votes(TRANSFER, voters);
        let revokers = self.get_random().draw_subset(others);
        self.request_votes(REVOCATION, &revokers);
        let recipient_count = self.get_random().random_range(0..=1);
        self.push_step(Step::Certify {
            batch: TRANSFER,
            validators: voters[..recipient_count].to_vec(),
        });
        if self.get_random().random() {
            self.sleep_up_to(200);
            self.push_step(Step::Inject(Fault::Damage(voters[0], Damage::WipeData)));
        }
    }

    /// Has one or two validators archive a lock whose slot stays open, and corrupts the lock archive of the first.
    fn corrupt_lock(&mut self) {
        let (transfer, honest) = (self.sign_transfer(0, 0, 1), self.shuffle_honest());
        let decoys = [OVERDRAFT_AMOUNT; 2].map(|amount| self.sign_transfer(0, 0, amount));
        let (holders, others) = honest.split_at(self.get_random().random_range(1..=2));
        self.add_batch(vec![transfer]);
        self.submit_proof(decoys.clone(), others);
        self.request_votes(A, holders);
        self.submit_proof(decoys, holders);
        self.sleep_up_to(500);
        self.push_step(Step::Inject(Fault::Damage(holders[0], Damage::CorruptLock)));
    }

    fn probe_balances(&mut self) {
        for _ in 0..4 {
            self.sleep_up_to(2500);
            self.push_step(Step::ProbeBalances);
        }
    }

    fn add_expiry(&mut self) {
        let transfer = self.sign_transfer(0, 0, 1);
        let scenario = &self.environment.scenario;
        let (network_id, key) = (scenario.network.get_id(), &scenario.account_keys[self.account]);
        let revocation = Revocation::sign(network_id, *transfer.transfer.get_slot(), key);
        let confirmation = Confirmation::sign(network_id, transfer.clone(), key);
        self.add_batch(vec![transfer]);
        let requests =
            [ExpiryRequest::Revocation(revocation), ExpiryRequest::Confirmation(confirmation)];
        self.script.batches.extend(requests.map(ScriptBatch::Expiry));
        self.add_batch(Vec::new());
    }

    /// Makes one voter for A abstain, and then lets a second one recover from that abstention and
    /// from the voters for B alone. The slot's stored proof may be a decoy of two overdrafts.
    fn hide_conflict(&mut self) {
        let (mut transfers, honest) = (self.add_equivocation(), self.shuffle_honest());
        let (voters, others) = honest.split_at(self.environment.scenario.get_honest_quorum());
        if self.get_random().random() {
            transfers = [OVERDRAFT_AMOUNT; 2].map(|amount| self.sign_transfer(0, 0, amount));
        }
        self.submit_proof(transfers.clone(), &honest);
        self.request_votes(A, voters);
        self.request_votes(B, others);
        self.push_step(Step::RestrictReports { subject: voters[0], reporters: Vec::new() });
        self.push_step(Step::Inject(Fault::Damage(voters[0], Damage::WipeData)));
        self.push_step(Step::Sleep(Duration::from_millis(500)));
        self.submit_proof(transfers, &voters[..1]);
        self.push_step(Step::RestrictReports { subject: voters[0], reporters: honest.clone() });
        self.push_step(Step::WaitUntilRecovered(voters[0]));
        self.push_step(Step::RestrictReports {
            subject: voters[1],
            reporters: [&voters[..1], others].concat(),
        });
        self.wipe_and_recover(voters[1]);
        self.request_votes(B, &voters[..2]);
        self.certify_batches(&[A, B]);
    }

    /// Collects a certificate's votes for a transfer with two outputs, and wipes the voters one after the
    /// other. Each then adopts two other transfers of that slot from the Byzantine validators first.
    fn displace_transfer(&mut self) {
        let [paid, conflicts @ ..] = [1, 2, 3].map(|amount| self.sign_outputs(0, 0, &[amount, 1]));
        let honest = self.shuffle_honest();
        let (voters, others) = honest.split_at(self.environment.scenario.get_honest_quorum());
        self.add_batch(vec![paid]);
        self.add_batch(vec![conflicts[0].clone()]);
        self.submit_proof(conflicts.clone(), &honest);
        self.script.reported_locks = conflicts.into();
        self.request_votes(A, voters);
        self.request_votes(B, others);
        for &subject in voters.iter().take(MAX_WIPED_VOTER_COUNT) {
            self.push_step(Step::RestrictReports { subject, reporters: Vec::new() });
            self.push_step(Step::Inject(Fault::Damage(subject, Damage::WipeData)));
            self.push_step(Step::Sleep(Duration::from_millis(500)));
            self.push_step(Step::RestrictReports { subject, reporters: honest.clone() });
            self.push_step(Step::WaitUntilRecovered(subject));
        }
    }

    /// Lets `second` report to `first`, lose its disk, and recover from validators that have not seen
    /// the announcement of `first`. That report must not count any more. It needs f > 1.
    fn overlap_recoveries(&mut self, damage: Damage) {
        self.add_equivocation();
        let honest = self.shuffle_honest();
        let (first, second) = (honest[0], honest[1]);
        let (reporters, uninformed) =
            honest[2..].split_at(self.environment.scenario.get_honest_quorum() - 1);
        self.request_votes(A, &[first]);
        self.push_step(Step::RestrictReports { subject: first, reporters: vec![second] });
        self.push_step(Step::Inject(Fault::Damage(first, damage)));
        self.push_step(Step::WaitForAnnouncement { subject: first, reporter: second });
        self.push_step(Step::Sleep(Duration::from_millis(400)));
        self.push_step(Step::RestrictReports { subject: first, reporters: Vec::new() });
        self.wipe_and_recover(second);
        self.push_step(Step::RestrictReports { subject: first, reporters: reporters.to_vec() });

        self.push_step(Step::WaitUntilRecovered(first));
        self.request_votes(A, &[&[second], uninformed].concat());
        self.request_votes(B, &[&[first], reporters].concat());
        self.certify_batches(&[A, B]);
    }

    /// Certifies a batch whose senders all equivocate, so that no relay completes them, and hands a
    /// different part of it to each validator.
    fn fragment_batch(&mut self) {
        let honest = self.shuffle_honest();
        let mut transfers = Vec::new();
        for offset in 0..ACCOUNTS_PER_SCRIPT {
            let pair = [1, 2].map(|amount| self.sign_transfer(offset, 0, amount));
            transfers.push(pair[0].clone());
            self.submit_proof(pair, &honest);
        }
        self.add_batch(transfers);
        self.request_votes(A, &honest);
        self.push_step(Step::Certify { batch: A, validators: honest });
    }

    /// Collects some votes, perhaps a certificate too, and vanishes.
    fn abandon_transfer(&mut self) {
        let (transfer, honest) = (self.sign_transfer(0, 0, 1), self.shuffle_honest());
        self.add_batch(vec![transfer]);
        let voters = self.get_random().draw_subset(&honest);
        self.request_votes(A, &voters);
        let recipient_count = self.get_random().random_range(0..=1);
        self.push_step(Step::Certify { batch: A, validators: honest[..recipient_count].to_vec() });
    }

    fn equivocate_at_gateways(&mut self) {
        for sequence in 0..2 {
            for amount in [1, 2] {
                let transfer = self.sign_transfer(0, sequence, amount);
                self.push_step(Step::SubmitToGateway(transfer));
                self.sleep_up_to(5);
            }
            self.sleep_up_to(200);
        }
    }

    /// Asks for votes on an overdraft, on a sequence gap, on two transfers for one slot, and on a
    /// transfer that another account's owner never signed.
    fn submit_invalid_transfers(&mut self) {
        let honest = self.shuffle_honest();
        let overdraft = self.sign_transfer(0, 0, OVERDRAFT_AMOUNT);
        let mut transfers = vec![overdraft.clone(), self.sign_transfer(1, 1, 1)];
        transfers.extend([1, 2].map(|amount| self.sign_transfer(2, 0, amount)));
        self.add_batch(transfers);
        self.request_votes(A, &honest);
        self.push_step(Step::Certify { batch: A, validators: honest.clone() });
        self.push_step(Step::SubmitToGateway(overdraft.clone()));

        let scenario = &self.environment.scenario;
        let theft = scenario.sign_transfer(
            self.account + 3,
            0,
            vec![scenario.build_output(self.account, 1, "")],
        );
        let forged = SignedTransfer { signature: overdraft.signature, ..theft };
        let request = Request::Vote(Arc::new(Batch { transfers: vec![forged] }));
        self.push_step(Step::Send { request, validators: honest });
    }

    fn replay_requests(&mut self) {
        for _ in 0..20 {
            self.push_step(Step::Replay);
            self.sleep_up_to(150);
        }
    }

    fn get_random(&mut self) -> &mut Random {
        &mut self.environment.scheduler.random
    }

    fn push_step(&mut self, step: Step) {
        self.script.steps.push_back(step);
    }

    fn sleep_up_to(&mut self, max_ms: u64) {
        let duration = self.get_random().draw_ms(0..max_ms);
        self.push_step(Step::Sleep(duration));
    }

    fn shuffle_honest(&mut self) -> Vec<usize> {
        let honest = &self.environment.scenario.uncompromised;
        self.environment.scheduler.random.draw_items(honest, honest.len())
    }

    /// Signs for the script's account at `offset`. No two calls return the same transfer.
    fn sign_transfer(&mut self, offset: usize, sequence: u64, amount: u64) -> SignedTransfer {
        self.sign_outputs(offset, sequence, &[amount])
    }

    fn sign_outputs(&mut self, offset: usize, sequence: u64, amounts: &[u64]) -> SignedTransfer {
        let Environment { scheduler, scenario, checker, .. } = self.environment;
        let recipient = scheduler.random.random_range(0..ACCOUNT_COUNT);
        let outputs = Vec::from_iter(amounts.iter().map(|amount| {
            let memo = format!("{:x}", scheduler.random.random::<u64>());
            scenario.build_output(recipient, *amount, &memo)
        }));
        let transfer = scenario.sign_transfer(self.account + offset, sequence, outputs);
        checker.record_signature(&transfer);
        transfer
    }

    fn add_batch(&mut self, transfers: Vec<SignedTransfer>) {
        self.script.batches.push(ScriptBatch::Transfers(Arc::new(Batch { transfers })));
    }

    fn add_equivocation(&mut self) -> [SignedTransfer; 2] {
        let transfers = [1, 2].map(|amount| self.sign_transfer(0, 0, amount));
        transfers.iter().for_each(|transfer| self.add_batch(vec![transfer.clone()]));
        transfers
    }

    fn request_votes(&mut self, batch: usize, validators: &[usize]) {
        self.push_step(Step::RequestVotes { batch, validators: validators.to_vec() });
    }

    /// A proof keeps the relays from completing the slot.
    fn submit_proof(&mut self, transfers: [SignedTransfer; 2], validators: &[usize]) {
        let request = Request::SubmitProofs(vec![EquivocationProof(transfers)]);
        self.push_step(Step::Send { request, validators: validators.to_vec() });
        self.push_step(Step::Sleep(Duration::from_millis(20)));
    }

    fn wipe_and_recover(&mut self, validator: usize) {
        self.push_step(Step::Inject(Fault::Damage(validator, Damage::WipeData)));
        self.push_step(Step::WaitUntilRecovered(validator));
    }

    fn certify_batches(&mut self, batches: &[usize]) {
        for &batch in batches {
            let (honest, count) = (self.shuffle_honest(), self.get_random().random_range(0..=2));
            self.push_step(Step::Certify { batch, validators: honest[..count].to_vec() });
        }
    }
}

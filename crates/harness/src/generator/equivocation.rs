//! Senders that sign conflicting transfers for one slot, and offer each to a group of validators.
//!
//! An attacker keeps any certificate that its votes form. So a slot is applied only if a gateway or
//! a relay completes it, which [`super::resolution`] finds out after the drain.
//!
//! A shed request is resent. If no validator has seen one transfer, the other is an ordinary
//! abandoned transfer, and the slot tests no equivocation.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use quorumpay_client::{Completion, Operation, Outcome, Reply, Route};
use quorumpay_protocol::{
    Sequence, SignedTransfer, Slot, TransferId, ValidatorIndex, limits::MAX_VALIDATORS,
};
use rand::seq::SliceRandom;

use super::{
    Partition, Plan,
    connections::Connections,
    lock_check::LockCheck,
    outputs::{OutputSampler, build_transfer},
    recorder::{ArrivalResult, PUBLISH_INTERVAL, Recorder},
    resolution::resolve_slots,
    retries::RetryQueue,
    schedule::{Arrival, Schedule, create_random},
    timer::Timer,
    votes::{Acceptances, VoteClient, VoteResult},
};
use crate::{
    disposable_key::sign_transfer,
    history::Event,
    report::Measurements,
    workload::{DRAIN, TrafficKind},
};

/// The least time between two rounds of attacks. A round costs a frame for every validator, and no
/// latency target applies to an attacker.
const PACING_INTERVAL: Duration = Duration::from_millis(5);
/// A request id is the attack's index times this, plus the transfer's index.
const IDS_PER_ATTACK: u64 = MAX_VALIDATORS as u64;
/// A retry's tag is the request id times this, plus the validator's index.
const TAGS_PER_REQUEST: u64 = MAX_VALIDATORS as u64;
/// The position of the lock check's transfer: beyond that of any group.
const LOCK_CHECK_POSITION: usize = MAX_VALIDATORS;

/// What is known about one attacked slot. The transfers can be signed again, so it omits them.
#[derive(Clone)]
pub struct AttackedSlot {
    pub arrival: Arrival,
    /// The validators whose votes accept one of the transfers.
    pub locked_count: usize,
    /// Whether two transfers each have more than f accepting votes, so that a relay, which reads a
    /// quorum, sees an honest lock on each.
    pub is_conflict_visible: bool,
    /// The position of the only transfer that more than n - q honest validators have accepted. No
    /// other transfer can have a certificate.
    pub certifiable_position: Option<usize>,
    /// Whether several transfers have that many, so that none can have a certificate.
    pub is_uncertifiable: bool,
    /// The distinct transfers for which a certificate exists.
    pub certified: Vec<TransferId>,
}

/// An attack whose votes are still arriving.
#[derive(Default)]
struct OpenAttack {
    transfers: Vec<(TransferId, Acceptances)>,
    /// By position, for retries.
    signed: Vec<SignedTransfer>,
    /// The requests without a reply, and those that wait for a retry.
    outstanding_count: usize,
    /// By validator, the number of shed requests.
    shed_counts: BTreeMap<ValidatorIndex, u32>,
    voters: Vec<ValidatorIndex>,
}

pub struct Equivocator<'a> {
    plan: &'a Plan,
    schedule: Schedule<'a>,
    recorder: Recorder<'a>,
    client: VoteClient,
    retries: RetryQueue,
    /// One connection for each gateway, if a source uses gateways.
    gateways: Connections,
    slots: Vec<AttackedSlot>,
    /// By index into `slots`, so the oldest is first.
    open: BTreeMap<usize, OpenAttack>,
    lock_check: LockCheck,
    /// The validators that have been Byzantine at any time.
    ever_byzantine: BTreeSet<ValidatorIndex>,
}

impl<'a> Equivocator<'a> {
    pub fn new(plan: &'a Plan, source: usize, partition: Partition) -> Result<Self> {
        let traffic = &plan.workload.traffic[source];
        let used_count = plan.used_sender_counts.get(&source).unwrap_or(&0);
        let sources = [(source, traffic.senders.first + used_count)];
        let is_owned = move |sender| partition.contains(sender);
        let mut gateways = Connections::default();
        if let TrafficKind::Equivocation { via_gateways: true, .. } = traffic.kind {
            let gateway_count = plan.network.get_file().gateways.len();
            anyhow::ensure!(gateway_count > 0, "`via_gateways` is set, and there is no gateway");
            for number in 0..gateway_count {
                gateways.open_pipeline(plan, Route::Gateways, Some(number));
            }
        }
        Ok(Self {
            plan,
            schedule: Schedule::new(&plan.workload, plan.traffic_seed, is_owned, sources),
            recorder: Recorder::new(plan),
            client: VoteClient::connect(plan.network.clone()),
            retries: RetryQueue::default(),
            gateways,
            slots: Vec::new(),
            open: BTreeMap::new(),
            lock_check: LockCheck::default(),
            ever_byzantine: BTreeSet::new(),
        })
    }

    pub async fn run(mut self) -> Result<Measurements> {
        let mut timer = Timer::new()?;
        let mut deadline = Duration::ZERO;
        // It waits for the whole drain, in which relays have their chance to complete a slot.
        while self.plan.get_time() < self.plan.get_drain_end() {
            tokio::select! {
                results = self.client.receive() => self.handle_votes(results),
                completions = self.gateways.receive() => self.handle_completions(completions),
                result = timer.sleep_until(self.plan.start + deadline) => result?,
            }
            if std::time::Instant::now() >= self.plan.start + deadline {
                deadline = self.run_round(self.plan.get_time())?;
            }
        }
        while let Some((index, attack)) = self.open.pop_first() {
            self.close_attack(index, attack);
        }
        for source in &self.schedule.exhausted_sources {
            let name = &self.plan.workload.traffic[*source].name;
            let warning = format!("source {name:?} ended early: it has no unused sender left");
            self.recorder.measurements.warnings.insert(warning);
        }
        let Self { plan, mut recorder, mut slots, client, gateways, .. } = self;
        drop((client, gateways));
        resolve_slots(plan, &mut recorder, &mut slots).await?;
        let offers =
            slots.iter().map(|slot| sign_conflict(plan, &slot.arrival, LOCK_CHECK_POSITION).0);
        let measurements = &mut recorder.measurements;
        self.lock_check.run(&plan.network, &self.ever_byzantine, offers, measurements).await;
        recorder.finish()
    }

    /// Starts the attacks that are due, closes those that timed out, and returns the next deadline.
    fn run_round(&mut self, now: Duration) -> Result<Duration> {
        let byzantine = (self.plan.get_byzantine)();
        self.ever_byzantine.extend(&byzantine);
        while let Some(arrival) = self.schedule.pop_due(now) {
            self.recorder.record_arrival(&arrival, now);
            self.start_attack(arrival, &byzantine);
        }
        self.gateways.flush();
        while let Some(tag) = self.retries.pop_due(now) {
            self.resend_request(tag);
        }
        while let Some(entry) = self.open.first_entry()
            && self.slots[*entry.key()].arrival.time + DRAIN < now
        {
            let (index, attack) = entry.remove_entry();
            self.close_attack(index, attack);
        }
        self.recorder.publish_if_due(now)?;
        let due = [self.schedule.get_next_time(), self.retries.get_next_time()];
        let due = due.into_iter().flatten().min().unwrap_or(Duration::MAX);
        Ok(due.clamp(now + PACING_INTERVAL, now + PUBLISH_INTERVAL))
    }

    fn start_attack(&mut self, arrival: Arrival, byzantine: &[ValidatorIndex]) {
        let plan = self.plan;
        let TrafficKind::Equivocation { split, via_gateways } =
            &plan.workload.traffic[arrival.source].kind
        else {
            return;
        };
        if let Some(history) = self.recorder.get_history() {
            let address = plan.accounts.get_address(arrival.sender);
            history.record_account(address, plan.sender_states.get_initial_state(arrival.sender));
        }
        let validators = plan.network.get_committee().iter_indexes();
        let mut honest: Vec<_> = validators.filter(|index| !byzantine.contains(index)).collect();
        honest.shuffle(&mut create_random(plan.traffic_seed, "groups", arrival.sender.into()));
        let index = self.slots.len();
        let mut attack = OpenAttack::default();
        let conflicts =
            sign_conflicts(plan, &arrival).into_iter().zip(split_groups(&honest, split));
        for (position, ((signed, recipient), group)) in conflicts.enumerate() {
            if let Some(account) = recipient {
                self.plan.sender_states.add_signed_credit(account, signed.transfer.get_total());
            }
            self.recorder.record_event(|| Event::Sent { signed: signed.clone(), is_honest: false });
            let id = signed.transfer.compute_id(plan.network.get_id());
            let request_id = index as u64 * IDS_PER_ATTACK + position as u64;
            let validators = group.iter().chain(byzantine).copied();
            attack.outstanding_count +=
                self.client.request_votes(request_id, (id, &signed), validators);
            attack.transfers.push((id, Acceptances::default()));
            attack.signed.push(signed.clone());
            if *via_gateways {
                let gateway = (index + position) % plan.network.get_file().gateways.len();
                let operation = Operation::Submit { transfer: signed, notify_spendable: false };
                self.gateways.queue_operation(gateway, request_id, operation);
            }
        }
        let certified = Vec::new();
        self.slots.push(AttackedSlot {
            arrival,
            locked_count: 0,
            is_conflict_visible: false,
            certifiable_position: None,
            is_uncertifiable: false,
            certified,
        });
        self.open.insert(index, attack);
    }

    fn resend_request(&mut self, tag: u64) {
        let (request_id, validator) = (tag / TAGS_PER_REQUEST, (tag % TAGS_PER_REQUEST) as u8);
        let Some(attack) = self.open.get(&((request_id / IDS_PER_ATTACK) as usize)) else { return };
        let position = (request_id % IDS_PER_ATTACK) as usize;
        let transfer = (attack.transfers[position].0, &attack.signed[position]);
        self.client.request_votes(request_id, transfer, [ValidatorIndex(validator)].into_iter());
    }

    fn handle_votes(&mut self, results: Vec<VoteResult>) {
        let (now, quorum) = (self.plan.get_time(), self.plan.network.get_committee().get_quorum());
        for VoteResult { request_id, validator, is_shed, vote } in results {
            let index = (request_id / IDS_PER_ATTACK) as usize;
            let Some(attack) = self.open.get_mut(&index) else { continue };
            if is_shed {
                let shed_count = attack.shed_counts.entry(validator).or_default();
                *shed_count += 1;
                let tag = request_id * TAGS_PER_REQUEST + u64::from(validator.0);
                self.retries.push_with_backoff(tag, *shed_count, now);
                continue;
            }
            attack.outstanding_count = attack.outstanding_count.saturating_sub(1);
            if let Some(vote) = vote {
                if !attack.voters.contains(&vote.signer) {
                    attack.voters.push(vote.signer);
                    if attack.voters.len() == quorum {
                        let arrival = &self.slots[index].arrival;
                        self.recorder.record_result(arrival, ArrivalResult::Completed, now);
                    }
                }
                attack.transfers[(request_id % IDS_PER_ATTACK) as usize].1.add_vote(vote);
            }
            if attack.outstanding_count == 0
                && let Some(attack) = self.open.remove(&index)
            {
                self.close_attack(index, attack);
            }
        }
    }

    fn handle_completions(&mut self, completions: Vec<Completion>) {
        for Completion { tag, reply } in completions {
            if let Reply::Outcome(Outcome::Final(certified) | Outcome::Superseded(certified)) =
                reply
            {
                self.slots[(tag / IDS_PER_ATTACK) as usize].add_certified(certified.get_id());
                if let Some(history) = self.recorder.get_history() {
                    history.record_certificates(certified.get_record());
                }
            }
        }
    }

    /// Judges the votes of an attack, and discards them.
    fn close_attack(&mut self, index: usize, attack: OpenAttack) {
        let committee = self.plan.network.get_committee();
        let slot = &mut self.slots[index];
        self.recorder.measurements.equivocation.shed += u64::from(!attack.shed_counts.is_empty());
        if attack.voters.len() < committee.get_quorum() {
            let result = match attack.outstanding_count {
                0 => ArrivalResult::Refused,
                _ => ArrivalResult::Unfinished,
            };
            self.recorder.record_result(&slot.arrival, result, self.plan.get_time());
        }
        let (mut lockers, mut visible_count) = (Vec::new(), 0);
        let mut blocking_positions = Vec::new();
        for (position, (id, acceptances)) in attack.transfers.into_iter().enumerate() {
            self.client.close_request(index as u64 * IDS_PER_ATTACK + position as u64);
            let votes = acceptances.get_votes();
            votes.iter().for_each(|vote| self.lock_check.record_acceptance(index, vote));
            lockers.extend(votes.iter().map(|vote| vote.signer));
            visible_count += usize::from(votes.len() > committee.get_max_faulty());
            let honest_votes =
                votes.iter().filter(|vote| !self.ever_byzantine.contains(&vote.signer));
            if honest_votes.count() > committee.get_size() - committee.get_quorum() {
                blocking_positions.push(position);
            }
            if acceptances.find_quorum(committee.get_quorum()).is_some() {
                slot.add_certified(id);
            }
            self.recorder.record_event(|| Event::Votes { id, votes: votes.to_vec() });
        }
        lockers.sort_unstable();
        lockers.dedup();
        slot.locked_count = lockers.len();
        slot.is_uncertifiable = blocking_positions.len() > 1;
        if let [position] = blocking_positions[..] {
            slot.certifiable_position = Some(position);
        }
        // A validator that accepts two transfers is in both counts, and may hide either lock.
        let is_disjoint = self.ever_byzantine.is_empty();
        slot.is_conflict_visible = visible_count >= 2 && is_disjoint;
    }
}

impl AttackedSlot {
    pub fn add_certified(&mut self, id: TransferId) {
        if !self.certified.contains(&id) {
            self.certified.push(id);
        }
    }
}

impl Plan {
    /// Returns the slot that an equivocating sender attacks.
    pub(super) fn get_attacked_slot(&self, sender: u32) -> Slot {
        Slot {
            sender: self.accounts.get_address(sender),
            sequence: Sequence(self.sender_states.get_initial_state(sender).1),
        }
    }
}

/// Signs one transfer for each group of `arrival`'s source, the same at every call. Each comes with
/// the index of its recipient, if that is a genesis account.
pub fn sign_conflicts(plan: &Plan, arrival: &Arrival) -> Vec<(SignedTransfer, Option<u32>)> {
    let TrafficKind::Equivocation { split, .. } = &plan.workload.traffic[arrival.source].kind
    else {
        return Vec::new();
    };
    (0..split.len()).map(|position| sign_conflict(plan, arrival, position)).collect()
}

/// Signs the transfer at `position` among those that conflict for the slot of `arrival`.
fn sign_conflict(plan: &Plan, arrival: &Arrival, position: usize) -> (SignedTransfer, Option<u32>) {
    let sampler = OutputSampler::new(&plan.workload.traffic[arrival.source], &plan.accounts);
    let mut random = create_random(plan.traffic_seed, "conflicts", arrival.sender.into());
    let (mut output, recipient) = sampler.draw_output(&mut random);
    // Distinct amounts make the transfers conflict, whatever the source's selectors are.
    output.amount.0 += position as u64;
    let transfer =
        build_transfer(plan.get_attacked_slot(arrival.sender), [output].into(), &mut random);
    let seed = plan.accounts.derive_seed(arrival.sender);
    (sign_transfer(plan.network.get_id(), &seed, transfer), recipient)
}

/// Divides `validators` into consecutive groups with the relative sizes in `split`.
fn split_groups<'a, T>(validators: &'a [T], split: &'a [u32]) -> impl Iterator<Item = &'a [T]> {
    let total: usize = split.iter().map(|size| *size as usize).sum();
    split.iter().scan(0, move |sum, size| {
        let start = *sum * validators.len() / total;
        *sum += *size as usize;
        Some(&validators[start..*sum * validators.len() / total])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_disjoint_and_proportional() {
        let validators = Vec::from_iter(0..27);
        let groups = Vec::from_iter(split_groups(&validators, &[2, 1, 1]));
        assert_eq!(Vec::from_iter(groups.iter().map(|group| group.len())), [13, 7, 7]);
        assert_eq!(groups.concat(), validators);
    }
}

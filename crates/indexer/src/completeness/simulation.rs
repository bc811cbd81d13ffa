//! Runs [`Completeness`] from a seed, with validators that lag, prune, install checkpoints and lie, and an
//! indexer that crashes. The checks use only the true sets of transfers, which the machine never sees.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{CheckpointRank, Committee, ValidatorIndex, testing::TestNetwork};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Action, CURRENT_DURATION, Completeness, DownloadedCheckpoint, Omissions};

const SEED_COUNT: u64 = 400;
const STEP: Duration = Duration::from_millis(500);
const FAULTY_STEP_COUNT: usize = 600;
/// Exceeds the pause after the longest comparison for a claim.
const FAULT_FREE_STEP_COUNT: usize = 500;

/// Bit `i` stands for transfer `i`. A checkpoint's rank is its number of transfers.
type Transfers = u128;

fn compute_rank(transfers: Transfers) -> CheckpointRank {
    CheckpointRank(transfers.count_ones().into())
}

#[derive(Clone, Default)]
struct Validator {
    is_faulty: bool,
    is_unreachable: bool,
    is_lagging: bool,
    applied: Transfers,
    /// What it has pruned, or has applied by installing a checkpoint.
    unlisted: Transfers,
    /// The checkpoint that covers `unlisted`.
    checkpoint: Transfers,
}

/// What a crash can roll back, as a whole.
#[derive(Clone, Default)]
struct Store {
    transfers: Transfers,
    /// What the last comparison has counted as missing.
    gaps: Transfers,
    /// For each source, the transfers that its cursor has passed.
    passed: BTreeMap<usize, Transfers>,
    omissions: Omissions,
}

/// A list whose records are being fetched.
struct Attempt {
    listed: Transfers,
    passed: Transfers,
}

struct Simulation<'a> {
    committee: &'a Committee,
    random: ChaCha8Rng,
    has_faults: bool,
    /// For each step, the probability that a validator starts or stops to lag, or to be unreachable.
    flip_probability: f64,
    validators: Vec<Validator>,
    sources: Vec<usize>,
    transfer_count: u32,
    checkpoint: Transfers,
    /// For each step, what a quorum had applied, and what all honest sources had.
    history: Vec<(Transfers, Transfers)>,
    store: Store,
    synced_store: Store,
    machine: Completeness,
    start_step: usize,
    attempts: BTreeMap<usize, Attempt>,
    /// The download or the comparison that is running.
    action: Option<Action>,
    downloaded: Transfers,
    complete_step: Option<usize>,
    comparison_count: usize,
}

impl<'a> Simulation<'a> {
    fn new(committee: &'a Committee, seed: u64) -> Self {
        let (mut random, size) = (ChaCha8Rng::seed_from_u64(seed), committee.get_size());
        let mut validators = vec![Validator::default(); size];
        let faulty_count = random.random_range(0..=committee.get_max_faulty());
        validators[size - faulty_count..].iter_mut().for_each(|each| each.is_faulty = true);
        // Validator 0 is honest, and always a source.
        let mut sources = Vec::from_iter(0..size);
        sources[1..].shuffle(&mut random);
        sources.truncate(random.random_range(1..=2 * size));
        Self {
            machine: Completeness::new(committee, sources.len(), Omissions::default()),
            flip_probability: random.random_range(0.002..0.02),
            committee,
            random,
            has_faults: true,
            validators,
            sources,
            transfer_count: 0,
            checkpoint: 0,
            history: Vec::new(),
            store: Store::default(),
            synced_store: Store::default(),
            start_step: 0,
            attempts: BTreeMap::new(),
            action: None,
            downloaded: 0,
            complete_step: None,
            comparison_count: 0,
        }
    }

    fn get_time(&self) -> Duration {
        STEP * (self.history.len() - self.start_step) as u32
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.has_faults && self.random.random_bool(probability)
    }

    fn run_step(&mut self) {
        self.advance_validators();
        if self.draw_fault(0.004) {
            self.restart_indexer();
        }
        for source in self.sources.clone() {
            self.follow_source(source);
        }
        self.advance_action();
        self.store.omissions.clone_from(self.machine.get_omissions());
        if self.random.random_bool(0.2) {
            self.synced_store.clone_from(&self.store);
        }
        self.check_safety();
    }

    fn advance_validators(&mut self) {
        if self.transfer_count < Transfers::BITS && self.draw_fault(0.2) {
            self.transfer_count += 1;
        }
        let all = Transfers::MAX.unbounded_shr(Transfers::BITS - self.transfer_count);
        for index in 0..self.validators.len() {
            let [flips_link, flips_lag, prunes, installs] =
                [self.flip_probability, self.flip_probability, 0.02, 0.5]
                    .map(|probability| self.draw_fault(probability));
            let validator = &mut self.validators[index];
            validator.is_unreachable = self.has_faults && validator.is_unreachable != flips_link;
            validator.is_lagging = self.has_faults && validator.is_lagging != flips_lag;
            if validator.is_lagging && !validator.is_faulty {
                continue;
            }
            let absent = self.checkpoint & !validator.applied;
            if prunes || (installs && absent != 0) {
                validator.unlisted |= if prunes { self.checkpoint } else { absent };
                validator.checkpoint = self.checkpoint;
            }
            validator.applied = all;
        }
        let is_final = |bit: &Transfers| {
            let holders = self.validators.iter().filter(|each| each.applied & bit != 0);
            holders.count() >= self.committee.get_quorum()
        };
        let by_quorum = (0..self.transfer_count).map(|index| 1 << index).filter(is_final).sum();
        let sources = self.sources.iter().map(|source| &self.validators[*source]);
        let by_sources =
            sources.filter(|each| !each.is_faulty).fold(all, |common, each| common & each.applied);
        self.history.push((by_quorum, by_sources));
        if self.random.random_bool(0.1) {
            self.checkpoint = by_quorum;
        }
    }

    fn restart_indexer(&mut self) {
        self.store.clone_from(&self.synced_store);
        let omissions = self.store.omissions.clone();
        self.machine = Completeness::new(self.committee, self.sources.len(), omissions);
        (self.start_step, self.action) = (self.history.len(), None);
        self.attempts.clear();
    }

    /// Starts, continues or ends an attempt. A faulty source lists nothing, and makes arbitrary claims.
    fn follow_source(&mut self, source: usize) {
        let (now, index) = (self.get_time(), ValidatorIndex(source as _));
        let Validator { is_faulty, is_unreachable, applied, unlisted, checkpoint, .. } =
            self.validators[source];
        if self.attempts.contains_key(&source) {
            // While the source is unreachable, the attempt mostly stalls, and can then still succeed.
            if self.draw_fault(if is_unreachable { 0.97 } else { 0.3 }) {
                return;
            }
            let Attempt { listed, passed } = self.attempts.remove(&source).unwrap();
            let has_reached_end = !self.draw_fault(0.1);
            if has_reached_end {
                self.store.transfers |= listed;
                self.store.gaps &= !listed;
                self.store.passed.insert(source, passed);
            }
            self.machine.handle_attempt(now, index, has_reached_end);
        } else if is_unreachable {
            self.machine.handle_attempt(now, index, false);
        } else if is_faulty {
            if self.draw_fault(0.005) {
                let rank = CheckpointRank(self.random.random_range(1..200));
                self.machine.handle_omission(index, rank);
            }
            self.attempts.insert(source, Attempt { listed: 0, passed: 0 });
        } else {
            if unlisted & !self.store.passed.get(&source).unwrap_or(&0) != 0 {
                self.machine.handle_omission(index, compute_rank(checkpoint));
            }
            self.attempts.insert(source, Attempt { listed: applied & !unlisted, passed: applied });
        }
    }

    fn advance_action(&mut self) {
        let now = self.get_time();
        if self.action.is_some() && self.draw_fault(0.7) {
            return;
        }
        match self.action.take() {
            Some(Action::Download(min_rank)) => {
                let (rank, is_stale) = (compute_rank(self.checkpoint), self.draw_fault(0.1));
                // Without new transfers, no newer checkpoint would follow a stale one.
                let is_stale = is_stale && self.history.len() < FAULTY_STEP_COUNT / 2;
                let is_found = rank >= min_rank && !self.draw_fault(0.2);
                self.downloaded = self.checkpoint;
                let checkpoint = is_found.then_some(DownloadedCheckpoint { rank, is_stale });
                self.machine.handle_download(now, checkpoint);
            }
            Some(_) => {
                self.store.gaps = self.downloaded & !self.store.transfers;
                self.check_gaps();
                self.synced_store.clone_from(&self.store);
                self.comparison_count += 1;
                self.machine.handle_comparison(now);
            }
            None => {
                let is_outdated = self.draw_fault(0.002);
                let action = self.machine.poll_action(now, is_outdated);
                self.action =
                    matches!(action, Action::Download(_) | Action::Compare).then_some(action);
            }
        }
    }

    fn find_unaccounted(&self, transfers: Transfers) -> Transfers {
        transfers & !self.store.transfers & !self.store.gaps
    }

    fn check_safety(&mut self) {
        let (now, step) = (self.get_time(), self.history.len() - 1);
        let current_steps = CURRENT_DURATION.div_duration_f64(STEP) as usize;
        if self.machine.is_current(now)
            && let Some(earlier) = step.checked_sub(current_steps)
        {
            let unaccounted = self.find_unaccounted(self.history[earlier].1);
            assert_eq!(unaccounted, 0, "step {step} is current without these transfers");
        }
        if let Some(date) = self.machine.poll_complete_date(now, step as u64) {
            let unaccounted = self.find_unaccounted(self.history[date as usize].0);
            assert_eq!(unaccounted, 0, "step {date} is complete without these transfers");
            self.complete_step = Some(date as usize);
        }
    }

    /// With a quorum of sources, no gap may count a transfer that no honest validator has omitted.
    fn check_gaps(&self) {
        if self.sources.len() >= self.committee.get_quorum() {
            let honest = self.validators.iter().filter(|each| !each.is_faulty);
            let unlisted = honest.fold(0, |unlisted, each| unlisted | each.unlisted);
            assert_eq!(self.store.gaps & !unlisted, 0, "the gaps count these listed transfers");
        }
    }

    /// A faulty source can keep an indexer from being current only if that needs the source.
    fn check_convergence(&self) {
        let (now, quorum) = (self.get_time(), self.committee.get_quorum());
        let honest_count =
            self.sources.iter().filter(|each| !self.validators[**each].is_faulty).count();
        if honest_count < quorum.min(self.sources.len()) {
            return;
        }
        assert_eq!(self.machine.check_readiness(now), Ok(()));
        assert!(self.machine.is_current(now), "the indexer is not current");
        assert_eq!(self.find_unaccounted(self.history.last().unwrap().0), 0);
        assert_eq!(self.complete_step > Some(FAULTY_STEP_COUNT), honest_count >= quorum);
    }
}

#[test]
fn claims_of_completeness_are_true_and_resume_after_the_faults() {
    let networks = [4, 7].map(|size| TestNetwork::new(size, &[1]).network);
    let mut comparison_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut simulation = Simulation::new(networks[seed as usize % 2].get_committee(), seed);
        for step in 0..FAULTY_STEP_COUNT + FAULT_FREE_STEP_COUNT {
            simulation.has_faults = step < FAULTY_STEP_COUNT;
            simulation.run_step();
        }
        simulation.check_convergence();
        comparison_count += simulation.comparison_count;
    }
    assert!(comparison_count > SEED_COUNT as usize, "only {comparison_count} comparisons ran");
}

/// The seeds rarely keep a validator unreachable for as long as this takes.
#[test]
fn claim_stays_and_starts_a_comparison_while_the_other_sources_are_no_quorum() {
    let network = TestNetwork::new(4, &[1]).network;
    for (source_count, expected) in [(3, Action::Download(CheckpointRank(7))), (4, Action::Expire)]
    {
        let mut machine = Completeness::new(network.get_committee(), 4, Omissions::default());
        machine.handle_omission(ValidatorIndex(0), CheckpointRank(7));
        let actions = Vec::from_iter((0..=60).map(Duration::from_secs).map(|now| {
            (0..source_count)
                .for_each(|source| machine.handle_attempt(now, ValidatorIndex(source), true));
            machine.poll_action(now, false)
        }));
        assert_eq!((&actions[..60], actions[60]), (&[Action::Expire; 60][..], expected));
        assert_eq!(machine.get_omissions().has_omitted(ValidatorIndex(0)), source_count == 3);
    }
}

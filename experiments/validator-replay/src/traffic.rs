//! Signs and schedules all requests before the replay starts.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Result, ensure};
use quorumpay_harness::{
    accounts::{Accounts, derive_key, derive_secret},
    disposable_key::sign_transfers,
};
use quorumpay_protocol::{
    Amount, Batch, BatchId, BatchTree, EquivocationProof, HintList, IndexSet, MISSING_HINT, Memo,
    Network, Output, PrefixedBatch, SenderSignatures, Sequence, SignedTransfer, SigningKey, Slot,
    Transfer, ValidatorIndex, Vote, VoteBody, access::SlotQuery, message::Request,
    preflight::PreflightBatch,
};
use rand::seq::SliceRandom;
use rayon::prelude::*;

use crate::{GATEWAY_COUNT, Options, PEER_COUNT, SEED, preflights::build_preflight_event};

/// All payments have this amount, so an account's counters determine its balance.
pub const PAYMENT_AMOUNT: u64 = 123_456;
const OVERDRAFT_AMOUNT: u64 = 1 << 62;
pub const EQUIVOCATOR_CONNECTION_COUNT: usize = 4;
/// The age at which relays query a lock.
pub const RELAY_LOCK_AGE: Duration = Duration::from_secs(5);
/// The time between a relay's query and its proofs.
const PROOF_DELAY: Duration = Duration::from_millis(30);
/// Equivocations start at 0, so that relays are active when the measurement starts.
const PAYMENT_START_S: usize = 4;
const WARMUP_S: usize = 2;
/// Each gateway sends a batch every 10 ms.
pub const BATCHES_PER_S: usize = 100 * GATEWAY_COUNT;
/// Each equivocator sends its pending requests every 5 ms.
const DIRECT_VOTE_BURSTS_PER_S: usize = 200 * EQUIVOCATOR_CONNECTION_COUNT;

/// The rates of the other traffic, per 1,000 payments.
const READ_RATIO: usize = 1_300;
const REPLAY_RATIO: usize = 100;
const OVERDRAFT_RATIO: usize = 30;
const EQUIVOCATION_RATIO: usize = 25;
const LOOKUP_RATIO: usize = 6;

#[derive(Clone, Copy, Debug)]
pub enum Client {
    Gateway(usize),
    Equivocator(usize),
    Relay(usize),
}

/// What a request is for, with the data that checking its response needs.
pub enum Kind {
    Batch(Arc<PreparedBatch>),
    Read {
        account_indexes: Vec<u32>,
    },
    /// Requests the certificate of a payment in the batch at `batch_index`.
    Lookup {
        batch_index: usize,
        transfer: Transfer,
    },
    DirectVote {
        batch_id: BatchId,
    },
    SlotQuery {
        locks: Vec<SignedTransfer>,
    },
    Proofs,
    /// Precedes a batch, and checks the deliveries of the one at `delivered_index`.
    Preflights {
        batch: Arc<PreflightBatch>,
        delivered_index: Option<usize>,
    },
}

pub struct Event {
    /// The offset from the start of the replay.
    pub time: Duration,
    pub client: Client,
    pub request: Request,
    pub kind: Kind,
}

pub struct PreparedBatch {
    pub index: usize,
    pub id: BatchId,
    pub batch: Arc<Batch>,
    pub leaf_kinds: Vec<LeafKind>,
    pub payment_count: usize,
    /// The votes of the peers, which accept exactly the payments.
    pub peer_votes: Vec<Vote>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LeafKind {
    Payment {
        account_index: u32,
    },
    /// Repeats a payment of the batch at `batch_index`.
    Replay {
        batch_index: usize,
    },
    Overdraft,
}

pub struct Traffic {
    /// Sorted by time.
    pub events: Vec<Event>,
    pub batches: Vec<Arc<PreparedBatch>>,
    pub measured_interval: Range<Duration>,
}

impl Traffic {
    pub fn generate(options: &Options, network: &Network, accounts: &Accounts) -> Result<Self> {
        let (rate, payment_s) = (options.rate as usize, WARMUP_S + options.duration_s as usize);
        let end_s = PAYMENT_START_S + payment_s;
        let first_overdraft = rate * payment_s;
        let first_equivocation = first_overdraft + first_overdraft * OVERDRAFT_RATIO / 1000;
        let sender_count = first_equivocation + rate * end_s * EQUIVOCATION_RATIO / 1000;
        ensure!(
            sender_count <= options.account_count as usize,
            "--accounts is {}, but this --rate and --duration-s need {sender_count} senders",
            options.account_count
        );
        let peer_keys =
            (1..=PEER_COUNT as u64).map(|index| derive_key(SEED, "validator", index)).collect();
        let generator = Generator {
            options,
            network,
            accounts,
            peer_keys,
            first_overdraft,
            first_equivocation,
        };

        let batch_indexes = (0..payment_s * BATCHES_PER_S).into_par_iter();
        let batches: Vec<_> = batch_indexes.map(|index| generator.prepare_batch(index)).collect();
        let mut events: Vec<_> = batches
            .par_iter()
            .flat_map_iter(|batch| generator.build_gateway_events(batch))
            .collect();
        if options.preflights {
            events.par_extend(batches.par_iter().map(|batch| {
                build_preflight_event(&batches, batch.index, options.full_preflight_addresses)
            }));
        }
        if !options.no_equivocations {
            let bursts = (0..end_s * DIRECT_VOTE_BURSTS_PER_S).into_par_iter();
            events.par_extend(bursts.flat_map_iter(|index| generator.build_direct_votes(index)));
            let rounds =
                (0..(end_s - RELAY_LOCK_AGE.as_secs() as usize) * PEER_COUNT).into_par_iter();
            events.par_extend(rounds.flat_map_iter(|index| generator.build_relay_events(index)));
        }
        events.sort_by_key(|event| event.time);
        let [start, end] =
            [PAYMENT_START_S + WARMUP_S, end_s].map(|time_s| Duration::from_secs(time_s as u64));
        Ok(Self { events, batches, measured_interval: start..end })
    }

    pub fn iter_payments(&self) -> impl Iterator<Item = &SignedTransfer> {
        let leaves =
            self.batches.iter().flat_map(|each| each.batch.transfers.iter().zip(&each.leaf_kinds));
        leaves.filter(|(_, kind)| matches!(kind, LeafKind::Payment { .. })).map(|leaf| leaf.0)
    }
}

/// Each transfer has a number, which selects a sender of its own. Payments start at 0.
struct Generator<'a> {
    options: &'a Options,
    network: &'a Network,
    accounts: &'a Accounts,
    peer_keys: Vec<SigningKey>,
    first_overdraft: usize,
    first_equivocation: usize,
}

impl Generator<'_> {
    /// Divides traffic of `ratio` items per 1,000 payments into `parts_per_s`, and returns the part at `index`.
    fn get_part(&self, ratio: usize, parts_per_s: usize, index: usize) -> Range<usize> {
        let get_start = |index| index * self.options.rate as usize * ratio / (1000 * parts_per_s);
        get_start(index)..get_start(index + 1)
    }

    /// The multiplier is a prime above the account count, so this is a permutation.
    fn get_sender(&self, number: usize) -> u32 {
        (number as u64 * 2_654_435_761 % u64::from(self.options.account_count)) as u32
    }

    /// Recipients are log-uniform, which approximates a Zipf distribution with exponent 1.
    fn build_transfer(&self, number: usize, amount: u64) -> Transfer {
        let exponent = (number as f64 * std::f64::consts::SQRT_2).fract();
        let recipient = f64::from(self.options.account_count).powf(exponent) as u32 - 1;
        let [sender, recipient] =
            [self.get_sender(number), recipient].map(|index| self.accounts.get_address(index));
        let memo = Memo::new(&[7; 16]).expect("16 bytes are within MAX_MEMO_BYTES");
        let output = Output { recipient, amount: Amount(amount), memo };
        Transfer::new(Slot { sender, sequence: Sequence::ZERO }, [output])
            .expect("one output with a positive amount is valid")
    }

    /// Signs the transfers with the numbers `first + offsets`.
    fn sign_range(&self, first: usize, offsets: Range<usize>, amount: u64) -> Vec<SignedTransfer> {
        let (seeds, mut transfers): (Vec<_>, Vec<_>) = offsets
            .map(|offset| {
                let seed = derive_secret(SEED, "account", self.get_sender(first + offset).into());
                let transfer = self.build_transfer(first + offset, amount);
                (seed, SignedTransfer { transfer, signature: [0; 64] })
            })
            .unzip();
        sign_transfers(self.network.get_id(), &seeds, &mut Vec::from_iter(&mut transfers));
        transfers
    }

    /// Returns the index and the transfer numbers of the batch 1 s before the one at `index`.
    fn find_earlier_payments(&self, index: usize) -> Option<(usize, Range<usize>)> {
        let index = index.checked_sub(BATCHES_PER_S)?;
        Some((index, self.get_part(1000, BATCHES_PER_S, index)))
    }

    fn compute_batch_id(&self, batch: &Batch) -> BatchId {
        BatchTree::build(&batch.compute_ids(self.network.get_id())).get_batch_id()
    }

    fn prepare_batch(&self, index: usize) -> Arc<PreparedBatch> {
        let get_part = |ratio| self.get_part(ratio, BATCHES_PER_S, index);
        let numbers = get_part(1000);
        let kinds = numbers
            .clone()
            .map(|number| LeafKind::Payment { account_index: self.get_sender(number) });
        let mut leaves =
            Vec::from_iter(self.sign_range(0, numbers, PAYMENT_AMOUNT).into_iter().zip(kinds));
        let payment_count = leaves.len();
        if let Some((batch_index, numbers)) = self.find_earlier_payments(index) {
            let replays =
                self.sign_range(numbers.start, 0..get_part(REPLAY_RATIO).len(), PAYMENT_AMOUNT);
            leaves.extend(
                replays.into_iter().map(|signed| (signed, LeafKind::Replay { batch_index })),
            );
        }
        let overdrafts =
            self.sign_range(self.first_overdraft, get_part(OVERDRAFT_RATIO), OVERDRAFT_AMOUNT);
        leaves.extend(overdrafts.into_iter().map(|signed| (signed, LeafKind::Overdraft)));
        leaves.shuffle(&mut rand::rng());
        let (transfers, leaf_kinds): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        let batch = Arc::new(Batch { transfers });
        let id = self.compute_batch_id(&batch);
        let is_refused = |index: &usize| !matches!(leaf_kinds[*index], LeafKind::Payment { .. });
        let peer_votes =
            self.sign_peer_votes(&id, (0..leaf_kinds.len()).filter(is_refused).collect());
        Arc::new(PreparedBatch { index, id, batch, leaf_kinds, payment_count, peer_votes })
    }

    fn sign_peer_votes(&self, batch_id: &BatchId, refused: IndexSet) -> Vec<Vote> {
        // The timestamp is in the future, so that a vote that was signed in advance is not old when it is sent.
        let time = UNIX_EPOCH.elapsed().unwrap_or_default() + Duration::from_hours(1);
        let body =
            VoteBody { refused, timestamp_ms: time.as_millis() as u64, ..VoteBody::default() };
        let committee = self.network.get_committee();
        let sign_vote = |(index, key)| {
            Vote::sign(committee, ValidatorIndex(index), key, batch_id, body.clone())
        };
        (1..).zip(&self.peer_keys).map(sign_vote).collect()
    }

    /// Returns the batch, the read and the lookups of one gateway, each at a random time within 10 ms.
    fn build_gateway_events(&self, prepared: &Arc<PreparedBatch>) -> Vec<Event> {
        let (index, batch) = (prepared.index, prepared.batch.clone());
        let count_items = |ratio| self.get_part(ratio, BATCHES_PER_S, index).len();
        let build_event = |request, kind| build_gateway_event(index, request, kind);

        let ids = batch.compute_ids(self.network.get_id());
        let mut hints = vec![MISSING_HINT; ids.len()];
        SenderSignatures::from_iter(batch.transfers.iter().zip(&ids)).find_invalid(&mut hints);
        // Every sender and two recipients of three are truncated.
        let is_truncated = (0..2 * batch.transfers.len()).map(|index| index % 6 != 5).collect();
        let request = Request::PrefixedVote(PrefixedBatch {
            batch_id: prepared.id,
            batch,
            is_truncated,
            hints: HintList::new(&hints),
        });
        let mut events = vec![build_event(request, Kind::Batch(prepared.clone()))];

        // The inverse of the distribution function of Zipf's continuous form, with exponent 0.7.
        let sample_account = |_| {
            (f64::from(self.options.account_count) * rand::random::<f64>().powf(1.0 / 0.3)) as u32
        };
        let account_indexes = Vec::from_iter((0..count_items(READ_RATIO)).map(sample_account));
        let addresses = account_indexes.iter().map(|&index| self.accounts.get_address(index));
        events.push(build_event(
            Request::ReadAccounts(addresses.collect()),
            Kind::Read { account_indexes },
        ));

        if let Some((batch_index, numbers)) = self.find_earlier_payments(index) {
            events.extend(numbers.take(count_items(LOOKUP_RATIO)).map(|number| {
                let transfer = self.build_transfer(number, PAYMENT_AMOUNT);
                build_event(
                    Request::GetCertificate(build_slot_query(&transfer)),
                    Kind::Lookup { batch_index, transfer },
                )
            }));
        }
        events
    }

    /// Returns the requests that lock the first transfer of each equivocation in the burst at `index`.
    fn build_direct_votes(&self, index: usize) -> Vec<Event> {
        let time = Duration::from_secs(index as u64) / DIRECT_VOTE_BURSTS_PER_S as u32;
        let offsets = self.get_part(EQUIVOCATION_RATIO, DIRECT_VOTE_BURSTS_PER_S, index);
        let build_event = |signed| {
            let batch = Arc::new(Batch { transfers: vec![signed] });
            let kind = Kind::DirectVote { batch_id: self.compute_batch_id(&batch) };
            Event {
                time,
                client: Client::Equivocator(index % EQUIVOCATOR_CONNECTION_COUNT),
                request: Request::Vote(batch),
                kind,
            }
        };
        self.sign_range(self.first_equivocation, offsets, 1).into_iter().map(build_event).collect()
    }

    /// Once per second, each peer's relay queries its share of the old locks, and submits their proofs.
    fn build_relay_events(&self, index: usize) -> [Event; 2] {
        let time = RELAY_LOCK_AGE + Duration::from_secs(index as u64 + 1) / PEER_COUNT as u32;
        let client = Client::Relay(index % PEER_COUNT);
        let offsets = self.get_part(EQUIVOCATION_RATIO, PEER_COUNT, index);
        let [locks, conflicts] =
            [1, 2].map(|amount| self.sign_range(self.first_equivocation, offsets.clone(), amount));
        let queries = locks.iter().map(|signed| build_slot_query(&signed.transfer)).collect();
        let pairs = locks.iter().cloned().zip(conflicts);
        let request =
            Request::SubmitProofs(pairs.map(|pair| EquivocationProof(pair.into())).collect());
        [
            Event {
                time,
                client,
                request: Request::QuerySlots(queries),
                kind: Kind::SlotQuery { locks },
            },
            Event { time: time + PROOF_DELAY, client, request, kind: Kind::Proofs },
        ]
    }
}

/// Returns an event of the gateway of the batch at `index`, at a random time within that batch's 10 ms.
pub fn build_gateway_event(index: usize, request: Request, kind: Kind) -> Event {
    let tick = (index / GATEWAY_COUNT) as f64 + rand::random::<f64>();
    let time_s = PAYMENT_START_S as f64 + tick * GATEWAY_COUNT as f64 / BATCHES_PER_S as f64;
    let client = Client::Gateway(index % GATEWAY_COUNT);
    Event { time: Duration::from_secs_f64(time_s), client, request, kind }
}

fn build_slot_query(transfer: &Transfer) -> SlotQuery {
    SlotQuery { slot: *transfer.get_slot(), proof: None }
}

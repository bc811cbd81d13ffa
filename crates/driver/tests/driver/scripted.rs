//! A validator in a few lines: the vote and apply rules, and the ways to break them.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    AccountState, Address, Amount, Announcement, Ballot, Batch, BatchId, BatchTree, Certificate,
    HashedRecord, HintedBatch, Incarnation, Record, Signed, SignedTransfer, Slot, Transfer,
    ValidatorIndex,
    message::{
        ApplyResult, ReadReply, RefusalReason, Rejection, Request, Response, SlotStatus, VoteReply,
    },
    testing::TestNetwork,
    verify_votes,
};

/// The balance of every account at the start.
pub const INITIAL_BALANCE: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    Silent,
    Reject(Rejection),
    /// Declines records and rejects everything else.
    CatchUp,
    AcceptEverything,
    RefuseEverything(RefusalReason),
    /// Refuses a pseudorandom half of each batch.
    RefuseRandomly,
    ForgeSignatures,
    /// Signs a view that excludes the last validator, without an announcement.
    InventView,
    /// Signs an index beyond the batch as refused.
    RefuseOutOfRange,
    /// Reports this balance and sequence for every account.
    FalseReads(u64),
}

pub struct ScriptedValidator {
    index: usize,
    pub behavior: Behavior,
    pub round_trip: Duration,
    pub is_keeping_batches: bool,
    pub announcements: Vec<Announcement>,
    pub locks: BTreeMap<Slot, SignedTransfer>,
    pub accounts: BTreeMap<Address, AccountState>,
    /// Each sender's last certificate.
    pub certificates: BTreeMap<Address, Certificate>,
    batches: HashMap<BatchId, Arc<Batch>>,
}

impl ScriptedValidator {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            behavior: Behavior::Honest,
            round_trip: Duration::from_millis(2),
            is_keeping_batches: true,
            announcements: Vec::new(),
            locks: BTreeMap::new(),
            accounts: BTreeMap::new(),
            certificates: BTreeMap::new(),
            batches: HashMap::new(),
        }
    }

    pub fn get_account(&self, address: &Address) -> AccountState {
        let initial = AccountState { balance: Amount(INITIAL_BALANCE), ..AccountState::default() };
        self.accounts.get(address).copied().unwrap_or(initial)
    }

    pub fn handle_request(&mut self, test: &TestNetwork, request: Request) -> Option<Response> {
        let committee = test.network.get_committee();
        Some(match (self.behavior, request) {
            (Behavior::Silent, _) => return None,
            (Behavior::Reject(rejection), _) => Response::Rejected(rejection),
            (Behavior::CatchUp, Request::Apply(_)) => {
                Response::Applied(vec![ApplyResult::Declined])
            }
            (Behavior::CatchUp, _) => Response::Rejected(Rejection::Overloaded),
            (_, Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. })) => {
                Response::Vote(self.vote_on_batch(test, batch))
            }
            (_, Request::Certify(certificate)) => {
                let Some(batch) = self.batches.get(&certificate.batch_id) else {
                    return Some(Response::Rejected(Rejection::UnknownBatch));
                };
                let (leaf_count, votes) = (batch.transfers.len() as u16, certificate.votes);
                let indexes = verify_votes(committee, &certificate.batch_id, leaf_count, &votes)
                    .expect("the driver sends valid votes");
                let tree = BatchTree::build(&batch.compute_ids(test.network.get_id()));
                let transfers =
                    indexes.iter().map(|i| batch.transfers[i].transfer.clone()).collect();
                let cover = tree.get_cover(indexes.iter());
                let record = Record { leaf_count, indexes, cover, votes, transfers };
                self.apply_record(&record.compute_hashes(test.network.get_id()).unwrap())
            }
            (_, Request::Apply(records)) => {
                let record = records[0].decode().unwrap().verify(&test.network);
                self.apply_record(&record.expect("the driver sends valid records"))
            }
            (_, Request::Read(request)) => {
                let accounts = request.addresses.iter().map(|address| match self.behavior {
                    Behavior::FalseReads(value) => AccountState {
                        balance: Amount(value),
                        next_sequence: value,
                        credit_count: value,
                    },
                    _ => self.get_account(address),
                });
                let body = ReadReply { accounts: accounts.collect() };
                let (signer, key) =
                    (ValidatorIndex(self.index as u8), &test.validator_keys[self.index]);
                Response::Read(Signed::sign(committee, signer, key, &request.compute_hash(), body))
            }
            (_, Request::QuerySlots(slots)) => Response::Slots(
                slots.iter().map(|query| self.get_slot_status(&query.slot)).collect(),
            ),
            (_, Request::GetCertificate(query)) => {
                // It is the driver's job to notice a certificate for another sequence.
                Response::Certificate(
                    self.certificates.get(&query.slot.sender).cloned().map(Box::new),
                )
            }
            (_, Request::Announce(_)) => Response::Done,
            (_, request) => panic!("the driver sent {request:?}"),
        })
    }

    pub fn apply_record(&mut self, hashed: &HashedRecord) -> Response {
        let mut result = ApplyResult::Applied(hashed.compute_id());
        for (position, transfer) in hashed.record.transfers.iter().enumerate() {
            match self.check_transfer(transfer) {
                Some(RefusalReason::Applied | RefusalReason::AppliedEarlier) => continue,
                Some(_) => {
                    result = ApplyResult::Deferred(hashed.compute_id());
                    continue;
                }
                None => {}
            }
            let sender = transfer.get_slot().sender;
            let mut state = self.get_account(&sender);
            state.balance.0 -= transfer.get_total().0;
            state.next_sequence += 1;
            self.accounts.insert(sender, state);
            for output in transfer.get_outputs() {
                let mut state = self.get_account(&output.recipient);
                state.balance.0 += output.amount.0;
                self.accounts.insert(output.recipient, state);
            }
            self.certificates.insert(sender, hashed.extract_certificate(position).unwrap());
        }
        Response::Applied(vec![result])
    }

    fn check_transfer(&self, transfer: &Transfer) -> Option<RefusalReason> {
        let (slot, state) = (transfer.get_slot(), self.get_account(&transfer.get_slot().sender));
        if slot.sequence + 1 < state.next_sequence {
            Some(RefusalReason::AppliedEarlier)
        } else if slot.sequence < state.next_sequence {
            Some(RefusalReason::Applied)
        } else if slot.sequence > state.next_sequence {
            Some(RefusalReason::SequenceGap)
        } else {
            (transfer.get_total() > state.balance).then_some(RefusalReason::InsufficientFunds)
        }
    }

    fn get_slot_status(&self, slot: &Slot) -> SlotStatus {
        match slot.sequence.cmp(&self.get_account(&slot.sender).next_sequence) {
            std::cmp::Ordering::Less => SlotStatus::Applied,
            std::cmp::Ordering::Greater => SlotStatus::SequenceGap,
            std::cmp::Ordering::Equal => {
                SlotStatus::Open { lock: self.locks.get(slot).cloned().map(Box::new), proof: None }
            }
        }
    }

    fn decide_transfer(&mut self, signed: &SignedTransfer) -> Option<RefusalReason> {
        match self.behavior {
            Behavior::AcceptEverything => None,
            Behavior::RefuseEverything(reason) => Some(reason),
            Behavior::RefuseRandomly => {
                (signed.signature[self.index % 31] < 128).then_some(RefusalReason::Conflict)
            }
            _ => self.check_transfer(&signed.transfer).or_else(|| {
                let lock = self.locks.entry(*signed.transfer.get_slot()).or_insert(signed.clone());
                (lock.transfer != signed.transfer).then_some(RefusalReason::Conflict)
            }),
        }
    }

    fn vote_on_batch(&mut self, test: &TestNetwork, batch: Arc<Batch>) -> VoteReply {
        let view = self.announcements.iter().map(|entry| (entry.signer, entry.body)).collect();
        let (mut ballot, mut reasons) = (Ballot { view, ..Ballot::default() }, Vec::new());
        for (index, signed) in batch.transfers.iter().enumerate() {
            if let Some(reason) = self.decide_transfer(signed) {
                ballot.refused.push(index);
                reasons.push(reason);
            }
        }
        if self.behavior == Behavior::InventView {
            let last = ValidatorIndex(test.validator_keys.len() as u8 - 1);
            ballot.view.raise_incarnation(last, Incarnation(9));
        } else if self.behavior == Behavior::RefuseOutOfRange {
            ballot.refused.push(batch.transfers.len());
            reasons.push(RefusalReason::Applied);
        }
        let batch_id = BatchTree::build(&batch.compute_ids(test.network.get_id())).get_batch_id();
        let mut vote = test.sign_vote(self.index, &batch_id, ballot);
        vote.signature[40] ^= u8::from(self.behavior == Behavior::ForgeSignatures);
        if self.is_keeping_batches {
            self.batches.insert(batch_id, batch);
        }
        VoteReply { vote, reasons, announcements: self.announcements.clone() }
    }
}

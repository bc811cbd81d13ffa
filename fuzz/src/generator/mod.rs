//! Turns the fuzzer's bytes into well-formed, validly signed and adversarial messages.
//!
//! The generator holds every key, so its messages pass the signature checks that stop byte-level
//! mutation, and include some that only more than f dishonest validators could produce. Small
//! choices give plausible values, large ones give the limits of each type, and after the end of the
//! input every choice is 0.

mod checkpoints;
mod double_signing;
mod expiry;
mod issuer;
mod key_changes;
mod preflights;
mod requests;
mod responses;

use std::{sync::Arc, time::Duration};

use arbitrary::Unstructured;
use quorumpay_protocol::{
    Address, Amount, Announcement, ArchivePosition, Batch, BatchId, BatchTree, Certificate,
    ChainHash, EquivocationProof, Incarnation, IndexSet, LogPosition, Memo, Output, PartialBatch,
    PaymentCertificate, Record, RecordId, Sequence, Signed, SignedTransfer, Slot, Statement,
    Transfer, ValidatorIndex, Vote, VoteBody, VoteList,
    compact::CompactRecord,
    limits::{MAX_BATCH_TRANSFERS, MAX_MEMO_BYTES, MAX_OUTPUTS},
    recovery::{ArchiveCursor, Challenge},
};

use crate::fixture::{ACCOUNT_KEYS, TEST, VALIDATOR_COUNT, get_address};

pub struct Generator<'a> {
    choices: Unstructured<'a>,
    /// Earlier values, which later messages refer to.
    batches: Vec<Arc<Batch>>,
    record_ids: Vec<RecordId>,
    /// The latest challenge of the validator under test, and the announcements that it sent along.
    pub challenge: Challenge,
    pub announcements: Vec<Announcement>,
}

impl<'a> Generator<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let challenge = Challenge { subject: ValidatorIndex(0), nonce: [0; 16] };
        let choices = Unstructured::new(input);
        Self {
            choices,
            batches: Vec::new(),
            record_ids: Vec::new(),
            challenge,
            announcements: Vec::new(),
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.choices.is_empty()
    }

    /// Returns a number below `count`.
    pub fn choose_index(&mut self, count: usize) -> usize {
        self.choices.choose_index(count).unwrap_or(0)
    }

    /// Returns true for one choice in `count`.
    pub fn choose_rarely(&mut self, count: usize) -> bool {
        self.choose_index(count) == count - 1
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.choose_index(items.len())].clone()
    }

    fn generate_list<T>(&mut self, mut generate: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.choose_item(&[1, 1, 1, 0, 2, 2, 3, 5])).map(|_| generate(self)).collect()
    }

    fn generate_option<T>(&mut self, generate: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.choose_rarely(2).then(|| generate(self))
    }

    /// A narrowing cast of the result gives the limits of the narrower type.
    fn generate_integer(&mut self) -> u64 {
        match self.choose_index(16) {
            0..6 => 0,
            6..9 => 1,
            9..12 => self.choose_index(8) as u64,
            12 => 1 << self.choose_index(64),
            13 => u64::MAX - self.choose_index(4) as u64,
            14 => u64::MAX,
            _ => self.choices.arbitrary().unwrap_or(0),
        }
    }

    fn generate_position(&mut self) -> ArchivePosition {
        ArchivePosition(self.generate_integer())
    }

    pub fn generate_delay(&mut self) -> Duration {
        Duration::from_millis(self.choose_item(&[20, 0, 1, 20, 60, 300, 1100, 4000]))
    }

    fn generate_validator(&mut self) -> ValidatorIndex {
        ValidatorIndex(self.choose_item(&[1, 2, 3, 1, 2, 3, 0, 0, 4, u8::MAX]))
    }

    fn generate_address(&mut self) -> Address {
        get_address(self.choose_index(ACCOUNT_KEYS.len()))
    }

    fn generate_slot(&mut self) -> Slot {
        Slot { sender: self.generate_address(), sequence: Sequence(self.generate_integer()) }
    }

    fn generate_indexes(&mut self, length: usize) -> IndexSet {
        // The `leaf_count` of a confirmation vote has a flag above the count.
        let length = length.min(MAX_BATCH_TRANSFERS);
        match self.choose_index(8) {
            0..4 => IndexSet::default(),
            4 => (0..length).collect(),
            5 => (0..MAX_BATCH_TRANSFERS).step_by(self.choose_index(3) + 1).collect(),
            _ => (0..length.min(8)).filter(|_| self.choose_rarely(2)).collect(),
        }
    }

    fn generate_transfer_for(&mut self, slot: Slot) -> SignedTransfer {
        let mut outputs = self.generate_list(|this| Output {
            recipient: this.generate_address(),
            amount: Amount(this.generate_integer().max(1)),
            memo: Memo::new(&[7; MAX_MEMO_BYTES][..this.choose_item(&[0, 1, MAX_MEMO_BYTES])])
                .expect("the length is within the limit"),
        });
        if self.choose_rarely(255) {
            outputs = outputs.into_iter().cycle().take(MAX_OUTPUTS).collect();
        }
        let smallest = Output { recipient: slot.sender, amount: Amount(1), memo: Memo::default() };
        let transfer = match self.choose_index(3) {
            0 => Transfer::new(slot, outputs),
            byte => Transfer::new_randomized(slot, outputs, [byte as u8; 16]),
        };
        let transfer = transfer.or_else(|_| Transfer::new(slot, [smallest]));
        let key = self.choose_key(&slot);
        transfer.expect("one small output is valid").sign(TEST.network.get_id(), key)
    }

    fn generate_transfer(&mut self) -> SignedTransfer {
        let slot = self.generate_slot();
        self.generate_transfer_for(slot)
    }

    fn generate_proof(&mut self, slot: Slot) -> EquivocationProof {
        let other_slot = if self.choose_rarely(8) { self.generate_slot() } else { slot };
        EquivocationProof([slot, other_slot].map(|slot| self.generate_transfer_for(slot)))
    }

    /// Returns an earlier batch or a new one.
    fn generate_batch(&mut self) -> Arc<Batch> {
        let index = self.choose_index(2 * self.batches.len() + 1);
        self.batches.get(index).cloned().unwrap_or_else(|| {
            let mut transfers = vec![self.generate_transfer()];
            transfers.extend((0..self.choose_index(4)).map(|_| self.generate_transfer()));
            self.batches.push(Arc::new(Batch { transfers }));
            self.batches[self.batches.len() - 1].clone()
        })
    }

    /// A signer outside the committee signs with a member's key.
    fn sign_statement<T: Statement>(
        signer: ValidatorIndex,
        context: &T::Context,
        body: T,
    ) -> Signed<T> {
        let key = &TEST.validator_keys[usize::from(signer) % VALIDATOR_COUNT];
        Signed::sign(TEST.network.get_committee(), signer, key, context, body)
    }

    fn generate_announcement(&mut self) -> Announcement {
        let incarnation = Incarnation((self.generate_integer() as u32).into());
        Self::sign_statement(self.generate_validator(), &(), incarnation)
    }

    /// Returns the vote and the announcements of its view.
    fn generate_vote(
        &mut self,
        signer: ValidatorIndex,
        tree: &BatchTree,
    ) -> (Vote, Vec<Announcement>) {
        let (mut vote_body, mut announcements) = (VoteBody::default(), Vec::new());
        if self.choose_rarely(4) {
            announcements = self.generate_list(Self::generate_announcement);
            vote_body = VoteBody {
                refused: self.generate_indexes(tree.get_leaf_count().into()),
                timestamp_ms: self.generate_integer(),
                log_position: LogPosition(self.generate_integer()),
                view: announcements.iter().map(|signed| (signed.signer, signed.body)).collect(),
            };
        }
        (Self::sign_statement(signer, &tree.get_batch_id(), vote_body), announcements)
    }

    fn generate_votes(&mut self, tree: &BatchTree) -> VoteList {
        let signers = match self.choose_index(8) {
            0..5 => [1, 2, 3].map(ValidatorIndex).into(),
            5..7 => [0, 1, 2, 3].map(ValidatorIndex).into(),
            _ => self.generate_list(Self::generate_validator),
        };
        signers.into_iter().map(|signer| self.generate_vote(signer, tree).0).collect()
    }

    fn generate_tree(&mut self) -> BatchTree {
        build_tree(&self.generate_batch())
    }

    pub fn generate_record(&mut self) -> Record {
        let batch = self.generate_batch();
        let tree = build_tree(&batch);
        let omitted = self.generate_indexes(batch.transfers.len());
        let kept = (0..batch.transfers.len()).filter(|index| !omitted.contains(*index));
        let indexes: IndexSet = kept.collect();
        self.record_ids.push(tree.get_batch_id().compute_record_id(&indexes));
        let mut record = Record {
            leaf_count: tree.get_leaf_count(),
            cover: if indexes.is_empty() { Vec::new() } else { tree.get_cover(indexes.iter()) },
            votes: self.generate_votes(&tree),
            transfers: indexes.iter().map(|i| batch.transfers[i].transfer.clone()).collect(),
            indexes,
        };
        match self.choose_index(24) {
            20 => return self.generate_decision_record().unwrap_or(record),
            21 => record.leaf_count = self.generate_integer() as u16,
            22 => record.indexes = self.generate_indexes(8),
            23 => record.cover = self.generate_list(|_| [0; 32]),
            _ => {}
        }
        record
    }

    /// Returns a record and the id to expect. A prefix is sometimes unknown.
    fn generate_compact_record(&mut self) -> (RecordId, CompactRecord) {
        let record = self.generate_record();
        let mut id = *self.record_ids.last().expect("generate_record adds an id");
        let genesis_count = TEST.network.get_file().genesis.account_count as usize;
        let is_in_genesis =
            |address: &Address| (0..genesis_count).any(|index| get_address(index) == *address);
        let addresses = record.transfers.iter().flat_map(Transfer::iter_addresses);
        let mut is_truncated: Vec<_> = addresses.map(is_in_genesis).collect();
        match self.choose_index(16) {
            13 => id = self.generate_record_id(),
            14 => is_truncated.fill(true),
            15 => is_truncated.clear(),
            _ => {}
        }
        (id, record.encode_compact(&is_truncated))
    }

    fn generate_certificate(&mut self, slot: Slot) -> Box<Certificate> {
        let signed = self.generate_transfer_for(slot);
        let tree = build_tree(&Batch { transfers: vec![signed.clone()] });
        let mut certificate =
            Certificate::new(signed.transfer, &tree, 0, self.generate_votes(&tree));
        if self.choose_rarely(8) {
            certificate.proof.leaf_count = self.generate_integer() as u16;
            certificate.proof.index = self.generate_integer() as u16;
        }
        certificate.into()
    }

    fn generate_payment(&mut self, slot: Slot) -> Box<PaymentCertificate> {
        self.generate_certificate(slot).extract_payment(0).expect("a transfer has an output").into()
    }

    fn generate_record_id(&mut self) -> RecordId {
        let index = self.choose_index(self.record_ids.len() + 1);
        self.record_ids.get(index).copied().unwrap_or(RecordId([index as u8; 32]))
    }

    fn generate_cursor(&mut self) -> ArchiveCursor {
        let mut cursor = ArchiveCursor::default();
        let length = self.choose_index(4);
        self.record_ids.iter().take(length).for_each(|id| cursor.advance(id));
        match self.choose_index(8) {
            5..7 => cursor.position = self.generate_position(),
            7 => cursor.chain = ChainHash([1; 32]),
            _ => {}
        }
        cursor
    }

    fn generate_latest_vote(&mut self, signer: ValidatorIndex) -> (BatchId, Vote) {
        let tree = self.generate_tree();
        (tree.get_batch_id(), self.generate_vote(signer, &tree).0)
    }
}

fn build_partial_tree(partial: &PartialBatch) -> Option<BatchTree> {
    partial.build_tree(&partial.batch.compute_ids(TEST.network.get_id())).ok()
}

fn build_tree(batch: &Batch) -> BatchTree {
    BatchTree::build(&batch.compute_ids(TEST.network.get_id()))
}

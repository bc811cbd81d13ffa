//! The binary protocol between a client and a gateway.
//!
//! A frame is a concatenation of messages: [`TaggedOperation`]s from the client, and
//! [`GatewayMessage`]s from the gateway. Replies come in any order. The final transfers that a
//! connection has in one batch share one copy of the votes and one Merkle cover.

mod voter_statistics;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorumpay_protocol::{
    BatchTree, Certificate, Committee, Hash, IndexSet, KeyChange, KeyId, Record, Transfer,
    TransferId, VoteList,
    codec::{self, DecodeError, read_list},
    limits::{KEY_CHANGE_PAGE_LENGTH, MAX_FRAME_BYTES, TARGET_LIST_BYTES},
    preflight::{AnswerList, PreflightLeaf, PreflightProof},
};
use quorumpay_transport::ConnectionOptions;

pub use self::voter_statistics::{STATISTICS_FRAME, VoterEntry, VoterStatistics};
use crate::{Operation, Outcome, Reply};

/// The protocol name and version that the TLS handshake negotiates.
pub const GATEWAY_PROTOCOL: &str = "quorumpay-gateway/3";
/// A frame ends with the first message that takes it past this size: about 430 payments.
const TARGET_FRAME_BYTES: usize = 64 << 10;
/// A client's frame: the target size plus the largest transfer (440 KB) and its votes.
const MAX_CLIENT_FRAME_BYTES: usize = 1 << 20;
/// The mean length of a frame's first operations predicts how many follow.
const SAMPLED_OPERATION_COUNT: usize = 256;

/// In a request to `/v1/operations`, the number of key changes that the client has. A gateway with more sends all.
pub const KEY_CHANGE_COUNT_HEADER: &str = "quorumpay-key-changes";

/// The start of a frame with the keys whose changes the client has: a tag, and the number of no operation.
pub const KNOWN_KEYS_PREFIX: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xfd];

/// A whole frame, too short for any message, which a gateway returns as soon as it reads it. It shows
/// that the gateway is alive and has read all earlier frames.
pub const PROBE_FRAME: &[u8] = &[0xff];

/// The client's end of a connection. Keepalives are rare because a gateway has 25,000 clients; a
/// client detects a stalled gateway by an unanswered probe.
pub const CLIENT_OPTIONS: ConnectionOptions = ConnectionOptions {
    keepalive_interval: Duration::from_secs(10),
    receive_timeout: Duration::from_secs(30),
    // Above a pipeline's most open payments, 40 MB, and a payroll of a million rows, 110 MB.
    max_queued_bytes: 256 << 20,
    ..ConnectionOptions::new(GATEWAY_PROTOCOL, MAX_FRAME_BYTES)
};
/// The gateway's end of a connection.
pub const GATEWAY_OPTIONS: ConnectionOptions = ConnectionOptions {
    max_frame_length: MAX_CLIENT_FRAME_BYTES,
    // The replies to a whole admission window.
    max_queued_bytes: 8 << 20,
    send_timeout: Duration::from_secs(5),
    ..CLIENT_OPTIONS
};

/// An operation and the tag that its replies carry.
pub type TaggedOperation = (u64, Operation);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GatewayMessage {
    /// The only form of [`Outcome::Final`].
    Final(FinalTransfers),
    Reply {
        tag: u64,
        reply: Reply<Box<Certificate>>,
    },
    /// The only form of [`Reply::Preflight`]: proofs with the same answers, each with its tag.
    Preflights {
        answers: AnswerList,
        #[borsh(deserialize_with = "read_list")]
        leaves: Vec<(u64, PreflightLeaf)>,
    },
    /// Key changes that the client may lack. They precede the replies that need them.
    KeyChanges(#[borsh(deserialize_with = "KeyChange::read_page")] Vec<Arc<KeyChange>>),
}

/// A record without its transfers, which the client has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalTransfers {
    /// The tag of the transfer at each of `indexes`.
    #[borsh(deserialize_with = "read_list")]
    pub tags: Vec<u64>,
    /// The id of each of those transfers. It replaces a transfer that the client no longer has,
    /// because its operation timed out or another gateway completed it.
    #[borsh(deserialize_with = "read_list")]
    pub ids: Vec<TransferId>,
    pub leaf_count: u16,
    pub indexes: IndexSet,
    #[borsh(deserialize_with = "read_list")]
    pub cover: Vec<Hash>,
    pub votes: VoteList,
}

impl FinalTransfers {
    /// Builds the unverified record of the transfers that `get_transfer` returns for their tags.
    /// Returns `None` if there is no such transfer, or if the message is malformed.
    pub fn into_record(self, get_transfer: impl Fn(u64) -> Option<Transfer>) -> Option<Record> {
        let Self { tags, ids, leaf_count, indexes: all_indexes, mut cover, votes } = self;
        // A repeated tag would have its transfer copied and hashed for each 8 bytes.
        let mut sorted_tags = tags.clone();
        sorted_tags.sort_unstable();
        if tags.len() != all_indexes.len() || !sorted_tags.is_sorted_by(|a, b| a < b) {
            return None;
        }
        let (mut indexes, mut transfers) = (IndexSet::default(), Vec::with_capacity(tags.len()));
        for (tag, index) in tags.iter().zip(all_indexes.iter()) {
            if let Some(transfer) = get_transfer(*tag) {
                indexes.push(index);
                transfers.push(transfer);
            }
        }
        if transfers.len() < tags.len() {
            let tree = BatchTree::build_partial(leaf_count, &all_indexes, &ids, &cover).ok()?;
            cover = tree.get_cover(indexes.iter());
        }
        (!transfers.is_empty()).then_some(Record { leaf_count, indexes, cover, votes, transfers })
    }
}

/// Returns the keys of a frame from [`FrameBuilder::push_known_keys`], or `None` for any other frame.
pub fn decode_known_keys(frame: &[u8]) -> Option<Vec<KeyId>> {
    read_list(&mut frame.strip_prefix(KNOWN_KEYS_PREFIX)?).ok()
}

/// Packs messages into frames.
#[derive(Default)]
pub struct FrameBuilder {
    frames: Vec<Bytes>,
    buffer: Vec<u8>,
}

impl FrameBuilder {
    /// A gateway cannot find the end of an operation that it does not know, so a rare operation ends
    /// its frame. Gateways upgrade before their clients, and so know the frequent ones.
    pub fn push_operation(&mut self, tag: u64, operation: &Operation) {
        self.push_message(&(tag, operation));
        if !matches!(
            operation,
            Operation::Submit { .. }
                | Operation::Read { .. }
                | Operation::ReadSigned { .. }
                | Operation::Preflight(_)
                | Operation::ProposeInBatch(_)
        ) {
            self.finish_frame();
        }
    }

    pub fn push_probe(&mut self) {
        self.finish_frame();
        self.frames.push(Bytes::from_static(PROBE_FRAME));
    }

    /// Tells the gateway which key changes to omit. It precedes the first operation.
    pub fn push_known_keys(&mut self, committee: &Committee) {
        if committee.count_key_changes() > 0 {
            self.finish_frame();
            let keys = codec::encode(&committee.list_changed_keys());
            self.frames.push([KNOWN_KEYS_PREFIX, &keys].concat().into());
        }
    }

    /// Appends the changes of `committee` from the index `start`, except those of the `known` keys. Returns the
    /// index after the last.
    pub fn push_key_changes(
        &mut self,
        committee: &Committee,
        start: usize,
        known: &BTreeSet<KeyId>,
    ) -> usize {
        if start >= committee.count_key_changes() {
            return start;
        }
        let changes = committee.list_key_changes();
        let is_missing =
            |change: &&Arc<KeyChange>| !known.contains(&change.proposal.compute_key_id());
        let missing = Vec::from_iter(changes[start..].iter().filter(is_missing).cloned());
        for page in missing.chunks(KEY_CHANGE_PAGE_LENGTH) {
            self.push_message(&GatewayMessage::KeyChanges(page.into()));
        }
        changes.len()
    }

    /// Appends the replies of one connection, in order. Adjacent final transfers of one record
    /// become one message, and so do adjacent preflights with the same answers.
    pub fn push_replies(&mut self, replies: impl IntoIterator<Item = (u64, Reply)>) {
        let mut replies = replies.into_iter().peekable();
        while let Some((tag, reply)) = replies.next() {
            if let Reply::Preflight(PreflightProof { leaf, answers }) = reply {
                let mut leaves = vec![(tag, leaf)];
                let is_shared = |(_, next): &(u64, Reply)| matches!(next, Reply::Preflight(proof) if proof.answers.is_shared_with(&answers));
                // With their reports, the leaves of one batch could exceed a frame.
                let mut report_bytes = 0;
                while report_bytes < TARGET_LIST_BYTES
                    && let Some((tag, Reply::Preflight(next))) = replies.next_if(is_shared)
                {
                    report_bytes += codec::get_encoded_length(&next.leaf.reports);
                    leaves.push((tag, next.leaf));
                }
                self.push_message(&GatewayMessage::Preflights { answers, leaves });
                continue;
            }
            let Reply::Outcome(Outcome::Final(first)) = reply else {
                let reply = reply.map_certificate(|certified| certified.to_certificate().into());
                self.push_message(&GatewayMessage::Reply { tag, reply });
                continue;
            };
            let (record, index) = (first.get_record(), first.get_index());
            let (mut tags, mut indexes) = (vec![tag], IndexSet::from_iter([index]));
            let mut ids = vec![first.get_id()];
            while let Some((tag, Reply::Outcome(Outcome::Final(next)))) = replies.peek()
                && Arc::ptr_eq(next.get_record(), record)
                && next.get_index() >= indexes.get_end()
            {
                tags.push(*tag);
                ids.push(next.get_id());
                indexes.push(next.get_index());
                replies.next();
            }
            self.push_message(&GatewayMessage::Final(FinalTransfers {
                tags,
                ids,
                leaf_count: record.record.leaf_count,
                cover: record.tree.get_cover(indexes.iter()),
                indexes,
                votes: record.record.votes.clone(),
            }));
        }
    }

    /// Returns the frames, and leaves the builder empty.
    pub fn take_frames(&mut self) -> Vec<Bytes> {
        self.finish_frame();
        std::mem::take(&mut self.frames)
    }

    fn push_message(&mut self, message: &impl BorshSerialize) {
        codec::encode_into(message, &mut self.buffer);
        if self.buffer.len() >= TARGET_FRAME_BYTES {
            self.finish_frame();
        }
    }

    fn finish_frame(&mut self) {
        if !self.buffer.is_empty() {
            self.frames.push(std::mem::take(&mut self.buffer).into());
        }
    }
}

/// Decodes the messages of one frame.
pub fn decode_frame<M: BorshDeserialize>(mut frame: &[u8]) -> Result<Vec<M>, DecodeError> {
    let mut messages = Vec::new();
    while !frame.is_empty() {
        messages.push(M::deserialize(&mut frame)?);
    }
    Ok(messages)
}

/// Decodes the operations of one frame. It also returns the tag of an unknown operation, which extends to
/// the end of the frame.
pub fn decode_operations(
    mut frame: &[u8],
) -> Result<(Vec<TaggedOperation>, Option<u64>), DecodeError> {
    let (mut operations, frame_length) = (Vec::new(), frame.len());
    while !frame.is_empty() {
        if operations.len() == SAMPLED_OPERATION_COUNT {
            // Doubling would leave the allocator with megabytes of freed vectors for each long frame.
            let mean_length = (frame_length - frame.len()) / SAMPLED_OPERATION_COUNT;
            operations.reserve(frame.len().div_ceil(mean_length));
        }
        let tag = u64::deserialize(&mut frame)?;
        if frame.first().is_some_and(|variant_index| !Operation::has_variant(*variant_index)) {
            return Ok((operations, Some(tag)));
        }
        operations.push((tag, Operation::deserialize(&mut frame)?));
    }
    Ok((operations, None))
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        Address, Sequence,
        preflight::{Preflight, StateReport, StateReports},
    };

    use super::*;
    use crate::{Failure, PendingReason, driver::build_read_request};

    #[test]
    fn operation_that_a_gateway_may_not_know_ends_its_frame() {
        let (address, mut builder) = (Address([9; 32]), FrameBuilder::default());
        let read = Operation::Read { address, min_sequence: Sequence(3) };
        let recipients =
            Operation::Preflight(Preflight::for_recipients([0; 16], vec![address]).into());
        let rare = Operation::ReadSignedBatch(build_read_request(address, [0; 16]));
        for (tag, operation) in (0..).zip([&recipients, &rare, &read]) {
            builder.push_operation(tag, operation);
        }
        let frames = builder.take_frames();
        let actual = Vec::from_iter(frames.iter().map(|frame| decode_operations(frame).unwrap().0));
        assert_eq!(actual, [vec![(0, recipients), (1, rare)], vec![(2, read)]]);
    }

    #[test]
    fn long_frame_of_reads_is_decoded_without_spare_capacity() {
        let read = Operation::Read { address: Address([9; 32]), min_sequence: Sequence(3) };
        let frame = codec::encode(&(0u64, read)).repeat(21_000);
        let (operations, _) = decode_operations(&frame).unwrap();
        assert_eq!((operations.len(), operations.capacity()), (21_000, 21_000));
    }

    #[test]
    fn reports_of_one_batch_fit_into_frames() {
        let report = StateReport { state: Default::default(), path: vec![[0; 32]; 10] };
        let reports = StateReports { leaf_count: 1024, index: 0, reports: vec![report; 27] };
        let leaf = PreflightLeaf {
            predicate: None,
            first_index: 0,
            leaf_count: 1024,
            index: 0,
            path: Vec::new(),
            reports: Some(reports.into()),
        };
        let reply = Reply::Preflight(PreflightProof { leaf, answers: AnswerList::default() });
        let mut builder = FrameBuilder::default();
        builder.push_replies((0..1024).map(|tag| (tag, reply.clone())));
        let mut tags = Vec::new();
        for frame in builder.take_frames() {
            assert!(frame.len() <= MAX_FRAME_BYTES, "a frame has {} bytes", frame.len());
            for message in decode_frame(&frame).unwrap() {
                let GatewayMessage::Preflights { leaves, .. } = message else { panic!() };
                tags.extend(leaves.into_iter().map(|(tag, _)| tag));
            }
        }
        assert_eq!(tags, Vec::from_iter(0..1024));
    }

    /// A round trip alone would miss a change to both the encoder and the decoder.
    #[test]
    fn messages_have_their_documented_bytes() {
        let mut builder = FrameBuilder::default();
        let read = Operation::Read { address: Address([9; 32]), min_sequence: Sequence(3) };
        builder.push_operation(7, &read);
        let expected = [&7u64.to_le_bytes()[..], &[1], &[9; 32], &3u64.to_le_bytes()].concat();
        assert_eq!(builder.take_frames(), [&expected]);
        assert_eq!(decode_frame(&expected), Ok(vec![(7u64, read)]));
        assert!(decode_frame::<TaggedOperation>(&expected[..48]).is_err());

        let pending = Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap));
        builder.push_replies([(7, pending), (8, Reply::Failed(Failure::NoQuorum))]);
        let expected =
            [&[1][..], &7u64.to_le_bytes(), &[0, 4, 1], &[1], &8u64.to_le_bytes(), &[6, 1]];
        assert_eq!(builder.take_frames(), [expected.concat()]);
    }
}

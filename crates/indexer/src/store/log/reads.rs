//! Reading records, payments and certificates from their chunks and segments.

use itertools::Itertools;
use quorumpay_protocol::{Address, BatchTree, Certificate, IndexSet, Output, Transfer, VoteList};

use super::{
    HistoryItem, LogEntry, Payment, Position, RecordLog, Result, StoreError, build_chunk_key,
    chunk::{CHUNK_LENGTH, Chunk, StoredTransfer, find_segment_start},
    read_required,
};

/// What the certificates of one chunk's transfers share.
pub struct ChunkProof {
    /// Of any transfer in the chunk.
    position: Position,
    chunk: Chunk,
    /// The leaf of each transfer in the chunk.
    indexes: IndexSet,
    tree: BatchTree,
    votes: VoteList,
}

impl ChunkProof {
    pub fn count_outputs(&self, position: Position) -> Result<usize> {
        Ok(find_transfer(&self.chunk, position)?.count_outputs())
    }
}

impl RecordLog {
    pub fn read_entry(&self, number: u64) -> Result<Option<LogEntry>> {
        let Some(header) = self.read_header(number)? else { return Ok(None) };
        let mut transfers = Vec::with_capacity(header.indexes.len());
        for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
            let chunk = self.read_chunk(Position::new(number, start, 0))?;
            for (index, stored) in (start..).zip(&chunk.transfers) {
                transfers.push(self.read_transfer(Position::new(number, index, 0), stored)?);
            }
        }
        header.build_entry(&self.network_id, transfers).map(Some)
    }

    pub fn read_required_entry(&self, number: u64) -> Result<LogEntry> {
        self.read_entry(number)?.ok_or(StoreError::MissingPayment(Position::new(number, 0, 0)))
    }

    /// Calls `visit_credit` with the position and the recipient of each payment of the record `number`.
    pub fn scan_credits(
        &self,
        number: u64,
        mut visit_credit: impl FnMut(Position, &Address),
    ) -> Result<()> {
        let first = Position::new(number, 0, 0);
        let header = self.read_header(number)?.ok_or(StoreError::MissingPayment(first))?;
        for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
            let chunk = self.read_chunk(Position::new(number, start, 0))?;
            let transfers = (start..).zip(&chunk.transfers);
            for (index, stored) in transfers.filter(|(i, _)| header.new_transfers.contains(*i)) {
                let transfer = Position::new(number, index, 0);
                let mut visit_outputs = |first: usize, outputs: &[Output]| {
                    for (index, output) in (first..).zip(outputs) {
                        visit_credit(transfer.with_output(index), &output.recipient);
                    }
                };
                visit_outputs(0, stored.head.get_outputs());
                for start in stored.iter_segment_starts() {
                    visit_outputs(start, &self.read_segment(transfer, start)?);
                }
            }
        }
        Ok(())
    }

    /// Returns the certificate of the transfer at `position`. It reads no other transfer's segments.
    pub fn read_certificate(&self, position: Position) -> Result<Certificate> {
        self.build_certificate(position, &self.read_chunk_proof(position, None)?)
    }

    /// Returns the proof of the chunk at `position`, which may be `previous`.
    pub fn read_chunk_proof(
        &self,
        position: Position,
        previous: Option<ChunkProof>,
    ) -> Result<ChunkProof> {
        if let Some(proof) = previous.filter(|proof| is_same_chunk(&proof.position, &position)) {
            return Ok(proof);
        }
        let header = self.read_header(position.get_record_number())?;
        let header = header.ok_or(StoreError::MissingPayment(position))?;
        let (chunk, transfer_index) = (self.read_chunk(position)?, position.get_transfer_index());
        let indexes = header.indexes.iter().skip(transfer_index - transfer_index % CHUNK_LENGTH);
        let indexes = indexes.take(CHUNK_LENGTH).collect();
        let ids =
            chunk.transfers.iter().map(|item| item.compute_id(&self.network_id)).collect_vec();
        let tree = BatchTree::build_partial(header.leaf_count, &indexes, &ids, &chunk.cover)
            .map_err(StoreError::from_corruption)?;
        Ok(ChunkProof { position, chunk, indexes, tree, votes: header.votes })
    }

    /// Like [`Self::read_certificate`], with the `proof` of the chunk at `position`.
    pub fn build_certificate(&self, position: Position, proof: &ChunkProof) -> Result<Certificate> {
        let transfer = self.read_transfer(position, find_transfer(&proof.chunk, position)?)?;
        let index = proof.indexes.iter().nth(position.get_transfer_index() % CHUNK_LENGTH);
        let index = index.ok_or(StoreError::MissingPayment(position))?;
        Ok(Certificate::new(transfer, &proof.tree, index, proof.votes.clone()))
    }

    /// Returns the payment at each of `positions`. Consecutive positions share the read of a chunk or
    /// of a segment.
    pub fn read_payments(&self, positions: &[Position]) -> Result<Vec<Payment>> {
        let items = self.read_items(positions)?.into_iter().zip(positions);
        let payments = items.map(|(item, position)| match item {
            HistoryItem::Payment(payment) => Ok(payment),
            HistoryItem::Cancellation { .. } => Err(StoreError::MissingPayment(*position)),
        });
        payments.collect()
    }

    /// Like [`Self::read_payments`], for positions that may be those of cancellations.
    pub fn read_items(&self, positions: &[Position]) -> Result<Vec<HistoryItem>> {
        let get_segment =
            |at: &Position| (at.get_transfer_index(), find_segment_start(at.get_output_index()));
        let mut items = Vec::with_capacity(positions.len());
        for in_chunk in positions.chunk_by(is_same_chunk) {
            let chunk = self.read_chunk(in_chunk[0])?;
            for in_segment in in_chunk.chunk_by(|a, b| get_segment(a) == get_segment(b)) {
                let (first, stored) = (in_segment[0], find_transfer(&chunk, in_segment[0])?);
                let (start, outputs) = match find_segment_start(first.get_output_index()) {
                    Some(start) => (start, &self.read_segment(first, start)?[..]),
                    None => (0, stored.head.get_outputs()),
                };
                let transfer_id = stored.compute_id(&self.network_id);
                let (slot, vote_time) = (*stored.head.get_slot(), stored.get_vote_time());
                for position in in_segment {
                    let output = outputs.get(position.get_output_index() - start);
                    items.push(match stored.head.is_cancellation() {
                        true => HistoryItem::Cancellation { transfer_id, slot, vote_time },
                        false => HistoryItem::Payment(Payment {
                            transfer_id,
                            slot,
                            output_index: position.get_output_index() as u16,
                            output: output.ok_or(StoreError::MissingPayment(*position))?.clone(),
                            vote_time,
                        }),
                    });
                }
            }
        }
        Ok(items)
    }

    /// Returns the vote time, in milliseconds, of the payment at each of `positions`.
    pub fn read_vote_times(&self, positions: &[Position]) -> Result<Vec<u64>> {
        let mut times_ms = Vec::with_capacity(positions.len());
        for in_chunk in positions.chunk_by(is_same_chunk) {
            let chunk = self.read_chunk(in_chunk[0])?;
            for position in in_chunk {
                times_ms.push(find_transfer(&chunk, *position)?.vote_time_ms);
            }
        }
        Ok(times_ms)
    }

    fn read_transfer(&self, position: Position, stored: &StoredTransfer) -> Result<Transfer> {
        let mut outputs = stored.head.get_outputs().to_vec();
        for start in stored.iter_segment_starts() {
            outputs.extend(self.read_segment(position, start)?);
        }
        Transfer::from_certified_parts(
            *stored.head.get_slot(),
            outputs,
            stored.head.get_randomness(),
        )
        .map_err(StoreError::from_corruption)
    }

    fn read_chunk(&self, position: Position) -> Result<Chunk> {
        let key = build_chunk_key(position.get_record_number(), position.get_transfer_index());
        read_required(&self.chunks, key)
    }

    fn read_segment(&self, transfer: Position, start: usize) -> Result<Vec<Output>> {
        read_required(&self.segments, transfer.with_output(start).0.to_be_bytes())
    }
}

fn is_same_chunk(first: &Position, second: &Position) -> bool {
    let get_key = |at: &Position| build_chunk_key(at.get_record_number(), at.get_transfer_index());
    get_key(first) == get_key(second)
}

fn find_transfer(chunk: &Chunk, position: Position) -> Result<&StoredTransfer> {
    let transfer = chunk.transfers.get(position.get_transfer_index() % CHUNK_LENGTH);
    transfer.ok_or(StoreError::MissingPayment(position))
}

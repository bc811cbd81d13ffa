//! Reading records, payments and certificates from their chunks and slices.

use itertools::Itertools;
use quorumpay_protocol::{Address, BatchTree, Certificate, IndexSet, Output, RecordId, VoteList};

use super::{
    HistoryItem, LogEntry, Payment, Position, RecordLog, Result, StoreError,
    chunk::{CHUNK_LENGTH, Chunk, StoredTransfer, find_slice_start},
    record::RecordReader,
};

/// What the certificates of one chunk's transfers share.
pub struct ChunkProof {
    /// Of any transfer in the chunk.
    position: Position,
    record: RecordReader,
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

impl RecordReader {
    /// Calls `visit_output` for each output of `stored`, which is at `transfer`.
    pub fn scan_outputs(
        &self,
        transfer: Position,
        stored: &StoredTransfer,
        mut visit_output: impl FnMut(Position, &Output),
    ) -> Result<()> {
        let mut visit_outputs = |first: usize, outputs: &[Output]| {
            (first..)
                .zip(outputs)
                .for_each(|(index, output)| visit_output(transfer.with_output(index), output))
        };
        visit_outputs(0, stored.head.get_outputs());
        for start in stored.iter_slice_starts() {
            visit_outputs(start, &self.read_outputs(transfer.get_transfer_index(), start)?);
        }
        Ok(())
    }
}

impl RecordLog {
    /// The caller keeps the record `number` from expiring.
    pub(super) fn open_record(&self, number: u64) -> Result<RecordReader> {
        self.segments
            .open_record(number)?
            .ok_or(StoreError::MissingPayment(Position::new(number, 0, 0)))
    }

    pub fn read_listed_id(&self, number: u64) -> Result<RecordId> {
        Ok(self.open_record(number)?.read_header()?.0)
    }

    pub fn read_required_entry(&self, number: u64) -> Result<LogEntry> {
        let record = self.open_record(number)?;
        let (listed_id, header) = record.read_header()?;
        let mut transfers = Vec::with_capacity(header.indexes.len());
        for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
            for (index, stored) in (start..).zip(record.read_chunk(start)?.transfers) {
                transfers.push(stored.build_transfer(|start| record.read_outputs(index, start))?);
            }
        }
        header.build_entry(Some(listed_id), &self.network_id, transfers)
    }

    /// Calls `visit_transfer` for each new transfer of the record `number`. It computes no hash.
    pub(super) fn scan_transfers(
        &self,
        number: u64,
        mut visit_transfer: impl FnMut(Position, &StoredTransfer, &RecordReader) -> Result<()>,
    ) -> Result<()> {
        let record = self.open_record(number)?;
        let (_, header) = record.read_header()?;
        for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
            let chunk = record.read_chunk(start)?;
            for (index, stored) in (start..).zip(&chunk.transfers) {
                if header.new_transfers.contains(index) {
                    visit_transfer(Position::new(number, index, 0), stored, &record)?;
                }
            }
        }
        Ok(())
    }

    /// Calls `visit_credit` with the position and the recipient of each payment of the record `number`.
    pub fn scan_credits(
        &self,
        number: u64,
        mut visit_credit: impl FnMut(Position, &Address),
    ) -> Result<()> {
        self.scan_transfers(number, |transfer, stored, record| {
            record.scan_outputs(transfer, stored, |position, output| {
                visit_credit(position, &output.recipient)
            })
        })
    }

    /// Returns the certificate of the transfer at `position`. It reads no other transfer's slices.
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
        let (record, transfer_index) =
            (self.open_record(position.get_record_number())?, position.get_transfer_index());
        let (chunk, (_, header)) = (record.read_chunk(transfer_index)?, record.read_header()?);
        let indexes = header.indexes.iter().skip(transfer_index - transfer_index % CHUNK_LENGTH);
        let indexes = indexes.take(CHUNK_LENGTH).collect();
        let ids =
            chunk.transfers.iter().map(|item| item.compute_id(&self.network_id)).collect_vec();
        let tree = BatchTree::build_partial(header.leaf_count, &indexes, &ids, &chunk.cover)
            .map_err(StoreError::from_corruption)?;
        Ok(ChunkProof { position, record, chunk, indexes, tree, votes: header.votes })
    }

    /// Like [`Self::read_certificate`], with the `proof` of the chunk at `position`.
    pub fn build_certificate(&self, position: Position, proof: &ChunkProof) -> Result<Certificate> {
        let read_slice = |start| proof.record.read_outputs(position.get_transfer_index(), start);
        let transfer = find_transfer(&proof.chunk, position)?.build_transfer(read_slice)?;
        let index = proof.indexes.iter().nth(position.get_transfer_index() % CHUNK_LENGTH);
        let index = index.ok_or(StoreError::MissingPayment(position))?;
        Ok(Certificate::new(transfer, &proof.tree, index, proof.votes.clone()))
    }

    /// Returns the payment at each of `positions`. Consecutive positions share the read of a chunk or
    /// of a slice.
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
        let get_slice =
            |at: &Position| (at.get_transfer_index(), find_slice_start(at.get_output_index()));
        let mut items = Vec::with_capacity(positions.len());
        self.visit_chunks(positions, |record, chunk, in_chunk| {
            for in_slice in in_chunk.chunk_by(|a, b| get_slice(a) == get_slice(b)) {
                let (first, stored) = (in_slice[0], find_transfer(chunk, in_slice[0])?);
                let (start, outputs) = match find_slice_start(first.get_output_index()) {
                    Some(start) => {
                        (start, &record.read_outputs(first.get_transfer_index(), start)?[..])
                    }
                    None => (0, stored.head.get_outputs()),
                };
                let transfer_id = stored.compute_id(&self.network_id);
                let (slot, vote_time) = (*stored.head.get_slot(), stored.get_vote_time());
                for position in in_slice {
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
            Ok(())
        })?;
        Ok(items)
    }

    /// Returns the vote time, in milliseconds, of the payment at each of `positions`.
    pub fn read_vote_times(&self, positions: &[Position]) -> Result<Vec<u64>> {
        let mut times_ms = Vec::with_capacity(positions.len());
        self.visit_chunks(positions, |_, chunk, in_chunk| {
            for position in in_chunk {
                times_ms.push(find_transfer(chunk, *position)?.vote_time_ms);
            }
            Ok(())
        })?;
        Ok(times_ms)
    }

    /// Calls `visit_chunk` for each group of consecutive `positions` that share a chunk.
    fn visit_chunks(
        &self,
        positions: &[Position],
        mut visit_chunk: impl FnMut(&RecordReader, &Chunk, &[Position]) -> Result<()>,
    ) -> Result<()> {
        for in_record in positions.chunk_by(|a, b| a.get_record_number() == b.get_record_number()) {
            let record = self.open_record(in_record[0].get_record_number())?;
            for in_chunk in in_record.chunk_by(is_same_chunk) {
                visit_chunk(
                    &record,
                    &record.read_chunk(in_chunk[0].get_transfer_index())?,
                    in_chunk,
                )?;
            }
        }
        Ok(())
    }
}

fn is_same_chunk(first: &Position, second: &Position) -> bool {
    let get_key = |at: &Position| (at.get_record_number(), at.get_transfer_index() / CHUNK_LENGTH);
    get_key(first) == get_key(second)
}

fn find_transfer(chunk: &Chunk, position: Position) -> Result<&StoredTransfer> {
    let transfer = chunk.transfers.get(position.get_transfer_index() % CHUNK_LENGTH);
    transfer.ok_or(StoreError::MissingPayment(position))
}

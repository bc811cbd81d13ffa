//! Checks an indexer's history entries against their certificates and against each other.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use quorumpay_indexer::compute_vote_time;
use quorumpay_indexer_client::schema::{Cancellation, Direction, HistoryEntry};
use quorumpay_protocol::{
    Address, BatchId, Certificate, CertificateFile, IndexSet, Network, Output, Slot, Transfer,
    TransferHeader, TransferId, VoteList, verify_votes,
};

/// What one certificate proves.
struct VerifiedCertificate {
    id: TransferId,
    header: TransferHeader,
    /// The index of `outputs[0]` in the transfer.
    first_index: usize,
    outputs: Vec<Output>,
    vote_time: Timestamp,
    batch: VerifiedBatch,
}

/// Valid votes, which the following certificates of the batch omit.
struct VerifiedBatch {
    id: BatchId,
    votes: VoteList,
    /// The leaves that a quorum of `votes` accepts.
    certified: IndexSet,
}

/// The state of one listing, whose entries arrive newest first.
#[derive(Default)]
pub(super) struct HistoryVerifier {
    /// Whether the listing may skip whole transfers.
    pub allows_gaps: bool,
    /// The validators' count of transfers. A later one makes up for no omitted one.
    pub expected_count: u64,
    /// The last one in the listing.
    certificate: Option<VerifiedCertificate>,
    /// The sequence and the output index of the previous debit.
    previous_debit: Option<(u64, usize)>,
    /// The sequence of the newest debit.
    pub highest_sequence: Option<u64>,
    /// The transfers whose debits were all listed.
    transfer_count: u64,
    /// The slot and the output index of each credit.
    credits: HashSet<(Slot, usize)>,
}

impl HistoryVerifier {
    /// Succeeds if a certificate proves every field of `entry`, and that continues the listing.
    pub fn verify_entry(&mut self, network: &Network, entry: &HistoryEntry) -> Result<()> {
        (entry.decode_certificate().and_then(|file| self.update_certificate(network, file)))
            .context("it sent an invalid certificate")?;
        let certificate = self.certificate.as_ref().context("it sent no certificate")?;
        let VerifiedCertificate { id, header, first_index, ref outputs, vote_time, .. } =
            *certificate;
        let HistoryEntry { direction, payment, .. } = entry;
        let index = usize::from(payment.output_index);
        let sender = network.parse_address(&payment.sender)?;
        let recipient = network.parse_address(&payment.recipient)?;
        let output = index.checked_sub(first_index).and_then(|offset| outputs.get(offset));
        ensure!(
            payment.transfer_id.0 == id.0
                && header.slot == Slot { sender, sequence: payment.sequence.into() }
                && payment.indexed_at == vote_time
                && output.is_some_and(|output| output.recipient == recipient
                    && output.amount == payment.amount.0
                    && output.memo.as_bytes() == payment.memo_hex),
            "its entry for output {index} of transfer {id} differs from the certificate"
        );
        match direction {
            Direction::Debit => self.add_debit(&header, index)?,
            Direction::Credit => ensure!(
                self.credits.insert((header.slot, index)),
                "it repeats output {index} of transfer {id}"
            ),
        }
        Ok(())
    }

    /// Succeeds if a certificate proves that `sender` has cancelled that sequence, and that continues the listing.
    pub fn verify_cancellation(
        &mut self,
        network: &Network,
        sender: Address,
        cancellation: &Cancellation,
    ) -> Result<()> {
        (cancellation.decode_certificate().and_then(|file| self.update_certificate(network, file)))
            .context("it sent an invalid certificate")?;
        let slot = Slot { sender, sequence: cancellation.sequence.into() };
        let header = Transfer::new_cancellation(slot).get_header();
        ensure!(
            self.certificate.as_ref().is_some_and(|certificate| certificate.header == header),
            "it sent no certificate for the cancellation of sequence {}",
            slot.sequence
        );
        self.add_debit(&header, 0)
    }

    /// Verifies and keeps `file`, if there is one.
    fn update_certificate(
        &mut self,
        network: &Network,
        file: Option<CertificateFile>,
    ) -> Result<()> {
        let (id, header, first_index, outputs, mut proof) = match file {
            None => return Ok(()),
            Some(CertificateFile::Transfer(Certificate { transfer, proof })) => {
                let id = transfer.compute_id(network.get_id());
                (id, transfer.get_header(), 0, transfer.get_outputs().to_vec(), proof)
            }
            Some(CertificateFile::Payment(single)) => {
                let id = single.compute_id(network)?;
                (id, single.header, single.output_index.into(), vec![single.output], single.proof)
            }
        };
        let batch_id = proof.build_tree(id)?.1.get_batch_id();
        let batch = match self.certificate.take().map(|previous| previous.batch) {
            Some(batch) if batch.id == batch_id && proof.votes.is_empty() => batch,
            _ => {
                let votes = proof.votes;
                let certified =
                    verify_votes(network.get_committee(), &batch_id, proof.leaf_count, &votes)?;
                VerifiedBatch { id: batch_id, votes, certified }
            }
        };
        ensure!(batch.certified.contains(proof.index.into()), "no quorum accepts transfer {id}");
        proof.votes = batch.votes.clone();
        let vote_time = compute_vote_time(&proof);
        self.certificate =
            Some(VerifiedCertificate { id, header, first_index, outputs, vote_time, batch });
        Ok(())
    }

    /// Debits descend by sequence and output index, without a gap.
    fn add_debit(&mut self, header: &TransferHeader, index: usize) -> Result<()> {
        let sequence = header.slot.sequence.0;
        let is_last_output = index + 1 == usize::from(header.output_count.max(1));
        let is_consecutive = match self.previous_debit.replace((sequence, index)) {
            None => is_last_output,
            Some((previous, 0)) if is_last_output && self.allows_gaps => previous > sequence,
            Some(previous) if is_last_output => previous == (sequence + 1, 0),
            Some(previous) => previous == (sequence, index + 1),
        };
        ensure!(
            is_consecutive,
            "it omits or repeats a debit after sequence {sequence}, output {index}"
        );
        self.highest_sequence.get_or_insert(sequence);
        self.transfer_count += u64::from(index == 0 && sequence < self.expected_count);
        Ok(())
    }

    /// Returns the number of the expected transfers that were listed whole.
    pub fn count_transfers(&self) -> u64 {
        self.transfer_count
    }

    pub fn count_credits(&self) -> u64 {
        self.credits.len() as u64
    }
}

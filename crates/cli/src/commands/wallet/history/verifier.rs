//! Checks an indexer's history entries against their certificates and against each other.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use quorumpay_indexer::{
    compute_vote_time,
    http::schema::{Direction, HistoryEntry},
};
use quorumpay_protocol::{CertificateFile, Network, Slot, TransferHeader};

/// Returns whether one certificate covers both entries. A recipient gets one for each output.
pub(super) fn is_same_certificate(first: &HistoryEntry, second: &HistoryEntry) -> bool {
    [first.direction, second.direction] == [Direction::Debit; 2]
        && first.payment.transfer_id.0 == second.payment.transfer_id.0
}

/// The state of one listing, whose entries arrive newest first.
#[derive(Default)]
pub(super) struct HistoryVerifier {
    /// The sequence and the output index of the previous debit.
    previous_debit: Option<(u64, usize)>,
    /// The sequence of the newest debit.
    highest_sequence: u64,
    /// The slot and the output index of each credit.
    credits: HashSet<(Slot, usize)>,
}

impl HistoryVerifier {
    /// Succeeds if `file` proves every field of `entries`, and they continue the listing.
    pub fn verify_entries(
        &mut self,
        network: &Network,
        entries: &[HistoryEntry],
        file: &CertificateFile,
    ) -> Result<()> {
        let id = file.verify(network).context("it sent an invalid certificate")?;
        let (header, proof, first_index, outputs) = match file {
            CertificateFile::Transfer(whole) => {
                (whole.transfer.get_header(), &whole.proof, 0, whole.transfer.get_outputs())
            }
            CertificateFile::Payment(single) => {
                let outputs = std::slice::from_ref(&single.output);
                (single.header, &single.proof, single.output_index.into(), outputs)
            }
        };
        let vote_time = compute_vote_time(proof);
        for HistoryEntry { direction, payment } in entries {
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
        }
        Ok(())
    }

    /// Debits descend by sequence and output index, without a gap.
    fn add_debit(&mut self, header: &TransferHeader, index: usize) -> Result<()> {
        let sequence = header.slot.sequence.0;
        let is_last_output = index + 1 == usize::from(header.output_count);
        let is_consecutive = match self.previous_debit.replace((sequence, index)) {
            None => is_last_output,
            Some(previous) if is_last_output => previous == (sequence + 1, 0),
            Some(previous) => previous == (sequence, index + 1),
        };
        ensure!(
            is_consecutive,
            "it omits or repeats a debit after sequence {sequence}, output {index}"
        );
        self.highest_sequence = self.highest_sequence.max(sequence);
        Ok(())
    }

    /// Returns the number of the account's transfers that were listed whole, from sequence 0 on.
    pub fn count_transfers(&self) -> u64 {
        if self.previous_debit == Some((0, 0)) { self.highest_sequence + 1 } else { 0 }
    }

    pub fn count_credits(&self) -> u64 {
        self.credits.len() as u64
    }
}

//! Checks an indexer's history entries against their certificates and against each other.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::{
    AccountState, Address, CertificateFile, Network, Slot, Transfer, TransferHeader,
};

use super::{VerifiedPayment, certificates::VerifiedCertificate};
use crate::schema::{Cancellation, Direction, HistoryEntry, HistoryPage};

/// The state of one listing, whose entries arrive newest first.
#[derive(Default)]
pub struct HistoryVerifier {
    /// Whether the listing may skip whole transfers before the next debit.
    allows_gaps: bool,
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
    /// Returns the payments of the next `page` of the history of `account`. `allows_gaps` tells whether the
    /// listing may skip whole transfers.
    pub fn verify_page(
        &mut self,
        network: &Network,
        account: Address,
        page: &HistoryPage,
        allows_gaps: bool,
    ) -> Result<Vec<VerifiedPayment>> {
        let (mut payments, mut cancellations) = (Vec::new(), page.cancellations.iter().peekable());
        self.allows_gaps = allows_gaps;
        for index in 0..=page.entries.len() {
            while let Some(next) = cancellations.next_if(|next| next.entry_index <= index) {
                self.verify_cancellation(network, account, next)?;
            }
            if let Some(entry) = page.entries.get(index) {
                payments.push(self.verify_entry(network, account, entry)?);
            }
        }
        ensure!(cancellations.next().is_none(), "its page has a cancellation beyond its end");
        Ok(payments)
    }

    /// Succeeds if a certificate proves every field of `entry`, and that continues the listing.
    fn verify_entry(
        &mut self,
        network: &Network,
        account: Address,
        entry: &HistoryEntry,
    ) -> Result<VerifiedPayment> {
        (entry.decode_certificate().and_then(|file| self.update_certificate(network, file)))
            .context("it sent an invalid certificate")?;
        let certificate = self.certificate.as_ref().context("it sent no certificate")?;
        let payment = certificate.verify_payment(network, entry.direction, &entry.payment)?;
        let (id, header, index) =
            (certificate.id, certificate.header, usize::from(payment.output_index));
        let owner = match entry.direction {
            Direction::Debit => {
                self.add_debit(&header, index)?;
                header.slot.sender
            }
            Direction::Credit => {
                ensure!(
                    self.credits.insert((header.slot, index)),
                    "it repeats output {index} of transfer {id}"
                );
                payment.output.recipient
            }
        };
        ensure!(owner == account, "it lists a payment of {}", network.format_address(&owner));
        Ok(payment)
    }

    /// Succeeds if a certificate proves that `sender` has cancelled that sequence, and that continues the listing.
    fn verify_cancellation(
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
        if let Some(file) = file {
            self.certificate =
                Some(VerifiedCertificate::verify(network, file, self.certificate.take())?);
        }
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

    /// Fails if an indexer's counts are below those of the validators, which are `expected`.
    pub fn check_counts(
        expected: &AccountState,
        transfer_count: u64,
        credit_count: u64,
    ) -> Result<()> {
        ensure!(
            transfer_count >= expected.next_sequence.0 && credit_count >= expected.credit_count,
            "its history is incomplete: it has {transfer_count} of the {} transfers and \
             {credit_count} of the {} credits that the validators count for the account",
            expected.next_sequence,
            expected.credit_count
        );
        Ok(())
    }
}

//! Checks an indexer's payments against a sequence of certificates, which omit repeated votes.

use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use quorumpay_protocol::{
    BatchId, CertificateFile, IndexSet, Network, Output, PaymentCertificate, Slot, TransferHeader,
    TransferId, Vote, verify_votes,
};

use super::VerifiedPayment;
use crate::{
    schema::{Direction, Payment},
    vote_time::compute_vote_time,
};

/// What one certificate proves.
pub(super) struct VerifiedCertificate {
    pub id: TransferId,
    pub header: TransferHeader,
    /// With its votes.
    file: CertificateFile,
    /// One for each output, if `file` is a whole transfer with several.
    payments: OnceLock<Vec<PaymentCertificate>>,
    vote_time: Timestamp,
    batch_id: BatchId,
    /// The leaves of the batch that a quorum of the votes accepts.
    certified: IndexSet,
}

impl VerifiedCertificate {
    /// A `file` without votes has those of `previous`.
    pub fn verify(
        network: &Network,
        mut file: CertificateFile,
        previous: Option<Self>,
    ) -> Result<Self> {
        let (id, header) = match &file {
            CertificateFile::Transfer(whole) => {
                (whole.transfer.compute_id(network.get_id()), whole.transfer.get_header())
            }
            CertificateFile::Payment(single) => (single.compute_id(network)?, single.header),
        };
        let (proof, committee) = (file.get_proof_mut(), network.get_committee());
        let batch_id = proof.build_tree(id)?.1.get_batch_id();
        let certified = match previous {
            Some(previous) if previous.batch_id == batch_id && proof.votes.is_empty() => {
                proof.votes = previous.file.get_proof().votes.clone();
                previous.certified
            }
            _ => {
                committee.add_key_changes(proof.key_changes.iter().cloned())?;
                let result = verify_votes(committee, &batch_id, proof.leaf_count, &proof.votes);
                let is_unknown =
                    |vote: &Vote| committee.get_public_key(vote.get_key_id()).is_none();
                match proof.votes.iter().any(is_unknown) {
                    true => result.context(
                        "unless a validator's key has changed: no reachable server has supplied \
                         the key of a vote",
                    )?,
                    false => result?,
                }
            }
        };
        ensure!(certified.contains(proof.index.into()), "no quorum accepts transfer {id}");
        let vote_time = compute_vote_time(proof);
        Ok(Self { id, header, file, payments: OnceLock::new(), vote_time, batch_id, certified })
    }

    /// Succeeds if the certificate proves every field of `payment`.
    pub fn verify_payment(
        &self,
        network: &Network,
        direction: Direction,
        payment: &Payment,
    ) -> Result<VerifiedPayment> {
        let (transfer_id, output_index) = (self.id, payment.output_index);
        let sender = network.parse_address(&payment.sender)?;
        let slot = Slot { sender, sequence: payment.sequence.into() };
        let recipient = network.parse_address(&payment.recipient)?;
        let output = self.find_output(output_index).filter(|output| {
            payment.transfer_id.0 == transfer_id.0
                && self.header.slot == slot
                && payment.indexed_at == self.vote_time
                && output.recipient == recipient
                && output.amount == payment.amount.0
                && output.memo.as_bytes() == payment.memo_hex
        });
        let output = output.cloned().with_context(|| {
            format!("its entry for output {output_index} of transfer {transfer_id} differs from the certificate")
        })?;
        let certificate = (direction == Direction::Credit)
            .then(|| self.extract_output(output_index).with_key_changes(network.get_committee()));
        let date = self.vote_time;
        Ok(VerifiedPayment {
            direction,
            transfer_id,
            output_index,
            slot,
            output,
            date,
            certificate,
        })
    }

    /// Returns a certificate of the existing output `index` alone. A refund takes a file's first output,
    /// and the indexer chooses between the two forms.
    fn extract_output(&self, index: u16) -> CertificateFile {
        match &self.file {
            CertificateFile::Transfer(whole) if whole.transfer.get_outputs().len() > 1 => {
                let payments = self.payments.get_or_init(|| whole.iter_payments().collect());
                CertificateFile::Payment(payments[usize::from(index)].clone())
            }
            file => file.clone(),
        }
    }

    fn find_output(&self, index: u16) -> Option<&Output> {
        match &self.file {
            CertificateFile::Transfer(whole) => {
                whole.transfer.get_outputs().get(usize::from(index))
            }
            CertificateFile::Payment(single) => {
                (single.output_index == index).then_some(&single.output)
            }
        }
    }
}

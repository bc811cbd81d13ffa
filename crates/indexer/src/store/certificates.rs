//! The certificates of a history page.

use quorumpay_protocol::{CertificateFile, VoteList};

use super::{HistoryStore, Position, Result, queries::HistoryEntry};

/// A page ends once its certificates have this size. With one more certificate of at most 450 KB, in
/// base64, and with its entries, it stays below the 2 MiB that a client accepts.
const MAX_CERTIFICATE_BYTES: usize = 512 << 10;

impl HistoryStore {
    /// Returns a certificate file for each of a prefix of `entries`, or `None` where the previous file
    /// covers the entry. A file of the same record as the previous one has no votes.
    ///
    /// `admit_transfer` gets each transfer's output count before that is read, and may end the prefix.
    pub(super) fn encode_certificates(
        &self,
        entries: &[HistoryEntry],
        mut admit_transfer: impl FnMut(usize) -> bool,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let (mut files, mut byte_count) = (Vec::new(), 0);
        let (mut previous_proof, mut previous_record) = (None, None);
        let get_transfer = |(position, _): &HistoryEntry| -> Position { position.with_output(0) };
        for group in entries.chunk_by(|a, b| get_transfer(a) == get_transfer(b)) {
            let position = get_transfer(&group[0]);
            let proof = self.log.read_chunk_proof(position, previous_proof.take())?;
            if byte_count >= MAX_CERTIFICATE_BYTES
                || !admit_transfer(proof.count_outputs(position)?)
            {
                break;
            }
            let mut certificate = self.log.build_certificate(position, &proof)?;
            previous_proof = Some(proof);
            let record = position.get_record_number();
            if previous_record.replace(record) == Some(record) {
                certificate.proof.votes = VoteList::default();
            }
            // Only the sender, which has a debit, may see the whole transfer.
            if group.iter().any(|(_, sequence)| sequence.is_some()) {
                let file = CertificateFile::Transfer(certificate).encode();
                byte_count += file.len();
                files.push(Some(file));
                files.extend(group[1..].iter().map(|_| None));
                continue;
            }
            let mut votes = std::mem::take(&mut certificate.proof.votes);
            let indexes = group.iter().map(|(position, _)| position.get_output_index());
            for mut payment in certificate.extract_payments(indexes) {
                if byte_count >= MAX_CERTIFICATE_BYTES {
                    return Ok(files);
                }
                payment.proof.votes = std::mem::take(&mut votes);
                let file = CertificateFile::Payment(payment).encode();
                byte_count += file.len();
                files.push(Some(file));
            }
        }
        Ok(files)
    }
}

//! Checks certificates, and everything else in a gateway's reply that can be checked. Every terminal
//! outcome can.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use lru::LruCache;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{
    Certificate, EquivocationProof, Hash, HashedRecord, Network, Record, Signed, SignedTransfer,
    Slot, Statement,
    expiry::Revocation,
    get_certified_indexes,
    message::{ReadReply, ReadRequest},
    verify_votes,
};

use crate::{
    CertifiedTransfer, ExpiryOutcome, Failure, Operation, Outcome, Refusal, Reply, SlotReport,
    ValidatorSet,
};

/// Remembered batch certificates: a minute of two gateways' batches, in 3 MB.
const MAX_VERIFIED_CERTIFICATES: NonZeroUsize = NonZeroUsize::new(1 << 15).unwrap();

/// Verifies the votes of each batch once.
pub struct Verifier {
    network: Arc<Network>,
    /// Hashes of batch ids with their valid votes, so that a resubmission needs no signature check.
    verified_certificates: LruCache<Hash, ()>,
    memoized_count: u64,
}

impl Verifier {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            network,
            verified_certificates: LruCache::sparse(MAX_VERIFIED_CERTIFICATES),
            memoized_count: 0,
        }
    }

    /// Returns how many certificates have needed no signature check.
    pub fn get_memoized_count(&self) -> u64 {
        self.memoized_count
    }

    /// Returns the transfer if `certificate` proves that it is final.
    pub fn verify_certificate(&mut self, certificate: &Certificate) -> Option<CertifiedTransfer> {
        let record = self.verify_record(certificate.to_record().ok()?)?;
        Some(CertifiedTransfer::new(Arc::new(record), 0))
    }

    /// Returns the record if all of its transfers are certified.
    pub fn verify_record(&mut self, record: Record) -> Option<HashedRecord> {
        let hashed = record.compute_hashes(self.network.get_id()).ok()?;
        let (committee, batch_id) = (self.network.get_committee(), hashed.tree.get_batch_id());
        let Record { leaf_count, indexes, votes, .. } = &hashed.record;
        let hash = sha256(&[&batch_id.0, votes.get_digest()]);
        let certified = if self.verified_certificates.get(&hash).is_some() {
            self.memoized_count += 1;
            get_certified_indexes(committee, *leaf_count, votes)
        } else {
            let certified = verify_votes(committee, &batch_id, *leaf_count, votes).ok()?;
            self.verified_certificates.put(hash, ());
            certified
        };
        let is_certified = indexes.iter().all(|index| certified.contains(index));
        is_certified.then_some(hashed)
    }

    /// Returns `None` if no honest gateway gives `reply` to `operation`.
    pub fn verify_reply(
        &self,
        operation: &Operation,
        reply: Reply<Box<Certificate>>,
    ) -> Option<Reply> {
        let (network, quorum) = (&*self.network, self.network.get_committee().get_quorum());
        let verify = |certificate: Box<_>| CertifiedTransfer::verify(network, &certificate);
        let mut reply = reply.try_map_certificate(verify).ok()?;
        let is_valid = match (operation, &mut reply) {
            (Operation::Submit { transfer, .. }, Reply::Outcome(outcome)) => {
                self.verify_outcome(transfer, outcome)
            }
            (Operation::Submit { notify_spendable, .. }, Reply::Spendable | Reply::Failed(_)) => {
                *notify_spendable
            }
            (Operation::Read { min_sequence, .. }, Reply::Account(state)) => {
                state.next_sequence >= *min_sequence
            }
            (_, Reply::SignedAccounts(replies)) => {
                remove_forged_reads(network, &operation.to_read_request()?, replies);
                replies.len() >= quorum
            }
            (Operation::Preflight(signed), Reply::Preflight(proof)) => {
                proof.verify(network.get_committee(), &signed.preflight).is_some()
            }
            (Operation::ProposeInBatch(signed), Reply::Preflight(proof)) => {
                let preflight = signed.proposal.to_preflight(network.get_id());
                proof.verify(network.get_committee(), &preflight).is_some()
            }
            (Operation::Propose { signed, .. }, Reply::Acceptors(report)) => {
                report.verify(network, &signed.proposal, quorum)
            }
            (Operation::Propose { .. }, Reply::Outcome(Outcome::Refused(Refusal::Frozen))) => true,
            (Operation::QuerySlot { slot, nonce, .. }, Reply::Slot(_) | Reply::RevokedSlot(_)) => {
                let report = self.verify_slot_report(*slot, *nonce, reply.into_slot_report()?)?;
                return Some(Reply::from_slot_report(report));
            }
            (Operation::SubmitExpiry(request), Reply::Expiry(outcome)) => match outcome {
                ExpiryOutcome::Revoked(proof) => {
                    !request.closes_slot() && request.is_certified_by(network, proof)
                }
                ExpiryOutcome::Closed(certified) => {
                    certified.get_transfer().get_slot() == request.get_slot()
                }
                ExpiryOutcome::Refused | ExpiryOutcome::Frozen => true,
            },
            (
                Operation::SubmitCertificate(_)
                | Operation::SubmitPayment(_)
                | Operation::SubmitFile(_),
                Reply::Acknowledged,
            ) => true,
            (operation, Reply::Failed(Failure::InvalidCertificate)) => match operation {
                Operation::SubmitCertificate(certificate) => certificate.verify(network).is_err(),
                Operation::SubmitPayment(payment) => payment.verify(network).is_err(),
                Operation::SubmitFile(file) => file.verify(network).is_err(),
                _ => false,
            },
            (_, reply) => matches!(reply, Reply::Failed(_)),
        };
        is_valid.then_some(reply)
    }

    fn verify_slot_report(
        &self,
        slot: Slot,
        nonce: [u8; 16],
        report: SlotReport,
    ) -> Option<SlotReport> {
        let (network, SlotReport { mut states, transfers, revocation, .. }) =
            (&*self.network, report);
        remove_forged_statements(network, &(nonce, slot), &mut states);
        let is_genuine = |signed: &SignedTransfer| {
            *signed.transfer.get_slot() == slot && signed.verify(network.get_id()).is_some()
        };
        let is_valid = states.len() >= network.get_committee().get_quorum()
            && revocation
                .is_none_or(|signature| Revocation { slot, signature }.verify(network.get_id()))
            && match &transfers[..] {
                [] => true,
                [only] => is_genuine(only),
                [a, b] => a.transfer != b.transfer && is_genuine(a) && is_genuine(b),
                _ => false,
            };
        is_valid.then(|| SlotReport { revocation, ..SlotReport::new(states, transfers) })
    }

    /// Returns whether `operation` has a slot proof that is invalid at the Unix time `now`.
    pub fn has_invalid_proof(&self, now: Duration, operation: &Operation) -> bool {
        let Operation::QuerySlot { slot, proof, .. } = operation else { return false };
        proof.verify(self.network.get_id(), slot, now).is_err()
    }

    fn verify_outcome(
        &self,
        signed: &SignedTransfer,
        outcome: &Outcome<CertifiedTransfer>,
    ) -> bool {
        let network_id = self.network.get_id();
        match outcome {
            // A final transfer arrives in a record.
            Outcome::Final(_) => false,
            Outcome::Superseded(certified) => {
                let other = certified.get_transfer();
                other.get_slot() == signed.transfer.get_slot() && *other != signed.transfer
            }
            Outcome::Invalid => signed.verify(network_id).is_none(),
            Outcome::Refused(Refusal::SmallOrderRecipient) => {
                signed.transfer.has_invalid_recipient()
            }
            Outcome::Refused(Refusal::Equivocation(other)) => {
                EquivocationProof([signed.clone(), (**other).clone()]).verify(network_id)
            }
            Outcome::Refused(
                Refusal::InsufficientFunds | Refusal::OpeningFee(_) | Refusal::Frozen,
            )
            | Outcome::Pending(_)
            | Outcome::Overloaded => true,
        }
    }
}

/// Keeps the validly signed replies of distinct validators that have one account per address of `request`.
pub fn remove_forged_reads(
    network: &Network,
    request: &ReadRequest,
    replies: &mut Vec<Signed<ReadReply>>,
) {
    replies.retain(|reply| reply.body.accounts.len() == request.addresses.len());
    remove_forged_statements(network, &request.compute_hash(), replies);
}

/// Keeps the validly signed statements of distinct validators.
pub fn remove_forged_statements<T: Statement>(
    network: &Network,
    context: &T::Context,
    statements: &mut Vec<Signed<T>>,
) {
    let committee = network.get_committee();
    let (mut signers, mut signatures) = (ValidatorSet::default(), Vec::new());
    statements.retain(|statement| {
        let is_first = !signers.contains(statement.signer);
        signers.insert(statement.signer);
        let signature = statement.prepare_signature(committee, context).filter(|_| is_first);
        signatures.extend(signature);
        signature.is_some()
    });
    for index in committee.get_prepared_keys().find_invalid(&signatures).into_iter().rev() {
        statements.remove(index);
    }
}

//! Verifies the pages of other validators' reports.

use std::{mem, sync::Arc};

use quorumpay_ledger::HashedBatch;
use quorumpay_protocol::{
    Announcement, Batch, IncarnationVector, Network, SenderSignatures, Signed, ValidatorIndex,
    recovery::{Challenge, ReportPage},
};

/// The result of a job for the page with the number `serial`, which is `None` if it is invalid.
pub(crate) struct PageResult {
    pub serial: usize,
    pub page: Option<VerifiedPage>,
}

/// A page whose own signature and announcements are valid.
pub(crate) struct VerifiedPage {
    pub challenge: Challenge,
    pub reporter: ValidatorIndex,
    /// Its locks have moved to the next two fields, or were known already.
    pub page: ReportPage,
    /// Hashed, but unverified.
    pub locks: Arc<HashedBatch>,
    pub verified_locks: Option<Arc<HashedBatch>>,
}

pub(crate) fn verify_locks(locks: &HashedBatch) -> bool {
    SenderSignatures::from_iter(locks.batch.transfers.iter().zip(&locks.ids)).verify_all()
}

pub(crate) fn build_view(announcements: &[Announcement]) -> IncarnationVector {
    announcements.iter().map(|announcement| (announcement.signer, announcement.body)).collect()
}

pub(crate) fn verify_page(
    network: &Network,
    challenge: Challenge,
    signed: Signed<ReportPage>,
) -> Option<VerifiedPage> {
    let committee = network.get_committee();
    let announcements =
        signed.body.announcements.iter().map(|a| a.prepare_signature(committee, &()));
    let signatures = announcements.chain([signed.prepare_signature(committee, &challenge)]);
    if !committee.get_prepared_keys().verify_batch(&signatures.collect::<Option<Vec<_>>>()?) {
        return None;
    }
    let Signed { signer: reporter, body: mut page, .. } = signed;
    let locks = HashedBatch::new(
        Arc::new(Batch { transfers: mem::take(&mut page.locks) }),
        network.get_id(),
    );
    Some(VerifiedPage { challenge, reporter, page, locks, verified_locks: None })
}

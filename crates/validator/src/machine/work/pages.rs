//! Verifies the pages of other validators' reports.

use std::{mem, sync::Arc};

use quorumpay_ledger::HashedBatch;
use quorumpay_protocol::{
    Announcement, Batch, IncarnationVector, Network, Signed, ValidatorIndex,
    recovery::{Challenge, ReportPage},
};

/// A page whose own signature and announcements are valid. Its locks are hashed, but unverified.
pub(crate) struct VerifiedPage {
    pub challenge: Challenge,
    pub reporter: ValidatorIndex,
    /// Its locks have moved to `locks`.
    pub page: ReportPage,
    pub locks: Arc<HashedBatch>,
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
    Some(VerifiedPage { challenge, reporter, page, locks })
}

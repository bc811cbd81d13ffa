//! False attestations and reports, for a validator that starts or recovers.

use std::mem;

use quorumpay_protocol::{
    Announcement, ArchivePosition, BatchId, ChainHash, Incarnation, LogPosition, VoteBody,
    limits::MAX_ARCHIVE_LENGTH,
    message::Response,
    recovery::{ArchiveCursor, Attestation, Phase, ReportEntry},
};
use rand::Rng;

use super::{
    mutator::{Context, Mutation, SigningContext},
    reads::redirect_transfer,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttestationMutation {
    /// Withholds the evidence of a rollback.
    OmitEvidence,
    /// Shows a vote and an announcement that the subject never signed.
    ForgeEvidence,
}

impl Mutation for AttestationMutation {
    fn apply_to(
        &self,
        response: &mut Response,
        Context { mutator, signing, random }: &mut Context,
    ) {
        let Response::Attestation(attestation) = response else { return };
        let SigningContext::Challenge(challenge) = signing else { return };
        // Evidence about the mutator's own validator would have valid signatures.
        let is_forged = *self == Self::ForgeEvidence && challenge.subject != mutator.index;
        let body = VoteBody { log_position: LogPosition(u64::MAX), ..VoteBody::default() };
        let (subject, batch_id) = (challenge.subject, BatchId(random.random()));
        attestation.body = Attestation {
            phase: Phase::Active,
            latest_vote: is_forged
                .then(|| (batch_id, mutator.sign_statement_as(subject, &batch_id, body))),
            latest_announcement: is_forged
                .then(|| mutator.sign_statement_as(subject, &(), Incarnation(u32::MAX.into()))),
        };
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReportMutation {
    /// Ends the report at once, without a lock or a record.
    OmitEverything,
    /// Never ends the report, and claims the longest possible archive.
    NeverEnd,
    /// Changes a recipient of each lock and the archive's chain hash, and forges cancellations.
    Corrupt,
    /// Replaces the start of the next page, the archive's length and the announcements.
    Replace { next: Option<u32>, record_count: u64, announcements: Vec<Announcement> },
}

impl Mutation for ReportMutation {
    fn apply_to(&self, response: &mut Response, Context { random, .. }: &mut Context) {
        if let (Self::Corrupt, Response::ReportEntries(page)) = (self, &mut *response) {
            for entry in &mut page.body.entries {
                if let ReportEntry::Expiry(_, expiry) = entry {
                    // The owner has signed each of these for another request.
                    mem::swap(&mut expiry.revocation, &mut expiry.cancellation);
                } else if let ReportEntry::Proposal(signed) = entry {
                    signed.proposal.ballot.round = u64::MAX;
                }
            }
        }
        let Response::Report(signed) = response else { return };
        let page = &mut signed.body;
        match self {
            Self::OmitEverything => {
                page.next = None;
                page.locks.clear();
                page.archive = ArchiveCursor::default();
                (page.suffix_start, page.checkpoint) = Default::default();
            }
            Self::NeverEnd => {
                page.next = page.start.checked_add(1);
                page.archive.position = ArchivePosition(MAX_ARCHIVE_LENGTH);
            }
            Self::Corrupt => {
                for lock in &mut page.locks {
                    lock.transfer = redirect_transfer(&lock.transfer, random);
                }
                page.archive.chain = ChainHash(random.random());
            }
            Self::Replace { next, record_count, announcements } => {
                page.next = *next;
                page.archive.position = ArchivePosition(*record_count);
                page.announcements.clone_from(announcements);
            }
        }
    }
}

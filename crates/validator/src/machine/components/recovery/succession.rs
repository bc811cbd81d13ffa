//! The start-up check of a new key on the intact log of an earlier key of its seat.
//!
//! Its incarnation exceeds all those of earlier keys, so nothing would fence it if one of those had voted on
//! another log. It therefore needs q - 1 attestations that show no later signature of the seat than its log, from
//! validators that store its key change. A recovery of an earlier key has an honest reporter among them. If that
//! has reported first, its attestation shows the announcement. Otherwise its report has the key change, which
//! ends that recovery. The model's `key_changes.rs` is the specification.
//!
//! Without that log, the watermark has the incarnation to compare. The check then precedes the recovery, whose
//! announcements would hide a later one, and gives the watermark the first range of the new key.

use quorumpay_protocol::{
    Incarnation, Signed,
    message::{Rejection, Response},
    recovery::{Challenge, KeyAttestation, Phase},
};

use super::{Recovery, Stage};
use crate::machine::{
    admission::AdmissionPermit, components::archive_server::ArchiveServer, context::Context,
    work::pages::build_view,
};

impl Recovery {
    pub fn send_key_attestation(
        &self,
        context: &Context,
        server: &mut ArchiveServer,
        permit: AdmissionPermit,
        challenge: Challenge,
    ) {
        let (incarnations, signer) = (context.ledger.get_incarnations(), context.signer.clone());
        let attestation = KeyAttestation {
            phase: self.get_phase(&context.ledger),
            key_version: signer.network.get_committee().get_key_version(challenge.subject),
            latest_vote: incarnations.get_latest_vote(challenge.subject).cloned(),
            announcements: incarnations.get_announcements(),
        };
        let store_status = self.archives.store_status.clone();
        server.queue_query_after_commit(context, permit, move |_| {
            // A restart could otherwise forget the key change without a recovery.
            Ok(match store_status.can_sign_reports() {
                true => {
                    Response::KeyAttestation(signer.sign_statement(&challenge, attestation).into())
                }
                false => Response::Rejected(Rejection::NotActive),
            })
        });
    }

    pub(super) fn handle_key_attestation(
        &mut self,
        context: &mut Context,
        signed: Signed<KeyAttestation>,
    ) {
        let network = context.signer.network.clone();
        let (committee, attester) = (network.get_committee(), signed.signer);
        let Stage::Succeeding { challenge, .. } = &self.stage else { return };
        if attester == challenge.subject
            || !signed.verify(committee, challenge)
            || !matches!(self.get_phase(&context.ledger), Phase::Checking | Phase::Recovering)
        {
            return;
        }
        let KeyAttestation { phase, key_version, latest_vote, announcements } = signed.body;
        let is_recovering = context.ledger.get_incarnations().is_recovering();
        self.check_attested_vote(context, latest_vote.filter(|_| !is_recovering));
        let view = build_view(&announcements);
        for announcement in announcements {
            if !context.ledger.get_incarnations().is_new(&announcement) {
                continue;
            } else if !announcement.verify(committee, &()) {
                return;
            }
            self.adopt_announcement(context, announcement);
        }
        let Stage::Succeeding { attesters, .. } = &mut self.stage else { return };
        if key_version == self.own_key.version && matches!(phase, Phase::Active | Phase::Checking) {
            attesters.add_reporter(attester, &view);
        }
        if attesters.count_compatible(context) >= committee.get_quorum() - 1 {
            // Every recovery of this key announces a higher count, and so fences this log.
            self.range.recorded =
                self.range.recorded.max(Some(Incarnation::new(self.own_key.version, 0)));
            match is_recovering {
                true => self.start_attempt(context),
                false => self.become_active(context),
            }
        }
    }
}

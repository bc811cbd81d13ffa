//! False cuts and checkpoint signatures.

use quorumpay_protocol::{
    ArchivePosition, Incarnation, limits::MAX_ARCHIVE_LENGTH, message::Response,
};
use rand::Rng;

use super::mutator::{Context, Mutation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointMutation {
    /// Shows no cut, signature or certificate.
    Withhold,
    /// Lowers the cut's end and its transfer count, differently in each response.
    ShortenCut,
    /// Claims the longest possible archive, for a cut with the real transfer count.
    ExtendArchive,
    /// Claims more transfers than exist, in the cut and in the certificate.
    InflateCounts,
    /// Signs a view that supersedes every signer, without the announcements.
    InventView,
    /// Announces an incarnation that supersedes its own signature.
    SupersedeSignature,
}

impl CheckpointMutation {
    pub const ALL: [Self; 6] = [
        Self::Withhold,
        Self::ShortenCut,
        Self::ExtendArchive,
        Self::InflateCounts,
        Self::InventView,
        Self::SupersedeSignature,
    ];
}

impl Mutation for CheckpointMutation {
    fn apply_to(&self, response: &mut Response, Context { mutator, random, .. }: &mut Context) {
        let Response::CheckpointProgress(progress) = response else { return };
        match (self, &mut progress.cut, &mut progress.vote) {
            (Self::Withhold, ..) => **progress = Default::default(),
            (Self::ShortenCut, Some(cut), _) => {
                cut.archive_end = cut.archive_end.saturating_sub(random.random_range(0..3));
                cut.transfer_count = cut.transfer_count.saturating_sub(random.random_range(1..3));
            }
            (Self::ExtendArchive, Some(cut), _) => {
                cut.archive_end = ArchivePosition(MAX_ARCHIVE_LENGTH)
            }
            (Self::InflateCounts, cut, _) => {
                let certified = progress
                    .certificate
                    .iter_mut()
                    .map(|shown| &mut shown.checkpoint.transfer_count);
                certified
                    .chain(cut.as_mut().map(|cut| &mut cut.transfer_count))
                    .for_each(|count| *count = u64::MAX);
            }
            (Self::InventView, _, Some(vote)) => {
                let validators = mutator.network.get_committee().iter_indexes();
                vote.signature.body.0 = validators.map(|index| (index, Incarnation(99))).collect();
                vote.signature =
                    mutator.sign_statement(&vote.checkpoint, vote.signature.body.clone());
            }
            (Self::SupersedeSignature, _, Some(vote)) => {
                vote.announcements.push(mutator.sign_statement(&(), Incarnation(99)))
            }
            _ => {}
        }
    }
}

//! What a validator durably knows about each validator's incarnation and latest vote.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Announcement, BatchId, Incarnation, IncarnationVector, ValidatorIndex, Vote,
};

use super::change_log::ChangeLog;
use crate::format::LogEntry;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct IncarnationTable {
    announcements: BTreeMap<ValidatorIndex, Announcement>,
    /// Each signer's latest vote in an applied certificate, with which it can detect a rollback.
    latest_votes: BTreeMap<ValidatorIndex, (BatchId, Vote)>,
    /// Durable, so that a restart in the middle of a recovery does not look clean.
    is_recovering: bool,
}

impl IncarnationTable {
    pub fn get_view(&self) -> IncarnationVector {
        self.announcements.values().map(|announced| (announced.signer, announced.body)).collect()
    }

    /// Returns the signature for each entry of the view.
    pub fn get_announcements(&self) -> Vec<Announcement> {
        self.announcements.values().cloned().collect()
    }

    pub fn get_announcement(&self, validator: ValidatorIndex) -> Option<&Announcement> {
        self.announcements.get(&validator)
    }

    pub fn get_incarnation(&self, validator: ValidatorIndex) -> Incarnation {
        self.get_announcement(validator).map(|announced| announced.body).unwrap_or_default()
    }

    /// Returns whether `announcement` would raise the view.
    pub fn is_new(&self, announcement: &Announcement) -> bool {
        announcement.body > self.get_incarnation(announcement.signer)
    }

    pub fn get_latest_vote(&self, validator: ValidatorIndex) -> Option<&(BatchId, Vote)> {
        self.latest_votes.get(&validator)
    }

    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    pub(crate) fn record_votes(&mut self, batch_id: &BatchId, votes: &[Vote]) {
        for vote in votes {
            let latest = self.get_latest_vote(vote.signer);
            if latest.is_none_or(|(_, latest)| latest.get_progress() < vote.get_progress()) {
                self.latest_votes.insert(vote.signer, (*batch_id, vote.clone()));
            }
        }
    }

    /// Stores and logs a verified `announcement`, if it raises its signer's incarnation.
    pub(crate) fn record_announcement(&mut self, log: &mut ChangeLog, announcement: Announcement) {
        if self.is_new(&announcement) {
            log.append_entry(&LogEntry::Announcement(announcement.clone()));
            self.announcements.insert(announcement.signer, announcement);
        }
    }

    pub(crate) fn set_recovering(&mut self, log: &mut ChangeLog, is_recovering: bool) {
        log.append_entry(&LogEntry::Recovering(is_recovering));
        self.is_recovering = is_recovering;
    }
}

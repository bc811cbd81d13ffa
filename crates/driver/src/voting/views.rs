//! The highest announced incarnation of each validator.
//!
//! A vote enters a tally only if every entry of its view is announced, and counts only if its own
//! incarnation is the highest announced. All counted votes are therefore compatible, and a Byzantine validator
//! cannot exclude an honest vote with an invented view.

use std::collections::BTreeMap;

use quorumpay_protocol::{
    Announcement, Committee, Incarnation, IncarnationVector, ValidatorIndex, Vote,
    message::VoteReply,
};

#[derive(Default)]
pub struct Announcements(BTreeMap<ValidatorIndex, Announcement>);

impl Announcements {
    /// Adopts the announcements that the vote's view depends on. Returns false if one is missing or
    /// forged.
    pub fn adopt_view(&mut self, committee: &Committee, reply: &VoteReply) -> bool {
        self.adopt_entries(committee, &reply.vote.body.view, &reply.announcements)
    }

    /// [`Self::adopt_view`] for any statement with a `view`.
    pub fn adopt_entries(
        &mut self,
        committee: &Committee,
        view: &IncarnationVector,
        announcements: &[Announcement],
    ) -> bool {
        view.iter().all(|(validator, incarnation)| {
            if incarnation <= self.get_incarnation(validator) {
                return true;
            }
            let announcement = (announcements.iter())
                .find(|entry| entry.signer == validator && entry.body >= incarnation)
                .filter(|entry| entry.verify(committee, &()));
            if let Some(announcement) = announcement {
                self.0.insert(validator, announcement.clone());
            }
            announcement.is_some()
        })
    }

    /// Returns the announcement that supersedes `vote`, if there is one.
    pub fn find_superseding(&self, vote: &Vote) -> Option<&Announcement> {
        self.0.get(&vote.signer).filter(|entry| entry.body > vote.get_incarnation())
    }

    pub fn get_incarnation(&self, validator: ValidatorIndex) -> Incarnation {
        self.0.get(&validator).map_or(Incarnation(0), |announcement| announcement.body)
    }
}

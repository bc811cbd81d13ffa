//! The checks that a slot has one certificate, and one accepting vote of each honest validator.

use foldhash::{HashMap, HashSet};
use quorumpay_protocol::{Incarnation, Slot, TransferId, ValidatorIndex, Vote};

use super::{Check, Entry, Event, Verdict};

/// What was accepted and certified for each slot.
pub struct SlotTable {
    byzantine: HashSet<ValidatorIndex>,
    certified: HashMap<Slot, TransferId>,
    /// Kept only for the slots that were attacked: the rest would take 27 entries per transfer.
    accepted: HashMap<Slot, HashMap<(ValidatorIndex, Incarnation), TransferId>>,
}

impl SlotTable {
    pub fn new(entries: &[Entry], attacked: impl Iterator<Item = Slot>) -> Self {
        let byzantine = entries.iter().flat_map(|entry| match &entry.event {
            Event::Byzantine(validators) => &validators[..],
            _ => &[],
        });
        let accepted = attacked.map(|slot| (slot, HashMap::default())).collect();
        Self { byzantine: byzantine.copied().collect(), certified: HashMap::default(), accepted }
    }

    pub fn add_certificate(&mut self, slot: Slot, id: TransferId, verdict: &mut Verdict) {
        let first = *self.certified.entry(slot).or_insert(id);
        let describe = || format!("{slot:?} is certified for both {first} and {id}");
        verdict.record_check(Check::OneCertificatePerSlot, first == id, describe);
    }

    pub fn add_acceptances<'a>(
        &mut self,
        slot: Slot,
        id: TransferId,
        votes: impl Iterator<Item = &'a Vote>,
        verdict: &mut Verdict,
    ) {
        let Some(accepted) = self.accepted.get_mut(&slot) else { return };
        for vote in votes.filter(|vote| !self.byzantine.contains(&vote.signer)) {
            let first = *accepted.entry((vote.signer, vote.get_incarnation())).or_insert(id);
            let describe =
                || format!("validator {} accepted {first} and {id} for {slot:?}", vote.signer);
            verdict.record_check(Check::OneVotePerSlot, first == id, describe);
        }
    }
}

//! False history, for relays and recovering validators.

use quorumpay_protocol::{
    Address, Ballot, BatchId, ChainHash, EncodedRecord, Incarnation, Record, RecordId, Slot,
    compact::{AccountIndex, CompactRecord},
    limits::MAX_ARCHIVE_LENGTH,
    limits::MAX_LIST_LENGTH,
    message::{RecordIds, Response},
    recovery::{ArchiveCursor, Attestation, Challenge, Phase, ReportPage},
};
use rand::seq::IndexedRandom;

use super::{
    liar::{Delivery, Liar, Subject},
    reads::redirect_transfer,
};

/// A response that cannot be made longer floods by being sent this many times.
const FLOOD_COPY_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tactic {
    /// Never answers.
    Stall,
    /// Leaves out what it holds.
    Omit,
    /// Answers with much that is useless, and claims to have more.
    Flood,
    /// Alters what it holds.
    Forge,
    /// Answers truly, so that the client goes on asking.
    Comply,
}

impl Liar {
    pub(super) fn falsify_history(&self, subject: &Subject, response: &mut Response) -> Delivery {
        let tactics = [Tactic::Stall, Tactic::Omit, Tactic::Flood, Tactic::Forge, Tactic::Comply];
        let tactic = *tactics.choose(&mut rand::rng()).expect("the list is not empty");
        match (subject, response) {
            (_, Response::RecordIds(list)) => falsify_ids(tactic, list),
            (_, Response::Records(records)) => self.falsify_records(tactic, records),
            (_, Response::CompactRecords(records)) => falsify_compact_records(tactic, records),
            (_, Response::Locks { slots, cursor, .. }) => falsify_locks(tactic, slots, cursor),
            (Subject::Challenge(challenge), Response::Attestation(signed)) => {
                **signed =
                    self.sign_statement(challenge, self.invent_attestation(tactic, challenge));
            }
            (Subject::Challenge(challenge), Response::Report(signed)) => {
                falsify_report(tactic, &mut signed.body);
                *signed = self.sign_statement(challenge, signed.body.clone());
            }
            _ => return Delivery::ONCE,
        }
        match tactic {
            Tactic::Stall => Delivery::NEVER,
            Tactic::Flood => Delivery::Copies(FLOOD_COPY_COUNT),
            _ => Delivery::ONCE,
        }
    }

    fn falsify_records(&self, tactic: Tactic, records: &mut Vec<EncodedRecord>) {
        if tactic == Tactic::Omit {
            records.drain(..records.len().min(1));
        }
        for encoded in records {
            let record = encoded.decode().ok();
            let altered = match tactic {
                Tactic::Flood => record.and_then(|record| self.extract_fragment(record)),
                Tactic::Forge => record.map(forge_record),
                _ => return,
            };
            if let Some(record) = altered {
                *encoded = record.encode();
            }
        }
    }

    /// Returns a valid record with only one transfer of `record`, and so with another id.
    fn extract_fragment(&self, record: Record) -> Option<Record> {
        let hashed = record.compute_hashes(self.network.get_id()).ok()?;
        hashed.extract_certificate(0)?.to_record().ok()
    }

    /// Withholds the evidence of a rollback, or forges evidence of one that did not happen.
    fn invent_attestation(&self, tactic: Tactic, challenge: &Challenge) -> Attestation {
        let is_forged = tactic == Tactic::Forge && challenge.subject != self.index;
        let ballot = Ballot { log_position: u64::MAX, ..Ballot::default() };
        let (subject, batch_id) = (challenge.subject, BatchId(rand::random()));
        Attestation {
            phase: Phase::Active,
            latest_vote: is_forged
                .then(|| (batch_id, self.forge_statement(subject, &batch_id, ballot))),
            latest_announcement: is_forged
                .then(|| self.forge_statement(subject, &(), Incarnation(u32::MAX))),
        }
    }
}

fn falsify_ids(tactic: Tactic, list: &mut RecordIds) {
    match tactic {
        Tactic::Omit => list.ids.retain(|_| rand::random()),
        Tactic::Flood => {
            list.ids.resize_with(MAX_LIST_LENGTH, || RecordId(rand::random()));
            list.record_count = MAX_ARCHIVE_LENGTH;
        }
        Tactic::Forge => list.start.chain = ChainHash(rand::random()),
        Tactic::Stall | Tactic::Comply => {}
    }
}

fn falsify_compact_records(tactic: Tactic, records: &mut Vec<CompactRecord>) {
    match (tactic, records.last().cloned()) {
        (Tactic::Omit, Some(_)) => drop(records.remove(0)),
        // A valid record, which has another id than all the others.
        (Tactic::Flood, Some(last)) => records.fill(last),
        (Tactic::Forge, _) => records.iter_mut().for_each(forge_compact_record),
        _ => {}
    }
}

/// Drops a vote, or replaces the first recipient by another account or by an index beyond the genesis.
fn forge_compact_record(compact: &mut CompactRecord) {
    let Ok((mut record, mut accounts)) = Record::decode_compact(&compact.0, u32::MAX) else {
        return;
    };
    let other_index = accounts[1].map_or(0, |AccountIndex(index)| index ^ 1);
    match rand::random_range(0..3) {
        0 => record.votes = record.votes.iter().skip(1).cloned().collect(),
        1 => accounts[1] = Some(AccountIndex(other_index)),
        _ => accounts[1] = Some(AccountIndex(u32::MAX - 1)),
    }
    *compact = record.encode_compact(&accounts);
}

fn forge_record(mut record: Record) -> Record {
    match record.votes.split_first().filter(|_| rand::random()) {
        Some((_, fewer_votes)) => record.votes = fewer_votes.into(),
        None => record.transfers[0] = redirect_transfer(&record.transfers[0]),
    }
    record
}

fn falsify_locks(tactic: Tactic, slots: &mut Vec<Slot>, cursor: &mut u64) {
    match tactic {
        Tactic::Omit => slots.clear(),
        Tactic::Flood | Tactic::Forge => {
            let invent_slot = || Slot { sender: Address(rand::random()), sequence: 0 };
            slots.resize_with(MAX_LIST_LENGTH, invent_slot);
            *cursor += MAX_LIST_LENGTH as u64;
        }
        Tactic::Stall | Tactic::Comply => {}
    }
}

fn falsify_report(tactic: Tactic, page: &mut ReportPage) {
    match tactic {
        // The most harmful report is complete at once, and reveals nothing.
        Tactic::Omit | Tactic::Comply => {
            (page.next, page.locks, page.archive) = (None, Vec::new(), ArchiveCursor::default());
        }
        Tactic::Flood => {
            (page.next, page.archive.record_count) =
                (page.start.checked_add(1), MAX_ARCHIVE_LENGTH);
        }
        Tactic::Forge => {
            page.locks
                .iter_mut()
                .for_each(|lock| lock.transfer = redirect_transfer(&lock.transfer));
            page.archive.chain = ChainHash(rand::random());
        }
        Tactic::Stall => {}
    }
}

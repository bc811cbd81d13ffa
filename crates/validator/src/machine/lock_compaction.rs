//! Frees the lock archive of the entries of settled slots.
//!
//! A pass copies the entries of open slots from the older segments to the archive's end. Those segments
//! are pruned once a later snapshot is durable. That also deletes damaged entries to which no lock or proof
//! refers.

use std::time::Duration;

use quorumpay_ledger::{AccountIndex, ArchivedTransfer, Ledger, SlotEntries};
use quorumpay_protocol::{
    LockPosition, NetworkId, SignedTransfer, TransferId, codec::get_encoded_length,
};

use crate::machine::{
    client::TrafficClass,
    context::Context,
    job::{Job, JobResult},
    work::archives::{Archives, skip_data_loss},
};

/// A step copies about 256 payments, like the archiving of old locks.
const STEP_BYTES: usize = 40 << 10;
/// Above an entry of one payment with its index record.
const USUAL_ENTRY_BYTES: u64 = 512;
/// The pause after a failed read, in which the scrub may repair the entry.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) type SlotTransfers = Vec<SlotCopy>;

/// What the lock archive holds for the next slot of `account`.
pub(crate) struct SlotCopy {
    account: AccountIndex,
    /// The lock and the proof.
    transfers: Vec<ArchivedTransfer>,
    /// The transfers of the slot's entries. A damaged one is `None`.
    entry_transfers: Vec<(LockPosition, Option<(TransferId, SignedTransfer)>)>,
}

struct Pass {
    /// The first entry of the last segment, when the pass started.
    boundary: LockPosition,
    /// No earlier account has an entry before `boundary`.
    next_account: AccountIndex,
}

pub(crate) struct LockCompactor {
    archives: Archives,
    pass: Option<Pass>,
    /// `None` while a job reads.
    step_time: Option<Duration>,
    /// The first entry of the last segment that was ended because of its damage.
    ended_segment: Option<u64>,
    /// The end of the released entries when it last requested a snapshot.
    snapshot_end: u64,
    /// The transfers that the last pass has copied.
    copied_byte_count: u64,
}

impl LockCompactor {
    pub fn new(archives: Archives) -> Self {
        Self {
            archives,
            pass: None,
            step_time: Some(Duration::ZERO),
            ended_segment: None,
            snapshot_end: 0,
            copied_byte_count: 0,
        }
    }

    /// Returns whether another step is due soon. `last_damaged` is the last damaged entry, if no slot refers to any.
    pub fn run_step(&mut self, context: &mut Context, last_damaged: Option<u64>) -> bool {
        // Pruning needs an intact index record at the end of the released entries.
        let release_target = last_damaged.map(|number| number + 1);
        let released_end = context.ledger.get_locks().get_unreferenced_end().0;
        if release_target.is_some_and(|number| (self.snapshot_end..released_end).contains(&number))
            && !context.outbox.group_commit.is_snapshot_running
        {
            self.snapshot_end = released_end;
            context.request_snapshot();
        }
        if self.step_time.is_none_or(|time| context.now < time) {
            return self.step_time.is_none();
        }
        let Some(Pass { boundary, next_account }) =
            self.pass.take().or_else(|| self.start_pass(&mut context.ledger, release_target))
        else {
            return false;
        };
        let (slots, next_page) =
            context.ledger.get_locks().list_slots_before(boundary, next_account);
        // A slot may change during the job, so the next step scans these again.
        let Some(next_account) = slots.first().map(|(account, _)| *account).or(next_page) else {
            context.ledger.release_lock_entries(boundary);
            return false;
        };
        self.pass = Some(Pass { boundary, next_account });
        if !slots.is_empty() {
            let (archives, locks) = (self.archives.clone(), context.ledger.get_locks());
            let network_id = *context.signer.network.get_id();
            let slots = Vec::from_iter(
                (slots.into_iter())
                    .map(|(account, positions)| (account, positions, locks.get_entries(account))),
            );
            let work = move || JobResult::ArchivedSlots(read_slots(&archives, &network_id, slots));
            context.outbox.queue_job_after_commit(Job::new(TrafficClass::Relay, work));
            self.step_time = None;
        }
        true
    }

    pub fn handle_result(&mut self, context: &mut Context, result: anyhow::Result<SlotTransfers>) {
        self.step_time = Some(context.now);
        match result {
            Ok(slots) => {
                for SlotCopy { account, transfers, entry_transfers } in &slots {
                    context.ledger.relocate_slot(*account, transfers);
                    for (position, copy) in entry_transfers {
                        context.ledger.relocate_entry_transfer(*account, *position, copy.as_ref());
                    }
                    let copies = entry_transfers.iter().flat_map(|(_, copy)| copy);
                    let lengths = (transfers.iter().map(|(.., signed)| signed))
                        .chain(copies.map(|(_, signed)| signed))
                        .map(get_encoded_length);
                    self.copied_byte_count += lengths.sum::<usize>() as u64;
                }
            }
            Err(error) => {
                tracing::error!(%error, "cannot compact the lock archive");
                self.step_time = Some(context.now + RETRY_INTERVAL);
            }
        }
    }

    /// Returns a pass if it would copy less than half of the entries or bytes that it releases, or release
    /// `release_target`. The bytes are an estimate from the last pass.
    fn start_pass(&mut self, ledger: &mut Ledger, release_target: Option<u64>) -> Option<Pass> {
        let mut segments = self.archives.locks.list_segments();
        let boundary = segments.pop()?.entries.start;
        let start =
            ledger.get_locks().get_unreferenced_end().0.max(self.archives.locks.get_start().number);
        let counts = ledger.get_counts();
        let max_copied_count =
            counts.locks + 2 * counts.proofs + ledger.get_locks().get_entry_transfer_count();
        if release_target >= Some(boundary) {
            if self.ended_segment.replace(boundary) != Some(boundary) {
                self.archives.locks.request_segment();
                ledger.append_lock_padding();
            }
            return None;
        }
        let has_damage = release_target >= Some(start);
        let unreleased = segments.iter().filter(|segment| segment.entries.end > start);
        let released_byte_count: u64 = unreleased.map(|segment| segment.byte_count).sum();
        let open_byte_count = self.copied_byte_count + max_copied_count * USUAL_ENTRY_BYTES;
        let is_due = has_damage
            || boundary > start + 2 * max_copied_count
            || released_byte_count > 2 * open_byte_count;
        is_due.then(|| {
            self.copied_byte_count = 0;
            Pass { boundary: LockPosition(boundary), next_account: AccountIndex(0) }
        })
    }
}

/// Reads a prefix of `slots`.
fn read_slots(
    archives: &Archives,
    network_id: &NetworkId,
    slots: Vec<(AccountIndex, Vec<LockPosition>, SlotEntries)>,
) -> anyhow::Result<SlotTransfers> {
    let (mut result, mut byte_count) = (Vec::new(), 0);
    for (account, positions, entries) in slots {
        let mut read_transfer = |position: LockPosition| {
            let signed = archives.read_lock_entry(position)?;
            byte_count += get_encoded_length(&signed);
            Ok((position, signed.transfer.compute_id(network_id), signed))
        };
        let transfers = positions.into_iter().map(&mut read_transfer);
        let transfers = transfers.collect::<anyhow::Result<_>>()?;
        let mut entry_transfers = Vec::new();
        for position in entries.iter().filter_map(|stored| stored.position) {
            let copy = skip_data_loss(read_transfer(position))?;
            entry_transfers.push((position, copy.map(|(_, id, signed)| (id, signed))));
        }
        result.push(SlotCopy { account, transfers, entry_transfers });
        if byte_count >= STEP_BYTES {
            break;
        }
    }
    Ok(result)
}

//! Fills the entry pages of this validator's reports, and verifies the entries of other validators' reports.

use std::{collections::BTreeMap, sync::Arc};

use quorumpay_ledger::{AccountIndex, ListedExpiry, LockIdentity, SlotEntries, TransferLocation};
use quorumpay_protocol::{
    Network, SenderSignatures, SignedTransfer, Slot, TransferId,
    codec::get_encoded_length,
    expiry::{Revocation, SlotExpiry},
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    recovery::{EntryCursor, EntryPage, LockVote, ReportEntry, SlotEntry, TransferEntries},
};

use super::archives::{MeteredArchives, skip_data_loss};
use crate::machine::signer::Signer;

/// What memory retains of one locked slot.
pub(crate) struct ReportedSlot {
    pub account: AccountIndex,
    pub identity: LockIdentity,
    /// The lock, or both transfers of an abstention. The first is the one that the slot was locked on.
    pub locations: Vec<TransferLocation>,
    pub entries: SlotEntries,
}

/// Adds the entries of `slots` from `page.query.start` to `page`, and lowers `page.next` if they do not all fit.
pub(crate) fn fill_entry_page(
    archives: &mut MeteredArchives,
    signer: &Signer,
    slots: Vec<ReportedSlot>,
    page: &mut EntryPage,
) -> anyhow::Result<()> {
    let (network_id, mut byte_count) = (signer.network.get_id(), 0);
    let lock_vote = LockVote { incarnation: page.view.get_incarnation(signer.index) };
    for slot in slots {
        // A lock vote is short, but its lock is read and hashed within the relay's request timeout.
        if archives.get_read_bytes() >= TARGET_LIST_BYTES {
            page.next = Some(EntryCursor::from_account(slot.account.0));
            break;
        }
        let mut transfers = BTreeMap::from_iter(slot.entries.iter().map(|stored| {
            let location = stored.position.map(TransferLocation::Archive);
            (stored.id, (location.unwrap_or(slot.locations[0].clone()), stored.entries.clone()))
        }));
        if let Some(id) = find_voted_lock(archives, &signer.network, &slot)? {
            let mut entries = transfers.remove(&id).map_or_else(Vec::new, |(_, entries)| entries);
            entries.push(SlotEntry::LockVote(signer.sign_statement(&id, lock_vote)));
            transfers.insert(id, (slot.locations[0].clone(), entries));
        }
        for (transfer_id, (location, entries)) in transfers {
            let cursor = EntryCursor::Slot { account: slot.account.0, transfer_id };
            if cursor < page.query.start {
                continue;
            }
            if byte_count >= TARGET_LIST_BYTES || page.entries.len() == MAX_LIST_LENGTH {
                page.next = Some(cursor);
                return Ok(());
            }
            let mut transfer = None;
            if page.query.includes_transfers {
                // A stale entry of the lock archive has a valid checksum.
                transfer = skip_data_loss(archives.read_transfer(location))?
                    .filter(|signed| signed.transfer.compute_id(network_id) == transfer_id);
            }
            let slot = slot.identity.slot;
            let entry = ReportEntry::Slot(TransferEntries { slot, transfer_id, transfer, entries });
            byte_count += get_encoded_length(&entry);
            page.entries.push(entry);
        }
    }
    Ok(())
}

/// Adds `expiries` to `page`, and lowers `page.next` if they do not all fit.
pub(crate) fn fill_expiry_page(expiries: Vec<ListedExpiry>, page: &mut EntryPage) {
    let mut byte_count = 0;
    for (account, slot, expiry) in expiries {
        if byte_count >= TARGET_LIST_BYTES {
            page.next = Some(EntryCursor::Expiry { account: account.0 });
            break;
        }
        let entry = ReportEntry::Expiry(slot, Arc::unwrap_or_clone(expiry));
        byte_count += get_encoded_length(&entry);
        page.entries.push(entry);
    }
}

/// Returns the id of the lock of `slot`, if the report has this validator's lock vote for it.
fn find_voted_lock(
    archives: &mut MeteredArchives,
    network: &Network,
    slot: &ReportedSlot,
) -> anyhow::Result<Option<TransferId>> {
    if slot.identity.locked_id.is_none() {
        return Ok(None);
    }
    let locks = archives.read_lock(network.get_id(), &slot.identity, slot.locations.clone())?;
    let transfer = &locks[0].transfer;
    Ok(LockVote::is_needed(transfer).then(|| transfer.compute_id(network.get_id())))
}

/// Returns whether all signatures in `offered` are valid, and each transfer has its slot and its id.
pub(crate) fn verify_slot_entries(network: &Network, offered: &[TransferEntries]) -> bool {
    let (committee, mut senders) = (network.get_committee(), SenderSignatures::default());
    let mut signatures = Vec::new();
    for TransferEntries { slot, transfer_id, transfer, entries } in offered {
        if let Some(signed @ SignedTransfer { transfer, .. }) = transfer {
            if transfer.get_slot() != slot || transfer.compute_id(network.get_id()) != *transfer_id
            {
                return false;
            }
            senders.push_transfer(signed, transfer_id);
        }
        signatures.extend(entries.iter().map(|entry| match entry {
            SlotEntry::LockVote(vote) => vote.prepare_signature(committee, transfer_id),
        }));
    }
    Option::<Vec<_>>::from_iter(signatures)
        .is_some_and(|signatures| committee.get_prepared_keys().verify_batch(&signatures))
        && senders.verify_all()
}

/// Returns whether every owner's signature and revocation proof in `offered` is valid.
pub(crate) fn verify_expiries(network: &Network, offered: &[(Slot, SlotExpiry)]) -> bool {
    let signatures =
        offered.iter().flat_map(|(slot, expiry)| expiry.iter_signatures(network.get_id(), slot));
    quorumpay_crypto::verify_batch(&Vec::from_iter(signatures))
        && offered.iter().all(|(slot, expiry)| {
            (expiry.revocation_proof.as_ref())
                .is_none_or(|proof| Revocation::verify_proof(network, slot, proof).is_ok())
        })
}

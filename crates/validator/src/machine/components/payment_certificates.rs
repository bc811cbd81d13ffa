//! Applies a transfer from the certificate of one of its outputs.
//!
//! At least f + 1 honest validators have locked a certified transfer, so a payer that hides the other
//! outputs cannot keep the payee from being credited. The response discloses none of them. Where all of
//! those have lost their disks, a recovery has stored the transfer with a lock vote.

use quorumpay_ledger::{SlotLocation, TransferLocation};
use quorumpay_protocol::{
    Certificate, Network, PaymentCertificate, Transfer, TransferId,
    message::{ApplyResult, Response},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit,
    context::Context,
    job::JobResult,
    work::{
        archives::{MeteredArchives, skip_data_loss},
        certificates::{VerifiedRecord, has_unknown_key},
    },
};

enum Lookup {
    Found(Box<VerifiedRecord>),
    Finished(ApplyResult),
}

pub(crate) fn apply_payment(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    payment: PaymentCertificate,
) {
    let (locks, slot) = (context.ledger.get_locks(), payment.header.slot);
    let location = locks.locate_slots(&[slot]).remove(0);
    let entry_transfers = locks.locate_entry_transfers(&slot.sender);
    let network = context.signer.network.clone();
    server.queue_step_after_commit(
        context,
        permit,
        move |archives| look_up_payment(archives, &network, location, entry_transfers, payment),
        |permit, token, lookup| match lookup {
            Lookup::Found(record) => JobResult::FoundRecord(permit, record),
            Lookup::Finished(result) => {
                JobResult::Committed(permit, token, Response::Applied(vec![result]))
            }
        },
    );
}

fn look_up_payment(
    archives: &mut MeteredArchives,
    network: &Network,
    location: SlotLocation,
    entry_transfers: Vec<(TransferId, TransferLocation)>,
    payment: PaymentCertificate,
) -> anyhow::Result<Lookup> {
    if has_unknown_key(network.get_committee(), &payment.proof.votes) {
        return Ok(Lookup::Finished(ApplyResult::Declined));
    }
    let Ok(id) = payment.verify(network) else { return Ok(Lookup::Finished(ApplyResult::Invalid)) };
    let candidates: Vec<TransferLocation> = match location {
        SlotLocation::Applied => {
            return Ok(Lookup::Finished(ApplyResult::Duplicate(
                payment.proof.compute_record_id(id)?,
            )));
        }
        SlotLocation::SequenceGap => Vec::new(),
        SlotLocation::Open { lock, proof } => {
            lock.into_iter().chain(proof.into_iter().flatten()).collect()
        }
    };
    let transfer = match payment.to_transfer() {
        Some(transfer) => Some(transfer),
        None => find_transfer(archives, network, id, entry_transfers, candidates)?,
    };
    let Some(transfer) = transfer else { return Ok(Lookup::Finished(ApplyResult::Declined)) };
    let record = Certificate { transfer, proof: payment.proof }.to_record()?;
    let hashed = record.compute_hashes(network.get_id())?;
    Ok(Lookup::Found(VerifiedRecord { hashed, prepared: None }.into()))
}

fn find_transfer(
    archives: &mut MeteredArchives,
    network: &Network,
    id: TransferId,
    entry_transfers: Vec<(TransferId, TransferLocation)>,
    candidates: Vec<TransferLocation>,
) -> anyhow::Result<Option<Transfer>> {
    let has_id = |transfer: &Transfer| transfer.compute_id(network.get_id()) == id;
    if let Some((_, location)) = entry_transfers.into_iter().find(|(stored, _)| *stored == id)
        && let Some(signed) = skip_data_loss(archives.read_transfer(location))?
        && has_id(&signed.transfer)
    {
        return Ok(Some(signed.transfer));
    }
    for candidate in candidates {
        let transfer = archives.read_transfer(candidate)?.transfer;
        if has_id(&transfer) {
            return Ok(Some(transfer));
        }
    }
    Ok(None)
}

//! Applies a transfer from the certificate of one of its outputs.
//!
//! At least f + 1 honest validators have locked a certified transfer, so a payer that hides the other
//! outputs cannot keep the payee from being credited. The response discloses none of them.

use quorumpay_ledger::{SlotLocation, TransferLocation};
use quorumpay_protocol::{
    Certificate, Network, PaymentCertificate,
    message::{ApplyResult, Response},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit,
    context::Context,
    job::JobResult,
    work::{archives::MeteredArchives, certificates::VerifiedRecord},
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
    let location = context.ledger.get_locks().locate_slots(&[payment.header.slot]).remove(0);
    let network = context.signer.network.clone();
    server.queue_step_after_commit(
        context,
        permit,
        move |archives| look_up_payment(archives, &network, location, payment),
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
    payment: PaymentCertificate,
) -> anyhow::Result<Lookup> {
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
    for candidate in candidates {
        let transfer = archives.read_transfer(candidate)?.transfer;
        if transfer.compute_id(network.get_id()) == id {
            let record = Certificate { transfer, proof: payment.proof }.to_record()?;
            let hashed = record.compute_hashes(network.get_id())?;
            return Ok(Lookup::Found(VerifiedRecord { hashed, resolved_accounts: None }.into()));
        }
    }
    Ok(Lookup::Finished(ApplyResult::Declined))
}

//! The proposals with which an account's devices choose a transfer.

use quorumpay_protocol::{
    access::AccessError,
    message::Response,
    proposal::{AcceptorReport, AcceptorState, Proposal, ProposalHeader, SignedProposal},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit, context::Context, job::JobResult, scheduler::Task,
};

pub(crate) fn verify_proposal(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    signed: SignedProposal,
) {
    let network_id = *context.signer.network.get_id();
    server.queue_query(
        permit,
        move |_| match signed.verify(&network_id) {
            true => Ok(Box::new((signed.compute_header(&network_id), signed.proposal))),
            false => Err(AccessError::InvalidSignature.into()),
        },
        |permit, verified| JobResult::Resume(Task::RecordProposal(permit, verified)),
    );
}

pub(crate) fn record_proposal(
    context: &mut Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    (header, proposal): (ProposalHeader, Proposal),
) {
    let (slot, signer) = (proposal.slot, context.signer.clone());
    let entry = context.ledger.record_proposal(proposal, header, context.now);
    let pause_requests = context.ledger.list_pause_requests(&slot.sender, context.now);
    let longest_request = (pause_requests.iter().max_by_key(|each| each.header.terms.pause_ms))
        .map(|request| (request.get_device_number(), request.sequence));
    server.queue_query_after_commit(context, permit, move |_| {
        let report = entry.map(|entry| AcceptorReport {
            states: vec![signer.sign_statement(
                &slot,
                AcceptorState {
                    promised: entry.promised,
                    accepted: entry.accepted,
                    longest_request,
                },
            )],
            transfer: entry.transfer.clone().filter(|_| header.transfer_id.is_none()),
            pause_requests,
        });
        Ok(Response::Acceptor(report.unwrap_or_default()))
    });
}

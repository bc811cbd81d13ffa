//! The proposals with which an account's devices choose a transfer.

use std::sync::Arc;

use quorumpay_protocol::{
    Hash, IndexSet,
    access::AccessError,
    message::Response,
    preflight::{PreflightAnswer, PreflightReply, ProposalBatch},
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
    let is_frozen = context.ledger.is_frozen_proposal(&proposal, &header);
    let refusal = AcceptorReport {
        transfer: proposal.transfer.clone().filter(|_| is_frozen),
        ..AcceptorReport::default()
    };
    let entry = context.ledger.record_proposal(proposal, header, context.now);
    let pause_requests = context.ledger.list_pause_requests(&slot.sender, context.now);
    let longest_request = (pause_requests.iter().max_by_key(|each| each.header.terms.pause_ms))
        .map(|request| (request.get_device_number(), request.sequence));
    let incarnations = Some(context.ledger.get_incarnations()).filter(|_| !header.terms.omits_view);
    let (view, announcements) =
        incarnations.map(|each| (each.get_view(), each.get_announcements())).unzip();
    server.queue_query_after_commit(context, permit, move |_| {
        let report = entry.map(|entry| AcceptorReport {
            states: vec![signer.sign_statement(
                &slot,
                AcceptorState {
                    promised: entry.promised,
                    accepted: entry.accepted,
                    longest_request,
                    view,
                },
            )],
            transfer: entry.transfer.clone().filter(|_| header.transfer_id.is_none()),
            pause_requests,
            grant: None,
            announcements: announcements.unwrap_or_default(),
        });
        Ok(Response::Acceptor(report.unwrap_or(refusal)))
    });
}

/// A listed gateway has verified the signatures, so one invalid proposal rejects its batch.
pub(crate) fn verify_proposals(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    batch: Arc<ProposalBatch>,
) {
    let network_id = *context.signer.network.get_id();
    let verify_batch = move |_: &mut _| {
        if SignedProposal::verify_all(&network_id, &Vec::from_iter(&batch.0)).contains(&false) {
            return Err(AccessError::InvalidSignature.into());
        }
        let batch_id = batch.to_preflights(&network_id).build_tree().get_batch_id();
        let proposals = Arc::unwrap_or_clone(batch).0.into_iter();
        let proposals = proposals.map(|each| (each.compute_header(&network_id), each.proposal));
        Ok((batch_id, proposals.collect()))
    };
    server.queue_query(permit, verify_batch, |permit, (batch_id, proposals)| {
        JobResult::Resume(Task::RecordProposals(permit, batch_id, proposals))
    });
}

/// Refuses each proposal whose [`AcceptorReport`] would say more than that it is granted.
pub(crate) fn record_proposals(
    context: &mut Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    batch_id: Hash,
    proposals: Vec<(ProposalHeader, Proposal)>,
) {
    let mut refused = IndexSet::default();
    for (index, (header, proposal)) in proposals.into_iter().enumerate() {
        let (sender, accepted) = (proposal.slot.sender, header.transfer_id.map(|_| header));
        let is_granted = (context.ledger.record_proposal(proposal, header, context.now))
            .is_some_and(|entry| (entry.promised, entry.accepted) == (header, accepted));
        if !is_granted || !context.ledger.list_pause_requests(&sender, context.now).is_empty() {
            refused.push(index);
        }
    }
    let (signer, incarnations) = (context.signer.clone(), context.ledger.get_incarnations());
    let (view, announcements) = (incarnations.get_view(), incarnations.get_announcements());
    server.queue_query_after_commit(context, permit, move |_| {
        let opening_fee = *signer.network.get_opening_fee();
        let body = PreflightAnswer { refused, view, opening_fee, report_root: None };
        let answer = signer.sign_statement(&batch_id, body);
        Ok(Response::Preflight(PreflightReply { answer, hints: Vec::new(), announcements }.into()))
    });
}

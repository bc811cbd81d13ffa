//! Routes each admitted request to the component that serves it.

use quorumpay_protocol::{
    HintedBatch, NetworkEntry,
    message::{Rejection, Release, Request, Response},
};

use super::Validator;
use crate::machine::{
    admission::AdmissionPermit,
    client::{Role, TrafficClass},
    components::{
        account_reads::answer_read,
        certificate_pipeline::{queue_compact_records, queue_records},
        expiry_votes::{list_decisions, verify_expiries},
        lock_queries::{
            list_locks, query_signed_slot, query_signed_slot_details, query_slot_details,
            query_slots, submit_proofs,
        },
        network_entries::{acknowledge_orders, find_missing_entries},
        payment_certificates::apply_payment,
        preflights::{answer_prefixed_preflights, answer_preflights},
        proposals::{verify_proposal, verify_proposals},
        record_queries::{RecordFormat, fetch_records, find_certificate, list_records},
        repairs::repair_damage,
        report_server::record_request_view,
    },
    context::Context,
    durable::ImmediateResponse,
    scheduler::Task,
    work::{batches::VoteRequest, certificates::PendingCertificate},
};

impl Validator {
    pub(super) fn serve_request(&mut self, permit: AdmissionPermit, request: Request) {
        let availability = self.get_availability();
        let is_disk_full = availability.lacks_checkpoint_space();
        let Self { context, scheduler, recovery, archive_server: server, .. } = self;
        let votes = &mut self.vote_pipelines[permit.class as usize];
        match request {
            Request::Vote(batch) => votes.stage_batch(
                context.now,
                permit,
                VoteRequest::Whole(batch, Default::default()),
            ),
            Request::HintedVote(HintedBatch { batch, hints }) => {
                votes.stage_batch(context.now, permit, VoteRequest::Whole(batch, hints))
            }
            Request::PrefixedVote(prefixed) => {
                votes.stage_batch(context.now, permit, VoteRequest::Prefixed(prefixed))
            }
            Request::PartialVote(partial) => {
                votes.stage_batch(context.now, permit, VoteRequest::Partial(partial))
            }
            Request::Certify(certificate) => {
                scheduler.push_back(Task::Certify(permit, PendingCertificate::new(certificate)))
            }
            Request::Apply(records) => queue_records(context, scheduler, permit, records),
            Request::ApplyCompact(records) => {
                if records.is_empty() {
                    self.certificate_pipeline.sync_state.complete_initial_catch_up();
                }
                queue_compact_records(context, scheduler, permit, records)
            }
            Request::ApplyPayment(payment) => apply_payment(context, server, permit, *payment),
            Request::Read(ref read) | Request::ReadPartial(ref read)
                if read.addresses.len() > 1 =>
            {
                self.account_reads.read_atomically(context, permit, request)
            }
            Request::Read(_) | Request::ReadPartial(_) | Request::ReadAccounts(_) => {
                self.account_reads.start_read(permit, move |state| answer_read(state, &request))
            }
            Request::Preflight(batch) => {
                let role = permit.role;
                let credits = (batch.0.iter().any(|each| each.has_max_balance()))
                    .then(|| context.ledger.list_late_credits(context.now));
                self.account_reads.start_read(permit, move |state| {
                    Ok(answer_preflights(state, role, &batch, credits.as_deref()))
                })
            }
            Request::PrefixedPreflight(prefixed) => {
                let role = permit.role;
                let credits = prefixed
                    .has_max_balance()
                    .then(|| context.ledger.list_late_credits(context.now));
                self.account_reads.start_read(permit, move |state| {
                    answer_prefixed_preflights(state, role, &prefixed, credits.as_deref())
                })
            }
            // Only a listed gateway has deferred requests, and its connection cancels them.
            Request::CancelDeferred => {
                context.outbox.send_reply_immediately(permit, ImmediateResponse::Done)
            }
            Request::ProposeBatch(batch) => verify_proposals(context, server, permit, batch),
            Request::Propose(signed) => verify_proposal(context, server, permit, *signed),
            Request::QuerySlots(queries)
                if matches!(permit.role, Role::Relay | Role::Delegate)
                    && availability.can_lock() =>
            {
                self.shed_transfers.query_slots(context, server, permit, queries)
            }
            Request::QuerySlots(queries) => query_slots(context, server, permit, queries),
            Request::QuerySignedSlot { query, nonce } => {
                query_signed_slot(context, server, permit, query, nonce)
            }
            Request::ExpiryVote(batch) => verify_expiries(context, permit, batch),
            Request::QuerySlotDetails(queries) => {
                query_slot_details(context, server, permit, queries)
            }
            Request::QuerySignedSlotDetails { query, nonce } => {
                query_signed_slot_details(context, server, permit, query, nonce)
            }
            Request::ListDecisions { start } => list_decisions(context, permit, start),
            Request::SubmitNetworkEntries(entries) => {
                let result = context.ledger.adopt_network_entries(entries).map(|()| Response::Done);
                send_result(context, permit, result.or(Err(Rejection::InvalidSignature)));
            }
            Request::SubmitKeyChanges(changes) => {
                let entries = changes.into_iter().map(NetworkEntry::KeyChange).collect();
                self.serve_request(permit, Request::SubmitNetworkEntries(entries))
            }
            Request::ListKeyChanges { known } => {
                let changes = context.signer.network.get_committee().list_missing_changes(&known);
                send_result(context, permit, Ok(Response::KeyChanges(changes)));
            }
            Request::ListChangedKeys => {
                let keys = context.signer.network.get_committee().list_changed_keys();
                send_result(context, permit, Ok(Response::ChangedKeys(keys)));
            }
            Request::ListNetworkEntries { start } => {
                let (entries, next) = context.ledger.get_network_entries().list_entries(start);
                send_result(context, permit, Ok(Response::NetworkEntries { entries, next }));
            }
            Request::ListUndoneOrders => {
                let entries = context.ledger.get_network_entries().get_undone_orders().into();
                send_result(context, permit, Ok(Response::NetworkEntries { entries, next: None }));
            }
            Request::FindMissingEntries(ids) => {
                send_result(context, permit, Ok(find_missing_entries(&context.ledger, &ids)))
            }
            Request::QueryOrders(request) => acknowledge_orders(context, server, permit, request),
            Request::GetCertificate(query) => find_certificate(
                context,
                server,
                &mut self.certificate_pipeline.covers,
                permit,
                query,
            ),
            Request::SubmitProofs(proofs) => submit_proofs(context, server, permit, proofs),
            Request::ListRecords { start, limit, checkpoint } => {
                list_records(&context.ledger, server, permit, start, limit, checkpoint)
            }
            Request::FetchRecords(positions) => {
                fetch_records(&context.ledger, server, permit, positions, RecordFormat::Full)
            }
            Request::FetchCompactRecords(positions) => {
                fetch_records(&context.ledger, server, permit, positions, RecordFormat::Compact)
            }
            Request::GetPadding { size_kib } => context
                .outbox
                .send_reply_immediately(permit, ImmediateResponse::Padding { size_kib }),
            Request::ListLocks { cursor, includes_proven } => {
                list_locks(context, server, permit, cursor, includes_proven)
            }
            Request::Announce(announcements) => {
                let result = recovery.record_announcements(context, announcements);
                send_result(context, permit, result.map(|()| Response::Done));
            }
            Request::Attest(challenge) => {
                let attestation = recovery.sign_attestation(context, &challenge).into();
                context.outbox.queue_reply_after_commit(permit, Response::Attestation(attestation));
            }
            Request::AttestKey(challenge) => {
                recovery.send_key_attestation(context, server, permit, challenge)
            }
            Request::Report { challenge, announcements, start, checkpoint } => {
                match record_request_view(context, recovery, challenge, announcements) {
                    Ok(()) => self
                        .report_server
                        .send_page(context, server, permit, challenge, start, checkpoint),
                    Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
                }
            }
            Request::ReportEntries { challenge, announcements, query } => {
                match record_request_view(context, recovery, challenge, announcements) {
                    Ok(()) => self
                        .report_server
                        .send_entry_page(context, server, permit, challenge, query),
                    Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
                }
            }
            Request::Recover(input) => recovery.handle_input(context, permit, input),
            // The connection's session has handled these.
            Request::Authorize(_) | Request::Acknowledge(_) => {
                context.outbox.send_reply_immediately(permit, ImmediateResponse::Done)
            }
            Request::GetDelegation { public_key } => {
                let delegation =
                    context.signer.sign_relay_delegation(context.get_unix_time(), public_key);
                context.outbox.queue_reply_after_commit(permit, Response::Delegation(delegation));
            }
            Request::DoubleSigning(request) => {
                let (detector, now, client, role) =
                    (self.double_signing.clone(), context.now, permit.client, permit.role);
                server.queue_query_after_commit(context, permit, move |_| {
                    Ok(detector
                        .serve_request(now, client, role, request)
                        .unwrap_or_else(Response::Rejected))
                });
            }
            Request::ListCheckpoints => {
                let files = server.get_archives().checkpoints.list_files();
                let certificates =
                    files.iter().map(|file| file.get_certificate().clone()).collect();
                context
                    .outbox
                    .queue_reply_after_commit(permit, Response::Checkpoints(certificates));
            }
            Request::FetchChunk { root, index } => {
                let client = permit.client;
                server.queue_query_after_commit(context, permit, move |archives| {
                    Ok(Response::Chunk(archives.read_chunk(&root, index, client)?))
                })
            }
            // A poll after a complete download writes to the log.
            Request::Sync(_) if is_disk_full && self.checkpoint_receiver.is_download_complete() => {
                context.outbox.reject_request(context.now, permit, Rejection::DiskFull)
            }
            Request::Sync(input) => self.checkpoint_receiver.handle_input(context, permit, input),
            Request::GetCheckpointProgress => {
                let progress = self.checkpoints.get_progress().clone().into();
                context
                    .outbox
                    .queue_reply_after_commit(permit, Response::CheckpointProgress(progress));
            }
            Request::AdvanceCheckpoint(input) => {
                let task = self.checkpoints.handle_input(context, input).into();
                context.outbox.queue_reply_after_commit(permit, Response::CheckpointTask(task));
            }
            Request::Repair(replacement) => repair_damage(context, server, permit, replacement),
            Request::GetHintDemand => {
                let votes = &mut self.vote_pipelines[TrafficClass::Gateway as usize];
                let needs_hints = votes.poll_hint_demand(context.now);
                context
                    .outbox
                    .queue_reply_after_commit(permit, Response::HintDemand { needs_hints });
            }
            Request::GetRelease => {
                context
                    .outbox
                    .queue_reply_after_commit(permit, Response::Release(Release::get_current()));
            }
            Request::GetStatus => {
                let status = self.get_status();
                self.context.outbox.queue_reply_after_commit(permit, Response::Status(status));
            }
            Request::Audit { start, seed, bucket } => {
                let page = context.ledger.get_accounts().compute_audit_page(start, seed, bucket);
                context.outbox.queue_reply_after_commit(permit, Response::Audit(page));
            }
        }
    }
}

fn send_result(
    context: &mut Context,
    permit: AdmissionPermit,
    result: Result<Response, Rejection>,
) {
    match result {
        Ok(response) => context.outbox.queue_reply_after_commit(permit, response),
        Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
    }
}

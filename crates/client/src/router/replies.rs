//! The verification of a gateway's frames, and their effect on the open operations.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{Certificate, Transfer, preflight::PreflightProof};

use super::{GatewayRouter, gateway_set::QUORUM_CHECK_TAG, operation::Submitter};
use crate::{
    CertifiedTransfer, Completion, Failure, Operation, Outcome, PendingReason, Reply,
    stream::{FinalTransfers, GatewayMessage, PROBE_FRAME, decode_frame},
};

enum ReplyKind {
    /// The caller gets it.
    Result,
    Shed,
    /// The gateway has no result yet.
    Pending,
    /// Another gateway may have a later release.
    Unsupported,
}

/// A gateway that refuses a proof may lie or have a wrong clock, so `is_proof_invalid` must confirm it.
fn classify_reply(
    operation: &Operation,
    reply: &Reply,
    is_proof_invalid: impl Fn() -> bool,
) -> ReplyKind {
    let is_proposal = matches!(operation, Operation::Propose { .. });
    match reply {
        // Usually the slot is used, so a resend would fail too. The wallet moves to its next route.
        Reply::Failed(Failure::SequenceNotReached) if is_proposal => ReplyKind::Result,
        Reply::Failed(Failure::InvalidProof(_)) if is_proof_invalid() => ReplyKind::Result,
        Reply::Failed(Failure::Unsupported) => ReplyKind::Unsupported,
        Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded) => ReplyKind::Shed,
        Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown))
        | Reply::Failed(Failure::InvalidCertificate) => ReplyKind::Result,
        Reply::Outcome(Outcome::Pending(_)) | Reply::Failed(_) => ReplyKind::Pending,
        _ => ReplyKind::Result,
    }
}

impl GatewayRouter {
    pub(super) fn handle_frame(&mut self, now: Duration, gateway: usize, frame: &[u8]) {
        let Some(connection) = self.set.gateways[gateway].get_connection() else { return };
        self.set.has_health_changed |= connection.is_silent();
        connection.record_input(now, true);
        if frame == PROBE_FRAME {
            return connection.record_probe_reply(now);
        }
        let Ok(messages) = decode_frame(frame) else {
            return self.set.record_false_reply(now, gateway);
        };
        for message in messages {
            match message {
                GatewayMessage::Final(finals) => self.handle_finals(now, gateway, finals),
                GatewayMessage::Reply { tag: QUORUM_CHECK_TAG, reply: Reply::Account(_) } => {
                    for flow in self.set.gateways[gateway].iter_resumable_flows(now) {
                        flow.end_suspension();
                        self.set.has_health_changed = true;
                    }
                }
                GatewayMessage::KeyChanges(changes) => {
                    if self.network.get_committee().add_key_changes(changes).is_err() {
                        return self.set.record_false_reply(now, gateway);
                    }
                }
                GatewayMessage::Preflights { answers, leaves } => {
                    for (tag, leaf) in leaves {
                        let proof = PreflightProof { leaf, answers: answers.clone() };
                        self.handle_reply(now, gateway, tag, Reply::Preflight(proof));
                    }
                }
                GatewayMessage::Reply { tag, reply } => self.handle_reply(now, gateway, tag, reply),
            }
        }
    }

    /// Returns the transfer of the open submission with `tag`, if `gateway` may certify it.
    fn get_open_transfer(&self, gateway: usize, tag: u64) -> Option<&Transfer> {
        let open = self.operations.get(&tag)?;
        match &open.operation {
            Operation::Submit { transfer, .. } if open.accepts_reply(gateway) && !open.is_final => {
                Some(&transfer.transfer)
            }
            _ => None,
        }
    }

    fn handle_finals(&mut self, now: Duration, gateway: usize, finals: FinalTransfers) {
        let mut tags = finals.tags.clone();
        tags.retain(|tag| self.get_open_transfer(gateway, *tag).is_some());
        if tags.is_empty() {
            return;
        }
        let record = finals.into_record(|tag| self.get_open_transfer(gateway, tag).cloned());
        let record = record.and_then(|record| self.verifier.verify_record(record));
        let Some(record) = record.map(Arc::new) else {
            return self.reject_reply(now, gateway, tags);
        };
        self.redelivery.insert_record(now, gateway, record.clone());
        for (certified, tag) in CertifiedTransfer::iter_record(&record).zip(tags) {
            let Some(open) = self.operations.get_mut(&tag) else { continue };
            open.is_final = true;
            if open.is_awaiting(gateway) {
                open.record_reply(now, &mut self.set);
                open.record_latency(now, &mut self.set);
            }
            open.record_result(now, gateway, &mut self.set);
            if open.is_delayed {
                self.reserved_tags.reserve_successor(now, &open.operation, tag);
            }
            let reply = Reply::Outcome(Outcome::Final(certified));
            if open.operation.is_spendable_requested() {
                self.completions.push(Completion { tag: open.caller_tag, reply });
            } else {
                self.complete_operation(tag, reply);
            }
        }
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        gateway: usize,
        tag: u64,
        reply: Reply<Box<Certificate>>,
    ) {
        // Tags are predictable, and some replies are unsigned.
        let open = self.operations.get_mut(&tag);
        let Some(open) = open.filter(|open| open.accepts_reply(gateway)) else { return };
        let Some(reply) = self.verifier.verify_reply(&open.operation, reply) else {
            return self.reject_reply(now, gateway, [tag]);
        };
        // A submission gets an outcome until it is final, and only then any other reply. A
        // resubmission of a final transfer gets an outcome again, which is not its result.
        let is_submit = matches!(open.operation, Operation::Submit { .. });
        if is_submit && open.is_final == matches!(reply, Reply::Outcome(_)) {
            return self.fail_attempt(now, gateway, tag);
        }
        let is_awaited = open.is_awaiting(gateway);
        if is_awaited {
            open.record_reply(now, &mut self.set);
        }
        let is_gap = matches!(reply, Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap)));
        let is_wallet = open.submitter == Submitter::Wallet;
        match classify_reply(&open.operation, &reply, || {
            self.verifier.has_invalid_proof(now, &open.operation)
        }) {
            ReplyKind::Result => {
                open.record_result(now, gateway, &mut self.set);
                if open.is_delayed && matches!(reply, Reply::Preflight(_)) {
                    self.reserved_tags.reserve_successor(now, &open.operation, tag);
                }
                // A reopened wallet meets the gap in its preflight.
                if matches!(&reply, Reply::Preflight(proof) if proof.is_refused(self.network.get_committee()))
                {
                    self.upload_predecessor(now, tag);
                }
                return self.complete_operation(tag, reply);
            }
            _ if !is_awaited => return,
            ReplyKind::Shed if !self.config.resend_overloaded => {
                // Shedding is no evidence of a stall if it is the caller who resends.
                open.get_flow(&mut self.set).reset_stall();
                return self.complete_operation(tag, reply);
            }
            ReplyKind::Shed => {
                if let Some(observer) = &self.config.overload_observer
                    && open.submitter != Submitter::Router
                {
                    observer.send(open.caller_tag).ok();
                }
                open.handle_shed(now, &mut self.set, &mut self.rng);
            }
            ReplyKind::Unsupported => {
                open.unsupported_gateways.insert(gateway);
                if open.unsupported_gateways.len() == self.set.gateways.len() {
                    return self.complete_operation(tag, reply);
                }
                open.handle_failure(now, &mut self.set, &mut self.rng);
            }
            ReplyKind::Pending
                if !self.config.resend_pending && matches!(reply, Reply::Outcome(_)) =>
            {
                if is_gap {
                    self.upload_predecessor(now, tag);
                }
                return self.complete_operation(tag, reply);
            }
            ReplyKind::Pending => open.handle_pending(now, &mut self.set, &mut self.rng),
        }
        open.last_reply = Some(Box::new(reply));
        open.arm_timer(&mut self.timers);
        if is_gap && !self.upload_predecessor(now, tag) && is_wallet {
            let outcome = Outcome::Pending(PendingReason::SequenceGap);
            self.complete_operation(tag, Reply::Outcome(outcome));
        }
    }

    /// Handles a reply to `tags` that no honest gateway sends.
    fn reject_reply(&mut self, now: Duration, gateway: usize, tags: impl IntoIterator<Item = u64>) {
        self.set.record_false_reply(now, gateway);
        for tag in tags {
            self.operations.get_mut(&tag).into_iter().for_each(|open| open.ignore_replies(gateway));
            self.fail_attempt(now, gateway, tag);
        }
    }

    /// Moves the operation with `tag` to its next gateway, if it awaits `gateway`.
    fn fail_attempt(&mut self, now: Duration, gateway: usize, tag: u64) {
        if let Some(open) = self.operations.get_mut(&tag).filter(|open| open.is_awaiting(gateway)) {
            open.handle_failure(now, &mut self.set, &mut self.rng);
            open.arm_timer(&mut self.timers);
        }
    }
}

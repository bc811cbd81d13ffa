//! What the checker, the coverage counters and the operator learn from an honest validator's replies.

use quorumpay_ledger::{AccountIndex, Ledger};
use quorumpay_protocol::{
    message::{ApplyResult, Rejection, Request, Response},
    recovery::{Phase, RecoveryTask},
};
use quorumpay_validator::Reply;

use super::Host;
use crate::{
    Counter, checker::Checked, environment::Environment, nodes::Damage, scenario::ACCOUNT_COUNT,
};

impl Host {
    /// Checks and counts a reply that leaves an honest validator.
    pub(super) fn observe_reply(
        &mut self,
        environment: &mut Environment,
        reply: &Reply,
    ) -> Checked {
        let Some(process) = &self.process else { return Ok(()) };
        let is_fault_period = environment.is_fault_period();
        let (checker, coverage) = (&mut environment.checker, &mut environment.scheduler.coverage);
        let request = process.requests.get(&(reply.connection, reply.response.id));
        match (request, &reply.response.body) {
            (Some(Request::Vote(batch)), Response::Vote(reply)) => {
                checker.check_vote(batch, &reply.vote)?
            }
            (Some(Request::Read(request)), Response::Read(reply)) => {
                checker.check_read(self.index, request, &reply.body.accounts)?;
            }
            (_, Response::Applied(results)) => {
                for result in results {
                    coverage
                        .add(Counter::Deferrals, matches!(result, ApplyResult::Deferred(_)).into());
                    coverage
                        .add(Counter::DeclinedRecords, (*result == ApplyResult::Declined).into());
                }
            }
            (Some(Request::Report { challenge, .. }), Response::Report(page)) => {
                checker.check_report(challenge.subject, page)?;
                coverage.add(Counter::ReportedLocks, page.body.locks.len() as u64);
            }
            (_, Response::Task(RecoveryTask::Report { announcements, .. })) => {
                let own = announcements
                    .iter()
                    .filter(|announced| usize::from(announced.signer) == self.index);
                self.highest_announced =
                    own.map(|announced| announced.body).fold(self.highest_announced, Ord::max);
            }
            (_, Response::Task(RecoveryTask::Idle)) => {
                let validator = &process.parts.validator;
                let status = validator.get_status();
                // Being shown an abandoned, higher announcement would start another recovery.
                self.is_recovery_due &=
                    status.phase != Phase::Active || status.incarnation < self.highest_announced;
                if status.phase == Phase::Active && std::mem::take(&mut self.was_recovering) {
                    coverage.increment(Counter::RecoveriesCompleted);
                    coverage.add(Counter::Abstentions, count_abstentions(validator.get_ledger()));
                }
            }
            (_, Response::Rejected(Rejection::DiskFull)) => {
                coverage.increment(Counter::DiskFullRejections)
            }
            (_, Response::Rejected(Rejection::InvalidSignature)) => {
                coverage.increment(Counter::InvalidSignatureRejections);
            }
            // The operator answers the read error's alert by replacing the disks.
            (_, Response::Rejected(Rejection::Unreadable))
                if self.disks.has_corrupt_archive && !is_fault_period =>
            {
                coverage.increment(Counter::ReplacedArchives);
                self.damage_disks(environment, Damage::WipeData);
            }
            _ => {}
        }
        Ok(())
    }
}

/// A report lists two transfers for a slot on which the validator abstains.
fn count_abstentions(ledger: &Ledger) -> u64 {
    let (accounts, _) = ledger.list_locks(AccountIndex(0), ACCOUNT_COUNT);
    accounts.iter().filter(|(_, transfers)| transfers.len() > 1).count() as u64
}

//! What the checker, the coverage counters and the operator learn from an honest validator's replies.

use quorumpay_ledger::ResolvedAccounts;
use quorumpay_protocol::{
    message::{ApplyResult, Rejection, Request, Response},
    recovery::{Phase, RecoveryTask, ReportPage},
};
use quorumpay_validator::RoutedResponse;

use super::Host;
use crate::{
    Counter,
    checker::{Checked, has_accepted_leaves},
    environment::Environment,
    network::ClientId,
};

impl Host {
    /// Checks and counts a reply that leaves an honest validator.
    pub(super) fn observe_reply(
        &mut self,
        environment: &mut Environment,
        reply: &RoutedResponse,
    ) -> Checked {
        let Some(process) = &self.process else { return Ok(()) };
        let (checker, coverage) = (&mut environment.checker, &mut environment.scheduler.coverage);
        let requests = process.requests.get(&(reply.connection, reply.response.id));
        let arrival = || requests.expect("the reply answers a request").0;
        // The last request that the reply can answer, or else the last one.
        let request = requests.into_iter().flat_map(|(_, list)| list).max_by_key(|request| {
            match &reply.response.body {
                // The full batch follows a rejection of its prefixed form, whose duplicate may arrive later.
                Response::Vote(reply) => (
                    has_accepted_leaves(request, &reply.vote),
                    !matches!(request, Request::PrefixedVote(_)),
                ),
                Response::Preflight(_) => (true, !matches!(request, Request::PrefixedPreflight(_))),
                _ => (true, true),
            }
        });
        if let (Some(Request::PartialVote(partial)), Response::Vote(_)) =
            (request, &reply.response.body)
        {
            coverage.add(Counter::EndorsedVotes, (!partial.endorsements.is_empty()).into());
        }
        match (request, &reply.response.body) {
            // A wrongly restored address gives a transfer that nobody has signed, which the checker detects.
            (Some(Request::PrefixedVote(prefixed)), Response::Vote(reply)) => {
                let finder = process.parts.validator.get_ledger().get_accounts().create_finder();
                let mut prefixed = prefixed.clone();
                ResolvedAccounts::from_prefixed(&finder, &mut prefixed);
                checker.check_vote(&Request::Vote(prefixed.batch), &reply.vote)?;
                coverage.increment(Counter::PrefixedVotes);
            }
            (_, Response::Rejected(Rejection::UnresolvedPrefix)) => {
                coverage.increment(Counter::UnresolvedPrefixes)
            }
            (Some(request), Response::Vote(reply)) => checker.check_vote(request, &reply.vote)?,
            (
                Some(Request::Read(request) | Request::ReadPartial(request)),
                Response::Read(reply),
            ) => {
                checker.check_read(self.index, &request.addresses, &reply.body.accounts)?;
            }
            (Some(Request::ReadAccounts(addresses)), Response::Accounts(accounts)) => {
                checker.check_read(self.index, addresses, accounts)?;
            }
            (Some(Request::Preflight(batch)), Response::Preflight(reply)) => {
                checker.check_preflight_answer(
                    self.index,
                    batch,
                    &reply.answer.body.refused,
                    arrival(),
                )?;
            }
            (Some(Request::PrefixedPreflight(prefixed)), Response::Preflight(reply)) => {
                let finder = process.parts.validator.get_ledger().get_accounts().create_finder();
                let (mut batch, is_truncated) = prefixed.decode_batch();
                let mut addresses = batch.list_addresses();
                finder.resolve_accounts(&mut addresses, &is_truncated);
                batch.replace_accounts(&addresses);
                checker.check_preflight_answer(
                    self.index,
                    &batch,
                    &reply.answer.body.refused,
                    arrival(),
                )?;
            }
            (_, Response::Applied(results)) => {
                // The relay of a returning log fetches its records again.
                if environment.links.get_client(reply.connection) != ClientId::Relay(self.index)
                    && results.iter().any(|result| {
                        !matches!(result, ApplyResult::Declined | ApplyResult::Invalid)
                    })
                    && let Some(lost) = &mut self.lost_log
                {
                    checker.record_acknowledgment(self.index, &mut lost.state);
                }
                for result in results {
                    coverage
                        .add(Counter::Deferrals, matches!(result, ApplyResult::Deferred(_)).into());
                    coverage
                        .add(Counter::DeclinedRecords, (*result == ApplyResult::Declined).into());
                }
            }
            (Some(Request::Report { challenge, .. }), Response::Report(page)) => {
                checker.check_report(
                    challenge.subject,
                    page,
                    process.parts.validator.get_ledger(),
                )?;
                coverage.add(
                    Counter::LaterReportPages,
                    (1..ReportPage::CONFIRMATION_START).contains(&page.body.start).into(),
                );
                coverage.add(
                    Counter::ReportsOfSuffixes,
                    (page.body.suffix_start.position.0 > 0).into(),
                );
                coverage.add(Counter::ReportedLocks, page.body.locks.len() as u64);
            }
            (_, Response::Task(RecoveryTask::Report { announcements, .. })) => {
                let own = announcements
                    .iter()
                    .filter(|announced| usize::from(announced.signer) == self.index);
                self.highest_announced =
                    own.map(|announced| announced.body).fold(self.highest_announced, Ord::max);
            }
            (_, Response::CheckpointProgress(progress)) => {
                if let Some(vote) = &progress.vote {
                    checker.checkpoints.check_vote(
                        vote,
                        process.parts.validator.get_ledger(),
                        coverage,
                    )?;
                }
            }
            (
                _,
                Response::Task(RecoveryTask::Idle | RecoveryTask::Spread { has_damage: false, .. }),
            ) => {
                let status = process.parts.validator.get_status();
                if status.phase == Phase::Active {
                    (self.active_incarnation, self.misplaced) = (status.incarnation, None);
                    self.disks.has_foreign_log = false;
                }
                // Being shown an abandoned, higher announcement would start another recovery.
                self.is_recovery_due &=
                    status.phase != Phase::Active || status.incarnation < self.highest_announced;
            }
            (_, Response::Rejected(Rejection::DiskFull)) => {
                coverage.increment(Counter::DiskFullRejections)
            }
            (_, Response::Rejected(Rejection::InvalidSignature)) => {
                coverage.increment(Counter::InvalidSignatureRejections);
            }
            _ => {}
        }
        Ok(())
    }
}

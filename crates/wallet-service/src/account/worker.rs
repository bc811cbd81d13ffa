//! Runs one account's wallet until it has no work.

use std::{future::pending, iter, mem::take, pin::pin};

use futures::future::{Fuse, FusedFuture, FutureExt};
use quorumpay_protocol::limits::MAX_OUTPUTS;
use quorumpay_service::read_unix_time;
use quorumpay_wallet::{
    AccountSigner, Action, ActionResult, IdempotencyKey, Progress, RestoreState, UnfinishedPayment,
    WalletError, WalletMachine,
};
use tokio::time::sleep_until;

use super::{
    Accounts, Answer, Call, Command, Inbox, NewPayment, Responder,
    payments::{PaymentResult, Payments},
    pending_count::PendingCount,
    restore::RunningRestore,
    store_view::StoreView,
};
use crate::{
    PaymentStatus, ServiceError,
    store::{AccountCommit, AccountRecord, ReadStart, Rollback, compute_partition},
};

/// The calls of one step: enough to fill a transfer.
const MAX_STEP_CALLS: usize = MAX_OUTPUTS;

pub(super) struct Worker<'a> {
    pub accounts: &'a Accounts,
    /// As of the last commit, without its state.
    pub record: AccountRecord,
    pub machine: WalletMachine<StoreView>,
    pub view: StoreView,
    pub signer: AccountSigner,
    pub restore: Option<RunningRestore>,
    payments: Payments,
    pending_count: PendingCount,
    has_open_action: bool,
    read_start: ReadStart,
    is_first_step: bool,
    /// The wallet's route failures before its last receipt, which returns it to its first route.
    past_failure_count: u64,
}

fn take_calls(inbox: &mut Inbox, calls: &mut Vec<Call>) {
    let waiting = iter::from_fn(|| inbox.try_recv().ok().map(|call| *call));
    calls.extend(waiting.take(MAX_STEP_CALLS - calls.len()));
}

/// Takes the `key` of a pending payment, and returns it.
fn cancel_payment(
    machine: &mut WalletMachine<StoreView>,
    key: IdempotencyKey,
) -> Result<IdempotencyKey, ServiceError> {
    match machine.prepare_cancellation(std::slice::from_ref(&key)) {
        Ok(()) | Err(WalletError::AlreadySigned(_)) => Ok(key),
        Err(error) => Err(error.into()),
    }
}

impl Command {
    fn get_key(&self) -> Option<&IdempotencyKey> {
        match self {
            Self::Pay(new) => Some(&new.payment.key),
            Self::Cancel(key) => Some(key),
            Self::Restore(_) => None,
        }
    }
}

impl<'a> Worker<'a> {
    /// After an error, `calls` has those that the wallet has not seen. Other callers lose their channels.
    pub async fn serve_account(
        accounts: &'a Accounts,
        name: &str,
        inbox: &mut Inbox,
        calls: &mut Vec<Call>,
    ) -> Result<(), ServiceError> {
        let worker = Box::pin(Self::open_account(accounts, name)).await;
        take_calls(inbox, calls);
        let (mut worker, partition) = (worker?, compute_partition(name));
        let signer = worker.signer.clone();
        let (mut open_action, mut result) = (pin!(Fuse::terminated()), None);
        while accounts.owns_partition(partition) {
            worker.has_open_action = !open_action.is_terminated();
            let action = Box::pin(worker.execute_step(calls, result.take())).await?;
            if !worker.record.is_active {
                return Ok(());
            }
            if let Some(action) = action {
                let failure_count =
                    worker.machine.get_route_failure_count() - worker.past_failure_count;
                open_action.set(
                    Box::pin(accounts.routes.perform_action(&signer, failure_count, action)).fuse(),
                );
            }
            let timeout = worker.machine.get_next_timeout();
            let timer = async {
                match timeout {
                    Some(time) => sleep_until(accounts.clock.to_instant(time)).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                finished = &mut open_action => result = Some(finished),
                Some(call) = inbox.recv() => calls.push(*call),
                () = timer => {}
            }
            take_calls(inbox, calls);
        }
        Err(ServiceError::new_unavailable("the account is moving to another instance"))
    }

    async fn open_account(accounts: &'a Accounts, name: &str) -> Result<Self, ServiceError> {
        let read_start @ ReadStart { rollback_id, .. } = accounts.start_reads();
        let mut record = accounts.store.read_account(name).await?;
        Box::pin(accounts.store.apply_parts(&mut record, rollback_id)).await?;
        let view = StoreView::decode_state(&take(&mut record.state))?;
        let handle = accounts.load_key(name).await?;
        let machine = loop {
            let (network, key) = (accounts.network.clone(), handle.key.clone());
            let machine = WalletMachine::open(network, key, view.clone(), rand::random());
            if !view.fetch_missing(&accounts.store, name).await? {
                break machine;
            }
        };
        let machine = match machine {
            // The entries may be those of a later commit, by the previous owner.
            Err(_) if accounts.store.read_account(name).await?.version != record.version => {
                Err(WalletError::Fenced)?
            }
            machine => machine?,
        };
        view.check_history(record.next_sequence, machine.get_progress().missing_transfer_count);
        let (network_id, address) = (*accounts.network.get_id(), machine.get_address());
        let mut worker = Self {
            accounts,
            record,
            machine,
            view,
            signer: AccountSigner { network_id, address, signer: handle.signer },
            restore: None,
            payments: Payments::default(),
            pending_count: PendingCount::new(&accounts.pending_total),
            has_open_action: false,
            read_start,
            is_first_step: true,
            past_failure_count: 0,
        };
        worker.machine.require_confirmations();
        if worker.view.get_rollback().id != rollback_id {
            worker.view.set_rollback(Rollback { id: rollback_id, is_accepted: false });
            for UnfinishedPayment { payment, expires_at, .. } in worker.machine.list_unfinished() {
                // A record keeps an expiry time itself.
                if expires_at.is_none() && worker.machine.is_cancelling(&payment.key) {
                    worker.view.record_cancellation(&payment.key)?;
                }
            }
            let results = worker.machine.release_unsigned_payments();
            worker.record_results(&results).await?;
        }
        if worker.machine.get_progress().missing_transfer_count > 0 {
            worker.load_confirmations().await?;
        }
        Ok(worker)
    }

    /// Passes the inputs to the wallet, commits, and answers.
    async fn execute_step(
        &mut self,
        calls: &mut Vec<Call>,
        result: Option<ActionResult>,
    ) -> Result<Option<Action>, ServiceError> {
        self.fetch_inputs(calls, result.is_some()).await?;
        if self.convert_cancellations(calls)? {
            Box::pin(self.fetch_inputs(calls, result.is_some())).await?;
        }
        let (mut results, mut answers) = (Vec::new(), Vec::new());
        self.pending_count.set_count(
            self.machine.iter_unfinished().len()
                + calls.iter().filter(|call| call.pending_count.is_some()).count(),
        );
        for call in take(calls) {
            answers.extend(self.execute_call(call, &mut results));
        }
        if let Some(result) = result {
            self.machine.handle_result(self.accounts.clock.now(), result);
        }
        let restore_outcome = match self.restore.is_some() {
            true => Box::pin(self.advance_restore()).await?,
            false => None,
        };
        let now = self.accounts.clock.now();
        self.machine.set_unix_time(now, read_unix_time());
        let effects = self.machine.poll(now)?;
        self.has_open_action |= effects.action.is_some();
        results.extend(effects.results);
        self.record_results(&results).await?;
        let progress = self.machine.get_progress();
        self.pending_count.set_count(progress.unfinished_count);
        let has_committed = self.commit_changes(&progress).await?;
        let has_answers = !answers.is_empty() || restore_outcome.is_some();
        // The action of a later step relies only on what an earlier one has confirmed.
        if (take(&mut self.is_first_step) || has_answers) && !has_committed {
            self.accounts.store.check_version(&self.record).await?;
            self.accounts.store.confirm_reads(self.read_start).await?;
        }
        self.view.limit_cache(progress.unfinished_count);
        for (responder, key) in answers {
            responder
                .send(
                    key.and_then(|key| {
                        self.payments.build_answer(&key, progress.obstacle.as_ref())
                    }),
                )
                .ok();
        }
        self.payments.publish_results();
        if let Some((responders, outcome)) = restore_outcome {
            for responder in responders {
                responder.send(outcome.clone().map(Answer::Restoration)).ok();
            }
        }
        Ok(effects.action)
    }

    /// Reads everything that the step needs.
    async fn fetch_inputs(&mut self, calls: &[Call], has_result: bool) -> Result<(), ServiceError> {
        let (store, name) = (&self.accounts.store, &self.record.name);
        let keys = calls.iter().filter_map(|call| call.command.get_key());
        let records = self.payments.fetch_records(store, name, keys);
        loop {
            self.machine.prefetch_step(has_result);
            for call in calls {
                match &call.command {
                    Command::Pay(NewPayment { payment, .. }) => {
                        self.machine.prefetch_payment(payment);
                        if self.view.has_cancellation(&payment.key) {
                            self.machine.prefetch_cancellation(&payment.key);
                        }
                    }
                    Command::Cancel(key) => self.machine.prefetch_cancellation(key),
                    Command::Restore(_) => {}
                }
            }
            if !self.view.fetch_missing(store, name).await? {
                self.payments.insert_records(records.await?);
                return Ok(());
            }
        }
    }

    /// Turns the cancellation of an indeterminate payment into a repeat that is cancelled at once, for which the wallet
    /// checks the account's history. Returns whether `calls` had one. An account that needs a restore refuses it instead.
    fn convert_cancellations(&mut self, calls: &mut [Call]) -> Result<bool, WalletError> {
        let mut has_converted = false;
        for call in calls {
            if let Command::Cancel(key) = &call.command
                && let Some(repeat) = self.payments.build_repeat(&self.accounts.network, key)
                && self.accounts.check_view_restored(&self.view).is_ok()
                && self.machine.get_progress().restore == RestoreState::NotNeeded
            {
                self.view.record_cancellation(key)?;
                (call.command, has_converted) = (Command::Pay(repeat), true);
            }
        }
        Ok(has_converted)
    }

    /// The wallet continues once all of its blocked payments are confirmed, and keeps a confirmation only in memory.
    async fn load_confirmations(&mut self) -> Result<(), ServiceError> {
        let mut keys =
            Vec::from_iter(self.machine.iter_unfinished().map(|payment| payment.key.clone()));
        self.payments.load_records(&self.accounts.store, &self.record.name, keys.iter()).await?;
        keys.retain(|key| self.payments.is_confirmed(key));
        self.machine.confirm_repeats(keys);
        Ok(())
    }

    /// Returns the key of the payment that answers `call`, unless that is a restore.
    fn execute_call(
        &mut self,
        Call { command, responder, .. }: Call,
        results: &mut Vec<PaymentResult>,
    ) -> Option<(Responder, Result<IdempotencyKey, ServiceError>)> {
        let (machine, name) = (&mut self.machine, &self.record.name);
        let check_restored = || self.accounts.check_view_restored(&self.view);
        let status = command.get_key().and_then(|key| self.payments.get_status(key));
        let key = match command {
            Command::Pay(_) | Command::Cancel(_)
                if status.is_none_or(|status| status == PaymentStatus::Indeterminate)
                    && let Err(error) = check_restored() =>
            {
                Err(error)
            }
            Command::Pay(new) => self.execute_payment(new, results),
            Command::Cancel(key) => match status {
                None => Err(ServiceError::new_unknown_payment(name, key.as_str())),
                Some(PaymentStatus::Pending) => cancel_payment(machine, key),
                Some(PaymentStatus::Indeterminate) => {
                    Err(machine.get_progress().get_restore_error().into())
                }
                Some(_) => Ok(key),
            },
            Command::Restore(options) => {
                self.start_restore(options, responder);
                return None;
            }
        };
        Some((responder, key))
    }

    /// Returns the key of `new`. The repeat of a payment with a recorded cancellation only completes that.
    fn execute_payment(
        &mut self,
        new: NewPayment,
        results: &mut Vec<PaymentResult>,
    ) -> Result<IdempotencyKey, ServiceError> {
        let (machine, key) = (&mut self.machine, new.payment.key.clone());
        if let Some(result) = self.payments.accept_payment(machine, &self.record.name, &new)? {
            results.push(result);
            return Ok(key);
        }
        let has_cancellation = self.view.has_cancellation(&key);
        match self.payments.get_status(&key) {
            Some(PaymentStatus::Pending) if has_cancellation => {
                return cancel_payment(machine, key);
            }
            Some(PaymentStatus::Indeterminate) => {
                let is_history_complete =
                    self.view.get_rollback() != Rollback::NONE && self.view.has_tracked_history();
                let has_expired = !has_cancellation && self.payments.has_expired(&key);
                if (has_cancellation || is_history_complete)
                    && machine.cancel_abandoned_payment(&new.payment, has_expired)?
                {
                    // The record is pending until the wallet has closed a slot.
                    self.payments.accept_payment(machine, &self.record.name, &new)?;
                }
            }
            _ => {}
        }
        Ok(key)
    }

    async fn record_results(&mut self, results: &[PaymentResult]) -> Result<(), ServiceError> {
        let keys = results.iter().map(|(key, _)| key);
        self.payments.load_records(&self.accounts.store, &self.record.name, keys).await?;
        let failed_keys = self.payments.record_results(results)?;
        if results.iter().any(|(_, result)| result.is_ok()) {
            self.past_failure_count = self.machine.get_route_failure_count();
        }
        if !failed_keys.is_empty() {
            // Every opening would read them.
            self.machine.forget_failed(&failed_keys);
            self.machine.commit_changes()?;
        }
        Ok(())
    }

    /// Returns whether there were any.
    async fn commit_changes(&mut self, progress: &Progress) -> Result<bool, ServiceError> {
        let has_work = progress.unfinished_count
            + progress.undelivered_count
            + progress.possibly_cancelled_count
            > 0;
        let can_continue = self.has_open_action || self.machine.get_next_timeout().is_some();
        let is_active = (has_work || self.restore.is_some()) && can_continue;
        let votes = take(&mut self.payments.votes);
        let (entries, payments) = (self.view.take_changes(&votes), self.payments.take_changes());
        if entries.is_none() && payments.is_empty() && is_active == self.record.is_active {
            return Ok(false);
        }
        let was_active = self.record.is_active;
        self.record.version += 1;
        (self.record.next_sequence, self.record.is_active) = (progress.next_sequence.0, is_active);
        self.view.record_history(progress.next_sequence.0, progress.missing_transfer_count);
        let account = AccountRecord { state: self.view.encode_state(), ..self.record.clone() };
        let (entries, rollback_id) = (entries.unwrap_or_default(), self.view.get_rollback().id);
        let commit = AccountCommit { account, was_active, rollback_id, entries, payments, votes };
        self.record.version = self.accounts.store.commit_step(commit).await?;
        Ok(true)
    }
}

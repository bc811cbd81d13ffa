//! Runs a [`WalletMachine`] for concurrent callers.
//!
//! Each step takes every waiting command and commits once, so concurrent payments share their disk
//! writes.

use std::{collections::HashMap, time::Duration};

use quorumpay_protocol::{
    Address, Amount, Certificate, CertificateFile, Sequence, limits::MAX_OUTPUTS,
    preflight::VerifiedPreflight,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    Action, ActionResult, Effects, FailedPayment, IdempotencyKey, Payment, PaymentRequest,
    PaymentStatus, PendingPayment, Progress, Receipt, Refund, RestorePolicy, Store, StoredTransfer,
    UnfinishedPayment, WalletError, WalletHandle, WalletMachine,
};

/// The commands of one step: enough to fill a transfer. Further callers wait.
const MAX_STEP_COMMANDS: usize = MAX_OUTPUTS;

type Responder<T> = oneshot::Sender<Result<T, WalletError>>;

pub(crate) enum Command {
    Enqueue(Vec<PaymentRequest>),
    EnqueueWithDeadline(Payment, Duration),
    Refund { refund: Box<Refund>, is_restoring: bool },
    ListUnfinished(oneshot::Sender<Vec<UnfinishedPayment>>),
    ListFailed(oneshot::Sender<Vec<FailedPayment>>),
    ReadTransfer(Sequence, oneshot::Sender<Option<StoredTransfer>>),
    ForgetFailed(Vec<IdempotencyKey>),
    Cancel(Vec<IdempotencyKey>),
    ConfirmRepeats(Vec<IdempotencyKey>),
    MarkReported(Vec<IdempotencyKey>),
    Import(Vec<Certificate>),
    AcceptMissingHistory,
    Receive(Box<CertificateFile>),
    QueryState,
    Prepare(Address, oneshot::Sender<Amount>),
    ExtendFeeQuote(VerifiedPreflight, oneshot::Sender<(Vec<Address>, Amount)>),
    Deliver,
    Restore(RestorePolicy),
}

/// A command, and the channel for the payments that it queued.
pub(crate) type Call = (Command, Responder<Vec<PendingPayment>>);

/// What has arrived for one step.
pub struct StepInput {
    calls: Vec<Call>,
    result: Option<ActionResult>,
}

impl StepInput {
    pub fn has_failed_action(&self) -> bool {
        matches!(self.result, Some(ActionResult::Failed(_)))
    }
}

/// The outputs of one step, which no caller has seen yet.
pub struct Step {
    answers: Vec<(Responder<Vec<PendingPayment>>, Answer)>,
    effects: Result<Effects, WalletError>,
}

impl Step {
    /// Replaces every answer and every payment's result with `error`. The wallet keeps running.
    pub fn fail_calls(&mut self, error: &WalletError) {
        self.answers.iter_mut().for_each(|(_, answer)| *answer = Err(error.clone()));
        let results = self.effects.iter_mut().flat_map(|effects| &mut effects.results);
        results.for_each(|(_, result)| *result = Err(error.clone()));
    }
}

type Answer = Result<Vec<PendingPayment>, WalletError>;

/// Its owner repeats [`Self::wait_for_input`], [`Self::execute_step`] and [`Self::publish_step`].
pub struct Dispatcher<S> {
    machine: WalletMachine<S>,
    calls: mpsc::Receiver<Call>,
    progress: watch::Sender<Result<Progress, WalletError>>,
    waiters: HashMap<IdempotencyKey, Vec<Responder<Receipt>>>,
    /// The cancellations that await a closed slot, or the end of the check for a newer copy.
    cancellations: Vec<(Vec<IdempotencyKey>, Responder<Vec<PendingPayment>>)>,
    /// The calls that await the opening fee of a recipient.
    preparations: Vec<(Address, oneshot::Sender<Amount>)>,
    has_started: bool,
}

impl<S: Store> Dispatcher<S> {
    pub fn new(machine: WalletMachine<S>) -> (Self, WalletHandle) {
        let (progress, progress_receiver) = watch::channel(Ok(machine.get_progress()));
        let (call_sender, calls) = mpsc::channel(MAX_STEP_COMMANDS);
        let validator_count = machine.get_network().get_committee().get_size();
        let handle = WalletHandle {
            calls: call_sender,
            progress: progress_receiver,
            validator_count,
            restores: watch::Sender::new(()),
        };
        (
            Self {
                machine,
                calls,
                progress,
                waiters: HashMap::new(),
                cancellations: Vec::new(),
                preparations: Vec::new(),
                has_started: false,
            },
            handle,
        )
    }

    pub fn get_machine(&self) -> &WalletMachine<S> {
        &self.machine
    }

    /// Waits for a command, the result of `in_flight`, or the machine's next timeout. Returns `None`
    /// once the handle is dropped.
    pub async fn wait_for_input<Timer: Future<Output = ()>>(
        &mut self,
        in_flight: impl Future<Output = ActionResult>,
        sleep_until: impl FnOnce(Duration) -> Timer,
    ) -> Option<StepInput> {
        let (mut calls, mut result) = (Vec::new(), None);
        // The last poll may have ended a cancellation, whose call gets its answer in the next step.
        let has_answer =
            self.cancellations.iter().any(|(keys, _)| !self.machine.is_cancellation_running(keys));
        let timeout = has_answer.then_some(Duration::ZERO).or(self.machine.get_next_timeout());
        tokio::select! {
            biased;
            finished = in_flight => result = Some(finished),
            count = self.calls.recv_many(&mut calls, MAX_STEP_COMMANDS) => if count == 0 { return None },
            () = sleep_until(timeout.unwrap_or_default()), if timeout.is_some() => {}
        }
        // Payments that arrived along with a certificate join the next transfer.
        let free_count = MAX_STEP_COMMANDS - calls.len();
        calls.extend(std::iter::from_fn(|| self.calls.try_recv().ok()).take(free_count));
        Some(StepInput { calls, result })
    }

    /// Reads or announces every entry of the store that the step of `input` will read. A read that
    /// fails hides those that depend on it.
    pub fn prefetch_input(&self, input: &StepInput) {
        self.machine.prefetch_step(input.result.is_some());
        let state = &self.machine.state;
        let cancelled_keys = self.cancellations.iter().flat_map(|(keys, _)| keys);
        cancelled_keys.for_each(|key| state.prefetch_number(key));
        for (command, _) in &input.calls {
            match command {
                Command::Enqueue(requests) => {
                    requests.iter().for_each(|each| state.prefetch_payment(&each.payment))
                }
                Command::EnqueueWithDeadline(payment, _) => state.prefetch_payment(payment),
                Command::Refund { refund, .. } => state.prefetch_payment(&refund.payment),
                Command::Cancel(keys) => keys.iter().for_each(|key| state.prefetch_number(key)),
                Command::Import(certificates) => (certificates.iter())
                    .for_each(|each| state.prefetch_unresolved(each.transfer.get_slot().sequence)),
                Command::ReadTransfer(sequence, _) => drop(self.machine.read_transfer(*sequence)),
                Command::ListUnfinished(_)
                | Command::ListFailed(_)
                | Command::ForgetFailed(_)
                | Command::ConfirmRepeats(_)
                | Command::MarkReported(_)
                | Command::AcceptMissingHistory
                | Command::Receive(_)
                | Command::QueryState
                | Command::Prepare(..)
                | Command::ExtendFeeQuote(..)
                | Command::Deliver
                | Command::Restore(_) => {}
            }
        }
    }

    /// Makes `error` the result of every call.
    pub fn stop_with_error(self, error: WalletError) {
        let _ = self.progress.send(Err(error));
    }

    /// Passes `input` to the machine, and commits.
    pub fn execute_step(
        &mut self,
        now: Duration,
        unix_time: Duration,
        mut input: StepInput,
    ) -> Step {
        self.machine.set_unix_time(now, unix_time);
        if !std::mem::replace(&mut self.has_started, true) {
            self.machine.defer_opening_check(now);
        }
        // A key that this step finishes must not be queued again in it, so what finishes keys goes last.
        input.calls.sort_by_key(|(command, _)| {
            matches!(command, Command::Import(_) | Command::AcceptMissingHistory)
        });
        let mut answers = Vec::new();
        for (command, responder) in input.calls {
            match command {
                Command::Cancel(keys) => match self.machine.prepare_cancellation(&keys) {
                    Ok(()) => self.cancellations.push((keys, responder)),
                    Err(error) => answers.push((responder, Err(error))),
                },
                command => answers.push((responder, self.execute_command(command))),
            }
        }
        if let Some(result) = input.result {
            self.machine.handle_result(now, result);
        }
        let ended = self
            .cancellations
            .extract_if(.., |(keys, _)| !self.machine.is_cancellation_running(keys));
        for (keys, responder) in Vec::from_iter(ended) {
            answers.push((responder, self.execute_command(Command::Cancel(keys))));
        }
        Step { answers, effects: self.machine.poll(now) }
    }

    /// Answers the callers, and returns the action to perform. After an error the wallet has stopped.
    pub fn publish_step(&mut self, step: Step) -> Result<Option<Action>, WalletError> {
        let Step { answers, effects } = step;
        // A caller that has stopped waiting has dropped its channel, so send errors are ignored.
        let progress = effects.as_ref().map(|_| self.machine.get_progress());
        let _ = self.progress.send(progress.map_err(Clone::clone));
        let effects = effects?;
        for (key, result) in effects.results {
            for waiter in self.waiters.remove(&key).into_iter().flatten() {
                let _ = waiter.send(result.clone());
            }
        }
        for (recipient, fee) in self.machine.take_prepared_fees() {
            let finished = self.preparations.extract_if(.., |(each, _)| *each == recipient);
            finished.for_each(|(_, responder)| _ = responder.send(fee));
        }
        // Last, because `pay_with_deadline` takes an answer as proof that the step's results are sent.
        for (responder, answer) in answers {
            let _ = responder.send(answer);
        }
        Ok(effects.action)
    }

    fn execute_command(&mut self, command: Command) -> Result<Vec<PendingPayment>, WalletError> {
        match command {
            Command::Enqueue(requests) => {
                let statuses = self.machine.enqueue_requests(&requests)?;
                let requests = requests.into_iter().zip(statuses);
                return Ok(requests
                    .map(|(request, status)| self.add_waiter(request.payment.key, status))
                    .collect());
            }
            Command::EnqueueWithDeadline(payment, deadline) => {
                let status = self.machine.enqueue_with_deadline(&payment, deadline)?;
                return Ok(vec![self.add_waiter(payment.key, status)]);
            }
            Command::Refund { refund, is_restoring } => {
                if is_restoring {
                    self.machine.revoke_new_confirmation(&refund.payment)?;
                }
                self.machine.register_refund(&refund)?;
                return self.execute_command(Command::Enqueue(vec![refund.payment.into()]));
            }
            Command::ListUnfinished(responder) => {
                drop(responder.send(self.machine.export_unfinished()))
            }
            Command::ListFailed(responder) => drop(responder.send(self.machine.list_failed())),
            Command::ReadTransfer(sequence, responder) => {
                drop(responder.send(self.machine.read_transfer(sequence)?))
            }
            Command::ForgetFailed(keys) => self.machine.forget_failed(&keys),
            Command::Cancel(keys) => self.machine.cancel_payments(&keys)?,
            Command::ConfirmRepeats(keys) => self.machine.confirm_repeats(keys),
            Command::MarkReported(keys) => self.machine.mark_reported(&keys),
            Command::Import(certificates) => {
                certificates.iter().try_for_each(|each| self.machine.import_certificate(each))?;
            }
            Command::AcceptMissingHistory => self.machine.accept_missing_history(),
            Command::Receive(certificate) => self.machine.receive_certificate(*certificate)?,
            Command::QueryState => self.machine.request_state_query(),
            Command::Prepare(recipient, responder) => {
                self.machine.request_preparation(recipient)?;
                self.preparations.retain(|(_, each)| !each.is_closed());
                self.preparations.push((recipient, responder));
            }
            Command::ExtendFeeQuote(read, responder) => {
                let absent = self.machine.extend_fee_quote(read);
                drop(responder.send((absent, self.machine.get_fee_per_opening())));
            }
            Command::Deliver => self.machine.request_delivery(),
            Command::Restore(policy) => self.machine.request_restore(policy),
        }
        Ok(Vec::new())
    }

    fn add_waiter(&mut self, key: IdempotencyKey, status: PaymentStatus) -> PendingPayment {
        let (waiter, result) = oneshot::channel();
        match status {
            PaymentStatus::Final(receipt) => drop(waiter.send(Ok(receipt))),
            PaymentStatus::Indeterminate => {
                drop(waiter.send(Err(self.machine.explain_error(WalletError::Indeterminate(key)))))
            }
            PaymentStatus::Blocked => drop(waiter.send(Err(WalletError::Blocked(key)))),
            PaymentStatus::Expired(expiry) => drop(waiter.send(Err(WalletError::Expired(expiry)))),
            PaymentStatus::Absent | PaymentStatus::Unfinished => {
                let waiters = self.waiters.entry(key).or_default();
                // A caller that retries after each timeout would otherwise grow the list.
                waiters.retain(|waiter| !waiter.is_closed());
                waiters.push(waiter);
            }
        }
        PendingPayment { result, progress: self.progress.subscribe() }
    }
}

//! The task that runs a [`WalletMachine`]: it performs the actions, and answers the callers.
//!
//! Each step takes every waiting command and commits once, on a blocking thread. Concurrent
//! payments therefore share their disk writes.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::{Fuse, FutureExt, join_all};
use quorumpay_client::{Client, Failure};
use quorumpay_protocol::{Certificate, Network, Signed, SigningKey, Slot, message::ReadReply};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use crate::{
    Action, ActionResult, IdempotencyKey, Payment, PaymentStatus, PendingPayment, Progress,
    Receipt, RestorePolicy, RouteRotation, Store, WalletError, WalletMachine,
    query_client::collect_replies,
};

/// The commands of one step: enough to fill a transfer. Further callers wait.
pub(crate) const MAX_STEP_COMMANDS: usize = quorumpay_protocol::limits::MAX_OUTPUTS;

type Responder<T> = oneshot::Sender<Result<T, WalletError>>;

pub(crate) enum Command {
    Enqueue(Vec<Payment>),
    EnqueueWithDeadline(Payment, Instant),
    ConfirmRepeats(Vec<IdempotencyKey>),
    Import(Vec<Certificate>),
    AcceptMissingHistory,
    Receive(Box<Certificate>),
    QueryState,
    Deliver,
    Restore(RestorePolicy),
}

/// A command, and the channel for the payments that it queued.
pub(crate) type Call = (Command, Responder<Vec<PendingPayment>>);

pub(crate) struct Worker<S> {
    machine: WalletMachine<S>,
    /// The origin of the machine's time.
    start: Instant,
    progress: watch::Sender<Result<Progress, WalletError>>,
    waiters: HashMap<IdempotencyKey, Vec<Responder<Receipt>>>,
}

impl<S: Store> Worker<S> {
    pub fn new(
        machine: WalletMachine<S>,
        progress: watch::Sender<Result<Progress, WalletError>>,
    ) -> Self {
        Self { machine, start: Instant::now(), progress, waiters: HashMap::new() }
    }

    /// Runs until `calls` closes or the store fails.
    pub async fn run(mut self, client: Client, mut calls: mpsc::Receiver<Call>) {
        let (start, mut routes) =
            (self.start, RouteRotation::new(client, &self.machine.get_address()));
        let mut in_flight = std::pin::pin!(Fuse::terminated());
        loop {
            let (mut batch, mut result) = (Vec::new(), None);
            let timeout = self.machine.get_next_timeout();
            tokio::select! {
                biased;
                finished = &mut in_flight => result = Some(finished),
                count = calls.recv_many(&mut batch, MAX_STEP_COMMANDS) => if count == 0 { return },
                () = tokio::time::sleep_until(start + timeout.unwrap_or_default()), if timeout.is_some() => {}
            }
            // Payments that arrived along with a certificate join the next transfer.
            let room = MAX_STEP_COMMANDS - batch.len();
            batch.extend(std::iter::from_fn(|| calls.try_recv().ok()).take(room));
            let (now, failure_count) = (start.elapsed(), self.machine.get_route_failure_count());
            let step = move || self.run_step(now, batch, result).map(|action| (self, action));
            let Ok(Ok((worker, action))) = tokio::task::spawn_blocking(step).await else { return };
            self = worker;
            if self.machine.get_route_failure_count() > failure_count {
                routes.advance_route();
            }
            if let Some(action) = action {
                let network = self.machine.get_network().clone();
                in_flight.set(
                    perform_action(
                        network,
                        self.machine.get_key().clone(),
                        routes.select_client(),
                        action,
                    )
                    .fuse(),
                );
            }
        }
    }

    /// A caller that has stopped waiting has dropped its channel, so send errors are ignored.
    fn run_step(
        &mut self,
        now: Duration,
        calls: Vec<Call>,
        result: Option<ActionResult>,
    ) -> Result<Option<Action>, WalletError> {
        // Commands go first: a key that this step finishes must not be queued again in it.
        let answers: Vec<_> = (calls.into_iter())
            .map(|(command, responder)| (responder, self.execute_command(command)))
            .collect();
        if let Some(result) = result {
            self.machine.handle_result(now, result);
        }
        let effects = self.machine.poll(now);
        let progress = effects.as_ref().map(|_| self.machine.get_progress());
        let _ = self.progress.send(progress.map_err(Clone::clone));
        let effects = effects?;
        for (key, result) in effects.results {
            for waiter in self.waiters.remove(&key).into_iter().flatten() {
                let _ = waiter.send(result.clone());
            }
        }
        // Last, because `pay_with_timeout` takes an answer as proof that the step's results are sent.
        for (responder, answer) in answers {
            let _ = responder.send(answer);
        }
        Ok(effects.action)
    }

    fn execute_command(&mut self, command: Command) -> Result<Vec<PendingPayment>, WalletError> {
        match command {
            Command::Enqueue(payments) => {
                let statuses = self.machine.enqueue(&payments)?;
                let payments = payments.into_iter().zip(statuses);
                return Ok(payments
                    .map(|(payment, status)| self.add_waiter(payment.key, status))
                    .collect());
            }
            Command::EnqueueWithDeadline(payment, deadline) => {
                let status = self.machine.enqueue_with_deadline(&payment, deadline - self.start)?;
                return Ok(vec![self.add_waiter(payment.key, status)]);
            }
            Command::ConfirmRepeats(keys) => self.machine.confirm_repeats(keys),
            Command::Import(certificates) => {
                certificates.iter().try_for_each(|each| self.machine.import_certificate(each))?;
            }
            Command::AcceptMissingHistory => self.machine.accept_missing_history(),
            Command::Receive(certificate) => self.machine.receive_certificate(*certificate)?,
            Command::QueryState => self.machine.request_state_query(),
            Command::Deliver => self.machine.request_delivery(),
            Command::Restore(policy) => self.machine.request_restore(policy),
        }
        Ok(Vec::new())
    }

    fn add_waiter(&mut self, key: IdempotencyKey, status: PaymentStatus) -> PendingPayment {
        let (waiter, result) = oneshot::channel();
        match status {
            PaymentStatus::Final(receipt) => drop(waiter.send(Ok(receipt))),
            PaymentStatus::Indeterminate => drop(waiter.send(Err(WalletError::Indeterminate(key)))),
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

async fn perform_action(
    network: Arc<Network>,
    key: SigningKey,
    client: Client,
    action: Action,
) -> ActionResult {
    match action {
        Action::Submit(transfer) => ActionResult::Submit(client.submit(transfer).await),
        Action::QueryState(state_query) => {
            ActionResult::QueryState(collect_replies(&network, &key, &client, &state_query).await)
        }
        Action::Deliver { certificates, nonce } => {
            let deliveries =
                certificates.into_iter().map(|each| deliver_certificate(&client, each, nonce));
            ActionResult::Deliver(join_all(deliveries).await)
        }
    }
}

/// Returns signed reads of the certificate's sender. It uploads the certificate only if they show
/// that a quorum lacks it: usually the gateway has delivered it, and a payroll's has 150 KB.
async fn deliver_certificate(
    client: &Client,
    certificate: Certificate,
    nonce: [u8; 16],
) -> Result<Vec<Signed<ReadReply>>, Failure> {
    let Slot { sender, sequence } = *certificate.transfer.get_slot();
    let read_sender = || client.read_signed_accounts(sender, sequence + 1, nonce);
    let mut replies = read_sender().await.unwrap_or_default();
    replies.retain(|reply| reply.body.accounts[0].next_sequence > sequence);
    if replies.len() >= client.get_network().get_committee().get_quorum() {
        return Ok(replies);
    }
    client.submit_certificate(certificate).await?;
    read_sender().await
}

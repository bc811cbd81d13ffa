//! An open wallet: the core's dispatcher over the host's store, and its calls.

mod actions;

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::Fuse};
use quorumpay_protocol::{Address, Amount, SigningKey};
use quorumpay_wallet_core::{
    AccountKey, Dispatcher, IdempotencyKey, KeyOrigin, Payment, PaymentRequest, PendingPayment,
    Progress, Receipt, Refund, RestorePolicy, WalletError, WalletHandle, WalletMachine,
    describe_delay, initialize_store,
};
use serde::Deserialize;
use tokio::sync::Notify;

use crate::{
    SdkError,
    client::Client,
    host::{Event, Id, convert_milliseconds},
    store::HostStore,
    transport::Signer,
    values::{
        AnyCertificate, Bytes32, Credit, FailedPayment, UnfinishedPayment, Value, parse_expiry,
    },
};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum KeySource {
    Seed(Bytes32),
    /// The public key of the application's own signer.
    Signer(Bytes32),
}

#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct WalletOptions {
    key: KeySource,
    is_generated: bool,
    device: Option<u8>,
    /// Whether the store checks a commit's fence itself.
    has_fencing: bool,
    /// A value that no copy of the store has.
    store_identity: Option<String>,
}

/// The idempotency key, the output, and the expiry in milliseconds since the Unix epoch.
type HostPayment = (String, Credit, Option<f64>);

#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct HostRefund {
    certificate: AnyCertificate,
    output_index: Option<u16>,
    key: Option<String>,
    amount: Option<u64>,
    recipient: Option<String>,
}

/// A call of the host's `Wallet`. `Pay`, `Refund` and `Enqueue` also cause one event for each payment.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum WalletCall {
    Pay { payment: HostPayment, timeout_ms: Option<f64> },
    Refund { refund: Box<HostRefund>, timeout_ms: Option<f64> },
    Enqueue { payments: Vec<HostPayment> },
    PreparePayment { recipient: String, timeout_ms: Option<f64> },
    ListUnfinished {},
    CancelPayments { keys: Vec<String> },
    ListFailed {},
    ForgetFailed { keys: Vec<String> },
    Synchronize { timeout_ms: Option<f64> },
    Restore { accept_quorum: bool, timeout_ms: Option<f64> },
    ConfirmRepeats { keys: Vec<String> },
    AcceptMissingHistory {},
    ReceiveCertificate { certificate: Box<AnyCertificate>, timeout_ms: Option<f64> },
    DeliverCertificates { timeout_ms: Option<f64> },
    GetProgress {},
}

pub struct Wallet {
    client: Arc<Client>,
    signer: Signer,
    handle: WalletHandle,
    stop_request: Notify,
}

impl Wallet {
    pub async fn open(
        client: Arc<Client>,
        id: Id,
        options: WalletOptions,
    ) -> Result<Arc<Self>, SdkError> {
        let (host, network) = (client.host.clone(), client.network.clone());
        let (signer, key) = match options.key {
            KeySource::Seed(seed) => {
                let key = SigningKey::from_seed(&seed);
                (Signer::Key(key.clone()), AccountKey::Local(key))
            }
            KeySource::Signer(public_key) => {
                let address = Address(*public_key);
                (
                    Signer::External { host: host.clone(), wallet: id, address },
                    AccountKey::External(address),
                )
            }
        };
        let mut store =
            HostStore::new(host.clone(), id, options.has_fencing, options.store_identity);
        if !store.load_contents(&network).await? {
            let origin =
                if options.is_generated { KeyOrigin::Generated } else { KeyOrigin::Imported };
            initialize_store(&mut store, signer.get_address(), origin)?;
        }
        let open_machine =
            || WalletMachine::open(network.clone(), key.clone(), store.clone(), rand::random());
        let mut machine = store.repeat_until_cached(open_machine).await??;
        machine.distrust_migrated_payments();
        options.device.map(|device| machine.set_device(device)).transpose()?;
        machine.commit_changes()?;
        store.force_commit().await?;

        let (dispatcher, handle) = Dispatcher::new(machine);
        let wallet = Arc::new(Self { client, signer, handle, stop_request: Notify::new() });
        host.spawn_task(wallet.clone().run_steps(dispatcher, store));
        Ok(wallet)
    }

    /// Waits for the step in progress. Unfinished payments stay queued.
    pub async fn close(&self) {
        self.stop_request.notify_one();
        self.handle.wait_until_stopped().await;
    }

    async fn run_steps(self: Arc<Self>, mut dispatcher: Dispatcher<HostStore>, store: HostStore) {
        let (host, address) = (&self.client.host, self.signer.get_address());
        let was_slow = &AtomicBool::new(false);
        let mut in_flight = pin!(Fuse::terminated());
        loop {
            let input = tokio::select! {
                biased;
                () = self.stop_request.notified() => return,
                Some(input) = dispatcher.wait_for_input(&mut in_flight, |time| host.sleep_until(time)) => input,
            };
            let failure_count = dispatcher.get_machine().get_route_failure_count();
            // The client has demoted every gateway whose request has failed.
            let is_demoted = input.has_failed_action();
            if let Err(error) =
                store.repeat_until_cached(|| dispatcher.prefetch_input(&input)).await
            {
                return dispatcher.stop_with_error(error);
            }
            let mut step = dispatcher.execute_step(host.get_time(), host.get_unix_time(), input);
            let has_changes = store.has_unflushed_changes();
            match store.flush_changes().await {
                Ok(()) => {}
                // Only the read of the fence has failed, so the answers may be outdated.
                Err(error @ WalletError::Io(_)) if !has_changes => step.fail_calls(&error),
                Err(error) => return dispatcher.stop_with_error(error),
            }
            let Ok(action) = dispatcher.publish_step(step) else { return };
            let has_failed = dispatcher.get_machine().get_route_failure_count() > failure_count;
            if (was_slow.swap(false, Relaxed) || has_failed) && !is_demoted {
                self.client.demote_current_gateway(address);
            }
            if let Some(action) = action {
                let result = actions::perform_action(&self.client, &self.signer, action);
                let timed = self.client.detect_slow_gateway(address, result);
                let record_speed = |(result, is_slow)| {
                    was_slow.store(is_slow, Relaxed);
                    result
                };
                in_flight.set(timed.map(record_speed).fuse());
            }
        }
    }

    pub async fn execute_call(&self, id: Id, call: WalletCall) -> Result<Value, SdkError> {
        let (handle, Client { host, network, .. }) = (&self.handle, &*self.client);
        match call {
            WalletCall::Pay { payment, timeout_ms } => {
                let payment = self.parse_payment(&payment)?;
                let receipt = match self.compute_deadline(timeout_ms) {
                    Some(time) => {
                        handle.pay_with_deadline(payment, time, host.sleep_until(time)).await?
                    }
                    None => handle.pay(payment).await?,
                };
                self.client.emit_receipt(id, 0, &receipt).await?;
            }
            WalletCall::Refund { refund, timeout_ms } => {
                let refund = handle.refund(self.parse_refund(*refund)?);
                let receipt = self.limit_wait(timeout_ms, refund).await?;
                self.client.emit_receipt(id, 0, &receipt).await?;
            }
            WalletCall::Enqueue { payments } => {
                let payments: Result<_, _> =
                    payments.into_iter().map(|payment| self.parse_payment(&payment)).collect();
                emit_results(&self.client, id, handle.enqueue_requests(payments?).await?);
            }
            WalletCall::PreparePayment { recipient, timeout_ms } => {
                let quote = handle.prepare_payment(network.parse_address(&recipient)?);
                return Ok(Value::PaymentQuote(self.limit_wait(timeout_ms, quote).await?.into()));
            }
            WalletCall::ListUnfinished {} => {
                let payments = handle.list_unfinished().await?;
                let values =
                    payments.iter().map(|payment| UnfinishedPayment::new(network, payment));
                return Ok(Value::UnfinishedPayments(values.collect()));
            }
            WalletCall::CancelPayments { keys } => {
                handle.cancel_payments(parse_keys(&keys)?).await?
            }
            WalletCall::ListFailed {} => {
                let payments = handle.list_failed().await?;
                let values = payments.iter().map(|payment| FailedPayment::new(network, payment));
                let mut values = Vec::from_iter(values);
                for value in &mut values {
                    self.client.complete_proof(&mut value.error).await;
                }
                return Ok(Value::FailedPayments(values));
            }
            WalletCall::ForgetFailed { keys } => handle.forget_failed(parse_keys(&keys)?).await?,
            WalletCall::Synchronize { timeout_ms } => {
                return Ok(Value::Progress(
                    self.limit_wait(timeout_ms, handle.synchronize()).await?.into(),
                ));
            }
            WalletCall::Restore { accept_quorum, timeout_ms } => {
                let policy = if accept_quorum {
                    RestorePolicy::Quorum
                } else {
                    RestorePolicy::AllValidators
                };
                return Ok(Value::Progress(
                    self.limit_wait(timeout_ms, self.restore(policy)).await?.into(),
                ));
            }
            WalletCall::ConfirmRepeats { keys } => {
                handle.confirm_repeats(parse_keys(&keys)?).await?
            }
            WalletCall::AcceptMissingHistory {} => handle.accept_missing_history().await?,
            WalletCall::ReceiveCertificate { certificate, timeout_ms } => {
                self.limit_wait(timeout_ms, handle.receive_certificate(certificate.parse()?))
                    .await?;
            }
            WalletCall::DeliverCertificates { timeout_ms } => {
                self.limit_wait(timeout_ms, handle.deliver_certificates()).await?;
            }
            WalletCall::GetProgress {} => {
                return Ok(Value::Progress(self.read_progress().await?.into()));
            }
        }
        Ok(Value::None)
    }

    /// Succeeds even if the indexers lack some of the other copies' transfers.
    async fn restore(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        let _refund_guard = self.handle.mark_restoring();
        self.handle.restore_sequence(policy).await?;
        for url in &self.client.network.list_indexers(&self.signer.get_address()) {
            for sequences in self.handle.get_progress()?.into_missing_batches() {
                let results =
                    actions::fetch_certificates(&self.client, url, &self.signer, sequences).await;
                let has_failed = results.iter().any(actions::is_indexer_failure);
                self.handle.import_certificates(results.into_iter().flatten().collect()).await?;
                if has_failed {
                    break;
                }
            }
        }
        self.handle.get_progress()
    }

    /// Returns the progress after every earlier call has taken effect.
    async fn read_progress(&self) -> Result<Progress, WalletError> {
        self.handle.enqueue(Vec::new()).await?;
        self.handle.get_progress()
    }

    async fn limit_wait<T>(
        &self,
        timeout_ms: Option<f64>,
        operation: impl Future<Output = Result<T, WalletError>>,
    ) -> Result<T, SdkError> {
        let Some(deadline) = self.compute_deadline(timeout_ms) else { return Ok(operation.await?) };
        if let Some(result) = self.client.host.run_until(deadline, operation).await {
            return Ok(result?);
        }
        let cause = describe_delay(&self.read_progress().await?.obstacle);
        Err(SdkError::Wallet {
            code: "timeout",
            detail: format!("not finished at its timeout: {cause}"),
        })
    }

    fn compute_deadline(&self, timeout_ms: Option<f64>) -> Option<Duration> {
        Some(self.client.host.get_time() + convert_milliseconds(timeout_ms?))
    }

    fn parse_payment(
        &self,
        (key, credit, expires_at_ms): &HostPayment,
    ) -> Result<PaymentRequest, SdkError> {
        let payment = Payment { key: key.parse()?, output: credit.parse(&self.client.network)? };
        Ok(PaymentRequest { payment, expires_at: parse_expiry(*expires_at_ms)? })
    }

    fn parse_refund(&self, refund: HostRefund) -> Result<Refund, SdkError> {
        let HostRefund { certificate, output_index, key, amount, recipient } = refund;
        let network = &self.client.network;
        let mut refund = Refund::new(network, &certificate.parse()?, output_index)?;
        if let Some(recipient) = recipient {
            refund = refund.with_recipient(network.parse_address(&recipient)?);
        }
        match (key, amount) {
            (None, None) => Ok(refund),
            (Some(key), None) => Ok(refund.with_key(key.parse()?)),
            (Some(key), Some(amount)) => Ok(refund.with_amount(key.parse()?, Amount(amount))),
            (None, Some(_)) => {
                Err(SdkError::report_malformed("a refund with `amount` needs `key`"))
            }
        }
    }
}

fn parse_keys(keys: &[String]) -> Result<Vec<IdempotencyKey>, WalletError> {
    keys.iter().map(|key| key.parse()).collect()
}

/// Emits the results that exist now, so that they precede the call's own, and each other when it exists.
fn emit_results(client: &Arc<Client>, id: Id, payments: Vec<PendingPayment>) {
    for (index, payment) in (0..).zip(payments) {
        let (host, client) = (&client.host, client.clone());
        // A million of these wait at once, so the large future exists only once there is a result.
        let emit_result = async move {
            let result = payment.wait_for_receipt().await;
            Box::pin(emit_payment_result(&client, id, index, result)).await
        };
        let mut task = emit_result.boxed();
        if task.as_mut().now_or_never().is_none() {
            host.spawn_task(task);
        }
    }
}

async fn emit_payment_result(
    client: &Client,
    id: Id,
    index: u32,
    result: Result<Receipt, WalletError>,
) {
    let result = match result {
        Ok(receipt) => client.emit_receipt(id, index, &receipt).await,
        Err(error) => Err(error.into()),
    };
    if let Err(mut error) = result {
        client.complete_proof(&mut error).await;
        client.host.emit_event(Event::Error { id, index: Some(index), error });
    }
}

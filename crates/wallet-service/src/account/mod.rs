//! The accounts that have work. Each has one task, and an idle account has no memory at all.

mod payments;
mod pending_count;
mod restore;
mod rollback;
mod store_view;
mod worker;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use metrics::{Gauge, gauge};
use parking_lot::Mutex;
use quorumpay_protocol::Network;
use quorumpay_service::Clock;
use quorumpay_wallet::{IdempotencyKey, KeyOrigin, Payment, initialize_store};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use self::{pending_count::PendingCount, store_view::StoreView, worker::Worker};
use crate::{
    AccountKeyHandle, ErrorCode, KeySource, ServiceError,
    routes::Routes,
    schema::{Restoration, RestoreOptions},
    store::{
        AccountRecord, BatchedStore, Owner, PARTITION_COUNT, PaymentRecord, Rollback,
        compute_partition,
    },
};

/// Each takes about 1 KB.
const MAX_PENDING_PAYMENTS: usize = 500_000;

#[derive(Clone)]
pub(crate) struct NewPayment {
    pub payment: Payment,
    /// In microseconds since the Unix epoch.
    pub expires_at: Option<i64>,
    pub is_repeat_confirmed: bool,
}

/// What only the owner of an account can do.
#[derive(Clone)]
pub(crate) enum Command {
    Pay(NewPayment),
    Cancel(IdempotencyKey),
    Restore(RestoreOptions),
}

pub(crate) enum Answer {
    /// The durable record and, if it is pending, the channel of the one that ends it.
    Payment(Arc<PaymentRecord>, Option<oneshot::Receiver<Arc<PaymentRecord>>>),
    Restoration(Restoration),
}

type Responder = oneshot::Sender<Result<Answer, ServiceError>>;

pub(crate) struct Call {
    command: Command,
    responder: Responder,
    /// One of [`MAX_PENDING_PAYMENTS`].
    pending_count: Option<PendingCount>,
}

/// A channel allocates 32 messages at once, so they are boxed.
type Inbox = mpsc::UnboundedReceiver<Box<Call>>;
type Workers = HashMap<String, mpsc::UnboundedSender<Box<Call>>>;

/// What all workers share.
pub(crate) struct Accounts {
    pub network: Arc<Network>,
    pub store: BatchedStore,
    pub routes: Routes,
    /// By partition.
    pub owners: watch::Sender<Vec<Owner>>,
    /// Notified when an active account may lack a worker.
    pub scan_request: Notify,
    /// Ends every worker, as a crash would.
    pub shutdown: CancellationToken,
    rollback: Mutex<Rollback>,
    keys: Arc<dyn KeySource>,
    clock: Clock,
    /// By partition.
    workers: Vec<Mutex<Workers>>,
    max_worker_count: usize,
    worker_permits: Arc<Semaphore>,
    /// Whether stored payments wait for a permit. No payment is accepted meanwhile, so that busy accounts release theirs.
    is_resumption_waiting: AtomicBool,
    /// The payments in calls and in the workers' queues.
    pending_total: Arc<AtomicUsize>,
    worker_gauge: Gauge,
}

impl Accounts {
    pub fn new(
        network: Arc<Network>,
        store: BatchedStore,
        keys: Arc<dyn KeySource>,
        max_worker_count: usize,
    ) -> Self {
        gauge!("quorumpay_wallet_service_max_active_accounts").set(max_worker_count as f64);
        payments::register_result_counters();
        Self {
            routes: Routes::connect(network.clone()),
            network,
            store,
            owners: watch::Sender::new(vec![Owner::Unknown; PARTITION_COUNT]),
            scan_request: Notify::new(),
            shutdown: CancellationToken::new(),
            rollback: Rollback::NONE.into(),
            keys,
            clock: Clock::new(),
            workers: (0..PARTITION_COUNT).map(|_| Mutex::default()).collect(),
            max_worker_count,
            worker_permits: Semaphore::new(max_worker_count.min(Semaphore::MAX_PERMITS)).into(),
            is_resumption_waiting: AtomicBool::new(false),
            pending_total: Arc::default(),
            worker_gauge: gauge!("quorumpay_wallet_service_active_accounts"),
        }
    }

    pub fn count_pending(&self) -> usize {
        self.pending_total.load(Relaxed)
    }

    pub fn owns_partition(&self, partition: u8) -> bool {
        self.owners.borrow()[usize::from(partition)] == Owner::Local
    }

    /// Returns the record of a wallet that has never signed.
    pub async fn build_new_record(&self, name: &str) -> Result<AccountRecord, ServiceError> {
        let address = self.load_key(name).await?.key.get_address();
        let mut view = StoreView::default();
        initialize_store(&mut view, address, KeyOrigin::Generated)?;
        view.set_tracked_history(true)?;
        Ok(AccountRecord {
            name: name.into(),
            address: self.network.format_address(&address),
            version: 0,
            next_sequence: 0,
            is_active: false,
            state: view.encode_state(),
        })
    }

    /// Queues `command` for the worker of `account`.
    pub fn send_command(
        self: &Arc<Self>,
        account: &str,
        command: Command,
    ) -> Result<oneshot::Receiver<Result<Answer, ServiceError>>, ServiceError> {
        let mut pending_count =
            matches!(command, Command::Pay(_)).then(|| PendingCount::new(&self.pending_total));
        if pending_count.as_mut().is_some_and(|own| own.set_count(1) > MAX_PENDING_PAYMENTS) {
            let detail = format!("this instance holds {MAX_PENDING_PAYMENTS} pending payments");
            return Err(ServiceError::new(ErrorCode::Overloaded, detail));
        }
        if pending_count.is_some() && self.is_resumption_waiting.load(Relaxed) {
            return Err(self.build_limit_error());
        }
        let (responder, answer) = oneshot::channel();
        self.start_worker(account, Some(Call { command, responder, pending_count }), None)?;
        Ok(answer)
    }

    /// Starts the worker of `account` unless it runs. It waits for a permit, and gets that before any request.
    pub async fn resume_account(self: &Arc<Self>, account: &str) -> Result<(), ServiceError> {
        if self.workers[usize::from(compute_partition(account))].lock().contains_key(account) {
            return Ok(());
        }
        let mut permit = self.worker_permits.clone().try_acquire_owned().ok();
        if permit.is_none() {
            self.is_resumption_waiting.store(true, Relaxed);
            permit = self.worker_permits.clone().acquire_owned().await.ok();
            self.is_resumption_waiting.store(false, Relaxed);
        }
        self.start_worker(account, None, permit)
    }

    fn build_limit_error(&self) -> ServiceError {
        let detail = format!(
            "this instance has {} active accounts (`max_active_accounts`)",
            self.max_worker_count
        );
        ServiceError::new(ErrorCode::Overloaded, detail)
    }

    /// Starts the worker of `account` unless it runs, and passes it `call`.
    fn start_worker(
        self: &Arc<Self>,
        account: &str,
        call: Option<Call>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<(), ServiceError> {
        let mut workers = self.workers[usize::from(compute_partition(account))].lock();
        let mut task = None;
        if !workers.contains_key(account) {
            let permit = permit.map_or_else(|| self.worker_permits.clone().try_acquire_owned(), Ok);
            let permit = permit.map_err(|_| self.build_limit_error())?;
            let (sender, inbox) = mpsc::unbounded_channel();
            workers.insert(account.into(), sender);
            task = Some(self.clone().run_worker(account.to_owned(), inbox, permit));
        }
        if let Some(call) = call {
            workers[account].send(call.into()).ok();
        }
        drop(workers);
        task.map(tokio::spawn);
        Ok(())
    }

    async fn run_worker(
        self: Arc<Self>,
        name: String,
        mut inbox: Inbox,
        _permit: OwnedSemaphorePermit,
    ) {
        self.worker_gauge.increment(1);
        loop {
            let mut calls = Vec::new();
            let result = tokio::select! {
                biased;
                result = Worker::serve_account(&self, &name, &mut inbox, &mut calls) => result,
                () = self.shutdown.cancelled() => return,
            };
            if let Err(error) = result {
                match error.code {
                    ErrorCode::UnknownAccount => {}
                    ErrorCode::Unavailable => self.scan_request.notify_one(),
                    _ => tracing::error!(account = name, error.detail, "the account has stopped"),
                }
                for call in calls {
                    call.responder.send(Err(error.clone())).ok();
                }
            }
            let mut workers = self.workers[usize::from(compute_partition(&name))].lock();
            if inbox.is_empty() {
                workers.remove(&name);
                return self.worker_gauge.decrement(1);
            }
        }
    }

    async fn load_key(&self, account: &str) -> Result<AccountKeyHandle, ServiceError> {
        self.keys.load_key(account).await.map_err(|error| {
            ServiceError::new_unavailable(format_args!(
                "cannot load the key of {account:?}: {error}"
            ))
        })
    }
}

//! The wallets that run as tasks of their worker's thread, and send their requests with the wallet's own code.
//!
//! | module | decides the requests of |
//! | --- | --- |
//! | [`emulation`] | a `"wallet"` arrival. It becomes a task only if the worker's first preflight proves too little |
//! | [`sdk`] | an `"sdk"` payment |
//!
//! Every task ends with the drain. A transfer that has left the generator by then goes to the worker, which
//! makes it final. So the ledger is exact. A payment with an expiry time may be revoked, so its wallet continues
//! until it has a result, or until the thread has closed no slot for [`SETTLEMENT_TIMEOUT`].

mod emulation;
mod sdk;
mod session;

use std::{collections::HashMap, pin::pin, sync::Arc};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use quorumpay_client::{Client, ClientConfig, Failure, Route};
use quorumpay_protocol::{AccountState, Certificate, preflight::Preflight};
use quorumpay_wallet::WalletError;
use rand::{Rng, SeedableRng};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep_until},
};

pub use self::emulation::{build_payment_preflight, is_payment_prepared};
use self::session::Session;
use super::{
    Plan,
    job::{Job, Payment, PreflightPurpose, Task},
    recorder::ArrivalResult,
    schedule::{Arrival, Random},
    worker::SETTLEMENT_TIMEOUT,
};
use crate::{
    report::{Measurements, RequestCounts, RequestKind},
    workload::{ClientKind, Interface},
};

/// The share of the open file limit for state queries. Wallets on the direct route take as much again.
const DESCRIPTOR_SHARE: f64 = 0.4;
/// Each takes one of the 28,000 ephemeral ports for a validator, and a closed one keeps it for a while.
const MAX_CONNECTED_WALLETS: usize = 4096;
/// The tasks of one source and shard.
const MAX_WALLETS: usize = 1 << 16;

/// The permits of concurrent wallets in all threads. Further ones wait.
pub struct WalletLimits {
    /// By the index of the source.
    permits: Vec<Arc<Semaphore>>,
    /// For the wallets that open connections of their own.
    connection_permits: Arc<Semaphore>,
}

impl WalletLimits {
    pub fn new(plan: &Plan) -> Result<Self> {
        let descriptor_count =
            quorumpay_service::raise_open_file_limit()? as f64 * DESCRIPTOR_SHARE;
        let connected_count = (descriptor_count as usize / plan.network.get_committee().get_size())
            .clamp(1, MAX_CONNECTED_WALLETS);
        let permits = plan.workload.traffic.iter().map(|_| Arc::new(Semaphore::new(MAX_WALLETS)));
        Ok(Self {
            permits: permits.collect(),
            connection_permits: Semaphore::new(connected_count).into(),
        })
    }
}

/// What the tasks of one source and thread share.
struct WalletSource {
    plan: Arc<Plan>,
    clients: Vec<Client>,
    permits: Arc<Semaphore>,
    connection_permits: Arc<Semaphore>,
    statistics: Mutex<Statistics>,
}

#[derive(Default)]
struct Statistics {
    requests: RequestCounts,
    has_waited_for_permit: bool,
}

impl WalletSource {
    fn count_request(&self, arrival: &Arrival, kind: RequestKind) {
        if arrival.time >= self.plan.workload.warmup {
            self.statistics.lock().requests.add_count(kind, 1);
        }
    }
}

/// How the task of an arrival has ended.
pub enum WalletResult {
    Read(AccountState),
    /// The worker must sign the job's transfer, and submit it.
    Prepared,
    /// A real wallet has returned a receipt. The future is its delivery.
    Final(Arc<Certificate>, BoxFuture<'static, ()>),
    /// A real wallet has ended the payment as expired, with the cancellation if it has closed the slot.
    NeverPaid {
        cancellation: Option<Arc<Certificate>>,
        is_signed: bool,
        delivery: BoxFuture<'static, ()>,
    },
    /// The drain has ended, and no transfer has left the generator.
    Expired,
    /// A wallet with an expiry time has no result, and may have sent its transfer or revoked its slot.
    Stalled,
    Failed(WalletError),
}

enum PaymentStep {
    RunSdk,
    /// The worker's preflight was refused, or this one has failed.
    Recover(Option<Preflight>),
}

/// The wallets of one thread.
pub struct Wallets {
    /// By the index of the source. A raw one has no client.
    sources: Vec<Arc<WalletSource>>,
    /// A delivery has no result.
    tasks: JoinSet<Option<(Job, WalletResult)>>,
    deadline: Instant,
    /// That of the payments with an expiry time.
    settlement_deadline: Arc<Mutex<Instant>>,
}

impl Wallets {
    /// `list_connections` returns the index and the home gateway of each connection that a source has for its
    /// submissions. Each gets a client, which the sources of that connection share.
    pub fn connect(
        plan: &Arc<Plan>,
        limits: &WalletLimits,
        list_connections: impl Fn(usize) -> Vec<(usize, Option<usize>)>,
    ) -> Self {
        let mut shared_clients = HashMap::new();
        let sources = plan.workload.traffic.iter().enumerate().map(|(index, traffic)| {
            let is_direct = traffic.interface == Interface::Direct;
            let route = if is_direct { Route::Direct } else { Route::Gateways };
            let connect = |(connection, home_gateway)| {
                let config = ClientConfig { home_gateway, ..ClientConfig::new(route) };
                let connect = || Client::connect(plan.network.clone(), config);
                shared_clients.entry(connection).or_insert_with(connect).clone()
            };
            let clients = match traffic.client {
                ClientKind::Raw => Vec::new(),
                _ => list_connections(index).into_iter().map(connect).collect(),
            };
            let (plan, permits) = (plan.clone(), limits.permits[index].clone());
            let connection_permits = limits.connection_permits.clone();
            Arc::new(WalletSource {
                plan,
                clients,
                permits,
                connection_permits,
                statistics: Mutex::default(),
            })
        });
        let deadline = Instant::from(plan.start + plan.get_drain_end());
        let settlement_deadline = Arc::new(Mutex::new(deadline + SETTLEMENT_TIMEOUT));
        Self { sources: sources.collect(), tasks: JoinSet::new(), deadline, settlement_deadline }
    }

    /// Takes note that a slot has been closed now.
    pub fn extend_settlement_deadline(&self) {
        *self.settlement_deadline.lock() = self.deadline.max(Instant::now()) + SETTLEMENT_TIMEOUT;
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.len()
    }

    /// Continues the arrival of `job`, whose preflight has `failure` or else a proof that is not enough.
    pub fn recover_preflight(&mut self, job: Job, failure: Option<Failure>) {
        let Task::Preflight(task) = job.task else { return };
        let (mut session, deadline) = (self.create_session(job.arrival), self.deadline);
        session.is_shed = failure == Some(Failure::Overloaded);
        match task.purpose {
            PreflightPurpose::Payment(payment) => {
                let failed = failure.is_some().then_some(task.signed.preflight);
                self.spawn_payment(session, payment, PaymentStep::Recover(failed));
            }
            PreflightPurpose::Read { address, min_sequence } => {
                self.tasks.spawn(async move {
                    let read = async {
                        let _permit = session.acquire_permit().await;
                        session.handle_failure().await;
                        // Boxed, so that an arrival that waits for its permit is small.
                        Box::pin(session.read_account(address, min_sequence)).await
                    };
                    let state = run_until(deadline, read).await;
                    let result = state.map_or(WalletResult::Expired, WalletResult::Read);
                    Some((build_job(&session, Task::Read { address, min_sequence }), result))
                });
            }
            PreflightPurpose::Delivery(certified) => self.start_delivery(
                emulation::recover_delivery(session, certified, failure.is_some()).boxed(),
            ),
        }
    }

    /// Starts `payment`, whose transfer is debited and unsigned. A real wallet replaces that with its own.
    pub fn start_sdk_payment(&mut self, arrival: Arrival, payment: Box<Payment>) {
        self.spawn_payment(self.create_session(arrival), payment, PaymentStep::RunSdk);
    }

    fn spawn_payment(
        &mut self,
        mut session: Session,
        mut payment: Box<Payment>,
        step: PaymentStep,
    ) {
        let deadline = self.deadline;
        let expires_in = session.get_plan().workload.traffic[session.arrival.source].expires_in;
        let settlement_deadline = expires_in.map(|_| self.settlement_deadline.clone());
        self.tasks.spawn(async move {
            let Some(_permit) = run_until(deadline, session.acquire_permit()).await else {
                return Some((build_job(&session, Task::Payment(payment)), WalletResult::Expired));
            };
            let signed = &mut payment.signed;
            let pay = async {
                session.enable_fallback_routes();
                let PaymentStep::Recover(failed) = step else {
                    let is_reopened = draw_reopening(session.get_plan(), &session.arrival);
                    return sdk::make_payment(&mut session, signed, is_reopened).boxed().await;
                };
                let slot = *signed.transfer.get_slot();
                emulation::recover_payment(&mut session, slot, failed).boxed().await;
                WalletResult::Prepared
            };
            let result = match settlement_deadline {
                Some(deadline) => run_until_stalled(&deadline, pay).await,
                None => match run_until(deadline, pay).await {
                    Some(result) => result,
                    None if session.has_sent_transfer => WalletResult::Prepared,
                    None => WalletResult::Expired,
                },
            };
            Some((build_job(&session, Task::Payment(payment)), result))
        });
    }

    /// Counts a request of the worker, unless `arrival` has a raw client.
    pub fn count_request(&self, arrival: &Arrival, kind: RequestKind) {
        let source = &self.sources[arrival.source];
        if !source.clients.is_empty() {
            source.count_request(arrival, kind);
        }
    }

    pub fn start_delivery(&mut self, delivery: BoxFuture<'static, ()>) {
        if Instant::now() < self.deadline {
            self.tasks.spawn(run_until(self.deadline, delivery).map(|_| None));
        }
    }

    /// Waits until a task has ended, forever if there is none. Cancel-safe.
    pub async fn receive_results(&mut self) -> Result<Vec<(Job, WalletResult)>> {
        let Some(first) = self.tasks.join_next().await else { return std::future::pending().await };
        let others = std::iter::from_fn(|| self.tasks.try_join_next());
        let results = std::iter::once(first).chain(others).filter_map(Result::transpose);
        results.collect::<Result<_, _>>().context("the task of a wallet panicked")
    }

    pub fn record_statistics(&self, measurements: &mut Measurements) {
        for (source, total) in self.sources.iter().zip(&mut measurements.sources) {
            let statistics = source.statistics.lock();
            total.requests.merge(&statistics.requests);
            if statistics.has_waited_for_permit {
                measurements.warnings.insert(format!(
                    "arrivals of `{}` waited at the generator's limit of concurrent wallets, so the \
                     network got fewer requests than independent wallets would send",
                    total.name
                ));
            }
        }
    }

    fn create_session(&self, arrival: Arrival) -> Session {
        Session::new(self.sources[arrival.source].clone(), arrival)
    }
}

/// Unlike `timeout_at`, it checks `deadline` first. Otherwise each expiring task would pass its permit to a
/// waiting one, and the whole backlog would send its first requests after the drain.
async fn run_until<T>(deadline: Instant, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = sleep_until(deadline) => None,
        output = future => Some(output),
    }
}

/// Runs `payment` until `deadline`, which may move meanwhile.
async fn run_until_stalled(
    deadline: &Mutex<Instant>,
    payment: impl Future<Output = WalletResult>,
) -> WalletResult {
    let mut payment = pin!(payment);
    loop {
        let time = *deadline.lock();
        if time <= Instant::now() {
            return WalletResult::Stalled;
        }
        if let Some(result) = run_until(time, &mut payment).await {
            return result;
        }
    }
}

fn build_job(session: &Session, task: Task) -> Job {
    let expiry_result =
        if session.is_shed { ArrivalResult::Shed } else { ArrivalResult::Unfinished };
    Job { expiry_result, ..Job::new(session.arrival, task, None) }
}

/// The result depends neither on the client nor on the thread, so equal arrivals make equal requests.
fn draw_reopening(plan: &Plan, arrival: &Arrival) -> bool {
    Random::seed_from_u64(plan.traffic_seed ^ arrival.time.as_nanos() as u64)
        .random_bool(plan.workload.traffic[arrival.source].reopen_ratio)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quorumpay_protocol::{Amount, Memo, Output, SignedTransfer};

    use super::*;
    use crate::generator::{outputs::build_transfer, tests::create_plan};

    /// No validator answers, so the wallet gets no result.
    #[tokio::test(start_paused = true)]
    async fn expiring_payment_stays_with_its_wallet_while_other_slots_close() {
        let plan = Arc::new(create_plan(
            "{ name = 'checkout', kind = 'payment', rate = 1, client = 'sdk', interface = 'direct', expires_in_s = 9 }",
        ));
        let limits = WalletLimits::new(&plan).unwrap();
        let mut wallets = Wallets::connect(&plan, &limits, |_| vec![(0, None)]);
        let output = Output {
            recipient: plan.accounts.get_address(1),
            amount: Amount(1),
            memo: Memo::default(),
        };
        let slot = plan.sender_states.get_next_slot(0);
        let transfer = build_transfer(slot, [output].into(), &mut Random::seed_from_u64(0));
        let payment = Box::new(Payment {
            signed: SignedTransfer { transfer, signature: [0; 64] },
            sender: Some(0),
            recipients: [1].into(),
            remaining_count: 0,
            recipient_key: None,
            notify_spendable: false,
        });
        wallets.start_sdk_payment(Arrival { source: 0, time: Duration::ZERO, sender: 0 }, payment);
        let closing_time = wallets.deadline + SETTLEMENT_TIMEOUT / 2;
        sleep_until(closing_time).await;
        wallets.extend_settlement_deadline();
        let results = wallets.receive_results().await.unwrap();
        assert!(matches!(results[..], [(_, WalletResult::Stalled)]));
        assert!(Instant::now() >= closing_time + SETTLEMENT_TIMEOUT);
    }
}

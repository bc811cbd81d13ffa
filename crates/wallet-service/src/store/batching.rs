//! Groups the reads and commits of all accounts. A group is what has arrived during the previous one, so a
//! request never waits for a timer.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use metrics::{counter, histogram};
use parking_lot::Mutex;
use quorumpay_protocol::codec;
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    AccountCommit, AccountRecord, Database, PaymentRecord, ReadStart, RollbackDetector,
    compute_partition, convert_error, watermark::Watermark,
};
use crate::ServiceError;

/// A group closes at this number of rows, which take PostgreSQL about 100 ms.
const MAX_GROUP_ROWS: usize = 8192;
/// The reads that one account queues at once, so that those of its backlog alternate with other accounts'.
pub(crate) const MAX_QUEUED_READS: usize = MAX_GROUP_ROWS;
/// The concurrent groups of each kind of read.
const READER_COUNT: usize = 2;
/// The payments whose lookups are remembered, in 9 MB.
const MAX_CONFIRMED_PAYMENTS: usize = 400_000;
/// A load balancer sends an instance that is not ready no request, whose commit could end the failure.
const FAILURE_DURATION: Duration = Duration::from_secs(15);

struct QueuedRequest<Input, Output> {
    input: Input,
    row_count: usize,
    responder: oneshot::Sender<Result<Output, ServiceError>>,
}

/// Each account's worker awaits its requests, which bounds the queues.
struct Batcher<Input, Output> {
    queues: Vec<mpsc::UnboundedSender<QueuedRequest<Input, Output>>>,
}

type Execute<Context, Input, Output> =
    for<'a> fn(&'a Context, Vec<Input>) -> BoxFuture<'a, anyhow::Result<Vec<Output>>>;

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// Starts a queue and a task for each of `contexts`. The task ends when the batcher is dropped.
    fn start<Context: Send + Sync + 'static>(
        contexts: impl IntoIterator<Item = Context>,
        execute: Execute<Context, Input, Output>,
    ) -> Self {
        let start_queue = |context| {
            let (queue, requests) = mpsc::unbounded_channel();
            tokio::spawn(Self::serve_queue(context, requests, execute));
            queue
        };
        Self { queues: contexts.into_iter().map(start_queue).collect() }
    }

    async fn serve_queue<Context>(
        context: Context,
        mut requests: mpsc::UnboundedReceiver<QueuedRequest<Input, Output>>,
        execute: Execute<Context, Input, Output>,
    ) {
        while let Some(first) = requests.recv().await {
            let (mut inputs, mut responders, mut row_count) = (Vec::new(), Vec::new(), 0);
            let mut next = Some(first);
            while let Some(request) = next.take() {
                inputs.push(request.input);
                responders.push(request.responder);
                row_count += request.row_count;
                if row_count < MAX_GROUP_ROWS {
                    next = requests.try_recv().ok();
                }
            }
            match execute(&context, inputs).await {
                Ok(outputs) => (responders.into_iter().zip(outputs))
                    .for_each(|(responder, output)| drop(responder.send(Ok(output)))),
                Err(error) => {
                    tracing::warn!(error = format!("{error:#}"), "the store has failed");
                    let error = convert_error(error);
                    responders.into_iter().for_each(|each| drop(each.send(Err(error.clone()))));
                }
            }
        }
    }

    /// Queues `input` before the result is polled. One partition always has the same queue, so no two
    /// transactions lock one lease.
    fn submit_request(
        &self,
        partition: u8,
        input: Input,
        row_count: usize,
    ) -> impl Future<Output = Result<Output, ServiceError>> + use<Input, Output> {
        let (responder, result) = oneshot::channel();
        let queue = &self.queues[usize::from(partition) % self.queues.len()];
        queue.send(QueuedRequest { input, row_count, responder }).ok();
        async { result.await.map_err(|_| ServiceError::new_unavailable("the store is closed"))? }
    }
}

type Reader<Key, Value> = Batcher<Key, anyhow::Result<Option<Value>>>;

impl<Key: Send + 'static, Value: Send + 'static> Reader<Key, Value> {
    /// Queues the read of `account`'s `key` before the result is polled.
    fn read_value(
        &self,
        account: &str,
        key: Key,
    ) -> impl Future<Output = Result<Option<Value>, ServiceError>> + use<Key, Value> {
        let result = self.submit_request(compute_partition(account), key, 1);
        async { result.await?.map_err(convert_error) }
    }
}

pub(crate) struct BatchedStore {
    pub database: Arc<dyn Database>,
    accounts: Reader<String, AccountRecord>,
    entries: Reader<(String, Vec<u8>), Vec<u8>>,
    payments: Reader<(String, String), PaymentRecord>,
    commits: Batcher<AccountCommit, bool>,
    confirmations: Batcher<ReadStart, ()>,
    checks: Batcher<ReadStart, ()>,
    /// The hash of each record that a lookup has confirmed, with the last rollback of that time.
    confirmed_payments: Mutex<HashSet<u128>>,
    last_failure: LastFailure,
}

/// The time and the error of the last group of commits, if that has failed.
type LastFailure = Arc<Mutex<Option<(Instant, String)>>>;

struct Writer {
    database: Arc<dyn Database>,
    watermark: Arc<Watermark>,
    last_failure: LastFailure,
}

impl BatchedStore {
    pub fn start(database: Arc<dyn Database>, detector: &RollbackDetector) -> Self {
        let (list_readers, last_failure) =
            (|| vec![database.clone(); READER_COUNT], LastFailure::default());
        let writers = detector.watermarks[2..].iter().cloned().map(|watermark| Writer {
            database: database.clone(),
            watermark,
            last_failure: last_failure.clone(),
        });
        Self {
            accounts: Batcher::start(list_readers(), |db, names| db.read_accounts(names)),
            entries: Batcher::start(list_readers(), |db, keys| db.read_entries(keys)),
            payments: Batcher::start(list_readers(), |db, keys| db.read_payments(keys)),
            commits: Batcher::start(writers, |writer, commits| {
                Box::pin(async {
                    let result = writer.commit_group(commits).await;
                    let describe =
                        |error| (Instant::now(), format!("a commit has failed: {error:#}"));
                    *writer.last_failure.lock() = result.as_ref().err().map(describe);
                    result
                })
            }),
            confirmations: Batcher::start(
                [(database.clone(), detector.watermarks.clone())],
                |(db, watermarks), starts: Vec<ReadStart>| {
                    let counters = watermarks.iter().map(|each| each.get_counter()).collect();
                    let earliest = *starts.iter().min().expect("a group is not empty");
                    Box::pin(async move {
                        let values = db.confirm_reads(earliest, counters).await?;
                        for (watermark, value) in watermarks.iter().zip(values) {
                            watermark.raise_value(value, earliest.rollback_id).await?;
                        }
                        Ok(vec![(); starts.len()])
                    })
                },
            ),
            checks: Batcher::start(
                [(database.clone(), detector.watermarks.clone())],
                |(db, watermarks), starts: Vec<ReadStart>| {
                    let counters = watermarks.iter().map(|each| each.get_counter()).collect();
                    let earliest = *starts.iter().min().expect("a group is not empty");
                    Box::pin(async move {
                        db.check_reads(earliest, counters).await.map(|()| vec![(); starts.len()])
                    })
                },
            ),
            confirmed_payments: Mutex::default(),
            database,
            last_failure,
        }
    }

    /// Returns the error of the last group of commits, if that is recent.
    pub fn get_commit_failure(&self) -> Option<String> {
        let (time, error) = self.last_failure.lock().clone()?;
        (time.elapsed() < FAILURE_DURATION).then_some(error)
    }

    pub async fn find_account(&self, name: &str) -> Result<Option<AccountRecord>, ServiceError> {
        self.accounts.read_value(name, name.into()).await
    }

    /// Fails with `unknown_account` unless `name` is created.
    pub async fn read_account(&self, name: &str) -> Result<AccountRecord, ServiceError> {
        self.find_account(name).await?.ok_or_else(|| ServiceError::new_unknown_account(name))
    }

    /// Fails if another worker has committed to the account since `record`. Otherwise every earlier read of its
    /// entries and payments belongs to that version.
    pub async fn check_version(&self, record: &AccountRecord) -> Result<(), ServiceError> {
        let is_current = self.read_account(&record.name).await?.version == record.version;
        is_current.then_some(()).ok_or_else(build_fencing_error)
    }

    /// Must precede an answer or an action that relies on the reads since `start`, unless a commit does.
    pub async fn confirm_reads(&self, start: ReadStart) -> Result<(), ServiceError> {
        self.confirmations.submit_request(0, start, 1).await
    }

    /// Like [`Self::confirm_reads`], for an answer with only `record`. A watermark already covers one that is unchanged
    /// since its last lookup, so polling it writes nothing.
    pub async fn confirm_payment(
        &self,
        start: ReadStart,
        record: &PaymentRecord,
    ) -> Result<(), ServiceError> {
        let hash = xxh3_128(&codec::encode(&(start.rollback_id, record)));
        if self.confirmed_payments.lock().contains(&hash) {
            return self.checks.submit_request(0, start, 1).await;
        }
        self.confirm_reads(start).await?;
        let mut confirmed = self.confirmed_payments.lock();
        if confirmed.len() == MAX_CONFIRMED_PAYMENTS {
            confirmed.clear();
        }
        confirmed.insert(hash);
        Ok(())
    }

    pub fn read_entry(
        &self,
        account: &str,
        key: &[u8],
    ) -> impl Future<Output = Result<Option<Vec<u8>>, ServiceError>> + use<> {
        self.entries.read_value(account, (account.into(), key.into()))
    }

    pub fn read_payment(
        &self,
        account: &str,
        key: &str,
    ) -> impl Future<Output = Result<Option<PaymentRecord>, ServiceError>> + use<> {
        self.payments.read_value(account, (account.into(), key.into()))
    }

    pub(super) async fn commit_account(&self, commit: AccountCommit) -> Result<(), ServiceError> {
        let partition = compute_partition(&commit.account.name);
        let row_count = commit.compute_weight();
        match self.commits.submit_request(partition, commit, row_count).await? {
            true => Ok(()),
            false => Err(build_fencing_error()),
        }
    }
}

fn build_fencing_error() -> ServiceError {
    ServiceError::new_unavailable(
        "another instance has taken the account, or the store has failed over",
    )
}

impl Writer {
    async fn commit_group(&self, commits: Vec<AccountCommit>) -> anyhow::Result<Vec<bool>> {
        let start = Instant::now();
        let rollback_id = commits.iter().map(|commit| commit.rollback_id).max().unwrap_or(0);
        let result = self.database.commit_accounts(commits, self.watermark.get_counter()).await?;
        self.watermark.raise_value(result.counter_value, rollback_id).await?;
        histogram!("quorumpay_wallet_service_group_commit_seconds").record(start.elapsed());
        let results = result.are_applied;
        let fenced_count = results.iter().filter(|is_applied| !**is_applied).count();
        counter!("quorumpay_wallet_service_account_commits_total").increment(results.len() as u64);
        counter!("quorumpay_wallet_service_fenced_commits_total").increment(fenced_count as u64);
        Ok(results)
    }
}

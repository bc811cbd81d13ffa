//! Groups the reads and commits of all accounts. A group is what has arrived during the previous one, so a
//! request never waits for a timer.

use std::{sync::Arc, time::Instant};

use futures::future::BoxFuture;
use metrics::{counter, histogram};
use tokio::sync::{mpsc, oneshot};

use super::{
    AccountCommit, AccountRecord, Database, PaymentRecord, compute_partition, convert_error,
};
use crate::ServiceError;

/// A group closes at this number of rows, which take PostgreSQL about 100 ms.
const MAX_GROUP_ROWS: usize = 8192;
/// The concurrent groups of each kind of read.
const READER_COUNT: usize = 2;

struct QueuedRequest<Input, Output> {
    input: Input,
    row_count: usize,
    responder: oneshot::Sender<Result<Output, ServiceError>>,
}

/// Each account's worker awaits its requests, which bounds the queues.
struct Batcher<Input, Output> {
    queues: Vec<mpsc::UnboundedSender<QueuedRequest<Input, Output>>>,
}

type Execute<Input, Output> =
    for<'a> fn(&'a dyn Database, Vec<Input>) -> BoxFuture<'a, anyhow::Result<Vec<Output>>>;

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// Starts a task for each queue, which ends when the batcher is dropped.
    fn start(
        database: &Arc<dyn Database>,
        queue_count: usize,
        execute: Execute<Input, Output>,
    ) -> Self {
        let start_queue = |_| {
            let (queue, requests) = mpsc::unbounded_channel();
            tokio::spawn(Self::serve_queue(database.clone(), requests, execute));
            queue
        };
        Self { queues: (0..queue_count).map(start_queue).collect() }
    }

    async fn serve_queue(
        database: Arc<dyn Database>,
        mut requests: mpsc::UnboundedReceiver<QueuedRequest<Input, Output>>,
        execute: Execute<Input, Output>,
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
            match execute(&*database, inputs).await {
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

pub(crate) struct BatchedStore {
    pub database: Arc<dyn Database>,
    accounts: Batcher<String, Option<AccountRecord>>,
    entries: Batcher<(String, Vec<u8>), Option<Vec<u8>>>,
    payments: Batcher<(String, String), Option<PaymentRecord>>,
    commits: Batcher<AccountCommit, bool>,
}

impl BatchedStore {
    pub fn start(database: Arc<dyn Database>) -> Self {
        let writer_count = database.get_writer_count();
        Self {
            accounts: Batcher::start(&database, READER_COUNT, |db, names| db.read_accounts(names)),
            entries: Batcher::start(&database, READER_COUNT, |db, keys| db.read_entries(keys)),
            payments: Batcher::start(&database, READER_COUNT, |db, keys| db.read_payments(keys)),
            commits: Batcher::start(&database, writer_count, |db, commits| {
                Box::pin(commit_group(db, commits))
            }),
            database,
        }
    }

    /// Fails with `unknown_account` unless `name` is created.
    pub async fn read_account(&self, name: &str) -> Result<AccountRecord, ServiceError> {
        let record = self.accounts.submit_request(compute_partition(name), name.into(), 1).await?;
        record.ok_or_else(|| ServiceError::new_unknown_account(name))
    }

    /// Fails if another worker has committed to the account since `record`. Otherwise every earlier read of its
    /// entries and payments belongs to that version.
    pub async fn check_version(&self, record: &AccountRecord) -> Result<(), ServiceError> {
        let is_current = self.read_account(&record.name).await?.version == record.version;
        is_current.then_some(()).ok_or_else(build_fencing_error)
    }

    pub fn read_entry(
        &self,
        account: &str,
        key: &[u8],
    ) -> impl Future<Output = Result<Option<Vec<u8>>, ServiceError>> + use<> {
        self.entries.submit_request(compute_partition(account), (account.into(), key.into()), 1)
    }

    pub fn read_payment(
        &self,
        account: &str,
        key: &str,
    ) -> impl Future<Output = Result<Option<PaymentRecord>, ServiceError>> + use<> {
        self.payments.submit_request(compute_partition(account), (account.into(), key.into()), 1)
    }

    pub async fn commit_account(&self, commit: AccountCommit) -> Result<(), ServiceError> {
        let partition = compute_partition(&commit.account.name);
        let row_count = 1 + commit.entries.len() + commit.payments.len();
        match self.commits.submit_request(partition, commit, row_count).await? {
            true => Ok(()),
            false => Err(build_fencing_error()),
        }
    }
}

fn build_fencing_error() -> ServiceError {
    ServiceError::new_unavailable("another instance has taken the account")
}

async fn commit_group(
    database: &dyn Database,
    commits: Vec<AccountCommit>,
) -> anyhow::Result<Vec<bool>> {
    let start = Instant::now();
    let results = database.commit_accounts(commits).await?;
    histogram!("quorumpay_wallet_service_group_commit_seconds").record(start.elapsed());
    let fenced_count = results.iter().filter(|is_applied| !**is_applied).count();
    counter!("quorumpay_wallet_service_account_commits_total").increment(results.len() as u64);
    counter!("quorumpay_wallet_service_fenced_commits_total").increment(fenced_count as u64);
    Ok(results)
}

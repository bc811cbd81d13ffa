//! What the wallet commands that use the network share: their options, client and timeout.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use quorumpay_client::{
    Client, ClientConfig, Failure, PendingReason, Route, estimate_direct_upload_time,
    find_access_failure, find_version_mismatch, replace_gateways,
};
use quorumpay_protocol::{AccountState, Network};
use quorumpay_wallet::{
    FileStore, Progress, RestoreState, RetryReason, RouteRotation, Wallet, WalletDirectory,
    WalletMachine, complete_copy_check, fetch_gateway_time, fetch_network_time,
};
use tokio::runtime::Runtime;

use super::unreported::mark_generated_keys;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    prompt::read_passphrase,
};

/// The wallet moves to its next route when the client times out, so it reaches the direct one
/// within the default `--timeout`.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SessionArguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    pub wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    pub network: PathBuf,
    #[command(flatten)]
    route: RouteArguments,
    /// Give up after this many seconds without progress. The error says whether the wallet keeps the
    /// payment for `wallet resume`.
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct RouteArguments {
    /// Use the gateways at these URLs, which may hold a provider's credentials, in place of the network file's.
    #[arg(long, env = "QUORUMPAY_GATEWAY_URL", hide_env_values = true, value_name = "URL")]
    gateway_url: Vec<String>,
    /// Collect the quorum from the validators, without a gateway.
    #[arg(long)]
    direct: bool,
}

impl RouteArguments {
    /// Reads the network file at `path`, and applies `--gateway-url` to it.
    pub fn load_network(&self, path: &Path) -> CommandResult<Network> {
        let network = Network::load(path)?;
        if self.gateway_url.is_empty() {
            return Ok(network);
        }
        replace_gateways(&network, &self.gateway_url).map_err(|error| {
            CommandError::new(ErrorKind::InvalidInput, format_args!("--gateway-url: {error}"))
        })
    }

    pub fn select_route(&self, network: &Network) -> Route {
        let is_direct = self.direct || network.get_file().gateways.is_empty();
        if is_direct { Route::Direct } else { Route::Gateways }
    }
}

/// A network with a client.
pub struct Session {
    pub network: Arc<Network>,
    pub directory: WalletDirectory,
    client: Client,
    pub timeout: Duration,
    runtime: Runtime,
}

impl Session {
    pub fn open(arguments: &SessionArguments) -> CommandResult<Self> {
        let network = Arc::new(arguments.route.load_network(&arguments.network)?);
        let directory = WalletDirectory::open(&arguments.wallet)?;
        let route = arguments.route.select_route(&network);
        let timeout = Duration::from_secs(arguments.timeout.into());
        let config =
            ClientConfig { timeout: timeout.min(CLIENT_TIMEOUT), ..ClientConfig::new(route) };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(async { Client::connect(network.clone(), config) });
        Ok(Self { network, directory, client, timeout, runtime })
    }

    /// Returns the timeout of one request.
    pub fn get_client_timeout(&self) -> Duration {
        self.client.get_config().timeout
    }

    /// Locks and opens the wallet. It sends nothing until [`Self::run_wallet`].
    pub fn open_machine(&self) -> CommandResult<WalletMachine<FileStore>> {
        let passphrase = read_passphrase(&self.directory.read_key_file()?)?;
        let mut machine =
            self.directory.open_machine(self.network.clone(), passphrase.as_deref())?;
        mark_generated_keys(&mut machine);
        // Users copy wallet directories, and a copy of an owner can lock the account.
        machine.require_agreement();
        Ok(machine)
    }

    /// Runs `machine` for the duration of `operation`, and closes it.
    pub fn run_wallet<T>(
        &self,
        machine: WalletMachine<FileStore>,
        operation: impl AsyncFnOnce(&Wallet) -> CommandResult<T>,
    ) -> CommandResult<T> {
        self.run_future(async {
            let wallet = Wallet::start(machine, self.client.clone());
            let result = operation(&wallet).await;
            wallet.close().await;
            result
        })
    }

    /// Reads the transfers that `machine` lacks into its memory, and repeats an incomplete check until
    /// `retry_timeout` has passed. It pays and commits nothing.
    pub fn check_copies(
        &self,
        machine: &mut WalletMachine<FileStore>,
        retry_timeout: Duration,
    ) -> CommandResult {
        let deadline = std::time::Instant::now() + retry_timeout;
        loop {
            machine.start_read_only_check();
            self.runtime.block_on(complete_copy_check(machine, self.client.clone()))?;
            let progress = machine.get_progress();
            if !progress.has_unfetched_transfers
                || progress.restore != RestoreState::NotNeeded
                || std::time::Instant::now() >= deadline
            {
                return Ok(());
            }
            self.runtime.block_on(async { tokio::time::sleep(CLIENT_TIMEOUT / 10).await });
        }
    }

    /// Waits for an operation of `wallet`. On a timeout, the error says what the wallet still holds.
    pub async fn wait_for<T>(
        &self,
        wallet: &Wallet,
        operation: impl Future<Output = T>,
    ) -> CommandResult<T> {
        let get_extension = async || self.estimate_transit_time(wallet).await.unwrap_or_default();
        let mut operation = std::pin::pin!(operation);
        loop {
            let start = wallet.get_progress()?;
            if let Some(value) =
                wait_with_extension(&mut operation, self.timeout, &get_extension).await
            {
                return Ok(value);
            }
            if !has_followed_transfers(&start, &wallet.get_progress()?) {
                break;
            }
        }
        let progress = wallet.get_progress()?;
        let cause = progress.obstacle.map(|obstacle| obstacle.to_string());
        let cause = cause.unwrap_or_else(|| "the network has not answered".into());
        Err(match progress.unfinished_count {
            0 => self.report_unavailable(cause),
            count if progress.restore.is_stopped() => CommandError::new(
                ErrorKind::NeedsRestore,
                format_args!(
                    "the wallet keeps {count} unfinished payment(s) until `quorumpay wallet restore`"
                ),
            ),
            count => CommandError::new(
                ErrorKind::Unfinished,
                format_args!(
                    "no result after {:?}: {cause}. The wallet keeps {count} unfinished \
                     payment(s), and `quorumpay wallet resume` makes each exactly once",
                    self.timeout
                ),
            ),
        })
    }

    /// Returns the time for a direct upload of the signed payments and the download of their certificate,
    /// or `None` if the wallet's obstacle shows that they are not in transit.
    async fn estimate_transit_time(&self, wallet: &Wallet) -> Option<Duration> {
        let obstacle = wallet.get_progress().ok()?.obstacle;
        if self.client.get_config().route != Route::Direct
            || !matches!(obstacle, None | Some(RetryReason::Pending(PendingReason::NoQuorum)))
        {
            return None;
        }
        let payments = wallet.list_unfinished().await.ok()?;
        let signed_count = payments.iter().filter(|each| each.is_signed).count();
        Some(2 * estimate_direct_upload_time(&self.network, signed_count))
    }

    /// Waits for a quorum to acknowledge the wallet's certificates, so that the payees can spend at
    /// once. The payments are final in any case, so a failure is only a warning.
    pub async fn deliver_certificates(&self, wallet: &Wallet, console: Console) {
        let delivery = tokio::time::timeout(CLIENT_TIMEOUT, wallet.deliver_certificates()).await;
        if !matches!(delivery, Ok(Ok(()))) {
            console.print_notice(
                "warning: fewer than a quorum of validators acknowledged a certificate; \
                 `quorumpay wallet resume` sends it again",
            );
        }
    }

    /// Returns the median of the states of the wallet's account that a quorum has signed.
    pub fn read_account(&self) -> CommandResult<AccountState> {
        self.retry_on_routes(async |client| {
            client.read_account(self.directory.get_address(), 0).await
        })
    }

    /// Returns the validators' Unix time. If too few of them answer, it returns the earlier of the local
    /// time and a gateway's, so that neither alone can make a payment appear old.
    pub async fn fetch_time(&self) -> CommandResult<Duration> {
        let local_time = std::time::UNIX_EPOCH.elapsed()?;
        self.rotate_routes(async |client| match fetch_network_time(&self.network).await {
            Some(time) => Ok(time),
            None => Ok(fetch_gateway_time(&client).await.ok_or(Failure::NoQuorum)?.min(local_time)),
        })
        .await
    }

    /// Repeats `operation` until it succeeds or the timeout has passed, each time on the next route.
    pub fn retry_on_routes<T>(
        &self,
        operation: impl AsyncFnMut(Client) -> Result<T, Failure>,
    ) -> CommandResult<T> {
        self.run_future(self.rotate_routes(operation))
    }

    /// Blocks until `future` has a result. It must not be called within [`Self::run_wallet`].
    pub fn run_future<T>(
        &self,
        future: impl Future<Output = CommandResult<T>>,
    ) -> CommandResult<T> {
        self.runtime.block_on(future).map_err(|error| self.explain_timeout(error))
    }

    /// Does what [`Self::retry_on_routes`] does, also within [`Self::run_wallet`].
    pub async fn rotate_routes<T>(
        &self,
        mut operation: impl AsyncFnMut(Client) -> Result<T, Failure>,
    ) -> CommandResult<T> {
        let deadline = std::time::Instant::now() + self.timeout;
        let mut routes = RouteRotation::new(self.client.clone(), &self.directory.get_address());
        loop {
            match operation(routes.select_client()).await {
                Ok(value) => return Ok(value),
                Err(failure) if std::time::Instant::now() >= deadline => {
                    return Err(self.report_unavailable(failure));
                }
                Err(_) => routes.advance_route(),
            }
            tokio::time::sleep(CLIENT_TIMEOUT / 10).await;
        }
    }

    /// Adds to a timeout that servers speak another protocol version, or that a provider refuses the requests.
    fn explain_timeout(&self, error: CommandError) -> CommandError {
        use ErrorKind::{NotSent, Unavailable, Unfinished};
        if !matches!(error.get_kind(), NotSent | Unavailable | Unfinished) {
            return error;
        }
        let (mismatch, failure) = self.runtime.block_on(async {
            tokio::join!(find_version_mismatch(&self.network), find_access_failure(&self.network))
        });
        let notes = mismatch.map(|mismatch| mismatch.to_string()).into_iter().chain(failure);
        notes.fold(error, CommandError::with_note)
    }

    fn report_unavailable(&self, cause: impl Display) -> CommandError {
        let message = format!("no result after {:?}: {cause}", self.timeout);
        CommandError::new(ErrorKind::Unavailable, message)
    }
}

/// Returns `None` after `timeout` plus the result of `get_extension`, which is called again each second.
async fn wait_with_extension<T>(
    operation: impl Future<Output = T>,
    timeout: Duration,
    get_extension: impl AsyncFn() -> Duration,
) -> Option<T> {
    const POLL_INTERVAL: Duration = Duration::from_secs(1);
    let expiry = async {
        tokio::time::sleep(timeout).await;
        let start = tokio::time::Instant::now();
        while let Ok(extension) = tokio::time::timeout(POLL_INTERVAL, get_extension()).await
            && start.elapsed() < extension
        {
            tokio::time::sleep(POLL_INTERVAL.min(extension)).await;
        }
    };
    tokio::select! {
        biased;
        value = operation => Some(value),
        () = expiry => None,
    }
}

/// Returns whether the wallet has advanced since `start`, and has not caught up with the transfers that other devices
/// made before its opening. That is progress, so a timeout starts again.
pub(super) fn has_followed_transfers(start: &Progress, end: &Progress) -> bool {
    end.next_sequence > start.next_sequence && end.has_unfetched_transfers
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_is_extended_only_while_a_transfer_may_be_in_transit() {
        for (duration_s, outage_time_s, expected) in [
            (85, 999, (true, 85)),
            (500, 999, (false, 130)),
            (85, 40, (false, 40)),
            (85, 0, (false, 30)),
        ] {
            let start = Instant::now();
            let get_extension = async || match start.elapsed().as_secs() < outage_time_s {
                true => Duration::from_secs(100),
                false => Duration::ZERO,
            };
            let operation = sleep(Duration::from_secs(duration_s));
            let result =
                wait_with_extension(operation, Duration::from_secs(30), get_extension).await;
            assert_eq!((result.is_some(), start.elapsed().as_secs()), expected);
        }
    }
}

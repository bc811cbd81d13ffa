//! Opens sessions. Every assumption about the server is set or checked here, for each session.

use std::{
    future::poll_fn,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use deadpool_postgres::ClientWrapper;
use futures::future::join_all;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, UnixStream, lookup_host},
    sync::Mutex,
    time::{sleep, timeout},
};
use tokio_postgres::{AsyncMessage, Config, config::Host, tls::MakeTlsConnect};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::options::{build_tls_connector, load_options};
use crate::{PostgresConfig, store::STORE_TIMEOUT};

/// Starts the `application_name` of every session.
pub(super) const APPLICATION_PREFIX: &str = "quorumpay-wallet-service ";
/// The default `connect_timeout` of one among several addresses.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_PORT: u16 = 5432;
/// Lets the server end a refused session before the next one starts.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);
/// Ends the pool's sessions of earlier generations that await their client, and counts the others. Ending one
/// that awaits a synchronous standby would make its commit visible before it is replicated.
const COUNT_SESSIONS: &str = "SELECT count(*) FILTER (WHERE CASE \
        WHEN application_name <> current_setting('application_name') AND wait_event_type = 'Client' \
        THEN NOT pg_terminate_backend(pid) ELSE true END) \
    FROM pg_stat_activity WHERE starts_with(application_name, $1)";

pub(super) struct Session {
    pub client: ClientWrapper,
    generation: u64,
    is_unreplicated: Arc<AtomicBool>,
}

impl Session {
    /// Fails after a commit whose wait for the synchronous standby was cancelled, which the server reports as a success.
    pub fn check_replication(&self) -> Result<()> {
        ensure!(
            !self.is_unreplicated.load(Relaxed),
            "the wait for the synchronous standby was cancelled"
        );
        Ok(())
    }
}

pub(super) struct Connector {
    options: Config,
    tls: MakeRustlsConnect,
    /// Sessions of an earlier generation are not used again.
    generation: AtomicU64,
    /// Selects the address that the next attempt starts with. Its lock permits one attempt at a time.
    address_index: Mutex<usize>,
    /// The `quorumpay.history` of the last session, and the time of its last change.
    history: parking_lot::Mutex<(String, Instant)>,
}

enum ServerAddress {
    Tcp { name: String, address: SocketAddr },
    Unix(PathBuf),
}

impl Connector {
    pub fn new(config: &PostgresConfig) -> Result<Self> {
        let (options, tls) = (load_options(config)?, build_tls_connector(config)?);
        let history = (String::new(), Instant::now()).into();
        let connector =
            Self { options, tls, generation: 0.into(), address_index: 0.into(), history };
        ensure!(connector.count_hosts() > 0, "configuration key `postgres.url` has no host");
        Ok(connector)
    }

    fn count_hosts(&self) -> usize {
        self.options.get_hosts().len().max(self.options.get_hostaddrs().len())
    }

    /// Returns the time in which an attempt reaches every host.
    pub fn get_total_timeout(&self) -> Duration {
        let host_timeout = *self.options.get_connect_timeout().unwrap_or(&FAILOVER_TIMEOUT);
        STORE_TIMEOUT.max(host_timeout * self.count_hosts() as u32)
    }

    /// Returns whether a session has found another history since `time`.
    pub fn has_failed_over_since(&self, time: Instant) -> bool {
        self.history.lock().1 >= time
    }

    /// Returns whether `history` is the last session's, or the first. Otherwise it retires all sessions.
    fn record_history(&self, history: String) -> bool {
        let mut last = self.history.lock();
        let is_expected = last.0.is_empty() || last.0 == history;
        if !is_expected {
            self.generation.fetch_add(1, Relaxed);
            last.1 = Instant::now();
        }
        last.0 = history;
        is_expected
    }

    pub fn is_usable(&self, session: &Session) -> bool {
        session.generation == self.generation.load(Relaxed)
            && !session.client.is_closed()
            && session.check_replication().is_ok()
    }

    /// Follows a timeout of `session`. The others of its generation may be half-open too.
    pub fn retire_generation(&self, session: &Session) {
        self.generation.fetch_max(session.generation + 1, Relaxed);
    }

    /// Returns a session at the first writable server. It fails if the server would have over `max_count` sessions of
    /// the pool `pool_name`, including those whose statements have timed out.
    pub async fn open_session(&self, pool_name: &str, max_count: usize) -> Result<Session> {
        let mut address_index = self.address_index.lock().await;
        let (mut addresses, mut errors) = (Vec::new(), Vec::new());
        for result in join_all((0..self.count_hosts()).map(|index| self.resolve_host(index))).await
        {
            match result {
                Ok(resolved) => addresses.extend(resolved),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        let default_timeout = if addresses.len() > 1 { FAILOVER_TIMEOUT } else { STORE_TIMEOUT };
        let address_timeout = *self.options.get_connect_timeout().unwrap_or(&default_timeout);
        let prefix = format!("{APPLICATION_PREFIX}{pool_name} ");
        for _ in &addresses {
            let address = &addresses[*address_index % addresses.len()];
            let attempt = async {
                let session = loop {
                    let session = self.connect_to(address, &prefix).await?;
                    if self.record_history(prepare_session(&session.client).await?) {
                        break session;
                    }
                };
                let count: i64 = session.client.query_one(COUNT_SESSIONS, &[&prefix]).await?.get(0);
                anyhow::Ok((count as usize <= max_count).then_some(session))
            };
            match timeout(address_timeout, attempt).await {
                Ok(Ok(Some(session))) => return Ok(session),
                Ok(Ok(None)) => {
                    sleep(REFUSAL_DELAY).await;
                    bail!("{max_count} earlier statements are still running at {address}");
                }
                Ok(Err(error)) => errors.push(format!("{address}: {error:#}")),
                Err(_) => errors.push(format!("{address}: no answer in {address_timeout:?}")),
            }
            *address_index += 1;
        }
        bail!("{}", errors.join("; "))
    }

    async fn resolve_host(&self, index: usize) -> Result<Vec<ServerAddress>> {
        let ports = self.options.get_ports();
        let port = *ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
        let ip = self.options.get_hostaddrs().get(index).map(ToString::to_string);
        let name = match (self.options.get_hosts().get(index), &ip) {
            (Some(Host::Tcp(name)), _) | (_, Some(name)) => name,
            (Some(Host::Unix(directory)), None) => {
                return Ok(vec![ServerAddress::Unix(directory.join(format!(".s.PGSQL.{port}")))]);
            }
            (None, None) => return Ok(Vec::new()),
        };
        let lookup = lookup_host((ip.as_ref().unwrap_or(name).as_str(), port));
        let lookup = async { anyhow::Ok(timeout(STORE_TIMEOUT / 2, lookup).await??) };
        let mut addresses =
            Vec::from_iter(lookup.await.with_context(|| format!("cannot resolve {name}"))?);
        // A resolver may rotate them.
        addresses.sort_unstable();
        let build_address = |address| ServerAddress::Tcp { name: name.clone(), address };
        Ok(addresses.into_iter().map(build_address).collect())
    }

    /// The driver's own `connect` has no timeout for the handshake, and always starts at the first host.
    async fn connect_to(&self, address: &ServerAddress, name_prefix: &str) -> Result<Session> {
        match address {
            ServerAddress::Tcp { name, address } => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                self.run_handshake(stream, name, name_prefix).await
            }
            ServerAddress::Unix(path) => {
                self.run_handshake(UnixStream::connect(path).await?, "", name_prefix).await
            }
        }
    }

    async fn run_handshake<Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        &self,
        stream: Stream,
        host_name: &str,
        name_prefix: &str,
    ) -> Result<Session> {
        let (mut options, generation) = (self.options.clone(), self.generation.load(Relaxed));
        options.application_name(format!("{name_prefix}{generation}"));
        let tls = MakeTlsConnect::<Stream>::make_tls_connect(&mut self.tls.clone(), host_name)?;
        let (client, mut connection) = options.connect_raw(stream, tls).await?;
        let is_unreplicated = Arc::new(AtomicBool::new(false));
        let flag = is_unreplicated.clone();
        let task = tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                // The warning has no code of its own, and its text is translated.
                if matches!(message, AsyncMessage::Notice(notice) if notice.routine() == Some("SyncRepWaitForLSN"))
                {
                    flag.store(true, Relaxed);
                }
            }
        });
        Ok(Session { client: ClientWrapper::new(client, task), generation, is_unreplicated })
    }
}

/// Returns the session's history.
async fn prepare_session(client: &ClientWrapper) -> Result<String> {
    let statement = "SELECT current_setting('transaction_read_only')::boolean, current_setting('server_encoding')";
    let row = client.query_one(statement, &[]).await?;
    let (is_read_only, encoding): (bool, &str) = (row.get(0), row.get(1));
    ensure!(!is_read_only, "the server is a standby, or read-only");
    // `SQL_ASCII` stores the bytes of UTF-8 unchanged.
    ensure!(
        ["UTF8", "SQL_ASCII"].contains(&encoding),
        "the database has the encoding {encoding}, expected UTF8"
    );
    client.batch_execute(include_str!("session.sql")).await?;
    Ok(client.query_one("SELECT current_setting('quorumpay.history')", &[]).await?.get(0))
}

impl std::fmt::Display for ServerAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Tcp { address, .. } => address.fmt(formatter),
            Self::Unix(path) => path.display().fmt(formatter),
        }
    }
}

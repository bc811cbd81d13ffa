//! The `http` interface: one operation per request, and a full certificate in each reply.
//!
//! A connection has one request in flight, and the connections of a pool take operations from one
//! queue in turn. A failure is reported as unreachable, and its connection moves to the next gateway.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use http_body_util::BodyExt;
use hyper::{
    Request, StatusCode, Uri,
    client::conn::http1::{self, SendRequest},
    header::{CONTENT_TYPE, HOST},
};
use hyper_util::rt::TokioIo;
use quorumpay_client::{Completion, Failure, Operation, Outcome, Reply, Verifier};
use quorumpay_gateway::http::schema;
use quorumpay_protocol::Network;
use serde::Serialize;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{Mutex, mpsc},
    time::timeout,
};
use tokio_rustls::TlsConnector;

use super::Plan;
use crate::http_identity::{HttpIdentity, SERVER_NAME};

/// Just above a gateway's own deadline, so that a retry through another fits in the drain.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(2500);

/// The worker bounds the queue: it has at most one operation open for each job.
pub struct HttpPool {
    operations: mpsc::UnboundedSender<(u64, Operation)>,
}

struct PoolState {
    network: Arc<Network>,
    urls: Vec<Uri>,
    tls: TlsConnector,
    verifier: parking_lot::Mutex<Verifier>,
    /// The mutex is fair, so every connection is used.
    operations: Mutex<mpsc::UnboundedReceiver<(u64, Operation)>>,
    completions: mpsc::UnboundedSender<Vec<Completion>>,
}

impl HttpPool {
    /// Opens a connection for each of `numbers`, which select the gateways modulo their count.
    pub fn connect(
        plan: &Plan,
        numbers: Range<usize>,
    ) -> Result<(Self, mpsc::UnboundedReceiver<Vec<Completion>>)> {
        let urls =
            plan.network.get_file().gateways.iter().filter_map(|each| each.http_url.as_ref());
        let urls = urls.map(|url| url.parse()).collect::<Result<Vec<Uri>, _>>()?;
        ensure!(!urls.is_empty(), "`interface` is \"http\", and no gateway has an `http_url`");
        let (operations, queue) = mpsc::unbounded_channel();
        let (completions, receiver) = mpsc::unbounded_channel();
        let tls = HttpIdentity::derive(plan.workload.seed)?.build_connector()?;
        let network = plan.network.clone();
        let (verifier, queue) = (Verifier::new(network.clone()).into(), queue.into());
        let pool =
            Arc::new(PoolState { network, urls, tls, verifier, operations: queue, completions });
        for number in numbers {
            tokio::spawn(Connection { pool: pool.clone(), number, sender: None }.run());
        }
        Ok((Self { operations }, receiver))
    }

    pub fn send(&self, operations: Vec<(u64, Operation)>) {
        for operation in operations {
            self.operations.send(operation).expect("the connections outlive the pool");
        }
    }
}

struct Connection {
    pool: Arc<PoolState>,
    number: usize,
    sender: Option<SendRequest<String>>,
}

impl Connection {
    async fn run(mut self) {
        let pool = self.pool.clone();
        let receive_operation = async || pool.operations.lock().await.recv().await;
        let send_reply = |tag, reply| pool.completions.send(vec![Completion { tag, reply }]).ok();
        self.sender = self.connect().await.ok();
        while let Some((tag, operation)) = receive_operation().await {
            let reply = self.execute_operation(&operation).await;
            send_reply(tag, reply.clone());
            // Over HTTP, a payee learns that it can spend by submitting the certificate.
            if let Reply::Outcome(Outcome::Final(certified)) = reply
                && operation.is_spendable_requested()
            {
                let delivery = Operation::SubmitCertificate(certified.to_certificate().into());
                send_reply(tag, self.execute_operation(&delivery).await);
            }
        }
    }

    async fn execute_operation(&mut self, operation: &Operation) -> Reply {
        let result = timeout(REQUEST_TIMEOUT, self.exchange_messages(operation)).await;
        result.unwrap_or_else(|elapsed| Err(elapsed.into())).unwrap_or_else(|error| {
            tracing::debug!(%error, "HTTP request failed");
            (self.sender, self.number) = (None, self.number + 1);
            Reply::Failed(Failure::Unreachable)
        })
    }

    async fn exchange_messages(&mut self, operation: &Operation) -> Result<Reply> {
        let mut sender = match self.sender.take().filter(|sender| !sender.is_closed()) {
            Some(sender) => sender,
            None => self.connect().await?,
        };
        sender.ready().await?;
        let response = sender.send_request(build_request(&self.pool.network, operation)?).await?;
        let (status, body) = (response.status(), response.collect().await?.to_bytes());
        self.sender = Some(sender);
        parse_reply(&self.pool, operation, status, &body)
    }

    async fn connect(&self) -> Result<SendRequest<String>> {
        let url = &self.pool.urls[self.number % self.pool.urls.len()];
        let socket = TcpStream::connect(url.authority().context("no host")?.as_str()).await?;
        socket.set_nodelay(true)?;
        match url.scheme_str() {
            Some("https") => {
                start_http(self.pool.tls.connect(SERVER_NAME.try_into()?, socket).await?).await
            }
            _ => start_http(socket).await,
        }
    }
}

async fn start_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<SendRequest<String>> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

fn build_request(network: &Network, operation: &Operation) -> Result<Request<String>> {
    fn build_post(path: &str, body: impl Serialize) -> Result<Request<String>> {
        let builder = Request::post(path).header(HOST, SERVER_NAME);
        Ok(builder.header(CONTENT_TYPE, "application/json").body(serde_json::to_string(&body)?)?)
    }
    match operation {
        Operation::Submit { transfer, .. } => {
            build_post("/v1/transfers", schema::SignedTransfer::new(network, transfer))
        }
        Operation::SubmitCertificate(certificate) => {
            build_post("/v1/certificates", schema::Certificate::new(network, certificate))
        }
        Operation::Read { address, min_sequence } => {
            let address = network.format_address(address);
            let builder =
                Request::get(format!("/v1/accounts/{address}?min_sequence={min_sequence}"));
            Ok(builder.header(HOST, SERVER_NAME).body(String::new())?)
        }
        _ => bail!("no traffic kind sends {operation:?}"),
    }
}

/// Fails if the reply has a certificate that does not verify.
fn parse_reply(
    PoolState { network, verifier, .. }: &PoolState,
    operation: &Operation,
    status: StatusCode,
    body: &[u8],
) -> Result<Reply> {
    Ok(match (operation, status) {
        (_, StatusCode::TOO_MANY_REQUESTS) => Reply::Failed(Failure::Overloaded),
        (Operation::Submit { .. }, _) => {
            let outcome = serde_json::from_slice::<schema::TransferResult>(body)?.parse(network)?;
            let verify = |certificate| {
                verifier.lock().verify_certificate(&certificate).context("invalid certificate")
            };
            Reply::Outcome(outcome).try_map_certificate(verify)?
        }
        (_, StatusCode::OK) => {
            Reply::Account(serde_json::from_slice::<schema::Account>(body)?.into())
        }
        (_, StatusCode::NO_CONTENT) => Reply::Spendable,
        _ => Reply::Failed(Failure::NoQuorum),
    })
}

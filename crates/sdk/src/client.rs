//! Failover between gateways and between indexers.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_http::{PROTOCOL_VERSION, ServerUrl, redact_url};
use quorumpay_protocol::{Address, Certificate, GatewayRanking, Network, Sequence, Transfer};
use quorumpay_sansio::LatencyComparison;
use quorumpay_wallet_core::{Receipt, RequestError};
use serde::Deserialize;

use crate::{
    SdkError,
    host::{Host, Id, convert_milliseconds},
    link::Link,
    server::Server,
    transport::{Signer, Transport},
    values::{self, AnyCertificate, Bytes32, SignedTransfer, Value},
};

/// A slot report with two of the largest transfers takes 2.3 MB.
pub const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// The statements of 256 validators take 80 KB. A longer response earns a longer timeout, so a
/// gateway may exceed its request by more only after the others have failed.
const USUAL_RESPONSE_BYTES: usize = 96 << 10;
/// A gateway that has failed goes last for six default timeouts, so that few calls wait for it.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// An indexer's code for a final slot whose transfer it lacks. It may still have later ones.
pub const NOT_RETAINED: &str = "not_retained";

#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct ClientOptions {
    #[serde(deserialize_with = "quorumpay_protocol::deserialize_urls")]
    gateway_urls: Vec<String>,
    timeout_ms: f64,
}

/// A call of the host's `Client`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientCall {
    /// Returns the certificate of the slot, which may be another transfer's.
    SubmitTransfer {
        signed: SignedTransfer,
    },
    SubmitCertificate {
        certificate: AnyCertificate,
    },
    ReadAccount {
        address: Bytes32,
        sequence: u64,
    },
    ReadSignedAccounts {
        address: Bytes32,
        sequence: u64,
    },
    QuerySlot {
        signer: HostSigner,
        sequence: u64,
    },
    FetchCertificate {
        signer: HostSigner,
        sequence: u64,
    },
}

/// The key of one call. The host answers each `Sign` request for the wallet `id` with it.
#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct HostSigner {
    id: Id,
    public_key: Bytes32,
}

pub struct Client {
    pub host: Host,
    pub network: Arc<Network>,
    urls: Vec<String>,
    ranking: GatewayRanking,
    pub timeout: Duration,
    /// By the index in `urls`.
    demotion_end_times: Mutex<Vec<Duration>>,
    latencies: Mutex<LatencyComparison>,
    /// By the URL of each gateway and indexer.
    links: HashMap<String, Link>,
}

impl Client {
    pub fn new(network: Arc<Network>, options: ClientOptions) -> Result<Self, SdkError> {
        let ClientOptions { gateway_urls, timeout_ms } = options;
        let urls = select_usable_urls(&network, gateway_urls)?;
        let ranking = GatewayRanking::for_urls(&network, &urls);
        let demotion_end_times = Mutex::new(vec![Duration::ZERO; urls.len()]);
        let timeout = convert_milliseconds(timeout_ms);
        let all_urls = urls.iter().chain(&network.get_file().indexers);
        let links = all_urls.map(|url| (url.clone(), Link::new())).collect();
        Ok(Self {
            host: Host::default(),
            network,
            latencies: Mutex::new(LatencyComparison::new(urls.len())),
            urls,
            ranking,
            timeout,
            demotion_end_times,
            links,
        })
    }

    /// Returns the URLs in the order that `address` prefers.
    pub fn rank_gateways(&self, address: Address) -> Vec<String> {
        let indexes = self.ranking.list_gateways(&address).into_iter();
        indexes.map(|index| self.urls[index].clone()).collect()
    }

    /// Makes the gateway that `address` uses now its last.
    pub fn demote_current_gateway(&self, address: Address) {
        self.demote_gateway(self.list_gateways(address)[0]);
    }

    /// Also returns whether `operation` has outlasted the timeout without a failover. Each byte extends a
    /// request's timeout, so a gateway can delay every valid reply by padding it.
    pub async fn detect_slow_gateway<T>(
        &self,
        address: Address,
        operation: impl Future<Output = T>,
    ) -> (T, bool) {
        let (index, start_time) = (self.list_gateways(address)[0], self.host.get_time());
        let result = operation.await;
        let is_late = self.host.get_time() > start_time + self.timeout;
        (result, is_late && self.list_gateways(address)[0] == index)
    }

    /// Runs an account's `operation` on one gateway at a time, until it has a result.
    pub async fn try_gateways<'a, T, F: Future<Output = Result<T, RequestError>>>(
        &'a self,
        address: Address,
        operation: impl Fn(Server<'a>) -> F,
    ) -> Result<T, RequestError> {
        let result = self.try_in_order(self.list_gateways(address), operation).await;
        result.map(|(_, value)| value)
    }

    /// [`Self::try_gateways`] for an `operation` that submits `transfer`, and so shows
    /// which gateways are slow.
    pub async fn try_submission<'a, T, F: Future<Output = Result<T, RequestError>>>(
        &'a self,
        transfer: &Transfer,
        operation: impl Fn(Server<'a>) -> F,
    ) -> Result<T, RequestError> {
        let address = transfer.get_slot().sender;
        // A payroll's latency depends on its size.
        if transfer.count_outputs() > 1 {
            return self.try_gateways(address, operation).await;
        }
        let (send_time, mut indexes) = (self.host.get_time(), self.list_gateways(address));
        let first_index = self.select_first_gateway(address, &indexes);
        indexes.sort_by_key(|index| *index != first_index);
        let (index, result) = self.try_in_order(indexes, operation).await?;
        if index == first_index {
            self.latencies.lock().record_result(self.host.get_time(), index, send_time);
        }
        Ok(result)
    }

    /// Returns the first of `indexes`, unless the payment is a trial of another gateway.
    fn select_first_gateway(&self, address: Address, indexes: &[usize]) -> usize {
        let (now, end_times) = (self.host.get_time(), self.demotion_end_times.lock());
        let mut candidates = self.ranking.list_gateways(&address).into_iter();
        let Some(preferred) = candidates.find(|index| end_times[*index] <= now) else {
            return indexes[0];
        };
        let mut latencies = self.latencies.lock();
        let is_diverted = latencies.divert_request(now, preferred);
        let is_eligible = |index: &usize| end_times[*index] <= now && !latencies.is_slow(*index);
        candidates.find(is_eligible).filter(|_| is_diverted).unwrap_or(preferred)
    }

    /// Also returns the index of the gateway that gave the result. If no gateway has answered, it repeats
    /// the operation after each pause that a provider or a proxy asks for, within the timeout.
    async fn try_in_order<'a, T, F: Future<Output = Result<T, RequestError>>>(
        &'a self,
        mut indexes: Vec<usize>,
        operation: impl Fn(Server<'a>) -> F,
    ) -> Result<(usize, T), RequestError> {
        let deadline = self.host.get_time() + self.timeout;
        loop {
            let error = match self.try_each_once(&indexes, &operation).await {
                Err(error) if is_unanswered(&error) => error,
                result => return result,
            };
            let now = self.host.get_time();
            let get_end_time =
                |index: &usize| Some(self.links[&self.urls[*index]].get_pause(now)?.0);
            indexes
                .retain(|index| get_end_time(index).is_some_and(|end_time| end_time <= deadline));
            let Some(end_time) = indexes.iter().filter_map(get_end_time).min() else {
                return Err(error);
            };
            self.host.sleep_until(end_time).await;
        }
    }

    async fn try_each_once<'a, T, F: Future<Output = Result<T, RequestError>>>(
        &'a self,
        indexes: &[usize],
        operation: impl Fn(Server<'a>) -> F,
    ) -> Result<(usize, T), RequestError> {
        let mut attempts: VecDeque<_> =
            indexes.iter().map(|index| (*index, USUAL_RESPONSE_BYTES)).collect();
        let mut errors = Vec::new();
        while let Some((index, limit)) = attempts.pop_front() {
            // The last gateway would be asked again at once, and may shed a second large reply.
            let limit = if attempts.is_empty() { MAX_RESPONSE_BYTES } else { limit };
            let gateway = self.build_server(&self.urls[index], limit, Some(PROTOCOL_VERSION));
            match gateway.run_with_key_changes(&operation).await {
                Ok(value) => {
                    self.demotion_end_times.lock()[index] = Duration::ZERO;
                    return Ok((index, value));
                }
                Err(error) if error.code == "reply_too_large" && limit < MAX_RESPONSE_BYTES => {
                    attempts.push_back((index, MAX_RESPONSE_BYTES));
                }
                Err(error) => errors.push(error),
            }
            self.demote_gateway(index);
        }
        // A wallet must learn of `outcome_unknown`, and any answer says more than a failed connection.
        let rank_error = |error: &RequestError| {
            (!error.is_outcome_unknown(), is_unanswered(error), error.code == "unreachable")
        };
        Err(errors.into_iter().min_by_key(rank_error).expect("a client has a gateway"))
    }

    /// Returns the certificate of one of the account's transfers, from the first indexer that has it.
    /// Asks the indexers at `urls` in turn. The error is [`NOT_RETAINED`] only if all give that code.
    pub async fn fetch_certificate(
        &self,
        urls: &[String],
        signer: &Signer,
        sequence: Sequence,
    ) -> Result<Certificate, RequestError> {
        let mut last_error = RequestError::new("unreachable", "the network file lists no indexer");
        for (index, url) in urls.iter().enumerate() {
            let indexer = self.build_server(url, MAX_RESPONSE_BYTES, None);
            let mut result = indexer.fetch_certificate(signer, sequence).await;
            if result.is_err() && self.network.get_committee().take_missing_key_hint() {
                self.fetch_new_key_changes(signer.get_address()).await;
                result = indexer.fetch_certificate(signer, sequence).await;
            }
            match result {
                Ok(certificate) => return Ok(certificate),
                Err(error) if error.code == NOT_RETAINED && index > 0 => {}
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Returns the gateways in the order of preference for `address`.
    pub fn list_servers(&self, address: Address) -> Vec<Server<'_>> {
        let build_server = |index: usize| {
            self.build_server(&self.urls[index], MAX_RESPONSE_BYTES, Some(PROTOCOL_VERSION))
        };
        self.list_gateways(address).into_iter().map(build_server).collect()
    }

    /// Passes `receipt` to the host, with the key changes that its certificate needs. A stored certificate
    /// may need some that this process has not seen.
    pub async fn emit_receipt(
        &self,
        id: Id,
        index: u32,
        receipt: &Receipt,
    ) -> Result<(), SdkError> {
        let Certificate { transfer, proof } = &*receipt.certificate;
        if !self.fetch_proof_keys(transfer.get_slot().sender, proof).await {
            let detail = format!(
                "the payment is final in transfer {}, but no gateway has supplied a key change that \
                 its certificate needs; repeat it with the same key to get its receipt",
                receipt.transfer_id
            );
            return Err(SdkError::Wallet { code: "timeout", detail });
        }
        self.host.emit_receipt(&self.network, id, index, receipt);
        Ok(())
    }

    pub async fn execute_call(&self, call: ClientCall) -> Result<Value, SdkError> {
        Ok(match call {
            ClientCall::SubmitTransfer { signed } => {
                let signed = signed.parse()?;
                let certificate = self
                    .try_submission(&signed.transfer, |gateway| gateway.submit_transfer(&signed));
                Value::Certificate(values::Certificate::with_key_changes(
                    &self.network,
                    &certificate.await?,
                ))
            }
            ClientCall::SubmitCertificate { certificate } => {
                let file = certificate.parse()?;
                file.verify(&self.network)?;
                let sender = file.get_slot().sender;
                let nonce = rand::random();
                self.try_gateways(sender, |gateway| gateway.deliver_certificate(&file, nonce))
                    .await?;
                Value::None
            }
            ClientCall::ReadAccount { address, sequence } => {
                let (address, sequence) = (Address(*address), Sequence(sequence));
                let state =
                    self.try_gateways(address, |gateway| gateway.read_account(address, sequence));
                Value::Account(state.await?.into())
            }
            ClientCall::ReadSignedAccounts { address, sequence } => {
                let (address, sequence, nonce) =
                    (Address(*address), Sequence(sequence), rand::random());
                let replies = self.try_gateways(address, |gateway| {
                    gateway.read_signed_accounts(address, sequence, nonce)
                });
                Value::Accounts(
                    replies.await?.iter().map(|reply| reply.body.accounts[0].into()).collect(),
                )
            }
            ClientCall::QuerySlot { signer, sequence } => {
                let (signer, nonce) = (self.build_signer(signer), rand::random());
                let report = self.try_gateways(signer.get_address(), |gateway| {
                    gateway.query_slot(&signer, Sequence(sequence), nonce)
                });
                Value::SlotReport(report.await?.into())
            }
            ClientCall::FetchCertificate { signer, sequence } => {
                let signer = self.build_signer(signer);
                let urls = &self.network.list_indexers(&signer.get_address());
                let certificate = self.fetch_certificate(urls, &signer, Sequence(sequence)).await?;
                Value::Certificate(values::Certificate::with_key_changes(
                    &self.network,
                    &certificate,
                ))
            }
        })
    }

    pub fn build_signer(&self, HostSigner { id, public_key }: HostSigner) -> Signer {
        Signer::External { host: self.host.clone(), wallet: id, address: Address(*public_key) }
    }

    /// Slow gateways come after the others, and demoted ones last, in the order of their failures.
    fn list_gateways(&self, address: Address) -> Vec<usize> {
        let (now, end_times) = (self.host.get_time(), self.demotion_end_times.lock());
        let mut indexes = self.ranking.list_gateways(&address);
        let latencies = self.latencies.lock();
        indexes.sort_by_key(|index| (end_times[*index].max(now), latencies.is_slow(*index)));
        indexes
    }

    fn demote_gateway(&self, index: usize) {
        self.demotion_end_times.lock()[index] = self.host.get_time() + DEMOTION_DURATION;
    }

    fn build_server<'a>(
        &'a self,
        url: &'a str,
        max_extra_bytes: usize,
        protocol_version: Option<&'static str>,
    ) -> Server<'a> {
        let link = &self.links[url];
        let Self { host, network, timeout, .. } = self;
        Server(Transport {
            link,
            host,
            network,
            url,
            timeout: *timeout,
            max_extra_bytes,
            protocol_version,
        })
    }
}

fn is_unanswered(error: &RequestError) -> bool {
    ["rate_limited", "unreachable"].contains(&&*error.code)
}

/// An unusable URL is an error. One from the network file is skipped while another gateway remains, so
/// that one operator's entry does not stop every client.
fn select_usable_urls(network: &Network, urls: Vec<String>) -> Result<Vec<String>, SdkError> {
    let (file, mut usable_urls) = (network.get_file(), Vec::new());
    let mut cause = "no gateway: pass their URLs, or add `http_url` to the network file".to_owned();
    for url in urls {
        let Err(error) = ServerUrl::parse(&url, file.allow_plaintext) else {
            usable_urls.push(url);
            continue;
        };
        cause = format!("gateway {}: {error}", redact_url(&url));
        if !file.gateways.iter().any(|entry| entry.http_url.as_ref() == Some(&url)) {
            return Err(SdkError::report_malformed(cause));
        }
    }
    if usable_urls.is_empty() { Err(SdkError::report_malformed(cause)) } else { Ok(usable_urls) }
}

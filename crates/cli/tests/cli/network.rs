//! A local cluster whose keys the test knows, so that it can sign transfers and certificates.

use std::{fs, sync::Arc, time::Duration};

use quorumpay_client::{Client, ClientConfig, Outcome, Route, ValidatorConnection};
use quorumpay_harness::{
    accounts::derive_key,
    cluster::{ClusterOptions, LocalCluster, Process},
    deployment::KeySource,
    process_id::ProcessId,
    workload::{Fault, FaultKind, Role, Targets},
};
use quorumpay_monitor::{
    audit::{Verdict, audit_network},
    status::{fetch_status, wait_until_current},
};
use quorumpay_protocol::{
    AccountState, Batch, Certificate, Network, Record, SignedTransfer, ValidatorIndex,
    message::{ApplyResult, ReadRequest, Request, Response, Status, VoteReply},
    testing::TestNetwork,
};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::shell::EXECUTABLE;

pub const TIMEOUT: Duration = Duration::from_secs(120);
const SEED: u64 = 1;

pub struct TestCluster {
    pub cluster: LocalCluster,
    /// Signs for the accounts and for the validators of `cluster`.
    pub keys: TestNetwork,
    _directory: TempDir,
}

impl TestCluster {
    /// Starts four validators. Account `i` has `balances[i]`.
    pub async fn start(balances: &[u64]) -> Self {
        Self::start_with_faults(4, balances, &[]).await
    }

    /// Starts a cluster in which each `(kind, validator)` can be injected.
    pub async fn start_with_faults(
        validator_count: usize,
        balances: &[u64],
        faults: &[(FaultKind, usize)],
    ) -> Self {
        let faults = faults.iter().map(|&(kind, index)| Fault {
            at: Duration::ZERO,
            duration: None,
            role: Role::Validator,
            targets: Targets::Indexes(vec![index]),
            kind,
            repeat_every: None,
        });
        let add_faults = |options| ClusterOptions { faults: faults.collect(), ..options };
        Self::start_with_options(validator_count, balances, add_faults).await
    }

    /// Starts a cluster with the options that `configure` returns.
    pub async fn start_with_options(
        validator_count: usize,
        balances: &[u64],
        configure: impl FnOnce(ClusterOptions) -> ClusterOptions,
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let keys = TestNetwork::new(validator_count, balances);
        let genesis_path = directory.path().join("genesis.bin");
        fs::write(&genesis_path, &keys.genesis).unwrap();
        let genesis = keys.network.get_file().genesis;
        let options = ClusterOptions {
            gateway_count: 1,
            keys: KeySource::Seed(SEED),
            ..ClusterOptions::new(
                EXECUTABLE,
                directory.path(),
                validator_count,
                genesis_path,
                genesis,
            )
        };
        let cluster = LocalCluster::start(configure(options)).await.unwrap();
        let validator_keys = (0..validator_count as u64).map(|i| derive_key(SEED, "validator", i));
        let network = cluster.get_network().clone();
        let keys = TestNetwork { network, validator_keys: validator_keys.collect(), ..keys };
        Self { cluster, keys, _directory: directory }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        self.cluster.get_network()
    }

    pub fn get_validator(&self, index: usize) -> &Process {
        self.cluster.get_process(ProcessId::validator(index))
    }

    pub fn get_relay(&self, index: usize) -> &Process {
        self.cluster.get_process(ProcessId::relay(index))
    }

    /// Afterwards a validator learns only what a client tells it.
    pub async fn kill_relays(&self) {
        for index in 0..self.keys.validator_keys.len() {
            self.get_relay(index).kill().await.unwrap();
        }
    }

    pub fn connect_client(&self, route: Route) -> Client {
        let config = ClientConfig { timeout: TIMEOUT, ..ClientConfig::new(route) };
        Client::connect(self.get_network().clone(), config)
    }

    /// Submits `transfer` through the gateway, resending it until it is final.
    pub async fn settle_transfer(&self, transfer: SignedTransfer) -> Certificate {
        settle_transfer(&self.connect_client(Route::Gateways), transfer).await
    }

    pub async fn send_request(&self, validator: usize, request: Request) -> Response {
        let index = ValidatorIndex(validator as u8);
        let connection = ValidatorConnection::connect(self.get_network(), index, None).await;
        timeout(TIMEOUT, connection.unwrap().send_request(request)).await.unwrap().unwrap()
    }

    pub async fn request_vote(&self, validator: usize, transfer: &SignedTransfer) -> VoteReply {
        let batch = Arc::new(Batch { transfers: vec![transfer.clone()] });
        match self.send_request(validator, Request::Vote(batch)).await {
            Response::Vote(reply) => reply,
            response => panic!("expected a vote, got {response:?}"),
        }
    }

    /// Hands one validator a certificate of `transfer` that no validator has voted for.
    pub async fn apply_transfer(&self, validator: usize, transfer: &SignedTransfer) -> ApplyResult {
        let record: Record = self.keys.certify_batch(std::slice::from_ref(transfer));
        match self.send_request(validator, Request::Apply(vec![record.encode()])).await {
            Response::Applied(results) => results[0],
            response => panic!("expected an apply result, got {response:?}"),
        }
    }

    /// Returns the balances of the first `N` accounts at one validator.
    pub async fn read_balances<const N: usize>(&self, validator: usize) -> [u64; N] {
        let addresses = (0..N).map(TestNetwork::derive_address).collect();
        let request = Request::Read(ReadRequest { nonce: [0; 16], addresses });
        let accounts: Vec<AccountState> = match self.send_request(validator, request).await {
            Response::Read(reply) => reply.body.accounts,
            response => panic!("expected a read reply, got {response:?}"),
        };
        std::array::from_fn(|account| accounts[account].balance.0)
    }

    /// Waits until the status of one validator passes `condition`, and returns it.
    pub async fn wait_for_status(
        &self,
        validator: usize,
        condition: fn(&Status) -> bool,
    ) -> Status {
        let (network, index) = (self.cluster.get_direct_network(), ValidatorIndex(validator as u8));
        wait_until(async || {
            self.cluster.check_processes().unwrap();
            fetch_status(network, index).await.ok().filter(condition)
        })
        .await
    }

    /// Asserts that all validators converge on one state after `applied_count` transfers.
    pub async fn assert_converges(&self, applied_count: u64) {
        let network = self.get_network();
        wait_until(async || {
            let status = wait_until_current(network, TIMEOUT).await.unwrap();
            (status.applied_count >= applied_count).then_some(())
        })
        .await;
        let validators: Vec<_> = network.get_committee().iter_indexes().collect();
        let credential = self.cluster.load_auditor_credential().unwrap();
        let report = audit_network(network, &credential, &validators, TIMEOUT).await;
        let result = (report.verdict, &report.matching, report.applied_count);
        assert_eq!(result, (Verdict::Passed, &validators, applied_count), "{report:?}");
        self.cluster.check_processes().unwrap();
    }
}

/// Resends `transfer` until it is final, as a wallet does.
pub async fn settle_transfer(client: &Client, transfer: SignedTransfer) -> Certificate {
    wait_until(async || match client.submit(transfer.clone()).await {
        Outcome::Final(certificate) => Some(certificate),
        Outcome::Pending(_) | Outcome::Overloaded => None,
        outcome => panic!("expected a final transfer, got {outcome:?}"),
    })
    .await
}

/// Polls until `poll` returns a value.
pub async fn wait_until<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            match poll().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(TIMEOUT, polling).await.expect("the condition holds within the timeout")
}

//! The direct route: the client runs its own quorum driver.

use std::sync::Arc;

use quorumpay_driver::{DriverConfig, build_read_request, remove_forged_reads};
use quorumpay_protocol::{Hash, Network};
use quorumpay_service::Clock;

use super::backend::Backend;
use crate::{
    ClientConfig, Completion, ConnectedDriver, Operation, Outcome, Reply, stream::TaggedOperation,
    verify_operations,
};

#[derive(Clone)]
struct Tag {
    caller_tag: u64,
    notify_spendable: bool,
    /// For a signed read, the context of its signatures.
    request_hash: Option<Hash>,
}

pub struct DirectBackend {
    network: Arc<Network>,
    driver: ConnectedDriver<Tag>,
    unverified: Vec<(Tag, Operation)>,
    open_count: usize,
}

impl DirectBackend {
    pub fn new(network: Arc<Network>, config: &ClientConfig) -> Self {
        let driver_config = DriverConfig { timeout: config.timeout, ..DriverConfig::default() };
        let driver =
            ConnectedDriver::start(network.clone(), driver_config, config.identity.as_ref());
        Self { network, driver, unverified: Vec::new(), open_count: 0 }
    }
}

impl Backend for DirectBackend {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>) {
        self.open_count += operations.len();
        self.unverified.extend(operations.into_iter().map(|(caller_tag, operation)| {
            let request_hash = match operation {
                Operation::ReadSigned { address, nonce, .. } => {
                    Some(build_read_request(address, nonce).compute_hash())
                }
                _ => None,
            };
            let notify_spendable = operation.is_spendable_requested();
            (Tag { caller_tag, notify_spendable, request_hash }, operation)
        }));
    }

    async fn wait_for_input(&mut self) {
        self.driver.wait_for_input().await;
    }

    fn poll(&mut self) -> Vec<Completion> {
        let mut completions = Vec::new();
        if !self.unverified.is_empty() {
            let valid;
            (valid, completions) =
                verify_operations(&self.network, Clock::new().now(), self.unverified.split_off(0));
            self.driver.submit_operations(valid);
        }
        completions.append(&mut self.driver.poll().completions);
        let completions = completions.into_iter().map(|Completion { tag, mut reply }| {
            if let (Reply::SignedAccounts(replies), Some(hash)) = (&mut reply, &tag.request_hash) {
                remove_forged_reads(&self.network, hash, replies);
            }
            if !(tag.notify_spendable && matches!(reply, Reply::Outcome(Outcome::Final(_)))) {
                self.open_count -= 1;
            }
            Completion { tag: tag.caller_tag, reply }
        });
        completions.collect()
    }

    fn get_open_count(&self) -> usize {
        self.open_count
    }

    fn is_connected(&self) -> bool {
        self.driver.get_driver().get_connected().len() >= self.network.get_committee().get_quorum()
    }
}

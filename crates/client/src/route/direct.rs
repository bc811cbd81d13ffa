//! The direct route: the client runs its own quorum driver.

use std::{collections::HashSet, sync::Arc, time::Duration};

use quorumpay_driver::{Driver, DriverConfig};
use quorumpay_protocol::Network;
use quorumpay_service::read_unix_time;

use super::backend::Backend;
use crate::{
    ClientConfig, Completion, Operation, Outcome, Reply, ValidatorLinks, stream::TaggedOperation,
    verify_operations,
};

/// The largest output, of 107 bytes, at 256 kbit/s, and a fifth more for packet headers and idle time.
const OUTPUT_UPLOAD_TIME: Duration = Duration::from_millis(4);

/// Returns the time that a direct client allows for `output_count` outputs to reach all validators.
pub fn estimate_direct_upload_time(network: &Network, output_count: usize) -> Duration {
    quorumpay_driver::estimate_upload_time(get_output_upload_time(network), output_count)
}

fn get_output_upload_time(network: &Network) -> Duration {
    OUTPUT_UPLOAD_TIME * network.get_committee().get_size() as u32
}

#[derive(Clone)]
struct Tag {
    caller_tag: u64,
    notify_spendable: bool,
}

pub struct DirectBackend {
    network: Arc<Network>,
    config: ClientConfig,
    driver: Driver<Tag>,
    links: ValidatorLinks,
    unverified: Vec<(Tag, Operation)>,
    open_count: usize,
    /// The caller's tag of the last operation, until it has a reply.
    last_tag: Option<u64>,
}

impl DirectBackend {
    pub fn new(network: Arc<Network>, config: &ClientConfig) -> Self {
        let driver_config = DriverConfig {
            timeout: config.timeout,
            sequence_gap_timeout: Duration::MAX,
            output_upload_time: get_output_upload_time(&network),
            ..DriverConfig::default()
        };
        let driver = Driver::new(network.clone(), driver_config, rand::random());
        let links = ValidatorLinks::start_on_slow_link(&network, config.identity.as_ref());
        Self {
            network,
            config: config.clone(),
            driver,
            links,
            unverified: Vec::new(),
            open_count: 0,
            last_tag: None,
        }
    }
}

impl Backend for DirectBackend {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>) {
        self.open_count += operations.len();
        self.last_tag = operations.last().map(|(tag, _)| *tag).or(self.last_tag);
        self.unverified.extend(operations.into_iter().map(|(caller_tag, operation)| {
            let notify_spendable = operation.is_spendable_requested();
            (Tag { caller_tag, notify_spendable }, operation)
        }));
    }

    /// A batch is shared, so this works only for a client's single operation.
    fn abort_operations(&mut self, tags: &HashSet<u64>) {
        if self.open_count == 1 && self.last_tag.is_some_and(|tag| tags.contains(&tag)) {
            *self = Self::new(self.network.clone(), &self.config);
        }
    }

    async fn wait_for_input(&mut self) {
        let timeout = self.driver.get_next_timeout();
        self.links.wait_for_input(&mut self.driver, timeout).await;
    }

    fn poll(&mut self) -> Vec<Completion> {
        let (now, mut completions) =
            (self.links.handle_queued_events(&mut self.driver), Vec::new());
        if !self.unverified.is_empty() {
            let valid;
            (valid, completions) =
                verify_operations(&self.network, read_unix_time(), self.unverified.split_off(0));
            for (tag, operation) in valid {
                self.driver.submit_operation(now, tag, operation);
            }
        }
        self.links.report_frame_progress(&mut self.driver, now);
        let mut output = self.driver.poll(now);
        self.links.send_frames(output.frames);
        completions.append(&mut output.completions);
        let completions = completions.into_iter().map(|Completion { tag, reply }| {
            if !(tag.notify_spendable && matches!(reply, Reply::Outcome(Outcome::Final(_)))) {
                self.open_count -= 1;
                self.last_tag.take_if(|last| *last == tag.caller_tag);
            }
            Completion { tag: tag.caller_tag, reply }
        });
        completions.collect()
    }

    fn get_open_count(&self) -> usize {
        self.open_count
    }

    fn is_connected(&self) -> bool {
        self.driver.get_connected_validators().len() >= self.network.get_committee().get_quorum()
    }
}

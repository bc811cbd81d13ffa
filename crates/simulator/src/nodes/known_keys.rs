//! One process's copy of the committee. The scenario's own has every key change at once.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{Network, NetworkFile};

use crate::{environment::Environment, scenario::Scenario};

/// The delay of the last periodic fetch, after the change or after the start of the process.
const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Returns the network of a process that starts with `file`.
pub fn load_network(scenario: &Scenario, file: &NetworkFile) -> Arc<Network> {
    match scenario.has_key_changes {
        true => Network::new(file.clone()).expect("the simulation writes valid files").into(),
        false => scenario.network.clone(),
    }
}

/// Stands for the task that fetches key changes beside a relay or a driver.
pub struct KeyFollower {
    pub network: Arc<Network>,
    /// When it next fetches without a hint.
    pub poll_time: Option<Duration>,
}

impl KeyFollower {
    pub fn start(scenario: &Scenario) -> Self {
        Self { network: load_network(scenario, scenario.network.get_file()), poll_time: None }
    }

    pub fn poll_changes(&mut self, Environment { scenario, scheduler, .. }: &Environment) {
        let (known, all) = (self.network.get_committee(), scenario.network.get_committee());
        if known.count_key_changes() < all.count_key_changes()
            && (known.take_missing_key_hint()
                || *self.poll_time.get_or_insert(scheduler.now + POLL_INTERVAL) <= scheduler.now)
        {
            known.add_key_changes(all.list_key_changes()).expect("the changes are valid");
            self.poll_time = None;
        }
    }
}

//! A validator that has started with missing, outdated or unusable files.

use quorumpay_protocol::{
    codec,
    message::{Envelope, Request},
};
use quorumpay_storage::DiskImage;
use quorumpay_validator::{IncomingRequest, LossPolicy, RequestSource, Standby};
use rand::Rng;

use super::Host;
use crate::{
    Counter,
    checker::{Checked, require},
    environment::Environment,
    scenario::to_validator_index,
};

impl Host {
    /// `contents` is what the disks held before the start, if they were unmounted or damaged.
    pub(super) fn start_standby(
        &mut self,
        environment: &mut Environment,
        contents: Option<[DiskImage; 4]>,
    ) -> Checked {
        let index = self.index;
        require!(contents.is_some(), Durability, "validator {index} misses a file of intact disks");
        for (before, after) in contents.into_iter().flatten().zip(self.disks.read_contents()) {
            let name = before
                .keys()
                .chain(after.keys())
                .find(|name| before.get(*name) != after.get(*name));
            require!(
                name.is_none(),
                Durability,
                "validator {index} modified {name:?} before its standby"
            );
        }
        let Environment { scenario, scheduler, .. } = environment;
        let (network, key) = (self.network.clone(), scenario.validator_keys[index].clone());
        let seed = scheduler.random.random();
        self.standby = Some(Standby::new(network, to_validator_index(index), key, seed));
        environment.links.start_listening(index);
        Ok(())
    }

    pub(super) fn serve_standby(
        &mut self,
        environment: &mut Environment,
        client: RequestSource,
        request: Envelope<Request>,
    ) -> Checked {
        let Some(standby) = &mut self.standby else { return Ok(()) };
        let Environment { scheduler, links, .. } = environment;
        let frame_bytes = codec::get_encoded_length(&request);
        let reply = standby
            .handle_request(scheduler.now, IncomingRequest::new(client, request, frame_bytes));
        links.send_response(scheduler, reply.connection, &reply.response);
        // The mount point of an unmounted disk is read-only, so the validator waits for the mount.
        if !standby.has_quorum() || !self.disks.is_mounted() {
            return Ok(());
        }
        scheduler.coverage.increment(Counter::ConfirmedStandbys);
        links.stop_listening(scheduler, self.index, 10);
        self.standby = None;
        self.start_process(environment, LossPolicy::Recover)
    }
}

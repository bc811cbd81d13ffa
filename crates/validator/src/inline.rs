//! A validator whose jobs, commits and maintenance all run in the caller's thread.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network,
    codec::get_encoded_length,
    message::{Envelope, Request},
};
use quorumpay_storage::StorageError;

use crate::{
    Client, Disks, Effect, Event, IncomingRequest, MissingFiles, OpenError, Opened, Output, Reply,
    Settings, Store,
};

/// The real validator and store without threads or sockets, for tests.
pub struct InlineValidator(pub Opened);

impl InlineValidator {
    /// Opens disks that [`Store::create`] has initialized, as a host does after a [`crate::Standby`].
    /// `seed` is new for each call.
    pub fn open(
        network: Arc<Network>,
        genesis: &[u8],
        disks: &Disks,
        settings: Settings,
        seed: [u8; 32],
    ) -> Result<Self, OpenError> {
        Store::open(network, || Ok(genesis), disks, settings, MissingFiles::Replace, seed).map(Self)
    }

    /// Queues a request for [`Self::run_until_idle`].
    pub fn submit_request(&mut self, now: Duration, client: Client, request: Envelope<Request>) {
        let frame_bytes = get_encoded_length(&request);
        let network = self.0.validator.get_ledger().get_network();
        let request = IncomingRequest::new(network, client, request, frame_bytes);
        self.0.validator.handle_event(now, Event::Request(request));
    }

    /// Does all the work that is due at `now`, and returns the replies. More may be due at
    /// [`crate::Validator::get_next_timeout`].
    pub fn run_until_idle(&mut self, now: Duration) -> Result<Vec<Reply>, StorageError> {
        let Opened { validator, store, maintenance } = &mut self.0;
        let mut replies = Vec::new();
        validator.handle_event(now, Event::DiskFull(maintenance.is_disk_full()?));
        loop {
            let outputs = match validator.poll_effect(now) {
                Some(Effect::Output(output)) => vec![output],
                Some(Effect::Commit(commit)) => {
                    let committed = store.commit(commit)?;
                    validator.handle_event(now, Event::Committed);
                    if let Some(request) = committed.snapshot {
                        maintenance.start_snapshot(request)?;
                        while let Some(chunk) = validator.continue_snapshot() {
                            maintenance.write_snapshot(Some(&chunk))?;
                        }
                        maintenance.write_snapshot(None)?;
                    }
                    committed.outputs
                }
                None if validator.run_step(now) => continue,
                None => return Ok(replies),
            };
            for output in outputs {
                match output {
                    Output::Reply(reply) => replies.push(reply),
                    Output::Job(job) => validator.handle_event(now, Event::Completed(job.run())),
                }
            }
        }
    }
}

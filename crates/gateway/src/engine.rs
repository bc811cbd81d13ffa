//! The task that runs the gateway's state machine.

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use quorumpay_client::{ValidatorLinks, driver::TransferClass, stream::TaggedOperation};
use quorumpay_protocol::Network;
use quorumpay_service::{Readiness, read_unix_time};
use quorumpay_transport::FramePermit;
use rayon::ThreadPool;
use tokio::sync::{mpsc, oneshot};

use crate::{
    ingress::{Forwarder, decode_client},
    machine::{GatewayMachine, PAYMENT_BYTES, VerificationResult},
    session::{Origin, ReplyAddress, Session, send_completions},
    telemetry::Telemetry,
};

/// Frames of clients between two polls, so that a flood cannot delay the votes. Their permits bound their bytes.
const MAX_SUBMISSIONS_PER_POLL: usize = 64;
/// How often the gauges and the readiness are updated.
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

pub enum Submission {
    /// The operations of one frame or call.
    Operations(Arc<Session>, Vec<TaggedOperation>, FramePermit),
    /// Sheds all later operations. The engine drops the sender once it has answered the earlier ones.
    Drain(oneshot::Sender<()>),
}

pub struct Engine {
    pub network: Arc<Network>,
    pub machine: GatewayMachine<ReplyAddress>,
    pub links: ValidatorLinks,
    /// Only an ingress has one.
    pub forwarder: Option<Forwarder>,
    pub submissions: mpsc::Receiver<Submission>,
    pub verifier_threads: ThreadPool,
    pub telemetry: Telemetry,
    pub readiness: Readiness,
}

impl Engine {
    pub async fn run(mut self) {
        let mut status_interval = tokio::time::interval(STATUS_INTERVAL);
        status_interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut submissions, mut drain_sender) = (Vec::new(), None);
        // Bounded by one job for each class.
        let (result_sender, mut results) = mpsc::unbounded_channel();
        loop {
            let timeout = self.machine.get_next_timeout();
            tokio::select! {
                1.. = self.submissions.recv_many(&mut submissions, MAX_SUBMISSIONS_PER_POLL) => {}
                () = self.links.wait_for_input(self.machine.get_driver_mut(), timeout) => {}
                Some(result) = results.recv() => self.machine.handle_verification(self.links.get_time(), result),
                Some(()) = OptionFuture::from(self.forwarder.as_mut().map(Forwarder::wait_for_input)) => {}
                _ = status_interval.tick() => self.update_status(),
            }
            let now = self.links.handle_queued_events(self.machine.get_driver_mut());
            for submission in submissions.drain(..) {
                match submission {
                    Submission::Operations(session, operations, _permit) => {
                        self.submit_operations(now, &session, operations);
                    }
                    Submission::Drain(sender) => {
                        self.machine.start_draining();
                        drain_sender = Some(sender);
                    }
                }
            }
            if let Some(forwarder) = &mut self.forwarder {
                forwarder.poll(now, &mut self.machine);
            }
            self.start_jobs(now, &result_sender);
            self.poll_machine();
            drain_sender.take_if(|_| {
                self.machine.get_open_count() == 0 && self.forwarder.iter().all(Forwarder::is_idle)
            });
        }
    }

    fn submit_operations(
        &mut self,
        now: Duration,
        session: &Arc<Session>,
        mut operations: Vec<TaggedOperation>,
    ) {
        if let Some(forwarder) = self.forwarder.as_mut().filter(|_| !self.machine.is_draining()) {
            forwarder.forward_operations(now, session, &mut operations);
        }
        let operations = (operations.into_iter())
            .map(|(tag, operation)| (ReplyAddress::new(session.clone(), tag), operation));
        if session.origin != Origin::Ingress {
            return self.machine.submit_operations(now, session.client, operations);
        }
        for (address, operation) in operations {
            let client = decode_client(session.client, address.tag);
            self.machine.submit_operations(now, client, [(address, operation)]);
        }
    }

    /// The engine never waits for another thread, which may have no core.
    fn start_jobs(
        &mut self,
        now: Duration,
        result_sender: &mpsc::UnboundedSender<VerificationResult<ReplyAddress>>,
    ) {
        self.machine.set_unix_time(read_unix_time());
        for job in self.machine.admit_operations(now) {
            if job.is_short() {
                let result = job.run();
                self.machine.handle_verification(self.links.get_time(), result);
            } else {
                let result_sender = result_sender.clone();
                self.verifier_threads.spawn(move || _ = result_sender.send(job.run_in_parallel()));
            }
        }
    }

    fn poll_machine(&mut self) {
        let now = self.links.get_time();
        let mut output = self.machine.poll(now);
        self.links.send_frames(output.frames.drain(..));
        if let Some(delays) = self.machine.take_payment_delays() {
            self.telemetry.record_payment_delays(delays);
        }
        self.telemetry.record_output(now, &output);
        send_completions(output.completions, &self.telemetry);
    }

    fn update_status(&mut self) {
        let Self { machine, telemetry, .. } = self;
        let (driver, now) = (machine.get_driver(), self.links.get_time());
        let (committee, active) = (self.network.get_committee(), driver.get_active_validators(now));
        let (quorum, healthy) = (committee.get_quorum(), driver.get_healthy_validators(now));
        telemetry.sample_validators(now, driver);
        telemetry.window.set((machine.get_window(now) / PAYMENT_BYTES) as f64);
        telemetry
            .in_flight
            .set((driver.get_open_bytes(TransferClass::Regular) / PAYMENT_BYTES) as f64);
        telemetry.connected_validators.set(driver.get_connected_validators().len() as f64);
        telemetry.quorum_margin.set((active & healthy).len() as f64 - quorum as f64);
        telemetry.max_quorum_margin.set(committee.get_max_faulty() as f64);
        if machine.is_draining() {
            self.readiness.set_not_ready("shutting down");
        } else if active.len() < quorum {
            let reason = format!(
                "connected to {} validators that are active, a quorum is {quorum}",
                active.len()
            );
            self.readiness.set_not_ready(reason);
        } else {
            self.readiness.set_ready();
        }
    }
}

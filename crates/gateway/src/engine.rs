//! The task that runs the gateway's state machine.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use quorumpay_client::{ValidatorLinks, driver::TransferClass, stream::TaggedOperation};
use quorumpay_protocol::Network;
use quorumpay_service::{Readiness, read_unix_time};
use quorumpay_transport::FramePermit;
use tokio::sync::{mpsc, oneshot};

use crate::{
    ingress::{Forwarder, decode_client},
    machine::{GatewayMachine, PAYMENT_BYTES, VerificationResult},
    replies::ReplySender,
    session::{Origin, ReplyAddress, Session},
    telemetry::Telemetry,
};

/// Frames of clients between two polls, so that a flood cannot delay the votes. Their permits bound their bytes.
const MAX_SUBMISSIONS_PER_POLL: usize = 64;
/// While payments wait for their batch, clients' frames are taken together at this interval, and before each timeout.
/// Each would otherwise cost a wake-up and a poll.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(1);
/// How often the gauges and the readiness are updated.
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// At most one for each class.
type RunningJobs = FuturesUnordered<BoxFuture<'static, VerificationResult<ReplyAddress>>>;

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
    pub verifier_thread_count: usize,
    pub replies: ReplySender,
    pub telemetry: Telemetry,
    pub readiness: Readiness,
}

impl Engine {
    pub async fn run(mut self) {
        let mut status_interval = tokio::time::interval(STATUS_INTERVAL);
        status_interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut submissions, mut drain_sender) = (Vec::new(), None);
        let mut jobs = RunningJobs::new();
        // Until this time, no submission wakes the engine.
        let mut resume_time = None;
        loop {
            let timeout = self.machine.get_next_timeout().into_iter().chain(resume_time).min();
            tokio::select! {
                1.. = self.submissions.recv_many(&mut submissions, MAX_SUBMISSIONS_PER_POLL), if resume_time.is_none() => {}
                () = self.links.wait_for_input(self.machine.get_driver_mut(), timeout) => {}
                Some(result) = jobs.next() => self.machine.handle_verification(self.links.get_time(), result),
                Some(()) = OptionFuture::from(self.forwarder.as_mut().map(Forwarder::wait_for_input)) => {}
                _ = status_interval.tick() => self.update_status(),
            }
            let now = self.links.handle_queued_events(self.machine.get_driver_mut());
            resume_time.take_if(|_| timeout.is_some_and(|time| time <= now));
            if resume_time.is_none() {
                let queued = std::iter::from_fn(|| self.submissions.try_recv().ok());
                submissions.extend(queued.take(MAX_SUBMISSIONS_PER_POLL - submissions.len()));
            }
            let has_taken_all = (1..MAX_SUBMISSIONS_PER_POLL).contains(&submissions.len());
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
            self.start_jobs(now, &mut jobs);
            self.poll_machine();
            if has_taken_all && self.machine.has_queued_payments() {
                resume_time = Some(now + SUBMISSION_INTERVAL);
            }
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
    fn start_jobs(&mut self, now: Duration, jobs: &mut RunningJobs) {
        self.machine.set_unix_time(read_unix_time());
        for job in self.machine.admit_operations(now) {
            if job.is_short() {
                let result = job.run();
                self.machine.handle_verification(self.links.get_time(), result);
            } else {
                jobs.push(job.spawn_chunks(self.verifier_thread_count).boxed());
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
        self.replies.send_completions(output.completions);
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

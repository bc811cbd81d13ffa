//! The task that owns the quorum driver.

use std::{sync::Arc, time::Duration};

use quorumpay_client::ConnectedDriver;
use quorumpay_service::Readiness;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::{
    admission::ADJUSTMENT_INTERVAL,
    session::{AdmissionPermit, GatewayState},
    verifier::VerifiedJob,
};

/// Jobs between two polls: up to two full batches.
const MAX_JOBS_PER_POLL: usize = 16;

pub struct Engine {
    pub driver: ConnectedDriver<AdmissionPermit>,
    pub jobs: mpsc::UnboundedReceiver<VerifiedJob>,
    pub state: Arc<GatewayState>,
    pub quorum: usize,
    pub max_faulty: usize,
    pub readiness: Readiness,
    /// Cancelled when the gateway starts to shut down.
    pub draining: CancellationToken,
}

impl Engine {
    pub async fn run(mut self) {
        let mut adjustment = tokio::time::interval(ADJUSTMENT_INTERVAL);
        adjustment.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut jobs = Vec::new();
        // The latest time that an operation took from its arrival to the driver.
        let mut local_delay = Duration::ZERO;
        // A moving average of the time from the start of a batch to its end.
        let mut batch_duration = Duration::ZERO;
        loop {
            tokio::select! {
                1.. = self.jobs.recv_many(&mut jobs, MAX_JOBS_PER_POLL) => {}
                () = self.driver.wait_for_input() => {}
                _ = adjustment.tick() => {
                    self.update_status(std::mem::take(&mut local_delay), batch_duration);
                    // Without finished batches, the average fades within a second.
                    batch_duration = batch_duration * 7 / 8;
                }
            }
            for job in jobs.drain(..) {
                local_delay = job.first().map_or(local_delay, |(t, _)| t.arrival_time.elapsed());
                self.driver.submit_operations(job);
            }
            let output = self.driver.poll();
            if !output.completions.is_empty() {
                self.state.send_completions(output.completions);
            }
            for batch in &output.batches {
                self.state.telemetry.record_batch(batch);
                batch_duration = (3 * batch_duration + batch.duration) / 4;
            }
        }
    }

    fn update_status(&self, local_delay: Duration, batch_duration: Duration) {
        let (driver, now) = (self.driver.get_driver(), self.driver.get_time());
        let GatewayState { admission, telemetry, .. } = &*self.state;
        // Validators that reject requests answer fast, so only the batch duration shows that
        // overload. Half of it stays below the target for any round trip on Earth.
        let queueing_delay =
            local_delay + driver.estimate_queueing_delay(now).max(batch_duration / 2);
        let (active, quorum) = (driver.get_active(now), self.quorum);
        telemetry.window.set(admission.adjust_window(queueing_delay) as f64);
        telemetry.in_flight.set(admission.get_in_flight() as f64);
        telemetry.queueing_delay.set(queueing_delay);
        telemetry.connected_validators.set(driver.get_connected().len() as f64);
        telemetry
            .quorum_margin
            .set((active & driver.get_healthy(now)).len() as f64 - quorum as f64);
        telemetry.max_quorum_margin.set(self.max_faulty as f64);
        if self.draining.is_cancelled() {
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

//! The task that runs the state machine's timers, and its steps for everyone but the listed gateways.

use std::{sync::Arc, time::Duration};

use quorumpay_service::Readiness;
use tokio::{task::yield_now, time::sleep_until};

use super::{disk_health::DiskHealth, input::Inputs, monitoring, shared_machine::SharedMachine};

/// How long the task runs before the connections on its thread, if there are any, get their turn.
const TIME_SLICE: Duration = Duration::from_micros(200);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const DAMAGED_LOCK_MESSAGE: &str = "an open slot has a corrupt or stale entry in the lock archive, which can \
    block the recoveries of others. Recover this validator unless its relay finds a copy";

pub struct StateTask {
    /// The other threads hold weak references, and so end with this task.
    pub machine: Arc<SharedMachine>,
    pub inputs: Inputs,
    pub readiness: Readiness,
    pub disk_health: Arc<DiskHealth>,
    /// Whether it replaces the gateway threads.
    pub serves_gateways: bool,
}

impl StateTask {
    /// Runs until `Input::Stop`, and then until the admitted requests are answered.
    pub async fn run(self) {
        let Self { machine, mut inputs, readiness, disk_health, serves_gateways } = self;
        let SharedMachine { clock, router, work_due, .. } = &*machine;
        let [mut wake_time, mut status_time, mut slice_end] = [Duration::ZERO; 3];
        let (mut first_input, mut is_finished, mut logged_fault) = (None, false, None);
        while !is_finished {
            if first_input.is_none() && inputs.is_empty() && clock.now() < wake_time {
                tokio::select! {
                    input = inputs.receive_input() => first_input = input,
                    () = work_due.notified() => {}
                    () = sleep_until(clock.to_instant(wake_time)) => {}
                }
                slice_end = clock.now() + TIME_SLICE;
            } else if clock.now() >= slice_end {
                yield_now().await;
                slice_end = clock.now() + TIME_SLICE;
            }
            let mut status = None;
            let step_inputs = first_input.take().into_iter().chain(inputs.take_queued());
            let jobs = machine.run_turn(step_inputs, |state, now| {
                let validator = &mut state.validator;
                validator.run_step(now);
                wake_time = validator.get_next_timeout();
                state.wake_time = wake_time;
                is_finished =
                    state.stop_deadline.is_some_and(|time| validator.is_idle() || now >= time);
                if now >= status_time {
                    status = Some((
                        validator.get_status(),
                        validator.has_damaged_lock(),
                        validator.is_initial_catch_up_pending(),
                    ));
                    status_time = now + STATUS_INTERVAL;
                }
            });
            match serves_gateways {
                true => first_input = machine.run_jobs(jobs),
                false => router.start_jobs(jobs),
            }
            if let Some((status, has_damaged_lock, is_catch_up_pending)) = status {
                let fault = disk_health
                    .describe_fault()
                    .or_else(|| has_damaged_lock.then(|| DAMAGED_LOCK_MESSAGE.into()));
                monitoring::record_status(
                    &status,
                    fault.as_deref(),
                    is_catch_up_pending,
                    &readiness,
                );
                match &fault {
                    _ if fault == logged_fault => {}
                    Some(fault) => tracing::error!("{fault}"),
                    None => tracing::info!("the disks work again"),
                }
                logged_fault = fault;
            }
        }
    }
}

//! A thread that takes the requests of some listed gateways from their sockets to the commit.
//!
//! A batch needs no wake-up on that way, and stays in one core's cache. Requests that arrive while the
//! thread is busy are verified together, so its cost per transfer falls as its load rises.

use std::{
    io,
    sync::{Arc, Weak},
};

use quorumpay_protocol::Network;
use quorumpay_service::{set_time_slice, start_runtime};
use tokio::{runtime::Runtime, sync::mpsc, task::yield_now};

use super::{
    input::{INBOX_CAPACITY, Inbox, Input, MAX_INPUTS_PER_STEP},
    shared_machine::SharedMachine,
    threads::GATEWAY_TIME_SLICE,
};
use crate::IncomingRequest;

pub struct GatewayThread {
    pub runtime: Runtime,
    pub inbox: Inbox,
}

impl GatewayThread {
    pub fn start(network: Arc<Network>, machine: Weak<SharedMachine>) -> io::Result<Self> {
        let runtime = start_runtime("gateways", 1)?;
        let (inbox, receiver) = mpsc::channel(INBOX_CAPACITY);
        runtime.spawn(serve_requests(network, machine, receiver));
        Ok(Self { runtime, inbox })
    }
}

async fn serve_requests(
    network: Arc<Network>,
    machine: Weak<SharedMachine>,
    mut receiver: mpsc::Receiver<Input>,
) {
    set_time_slice(GATEWAY_TIME_SLICE);
    while let Some(first_input) = receiver.recv().await {
        // The connections first read every frame that has arrived.
        yield_now().await;
        let queued = std::iter::from_fn(|| receiver.try_recv().ok()).take(MAX_INPUTS_PER_STEP);
        let mut inputs: Vec<_> = [first_input].into_iter().chain(queued).collect();
        let requests = inputs.iter_mut().filter_map(|input| match input {
            Input::Request(request, ..) => Some(request),
            _ => None,
        });
        IncomingRequest::verify_certificates(&network, requests);
        let Some(machine) = machine.upgrade() else { return };
        if let Some(completion) = machine.run_jobs(machine.run_urgent_turn(inputs)) {
            machine.router.start_jobs(machine.run_urgent_turn([completion]));
        }
    }
}

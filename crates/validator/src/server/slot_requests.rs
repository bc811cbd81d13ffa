//! The unanswered requests of a listed gateway's connection whose replies may hold a slot's transfers.
//!
//! The gateway's window bounds the requests, but not those replies, which can be 500 times as long. So a long
//! reply that finds the send queue full is dropped, and its request is **deferred**: it runs again once the
//! queue has room. These requests are idempotent, and short replies overtake them.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use parking_lot::Mutex;
use quorumpay_protocol::{
    codec,
    cost::{RequestClass, compute_request_cost},
    limits::LONG_REPLY_BYTES,
    message::{Envelope, Rejection, Request, Response},
};
use quorumpay_transport::FrameSender;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::monitoring;

/// The unsent bytes from which long replies are dropped. Repeated requests may add as much again, and a
/// window of short replies 4 MiB.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

struct SlotRequest {
    request: Envelope<Request>,
    frame_bytes: usize,
    cost: usize,
    /// While it runs again, the length of its dropped reply and its part of `reservations`.
    reservation: Option<(usize, OwnedSemaphorePermit)>,
}

#[derive(Default)]
struct State {
    /// By request id, which need not be unique.
    running: HashMap<u64, Vec<SlotRequest>>,
    /// Oldest first, each with the length of its dropped reply.
    deferred: VecDeque<(SlotRequest, usize)>,
    /// Of both together.
    cost: usize,
}

pub struct SlotRequests {
    sender: FrameSender,
    state: Mutex<State>,
    request_deferred: Notify,
    reservations: Arc<Semaphore>,
}

impl SlotRequests {
    pub fn new(sender: FrameSender) -> Self {
        Self {
            sender,
            state: Mutex::default(),
            request_deferred: Notify::new(),
            reservations: Semaphore::new(MAX_BACKLOG_BYTES).into(),
        }
    }

    /// Returns whether to pass `request` to the state machine, and then keeps a copy if it is about a slot.
    /// It answers a cancellation, and a request beyond the gateway's window.
    pub fn admit_request(&self, request: &Envelope<Request>, frame_bytes: usize) -> bool {
        if request.body == Request::CancelDeferred {
            self.cancel_deferred_requests();
            self.send_response(request.id, Response::Done);
            return false;
        }
        if !matches!(
            request.body,
            Request::QuerySlots(_)
                | Request::QuerySignedSlot { .. }
                | Request::QuerySlotDetails(_)
                | Request::QuerySignedSlotDetails { .. }
                | Request::GetCertificate(_)
                | Request::Propose(_)
        ) {
            return true;
        }
        let cost = compute_request_cost(&request.body, frame_bytes);
        let copy = SlotRequest { request: request.clone(), frame_bytes, cost, reservation: None };
        let mut state = self.state.lock();
        let is_admitted = state.cost < RequestClass::Query.get_gateway_window();
        if is_admitted {
            state.cost += cost;
            state.running.entry(request.id).or_default().push(copy);
        } else {
            self.send_response(request.id, Response::Rejected(Rejection::Overloaded));
        }
        is_admitted
    }

    /// Returns whether to send a reply of `reply_bytes`. Otherwise it defers the request.
    pub fn admit_reply(&self, request_id: u64, reply_bytes: usize) -> bool {
        let mut state = self.state.lock();
        let Some(mut requests) = state.running.remove(&request_id) else { return true };
        let mut request = requests.pop().expect("`running` has no empty list");
        if !requests.is_empty() {
            state.running.insert(request_id, requests);
        }
        let reserved_bytes = request.reservation.take().map_or(0, |(byte_count, _)| byte_count);
        let is_admitted = reply_bytes <= reserved_bytes.max(LONG_REPLY_BYTES)
            || self.sender.get_queued_bytes() < MAX_BACKLOG_BYTES;
        if is_admitted {
            state.cost -= request.cost;
        } else {
            state.deferred.push_back((request, reply_bytes));
            self.request_deferred.notify_one();
        }
        is_admitted
    }

    /// Waits until there is room for the reply to the oldest deferred request, and returns that request with
    /// the length of its frame. Cancelling it may lose the request.
    pub async fn take_deferred_request(&self) -> (Envelope<Request>, usize) {
        let (mut request, reply_bytes) = loop {
            if let Some(oldest) = self.state.lock().deferred.pop_front() {
                break oldest;
            }
            self.request_deferred.notified().await;
        };
        let permit =
            self.reservations.clone().acquire_many_owned(reply_bytes.min(MAX_BACKLOG_BYTES) as u32);
        request.reservation =
            Some((reply_bytes, permit.await.expect("`reservations` is never closed")));
        self.sender.wait_until_queued_below(MAX_BACKLOG_BYTES).await;
        let copy = (request.request.clone(), request.frame_bytes);
        self.state.lock().running.entry(request.request.id).or_default().push(request);
        copy
    }

    fn cancel_deferred_requests(&self) {
        let State { deferred, cost, .. } = &mut *self.state.lock();
        for (cancelled, _) in deferred.drain(..) {
            *cost -= cancelled.cost;
            self.send_response(cancelled.request.id, Response::Rejected(Rejection::Overloaded));
        }
    }

    fn send_response(&self, id: u64, body: Response) {
        let response = Envelope { id, body };
        let frame = codec::encode(&response);
        monitoring::record_reply(&response.body, frame.len());
        if self.sender.try_send(frame.into()).is_err() {
            self.sender.abort();
        }
    }
}

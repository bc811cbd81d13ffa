//! Where operations enter the gateway and where their replies leave.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Instant,
};

use parking_lot::Mutex;
use quorumpay_client::{
    Completion, Operation, Outcome, Reply,
    stream::{FrameBuilder, TaggedOperation},
};
use quorumpay_transport::{FrameSender, SendError};
use tokio::sync::oneshot;

use crate::{
    admission::{Admission, Usage, get_weight},
    telemetry::{ReplyCounts, Telemetry, classify_reply},
};

/// A connection with more unread replies than this gets no new work admitted, so that 25,000 slow
/// readers cannot each fill a whole send queue.
const MAX_UNREAD_BYTES: usize = 512 << 10;
/// One latency sample for this many replies: a sample costs as much as the rest of a reply.
const LATENCY_SAMPLE_INTERVAL: usize = 16;

/// The destination of replies.
pub enum Sink {
    Stream(FrameSender),
    /// One in-process call, which takes the first reply.
    Call(Mutex<Option<oneshot::Sender<Reply>>>),
}

/// One connection, or one in-process call.
pub struct Session {
    sink: Sink,
    usage: Arc<Usage>,
    /// Set by an invalid signature. The session's signatures are then verified apart from others'.
    has_forged: AtomicBool,
}

impl Session {
    pub fn new(sink: Sink, usage: Arc<Usage>) -> Arc<Self> {
        Arc::new(Self { sink, usage, has_forged: AtomicBool::new(false) })
    }

    pub fn has_forged(&self) -> bool {
        self.has_forged.load(Ordering::Relaxed)
    }

    pub fn record_forgery(&self) {
        self.has_forged.store(true, Ordering::Relaxed);
    }

    fn is_reading(&self) -> bool {
        !matches!(&self.sink, Sink::Stream(sender) if sender.get_queued_bytes() > MAX_UNREAD_BYTES)
    }

    fn send_replies(&self, replies: impl Iterator<Item = (u64, Reply)>, telemetry: &Telemetry) {
        let mut counts = ReplyCounts::default();
        let replies = replies.inspect(|(_, reply)| counts[classify_reply(reply)] += 1);
        match &self.sink {
            Sink::Stream(sender) => {
                let mut builder = FrameBuilder::default();
                builder.push_replies(replies);
                for frame in builder.take_frames() {
                    if sender.try_send(frame) == Err(SendError::Full) {
                        telemetry.slow_reader_disconnects.increment(1);
                        sender.close();
                    }
                }
            }
            Sink::Call(caller) => replies.for_each(|(_, reply)| {
                if let Some(caller) = caller.lock().take() {
                    caller.send(reply).ok();
                }
            }),
        }
        telemetry.record_replies(counts);
    }
}

/// An admitted operation. Its weight is released with its last reply.
#[derive(Clone)]
pub struct AdmissionPermit {
    pub session: Arc<Session>,
    pub arrival_time: Instant,
    tag: u64,
    weight: u32,
    notify_spendable: bool,
}

/// The admitted operations of one frame or call, at least one.
pub type VerificationJob = Vec<(AdmissionPermit, Operation)>;

/// What the gateway's threads share.
pub struct GatewayState {
    pub admission: Admission,
    pub telemetry: Telemetry,
    reply_count: AtomicUsize,
}

impl GatewayState {
    pub fn new(admission: Admission) -> Self {
        Self { admission, telemetry: Telemetry::new(), reply_count: AtomicUsize::new(0) }
    }

    /// Answers the operations that are shed, and returns the others.
    pub fn admit_operations(
        &self,
        session: &Arc<Session>,
        mut operations: Vec<TaggedOperation>,
    ) -> Option<VerificationJob> {
        let weights = operations.iter().map(|(_, operation)| get_weight(operation));
        let admitted_count = if session.is_reading() {
            self.admission.admit_prefix(&session.usage, weights)
        } else {
            0
        };
        if admitted_count < operations.len() {
            let shed = operations.drain(admitted_count..);
            session.send_replies(
                shed.map(|(tag, op)| (tag, op.to_overloaded_reply())),
                &self.telemetry,
            );
        }
        let arrival_time = Instant::now();
        let job = operations.into_iter().map(|(tag, operation)| {
            let weight = get_weight(&operation) as u32;
            let notify_spendable = operation.is_spendable_requested();
            let session = session.clone();
            (AdmissionPermit { session, arrival_time, tag, weight, notify_spendable }, operation)
        });
        (admitted_count > 0).then(|| job.collect())
    }

    /// Sends each session its replies together, in their original order.
    pub fn send_completions(&self, mut completions: Vec<Completion<AdmissionPermit>>) {
        let is_final = |reply: &Reply| matches!(reply, Reply::Outcome(Outcome::Final(_)));
        // The interval spans calls, so that it does not favor replies that leave alone.
        let earlier_count = self.reply_count.fetch_add(completions.len(), Ordering::Relaxed);
        let start = earlier_count.wrapping_neg() % LATENCY_SAMPLE_INTERVAL;
        let samples = completions.iter().skip(start).step_by(LATENCY_SAMPLE_INTERVAL);
        for Completion { tag, reply } in samples {
            if is_final(reply) {
                self.telemetry.finality.record(tag.arrival_time.elapsed());
            }
        }
        completions.sort_by_key(|completion| Arc::as_ptr(&completion.tag.session));
        let mut completions = completions.into_iter().peekable();
        while let Some(session) = completions.peek().map(|first| first.tag.session.clone()) {
            let mut released_weight = 0;
            let replies = std::iter::from_fn(|| {
                let Completion { tag: ticket, reply } =
                    completions.next_if(|next| Arc::ptr_eq(&next.tag.session, &session))?;
                if !(ticket.notify_spendable && is_final(&reply)) {
                    released_weight += ticket.weight as usize;
                }
                Some((ticket.tag, reply))
            });
            session.send_replies(replies, &self.telemetry);
            self.admission.release_weight(&session.usage, released_weight);
        }
    }
}

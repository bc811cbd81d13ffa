//! Where the replies to a connection or a call leave.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumpay_client::{Completion, Reply, stream::FrameBuilder};
use quorumpay_protocol::Network;
use quorumpay_transport::{FrameSender, SendError};
use tokio::sync::{mpsc, oneshot};

use crate::{
    machine::{ClientId, OpenOperation},
    telemetry::Telemetry,
};

/// The destination of replies.
pub enum Sink {
    Stream(FrameSender),
    /// One in-process call, which takes the first reply.
    Call(Mutex<Option<oneshot::Sender<Reply>>>),
    /// One in-process call, which takes both replies of a submission with `notify_spendable`.
    Channel(mpsc::UnboundedSender<Reply>),
}

/// One connection, or one in-process call.
pub struct Session {
    pub sink: Sink,
    pub client: ClientId,
    pub network: Arc<Network>,
    /// The key changes that a stream has been sent. The lock keeps them ahead of every later reply.
    pub key_change_count: Mutex<usize>,
}

/// The session of an operation, and the tag that it has there.
#[derive(Clone)]
pub struct ReplyAddress {
    pub session: Arc<Session>,
    pub tag: u64,
}

impl Session {
    /// Returns false if the connection was closed, because its send queue is full.
    pub fn send_replies(&self, replies: impl Iterator<Item = (u64, Reply)>) -> bool {
        match &self.sink {
            Sink::Stream(sender) => {
                let mut builder = FrameBuilder::default();
                let mut sent_count = self.key_change_count.lock();
                *sent_count = builder.push_key_changes(self.network.get_committee(), *sent_count);
                builder.push_replies(replies);
                for frame in builder.take_frames() {
                    if sender.try_send(frame) == Err(SendError::Full) {
                        sender.close();
                        return false;
                    }
                }
            }
            Sink::Channel(caller) => replies.for_each(|(_, reply)| _ = caller.send(reply)),
            Sink::Call(caller) => replies.for_each(|(_, reply)| {
                if let Some(caller) = caller.lock().take() {
                    caller.send(reply).ok();
                }
            }),
        }
        true
    }
}

/// Sends each session its replies together, in their original order.
pub fn send_completions(
    mut completions: Vec<Completion<OpenOperation<ReplyAddress>>>,
    telemetry: &Telemetry,
) {
    // A completion is large, and this sort moves each only once.
    completions.sort_by_cached_key(|completion| Arc::as_ptr(&completion.tag.tag.session));
    let mut completions = completions.into_iter().map(|each| (each.tag.tag, each.reply)).peekable();
    while let Some(session) = completions.peek().map(|(first, _)| first.session.clone()) {
        let replies = std::iter::from_fn(|| {
            let (address, reply) =
                completions.next_if(|(next, _)| Arc::ptr_eq(&next.session, &session))?;
            Some((address.tag, reply))
        });
        if !session.send_replies(replies) {
            telemetry.slow_reader_disconnects.increment(1);
        }
    }
}

//! Passes the engine's replies to their sessions.
//!
//! The proofs of preflights and reads are three quarters of a gateway's replies, and nine tenths of their bytes. A worker
//! encodes them, so that no vote or certificate waits for that. An operation has at most one, so their order is free.

use std::sync::Arc;

use metrics::Counter;
use quorumpay_client::{Completion, Failure, Outcome, Reply};
use tokio::sync::mpsc;

use crate::{machine::OpenOperation, session::ReplyAddress};

/// Encoding fewer replies takes less time than waking another thread.
const MIN_DELEGATED_REPLIES: usize = 32;
/// The polls whose replies may wait for the worker. Beyond that the engine encodes them, which limits its rate.
const MAX_DELEGATED_POLLS: usize = 8;

type Completions = Vec<Completion<OpenOperation<ReplyAddress>>>;

pub struct ReplySender {
    delegated: mpsc::Sender<Completions>,
    slow_reader_disconnects: Counter,
}

impl ReplySender {
    /// Starts a task on the current runtime, which ends after `self` is dropped.
    pub fn start(slow_reader_disconnects: Counter) -> Self {
        let (delegated, mut receiver) = mpsc::channel(MAX_DELEGATED_POLLS);
        let disconnects = slow_reader_disconnects.clone();
        tokio::spawn(async move {
            while let Some(completions) = receiver.recv().await {
                send_to_sessions(completions, &disconnects);
                // The connections' writers run now, instead of after the next proofs.
                tokio::task::yield_now().await;
            }
        });
        Self { delegated, slow_reader_disconnects }
    }

    pub fn send_completions(&self, mut completions: Completions) {
        let is_read = |reply: &Reply| matches!(reply, Reply::Preflight(_) | Reply::Account(_));
        let read_count = completions.iter().filter(|each| is_read(&each.reply)).count();
        if read_count >= MIN_DELEGATED_REPLIES
            && let Ok(permit) = self.delegated.try_reserve()
        {
            // The vector that waits for the worker must not have the capacity of a poll's shed operations.
            let mut reads = Vec::with_capacity(read_count);
            reads.extend(completions.extract_if(.., |each| is_read(&each.reply)));
            send_to_sessions(completions, &self.slow_reader_disconnects);
            return permit.send(reads);
        }
        send_to_sessions(completions, &self.slow_reader_disconnects);
    }
}

/// Sends each session its replies together, in their original order.
fn send_to_sessions(mut completions: Completions, slow_reader_disconnects: &Counter) {
    completions.retain_mut(|Completion { tag: open, reply }| {
        // The fallback of a second reply is a resubmission, whose own outcome the client must not get.
        match reply {
            Reply::Outcome(Outcome::Final(_)) if open.tag.has_certificate => return false,
            Reply::Outcome(_) if open.tag.has_certificate => {
                *reply = Reply::Failed(Failure::NoQuorum)
            }
            _ => {}
        }
        true
    });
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
            slow_reader_disconnects.increment(1);
        }
    }
}

//! Hands the own validator the key changes that the relay knows.
//!
//! A validator that has missed changes refuses the delegations of the relays that would spread them. Its own
//! relay needs none, and fetches the changes like any client.

use std::time::Duration;

use quorumpay_protocol::{
    limits::KEY_CHANGE_PAGE_LENGTH,
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer};

use crate::context::{Context, RequestResult};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

pub(crate) struct RequestKind {
    /// The number of changes that the validator has after this request.
    end: usize,
}

pub(crate) struct KeyChangeForwarder {
    submitted_count: usize,
    is_busy: bool,
    backoff: BackoffTimer,
}

impl Default for KeyChangeForwarder {
    fn default() -> Self {
        Self { submitted_count: 0, is_busy: false, backoff: BackoffTimer::new(RETRY_BACKOFF) }
    }
}

impl KeyChangeForwarder {
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        let committee = context.network.get_committee();
        if self.submitted_count < committee.count_key_changes()
            && !self.is_busy
            && context.timer.poll_deadline(self.backoff.get_end_time())
        {
            let missing = committee.list_key_changes().into_iter().skip(self.submitted_count);
            let page = Vec::from_iter(missing.take(KEY_CHANGE_PAGE_LENGTH));
            let kind = RequestKind { end: self.submitted_count + page.len() };
            context.send_own_request(&Request::SubmitKeyChanges(page), kind);
            self.is_busy = true;
        }
    }

    pub(crate) fn handle_reply(&mut self, now: Duration, kind: RequestKind, reply: RequestResult) {
        self.is_busy = false;
        if reply.response == Some(Response::Done) {
            self.submitted_count = kind.end;
            self.backoff.reset();
        } else {
            self.backoff.record_failure(now);
        }
    }
}

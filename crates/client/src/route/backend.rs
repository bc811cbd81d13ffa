//! What a pipeline needs from a route.

use std::collections::HashSet;

use crate::{Completion, stream::TaggedOperation};

pub trait Backend: Send + 'static {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>);

    /// Like [`Self::submit_operations`], for a caller that can close a sequence gap.
    fn submit_wallet_operations(&mut self, operations: Vec<TaggedOperation>) {
        self.submit_operations(operations);
    }

    /// Stops sending the open operations with `tags`, and closes the connections that may still hold one.
    fn abort_operations(&mut self, tags: &HashSet<u64>);

    /// Returns when a poll is due. Cancel-safe.
    fn wait_for_input(&mut self) -> impl Future<Output = ()> + Send;

    /// Sends what is due, and returns the new completions, verified.
    fn poll(&mut self) -> Vec<Completion>;

    /// Returns the number of operations that await their last reply.
    fn get_open_count(&self) -> usize;

    /// Returns whether a gateway, or on the direct route a quorum of validators, is connected.
    fn is_connected(&self) -> bool;

    /// Returns whether a gateway is reached through its HTTP API.
    fn is_using_http(&self) -> bool {
        false
    }
}

//! Lets the listed gateways of a socket thread take turns in verifying their certificates.
//!
//! The thread's tasks are connections, and a gateway can have 64. Without this, one that floods would have as many
//! verifications ahead of each request of another.

use std::{collections::HashMap, sync::Arc};

use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::ClientId;

#[derive(Default)]
pub struct GatewayTurns {
    /// Tokio's mutex is a FIFO queue. There is one for each index that a listed key has had.
    queues: parking_lot::Mutex<HashMap<ClientId, Arc<Mutex<()>>>>,
}

impl GatewayTurns {
    /// Waits until no other connection of `gateway` holds the returned guard.
    pub async fn wait_for_turn(&self, gateway: ClientId) -> OwnedMutexGuard<()> {
        let queue = self.queues.lock().entry(gateway).or_default().clone();
        queue.lock_owned().await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn connection_waits_only_for_those_of_its_own_gateway() {
        let turns = GatewayTurns::default();
        let try_turn = |index| turns.wait_for_turn(ClientId::Gateway(index)).now_or_never();
        let turn = try_turn(0).unwrap();
        assert!(try_turn(0).is_none());
        assert!(try_turn(1).is_some());
        drop(turn);
        assert!(try_turn(0).is_some());
    }
}

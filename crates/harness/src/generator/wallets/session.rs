//! The network I/O of one wallet. Every request of a task is sent and counted here.

use std::sync::Arc;

use quorumpay_client::{Client, Failure};
use quorumpay_protocol::{AccountState, Address, Sequence, SigningKey, Slot};
use quorumpay_wallet::{
    Action, ActionResult, RouteRotation, benchmark::RETRY_BACKOFF, perform_action_with_key,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use super::WalletSource;
use crate::{
    generator::{Plan, schedule::Arrival},
    report::RequestKind,
};

pub struct Session {
    source: Arc<WalletSource>,
    pub arrival: Arrival,
    /// Derived at the first use. Boxed like `routes`, because a million sessions can wait for a permit.
    key: Option<Arc<SigningKey>>,
    /// A state query and a fallback route open connections, which the permit covers.
    routes: Option<Box<(RouteRotation, OwnedSemaphorePermit)>>,
    /// The changes of the route that precede the next action. It is `None` without fallback routes.
    due_route_changes: Option<u32>,
    failure_count: u32,
    /// Whether a validator may have a proposal or a signature of the payment's transfer.
    pub has_sent_transfer: bool,
    /// Whether the last result was `overloaded`.
    pub is_shed: bool,
}

impl Session {
    pub(super) fn new(source: Arc<WalletSource>, arrival: Arrival) -> Self {
        Self {
            source,
            arrival,
            key: None,
            routes: None,
            due_route_changes: None,
            failure_count: 0,
            has_sent_transfer: false,
            is_shed: false,
        }
    }

    /// Returns the session that follows the payment's certificate. It needs no permit.
    pub fn create_delivery_session(&self) -> Self {
        Self { key: self.key.clone(), ..Self::new(self.source.clone(), self.arrival) }
    }

    pub fn get_plan(&self) -> &Plan {
        &self.source.plan
    }

    pub fn get_key(&mut self) -> &Arc<SigningKey> {
        let accounts = &self.source.plan.accounts;
        self.key.get_or_insert_with(|| accounts.derive_signing_key(self.arrival.sender).into())
    }

    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }

    pub fn has_later_certificate(&self, slot: &Slot) -> bool {
        self.get_plan().sender_states.has_later_certificate(self.arrival.sender, slot)
    }

    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        self.acquire_from(self.source.permits.clone()).await
    }

    async fn acquire_from(&self, permits: Arc<Semaphore>) -> OwnedSemaphorePermit {
        if permits.available_permits() == 0 {
            self.source.statistics.lock().has_waited_for_permit = true;
        }
        permits.acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn enable_fallback_routes(&mut self) {
        self.due_route_changes = Some(0);
    }

    pub fn advance_route(&mut self) {
        self.due_route_changes.iter_mut().for_each(|count| *count += 1);
    }

    /// Before the session's first own connection it waits for a permit, and keeps that until it is dropped.
    async fn select_client(&mut self, action: &Action) -> Client {
        let change_count = self.due_route_changes.as_mut().map_or(0, std::mem::take);
        if self.routes.is_none() && (change_count > 0 || matches!(action, Action::QueryState(_))) {
            let permit = self.acquire_from(self.source.connection_permits.clone()).await;
            let address = self.get_plan().accounts.get_address(self.arrival.sender);
            let routes = RouteRotation::new(self.get_primary_client().clone(), &address);
            self.routes = Some(Box::new((routes, permit)));
        }
        let Some((routes, _)) = self.routes.as_deref_mut() else {
            return self.get_primary_client().clone();
        };
        (0..change_count).for_each(|_| routes.advance_route());
        routes.select_client()
    }

    /// Does what a wallet does after a failed request: it changes the route, and waits.
    pub async fn handle_failure(&mut self) {
        self.advance_route();
        sleep(RETRY_BACKOFF.get_delay(self.failure_count)).await;
        self.failure_count += 1;
    }

    pub async fn perform_action(&mut self, action: Action) -> ActionResult {
        let (kind, client) = (get_request_kind(&action), self.select_client(&action).await);
        self.has_sent_transfer |= matches!(kind, Some(RequestKind::Accept | RequestKind::Submit));
        kind.into_iter().for_each(|kind| self.source.count_request(&self.arrival, kind));
        let (key, signed_count) = (self.get_key().clone(), self.has_sent_transfer.into());
        let result = perform_action_with_key(client, key, action, signed_count).await;
        self.is_shed = result.is_shed();
        result
    }

    /// Repeats the read of `quorumpay wallet balance` until it succeeds.
    pub async fn read_account(&mut self, address: Address, min_sequence: Sequence) -> AccountState {
        loop {
            self.source.count_request(&self.arrival, RequestKind::ReadSigned);
            match self.get_primary_client().read_account(address, min_sequence).await {
                Ok(state) => return state,
                Err(failure) => self.is_shed = failure == Failure::Overloaded,
            }
            self.handle_failure().await;
        }
    }

    fn get_primary_client(&self) -> &Client {
        let (plan, clients) = (self.get_plan(), &self.source.clients);
        let thread_partition = plan.shard.split(0, plan.owners.get_worker_count());
        &clients[thread_partition.get_position(self.arrival.sender) % clients.len()]
    }
}

fn get_request_kind(action: &Action) -> Option<RequestKind> {
    Some(match action {
        Action::Sign(_) => return None,
        Action::QueryState(_) => RequestKind::QueryState,
        Action::Preflight(_) => RequestKind::Preflight,
        Action::Propose { proposal, .. } if proposal.transfer.is_none() => RequestKind::Promise,
        Action::Propose { .. } => RequestKind::Accept,
        Action::Submit(..) => RequestKind::Submit,
        Action::SubmitExpiry(_) => RequestKind::SubmitExpiry,
        Action::Deliver { .. } => RequestKind::Deliver,
        Action::FetchCertificates(_) => RequestKind::FetchCertificates,
    })
}

//! Limits for each client: its connections, its rate, and its share of the admission window.

use std::{collections::HashMap, net::IpAddr, num::NonZeroU32, sync::Arc, time::Duration};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use quorumpay_transport::identify_source;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    HttpConfig,
    problem::{Problem, ProblemCode},
};

/// The time in which a client's burst refills, and the interval of [`Clients::remove_idle`].
pub const REFILL_TIME: Duration = Duration::from_secs(1);

/// What the connections from one address share. The listener attaches it to each request.
pub struct ClientContext<H> {
    /// The client's entry point into the process that serves the API.
    pub handle: H,
    max_rate: NonZeroU32,
    limiter: DefaultDirectRateLimiter,
    connection_permits: Arc<Semaphore>,
}

impl<H> ClientContext<H> {
    /// Counts `operation_count` operations against the client's rate.
    pub fn charge_operations(&self, operation_count: usize) -> Result<(), Problem> {
        self.charge_further_operations(0, operation_count)
    }

    /// Does the same for a request that has already cost `charged_count` operations. If the sum exceeds
    /// the burst, no retry could succeed.
    pub fn charge_further_operations(
        &self,
        charged_count: usize,
        operation_count: usize,
    ) -> Result<(), Problem> {
        let Some(count) = NonZeroU32::new(operation_count as u32) else { return Ok(()) };
        let code = if charged_count + operation_count > self.max_rate.get() as usize {
            ProblemCode::TooLarge
        } else if matches!(self.limiter.check_n(count), Ok(Ok(()))) {
            return Ok(());
        } else {
            ProblemCode::RateLimited
        };
        let detail = format!("the client's limit is {} operations per second", self.max_rate);
        Err(Problem::new(code, detail))
    }
}

/// A client, and one of its `max_client_connections`.
pub type AdmittedClient<H> = (Arc<ClientContext<H>>, OwnedSemaphorePermit);

/// The clients that have a connection, or had one within the last two intervals of [`REFILL_TIME`].
pub struct Clients<H> {
    create_handle: Box<dyn Fn() -> H + Send>,
    max_rate: NonZeroU32,
    max_client_connections: usize,
    /// Each client, and whether it has been without a connection since the last sweep.
    clients: HashMap<IpAddr, (Arc<ClientContext<H>>, bool)>,
}

impl<H> Clients<H> {
    pub fn new(config: &HttpConfig, create_handle: impl Fn() -> H + Send + 'static) -> Self {
        Self {
            create_handle: Box::new(create_handle),
            max_rate: config.get_max_client_rate(),
            max_client_connections: config.get_max_client_connections().min(Semaphore::MAX_PERMITS),
            clients: HashMap::new(),
        }
    }

    /// Returns the client at `address` and the permit for one more connection, if it may open one.
    pub fn admit_connection(&mut self, address: IpAddr) -> Option<AdmittedClient<H>> {
        let (client, is_idle) = self.clients.entry(identify_source(address)).or_insert_with(|| {
            let client = ClientContext {
                handle: (self.create_handle)(),
                max_rate: self.max_rate,
                limiter: RateLimiter::direct(Quota::per_second(self.max_rate)),
                connection_permits: Semaphore::new(self.max_client_connections).into(),
            };
            (client.into(), false)
        });
        *is_idle = false;
        Some((client.clone(), client.connection_permits.clone().try_acquire_owned().ok()?))
    }

    /// Forgets the clients whose burst has refilled, so that reconnecting gains a client nothing.
    pub fn remove_idle(&mut self) {
        self.clients.retain(|_, (client, is_idle)| {
            !std::mem::replace(is_idle, Arc::strong_count(client) == 1)
        });
    }
}

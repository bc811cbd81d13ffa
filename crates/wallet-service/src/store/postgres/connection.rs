//! The pools of connections.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use deadpool::managed::{Manager, Metrics, Object, Pool, PoolError, RecycleError, RecycleResult};
use tokio::time::timeout;
use tokio_postgres::{Row, types::ToSql};

use super::connector::{Connector, Session};
use crate::store::STORE_TIMEOUT;

pub(super) struct Connections(Pool<SessionManager>);

pub(super) struct SessionManager {
    connector: Arc<Connector>,
    name: String,
    max_count: usize,
}

impl Manager for SessionManager {
    type Type = Session;
    type Error = anyhow::Error;

    async fn create(&self) -> Result<Session> {
        self.connector.open_session(&self.name, self.max_count).await
    }

    async fn recycle(&self, session: &mut Session, _: &Metrics) -> RecycleResult<anyhow::Error> {
        let is_usable = self.connector.is_usable(session);
        is_usable.then_some(()).ok_or(RecycleError::message("the session is closed or retired"))
    }
}

impl Connections {
    /// No other pool of any instance has `name`.
    pub fn new(connector: Arc<Connector>, name: String, max_count: usize) -> Result<Self> {
        let builder = Pool::builder(SessionManager { connector, name, max_count });
        Ok(Self(builder.max_size(max_count).build()?))
    }

    pub async fn get_connection(&self) -> Result<Object<SessionManager>> {
        let total_timeout = self.0.manager().connector.get_total_timeout();
        match timeout(total_timeout, self.0.get()).await {
            Ok(Ok(connection)) => Ok(connection),
            Ok(Err(PoolError::Backend(error))) => Err(error),
            Ok(Err(error)) => Err(anyhow!("{error}")),
            Err(_) => Err(anyhow!("no answer in {total_timeout:?}")),
        }
        .context("cannot connect to PostgreSQL")
    }

    /// Runs `statement` as a transaction of its own.
    pub async fn query_rows(
        &self,
        statement: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>> {
        let connection = self.get_connection().await?;
        let client = &connection.client;
        let query =
            async { client.query(&client.prepare_cached(statement).await?, parameters).await };
        let error = match timeout(STORE_TIMEOUT, query).await {
            Ok(Ok(rows)) => return connection.check_replication().map(|()| rows),
            Ok(Err(error)) => error.into(),
            Err(_) => {
                self.0.manager().connector.retire_generation(&connection);
                anyhow!("PostgreSQL has not answered in {STORE_TIMEOUT:?}")
            }
        };
        // The server may be gone, or have become read-only.
        drop(Object::take(connection));
        Err(error)
    }
}

//! Divides the partitions among the live instances.
//!
//! The division is a function of their list, and each instance takes its range without asking. That is safe,
//! because a commit checks its lease: the timeout only decides when an instance counts as gone.

use std::{sync::Arc, time::Duration};

use anyhow::Result;

use super::{connection::Connections, connector::APPLICATION_PREFIX};
use crate::store::{Leases, Owner, PARTITION_COUNT};

/// This process, as the other instances know it.
pub(crate) struct Instance {
    /// Random for each process.
    pub id: i64,
    pub url: String,
    pub lease_timeout: Duration,
}

impl Instance {
    /// Removes the expired instances, and the previous process at this URL, whose leases need not expire.
    pub(super) async fn remove_predecessors(&self, connections: &Connections) -> Result<()> {
        self.end_stalled_transactions(connections).await?;
        let statement = "DELETE FROM quorumpay.instances WHERE url = $1 OR expires_at < now()";
        connections.query_rows(statement, &[&self.url]).await.map(drop)
    }

    /// A statement keeps its locks until its last message arrives, which never happens if its instance is cut off just before.
    pub(super) async fn end_stalled_transactions(&self, connections: &Connections) -> Result<()> {
        let statement = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity \
             WHERE starts_with(application_name, $1) AND datname = current_database() AND usename = current_user \
                 AND wait_event_type = 'Client' AND backend_xid IS NOT NULL \
                 AND xact_start < now() - make_interval(secs => $2)";
        let timeout_s = self.lease_timeout.as_secs_f64();
        connections.query_rows(statement, &[&APPLICATION_PREFIX, &timeout_s]).await.map(drop)
    }

    pub(super) async fn renew_leases(&self, connections: &Connections) -> Result<Leases> {
        // A later expiry was computed before the server's clock has gone back.
        let statement = "WITH shortened AS ( \
                 UPDATE quorumpay.instances SET expires_at = now() + make_interval(secs => $3) WHERE id IN ( \
                     SELECT id FROM quorumpay.instances \
                     WHERE id <> $1 AND expires_at > now() + make_interval(secs => $3::float8 + 1) FOR UPDATE SKIP LOCKED \
                 ) \
             ) INSERT INTO quorumpay.instances VALUES ($1, $2, now() + make_interval(secs => $3)) \
             ON CONFLICT (id) DO UPDATE SET expires_at = excluded.expires_at";
        let timeout_s = self.lease_timeout.as_secs_f64();
        connections.query_rows(statement, &[&self.id, &self.url, &timeout_s]).await?;
        // Forwarded requests reach only one of the instances that share a URL.
        let statement = "SELECT DISTINCT ON (url) id, url FROM quorumpay.instances \
             WHERE expires_at > now() OR id = $1 ORDER BY url, id";
        let rows = connections.query_rows(statement, &[&self.id]).await?;
        let instances = Vec::from_iter(rows.iter().map(|row| match row.get::<_, i64>(0) {
            id if id == self.id => Owner::Local,
            _ => Owner::Remote(Arc::from(row.get::<_, &str>(1))),
        }));
        let get_owner = |partition| instances.get(partition * instances.len() / PARTITION_COUNT);
        let owners = (0..PARTITION_COUNT).map(|each| get_owner(each).unwrap_or(&Owner::Unknown));
        let mut owners = Vec::from_iter(owners.cloned());
        let assigned = (0i16..).zip(&owners).filter(|(_, owner)| **owner == Owner::Local);
        let assigned = Vec::from_iter(assigned.map(|(partition, _)| partition));
        // A locked lease has a commit in progress, whose instance will see the new division too.
        let statement = "WITH acquired AS ( \
                 UPDATE quorumpay.leases SET owner = $1 WHERE partition IN ( \
                     SELECT partition FROM quorumpay.leases \
                     WHERE partition = ANY ($2) AND owner IS DISTINCT FROM $1 FOR UPDATE SKIP LOCKED \
                 ) RETURNING partition \
             ) SELECT partition, partition IN (SELECT partition FROM acquired) FROM quorumpay.leases \
             WHERE partition = ANY ($2) AND owner IS DISTINCT FROM $1";
        let mut has_acquired = false;
        for row in connections.query_rows(statement, &[&self.id, &assigned]).await? {
            match row.get(1) {
                true => has_acquired = true,
                false => owners[row.get::<_, i16>(0) as usize] = Owner::Unknown,
            }
        }
        let defect = (!instances.contains(&Owner::Local)).then(|| {
            format!("another instance also has the URL {} (`postgres.advertised_url`)", self.url)
        });
        Ok(Leases { owners, has_acquired, defect })
    }

    pub(super) async fn release_leases(&self, connections: &Connections) -> Result<()> {
        let statement = "WITH departed AS ( \
                 UPDATE quorumpay.counters SET is_replicated = true WHERE instance = $1 \
                     AND history = current_setting('quorumpay.history') \
             ) DELETE FROM quorumpay.instances WHERE id = $1";
        connections.query_rows(statement, &[&self.id]).await.map(drop)
    }
}

//! Divides the partitions among the live instances.
//!
//! The division is a function of their list, and each instance takes its range without asking. That is safe,
//! because a commit checks its lease: the timeout only decides when an instance counts as gone.

use std::{sync::Arc, time::Duration};

use anyhow::Result;

use super::connection::Connections;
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
        let statement = "DELETE FROM quorumpay.instances WHERE url = $1 OR expires_at < now()";
        connections.query_rows(statement, &[&self.url]).await.map(drop)
    }

    pub(super) async fn renew_leases(&self, connections: &Connections) -> Result<Leases> {
        let statement = "INSERT INTO quorumpay.instances VALUES ($1, $2, now() + make_interval(secs => $3)) \
             ON CONFLICT (id) DO UPDATE SET expires_at = excluded.expires_at";
        let timeout_s = self.lease_timeout.as_secs_f64();
        connections.query_rows(statement, &[&self.id, &self.url, &timeout_s]).await?;
        let statement = "SELECT id, url FROM quorumpay.instances WHERE expires_at > now() OR id = $1 \
             ORDER BY url, id";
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
        Ok(Leases { owners, has_acquired })
    }

    pub(super) async fn release_leases(&self, connections: &Connections) -> Result<()> {
        let statement = "DELETE FROM quorumpay.instances WHERE id = $1";
        connections.query_rows(statement, &[&self.id]).await.map(drop)
    }
}

//! The counters of commits, and the last rollback. `counters.sql` has their tables.

use anyhow::{Context, Result};

use super::connection::Connections;
use crate::store::{CommitCounter, CounterReport, Rollback};

pub(super) const SCHEMA: &str = include_str!("counters.sql");

/// A store of release 0.5.0 lacks them.
pub(super) async fn create_missing_tables(connections: &Connections) -> Result<()> {
    let statement = "SELECT WHERE to_regclass('quorumpay.counters') IS NULL";
    if connections.query_rows(statement, &[]).await?.is_empty() {
        return Ok(());
    }
    // The lock orders instances that start together. All statements are one transaction.
    let statements = format!("LOCK quorumpay.identity IN EXCLUSIVE MODE; {SCHEMA}");
    let connection = connections.get_connection().await?;
    (connection.client.batch_execute(&statements).await)
        .context("cannot add the tables `counters` and `last_rollback` to the schema `quorumpay`")
}

fn split_counters(counters: &[CommitCounter]) -> (Vec<i64>, Vec<i64>) {
    counters.iter().map(|counter| (counter.id, counter.value as i64)).unzip()
}

/// It writes only after a start, a departure or a change of the history, so it does not wait for commits. The counter of a
/// departed instance needs no later verification: a history that has this update also has its commits.
pub(super) async fn verify_counters(
    connections: &Connections,
    instance_id: i64,
    counters: &[CommitCounter],
) -> Result<CounterReport> {
    let statement = "WITH own AS ( \
            SELECT confirmed.*, coalesce(stored.value, 0) AS stored_value, \
                (instance, history) IS DISTINCT FROM ($1, quorumpay.get_risky_history()) AS is_changed \
            FROM unnest($2::bigint[], $3::bigint[]) WITH ORDINALITY AS confirmed (id, value, position) \
            LEFT JOIN quorumpay.counters AS stored USING (id) \
        ), verified AS ( \
            INSERT INTO quorumpay.counters SELECT id, 0, $1, quorumpay.get_risky_history() FROM own \
            WHERE is_changed AND NOT EXISTS (SELECT FROM own WHERE stored_value < value) \
            ON CONFLICT (id) DO UPDATE SET (instance, history) = (excluded.instance, excluded.history) \
        ), departed AS ( \
            UPDATE quorumpay.counters SET history = NULL WHERE id IN ( \
                SELECT id FROM quorumpay.counters \
                WHERE history = current_setting('quorumpay.history') AND id <> ALL ($2) AND ( \
                    instance = $1 \
                    OR instance NOT IN (SELECT id FROM quorumpay.instances WHERE expires_at > now()) \
                ) FOR UPDATE SKIP LOCKED \
            ) \
        ) SELECT id, is_accepted, ARRAY(SELECT stored_value FROM own ORDER BY position), \
            EXISTS (SELECT FROM quorumpay.unverified_counters WHERE id <> ALL ($2)) \
        FROM quorumpay.last_rollback";
    let (ids, values) = split_counters(counters);
    let rows = connections.query_rows(statement, &[&instance_id, &ids, &values]).await?;
    let row = rows.first().context("the table quorumpay.last_rollback is empty")?;
    Ok(CounterReport {
        rollback: Rollback { id: row.get(0), is_accepted: row.get(1) },
        values: row.get::<_, Vec<i64>>(2).into_iter().map(|value| value as u64).collect(),
        has_unverified_counters: row.get(3),
    })
}

pub(super) async fn record_rollback(
    connections: &Connections,
    id: i64,
    counters: &[CommitCounter],
) -> Result<()> {
    let statement = "WITH raised AS ( \
            INSERT INTO quorumpay.counters AS stored SELECT * FROM unnest($2::bigint[], $3::bigint[]) \
            ON CONFLICT (id) DO UPDATE SET (value, history) = (greatest(stored.value + 1, excluded.value), NULL) \
        ), cleared AS ( \
            UPDATE quorumpay.counters SET history = NULL \
            WHERE id IN (SELECT id FROM quorumpay.unverified_counters) AND id <> ALL ($2) \
        ) UPDATE quorumpay.last_rollback SET (id, is_accepted) = (greatest(id + 1, $1), false)";
    let (ids, values) = split_counters(counters);
    connections.query_rows(statement, &[&id, &ids, &values]).await.map(drop)
}

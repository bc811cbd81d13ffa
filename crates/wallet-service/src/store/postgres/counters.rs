//! The counters of commits, and the last rollback. `counters.sql` has their tables.

use anyhow::{Context, Result};

use super::connection::Connections;
use crate::store::{CommitCounter, CounterReport, Rollback};

pub(super) const SCHEMA: &str = include_str!("counters.sql");

/// Whether the last rollback is `$1`, and the store has the counters `$2` at the values `$3`, and no unverified one.
macro_rules! verified_condition {
    () => {
        "(SELECT id FROM quorumpay.last_rollback) = $1 \
            AND NOT EXISTS (SELECT FROM quorumpay.unverified_counters) AND NOT EXISTS ( \
                SELECT FROM unnest($2::bigint[], $3::bigint[]) AS confirmed (id, value) \
                LEFT JOIN quorumpay.counters AS stored USING (id) WHERE coalesce(stored.value, 0) < confirmed.value \
        )"
    };
}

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

pub(super) async fn verify_counters(
    connections: &Connections,
    instance_id: i64,
    counters: &[CommitCounter],
) -> Result<CounterReport> {
    let statement = include_str!("verify_counters.sql");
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
    let statement = "WITH recorded AS ( \
            UPDATE quorumpay.last_rollback SET (id, is_accepted) = ($1, false) WHERE id < $1 RETURNING id \
        ), cleared AS ( \
            UPDATE quorumpay.counters SET history = NULL \
            WHERE id IN (SELECT id FROM quorumpay.unverified_counters) AND id <> ALL ($2) \
                AND EXISTS (SELECT FROM recorded) \
        ) INSERT INTO quorumpay.counters AS stored SELECT * FROM unnest($2::bigint[], $3::bigint[]) \
        ON CONFLICT (id) DO UPDATE SET (value, history) = (greatest(stored.value + 1, excluded.value), NULL)";
    let (ids, values) = split_counters(counters);
    connections.query_rows(statement, &[&id, &ids, &values]).await.map(drop)
}

/// Increments the second of `counters` and returns the confirmed values, unless the store may lack a known commit.
///
/// A commit can be visible although no watermark covers it, if its reply is lost, or although its synchronous standby
/// lacks it, if the primary restarts or ends its session. The increment follows it in the log, and so covers both cases.
pub(super) async fn confirm_reads(
    connections: &Connections,
    instance_id: i64,
    rollback_id: i64,
    counters: &[CommitCounter],
) -> Result<Option<Vec<u64>>> {
    let statement = concat!(
        "UPDATE quorumpay.counters SET (value, instance, history, is_replicated) = ( \
            value + 1, $4, current_setting('quorumpay.history'), current_setting('synchronous_standby_names') <> '' \
        ) WHERE id = ($2::bigint[])[2] AND ",
        verified_condition!(),
        " RETURNING value"
    );
    let (ids, mut values) = split_counters(counters);
    let rows =
        connections.query_rows(statement, &[&rollback_id, &ids, &values, &instance_id]).await?;
    Ok(rows.first().map(|row| {
        values[1] = row.get(0);
        values.into_iter().map(|value| value as u64).collect()
    }))
}

/// Returns whether the store has every known commit.
pub(super) async fn check_reads(
    connections: &Connections,
    rollback_id: i64,
    counters: &[CommitCounter],
) -> Result<bool> {
    let (statement, (ids, values)) =
        (concat!("SELECT WHERE ", verified_condition!()), split_counters(counters));
    Ok(!connections.query_rows(statement, &[&rollback_id, &ids, &values]).await?.is_empty())
}

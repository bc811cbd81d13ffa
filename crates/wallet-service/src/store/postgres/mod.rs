//! The store that several instances share, in the schema `quorumpay` of a PostgreSQL database.

mod connection;
mod connector;
mod counters;
mod leases;
mod options;
mod rows;

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use async_trait::async_trait;
use quorumpay_protocol::Hash;
use tokio_postgres::{Row, types::ToSql};

use self::{
    connection::Connections,
    connector::Connector,
    rows::{
        Column, build_account_columns, build_column, build_entry_columns, build_payment_columns,
        parse_account, parse_payment,
    },
};
pub(crate) use self::{leases::Instance, options::load_root_certificates};
use super::{
    AccountCommit, AccountRecord, CommitCounter, CounterReport, Database, GroupResult, Identity,
    Leases, PaymentRecord, ReadResults, ReadStart,
};
use crate::PostgresConfig;

const UNVERIFIED_MESSAGE: &str =
    "the database has failed over or was recovered, and is being verified";
/// Each is one process of the server, which writes about 50,000 rows per second.
const WRITER_COUNT: usize = 4;

/// For the groups of reads, and the requests that use the store directly.
const MAX_READ_SESSIONS: usize = 8;
/// For the writers, the leases and the creation of accounts. One further session may be connecting.
const MAX_WRITE_SESSIONS: usize = 7;

pub(crate) struct PostgresDatabase {
    /// A pool of their own keeps reads working while commits wait.
    readers: Connections,
    writers: Connections,
    connector: Arc<Connector>,
    instance: Instance,
}

fn borrow_columns<'a>(columns: &'a [Column<'_>]) -> Vec<&'a (dyn ToSql + Sync)> {
    columns.iter().map(|each| &**each as _).collect()
}

impl PostgresDatabase {
    pub fn new(config: &PostgresConfig, instance: Instance) -> Result<Self> {
        let connector = Arc::new(Connector::new(config)?);
        let create_pool = |purpose, max_count| {
            Connections::new(
                connector.clone(),
                format!("{:016x} {purpose}", instance.id),
                max_count,
            )
        };
        Ok(Self {
            readers: create_pool("read", MAX_READ_SESSIONS)?,
            writers: create_pool("write", MAX_WRITE_SESSIONS)?,
            connector,
            instance,
        })
    }

    /// Runs a `statement` whose first column is the position of a found key, counted from 1.
    async fn read_by_keys<T: Send>(
        &self,
        statement: &str,
        key_columns: &[Column<'_>],
        key_count: usize,
        parse_row: fn(&Row) -> Result<T>,
    ) -> ReadResults<T> {
        let mut results = Vec::from_iter((0..key_count).map(|_| Ok(None)));
        for row in self.readers.query_rows(statement, &borrow_columns(key_columns)).await? {
            results[row.get::<_, i64>(0) as usize - 1] = parse_row(&row).map(Some);
        }
        Ok(results)
    }
}

#[async_trait]
impl Database for PostgresDatabase {
    fn get_writer_count(&self) -> usize {
        WRITER_COUNT
    }

    async fn read_identity(&self) -> Result<Option<Identity>> {
        let statement = "SELECT WHERE to_regclass('quorumpay.identity') IS NOT NULL";
        if self.readers.query_rows(statement, &[]).await?.is_empty() {
            return Ok(None);
        }
        let rows = self.readers.query_rows("SELECT * FROM quorumpay.identity", &[]).await?;
        let row = rows.first().context("the table quorumpay.identity is empty")?;
        Ok(Some(Identity {
            format_version: row.try_get::<_, i32>("format_version")?.try_into()?,
            network_id: row.try_get("network_id")?,
            keys: row.try_get("keys")?,
        }))
    }

    async fn initialize_store(&self, identity: Identity) -> Result<()> {
        let Identity { format_version, network_id, keys } = identity;
        let mut connection = self.writers.get_connection().await?;
        let transaction = connection.client.transaction().await?;
        transaction.batch_execute(include_str!("schema.sql")).await?;
        transaction.batch_execute(counters::SCHEMA).await?;
        let statement = "INSERT INTO quorumpay.identity VALUES ($1, $2, $3)";
        transaction.execute(statement, &[&(format_version as i32), &network_id, &keys]).await?;
        Ok(transaction.commit().await?)
    }

    async fn read_accounts(&self, names: Vec<String>) -> ReadResults<AccountRecord> {
        let statement = "SELECT position, found.* \
             FROM unnest($1::text[]) WITH ORDINALITY AS requested (name, position), \
             LATERAL (SELECT * FROM quorumpay.accounts WHERE name = requested.name LIMIT 1) AS found";
        self.read_by_keys(statement, &[Box::new(&names)], names.len(), parse_account).await
    }

    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> ReadResults<Vec<u8>> {
        let statement = "SELECT position, CASE WHEN votes_id IS NULL THEN value \
                 ELSE value || (SELECT votes FROM quorumpay.votes WHERE id = votes_id) END \
             FROM unnest($1::text[], $2::bytea[]) WITH ORDINALITY AS requested (account, key, position), \
             LATERAL ( \
                 SELECT value, votes_id FROM quorumpay.entries \
                 WHERE account = requested.account AND key = requested.key AND value IS NOT NULL LIMIT 1 \
             ) AS found";
        let (accounts, keys): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
        let columns: [Column; _] = [Box::new(accounts), Box::new(&keys)];
        self.read_by_keys(statement, &columns, keys.len(), |row| Ok(row.try_get(1)?)).await
    }

    async fn read_payments(&self, keys: Vec<(String, String)>) -> ReadResults<PaymentRecord> {
        let statement = "SELECT position, found.*, amount::text AS amount_text \
             FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS requested (account, key, position), \
             LATERAL ( \
                 SELECT * FROM quorumpay.payments \
                 WHERE account = requested.account AND key = requested.key LIMIT 1 \
             ) AS found";
        let (accounts, keys): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
        let columns: [Column; _] = [Box::new(accounts), Box::new(&keys)];
        self.read_by_keys(statement, &columns, keys.len(), parse_payment).await
    }

    async fn read_votes(&self, id: Hash) -> Result<Vec<u8>> {
        let statement = "SELECT votes FROM quorumpay.votes WHERE id = $1";
        let rows = self.readers.query_rows(statement, &[&&id[..]]).await?;
        Ok(rows
            .first()
            .with_context(|| format!("the votes {} are missing", hex::encode(id)))?
            .get(0))
    }

    async fn confirm_reads(
        &self,
        start: ReadStart,
        counters: Vec<CommitCounter>,
    ) -> Result<Vec<u64>> {
        counters::confirm_reads(&self.writers, self.instance.id, start.rollback_id, &counters)
            .await?
            .filter(|_| !self.connector.has_failed_over_since(start.time))
            .context(UNVERIFIED_MESSAGE)
    }

    async fn check_reads(&self, start: ReadStart, counters: Vec<CommitCounter>) -> Result<()> {
        let is_verified =
            counters::check_reads(&self.readers, start.rollback_id, &counters).await?;
        anyhow::ensure!(
            is_verified && !self.connector.has_failed_over_since(start.time),
            UNVERIFIED_MESSAGE
        );
        Ok(())
    }

    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()> {
        // One order for all transactions excludes deadlocks. The filter keeps this one from waiting for a commit.
        let statement = "INSERT INTO quorumpay.accounts SELECT * FROM unnest( \
                 $1::text[], $2::text[], $3::smallint[], $4::bigint[], $5::bigint[], $6::boolean[], $7::bytea[] \
             ) AS new (name) WHERE (SELECT true FROM quorumpay.accounts WHERE name = new.name) IS NULL \
             ORDER BY name ON CONFLICT DO NOTHING";
        let columns = build_account_columns(&Vec::from_iter(&accounts));
        self.writers.query_rows(statement, &borrow_columns(&columns)).await.map(drop)
    }

    async fn commit_accounts(
        &self,
        commits: Vec<AccountCommit>,
        counter: CommitCounter,
    ) -> Result<GroupResult> {
        let (mut entries, mut payments, mut votes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for commit in &commits {
            entries
                .extend(commit.entries.iter().map(|entry| (commit.account.name.as_str(), entry)));
            payments.extend(commit.payments.iter().map(|payment| &**payment));
            votes.extend(commit.votes.iter().map(|(id, bytes)| (&id[..], bytes)));
        }
        // Concurrent groups share votes, and insert them in ascending order, which excludes deadlocks.
        let votes = Vec::from_iter(votes);
        let mut columns =
            build_account_columns(&Vec::from_iter(commits.iter().map(|commit| &commit.account)));
        columns.push(Box::new(self.instance.id));
        columns.extend([build_column(&votes, |each| each.0), build_column(&votes, |each| each.1)]);
        columns.extend(build_entry_columns(&entries));
        columns.extend(build_payment_columns(&payments));
        let rollback_id = commits.iter().map(|commit| commit.rollback_id).min();
        columns.extend::<[Column; _]>([
            Box::new(counter.id),
            Box::new(counter.value as i64),
            Box::new(rollback_id),
        ]);
        let row = (self.writers.query_rows(include_str!("commit.sql"), &borrow_columns(&columns)))
            .await?
            .remove(0);
        let fenced_names = HashSet::<&str>::from_iter(row.get::<_, Vec<_>>(0));
        let is_applied = |each: &AccountCommit| !fenced_names.contains(each.account.name.as_str());
        Ok(GroupResult {
            are_applied: commits.iter().map(is_applied).collect(),
            counter_value: row.get::<_, Option<i64>>(1).unwrap_or(0) as u64,
        })
    }

    async fn verify_counters(&self, counters: Vec<CommitCounter>) -> Result<CounterReport> {
        self.instance.end_stalled_transactions(&self.writers).await?;
        counters::verify_counters(&self.writers, self.instance.id, &counters).await
    }

    async fn record_rollback(&self, id: i64, counters: Vec<CommitCounter>) -> Result<()> {
        counters::record_rollback(&self.writers, id, &counters).await
    }

    async fn accept_rollback(&self, id: i64) -> Result<()> {
        let statement = "UPDATE quorumpay.last_rollback SET is_accepted = true WHERE id = $1";
        self.writers.query_rows(statement, &[&id]).await.map(drop)
    }

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>> {
        let statement = "SELECT name FROM quorumpay.accounts WHERE is_active AND partition = $1";
        let rows = self.readers.query_rows(statement, &[&i16::from(partition)]).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    async fn list_unfinished(
        &self,
        (account, key): (String, String),
        limit: usize,
    ) -> Result<Vec<PaymentRecord>> {
        let statement = "SELECT *, amount::text AS amount_text FROM quorumpay.payments \
             WHERE status IN ('pending', 'indeterminate') AND (account, key) > ($1, $2) \
             ORDER BY account, key LIMIT $3";
        let rows = self.readers.query_rows(statement, &[&account, &key, &(limit as i64)]).await?;
        rows.iter().map(parse_payment).collect()
    }

    async fn register_instance(&self) -> Result<()> {
        counters::create_missing_tables(&self.writers).await?;
        self.instance.remove_predecessors(&self.writers).await
    }

    async fn renew_leases(&self) -> Result<Leases> {
        self.instance.renew_leases(&self.writers).await
    }

    async fn release_leases(&self) -> Result<()> {
        self.instance.release_leases(&self.writers).await
    }
}

//! The store that several instances share, in the schema `quorumpay` of a PostgreSQL database.

mod connection;
mod leases;
mod rows;

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use async_trait::async_trait;
use quorumpay_protocol::Hash;
use tokio_postgres::{Row, types::ToSql};

use self::{
    connection::Connections,
    rows::{
        Column, build_account_columns, build_column, build_entry_columns, build_payment_columns,
        parse_account, parse_payment,
    },
};
pub(crate) use self::{connection::load_root_certificates, leases::Instance};
use super::{AccountCommit, AccountRecord, Database, Identity, Leases, PaymentRecord};
use crate::PostgresConfig;

/// Each is one process of the server, which writes about 50,000 rows per second.
const WRITER_COUNT: usize = 4;

pub(crate) struct PostgresDatabase {
    connections: Connections,
    instance: Instance,
}

impl PostgresDatabase {
    pub fn new(config: &PostgresConfig, instance: Instance) -> Result<Self> {
        Ok(Self { connections: Connections::new(config)?, instance })
    }

    async fn query_columns(&self, statement: &str, columns: &[Column<'_>]) -> Result<Vec<Row>> {
        let parameters = Vec::from_iter(columns.iter().map(|each| &**each as &(dyn ToSql + Sync)));
        self.connections.query_rows(statement, &parameters).await
    }

    /// Runs a `statement` whose first column is the position of a found key, counted from 1.
    async fn read_by_keys<T: Send>(
        &self,
        statement: &str,
        key_columns: &[Column<'_>],
        key_count: usize,
        parse_row: fn(&Row) -> Result<T>,
    ) -> Result<Vec<Option<T>>> {
        let mut results = Vec::from_iter((0..key_count).map(|_| None));
        for row in self.query_columns(statement, key_columns).await? {
            results[row.get::<_, i64>(0) as usize - 1] = Some(parse_row(&row)?);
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
        if self.connections.query_rows(statement, &[]).await?.is_empty() {
            return Ok(None);
        }
        let rows = self.connections.query_rows("SELECT * FROM quorumpay.identity", &[]).await?;
        let row = rows.first().context("the table quorumpay.identity is empty")?;
        Ok(Some(Identity {
            format_version: row.try_get::<_, i32>("format_version")?.try_into()?,
            network_id: row.try_get("network_id")?,
            keys: row.try_get("keys")?,
        }))
    }

    async fn initialize_store(&self, identity: Identity) -> Result<()> {
        let Identity { format_version, network_id, keys } = identity;
        let mut connection = self.connections.get_connection().await?;
        let transaction = connection.transaction().await?;
        transaction.batch_execute(include_str!("schema.sql")).await?;
        let statement = "INSERT INTO quorumpay.identity VALUES ($1, $2, $3)";
        transaction.execute(statement, &[&(format_version as i32), &network_id, &keys]).await?;
        Ok(transaction.commit().await?)
    }

    async fn read_accounts(&self, names: Vec<String>) -> Result<Vec<Option<AccountRecord>>> {
        let statement = "SELECT position, found.* \
             FROM unnest($1::text[]) WITH ORDINALITY AS requested (name, position), \
             LATERAL (SELECT * FROM quorumpay.accounts WHERE name = requested.name LIMIT 1) AS found";
        self.read_by_keys(statement, &[Box::new(&names)], names.len(), parse_account).await
    }

    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> Result<Vec<Option<Vec<u8>>>> {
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

    async fn read_payments(
        &self,
        keys: Vec<(String, String)>,
    ) -> Result<Vec<Option<PaymentRecord>>> {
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
        let rows = self.connections.query_rows(statement, &[&&id[..]]).await?;
        Ok(rows
            .first()
            .with_context(|| format!("the votes {} are missing", hex::encode(id)))?
            .get(0))
    }

    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()> {
        // One order for all transactions excludes deadlocks. The filter keeps this one from waiting for a commit.
        let statement = "INSERT INTO quorumpay.accounts SELECT * FROM unnest( \
                 $1::text[], $2::text[], $3::smallint[], $4::bigint[], $5::bigint[], $6::boolean[], $7::bytea[] \
             ) AS new (name) WHERE (SELECT true FROM quorumpay.accounts WHERE name = new.name) IS NULL \
             ORDER BY name ON CONFLICT DO NOTHING";
        let columns = build_account_columns(&Vec::from_iter(&accounts));
        self.query_columns(statement, &columns).await.map(drop)
    }

    async fn commit_accounts(&self, commits: Vec<AccountCommit>) -> Result<Vec<bool>> {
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
        let rows = self.query_columns(include_str!("commit.sql"), &columns).await?;
        let fenced_names: HashSet<&str> = rows.iter().map(|row| row.get(0)).collect();
        Ok(commits.iter().map(|each| !fenced_names.contains(each.account.name.as_str())).collect())
    }

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>> {
        let statement = "SELECT name FROM quorumpay.accounts WHERE is_active AND partition = $1";
        let rows = self.connections.query_rows(statement, &[&i16::from(partition)]).await?;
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
        let rows =
            self.connections.query_rows(statement, &[&account, &key, &(limit as i64)]).await?;
        rows.iter().map(parse_payment).collect()
    }

    async fn register_instance(&self) -> Result<()> {
        self.instance.remove_predecessors(&self.connections).await
    }

    async fn renew_leases(&self) -> Result<Leases> {
        self.instance.renew_leases(&self.connections).await
    }

    async fn release_leases(&self) -> Result<()> {
        self.instance.release_leases(&self.connections).await
    }
}

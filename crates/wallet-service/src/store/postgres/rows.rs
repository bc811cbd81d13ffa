//! Converts records from rows, and to one array for each column.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use quorumpay_protocol::Hash;
use tokio_postgres::{Row, types::ToSql};

use crate::{
    ServiceError,
    store::{AccountRecord, Entry, Finality, PaymentRecord, compute_partition},
};

pub(super) type Column<'a> = Box<dyn ToSql + Send + Sync + 'a>;

pub(super) fn build_column<'a, Record, Value: ToSql + Send + Sync + 'a>(
    records: &[Record],
    get_value: impl Fn(&Record) -> Value,
) -> Column<'a> {
    Box::new(Vec::from_iter(records.iter().map(get_value)))
}

fn to_system_time(microseconds: i64) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(microseconds as u64)
}

fn to_microseconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub(super) fn build_account_columns<'a>(accounts: &[&'a AccountRecord]) -> Vec<Column<'a>> {
    vec![
        build_column(accounts, |each| &each.name),
        build_column(accounts, |each| &each.address),
        build_column(accounts, |each| i16::from(compute_partition(&each.name))),
        build_column(accounts, |each| each.version as i64),
        build_column(accounts, |each| each.next_sequence as i64),
        build_column(accounts, |each| each.is_active),
        build_column(accounts, |each| &each.state),
    ]
}

pub(super) fn build_entry_columns<'a>(entries: &[(&'a str, &'a Entry)]) -> Vec<Column<'a>> {
    vec![
        build_column(entries, |(account, _)| *account),
        build_column(entries, |(_, entry)| &entry.key),
        build_column(entries, |(_, entry)| &entry.value),
        build_column(entries, |(_, entry)| entry.votes_id.as_ref().map(Hash::as_slice)),
    ]
}

pub(super) fn build_payment_columns<'a>(payments: &[&'a PaymentRecord]) -> Vec<Column<'a>> {
    let errors = Vec::from_iter(payments.iter().map(|each| each.error.as_ref()));
    let finalities = Vec::from_iter(payments.iter().map(|each| each.finality.as_ref()));
    vec![
        build_column(payments, |each| &each.account),
        build_column(payments, |each| &each.key),
        build_column(payments, |each| &each.recipient),
        build_column(payments, |each| each.amount.to_string()),
        build_column(payments, |each| &each.memo),
        build_column(payments, |each| to_system_time(each.accepted_at)),
        build_column(payments, |each| each.expires_at.map(to_system_time)),
        build_column(payments, |each| each.finished_at.map(to_system_time)),
        build_column(payments, |each| <&str>::from(each.status)),
        build_column(&errors, |each| each.map(|error| <&str>::from(error.code))),
        build_column(&errors, |each| each.map(|error| &error.detail)),
        build_column(&finalities, |each| each.map(|each| &each.transfer_id[..])),
        build_column(&finalities, |each| each.map(|each| each.sequence as i64)),
        build_column(&finalities, |each| each.map(|each| i32::from(each.output_index))),
        build_column(&finalities, |each| each.map(|each| &each.certificate_prefix)),
        build_column(&finalities, |each| each.map(|each| &each.votes_id[..])),
    ]
}

pub(super) fn parse_account(row: &Row) -> Result<AccountRecord> {
    Ok(AccountRecord {
        name: row.try_get("name")?,
        address: row.try_get("address")?,
        version: row.try_get::<_, i64>("version")?.try_into()?,
        next_sequence: row.try_get::<_, i64>("next_sequence")?.try_into()?,
        is_active: row.try_get("is_active")?,
        state: row.try_get("state")?,
    })
}

/// `row` also has the amount as `amount_text`.
pub(super) fn parse_payment(row: &Row) -> Result<PaymentRecord> {
    let parse_error = |code: &str| {
        anyhow::Ok(ServiceError { code: code.parse()?, detail: row.try_get("error_detail")? })
    };
    let parse_finality = |transfer_id: &[u8]| {
        anyhow::Ok(Finality {
            transfer_id: transfer_id.try_into()?,
            sequence: row.try_get::<_, i64>("sequence")?.try_into()?,
            output_index: row.try_get::<_, i32>("output_index")?.try_into()?,
            certificate_prefix: row.try_get("certificate_prefix")?,
            votes_id: row.try_get::<_, &[u8]>("votes_id")?.try_into()?,
        })
    };
    Ok(PaymentRecord {
        account: row.try_get("account")?,
        key: row.try_get("key")?,
        recipient: row.try_get("recipient")?,
        amount: row.try_get::<_, &str>("amount_text")?.parse()?,
        memo: row.try_get("memo")?,
        accepted_at: to_microseconds(row.try_get("accepted_at")?),
        expires_at: row.try_get::<_, Option<_>>("expires_at")?.map(to_microseconds),
        finished_at: row.try_get::<_, Option<_>>("finished_at")?.map(to_microseconds),
        status: row.try_get::<_, &str>("status")?.parse()?,
        error: row.try_get::<_, Option<_>>("error_code")?.map(parse_error).transpose()?,
        finality: row.try_get::<_, Option<_>>("transfer_id")?.map(parse_finality).transpose()?,
    })
}

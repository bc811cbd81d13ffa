//! `quorumpay wallet search` and `quorumpay wallet totals`. They do not need the wallet's lock.
//!
//! Only a whole history can be compared with the validators' counts. So both filter that if it is short, and
//! otherwise take an indexer's result.

use std::{cmp::Reverse, num::NonZeroUsize, sync::Arc};

use quorumpay_wallet::{DateRange, DayTotals, Indexers, SearchFilter, VerifiedHistory};
use serde_json::json;

use super::{
    reader::{HistoryReader, MAX_UNLISTED_LENGTH},
    row::Row,
    select_indexers,
};
use crate::{
    commands::wallet::{Session, SessionArguments, read_key},
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct SearchArguments {
    /// The whole memo [default: any].
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<String>,
    /// The most entries to list.
    #[arg(long, value_name = "N", default_value = "50")]
    limit: NonZeroUsize,
    #[command(flatten)]
    query: QueryArguments,
}

#[derive(clap::Args)]
pub struct QueryArguments {
    /// The first day, such as 2027-01-31, or an RFC 3339 time.
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The last day or time, which is included.
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// The time zone of days, in minutes east of UTC.
    #[arg(long, value_name = "MINUTES", default_value_t = 0, allow_negative_numbers = true)]
    utc_offset_minutes: i32,
    /// The indexer to ask [default: the first in the network file that has every payment].
    #[arg(long, value_name = "URL")]
    indexer: Option<String>,
    /// Use what an indexer has, although it states that payments have expired or are missing.
    #[arg(long)]
    accept_missing_history: bool,
    #[command(flatten)]
    session: SessionArguments,
}

impl QueryArguments {
    fn parse_dates(&self) -> CommandResult<DateRange> {
        DateRange::parse(self.from.clone(), self.to.clone(), self.utc_offset_minutes)
            .map_err(|error| CommandError::new(ErrorKind::Usage, error))
    }

    /// Returns the payments that match `filter`, newest first, if the whole history is short and verified.
    fn filter_history(
        &self,
        session: &Session,
        filter: &SearchFilter,
    ) -> CommandResult<Option<Vec<Row>>> {
        let mut reader = HistoryReader::new(session, MAX_UNLISTED_LENGTH)?;
        if self.accept_missing_history || !reader.may_be_short() {
            return Ok(None);
        }
        let (mut rows, coverage) =
            reader.list_rows(&select_indexers(session, self.indexer.as_deref())?)?;
        rows.retain(|row| filter.matches_payment(&row.memo_bytes, row.date));
        rows.sort_by_key(|row| Reverse(row.date));
        Ok(coverage.is_complete.then_some(rows))
    }

    /// Returns the result of `read` for the wallet's history, or with `filter` for that search.
    fn query_history<T>(
        &self,
        session: &Session,
        filter: Option<SearchFilter>,
        read: impl AsyncFnOnce(VerifiedHistory<Indexers>) -> anyhow::Result<T>,
    ) -> CommandResult<T> {
        let (network, address) = (session.network.clone(), session.directory.get_address());
        let indexers = match &self.indexer {
            Some(url) => Indexers::from_urls(network, vec![(url.clone(), None)]),
            None => Indexers::new(network),
        };
        let indexers = indexers
            .map_err(|error| CommandError::new(ErrorKind::Usage, error))?
            .with_signer(address, Arc::new(read_key(&session.directory)?));
        let expected = session.read_account()?;
        let mut history = match filter {
            Some(filter) => VerifiedHistory::for_search(indexers, address, expected, filter),
            None => VerifiedHistory::new(indexers, address, expected),
        };
        history.accepts_gap = self.accept_missing_history;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime
            .block_on(read(history))
            .map_err(|error| CommandError::new(ErrorKind::Unavailable, error))
    }
}

pub fn print_payments(arguments: SearchArguments, console: Console) -> CommandResult {
    let SearchArguments { reference, limit, query } = arguments;
    let filter = SearchFilter::new(reference.as_deref().map(str::as_bytes), query.parse_dates()?)
        .map_err(|error| CommandError::new(ErrorKind::Usage, error))?;
    let session = Session::open(&query.session)?;
    let verified = query.filter_history(&session, &filter)?;
    let is_complete = verified.is_some();
    let read_matches = async |mut history: VerifiedHistory<_>| {
        let mut rows = Vec::new();
        while rows.len() <= limit.get()
            && let Some(payments) = history.read_page().await?
        {
            rows.extend(payments.into_iter().map(|payment| Row::new(&session.network, payment)));
        }
        Ok(rows)
    };
    let mut rows =
        verified.map_or_else(|| query.query_history(&session, Some(filter), read_matches), Ok)?;
    let is_truncated = rows.len() > limit.get();
    if is_truncated {
        rows.truncate(limit.get());
        console.print_notice(format_args!("more than {limit} payments match; raise --limit"));
    }
    if !is_complete {
        console.print_notice("each entry is verified, but the indexer can omit a match; `wallet history --csv` checks for omissions");
    }
    let text = join_lines(rows.iter().map(Row::to_string).collect());
    Ok(console.print_result(
        &json!({ "entries": rows, "is_truncated": is_truncated, "is_complete": is_complete }),
        text,
    )?)
}

pub fn print_totals(arguments: QueryArguments, console: Console) -> CommandResult {
    let dates = arguments.parse_dates()?;
    let session = Session::open(&arguments.session)?;
    let verified = arguments.filter_history(&session, &SearchFilter::new(None, dates.clone())?)?;
    let days = match &verified {
        Some(rows) => dates.sum_days(rows.iter().map(|row| (row.date, row.direction, row.amount))),
        None => arguments.query_history(&session, None, async |mut history| {
            history.read_daily_totals(&dates).await
        })?,
    };
    let format_day = |day: &DayTotals| {
        let DayTotals { date, credit_count, credit_amount, debit_count, debit_amount } = day;
        format!(
            "{date} +{credit_amount} in {} credit(s), -{debit_amount} in {} debit(s)",
            credit_count.0, debit_count.0
        )
    };
    let convert_day = |day: &DayTotals| {
        json!({
            "date": day.date,
            "credit_count": day.credit_count.0,
            "credit_amount": day.credit_amount,
            "debit_count": day.debit_count.0,
            "debit_amount": day.debit_amount,
        })
    };
    if verified.is_none() {
        console.print_notice("these sums are the indexer's claim, and are not verified; `wallet history --csv` verifies each entry");
    }
    let document = json!({ "days": Vec::from_iter(days.iter().map(convert_day)), "is_complete": verified.is_some() });
    Ok(console.print_result(&document, join_lines(days.iter().map(format_day).collect()))?)
}

fn join_lines(lines: Vec<String>) -> String {
    if lines.is_empty() { "no payments".into() } else { lines.join("\n") }
}

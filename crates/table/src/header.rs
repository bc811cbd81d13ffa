//! The header of a table: which columns hold the address, the amount, the memo and currencies.

use std::fmt;

use quorumpay_input::truncate_middle;
use unicode_normalization::UnicodeNormalization;

use crate::{
    currency::is_currency_header,
    error::TableError,
    row::{MAX_CELL_BYTES, Row, trim_cell},
};

/// More than a payroll system's export has. It bounds the summary.
const MAX_LISTED_COLUMNS: usize = 256;
/// A column whose header ends with one of these words has numbers.
const MONEY_WORDS: [&str; 11] = [
    "amount",
    "bonus",
    "deductions",
    "fee",
    "gross",
    "hours",
    "net",
    "pay",
    "salary",
    "tax",
    "wage",
];
/// A column whose header has one of these words has text, as `account name` does.
const TEXT_WORDS: [&str; 8] =
    ["category", "class", "code", "group", "name", "region", "status", "type"];

/// The headers of the columns, where they differ from the standard ones.
#[derive(Default, clap::Args)]
pub struct ColumnNames {
    /// The header of the column with the addresses [default: address].
    #[arg(long, value_name = "NAME")]
    address_column: Option<String>,
    /// The header of the column with the amounts [default: amount].
    #[arg(long, value_name = "NAME")]
    amount_column: Option<String>,
    /// The header of the column with the memos, or '' for none [default: memo].
    #[arg(long, value_name = "NAME")]
    memo_column: Option<String>,
    /// The header of the column that must have one currency in all rows, or '' for none [default: each
    /// with a header such as currency, or with values such as USD].
    #[arg(long, value_name = "NAME")]
    currency_column: Option<String>,
}

impl ColumnNames {
    fn get_required_names(&self) -> [&str; 2] {
        let (address, amount) = (self.address_column.as_deref(), self.amount_column.as_deref());
        [address.unwrap_or("address"), amount.unwrap_or("amount")]
    }
}

impl fmt::Display for ColumnNames {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [address, amount] = self.get_required_names();
        write!(formatter, "the columns `{address}` and `{amount}`")
    }
}

/// The header's row and the indexes of its columns.
pub struct Header {
    pub row_number: u64,
    pub cell_count: usize,
    pub address: usize,
    pub amount: usize,
    pub memo: Option<usize>,
    /// With their headers.
    pub currencies: Vec<(usize, String)>,
    /// The other unused columns, whose values may be currencies. Empty with `--currency-column`.
    pub candidate_currencies: Vec<(usize, String)>,
    pub ignored_columns: Vec<String>,
    /// The unused columns whose headers name a number.
    pub money_columns: Vec<usize>,
}

impl Header {
    /// Returns `None` unless `row` names an address and an amount column.
    pub fn parse_row(row: &Row, names: &ColumnNames) -> Result<Option<Self>, TableError> {
        let (row_number, cell_count) = (row.number, row.cells.len());
        let cells = || row.cells.iter().map(String::from_utf8_lossy).enumerate();
        let find_column = |name: &str| find_column(row, name);
        let [address, amount] = names.get_required_names().map(find_column);
        let (Some(address), Some(amount)) = (address.transpose(), amount.transpose()) else {
            return Ok(None);
        };
        let (address, amount) = (address?, amount?);
        let find_named_column = |option, name: &str| match name {
            "" => Ok(None),
            _ => find_column(name)?.map(Some).ok_or_else(|| TableError::MissingColumn {
                option,
                row_number,
                name: name.into(),
            }),
        };
        let memo = match &names.memo_column {
            None => find_column("memo")?,
            Some(name) => find_named_column("memo", name)?,
        };
        let named_currency = names
            .currency_column
            .as_ref()
            .map(|name| find_named_column("currency", name))
            .transpose()?;

        let (mut currencies, others): (Vec<_>, Vec<_>) = cells()
            .filter(|(index, _)| ![Some(address), Some(amount), memo].contains(&Some(*index)))
            .map(|(index, cell)| {
                (index, truncate_middle(trim_cell(&cell), MAX_CELL_BYTES).into_owned())
            })
            .partition(|(index, name)| match named_currency {
                Some(named_index) => named_index == Some(*index),
                None => is_currency_header(&normalize_label(name)),
            });
        currencies.truncate(MAX_LISTED_COLUMNS);
        let other_names = others.iter().map(|(_, name)| name).filter(|name| !name.is_empty());
        let ignored_columns = Vec::from_iter(other_names.take(MAX_LISTED_COLUMNS).cloned());
        let money_columns = (others.iter().take(MAX_LISTED_COLUMNS))
            .filter(|(_, name)| {
                let last_word =
                    name.rsplit(|c: char| !c.is_alphabetic()).find(|word| !word.is_empty());
                last_word.is_some_and(|word| has_any_word(word, &MONEY_WORDS))
            })
            .map(|(index, _)| *index)
            .collect();
        let mut candidate_currencies = others;
        candidate_currencies.truncate(if named_currency.is_none() {
            MAX_LISTED_COLUMNS
        } else {
            0
        });
        if memo.is_none()
            && names.memo_column.is_none()
            && let Some(name) = ignored_columns.iter().find(|name| mentions_memo(name))
        {
            return Err(TableError::AmbiguousMemoColumn { row_number, name: name.clone() });
        }
        Ok(Some(Self {
            row_number,
            cell_count,
            address,
            amount,
            memo,
            currencies,
            candidate_currencies,
            ignored_columns,
            money_columns,
        }))
    }

    pub fn iter_used_columns(&self) -> impl Iterator<Item = usize> {
        [self.address, self.amount].into_iter().chain(self.memo)
    }
}

/// Returns the index of the cell of `row` with the label `name`. Fails if several have it.
pub fn find_column(row: &Row, name: &str) -> Result<Option<usize>, TableError> {
    let name = normalize_label(name);
    let cells = row.cells.iter().map(String::from_utf8_lossy).enumerate();
    let mut matches = cells.filter(|(_, cell)| normalize_label(cell) == name);
    match (matches.next(), matches.next()) {
        (first, None) => Ok(first.map(|(index, _)| index)),
        _ => Err(TableError::RepeatedColumn { row_number: row.number, name }),
    }
}

/// Removes what cannot change a label's meaning. A unit can, so `Amount (cents)` is not `amount`.
pub fn normalize_label(text: &str) -> String {
    let text = trim_cell(text).nfc().collect::<String>().to_lowercase();
    let words = text.split(|c: char| c.is_whitespace() || "()[]*:".contains(c));
    let words: Vec<_> =
        words.filter(|word| !matches!(*word, "" | "optional" | "required")).collect();
    words.join(" ")
}

fn mentions_memo(name: &str) -> bool {
    has_any_word(name, &["memo", "memos"])
}

pub fn names_text(name: &str) -> bool {
    has_any_word(name, &TEXT_WORDS)
}

pub fn has_any_word(name: &str, words: &[&str]) -> bool {
    name.to_lowercase().split(|c: char| !c.is_alphabetic()).any(|word| words.contains(&word))
}

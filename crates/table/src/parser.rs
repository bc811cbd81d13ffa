//! Converts the rows below a header to outputs, and checks their sum.

use std::borrow::Cow;

use quorumpay_input::truncate_middle;
use quorumpay_protocol::{AddressPrefix, Amount, Memo, Output};
use unicode_normalization::UnicodeNormalization;

use crate::{
    TableOptions, TableSummary,
    amount::{is_number, parse_amount},
    currency::{
        CandidateColumn, ColumnCurrency, extract_currency, has_numeric_codes, is_date_text,
    },
    delimited::DELIMITERS,
    display::{DisplayedAmount, display_amount},
    error::{RowError, RowErrors, TableError},
    header::{Header, normalize_label},
    quoting::{check_cell_boundaries, check_quotes},
    row::{CellKind, MAX_CELL_BYTES, Row, is_address, is_blank, trim_cell},
    split_values::{SplitValues, find_split_value},
};

const TOTAL_LABELS: [&str; 4] = ["total", "totals", "grand total", "sum"];

pub struct RowParser<'a, F> {
    options: &'a TableOptions,
    prefix: AddressPrefix,
    consume: F,
    errors: RowErrors,
    amount_currency: ColumnCurrency,
    /// The amounts that lack the first row's currency. They are valid if the total row has that currency,
    /// as in the accounting style.
    missing_currency_errors: RowErrors,
    /// One for each of [`Header::currencies`].
    column_currencies: Vec<ColumnCurrency>,
    /// Those of [`Header::candidate_currencies`] that are still read. `None` before the first payment.
    candidate_columns: Option<Vec<CandidateColumn>>,
    split_values: SplitValues,
    rounded_row_count: usize,
    sum: Amount,
    total_row: Option<u64>,
    has_control_total: bool,
}

impl<'a, F: FnMut(u64, Output) -> Result<(), RowError>> RowParser<'a, F> {
    pub fn new(options: &'a TableOptions, prefix: AddressPrefix, consume: F) -> Self {
        Self {
            options,
            prefix,
            consume,
            errors: RowErrors::default(),
            amount_currency: ColumnCurrency::default(),
            missing_currency_errors: RowErrors::default(),
            column_currencies: Vec::new(),
            candidate_columns: None,
            split_values: SplitValues::default(),
            rounded_row_count: 0,
            sum: Amount::ZERO,
            total_row: None,
            has_control_total: options.expected_total.is_some(),
        }
    }

    /// Records an invalid row for [`Self::build_summary`], and fails only at a limit.
    pub fn add_row(&mut self, header: &Header, row: &Row) -> Result<(), TableError> {
        if row.is_blank() {
            return Ok(());
        }
        let is_csv = row.delimiter.is_some();
        if is_csv && let Err(error) = check_quotes(row, self.prefix) {
            self.errors.push(row.number, error);
            return Ok(());
        }
        if row.number <= header.row_number {
            if row.cells.get(header.address).is_some_and(|cell| is_address(cell, self.prefix))
                || resembles_payment(row, self.prefix)
            {
                self.errors.push(row.number, RowError::AboveHeader(header.row_number));
            }
            return Ok(());
        }
        if is_csv && let Err(error) = check_cell_boundaries(header, row) {
            self.errors.push(row.number, error);
            return Ok(());
        }
        match self.parse_row(header, row) {
            Err(error @ RowError::TooManyRows(_)) => return Err(TableError::Limit(error)),
            Err(error) => self.errors.push(row.number, error),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Fails if a row or the sum is wrong.
    pub fn build_summary(
        self,
        header: Header,
        sheet: Option<String>,
    ) -> Result<TableSummary, TableError> {
        let Self { options, errors, rounded_row_count, sum, total_row, has_control_total, .. } =
            self;
        let candidate_columns = self.candidate_columns.into_iter().flatten();
        let mut error_lists = ([errors, self.missing_currency_errors].into_iter())
            .chain(candidate_columns.filter_map(CandidateColumn::into_errors))
            .chain(
                self.split_values.into_errors(&header).into_iter().filter(|_| !has_control_total),
            );
        if let Some(errors) = error_lists.find(|errors| errors.count > 0) {
            return Err(TableError::InvalidRows(errors));
        }
        if let Some(expected) = options.expected_total.filter(|expected| *expected != sum) {
            return Err(TableError::WrongTotal { expected, actual: sum });
        }
        let ignored_columns = header.ignored_columns;
        let columns = self.column_currencies.into_iter().chain([self.amount_currency]);
        let currencies = columns.filter_map(ColumnCurrency::into_name).collect();
        Ok(TableSummary {
            sheet,
            ignored_columns,
            currencies,
            rounded_row_count,
            total_row,
            sum,
            has_control_total,
        })
    }

    fn parse_row(&mut self, header: &Header, row: &Row) -> Result<(), RowError> {
        if row.is_hidden {
            return Err(RowError::HiddenRow);
        }
        if let Some(total_row) = self.total_row {
            return Err(RowError::BelowTotal(total_row));
        }
        if is_total_row(header, row) {
            self.total_row = Some(row.number);
            // Amounts and their total that are all split can still add up: 4,200 + 3,100.
            self.has_control_total |= find_split_value(header, row, None).is_none();
            let DisplayedAmount { amount: stated, currency, .. } =
                self.parse_amount_cell(row, header.amount)?;
            if self.amount_currency.clone().check_row(row.number, &currency).is_ok() {
                self.missing_currency_errors = RowErrors::default();
            }
            // The sum lacks the invalid rows, which have their own errors.
            let is_wrong = stated != self.sum && self.errors.count == 0;
            return if is_wrong {
                Err(RowError::WrongTotal { stated, sum: self.sum })
            } else {
                Ok(())
            };
        }

        let recipient = row.parse_address(header.address, self.prefix)?;
        let DisplayedAmount { amount, currency, is_rounded } =
            self.parse_amount_cell(row, header.amount)?;
        // Number formats often display zero as a dash.
        if amount != Amount::ZERO {
            let check_currency = || self.amount_currency.check_row(row.number, &currency);
            match row.parse_cell(header.amount, check_currency) {
                Err(error) if currency.is_empty() => {
                    self.missing_currency_errors.push(row.number, error)
                }
                result => result?,
            }
            self.check_currency_columns(header, row)?;
        }
        let memo = header.memo.map(|index| parse_memo_cell(row, index)).transpose()?;
        self.split_values.add_row(header, row, self.options.decimal_separator);
        self.sum.0 = self.sum.0.saturating_add(amount.0);
        self.rounded_row_count += usize::from(is_rounded);
        (self.consume)(row.number, Output { recipient, amount, memo: memo.unwrap_or_default() })
    }

    fn check_currency_columns(&mut self, header: &Header, row: &Row) -> Result<(), RowError> {
        let candidates = header.candidate_currencies.iter().cloned();
        let candidates = candidates.map(|(index, name)| CandidateColumn::new(index, name));
        (self.candidate_columns.get_or_insert_with(|| candidates.collect()))
            .retain_mut(|column| column.add_row(row));
        self.column_currencies.resize(header.currencies.len(), ColumnCurrency::default());
        for ((index, name), column) in header.currencies.iter().zip(&mut self.column_currencies) {
            // A symbol in a legacy encoding has to differ from the other such symbols.
            let bytes = row.cells.get(*index).unwrap_or_default();
            let text = match str::from_utf8(bytes) {
                Ok(text) => Cow::from(trim_cell(text)),
                Err(_) => bytes.escape_ascii().to_string().into(),
            };
            let kind = row.get_kind(*index);
            let is_code_column = || has_numeric_codes(&normalize_label(name));
            if kind == CellKind::Uncalculated && is_code_column() {
                return Err(RowError::UncalculatedCell("currency"));
            }
            let is_numeric = matches!(kind, CellKind::Number(_) | CellKind::Uncalculated)
                || is_number(&text, None);
            // `Valuta` is also the header of value dates.
            let is_date = matches!(kind, CellKind::Date(_)) || is_date_text(&text);
            if !(is_numeric || is_date) || is_code_column() {
                let result = column.check_row(row.number, &truncate_middle(&text, MAX_CELL_BYTES));
                result.map_err(|error| RowError::InCurrencyColumn(error.into(), name.clone()))?;
            }
        }
        Ok(())
    }

    fn parse_amount_cell(&self, row: &Row, index: usize) -> Result<DisplayedAmount, RowError> {
        let display_cell = || row.display_cell(index, "amount");
        row.parse_cell(index, || match row.get_kind(index) {
            CellKind::Number(value) => display_amount(value, row.get_format(index)),
            CellKind::Date(_) => Err(RowError::DateAmount(display_cell()?.into())),
            _ => match &*display_cell()? {
                "" => Err(RowError::EmptyCell("amount")),
                text => Ok(DisplayedAmount {
                    amount: parse_amount(text, self.options.decimal_separator)?,
                    currency: extract_currency(text),
                    is_rounded: false,
                }),
            },
        })
    }
}

fn parse_memo_cell(row: &Row, index: usize) -> Result<Memo, RowError> {
    row.parse_cell(index, || {
        // Equal text gives equal bytes, whichever program saved the file.
        let text: String = row.display_cell(index, "memo")?.nfc().collect();
        Ok(Memo::new(text.as_bytes())?)
    })
}

/// Returns whether `row` has an address and a number, in any columns and with any delimiter.
fn resembles_payment(row: &Row, prefix: AddressPrefix) -> bool {
    let iter_fields =
        || row.cells.iter().flat_map(|cell| cell.split(|byte| DELIMITERS.contains(byte)));
    iter_fields().any(|field| is_address(field, prefix))
        && iter_fields().any(|field| is_number(trim_cell(&String::from_utf8_lossy(field)), None))
}

/// The label of a total is in the address column or, if that cell is empty, in any other.
fn is_total_row(header: &Header, row: &Row) -> bool {
    let is_label =
        |cell: &[u8]| TOTAL_LABELS.contains(&&*normalize_label(&String::from_utf8_lossy(cell)));
    match row.cells.get(header.address).filter(|cell| !is_blank(cell)) {
        // Every address has a digit, so ordinary rows are not normalized.
        Some(cell) => !cell.iter().any(u8::is_ascii_digit) && is_label(cell),
        None => row.cells.iter().any(is_label),
    }
}

//! Finds the cells whose displayed value depends on a conditional format. Conditions are formulas,
//! which are never evaluated.

use std::{cmp::Reverse, collections::BTreeMap, ops::RangeInclusive};

use ssfmt::DateSystem;

use crate::{
    archive::SheetLayout,
    display::{CellFormat, DisplayedAmount, display_amount, display_number},
    header::Header,
    row::{CellKind, MAX_CELL_BYTES, Row, format_column, trim_cell},
};

pub struct ConditionalFormats {
    formats: Vec<Option<CellFormat>>,
    /// By the column and the index in `formats`, in descending order.
    row_numbers: BTreeMap<(usize, usize), Vec<RangeInclusive<u64>>>,
}

impl ConditionalFormats {
    pub fn new(header: &Header, layout: &SheetLayout, date_system: DateSystem) -> Self {
        let mut row_numbers = BTreeMap::<_, Vec<_>>::new();
        for (ranges, indexes) in &layout.conditional_ranges {
            for column in header.iter_used_columns() {
                // The hull of the ranges bounds the memory by the number of rules.
                let ranges = ranges.split(' ').filter_map(|range| select_rows(range, column));
                let hull = ranges.reduce(merge_ranges);
                for index in indexes {
                    row_numbers.entry((column, *index)).or_default().extend(hull.clone());
                }
            }
        }
        row_numbers.values_mut().for_each(|list| list.sort_by_key(|range| Reverse(*range.start())));
        let parse_code = |code: &String| CellFormat::parse(code, None, date_system);
        Self { formats: layout.conditional_codes.iter().map(parse_code).collect(), row_numbers }
    }

    /// Takes rows in ascending order.
    pub fn mark_cells(&mut self, header: &Header, row: &mut Row) {
        for (&(column, index), ranges) in &mut self.row_numbers {
            while ranges.pop_if(|range| *range.end() < row.number).is_some() {}
            if !ranges.last().is_some_and(|range| range.contains(&row.number)) {
                continue;
            }
            let display_value = |format: Option<&CellFormat>| match row.get_kind(column) {
                CellKind::Number(value) | CellKind::Date(value) if column == header.amount => {
                    let DisplayedAmount { amount, currency, .. } =
                        display_amount(value, format).ok()?;
                    // A format without a currency does not contradict the cell's own.
                    let currency = match currency.is_empty() {
                        true => display_amount(value, row.get_format(column)).ok()?.currency,
                        false => currency,
                    };
                    Some(format!("{amount} {currency}"))
                }
                CellKind::Number(value) | CellKind::Date(value) => {
                    display_number(value, format).ok()
                }
                CellKind::Text => {
                    let text = str::from_utf8(row.cells.get(column)?).ok().map(trim_cell);
                    let text = text.filter(|text| (1..=MAX_CELL_BYTES).contains(&text.len()))?;
                    let text =
                        format.map_or_else(|| text.into(), |format| format.format_text(text));
                    Some(trim_cell(&text).into())
                }
                _ => None,
            };
            if display_value(self.formats[index].as_ref()) != display_value(row.get_format(column))
            {
                row.metadata[column].kind = CellKind::Conditional;
            }
        }
    }
}

/// Returns the hull of two ranges.
fn merge_ranges(a: RangeInclusive<u64>, b: RangeInclusive<u64>) -> RangeInclusive<u64> {
    *a.start().min(b.start())..=*a.end().max(b.end())
}

/// Returns the row numbers of a `range` such as `A2:C9` or `B2`, if it includes `column`.
fn select_rows(range: &str, column: usize) -> Option<RangeInclusive<u64>> {
    let (first, last) = range.split_once(':').unwrap_or((range, range));
    let [first, last] = [first, last].map(|reference| {
        let letters = reference.trim_matches(|c: char| !c.is_ascii_alphabetic());
        let number = reference.trim_matches(|c: char| !c.is_ascii_digit()).parse().ok();
        ((letters.len(), letters), number)
    });
    let letters = format_column(column);
    let has_column = first.0.0 == 0 || (first.0..=last.0).contains(&(letters.len(), &letters));
    has_column.then(|| first.1.unwrap_or(1)..=last.1.unwrap_or(u64::MAX))
}

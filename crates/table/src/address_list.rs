//! Lists of addresses: a CSV file with a column of them, or a text file with one on each line.
//!
//! Only whole cells of one column count, and each row below the header needs an address there. So no
//! account that the file merely mentions is listed, and no damaged row is skipped.

use std::{cell::LazyCell, cmp::Ordering, collections::BTreeSet, fs::File, io::Read, path::Path};

use quorumpay_input::{read_to_limit, truncate_middle};
use quorumpay_protocol::{Address, AddressPrefix};

use crate::{
    delimited::{DELIMITERS, MAX_HEADER_OFFSET, RowReader, decode_text, find_row},
    error::{InvalidFile, RowError, RowErrors, TableError},
    header::{find_column, has_any_word, names_text},
    quoting::check_quotes,
    row::{MAX_CELL_BYTES, Row, is_address, is_blank, trim_cell},
};

/// About a million addresses.
const MAX_FILE_BYTES: usize = 64 << 20;
/// A header with one of these is that of an address column.
const HEADER_WORDS: [&str; 3] = ["address", "account", "wallet"];
/// A column whose header has one of these words, or one of [`HEADER_WORDS`], may have addresses too.
const PARTY_WORDS: [&str; 11] = [
    "beneficiary",
    "counterparty",
    "destination",
    "from",
    "owner",
    "payee",
    "payer",
    "recipient",
    "sender",
    "to",
    "victim",
];
/// No label has a word of this length, and a damaged address or a key does.
const MIN_KEY_LENGTH: usize = 24;
/// An address without its prefix has more bytes.
const MIN_DAMAGED_LENGTH: usize = 50;
/// An abbreviated address has this many bytes after its prefix.
const MIN_ABBREVIATION_LENGTH: usize = 10;

#[derive(Debug, PartialEq)]
pub struct AddressList {
    pub addresses: BTreeSet<Address>,
    /// The row and the text of a header that names no address column, or not only one. It may be a row without an address.
    pub assumed_header: Option<(u64, String)>,
}

/// Reads the column `column_name` of the file `path`, or else `address`, or else the only one with addresses.
pub fn read_address_list(
    path: &Path,
    column_name: Option<&str>,
    prefix: AddressPrefix,
) -> Result<AddressList, InvalidFile> {
    let file = File::open(path).map_err(TableError::from);
    let result = file.and_then(|file| parse_address_list(file, column_name, prefix));
    result.map_err(|error| InvalidFile::new(path, error))
}

pub(crate) fn parse_address_list(
    file: impl Read,
    column_name: Option<&str>,
    prefix: AddressPrefix,
) -> Result<AddressList, TableError> {
    let mut text = Vec::new();
    read_to_limit(decode_text(file), MAX_FILE_BYTES, &mut text)?;
    if text.contains(&0) {
        return Err(TableError::NotText);
    }
    let start = &text[..text.len().min(MAX_HEADER_OFFSET as usize)];
    let column = match (Column::find_by_name(start, column_name.unwrap_or("address"))?, column_name)
    {
        (Some(column), _) => column,
        (None, Some(name)) => {
            return Err(TableError::NoAddressHeader(name.into(), MAX_HEADER_OFFSET));
        }
        (None, None) => Column::find_by_values(start, prefix)?,
    };
    let address_columns = column.find_address_columns(&text, prefix)?;
    let (mut addresses, mut errors) = (BTreeSet::new(), RowErrors::default());
    let mut rows = RowReader::new(text.as_slice(), column.delimiter);
    while let Some(row) = rows.read_row()? {
        match column.parse_row(row, &address_columns, prefix) {
            Ok(address) => addresses.extend(address),
            Err(error) => errors.push(row.number, error),
        }
    }
    match (errors.count, addresses.len()) {
        (0, 0) => Err(TableError::NoAddress),
        (0, _) => Ok(AddressList { addresses, assumed_header: column.assumed_header }),
        _ => Err(TableError::InvalidRows(errors)),
    }
}

/// What the header and the cells show about any column.
#[derive(Clone, Copy, Default)]
struct ColumnEvidence {
    names_party: bool,
    names_text: bool,
    has_address: bool,
}

struct Column {
    delimiter: u8,
    index: usize,
    /// Zero without a header.
    header_row_number: u64,
    /// That of the header, if it names this column. Otherwise no other cell may be an address.
    cell_count: Option<usize>,
    assumed_header: Option<(u64, String)>,
}

impl Column {
    fn find_by_name(start: &[u8], name: &str) -> Result<Option<Self>, TableError> {
        let parse_header = |row: &Row| {
            Ok(find_column(row, name)?.map(|index| (index, row.number, row.cells.len())))
        };
        let header = find_row(start, parse_header)?;
        Ok(header.map(|(delimiter, (index, header_row_number, cell_count))| Self {
            delimiter,
            index,
            header_row_number,
            cell_count: Some(cell_count),
            assumed_header: None,
        }))
    }

    /// Takes the column of the first address. Its header is the last cell above it with one of
    /// [`HEADER_WORDS`], or else the first that is a label.
    fn find_by_values(start: &[u8], prefix: AddressPrefix) -> Result<Self, TableError> {
        let (delimiter, index, first_number) = find_first_address(start, prefix)?;
        let mut rows = RowReader::new(start, delimiter);
        let (mut header_row_number, mut assumed_header, mut mismatch) = (0, None, None);
        let mut has_wide_header = false;
        while let Some(row) = rows.read_row()?.filter(|row| row.number < first_number) {
            let text = row.cells.get(index).map(quote_cell).unwrap_or_default();
            if is_comment(row) || !is_label(&text, prefix) {
                continue;
            }
            if has_header_word(&text) {
                // It may be a row such as `Tom,no wallet`, or the header of two address columns.
                let labels = row.cells.iter().map(quote_cell).filter(|cell| has_header_word(cell));
                let is_uncertain = has_wide_header || labels.count() > 1;
                assumed_header = is_uncertain.then_some((row.number, text));
                (header_row_number, mismatch) = (row.number, None);
                has_wide_header |= row.cells.iter().filter(|cell| !is_blank(cell)).count() > 1;
            } else if header_row_number == 0 {
                let expected = row.cells.iter().map(quote_cell).find(|cell| has_header_word(cell));
                mismatch = expected.map(|expected| TableError::UnexpectedAddressColumn {
                    row_number: row.number,
                    actual: text.clone(),
                    expected,
                });
                (header_row_number, assumed_header) = (row.number, Some((row.number, text)));
            }
        }
        let column = Self { delimiter, index, header_row_number, cell_count: None, assumed_header };
        mismatch.map_or(Ok(column), Err)
    }

    /// Returns what shows that each column of the header has addresses: its name, or any of its cells.
    fn find_address_columns(
        &self,
        text: &[u8],
        prefix: AddressPrefix,
    ) -> Result<Vec<ColumnEvidence>, TableError> {
        // With fewer columns, no shift moves two addresses.
        let Some(count @ 3..) = self.cell_count else { return Ok(Vec::new()) };
        let (mut rows, mut columns) =
            (RowReader::new(text, self.delimiter), vec![ColumnEvidence::default(); count]);
        while let Some(row) = rows.read_row()? {
            for (cell, column) in row.cells.iter().zip(&mut columns) {
                if row.number == self.header_row_number {
                    let header = quote_cell(cell);
                    (column.names_party, column.names_text) =
                        (names_party(&header), names_text(&header));
                } else if row.number > self.header_row_number && !column.has_address {
                    column.has_address = resembles_address(cell, prefix);
                }
            }
        }
        Ok(columns)
    }

    /// Fails if the row's address may be another column's, and another of its addresses this column's: after a
    /// split cell if that one follows, or after omitted cells if it precedes.
    fn check_other_addresses(
        &self,
        row: &Row,
        address_columns: &[ColumnEvidence],
        prefix: AddressPrefix,
    ) -> Result<(), RowError> {
        let has_address =
            |index| row.cells.get(index).is_some_and(|cell| resembles_address(cell, prefix));
        let may_be_split = [false, true]
            .map(|trusts_ids| LazyCell::new(move || self.may_have_split_cell(row, trusts_ids)));
        let is_shifted = |(origin, column): (usize, &ColumnEvidence)| {
            let other_index =
                (2 * self.index).checked_sub(origin).filter(|index| has_address(*index));
            let Some(other_index) =
                other_index.filter(|_| column.names_party || column.has_address)
            else {
                return false;
            };
            match origin.cmp(&self.index) {
                Ordering::Less => {
                    // Weaker evidence suffices if the header expects the other address where it is.
                    let is_expected = !column.has_address
                        && address_columns.get(other_index).is_some_and(|other| other.names_party);
                    let may_have_addresses = !(is_expected && column.names_text);
                    origin > 0
                        && !has_address(origin)
                        && !is_blank(&row.cells[origin])
                        && may_have_addresses
                        && *may_be_split[usize::from(is_expected)]
                }
                Ordering::Equal => false,
                Ordering::Greater => {
                    row.cells.len() + (origin - self.index) <= address_columns.len()
                }
            }
        };
        match address_columns.iter().enumerate().any(is_shifted) {
            true => Err(RowError::AmbiguousAddress),
            false => Ok(()),
        }
    }

    /// Returns whether two cells before the address may be one value with an unquoted delimiter. No value has
    /// a tab. With `trusts_ids`, an id such as `17` or `K-17`
    /// does not continue with a word that lacks a digit and a leading space.
    fn may_have_split_cell(&self, row: &Row, trusts_ids: bool) -> bool {
        let quoted_cells = row.list_quoted_cells();
        let is_split = |index: usize| {
            let [first, second] = [index - 1, index].map(|index| quote_cell(&row.cells[index]));
            let is_id = first.ends_with(char::is_numeric) && !first.contains(' ');
            let is_word = second.starts_with(char::is_alphabetic)
                && !second.contains(char::is_numeric)
                && !row.cells[index].starts_with(b" ");
            quoted_cells[index - 1..=index] == [false; 2] && !(trusts_ids && is_id && is_word)
        };
        self.delimiter != b'\t' && (1..self.index).any(is_split)
    }

    /// Returns `None` for an empty row, a comment, a title and the header.
    fn parse_row(
        &self,
        row: &Row,
        address_columns: &[ColumnEvidence],
        prefix: AddressPrefix,
    ) -> Result<Option<Address>, RowError> {
        check_quotes(row, prefix)?;
        let iter_fields =
            || row.cells.iter().flat_map(|cell| cell.split(|byte| DELIMITERS.contains(byte)));
        let count_addresses = || iter_fields().filter(|field| is_address(field, prefix)).count();
        if is_comment(row) && row.number != self.header_row_number {
            return if count_addresses() == 0 { Ok(None) } else { Err(RowError::CommentedAddress) };
        }
        if row.number <= self.header_row_number || row.is_blank() {
            return match row.cells.get(self.index).is_some_and(|cell| is_address(cell, prefix)) {
                true => Err(RowError::AboveHeader(self.header_row_number)),
                false => Ok(None),
            };
        }
        let address = row.parse_address(self.index, prefix)?;
        match self.cell_count {
            // A damaged address may be the intended one.
            None if iter_fields().filter(|field| resembles_address(field, prefix)).count() > 1 => {
                return Err(RowError::SeveralAddresses);
            }
            Some(expected) => self.check_shift(row, expected, prefix)?,
            None => {}
        }
        self.check_other_addresses(row, address_columns, prefix)?;
        Ok(Some(address))
    }

    /// Fails if an unquoted delimiter may have moved another column's address into this one.
    fn check_shift(
        &self,
        row: &Row,
        expected: usize,
        prefix: AddressPrefix,
    ) -> Result<(), RowError> {
        let mut later_cells = row.cells.iter().skip(self.index + 1);
        // From the third column on, one column can be split and another can have addresses.
        let may_be_shifted = self.index > 1
            || self.index == 1 && later_cells.any(|cell| resembles_address(cell, prefix));
        if !may_be_shifted {
            return Ok(());
        }
        let mut later_cells = row.cells.iter().skip(self.index + 1);
        let has_extra_cells = !row.cells.iter().skip(expected).all(is_blank)
            || row.cells.len() > expected
                && later_cells.any(|cell| resembles_address(cell, prefix));
        if has_extra_cells {
            return Err(RowError::ExtraCells { expected, actual: row.cells.len() });
        }
        // A row that omits its last cell has room for `Smith, John`.
        let has_leading_space = |index: usize| row.cells[index].starts_with(b" ");
        match (1..self.index).any(has_leading_space) && !has_leading_space(self.index) {
            true => Err(RowError::ShiftedAddress),
            false => Ok(()),
        }
    }
}

/// Returns the delimiter that gives the most rows an address, and the column and the row of the first.
fn find_first_address(start: &[u8], prefix: AddressPrefix) -> Result<(u8, usize, u64), TableError> {
    let (mut best, mut best_count) = (None, 0);
    for delimiter in DELIMITERS {
        let (mut rows, mut first, mut row_count) = (RowReader::new(start, delimiter), None, 0);
        while let Some(row) = rows.read_row()? {
            if let Some(index) = row.cells.iter().position(|cell| is_address(cell, prefix)) {
                first.get_or_insert((delimiter, index, row.number));
                row_count += 1;
            }
        }
        if row_count > best_count {
            (best, best_count) = (first, row_count);
        }
    }
    best.ok_or(TableError::NoAddress)
}

/// Returns whether `cell` starts with an address that may be abbreviated or damaged, unlike a short id or a hash.
fn resembles_address(cell: &[u8], prefix: AddressPrefix) -> bool {
    let text = quote_cell(cell).to_ascii_lowercase();
    let word = text.split(' ').next().unwrap_or_default();
    let data = word.strip_prefix(prefix.as_str()).and_then(|rest| rest.strip_prefix('1'));
    data.is_some_and(|data| data.len() >= MIN_ABBREVIATION_LENGTH)
        || word.len() >= MIN_DAMAGED_LENGTH
            && word.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && !word.trim_start_matches("0x").bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn quote_cell(cell: &[u8]) -> String {
    truncate_middle(trim_cell(&String::from_utf8_lossy(cell)), MAX_CELL_BYTES).into()
}

/// Returns whether `row` starts with `# `, unlike `#N/A`, `#12` or a quoted cell.
fn is_comment(row: &Row) -> bool {
    matches!(row.source.trim_ascii_start(), [b'#', b' ' | b'\t' | b'\n' | b'#', ..])
}

fn has_header_word(text: &str) -> bool {
    HEADER_WORDS.iter().any(|word| text.to_lowercase().contains(word))
}

fn names_party(header: &str) -> bool {
    has_header_word(header) || has_any_word(header, &PARTY_WORDS)
}

/// Returns whether `text` can be a header, unlike a spreadsheet error, a key or a part of an address.
fn is_label(text: &str, prefix: AddressPrefix) -> bool {
    let address_start = format!("{}1", prefix.as_str());
    let is_key = |word: &str| {
        word.len() >= MIN_KEY_LENGTH || word.to_ascii_lowercase().starts_with(&address_start)
    };
    text.contains(char::is_alphabetic)
        && !text.starts_with('#')
        && !text.split(|c: char| !c.is_ascii_alphanumeric()).any(is_key)
}

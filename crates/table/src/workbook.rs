//! The rows of an `.xlsx` workbook. Formulas are never evaluated: a cell has its stored result.

use std::{
    collections::HashMap,
    io::{Cursor, Read},
    ops::RangeInclusive,
    rc::Rc,
};

use calamine::{
    Cell, DataRef, Dimensions, Reader, SheetType, SheetVisible, Xlsx, XlsxCellReader, XlsxError,
};
use quorumpay_input::read_to_limit;
use quorumpay_protocol::AddressPrefix;
use ssfmt::DateSystem;

use crate::{
    TableOptions,
    archive::{Archive, CellFlags, MAX_WORKBOOK_BYTES, deduct_bytes},
    conditional::ConditionalFormats,
    display::CellFormat,
    error::TableError,
    header::Header,
    row::{CellKind, CellMetadata, Row, format_column, is_address},
};

/// The limit of the file format.
const MAX_COLUMNS: usize = 16_384;
/// The header is within this many rows, as in a CSV file with title rows of 64 bytes.
const MAX_HEADER_ROW: u64 = 1024;

type Workbook<'file> = Xlsx<Cursor<&'file [u8]>>;

/// Passes the header and each row to `consume`, and returns the header and the sheet's name.
pub fn read_rows(
    file: impl Read,
    options: &TableOptions,
    prefix: AddressPrefix,
    mut consume: impl FnMut(&Header, &Row) -> Result<(), TableError>,
) -> Result<(Header, String), TableError> {
    let mut bytes = Vec::new();
    read_to_limit(file, MAX_WORKBOOK_BYTES, &mut bytes)?;
    let mut archive = Archive::open(&bytes)?;
    let mut workbook = Xlsx::new(Cursor::new(&bytes[..]))?;
    let (sheet, header) = select_sheet(&mut workbook, options, prefix)?;
    if options.sheet.is_none()
        && let Some(active) = workbook.sheets_metadata().get(archive.read_active_index()?).cloned()
        && (active.name != sheet && active.typ == SheetType::WorkSheet)
        && has_address(&mut workbook, &active.name, prefix)?
    {
        let columns = options.columns.to_string();
        return Err(TableError::InactiveSheet { active: active.name, other: sheet, columns });
    }

    let merged_ranges = workbook.merge_cells_by_sheet_name(&sheet)?;
    let layout = archive.read_layout(&sheet)?;
    let is_hidden =
        |index: &usize| layout.hidden_columns.iter().any(|range| range.contains(&(index + 1)));
    if let Some(index) = header.iter_used_columns().find(is_hidden) {
        return Err(TableError::HiddenColumn { sheet, column: format_column(index) });
    }
    let mut covered_cells: Vec<_> = header
        .iter_used_columns()
        .map(|column| CoveredCells::new(column, &merged_ranges))
        .collect();
    let date_system =
        if workbook.has_1904_epoch() { DateSystem::Date1904 } else { DateSystem::Date1900 };
    let formats = parse_formats(&mut workbook, &sheet, date_system)?;
    let mut conditional_formats = ConditionalFormats::new(&header, &layout, date_system);
    let mut rows = RowReader::new(&mut workbook, &sheet, &layout.cells, &formats)?;
    while let Some(row) = rows.read_row()? {
        if row.number > header.row_number {
            covered_cells.iter_mut().for_each(|cells| cells.mark_cell(row));
            conditional_formats.mark_cells(&header, row);
        }
        consume(&header, row)?;
    }
    Ok((header, sheet))
}

/// Selects the sheet of `--sheet`, or else the only visible one that has a header.
fn select_sheet(
    workbook: &mut Workbook,
    options: &TableOptions,
    prefix: AddressPrefix,
) -> Result<(String, Header), TableError> {
    let sheet_name = options.sheet.as_deref();
    let sheets = workbook.sheets_metadata().iter().filter(|sheet| match sheet_name {
        Some(name) => sheet.name.to_lowercase() == name.to_lowercase(),
        None => sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible,
    });
    let names: Vec<_> = sheets.map(|sheet| sheet.name.clone()).collect();
    if let Some(name) = sheet_name.filter(|_| names.is_empty()) {
        return Err(TableError::UnknownSheet { name: name.into(), names: workbook.sheet_names() });
    }
    let mut selected: Option<(String, Header)> = None;
    let mut unrelated_error = None;
    for name in names {
        let parse_header = |row: &Row| Header::parse_row(row, &options.columns);
        let result = search_first_rows(workbook, &name, parse_header);
        if result.is_err() && !has_address(workbook, &name, prefix)? {
            unrelated_error = result.err();
            continue;
        }
        let Some(header) = result? else { continue };
        if let Some((first, _)) = selected {
            return Err(TableError::AmbiguousSheet(first, name));
        }
        selected = Some((name, header));
    }
    let error = TableError::NoSheetHeader(options.columns.to_string(), MAX_HEADER_ROW);
    selected.ok_or(unrelated_error.unwrap_or(error))
}

fn has_address(
    workbook: &mut Workbook,
    sheet: &str,
    prefix: AddressPrefix,
) -> Result<bool, TableError> {
    let find_address =
        |row: &Row| Ok(row.cells.iter().any(|cell| is_address(cell, prefix)).then_some(()));
    Ok(search_first_rows(workbook, sheet, find_address)?.is_some())
}

/// Returns the first value that `select` extracts from the stored text of a row.
fn search_first_rows<T>(
    workbook: &mut Workbook,
    sheet: &str,
    select: impl Fn(&Row) -> Result<Option<T>, TableError>,
) -> Result<Option<T>, TableError> {
    let mut rows = RowReader::new(workbook, sheet, &[], &[])?;
    while let Some(row) = rows.read_row()?.filter(|row| row.number <= MAX_HEADER_ROW) {
        if let Some(value) = select(row)? {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Returns the number format of each style. Styles with one format share it, which bounds the memory.
fn parse_formats(
    workbook: &mut Workbook,
    sheet: &str,
    date_system: DateSystem,
) -> Result<Vec<Option<Rc<CellFormat>>>, XlsxError> {
    let mut formats = HashMap::new();
    let parse_style = |style: &calamine::Style| {
        let format = style.number_format.as_ref()?;
        let parse_format =
            || CellFormat::parse(&format.format_code, format.format_id, date_system).map(Rc::new);
        formats.entry(format.format_id).or_insert_with(parse_format).clone()
    };
    Ok(workbook.worksheet_cells_reader(sheet)?.styles().iter().map(parse_style).collect())
}

/// The cells of one column that merged cells cover: all of a merged range except its first.
struct CoveredCells {
    column: usize,
    /// In descending order.
    row_numbers: Vec<RangeInclusive<u64>>,
}

impl CoveredCells {
    fn new(column: usize, merged_ranges: &[Dimensions]) -> Self {
        let select_rows = |Dimensions { start, end }: &Dimensions| {
            let first_number = u64::from(start.0) + 1 + u64::from(start.1 as usize == column);
            let has_column = (start.1 as usize..=end.1 as usize).contains(&column);
            has_column.then_some(first_number..=u64::from(end.0) + 1)
        };
        let mut row_numbers: Vec<_> = merged_ranges.iter().filter_map(select_rows).collect();
        row_numbers.sort_by_key(|range| std::cmp::Reverse(*range.start()));
        Self { column, row_numbers }
    }

    /// Takes rows in ascending order.
    fn mark_cell(&mut self, row: &mut Row) {
        while self.row_numbers.pop_if(|range| *range.end() < row.number).is_some() {}
        if self.row_numbers.last().is_some_and(|range| range.contains(&row.number)) {
            row.metadata.resize(row.metadata.len().max(self.column + 1), CellMetadata::default());
            row.metadata[self.column].kind = CellKind::Covered;
        }
    }
}

/// Groups a stream of cells into rows. A `calamine::Range` would allocate the whole rectangle
/// between the first cell and the last.
struct RowReader<'a, 'file> {
    cells: XlsxCellReader<'a, Cursor<&'file [u8]>>,
    /// With the index of its style.
    next_cell: Option<(Cell<DataRef<'a>>, usize)>,
    flags: std::slice::Iter<'a, CellFlags>,
    formats: &'a [Option<Rc<CellFormat>>],
    row: Row,
    /// Bounds the expansion of shared strings and omitted cells.
    remaining_bytes: usize,
}

impl<'a, 'file> RowReader<'a, 'file> {
    fn new(
        workbook: &'a mut Workbook<'file>,
        sheet: &str,
        flags: &'a [CellFlags],
        formats: &'a [Option<Rc<CellFormat>>],
    ) -> Result<Self, TableError> {
        let mut cells = workbook.worksheet_cells_reader(sheet)?;
        let (next_cell, flags, row) =
            (cells.next_cell_with_style_id()?, flags.iter(), Row::default());
        Ok(Self { cells, next_cell, flags, formats, row, remaining_bytes: MAX_WORKBOOK_BYTES })
    }

    fn read_row(&mut self) -> Result<Option<&mut Row>, TableError> {
        let Some((row_index, _)) = self.next_cell.as_ref().map(|(cell, _)| cell.get_position())
        else {
            return Ok(None);
        };
        let row = &mut self.row;
        let previous_number = std::mem::replace(&mut row.number, u64::from(row_index) + 1);
        row.cells.clear();
        row.metadata.clear();
        while let Some((cell, style_index)) =
            self.next_cell.take_if(|(cell, _)| cell.get_position().0 == row_index)
        {
            let column = cell.get_position().1 as usize;
            if row.number <= previous_number || !(row.cells.len()..MAX_COLUMNS).contains(&column) {
                return Err(XlsxError::Unexpected("a cell is out of order or out of range").into());
            }
            let flags = self.flags.next().copied().unwrap_or_default();
            let (kind, text) = convert_cell(cell.get_value(), flags.has_formula);
            let omitted_count = column - row.cells.len();
            deduct_bytes(&mut self.remaining_bytes, omitted_count + text.len())?;
            row.cells.extend(std::iter::repeat_n("", omitted_count).chain([text.as_str()]));
            row.metadata.resize(column, CellMetadata::default());
            let format = self.formats.get(style_index).cloned().flatten();
            row.metadata.push(CellMetadata { kind, format });
            row.is_hidden = flags.is_row_hidden;
            self.next_cell = self.cells.next_cell_with_style_id()?;
        }
        Ok(Some(row))
    }
}

fn convert_cell(value: &DataRef, has_formula: bool) -> (CellKind, String) {
    match value {
        DataRef::Empty | DataRef::Float(0.0) if has_formula => {
            (CellKind::Uncalculated, String::new())
        }
        DataRef::DateTime(value) if has_formula && value.as_f64() == 0.0 => {
            (CellKind::Uncalculated, String::new())
        }
        DataRef::String(text) if has_formula && text == "0" => {
            (CellKind::Uncalculated, String::new())
        }
        DataRef::Empty => (CellKind::Text, String::new()),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            (CellKind::Text, text.clone())
        }
        DataRef::SharedString(text) => (CellKind::Text, (*text).into()),
        DataRef::Bool(value) => (CellKind::Text, value.to_string().to_uppercase()),
        DataRef::Int(number) => (CellKind::Number(*number as f64), number.to_string()),
        DataRef::Float(number) => (CellKind::Number(*number), number.to_string()),
        DataRef::Error(error) => (CellKind::Error, error.to_string()),
        DataRef::DateTime(value) => {
            let (year, month, day, hour, minute, second, _) = value.to_ymd_hms_milli();
            let text = format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}");
            (CellKind::Date(value.as_f64()), text.trim_end_matches("T00:00:00").into())
        }
    }
}

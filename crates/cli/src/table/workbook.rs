//! The rows of an `.xlsx` workbook. Formulas are never evaluated: a cell has its stored result.

use std::io::{self, Cursor, Read};

use calamine::{
    DataRef, Reader, SheetType, SheetVisible, Xlsx, XlsxCellFormulaMetadataRecord, XlsxCellReader,
    XlsxError,
};
use quorumpay_service::read_to_limit;
use zip::ZipArchive;

use super::{
    error::TableError,
    header::Header,
    row::{CellKind, Row},
};

/// Bounds the file, its decompressed parts, and a sheet's text. A row takes about 250 bytes of XML.
const MAX_WORKBOOK_BYTES: usize = 256 << 20;
/// `calamine` expands each 5-byte style element to hundreds of bytes. This fits 20,000 real styles.
const MAX_STYLES_BYTES: usize = 4 << 20;
/// The limit of the file format.
const MAX_COLUMNS: usize = 16_384;
/// The header is within this many rows, as in a CSV file with title rows of 64 bytes.
const MAX_HEADER_ROW: u64 = 1024;

type Archive = Cursor<Vec<u8>>;

/// Passes the header and each row below it to `consume`. The sheet is `sheet_name`, or else the only
/// visible one that has a header.
pub fn read_rows(
    file: impl Read,
    sheet_name: Option<&str>,
    mut consume: impl FnMut(&Header, &Row) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let mut bytes = Vec::new();
    read_to_limit(file, MAX_WORKBOOK_BYTES, &mut bytes)?;
    check_decompressed_size(&bytes)?;
    let mut workbook = Xlsx::new(Cursor::new(bytes))?;
    let (name, header) = select_sheet(&mut workbook, sheet_name)?;
    let mut rows = RowReader::new(&mut workbook, &name)?;
    while let Some(row) = rows.read_row()? {
        if row.number > header.row_number {
            consume(&header, row)?;
        }
    }
    Ok(())
}

/// Decompresses every part and discards it, because the sizes that an archive declares can be false.
fn check_decompressed_size(bytes: &[u8]) -> Result<(), TableError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes)).map_err(XlsxError::from)?;
    let mut remaining_bytes = MAX_WORKBOOK_BYTES;
    for index in 0..archive.len() {
        let part = archive.by_index(index).map_err(XlsxError::from)?;
        let is_styles = part.name_raw().to_ascii_lowercase().ends_with(b"styles.xml");
        let length =
            io::copy(&mut part.take(remaining_bytes as u64 + 1), &mut io::sink())? as usize;
        if is_styles && length > MAX_STYLES_BYTES {
            return Err(TableError::WorkbookTooLarge("styles", MAX_STYLES_BYTES));
        }
        deduct_bytes(&mut remaining_bytes, length)?;
    }
    Ok(())
}

fn deduct_bytes(remaining_bytes: &mut usize, length: usize) -> Result<(), TableError> {
    let error = TableError::WorkbookTooLarge("contents", MAX_WORKBOOK_BYTES);
    *remaining_bytes = remaining_bytes.checked_sub(length).ok_or(error)?;
    Ok(())
}

fn select_sheet(
    workbook: &mut Xlsx<Archive>,
    sheet_name: Option<&str>,
) -> Result<(String, Header), TableError> {
    let sheets = workbook.sheets_metadata().iter().filter(|sheet| match sheet_name {
        Some(name) => sheet.name.to_lowercase() == name.to_lowercase(),
        None => sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible,
    });
    let names: Vec<_> = sheets.map(|sheet| sheet.name.clone()).collect();
    if let Some(name) = sheet_name.filter(|_| names.is_empty()) {
        return Err(TableError::UnknownSheet { name: name.into(), names: workbook.sheet_names() });
    }
    let mut selected: Option<(String, Header)> = None;
    for name in names {
        let Some(header) = find_header(RowReader::new(workbook, &name)?)? else { continue };
        if let Some((first, _)) = selected {
            return Err(TableError::AmbiguousSheet(first, name));
        }
        selected = Some((name, header));
    }
    selected.ok_or(TableError::NoSheetHeader(MAX_HEADER_ROW))
}

fn find_header(mut rows: RowReader) -> Result<Option<Header>, TableError> {
    while let Some(row) = rows.read_row()?.filter(|row| row.number <= MAX_HEADER_ROW) {
        if let Some(header) = Header::parse_row(row)? {
            return Ok(Some(header));
        }
    }
    Ok(None)
}

/// Groups a stream of cells into rows. A `calamine::Range` would allocate the whole rectangle
/// between the first cell and the last.
struct RowReader<'a> {
    cells: XlsxCellReader<'a, Archive>,
    next_cell: Option<XlsxCellFormulaMetadataRecord<'a>>,
    row: Row,
    /// Bounds the expansion of shared strings and omitted cells.
    remaining_bytes: usize,
}

impl<'a> RowReader<'a> {
    fn new(workbook: &'a mut Xlsx<Archive>, sheet_name: &str) -> Result<Self, TableError> {
        let mut cells = workbook.worksheet_cells_reader(sheet_name)?;
        let next_cell = cells.next_cell_with_formula_metadata()?;
        Ok(Self { cells, next_cell, row: Row::default(), remaining_bytes: MAX_WORKBOOK_BYTES })
    }

    fn read_row(&mut self) -> Result<Option<&Row>, TableError> {
        let Some((row_index, _)) = self.next_cell.as_ref().map(|cell| cell.pos) else {
            return Ok(None);
        };
        let row = &mut self.row;
        let previous_number = std::mem::replace(&mut row.number, u64::from(row_index) + 1);
        row.cells.clear();
        row.kinds.clear();
        while let Some(cell) = self.next_cell.take_if(|cell| cell.pos.0 == row_index) {
            let column = cell.pos.1 as usize;
            if row.number <= previous_number || !(row.cells.len()..MAX_COLUMNS).contains(&column) {
                return Err(XlsxError::Unexpected("a cell is out of order or out of range").into());
            }
            let (kind, text) = convert_cell(cell.value, cell.formula.is_some());
            let omitted_count = column - row.cells.len();
            deduct_bytes(&mut self.remaining_bytes, omitted_count + text.len())?;
            row.cells.extend(std::iter::repeat_n("", omitted_count).chain([text.as_str()]));
            row.kinds.resize(column, CellKind::Text);
            row.kinds.push(kind);
            self.next_cell = self.cells.next_cell_with_formula_metadata()?;
        }
        Ok(Some(row))
    }
}

fn convert_cell(value: DataRef, has_formula: bool) -> (CellKind, String) {
    match value {
        DataRef::Empty if has_formula => (CellKind::Uncalculated, String::new()),
        DataRef::Empty => (CellKind::Text, String::new()),
        DataRef::String(text) => (CellKind::Text, text),
        DataRef::SharedString(text) => (CellKind::Text, text.into()),
        DataRef::Bool(value) => (CellKind::Text, value.to_string().to_uppercase()),
        DataRef::Int(number) => (CellKind::Number, number.to_string()),
        DataRef::Float(number) => (CellKind::Number, number.to_string()),
        DataRef::Error(error) => (CellKind::Error, error.to_string()),
        DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => (CellKind::Date, text),
        DataRef::DateTime(value) => {
            let (year, month, day, hour, minute, second, _) = value.to_ymd_hms_milli();
            let text = format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}");
            (CellKind::Date, text.trim_end_matches("T00:00:00").into())
        }
    }
}

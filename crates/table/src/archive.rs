//! What `calamine` does not provide for an `.xlsx` file: size limits, the active sheet, conditional
//! number formats, and which rows and columns are hidden.

use std::{
    collections::BTreeSet,
    io::{self, BufReader, Cursor, Read},
    mem::take,
    ops::RangeInclusive,
};

use calamine::XlsxError;
use quick_xml::{
    XmlVersion,
    events::{BytesStart, Event},
};
use zip::ZipArchive;

use crate::error::TableError;

/// Bounds the file, its decompressed parts, and a sheet's text. A row takes about 250 bytes of XML.
pub const MAX_WORKBOOK_BYTES: usize = 256 << 20;
/// `calamine` expands each 5-byte style element to hundreds of bytes. This fits 20,000 real styles.
const MAX_STYLES_BYTES: usize = 4 << 20;
/// Four distinct texts in each row of a full sheet. Each takes 24 bytes besides its text.
const MAX_SHARED_STRINGS: usize = 4 << 20;
/// Each amount is displayed under each of them. Excel allows about 200 number formats in all.
const MAX_CONDITIONAL_CODES: usize = 256;

pub struct Archive<'a>(ZipArchive<Cursor<&'a [u8]>>);

#[derive(Default)]
pub struct SheetLayout {
    /// One for each cell, in the order of the file.
    pub cells: Vec<CellFlags>,
    /// Column numbers, starting at 1.
    pub hidden_columns: Vec<RangeInclusive<usize>>,
    /// The distinct number formats that conditional formats can have.
    pub conditional_codes: Vec<String>,
    /// Ranges such as `A1:B9 D2`, with the indexes in `conditional_codes` that their rules have.
    pub conditional_ranges: Vec<(String, BTreeSet<usize>)>,
}

#[derive(Clone, Copy, Default)]
pub struct CellFlags {
    pub has_formula: bool,
    pub is_row_hidden: bool,
}

impl<'a> Archive<'a> {
    /// Decompresses every part and discards it, because the sizes that an archive declares can be
    /// false.
    pub fn open(bytes: &'a [u8]) -> Result<Self, TableError> {
        let mut zip = ZipArchive::new(Cursor::new(bytes)).map_err(XlsxError::from)?;
        let mut remaining_bytes = MAX_WORKBOOK_BYTES;
        for index in 0..zip.len() {
            let part = zip.by_index(index).map_err(XlsxError::from)?;
            let name = part.name_raw().to_ascii_lowercase();
            let length =
                io::copy(&mut part.take(remaining_bytes as u64 + 1), &mut io::sink())? as usize;
            deduct_bytes(&mut remaining_bytes, length)?;
            if name.ends_with(b"styles.xml") && length > MAX_STYLES_BYTES {
                return Err(TableError::WorkbookTooLarge("styles", MAX_STYLES_BYTES));
            }
            if name.ends_with(b"sharedstrings.xml") {
                let (part, mut string_count) = (zip.by_index(index).map_err(XlsxError::from)?, 0);
                visit_elements(part, |name, _| string_count += usize::from(name == "si"))?;
                if string_count > MAX_SHARED_STRINGS {
                    return Err(TableError::TooManyStrings(MAX_SHARED_STRINGS));
                }
            }
        }
        Ok(Self(zip))
    }

    /// Returns the index of the sheet that a spreadsheet shows when it opens the file.
    pub fn read_active_index(&mut self) -> Result<usize, XlsxError> {
        let path = self.find_workbook_path()?;
        let index =
            self.find_value(&path, "workbookView", |view| parse_attribute(view, "activeTab"));
        Ok(index?.unwrap_or(0))
    }

    /// Visits the part `name` beside the workbook, where `calamine` looks for it, if it exists.
    fn visit_optional_part(
        &mut self,
        name: &str,
        visit: impl FnMut(&Event),
    ) -> Result<(), XlsxError> {
        let path = self.find_workbook_path()?;
        let directory = &path[..path.rfind('/').map_or(0, |end| end + 1)];
        self.open_part(&format!("{directory}{name}"))
            .map_or(Ok(()), |part| visit_events(part, visit))
    }

    pub fn read_layout(&mut self, sheet_name: &str) -> Result<SheetLayout, TableError> {
        // Spreadsheets hide a row or a column whose size is set to 0.
        let is_hidden = |element: &BytesStart, size_name| {
            matches!(get_attribute(element, "hidden").as_deref(), Some("1" | "true"))
                || parse_attribute(element, size_name) == Some(0.0)
        };
        let (mut layout, mut is_row_hidden) = (SheetLayout::default(), false);
        let (mut follows_cell_start, mut follows_range_start) = (false, false);
        let code_indexes = self.read_differential_formats(&mut layout.conditional_codes)?;
        let path = self.find_sheet_path(sheet_name)?;
        visit_events(self.open_part(&path)?, |event| {
            // A rule that refers to another sheet has its ranges and its format in elements.
            if take(&mut follows_range_start)
                && let (Event::Text(text), Some((ranges, _))) =
                    (event, layout.conditional_ranges.last_mut())
            {
                *ranges = text.trim().into();
            }
            let (Event::Start(element) | Event::Empty(element)) = event else { return };
            let name = element.local_name().into_inner();
            match (name, layout.cells.last_mut()) {
                ("col", _) if is_hidden(element, "width") => {
                    let bounds =
                        parse_attribute(element, "min").zip(parse_attribute(element, "max"));
                    layout.hidden_columns.extend(bounds.map(|(first, last)| first..=last));
                }
                ("row", _) => is_row_hidden = is_hidden(element, "ht"),
                ("c", _) => layout.cells.push(CellFlags { has_formula: false, is_row_hidden }),
                // Validation rules after the last cell have `f` elements too.
                ("f", Some(cell)) if follows_cell_start => cell.has_formula = true,
                ("conditionalFormatting", _) => {
                    layout.conditional_ranges.pop_if(|(_, indexes)| indexes.is_empty());
                    let ranges = get_attribute(element, "sqref").unwrap_or_default();
                    layout.conditional_ranges.push((ranges, BTreeSet::new()));
                }
                ("cfRule", _) => {
                    if let Some((_, indexes)) = layout.conditional_ranges.last_mut()
                        && let Some(index) = parse_attribute::<usize>(element, "dxfId")
                    {
                        indexes.extend(code_indexes.get(index).copied().flatten());
                    }
                }
                // Validation rules have this element too.
                ("sqref", _) => {
                    follows_range_start = layout
                        .conditional_ranges
                        .last()
                        .is_some_and(|(ranges, _)| ranges.is_empty());
                }
                ("numFmt", _) if layout.conditional_codes.len() <= MAX_CONDITIONAL_CODES => {
                    if let Some((_, indexes)) = layout.conditional_ranges.last_mut()
                        && let Some(code) = get_attribute(element, "formatCode")
                    {
                        let codes = &mut layout.conditional_codes;
                        let index = codes.iter().position(|other| *other == code);
                        indexes.insert(index.unwrap_or(codes.len()));
                        codes.extend(index.is_none().then_some(code));
                    }
                }
                _ => {}
            }
            follows_cell_start = name == "c";
        })?;
        if layout.conditional_codes.len() > MAX_CONDITIONAL_CODES {
            return Err(XlsxError::Unexpected("too many conditional number formats").into());
        }
        Ok(layout)
    }

    /// Returns, for each differential format that has a number format, the index of that in `codes`.
    fn read_differential_formats(
        &mut self,
        codes: &mut Vec<String>,
    ) -> Result<Vec<Option<usize>>, TableError> {
        let mut formats = Vec::new();
        self.visit_optional_part("styles.xml", |event| {
            let (Event::Start(element) | Event::Empty(element)) = event else { return };
            match (element.local_name().into_inner(), formats.last_mut()) {
                ("dxf", _) => formats.push(None),
                ("numFmt", Some(code)) => *code = get_attribute(element, "formatCode"),
                _ => {}
            }
        })?;
        codes.extend(BTreeSet::from_iter(formats.iter().flatten()).into_iter().cloned());
        Ok(formats.iter().map(|code| codes.binary_search(code.as_ref()?).ok()).collect())
    }

    fn find_workbook_path(&mut self) -> Result<String, XlsxError> {
        self.resolve_relationship("", "Type", |kind| kind.ends_with("/officeDocument"))
    }

    fn find_sheet_path(&mut self, sheet_name: &str) -> Result<String, XlsxError> {
        let workbook_path = self.find_workbook_path()?;
        let sheet_id = self.find_value(&workbook_path, "sheet", |sheet| {
            get_attribute(sheet, "name").filter(|name| name == sheet_name)?;
            get_attribute(sheet, "id")
        })?;
        self.resolve_relationship(&workbook_path, "Id", |id| Some(id) == sheet_id.as_deref())
    }

    /// Returns the target's path of that relationship of `source_path` whose `attribute` matches.
    fn resolve_relationship(
        &mut self,
        source_path: &str,
        attribute: &str,
        is_match: impl Fn(&str) -> bool,
    ) -> Result<String, XlsxError> {
        let (directory, name) =
            source_path.split_at(source_path.rfind('/').map_or(0, |end| end + 1));
        let path = format!("{directory}_rels/{name}.rels");
        let target = self.find_value(&path, "Relationship", |relationship| {
            get_attribute(relationship, attribute).filter(|value| is_match(value))?;
            get_attribute(relationship, "Target")
        })?;
        let target = target.ok_or(XlsxError::RelationshipNotFound)?;
        Ok(target.strip_prefix('/').map_or_else(|| format!("{directory}{target}"), String::from))
    }

    /// Returns the first value that `select` extracts from an `element_name` of the part `path`.
    fn find_value<T>(
        &mut self,
        path: &str,
        element_name: &str,
        select: impl Fn(&BytesStart) -> Option<T>,
    ) -> Result<Option<T>, XlsxError> {
        let mut value = None;
        visit_elements(self.open_part(path)?, |name, element| {
            if name == element_name && value.is_none() {
                value = select(element);
            }
        })?;
        Ok(value)
    }

    /// Like `calamine`, it ignores letter case and accepts backslashes.
    fn open_part<'b>(&'b mut self, path: &str) -> Result<impl Read + use<'a, 'b>, XlsxError> {
        for index in 0..self.0.len() {
            let name =
                String::from_utf8_lossy(self.0.by_index(index)?.name_raw()).replace('\\', "/");
            if name.eq_ignore_ascii_case(path) {
                return Ok(self.0.by_index(index)?);
            }
        }
        Err(XlsxError::FileNotFound(path.into()))
    }
}

pub fn deduct_bytes(remaining_bytes: &mut usize, length: usize) -> Result<(), TableError> {
    let error = TableError::WorkbookTooLarge("contents", MAX_WORKBOOK_BYTES);
    *remaining_bytes = remaining_bytes.checked_sub(length).ok_or(error)?;
    Ok(())
}

/// Passes each XML element of `part` to `visit`, with its name without a namespace.
fn visit_elements(
    part: impl Read,
    mut visit: impl FnMut(&str, &BytesStart),
) -> Result<(), XlsxError> {
    visit_events(part, |event| {
        if let Event::Start(element) | Event::Empty(element) = event {
            visit(element.local_name().as_ref(), element);
        }
    })
}

fn visit_events(part: impl Read, mut visit: impl FnMut(&Event)) -> Result<(), XlsxError> {
    let (mut reader, mut buffer) =
        (quick_xml::Reader::from_reader(BufReader::new(part)), Vec::new());
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit(&event),
        }
        buffer.clear();
    }
}

fn get_attribute(element: &BytesStart, name: &str) -> Option<String> {
    let mut attributes = element.attributes();
    let mut attributes = attributes.with_checks(false).flatten();
    let attribute = attributes.find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(attribute.normalized_value(XmlVersion::default()).ok()?.into())
}

fn parse_attribute<T: std::str::FromStr>(element: &BytesStart, name: &str) -> Option<T> {
    get_attribute(element, name)?.parse().ok()
}

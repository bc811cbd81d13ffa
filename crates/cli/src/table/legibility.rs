//! Finds the amounts that a sheet cannot display, because of their color, a shape or their column's width.
//! An amount counts as legible wherever that depends on a condition, a dark table style or transparency.

use std::{collections::HashMap, mem::take, ops::RangeInclusive};

use calamine::Dimensions;
use quick_xml::events::{BytesStart, Event};

use super::{
    archive::{Archive, get_attribute, is_attribute_set, parse_attribute},
    cell_size::MaxCellSize,
    conditional::{merge_ranges, select_rows},
    display::display_number,
    picture::is_opaque_image,
    row::{CellKind, MAX_CELL_BYTES, Row},
    shapes::{ColumnShapes, DrawingContext},
    styles::{Color, Styles, WHITE},
};

/// In digits. A comma or a point takes about half a digit in proportional fonts.
const MIN_SEPARATOR_WIDTH: f64 = 0.4;
/// In digits. Every program's own default width is greater, and it may widen such a column.
const MAX_NARROW_WIDTH: f64 = 8.0;
/// Bounds the memory for texts whose runs have colors of their own.
const MAX_COLORED_TEXTS: usize = 1 << 16;
/// The style of a further table counts as dark.
const MAX_READ_TABLES: usize = 4;

/// What affects the legibility of one column.
pub struct ColumnLegibility {
    column: usize,
    styles: Styles,
    /// In digits of the default font. A spreadsheet may widen a column that has none.
    width: Option<f64>,
    /// Whether a table style or a picture can be behind a cell without a fill.
    has_background: bool,
    /// The ids of the sheet's relationships.
    table_ids: Vec<String>,
    drawing_id: Option<String>,
    shapes: ColumnShapes,
    max_cell_size: MaxCellSize,
    /// The hull of the rows with conditional formats.
    conditional_rows: Option<RangeInclusive<u64>>,
    /// The hull of the rows in which the cell is merged with the next column.
    merged_rows: Option<RangeInclusive<u64>>,
    /// By rich text.
    run_colors: HashMap<Vec<u8>, DigitColors>,
    rich_text: RichText,
}

/// The colors of the runs of a rich text that have digits.
#[derive(Default)]
struct DigitColors {
    /// An unknown color is `None`.
    explicit: Vec<Option<Color>>,
    /// Whether digits precede the first run with properties, and so have the cell's font.
    has_cell_color: bool,
}

/// The rich text that is being read.
#[derive(Default)]
struct RichText {
    text: Vec<u8>,
    digit_colors: DigitColors,
    has_run_properties: bool,
    run_color: Option<Option<Color>>,
}

impl ColumnLegibility {
    pub fn new(column: usize, styles: Styles, merged_ranges: &[Dimensions]) -> Self {
        let merged_rows = (merged_ranges.iter())
            .filter(|range| range.start.1 as usize == column && range.end.1 > range.start.1)
            .map(|range| u64::from(range.start.0) + 1..=u64::from(range.end.0) + 1)
            .reduce(merge_ranges);
        Self {
            column,
            styles,
            width: None,
            has_background: false,
            table_ids: Vec::new(),
            drawing_id: None,
            shapes: ColumnShapes::default(),
            max_cell_size: MaxCellSize::default(),
            conditional_rows: None,
            merged_rows,
            run_colors: HashMap::new(),
            rich_text: RichText::default(),
        }
    }

    /// Takes each event of the shared strings and of the sheet.
    pub fn handle_event(&mut self, event: &Event) {
        self.max_cell_size.handle_event(event, self.column);
        match event {
            Event::Start(element) | Event::Empty(element) => self.handle_element(element),
            Event::Text(text) if self.rich_text.text.len() + text.len() <= MAX_CELL_BYTES => {
                self.rich_text.text.extend(text.bytes());
                if text.contains(|c: char| c.is_ascii_digit()) {
                    let RichText { digit_colors, run_color, has_run_properties, .. } =
                        &mut self.rich_text;
                    digit_colors.explicit.extend(*run_color);
                    digit_colors.has_cell_color |= !*has_run_properties;
                }
            }
            Event::End(element) if matches!(element.local_name().into_inner(), "si" | "is") => {
                let RichText { text, digit_colors, .. } = take(&mut self.rich_text);
                if !digit_colors.explicit.is_empty() && self.run_colors.len() < MAX_COLORED_TEXTS {
                    self.run_colors.insert(text, digit_colors);
                }
            }
            _ => {}
        }
    }

    fn handle_element(&mut self, element: &BytesStart) {
        match element.local_name().into_inner() {
            "si" | "is" => self.rich_text = RichText::default(),
            "r" => self.rich_text.run_color = None,
            "rPr" => self.rich_text.has_run_properties = true,
            "sheetFormatPr" => {
                let width = parse_attribute(element, "defaultColWidth");
                self.width =
                    self.width.or(width.filter(|width| (1.0..MAX_NARROW_WIDTH).contains(width)));
            }
            "color" => self.rich_text.run_color = Some(self.styles.parse_color(element)),
            "col" => {
                let bounds = parse_attribute(element, "min").zip(parse_attribute(element, "max"));
                if bounds.is_some_and(|(first, last)| (first..=last).contains(&(self.column + 1))) {
                    self.width = parse_attribute(element, "width");
                }
            }
            "drawing" => self.drawing_id = get_attribute(element, "id"),
            "tablePart" if self.table_ids.len() < MAX_READ_TABLES => {
                self.table_ids.push(get_attribute(element, "id").unwrap_or_default());
            }
            "tablePart" | "picture" => self.has_background = true,
            "conditionalFormatting" => {
                // Without the attribute, the empty range selects every row.
                let ranges = get_attribute(element, "sqref").unwrap_or_default();
                let ranges = ranges.split(' ').filter_map(|range| select_rows(range, self.column));
                self.conditional_rows =
                    ranges.chain(self.conditional_rows.take()).reduce(merge_ranges);
            }
            _ => {}
        }
    }

    /// Reads the sheet's tables and drawing, after its last event. An unreadable part hides no amount.
    pub fn read_related_parts(&mut self, archive: &mut Archive, sheet_name: &str) {
        for id in &self.table_ids {
            let mut has_total_row = false;
            let result = archive.visit_related_part(sheet_name, id, |event| {
                let (Event::Start(element) | Event::Empty(element)) = event else { return };
                has_total_row |= is_attribute_set(element, "totalsRowCount");
                if element.local_name().into_inner() == "tableStyleInfo"
                    && let Some(name) = get_attribute(element, "name")
                {
                    let has_emphasized_column = is_attribute_set(element, "showFirstColumn")
                        || is_attribute_set(element, "showLastColumn");
                    self.has_background |=
                        !is_light_table_style(&name, has_emphasized_column, has_total_row);
                }
            });
            self.has_background |= result.is_err();
        }
        if let Some(id) = &self.drawing_id {
            let visit = |event: &Event| self.max_cell_size.handle_event(event, self.column);
            let _ = archive.visit_optional_part("styles.xml", visit);
            let context = DrawingContext {
                column: self.column as u64,
                max_cell_extent: self.max_cell_size.compute_extent(),
                has_opaque_style_fills: self.styles.has_opaque_style_fills,
            };
            let visit = |event: &Event| self.shapes.handle_event(event, &context);
            let _ = archive.visit_related_part(sheet_name, id, visit);
            self.shapes.add_opaque_pictures(|image_id| {
                archive.open_related_part(sheet_name, &[id, image_id]).is_ok_and(is_opaque_image)
            });
        }
    }

    pub fn mark_cell(&self, row: &mut Row) {
        if let Some(kind) = self.find_illegible_kind(row) {
            row.metadata[self.column].kind = kind;
        }
    }

    fn find_illegible_kind(&self, row: &Row) -> Option<CellKind> {
        let text = row.cells.get(self.column).filter(|text| !text.is_empty())?;
        let cell = &row.metadata[self.column];
        if self.shapes.covers_row(row.number) {
            return Some(CellKind::UnderShape);
        }
        let style = self.styles.get_cell_style(cell.style_index)?;
        let has_row = |rows: &Option<RangeInclusive<u64>>| {
            rows.as_ref().is_some_and(|rows| rows.contains(&row.number))
        };

        if let Some(width) = self.width {
            let has_neighbor = (style.overflow_offsets.iter())
                .filter_map(|&offset| row.cells.get(self.column.checked_add_signed(offset)?))
                .any(|text| !text.is_empty());
            let displayed = match (cell.kind, cell.format.as_deref()) {
                // `General` drops decimal places to fit, which is harmless down to cents.
                (CellKind::Number(value), None) => {
                    format!("{value:.2}").trim_end_matches('0').trim_end_matches('.').into()
                }
                (CellKind::Number(value), format) => display_number(value, format).ok()?,
                // A text extends over an empty neighbor.
                (CellKind::Text, _) if has_neighbor => {
                    let text = String::from_utf8_lossy(text);
                    // Zeros that end a fraction may be clipped. Three digits can be a group instead.
                    let has_fraction =
                        text.rsplit_once([',', '.']).is_some_and(|(_, digits)| digits.len() != 3);
                    if has_fraction { text.trim_end_matches('0') } else { &text }.to_owned()
                }
                _ => String::new(),
            };
            let widths = displayed.chars().map(|character| match character {
                '0'..='9' => 1.0,
                ',' | '.' => MIN_SEPARATOR_WIDTH,
                _ => 0.0,
            });
            if widths.sum::<f64>() * style.min_digit_width > width && !has_row(&self.merged_rows) {
                return Some(CellKind::TooWide);
            }
        }

        let background = style.fill.unwrap_or((!self.has_background).then_some(WHITE))?;
        let format_color = cell.format.as_ref().and_then(|format| format.get_color());
        let matches_background = |color: &Color| {
            color.is_invisible_on(background)
                && (!color.is_system_text || self.table_ids.is_empty())
        };
        let is_cell_invisible =
            format_color.unwrap_or(style.font_color).as_ref().is_some_and(matches_background);
        let is_invisible = match self.run_colors.get(text).filter(|_| cell.kind == CellKind::Text) {
            Some(colors) => {
                colors.explicit.iter().flatten().any(matches_background)
                    || (colors.has_cell_color && is_cell_invisible)
            }
            None => is_cell_invisible,
        };
        (is_invisible && !has_row(&self.conditional_rows)).then_some(CellKind::Invisible)
    }
}

/// Returns whether the rows of the built-in style `name` are unfilled or pale, below its header.
/// The bands of Medium 8 and 22 are not: white is legible on their gray.
fn is_light_table_style(name: &str, has_emphasized_column: bool, has_total_row: bool) -> bool {
    let medium_number = name.strip_prefix("TableStyleMedium").and_then(|text| text.parse().ok());
    name.starts_with("TableStyleLight")
        || matches!(medium_number, Some(1..=7_u8 | 23..=28))
        || (matches!(medium_number, Some(9..=14)) && !has_emphasized_column && !has_total_row)
        || (matches!(medium_number, Some(15..=21)) && !has_emphasized_column)
}

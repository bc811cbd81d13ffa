//! Bounds the size of a sheet's cells, which depends on the program and its fonts.

use quick_xml::events::{BytesStart, Event};

use super::archive::{get_attribute, is_attribute_set, parse_attribute};

/// Drawings measure in English Metric Units.
const EMUS_PER_POINT: f64 = 12_700.0;
/// In font sizes. A digit of Verdana Bold has 0.71.
const MAX_DIGIT_WIDTH: f64 = 0.75;
/// In font sizes. A row of Calibri has 1.36.
const MAX_LINE_HEIGHT: f64 = 2.0;

pub struct MaxCellSize {
    /// In digits.
    column_width: f64,
    /// In points, like `font_size`. It is infinite if a text can have several lines.
    row_height: f64,
    font_size: f64,
}

impl Default for MaxCellSize {
    /// Bounds the values that programs assume if the file has none.
    fn default() -> Self {
        Self { column_width: 13.0, row_height: 0.0, font_size: 11.0 }
    }
}

impl MaxCellSize {
    /// Returns the width and the height in English Metric Units.
    pub fn compute_extent(&self) -> [f64; 2] {
        let width = self.column_width * self.font_size * MAX_DIGIT_WIDTH;
        let height = self.row_height.max(self.font_size * MAX_LINE_HEIGHT);
        [width, height].map(|points| points * EMUS_PER_POINT)
    }

    /// Takes each event of the styles, the shared strings and the sheet. It ignores the columns after
    /// `column`, which starts at 0.
    pub fn handle_event(&mut self, event: &Event, column: usize) {
        match event {
            Event::Start(element) | Event::Empty(element) => self.handle_element(element, column),
            Event::Text(text) if text.contains('\n') && !text.trim().is_empty() => {
                self.row_height = f64::INFINITY;
            }
            Event::GeneralRef(entity) if matches!(entity.resolve_char_ref(), Ok(Some('\n'))) => {
                self.row_height = f64::INFINITY;
            }
            _ => {}
        }
    }

    fn handle_element(&mut self, element: &BytesStart, column: usize) {
        let raise_bound = |bound: &mut f64, name| {
            *bound = bound.max(parse_attribute(element, name).unwrap_or(0.0));
        };
        let is_justified = |name| {
            matches!(get_attribute(element, name).as_deref(), Some("justify" | "distributed"))
        };
        match element.local_name().into_inner() {
            "sz" => raise_bound(&mut self.font_size, "val"),
            "row" => raise_bound(&mut self.row_height, "ht"),
            "col" if parse_attribute(element, "min") <= Some(column + 1) => {
                raise_bound(&mut self.column_width, "width");
            }
            "sheetFormatPr" => {
                raise_bound(&mut self.column_width, "baseColWidth");
                raise_bound(&mut self.column_width, "defaultColWidth");
                raise_bound(&mut self.row_height, "defaultRowHeight");
            }
            "alignment"
                if is_attribute_set(element, "wrapText")
                    || is_attribute_set(element, "textRotation")
                    || is_justified("horizontal")
                    || is_justified("vertical") =>
            {
                self.row_height = f64::INFINITY;
            }
            _ => {}
        }
    }
}

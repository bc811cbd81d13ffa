//! Finds the cells that an opaque rectangle, picture or text box of a sheet's drawing covers completely.

use std::ops::Range;

use quick_xml::events::{BytesStart, Event};

use super::archive::{get_attribute, is_attribute_set, parse_attribute};

/// Bounds the time for each row.
const MAX_COVERED_RANGES: usize = 256;
/// Bounds the time for reading image files.
const MAX_PICTURES: usize = 8;
/// In thousandths of a percent.
const OPAQUE_ALPHA: &str = "100000";

#[derive(Default)]
pub struct ColumnShapes {
    /// Row indexes, starting at 0.
    covered_rows: Vec<Range<u64>>,
    /// The relationship id of each picture's image file, and the rows that it covers if that is opaque.
    pictures: Vec<(String, Range<u64>)>,
    anchor: Anchor,
}

/// What a drawing depends on in the other parts of its workbook.
pub struct DrawingContext {
    /// The index of the amount's column, starting at 0.
    pub column: u64,
    /// Upper bounds of a cell's width and height, in English Metric Units.
    pub max_cell_extent: [f64; 2],
    pub has_opaque_style_fills: bool,
}

/// The anchor that is being read.
#[derive(Default)]
struct Anchor {
    /// The column, its offset, the row and its offset, of the first corner and then of the second.
    coordinates: [Option<u32>; 8],
    coordinate_count: usize,
    previous_element: String,
    is_filled: bool,
    /// Whether the shape has no fill of its own, and inherits an opaque one from the theme.
    has_style_fill: bool,
    may_be_transparent: bool,
    is_picture: bool,
    /// The image file of a picture, unless a margin or an effect can uncover a part of its frame.
    image_id: Option<String>,
    is_stretched: bool,
}

impl ColumnShapes {
    pub fn covers_row(&self, row_number: u64) -> bool {
        self.covered_rows.iter().any(|rows| rows.start < row_number && row_number <= rows.end)
    }

    /// Takes each event of the drawing.
    pub fn handle_event(&mut self, event: &Event, context: &DrawingContext) {
        let anchor = &mut self.anchor;
        match event {
            Event::Start(element) | Event::Empty(element) => {
                anchor.handle_element(element, context)
            }
            Event::Text(text) => {
                let index = anchor.coordinate_count.wrapping_sub(1);
                if let Some(coordinate @ None) = anchor.coordinates.get_mut(index) {
                    *coordinate = text.trim().parse().ok();
                }
            }
            Event::End(element)
                if matches!(
                    element.local_name().into_inner(),
                    "oneCellAnchor" | "twoCellAnchor"
                ) && self.covered_rows.len() < MAX_COVERED_RANGES =>
            {
                let rows = anchor.select_covered_rows(context.column);
                if anchor.is_filled {
                    self.covered_rows.extend(rows);
                } else if anchor.is_stretched && self.pictures.len() < MAX_PICTURES {
                    self.pictures.extend(anchor.image_id.take().zip(rows));
                }
            }
            _ => {}
        }
    }

    /// Covers the rows of the pictures whose relationship id `is_opaque` accepts, after the last event.
    pub fn add_opaque_pictures(&mut self, mut is_opaque: impl FnMut(&str) -> bool) {
        let opaque = self.pictures.drain(..).filter(|(id, _)| is_opaque(id));
        self.covered_rows.extend(opaque.map(|(_, rows)| rows));
    }
}

impl Anchor {
    fn handle_element(&mut self, element: &BytesStart, context: &DrawingContext) {
        let name = element.local_name().into_inner();
        let is_set = |name| is_attribute_set(element, name);
        let follows_geometry = matches!(&*self.previous_element, "prstGeom" | "avLst");
        match name {
            "oneCellAnchor" | "twoCellAnchor" => *self = Self::default(),
            "col" | "colOff" | "row" | "rowOff" => self.coordinate_count += 1,
            // A `oneCellAnchor` has an extent instead of a second corner.
            "ext" if self.coordinate_count == 4 && self.previous_element == "rowOff" => {
                let [width, height] = context.max_cell_extent;
                for (index, attribute, cell_length) in [(0, "cx", width), (2, "cy", height)] {
                    let length: u32 = parse_attribute(element, attribute).unwrap_or(0);
                    let cell_count = (f64::from(length) / cell_length) as u32;
                    self.coordinates[index + 4] =
                        self.coordinates[index].map(|start| start.saturating_add(cell_count));
                }
            }
            // The outline and the text have fills too.
            "solidFill" => self.is_filled |= follows_geometry,
            "ln" | "effectLst" | "style" if follows_geometry => {
                self.has_style_fill = context.has_opaque_style_fills;
            }
            "fillRef" => {
                self.has_style_fill &= matches!(parse_attribute(element, "idx"), Some(1..=3_u8))
            }
            "schemeClr" | "srgbClr" | "scrgbClr" if self.previous_element == "fillRef" => {
                self.is_filled |= self.has_style_fill;
            }
            "prstGeom" => {
                self.may_be_transparent |=
                    get_attribute(element, "prst").as_deref() != Some("rect");
            }
            "alpha" if get_attribute(element, "val").as_deref() == Some(OPAQUE_ALPHA) => {}
            "alpha" | "alphaMod" | "alphaOff" | "custGeom" | "grpSp" => {
                self.may_be_transparent = true
            }
            _ => self.may_be_transparent |= is_set("hidden") || is_set("rot"),
        }
        self.handle_picture_element(element);
        name.clone_into(&mut self.previous_element);
    }

    fn handle_picture_element(&mut self, element: &BytesStart) {
        let has_margin = |is_margin: fn(&str) -> bool| {
            let mut offsets = ["l", "t", "r", "b"].into_iter();
            offsets.any(|name| get_attribute(element, name).is_some_and(|text| is_margin(&text)))
        };
        match element.local_name().into_inner() {
            "pic" => self.is_picture = true,
            "blip" if self.is_picture => self.image_id = get_attribute(element, "embed"),
            "stretch" => self.is_stretched = true,
            "srcRect" if has_margin(|offset| offset.starts_with('-')) => self.image_id = None,
            "fillRect" if has_margin(|offset| offset != "0") => self.image_id = None,
            "clrChange" | "softEdge" | "scene3d" | "svgBlip" => self.image_id = None,
            name if name.starts_with("alpha") => self.image_id = None,
            _ => {}
        }
    }

    fn select_covered_rows(&self, column: u64) -> Option<Range<u64>> {
        let get_coordinate = |index: usize| self.coordinates[index].map(u64::from);
        let select_range = |index| {
            Some(
                get_coordinate(index)? + get_coordinate(index + 1)?.min(1)
                    ..get_coordinate(index + 4)?,
            )
        };
        let covers_column = !self.may_be_transparent && select_range(0)?.contains(&column);
        covers_column.then_some(select_range(2)?)
    }
}

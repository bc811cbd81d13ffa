//! The colors and font sizes of a workbook's cell styles.

use quick_xml::events::{BytesStart, Event};

use super::archive::{get_attribute, parse_attribute};

/// The ratio of the digit widths of Arial Narrow and Verdana is 0.72.
const MIN_TYPEFACE_RATIO: f64 = 0.7;
/// The elements of a theme's colors, in the order of their indexes.
const THEME_COLORS: [&str; 10] =
    ["lt1", "dk1", "lt2", "dk2", "accent1", "accent2", "accent3", "accent4", "accent5", "accent6"];
const WHITE_INDEXES: [usize; 2] = [1, 9];
pub const WHITE: Color = Color { rgb: 0xff_ffff, tint: 0.0 };

#[derive(Clone, Copy, PartialEq)]
pub struct Color {
    rgb: u32,
    tint: f32,
}

pub struct CellStyle {
    /// `None` if it is automatic or unknown.
    pub font_color: Option<Color>,
    /// `Some(None)` for a pattern, a gradient or an unknown color.
    pub fill: Option<Option<Color>>,
    /// In digits of the default font. It is 0 for text that is rotated, or shrinks to fit.
    pub min_digit_width: f64,
}

#[derive(Clone, Default)]
struct Font {
    name: Option<String>,
    size: Option<f64>,
    color: Option<Color>,
}

#[derive(Clone, Copy, Default)]
enum Section {
    Fonts,
    Fills,
    CellStyles,
    ThemeColor(usize),
    #[default]
    Other,
}

#[derive(Default)]
pub struct Styles {
    section: Section,
    theme_colors: [Option<u32>; THEME_COLORS.len()],
    fonts: Vec<Font>,
    fills: Vec<Option<Option<Color>>>,
    is_solid_fill: bool,
    palette_length: usize,
    cell_styles: Vec<CellStyle>,
}

impl Styles {
    pub fn get_cell_style(&self, index: usize) -> Option<&CellStyle> {
        self.cell_styles.get(index)
    }

    /// Takes each event of the theme, and then of the styles.
    pub fn handle_event(&mut self, event: &Event) {
        let parse_section = |name: &str| match name {
            "fonts" => Some(Section::Fonts),
            "fills" => Some(Section::Fills),
            "cellXfs" => Some(Section::CellStyles),
            _ => THEME_COLORS.iter().position(|color| *color == name).map(Section::ThemeColor),
        };
        match event {
            Event::Start(element) => {
                let section = parse_section(element.local_name().into_inner());
                self.section = section.unwrap_or(self.section);
                self.handle_element(element);
            }
            Event::Empty(element) => self.handle_element(element),
            Event::End(element) if parse_section(element.local_name().into_inner()).is_some() => {
                self.section = Section::Other;
            }
            _ => {}
        }
    }

    fn handle_element(&mut self, element: &BytesStart) {
        let (name, color) = (element.local_name().into_inner(), self.parse_color(element));
        match (self.section, name, self.fonts.last_mut(), self.fills.last_mut()) {
            (Section::ThemeColor(index), "srgbClr" | "sysClr", ..) => {
                // The system's text color contrasts with its background, whatever the last one was.
                let is_text_color = get_attribute(element, "val").as_deref() == Some("windowText");
                let rgb = parse_rgb(element, "lastClr").or(parse_rgb(element, "val"));
                self.theme_colors[index] = rgb.filter(|_| !is_text_color);
            }
            (_, "rgbColor", ..) => {
                // The palette follows the styles, which have assumed the default one.
                if WHITE_INDEXES.contains(&self.palette_length)
                    && parse_rgb(element, "rgb") != Some(WHITE.rgb)
                {
                    self.cell_styles.iter_mut().for_each(|style| style.fill = Some(None));
                }
                self.palette_length += 1;
            }
            (Section::Fonts, "font", ..) => self.fonts.push(Font::default()),
            (Section::Fonts, "name", Some(font), _) => font.name = get_attribute(element, "val"),
            (Section::Fonts, "sz", Some(font), _) => font.size = parse_attribute(element, "val"),
            (Section::Fonts, "color", Some(font), _) => font.color = color,
            (Section::Fills, "fill", ..) => self.fills.push(Some(None)),
            (Section::Fills, "patternFill", _, Some(fill)) => {
                let pattern = get_attribute(element, "patternType");
                self.is_solid_fill = pattern.as_deref() == Some("solid");
                *fill = pattern.filter(|pattern| pattern != "none").map(|_| None);
            }
            (Section::Fills, "fgColor", _, Some(fill)) if self.is_solid_fill => *fill = Some(color),
            (Section::CellStyles, "xf", ..) => {
                self.cell_styles.push(self.parse_cell_style(element))
            }
            (Section::CellStyles, "alignment", ..) => {
                let is_set = |name| {
                    !matches!(get_attribute(element, name).as_deref(), None | Some("0" | "false"))
                };
                if let Some(style) = self.cell_styles.last_mut()
                    && (is_set("shrinkToFit") || is_set("textRotation"))
                {
                    style.min_digit_width = 0.0;
                }
            }
            _ => {}
        }
    }

    fn parse_cell_style(&self, element: &BytesStart) -> CellStyle {
        let parse_index = |name| parse_attribute::<usize>(element, name).unwrap_or(0);
        let font = self.fonts.get(parse_index("fontId"));
        let digit_width = font.zip(self.fonts.first()).and_then(|(font, default)| {
            let ratio = if font.name == default.name { 1.0 } else { MIN_TYPEFACE_RATIO };
            Some(ratio * font.size? / default.size?)
        });
        CellStyle {
            font_color: font.and_then(|font| font.color),
            fill: self.fills.get(parse_index("fillId")).copied().flatten(),
            min_digit_width: digit_width.unwrap_or(MIN_TYPEFACE_RATIO),
        }
    }

    /// Returns `None` for an automatic color, and for an indexed one other than white.
    pub fn parse_color(&self, element: &BytesStart) -> Option<Color> {
        let is_white =
            parse_attribute(element, "indexed").is_some_and(|index| WHITE_INDEXES.contains(&index));
        let rgb = parse_attribute::<usize>(element, "theme")
            .and_then(|index| *self.theme_colors.get(index)?)
            .or(parse_rgb(element, "rgb"))
            .or(is_white.then_some(WHITE.rgb))?;
        Some(Color { rgb, tint: parse_attribute(element, "tint").unwrap_or(0.0) })
    }
}

/// Spreadsheets ignore the alpha channel.
fn parse_rgb(element: &BytesStart, name: &str) -> Option<u32> {
    Some(u32::from_str_radix(&get_attribute(element, name)?, 16).ok()? & WHITE.rgb)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_white_without_fill(theme: &str, font_color: &str, palette: &str) -> bool {
        let xml = format!(
            "{theme}<fonts><font><color {font_color}/></font></fonts><cellXfs><xf/></cellXfs>{palette}"
        );
        let (mut reader, mut styles) = (quick_xml::Reader::from_str(&xml), Styles::default());
        while let Some(event) = reader.read_event().ok().filter(|event| *event != Event::Eof) {
            styles.handle_event(&event);
        }
        let style = styles.get_cell_style(0).unwrap();
        style.font_color == Some(WHITE) && style.fill.is_none()
    }

    #[test]
    fn system_text_color_is_never_white() {
        for (name, expected) in [("window", true), ("windowText", false)] {
            let theme = format!("<dk1><sysClr val='{name}' lastClr='FFFFFF'/></dk1>");
            assert_eq!(is_white_without_fill(&theme, "theme='1'", ""), expected, "{name}");
        }
    }

    #[test]
    fn palette_can_redefine_white() {
        for (rgb, expected) in [("FFFFFFFF", true), ("FF333333", false)] {
            let palette = format!("<rgbColor rgb='FF000000'/><rgbColor rgb='{rgb}'/>");
            assert_eq!(is_white_without_fill("", "indexed='1'", &palette), expected, "{rgb}");
        }
    }
}

//! The colors and font sizes of a workbook's cell styles.

use quick_xml::events::{BytesStart, Event};

use super::archive::{get_attribute, is_attribute_set, parse_attribute};

/// The ratio of the digit widths of Arial Narrow and Verdana is 0.72.
const MIN_TYPEFACE_RATIO: f64 = 0.7;
/// The elements of a theme's colors, in the order of their indexes.
const THEME_COLORS: [&str; 10] =
    ["lt1", "dk1", "lt2", "dk2", "accent1", "accent2", "accent3", "accent4", "accent5", "accent6"];
const WHITE_INDEXES: [usize; 2] = [1, 9];
/// Of 255, in each channel. It covers the palette's "white, darker 5%", but not "darker 15%".
const MAX_INVISIBLE_DIFFERENCE: f32 = 16.0;
pub const WHITE: Color = Color { rgb: 0xff_ffff, tint: 0.0, is_system_text: false };

#[derive(Clone, Copy, PartialEq)]
pub struct Color {
    rgb: u32,
    tint: f32,
    /// Whether it is the system's text color, which a table style can replace.
    pub is_system_text: bool,
}

impl Color {
    /// Returns whether text in this color is illegible on `background`.
    pub fn is_invisible_on(self, background: Self) -> bool {
        let mut pairs = self.compute_channels().into_iter().zip(background.compute_channels());
        pairs.all(|(first, second)| (first - second).abs() <= MAX_INVISIBLE_DIFFERENCE)
    }

    /// Applies `tint`, which moves the HSL lightness toward black or white, and keeps hue and saturation.
    fn compute_channels(self) -> [f32; 3] {
        let [_, red, green, blue] = self.rgb.to_be_bytes().map(f32::from);
        let lightness = red.max(green).max(blue).midpoint(red.min(green).min(blue));
        let tinted = lightness * (1.0 - self.tint.abs()) + 255.0 * self.tint.max(0.0);
        let compute_max_chroma = |lightness: f32| lightness.min(255.0 - lightness);
        let scale = compute_max_chroma(tinted) / compute_max_chroma(lightness).max(0.5);
        [red, green, blue].map(|channel| tinted + (channel - lightness) * scale)
    }
}

pub struct CellStyle {
    /// `None` if it is automatic or unknown.
    pub font_color: Option<Color>,
    /// `Some(None)` for a pattern, a gradient or an unknown color.
    pub fill: Option<Option<Color>>,
    /// In digits of the default font. It is 0 for text that is rotated, or shrinks to fit.
    pub min_digit_width: f64,
    /// The offsets of the columns over which a long text extends. It is empty for a text that wraps.
    pub overflow_offsets: &'static [isize],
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
    ThemeFills,
    #[default]
    Other,
}

#[derive(Default)]
pub struct Styles {
    section: Section,
    theme_colors: [Option<Color>; THEME_COLORS.len()],
    /// Whether the theme has fills for shapes, all of which are opaque.
    pub has_opaque_style_fills: bool,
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
            "fillStyleLst" => Some(Section::ThemeFills),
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
                // A system whose text color is not black has an unknown background color.
                let is_system_text = get_attribute(element, "val").as_deref() == Some("windowText");
                let rgb = parse_rgb(element, "lastClr").or(parse_rgb(element, "val"));
                self.theme_colors[index] = (rgb.filter(|rgb| !is_system_text || *rgb == 0))
                    .map(|rgb| Color { rgb, tint: 0.0, is_system_text });
            }
            (Section::ThemeFills, "fillStyleLst", ..) => self.has_opaque_style_fills = true,
            (
                Section::ThemeFills,
                "alpha" | "alphaMod" | "alphaOff" | "blipFill" | "noFill",
                ..,
            ) => {
                self.has_opaque_style_fills = false;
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
                let is_set = |name| is_attribute_set(element, name);
                let Some(style) = self.cell_styles.last_mut() else { return };
                if is_set("shrinkToFit") || is_set("textRotation") {
                    style.min_digit_width = 0.0;
                }
                let vertical = get_attribute(element, "vertical");
                let wraps = is_set("wrapText")
                    || matches!(vertical.as_deref(), Some("justify" | "distributed"));
                style.overflow_offsets = match get_attribute(element, "horizontal").as_deref() {
                    _ if wraps => &[],
                    None | Some("general" | "left") => &[1],
                    Some("right") => &[-1],
                    Some("center") => &[-1, 1],
                    Some(_) => &[],
                };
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
            overflow_offsets: &[1],
        }
    }

    /// Returns `None` for an automatic color, and for an indexed one other than white.
    pub fn parse_color(&self, element: &BytesStart) -> Option<Color> {
        let is_white =
            parse_attribute(element, "indexed").is_some_and(|index| WHITE_INDEXES.contains(&index));
        let rgb = parse_rgb(element, "rgb").or(is_white.then_some(WHITE.rgb));
        let color = parse_attribute::<usize>(element, "theme")
            .and_then(|index| *self.theme_colors.get(index)?)
            .or(rgb.map(|rgb| Color { rgb, tint: 0.0, is_system_text: false }))?;
        Some(Color { tint: parse_attribute(element, "tint").unwrap_or(0.0), ..color })
    }
}

/// Spreadsheets ignore the alpha channel.
fn parse_rgb(element: &BytesStart, name: &str) -> Option<u32> {
    Some(u32::from_str_radix(&get_attribute(element, name)?, 16).ok()? & WHITE.rgb)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_styles(xml: &str) -> Styles {
        let (mut reader, mut styles) = (quick_xml::Reader::from_str(xml), Styles::default());
        while let Some(event) = reader.read_event().ok().filter(|event| *event != Event::Eof) {
            styles.handle_event(&event);
        }
        styles
    }

    fn is_white_without_fill(theme: &str, font_color: &str, palette: &str) -> bool {
        let xml = format!(
            "{theme}<fonts><font><color {font_color}/></font></fonts><cellXfs><xf/></cellXfs>{palette}"
        );
        let styles = parse_styles(&xml);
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
    fn tints_give_the_colors_of_the_office_palette() {
        for (rgb, tint, expected) in [
            (0x44_72c4, 0.8, [0xd9, 0xe1, 0xf2]),
            (0x44_72c4, -0.25, [0x30, 0x54, 0x96]),
            (0xff_ffff, -0.15, [0xd9; 3]),
            (0, 0.5, [0x80_u8; 3]),
        ] {
            let actual = Color { rgb, tint, is_system_text: false }.compute_channels();
            let mut pairs = actual.into_iter().zip(expected.map(f32::from));
            assert!(pairs.all(|(first, second)| (first - second).abs() < 3.0), "{actual:?}");
        }
    }

    #[test]
    fn theme_fill_with_alpha_is_not_opaque() {
        for (fill, expected) in [("<solidFill/>", true), ("<solidFill><alpha/></solidFill>", false)]
        {
            let styles = parse_styles(&format!("<fillStyleLst>{fill}</fillStyleLst><alpha/>"));
            assert_eq!(styles.has_opaque_style_fills, expected, "{fill}");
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

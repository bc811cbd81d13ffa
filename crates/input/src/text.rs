//! Untrusted text, made safe for terminals, logs and JSON documents.

use std::{borrow::Cow, fmt::Write};

use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{DefaultIgnorableCodePoint, GeneralCategory},
};

/// It is a symbol, but has no dots.
const BRAILLE_BLANK: char = '\u{2800}';

/// Replaces each control, format, separator or invisible character other than LF and tab with its `\uXXXX`
/// escape, so that `text` cannot move a terminal's cursor, reorder a line or hide characters.
///
/// `serde_json` writes such characters only inside strings, so a serialized document keeps its value.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    // Without an early exit, the test of plain ASCII is vectorized.
    let is_plain = text.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~'));
    if is_plain || !text.contains(needs_escape) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if needs_escape(character) {
            for unit in character.encode_utf16(&mut [0; 2]) {
                write!(escaped, "\\u{unit:04x}").expect("a string accepts any text");
            }
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

fn needs_escape(character: char) -> bool {
    use GeneralCategory::{Control, Format, LineSeparator, ParagraphSeparator};
    !matches!(character, ' '..='~' | '\n' | '\t')
        && (matches!(
            CodePointMapData::<GeneralCategory>::new().get(character),
            Control | Format | LineSeparator | ParagraphSeparator
        ) || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
            || character == BRAILLE_BLANK)
}

/// Keeps at most `max_bytes` of `text`, and replaces the middle with the number of omitted bytes.
/// A message that quotes a long value thus keeps both its subject and its explanation.
pub fn truncate_middle(text: &str, max_bytes: usize) -> Cow<'_, str> {
    if text.len() <= max_bytes {
        return text.into();
    }
    let start = text.floor_char_boundary(max_bytes / 2);
    let end = text.ceil_char_boundary(text.len() - max_bytes / 2);
    format!("{}[{} bytes omitted]{}", &text[..start], end - start, &text[end..]).into()
}

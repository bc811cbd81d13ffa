//! Decides from an image file's header whether all of its pixels are opaque.

use std::io::Read;

const JPEG_SIGNATURE: &[u8] = b"\xff\xd8\xff";
const PNG_SIGNATURE: &[u8] = b"\x89PNG\r\n\x1a\n";
/// The offset of the color type in the data of the chunk `IHDR`.
const COLOR_TYPE_OFFSET: usize = 9;
/// The bit of a color type with an alpha channel.
const ALPHA_FLAG: u8 = 4;
/// Bounds the chunks before the pixels, of which a color profile is the largest.
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Returns true for a JPEG file, and for a PNG file without an alpha channel or a transparent color.
pub fn is_opaque_image(file: impl Read) -> bool {
    let mut header = Vec::new();
    file.take(MAX_HEADER_BYTES).read_to_end(&mut header).is_ok()
        && (header.starts_with(JPEG_SIGNATURE)
            || header.strip_prefix(PNG_SIGNATURE).and_then(has_transparency) == Some(false))
}

/// Takes the `chunks` of a PNG file. Returns `None` if they end before the pixels.
fn has_transparency(mut chunks: &[u8]) -> Option<bool> {
    loop {
        let (length, rest) = chunks.split_first_chunk()?;
        let (kind, data) = rest.split_first_chunk()?;
        match kind {
            b"IHDR" if data.get(COLOR_TYPE_OFFSET)? & ALPHA_FLAG != 0 => return Some(true),
            b"tRNS" => return Some(true),
            b"IDAT" => return Some(false),
            // A checksum follows the data.
            _ => {
                chunks =
                    data.get(u32::from_be_bytes(*length) as usize..)?.get(size_of::<u32>()..)?
            }
        }
    }
}

//! The entry point for fuzzing the frame decoder.

use bytes::Bytes;

use crate::frame::FrameDecoder;

const MAX_FRAME_LENGTH: usize = 300;

/// Decodes `input` as one stream, both at once and in chunks whose length its first byte selects.
///
/// # Panics
///
/// If the decoder panics, returns a frame of an invalid length, or depends on the chunk length.
pub fn check_frame_stream(input: &[u8]) {
    let Some((chunk_length, stream)) = input.split_first() else { return };
    let (frames, is_valid) = decode_stream(stream, usize::from(*chunk_length) + 1);
    assert!(frames.iter().all(|frame| (1..=MAX_FRAME_LENGTH).contains(&frame.len())));
    assert_eq!((frames, is_valid), decode_stream(stream, usize::MAX));
}

/// Returns the frames before the first error, and whether there was no error.
fn decode_stream(stream: &[u8], chunk_length: usize) -> (Vec<Bytes>, bool) {
    let (mut decoder, mut frames) = (FrameDecoder::new(MAX_FRAME_LENGTH), Vec::new());
    let is_valid = stream.chunks(chunk_length).all(|chunk| {
        decoder.get_input_buffer().extend(chunk);
        let mut results = std::iter::from_fn(|| decoder.decode_frame().transpose());
        results.all(|result| result.map(|frame| frames.push(frame)).is_ok())
    });
    (frames, is_valid)
}

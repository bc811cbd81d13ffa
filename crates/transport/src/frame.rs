//! The frame format: a `u32` little-endian length, then the payload.

use bytes::Bytes;

use crate::{TransportError, tls_session::MAX_IO_LENGTH};

const HEADER_LENGTH: usize = size_of::<u32>();

/// A partial frame reserves at most this many times the bytes that have arrived.
const MAX_RESERVE_FACTOR: usize = 16;

/// The most plaintext of one read, which completes a TLS record of up to 16 KiB from the read before.
const MAX_MARGIN_LENGTH: usize = MAX_IO_LENGTH + (16 << 10);

/// An encoded empty frame.
pub(crate) const KEEPALIVE: [u8; HEADER_LENGTH] = [0; HEADER_LENGTH];

pub(crate) fn encode_header(payload: &[u8]) -> [u8; HEADER_LENGTH] {
    u32::try_from(payload.len()).expect("a payload is shorter than 4 GiB").to_le_bytes()
}

/// Splits a byte stream into frames.
///
/// Memory follows the bytes received, never a declared length, and is released whenever the stream
/// pauses at a frame boundary.
pub(crate) struct FrameDecoder {
    buffer: Vec<u8>,
    /// The length of the prefix of `buffer` that is already decoded.
    offset: usize,
    max_length: usize,
}

impl FrameDecoder {
    pub(crate) fn new(max_length: usize) -> Self {
        Self { buffer: Vec::new(), offset: 0, max_length }
    }

    /// Returns the buffer to which the caller appends the stream's next bytes.
    pub(crate) fn get_input_buffer(&mut self) -> &mut Vec<u8> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        &mut self.buffer
    }

    /// Returns the allocated bytes, which are 0 once decoding has stopped at a frame boundary.
    pub(crate) fn get_capacity(&self) -> usize {
        self.buffer.capacity()
    }

    /// Returns the next complete frame that is not a keepalive.
    pub(crate) fn decode_frame(&mut self) -> Result<Option<Bytes>, TransportError> {
        while let Some((header, remainder)) = self.buffer[self.offset..].split_first_chunk() {
            let length = u32::from_le_bytes(*header) as usize;
            if length > self.max_length {
                return Err(TransportError::FrameTooLong { length, max_length: self.max_length });
            }
            if length > remainder.len() {
                // Growing in one step saves copies. The margin is for the start of the next frame.
                let margin = (length / 2).min(MAX_MARGIN_LENGTH);
                let capacity = (length + margin).min(MAX_RESERVE_FACTOR * remainder.len());
                self.buffer.reserve_exact(capacity.saturating_sub(remainder.len()));
                return Ok(None);
            }
            self.offset += HEADER_LENGTH + length;
            if length > 0 {
                return Ok(Some(self.take_payload(length)));
            }
        }
        if self.offset == self.buffer.len() {
            self.take_buffer();
        }
        Ok(None)
    }

    /// Returns the `length` bytes that end at `offset`. The payload takes over the buffer only if
    /// it fills half of it, so a queue that counts payload bytes also bounds memory.
    fn take_payload(&mut self, length: usize) -> Bytes {
        let range = self.offset - length..self.offset;
        if length >= self.buffer.capacity() / 2 {
            let following = self.buffer[range.end..].to_vec();
            self.offset = 0;
            Bytes::from(std::mem::replace(&mut self.buffer, following)).slice(range)
        } else {
            Bytes::copy_from_slice(&self.buffer[range])
        }
    }

    fn take_buffer(&mut self) -> Vec<u8> {
        self.offset = 0;
        std::mem::take(&mut self.buffer)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn header_is_little_endian() {
        assert_eq!(encode_header(&[0; 0x01_0203]), [3, 2, 1, 0]);
    }

    #[test]
    fn declared_length_allocates_nothing() {
        let mut decoder = FrameDecoder::new(1 << 30);
        decoder.get_input_buffer().extend([0, 0, 0, 0x40, 7]);
        assert_eq!(decoder.decode_frame().unwrap(), None);
        assert!(decoder.buffer.capacity() < 64);
    }

    #[test]
    fn long_frame_reserves_a_bounded_margin() {
        let (length, mut decoder) = (1 << 20, FrameDecoder::new(1 << 20));
        decoder.get_input_buffer().extend(encode_header(&vec![0; length]));
        decoder.get_input_buffer().extend(vec![0; length / 4]);
        assert_eq!(decoder.decode_frame().unwrap(), None);
        assert_eq!(decoder.get_capacity(), HEADER_LENGTH + length + MAX_MARGIN_LENGTH);
    }

    #[test]
    fn excessive_length_is_rejected_from_the_header_alone() {
        let mut decoder = FrameDecoder::new(100);
        decoder.get_input_buffer().extend([101, 0, 0, 0]);
        let error = decoder.decode_frame().unwrap_err();
        assert_eq!(error.to_string(), "the peer sent a frame of 101 bytes, the maximum is 100");
    }

    proptest! {
        #[test]
        fn any_split_of_the_stream_gives_the_same_frames(
            payloads in vec(vec(any::<u8>(), 0..=40), 0..20),
            chunk_length in 1..200usize,
        ) {
            let stream: Vec<u8> = payloads
                .iter()
                .flat_map(|payload| [&encode_header(payload)[..], payload].concat())
                .collect();
            let mut decoder = FrameDecoder::new(40);
            let mut frames = Vec::new();
            for chunk in stream.chunks(chunk_length) {
                decoder.get_input_buffer().extend(chunk);
                frames.extend(std::iter::from_fn(|| decoder.decode_frame().unwrap()));
            }
            let expected: Vec<_> = payloads.into_iter().filter(|payload| !payload.is_empty()).collect();
            prop_assert_eq!(frames, expected);
            prop_assert_eq!(decoder.buffer.capacity(), 0);
        }
    }
}

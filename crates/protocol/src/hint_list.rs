//! The coordinate hints of a vote request.

use std::io;

use borsh::BorshSerialize;

use crate::{
    CoordinateHint, MISSING_HINT,
    codec::{build_decode_error, read_list},
};

/// The hints of a batch's transfers, in pairs. They make the senders' signatures cheaper to verify, and are neither
/// hashed, signed nor stored. They add at most 256 KiB to a frame of 2.3 MB.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct HintList(Vec<[CoordinateHint; 2]>);

impl HintList {
    /// Takes no hints, or one per transfer.
    pub fn new(hints: &[CoordinateHint]) -> Self {
        let pairs = hints.chunks(2).map(|pair| [pair[0], *pair.get(1).unwrap_or(&MISSING_HINT)]);
        Self(pairs.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns one hint per transfer, or none if the list has another length.
    pub fn into_hints(self, transfer_count: usize) -> Vec<CoordinateHint> {
        let is_complete = self.0.len() == transfer_count.div_ceil(2);
        let mut hints = self.0.into_flattened();
        hints.truncate(if is_complete { transfer_count } else { 0 });
        hints
    }

    /// Reads the list of a batch with `transfer_count` transfers.
    pub(crate) fn read(reader: &mut impl io::Read, transfer_count: usize) -> io::Result<Self> {
        let pairs: Vec<[u8; 64]> = read_list(reader)?;
        if pairs.len() > transfer_count {
            return Err(build_decode_error(format!(
                "batch has {} pairs of coordinate hints for {transfer_count} transfers",
                pairs.len()
            )));
        }
        let split_pair = |pair: [u8; 64]| [0, 1].map(|index| pair.as_chunks().0[index]);
        Ok(Self(pairs.into_iter().map(split_pair).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn hints_survive_their_encoding_and_a_list_of_another_length_gives_none() {
        for count in 0..6 {
            let hints = Vec::from_iter((1..=count).map(|index| [index as u8; 32]));
            let bytes = codec::encode(&HintList::new(&hints));
            assert_eq!(bytes.len(), 4 + 32 * usize::next_multiple_of(count, 2));
            let list = HintList::read(&mut &bytes[..], count).unwrap();
            assert_eq!(list.clone().into_hints(count), hints);
            assert!(list.into_hints(count + 2).is_empty());
        }
    }
}

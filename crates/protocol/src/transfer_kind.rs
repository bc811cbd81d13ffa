//! The kinds of transfers, and the random bytes that kind 1 adds to kind 0.
//!
//! They give equal payments different ids, and keep the payee of one output from confirming a guess
//! of another output against the hashes in its certificate.

use std::io;

use borsh::BorshDeserialize;
use quorumpay_crypto::HashBatch;

use crate::{
    Domain, Hash,
    codec::build_decode_error,
    limits::MAX_OUTPUTS,
    transfer_error::{TransferError, check_output_count},
};

/// Two equal payments for one slot share an id with a probability of 2^-32. The id's message then has
/// 112 bytes, which still fit in two SHA-256 blocks.
pub type Nonce = [u8; 4];
/// The secret from which the [`Salt`] of each output is derived.
pub type Seed = [u8; 16];
/// 128 bits keep a leaf with a memo of up to 62 bytes within two SHA-256 blocks.
pub type Salt = [u8; 16];

/// A **shape** is `kind * SHAPES_PER_KIND + output count`. This is the first power of two above
/// [`MAX_OUTPUTS`], so the shape of kind 0 is its output count.
const SHAPES_PER_KIND: u32 = 2 * MAX_OUTPUTS as u32;
/// The shape of kind 1 with one output.
pub(crate) const PAYMENT_SHAPE: u32 = SHAPES_PER_KIND + 1;

/// The random bytes of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Randomness {
    /// Kind 0.
    None,
    /// Kind 1 with one output.
    Nonce(Nonce),
    /// Kind 1 with several outputs. A payee must not learn the seed.
    Seed(Seed),
}

impl Randomness {
    #[inline]
    pub(crate) fn get_kind(&self) -> TransferKind {
        match *self {
            Self::None => TransferKind::Plain,
            Self::Nonce(nonce) => TransferKind::Nonce(nonce),
            Self::Seed(_) => TransferKind::Salted,
        }
    }
}

/// The public part of a transfer's [`Randomness`], which its header and its id contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferKind {
    /// Kind 0.
    Plain,
    /// Kind 1 with one output.
    Nonce(Nonce),
    /// Kind 1 with several outputs.
    Salted,
    /// Kind 2, without outputs.
    Cancellation,
}

impl TransferKind {
    #[inline]
    pub fn get_number(&self) -> u8 {
        match self {
            Self::Plain => 0,
            Self::Nonce(_) | Self::Salted => 1,
            Self::Cancellation => 2,
        }
    }

    /// Writes the nonce if the transfer has one.
    #[inline]
    pub(crate) fn write_nonce(&self, writer: &mut impl io::Write) -> io::Result<()> {
        match self {
            Self::Nonce(nonce) => writer.write_all(nonce),
            Self::Plain | Self::Salted | Self::Cancellation => Ok(()),
        }
    }

    /// Combines the kind's number and `output_count` in one integer.
    #[inline]
    pub(crate) fn get_shape(&self, output_count: u16) -> u32 {
        u32::from(self.get_number()) * SHAPES_PER_KIND + u32::from(output_count)
    }

    /// Validates the kind `number` and `output_count`, and reads the nonce if they imply one.
    #[inline]
    pub(crate) fn read_kind(
        number: u32,
        output_count: u16,
        reader: &mut impl io::Read,
    ) -> io::Result<Self> {
        if number == 2 {
            return match output_count {
                0 => Ok(Self::Cancellation),
                count => Err(build_decode_error(TransferError::CancellationWithOutputs(count))),
            };
        }
        check_output_count(output_count.into()).map_err(build_decode_error)?;
        match (number, output_count) {
            (0, _) => Ok(Self::Plain),
            (1, 1) => Nonce::deserialize_reader(reader).map(Self::Nonce),
            (1, _) => Ok(Self::Salted),
            _ => Err(build_decode_error(TransferError::UnknownKind(number))),
        }
    }

    /// Splits `shape` into the kind and the output count, and reads the nonce if they imply one.
    #[inline]
    pub(crate) fn split_shape(shape: u32, reader: &mut impl io::Read) -> io::Result<(Self, u16)> {
        let output_count = (shape % SHAPES_PER_KIND) as u16;
        Ok((Self::read_kind(shape / SHAPES_PER_KIND, output_count, reader)?, output_count))
    }

    /// Reads the seed if a transfer of this kind has one.
    #[inline]
    pub(crate) fn read_randomness(self, reader: &mut impl io::Read) -> io::Result<Randomness> {
        match self {
            Self::Plain | Self::Cancellation => Ok(Randomness::None),
            Self::Nonce(nonce) => Ok(Randomness::Nonce(nonce)),
            Self::Salted => Seed::deserialize_reader(reader).map(Randomness::Seed),
        }
    }
}

/// Derives the salts of the outputs at `indexes`.
pub(crate) fn derive_salts(
    seed: &Seed,
    indexes: std::ops::Range<usize>,
) -> impl Iterator<Item = Salt> + use<> {
    let mut hashes = HashBatch::with_capacity(indexes.len());
    for index in indexes {
        hashes.push(&[&[Domain::OutputSalt as u8], seed, &(index as u16).to_le_bytes()]);
    }
    hashes.finish().into_iter().map(|hash: Hash| std::array::from_fn(|index| hash[index]))
}

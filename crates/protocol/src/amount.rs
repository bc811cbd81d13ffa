//! Amounts of money, and their decimal notation.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{read_varint, write_varint};

const DECIMAL_PLACES: usize = 6;
const UNITS_PER_COIN: u64 = 10u64.pow(DECIMAL_PLACES as u32);

/// A number of base units, each a millionth of a coin. Text and JSON use decimal coins: `"12.50"`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Amount(pub u64);

/// Text that is not an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("amount {0:?} is not a decimal number such as 12.50")]
    Malformed(String),
    #[error("amount {0:?} has more than {DECIMAL_PLACES} decimal places")]
    TooPrecise(String),
    #[error("amount {0:?} exceeds the maximum of {max}", max = Amount(u64::MAX))]
    TooLarge(String),
}

impl Amount {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }
}

impl FromStr for Amount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let (coins, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_number = |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
        if !is_number(coins) || !is_number(fraction) {
            return Err(AmountError::Malformed(text.into()));
        }
        if fraction.len() > DECIMAL_PLACES {
            return Err(AmountError::TooPrecise(text.into()));
        }
        let units = format!("{coins}{fraction:0<DECIMAL_PLACES$}").parse();
        units.map(Self).map_err(|_| AmountError::TooLarge(text.into()))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (coins, fraction) = (self.0 / UNITS_PER_COIN, self.0 % UNITS_PER_COIN);
        formatter.pad(&format!("{coins}.{fraction:0DECIMAL_PLACES$}"))
    }
}

impl TryFrom<String> for Amount {
    type Error = AmountError;

    fn try_from(text: String) -> Result<Self, AmountError> {
        text.parse()
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.to_string()
    }
}

impl BorshSerialize for Amount {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varint(&self.0, writer)
    }
}

impl BorshDeserialize for Amount {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_varint(reader).map(Self)
    }
}

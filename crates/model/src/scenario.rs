//! What the owner has signed for the slot, and the funds of its account.

use std::fmt;

use clap::Args;

use crate::operation::Operation;

/// The most requests in a [`Scenario`]. Each one adds a set of votes to every state.
pub const MAX_REQUEST_COUNT: usize = 6;

/// The signed requests for the slot. The default is two transfers of equal amounts.
#[derive(Args, Clone, Debug)]
pub struct Scenario {
    /// The amounts of the signed transfers.
    #[arg(long = "transfers", value_delimiter = ',', default_values_t = Self::default().amounts)]
    pub amounts: Vec<u8>,
    /// The reserves of the signed releases.
    #[arg(long = "releases", value_delimiter = ',')]
    pub reserves: Vec<u8>,
    /// The owner has also signed a signer change.
    #[arg(long = "signer-change")]
    pub has_signer_change: bool,
    /// The account's balance. A request above it also represents one with the wrong signers.
    #[arg(long, default_value_t = Self::default().balance)]
    pub balance: u8,
    /// The balance is 0 until a validator applies a late certificate for the previous, held slot.
    #[arg(long = "funded-by-refund")]
    pub is_funded_by_refund: bool,
    /// Also check that validators keep each certified transfer until one of them applies it. A
    /// payee with a one-output certificate needs that, because it lacks the whole transfer.
    #[arg(long = "check-availability")]
    pub checks_availability: bool,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            amounts: vec![1, 1],
            reserves: Vec::new(),
            has_signer_change: false,
            balance: u8::MAX,
            is_funded_by_refund: false,
            checks_availability: false,
        }
    }
}

impl Scenario {
    /// The transfers by ascending amount, the signer change, and then the releases. So of two
    /// locks, the one with the higher index is at least as large.
    pub fn list_requests(&self) -> Vec<Request> {
        let mut amounts = self.amounts.clone();
        amounts.sort_unstable();
        (amounts.into_iter().map(Operation::Transfer))
            .chain(self.has_signer_change.then_some(Operation::SignerChange))
            .chain(self.reserves.iter().copied().map(Operation::Release))
            .enumerate()
            .map(|(index, operation)| Request { index, operation })
            .collect()
    }
}

/// One signed request of a [`Scenario`]. Traces name the requests A, B, C and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub index: usize,
    pub operation: Operation,
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", char::from(b'A' + self.index as u8), self.operation)
    }
}

//! What the owner has signed for the slot, and the funds of its account.

use clap::Args;

use crate::operation::{Operation, Request};

/// The most requests in a [`Scenario`]. Each one adds a set of votes to every state.
pub const MAX_REQUEST_COUNT: usize = 6;

/// The signed requests for the slot. The default is two transfers of equal amounts.
#[derive(Args, Clone, Debug)]
pub struct Scenario {
    /// The amounts of the signed transfers.
    #[arg(long = "transfers", value_delimiter = ',', default_values_t = Self::default().amounts)]
    pub amounts: Vec<u8>,
    /// The owner has also signed a revocation, a cancellation, and a confirmation of each transfer.
    #[arg(long = "expiry")]
    pub has_expiry: bool,
    /// With expiry: the owner has also signed a suspension, so anyone can request a reinstatement of the first transfer.
    #[arg(long = "suspension")]
    pub has_suspension: bool,
    /// With one transfer and expiry: the owner decides between the cancellation and the confirmation,
    /// and the honest validators alone must be able to close the slot.
    #[arg(long = "honest-owner")]
    pub has_honest_owner: bool,
    /// The account's balance. A request above it also represents one with the wrong signers.
    #[arg(long, default_value_t = Self::default().balance)]
    pub balance: u8,
    /// Also check that validators keep each certified transfer until one of them applies it. A
    /// payee with a one-output certificate needs that, because it lacks the whole transfer.
    #[arg(long = "check-availability")]
    pub checks_availability: bool,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            amounts: vec![1, 1],
            has_expiry: false,
            has_suspension: false,
            has_honest_owner: false,
            balance: u8::MAX,
            checks_availability: false,
        }
    }
}

impl Scenario {
    /// The transfers by ascending amount, their confirmations, the revocation, the cancellation, the suspension
    /// and the reinstatement.
    pub fn list_requests(&self) -> Vec<Request> {
        let mut amounts = self.amounts.clone();
        amounts.sort_unstable();
        let mut operations = Vec::from_iter(amounts.into_iter().map(Operation::Transfer));
        if self.has_expiry {
            operations.extend((0..self.amounts.len()).map(Operation::Confirmation));
            operations.extend([Operation::Revocation, Operation::Cancellation]);
            if self.has_suspension {
                operations.extend([Operation::Suspension, Operation::Reinstatement(0)]);
            }
        }
        (0..).zip(operations).map(|(index, operation)| Request { index, operation }).collect()
    }
}

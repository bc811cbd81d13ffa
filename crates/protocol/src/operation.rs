//! What a transfer does with its slot, and how that changes accounts.
//!
//! Code that depends on the kind of operation matches [`SlotOperation`] without a wildcard, so a new variant
//! is a compile error there. Other code uses the methods of [`Transfer`] that hold for every kind.

use std::iter;

use quorumpay_crypto::HashBatch;

use crate::{
    AccountState, Address, Amount, Domain, Nonce, Output, Outputs, Randomness, Salt, Seed,
    Transfer, TransferError, merkle::MerkleTree, transfer_error::check_output_count,
    transfer_kind::derive_salts,
};

/// The contents of a [`Transfer`] besides its slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SlotOperation {
    /// Kinds 0 and 1.
    Payment(PaymentBody),
    /// Kind 2. It uses the slot and moves no money. See [`crate::expiry::Cancellation`].
    Cancellation,
}

/// An atomic debit of the sender and 1 to [`MAX_OUTPUTS`](crate::limits::MAX_OUTPUTS) positive credits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PaymentBody(Layout);

/// The seed and the total overlay the single output, so they add nothing to the size of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Layout {
    Single { output: Output, nonce: Option<Nonce> },
    Multiple { outputs: Vec<Output>, total: Amount, seed: Option<Seed> },
}

impl PaymentBody {
    #[inline]
    pub(crate) fn new(mut outputs: Outputs, randomness: Randomness) -> Result<Self, TransferError> {
        check_output_count(outputs.len())?;
        let mut total = Amount::ZERO;
        for (index, output) in outputs.iter().enumerate() {
            if output.amount == Amount::ZERO {
                return Err(TransferError::ZeroAmount(index));
            }
            total = total.checked_add(output.amount).ok_or(TransferError::TotalOverflow)?;
        }
        let (nonce, seed) = match (randomness, outputs.len()) {
            (Randomness::None, _) => (None, None),
            (Randomness::Nonce(nonce), 1) => (Some(nonce), None),
            (Randomness::Nonce(_), count) => return Err(TransferError::UnexpectedNonce(count)),
            (Randomness::Seed(_), 1) => return Err(TransferError::UnexpectedSeed),
            (Randomness::Seed(seed), _) => (None, Some(seed)),
        };
        Ok(Self(match outputs.len() {
            1 => Layout::Single { output: outputs.swap_remove(0), nonce },
            _ => Layout::Multiple { outputs: outputs.into_vec(), total, seed },
        }))
    }

    /// Returns at least one output.
    #[inline]
    pub fn get_outputs(&self) -> &[Output] {
        match &self.0 {
            Layout::Single { output, .. } => std::slice::from_ref(output),
            Layout::Multiple { outputs, .. } => outputs,
        }
    }

    pub(crate) fn get_outputs_mut(&mut self) -> &mut [Output] {
        match &mut self.0 {
            Layout::Single { output, .. } => std::slice::from_mut(output),
            Layout::Multiple { outputs, .. } => outputs,
        }
    }

    /// Returns the sum of the outputs.
    #[inline]
    pub fn get_total(&self) -> Amount {
        match &self.0 {
            Layout::Single { output, .. } => output.amount,
            Layout::Multiple { total, .. } => *total,
        }
    }

    #[inline]
    pub fn get_randomness(&self) -> Randomness {
        match self.0 {
            Layout::Single { nonce, .. } => nonce.map_or(Randomness::None, Randomness::Nonce),
            Layout::Multiple { seed, .. } => seed.map_or(Randomness::None, Randomness::Seed),
        }
    }

    #[inline]
    pub(crate) fn get_seed(&self) -> Option<&Seed> {
        match &self.0 {
            Layout::Single { .. } => None,
            Layout::Multiple { seed, .. } => seed.as_ref(),
        }
    }

    /// Returns the salt of the output at `index`, if the payment has a seed.
    pub(crate) fn derive_salt(&self, index: usize) -> Option<Salt> {
        derive_salts(self.get_seed()?, index..index + 1).next()
    }

    pub(crate) fn build_output_tree(&self) -> MerkleTree {
        let outputs = self.get_outputs();
        let mut salts = self.get_seed().map(|seed| derive_salts(seed, 0..outputs.len()));
        let mut leaves = HashBatch::with_capacity(outputs.len());
        for output in outputs {
            output.push_leaf(salts.as_mut().and_then(Iterator::next).as_ref(), &mut leaves);
        }
        MerkleTree::build(Domain::OutputNode, leaves.finish().into_iter())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Lowers the balance, and adds 1 to the next sequence.
    Debit,
    /// Raises the balance, and adds 1 to the credit count.
    Credit,
}

/// One effect of an applied transfer on one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BalanceChange<'a> {
    pub address: &'a Address,
    pub direction: Direction,
    pub amount: Amount,
}

impl BalanceChange<'_> {
    /// Adds the change to `state`. The balance wraps modulo 2^64, so changes add up in any order, and
    /// `state` may be a difference of two states.
    #[inline]
    pub fn add_to(&self, state: &mut AccountState) {
        match self.direction {
            Direction::Debit => {
                state.balance.0 = state.balance.0.wrapping_sub(self.amount.0);
                state.next_sequence += 1;
            }
            Direction::Credit => {
                state.balance.0 = state.balance.0.wrapping_add(self.amount.0);
                state.credit_count += 1;
            }
        }
    }
}

/// The effects of a transfer, for every kind of operation.
impl Transfer {
    /// Iterates over what applying the transfer changes: the debit and then each credit, in the order of
    /// [`Self::iter_addresses`].
    #[inline]
    pub fn iter_balance_changes(&self) -> impl Iterator<Item = BalanceChange<'_>> {
        let (address, amount) = (&self.get_slot().sender, self.get_total());
        let debit = BalanceChange { address, direction: Direction::Debit, amount };
        iter::once(debit).chain(self.iter_credits())
    }

    /// Iterates over [`Self::iter_balance_changes`] without the debit.
    #[inline]
    pub fn iter_credits(
        &self,
    ) -> impl ExactSizeIterator<Item = BalanceChange<'_>> + Clone + DoubleEndedIterator {
        self.get_outputs().iter().map(|Output { recipient, amount, .. }| BalanceChange {
            address: recipient,
            direction: Direction::Credit,
            amount: *amount,
        })
    }

    /// Returns the amount that applying the transfer debits.
    #[inline]
    pub fn get_total(&self) -> Amount {
        match self.get_operation() {
            SlotOperation::Payment(body) => body.get_total(),
            SlotOperation::Cancellation => Amount::ZERO,
        }
    }

    /// Returns the number of credits, by which most budgets of memory and work charge a transfer.
    #[inline]
    pub fn count_outputs(&self) -> usize {
        self.get_outputs().len()
    }

    /// Returns the outputs, of which a cancellation has none.
    #[inline]
    pub fn get_outputs(&self) -> &[Output] {
        match self.get_operation() {
            SlotOperation::Payment(body) => body.get_outputs(),
            SlotOperation::Cancellation => &[],
        }
    }

    #[inline]
    pub fn get_randomness(&self) -> Randomness {
        match self.get_operation() {
            SlotOperation::Payment(body) => body.get_randomness(),
            SlotOperation::Cancellation => Randomness::None,
        }
    }

    #[inline]
    pub fn is_cancellation(&self) -> bool {
        matches!(self.get_operation(), SlotOperation::Cancellation)
    }

    /// Iterates over the address of each credit.
    #[inline]
    pub fn iter_recipients(&self) -> impl ExactSizeIterator<Item = &Address> + Clone {
        self.iter_credits().map(|credit| credit.address)
    }
}

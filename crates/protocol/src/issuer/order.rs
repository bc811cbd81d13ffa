//! Orders, and the rank by which validators agree on the one that is in force.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{IssuerConfig, IssuerError, KeySignature};
use crate::{
    Address, Domain, EntryId, TransferId,
    codec::{self, read_list, read_validator_list},
};

pub const MAX_REFERENCE_BYTES: usize = 128;

/// Of two orders with one version, the later variant wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum OrderState {
    Unfrozen,
    /// Frozen, except for this transfer and its confirmation.
    Permitted(TransferId),
    Frozen,
    /// Frozen until a configuration discards the earlier seizures, and omits this one from its baseline.
    Seized,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub version: u64,
    pub state: OrderState,
}

impl Order {
    /// Of the orders for one address, the one with the highest rank is in force.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.state == OrderState::Seized, self.version, self.state)
    }

    /// Returns whether the address may have a vote for `transfer_id`, or with `None` for every transfer.
    pub fn permits_vote(&self, transfer_id: Option<&TransferId>) -> bool {
        match &self.state {
            OrderState::Unfrozen => true,
            OrderState::Permitted(permitted) => transfer_id == Some(permitted),
            OrderState::Frozen | OrderState::Seized => false,
        }
    }
}

/// One order for each of `addresses`, which need no accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderList {
    pub order: Order,
    /// The issuer's reason, such as the number of a court order.
    pub reference: String,
    #[borsh(deserialize_with = "read_list")]
    pub addresses: Vec<Address>,
}

impl OrderList {
    pub fn check_reference(&self) -> Result<(), IssuerError> {
        match self.reference.len() {
            1..=MAX_REFERENCE_BYTES => Ok(()),
            length => Err(IssuerError::InvalidReference(length)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOrders {
    /// Only a seizure can have an effect under another configuration.
    pub config_id: EntryId,
    pub list: OrderList,
    #[borsh(deserialize_with = "read_validator_list")]
    pub signatures: Vec<KeySignature>,
}

impl SignedOrders {
    /// Returns what the issuer's keys sign.
    pub fn compute_id(&self) -> EntryId {
        EntryId(Domain::Orders.hash(&[&codec::encode(&(self.config_id, &self.list))]))
    }

    /// `config` is the configuration with `config_id`.
    pub fn verify(&self, config: &IssuerConfig) -> Result<(), IssuerError> {
        self.list.check_reference()?;
        let (role, signers) = config.get_signers(self.list.order.state);
        signers.verify_signatures(role, &self.compute_id(), &self.signatures)
    }
}

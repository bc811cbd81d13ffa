//! The configuration that names the issuer's keys. A network without one has no issuer.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{IssuerError, KeySignature, OrderList, OrderState, SeizureHistory, Signers};
use crate::{
    Address, Approvals, Domain, EntryId, Network, NetworkId,
    codec::{self, read_validator_list},
};

/// About 130,000 addresses. A configuration is installed atomically, so it fits one frame behind a full page.
pub const MAX_BASELINE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IssuerConfig {
    /// The configuration with the highest number, and then id, is in force.
    pub number: u64,
    pub freezing: Signers,
    pub seizing: Signers,
    /// The accounts whose balances are outside circulation. No rule of a validator depends on them.
    #[borsh(deserialize_with = "read_validator_list")]
    pub treasuries: Vec<Address>,
    /// The orders that replace all earlier ones, except for the seizures of `keeps_seizures_from`.
    pub baseline: Vec<OrderList>,
    /// The seizures of every configuration with at least this number stay valid, whenever they arrive. A number
    /// also covers a configuration that was drafted at the same time. A [`crate::NetworkEntry`] encodes it.
    #[borsh(skip)]
    pub keeps_seizures_from: Option<u64>,
    /// Only without `keeps_seizures_from`, and encoded like that. It counts toward [`MAX_BASELINE_BYTES`].
    #[borsh(skip)]
    pub history: Option<SeizureHistory>,
}

impl IssuerConfig {
    /// Returns what the issuer's keys sign, and validators approve.
    pub fn compute_id(&self, network_id: &NetworkId) -> EntryId {
        let mut bytes = codec::encode(&(network_id, self));
        bytes.extend(self.keeps_seizures_from.into_iter().flat_map(u64::to_le_bytes));
        // The prefix makes this longer than a number.
        bytes.extend(self.history.iter().flat_map(|history| codec::encode(&(0_u64, history))));
        EntryId(Domain::IssuerConfig.hash(&[&bytes]))
    }

    /// Returns whether the seizures of the configuration with `number` are valid while this one is in force.
    pub fn keeps_seizures_of(&self, number: u64) -> bool {
        self.keeps_seizures_from.is_some_and(|oldest| oldest <= number)
    }

    /// Returns the keys that sign an order with `state`, and the name of their role.
    pub fn get_signers(&self, state: OrderState) -> (&'static str, &Signers) {
        match state {
            OrderState::Seized => ("seizing", &self.seizing),
            _ => ("freezing", &self.freezing),
        }
    }

    pub fn check_limits(&self) -> Result<(), IssuerError> {
        self.freezing.check_keys()?;
        self.seizing.check_keys()?;
        self.baseline.iter().try_for_each(OrderList::check_reference)?;
        let history_length = self.history.as_ref().map_or(0, codec::get_encoded_length);
        match codec::get_encoded_length(&self.baseline) + history_length {
            ..=MAX_BASELINE_BYTES => Ok(()),
            length => Err(IssuerError::BaselineTooLarge(length)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedConfig {
    pub config: IssuerConfig,
    /// Those of both signer sets.
    #[borsh(deserialize_with = "read_validator_list")]
    pub signatures: Vec<KeySignature>,
    pub approvals: Approvals,
}

impl SignedConfig {
    pub fn verify(&self, network: &Network) -> Result<(), IssuerError> {
        let Self { config, signatures, approvals } = self;
        config.check_limits()?;
        let (id, committee) = (config.compute_id(network.get_id()), network.get_committee());
        for (role, signers) in
            [OrderState::Frozen, OrderState::Seized].map(|state| config.get_signers(state))
        {
            signers.verify_signatures(role, &id, signatures)?;
        }
        Ok(approvals.verify(committee, &id.0)?)
    }
}

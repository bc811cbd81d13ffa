//! What a configuration that discards the earlier ones keeps about their seizures.

use borsh::{BorshDeserialize, BorshSerialize};

use super::SeizureBound;
use crate::Address;

/// The issuer states it, and operators approve it. A false one does no more harm than the end of a seizure, which
/// the same signatures can cause. Both lists ascend by address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeizureHistory {
    /// The stored bounds of the baseline's seizures that were in force at the draft. A validator cannot select
    /// them itself, because it may have missed a configuration under which the owner has paid.
    pub bounds: Vec<(Address, SeizureBound)>,
    /// The accounts whose seizures have ended, and may have been reissued. `None` if they do not fit.
    pub ended_seizures: Option<Vec<Address>>,
    /// The first treasury of every earlier configuration, if that is known and has never changed.
    pub sole_treasury: Option<Address>,
}

impl SeizureHistory {
    pub fn find_bound(&self, address: &Address) -> Option<SeizureBound> {
        let index = self.bounds.binary_search_by_key(address, |(key, _)| *key).ok()?;
        Some(self.bounds[index].1)
    }

    /// Returns whether another treasury than `payer` may have reissued an ended seizure of `address`.
    pub fn may_have_former_reissue(&self, address: &Address, payer: &Address) -> bool {
        self.sole_treasury.as_ref() != Some(payer)
            && self.ended_seizures.as_ref().is_none_or(|ended| ended.binary_search(address).is_ok())
    }
}

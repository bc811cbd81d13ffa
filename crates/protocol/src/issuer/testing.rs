//! The issuer of a [`TestNetwork`]. Two of the keys 0 to 2 freeze, and the keys 2 and 3 seize.

use std::sync::Arc;

use quorumpay_crypto::{SigningKey, sha256};

use super::{
    IssuerConfig, KeySignature, Order, OrderList, OrderState, SignedConfig, SignedOrders, Signers,
};
use crate::{EntryId, NetworkEntry, testing::TestNetwork};

fn sign_id(keys: &[u8], id: &EntryId) -> Vec<KeySignature> {
    keys.iter().map(|key| KeySignature::sign(&TestNetwork::derive_issuer_key(*key), id)).collect()
}

impl TestNetwork {
    pub fn derive_issuer_key(index: u8) -> SigningKey {
        SigningKey::from_seed(&sha256(&[b"issuer", &[index]]))
    }

    pub fn build_order_list(
        version: u64,
        state: OrderState,
        accounts: impl IntoIterator<Item = usize>,
    ) -> OrderList {
        let addresses = accounts.into_iter().map(Self::derive_address).collect();
        OrderList { order: Order { version, state }, reference: "case 1".into(), addresses }
    }

    pub fn sign_issuer_config(&self, number: u64, baseline: Vec<OrderList>) -> NetworkEntry {
        self.sign_keeping_config(number, None, baseline)
    }

    pub fn sign_keeping_config(
        &self,
        number: u64,
        keeps_seizures_from: Option<u64>,
        baseline: Vec<OrderList>,
    ) -> NetworkEntry {
        let build_signers = |keys: &[u8]| Signers {
            threshold: 2,
            keys: keys.iter().map(|key| Self::derive_issuer_key(*key).get_public_key()).collect(),
        };
        let (freezing, seizing) = (build_signers(&[0, 1, 2]), build_signers(&[2, 3]));
        let config = IssuerConfig {
            number,
            freezing,
            seizing,
            treasuries: Vec::new(),
            baseline,
            keeps_seizures_from,
            history: None,
        };
        self.sign_config(config)
    }

    /// `config` has the keys of [`Self::sign_issuer_config`].
    pub fn sign_config(&self, config: IssuerConfig) -> NetworkEntry {
        let id = config.compute_id(self.network.get_id());
        let approvals = self.approve(&id.0);
        let signatures = sign_id(&[1, 2, 3], &id);
        NetworkEntry::IssuerConfig(Arc::new(SignedConfig { config, signatures, approvals }))
    }

    /// Signs `list` under `config`, with exactly the keys that its state needs.
    pub fn sign_orders(&self, config: &NetworkEntry, list: OrderList) -> NetworkEntry {
        let keys = if list.order.state == OrderState::Seized { [2, 3] } else { [0, 1] };
        let config_id = config.compute_id(self.network.get_id());
        let mut signed = SignedOrders { config_id, list, signatures: Vec::new() };
        signed.signatures = sign_id(&keys, &signed.compute_id());
        NetworkEntry::Orders(Arc::new(signed))
    }
}

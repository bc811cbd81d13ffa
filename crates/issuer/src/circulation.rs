//! The part of the supply that the issuer's reserve must cover.

use std::collections::BTreeSet;

use quorumpay_protocol::{Amount, issuer::OrderState};
use serde::Serialize;

use crate::{Error, IssuerClient};

/// It is exact while no payment to or from these accounts is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Circulation {
    /// The balances of the configuration's treasuries that are not seized.
    pub treasury: Amount,
    /// What seized accounts can never spend.
    pub stranded: Amount,
    /// The rest of the supply. Frozen balances are part of it.
    pub circulating: Amount,
}

impl IssuerClient {
    pub async fn fetch_circulation(&self) -> Result<Circulation, Error> {
        let (_, config) = self.get_table().get_orders().get_config().ok_or(Error::NoIssuer)?;
        let index = self.build_order_index();
        let seized =
            index.iter_restricted().filter(|(_, list)| list.order.state == OrderState::Seized);
        let addresses =
            BTreeSet::from_iter(seized.map(|(address, _)| address).chain(&config.treasuries));
        let (network, mut treasury, mut stranded) = (self.get_network(), 0u64, 0u64);
        for quorum in self.fetch_quorums(&Vec::from_iter(addresses.into_iter().copied())).await? {
            let (sum, amount) = match quorum.compute_stranded(network.get_committee()) {
                Some(amount) => (&mut stranded, amount),
                None => (&mut treasury, quorum.compute_balance(network.get_committee())),
            };
            *sum = sum.saturating_add(amount.0);
        }
        let circulating =
            network.get_file().genesis.supply.0.saturating_sub(treasury).saturating_sub(stranded);
        let [treasury, stranded, circulating] = [treasury, stranded, circulating].map(Amount);
        Ok(Circulation { treasury, stranded, circulating })
    }
}

impl std::fmt::Display for Circulation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { treasury, stranded, circulating } = self;
        write!(
            formatter,
            "circulating: {circulating}, with {treasury} in treasuries and {stranded} stranded"
        )
    }
}

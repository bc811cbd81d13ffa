//! The columns of an export that keep a new genesis from reviving frozen and seized balances. A checkpoint
//! has no orders of the issuer, so they come from the validators.

use std::{sync::Arc, time::Duration};

use quorumpay_issuer::{StoredOrders, fetch_stored_orders};
use quorumpay_protocol::{Amount, Network, checkpoint::Row, issuer::OrderState};
use serde::Serialize;

use crate::{commands::audit::AuditorArguments, console::Console};

/// 150,000 orders take under a second.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A network without an issuer has neither column.
#[derive(Serialize)]
pub struct OrderColumns {
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<&'static str>,
    /// What `genesis build` reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<Amount>,
}

pub struct ExportedOrders {
    stored: StoredOrders,
    frozen_sum: Amount,
    seized_sum: Amount,
}

impl ExportedOrders {
    /// Without the auditor's key or any validator, the orders are unknown.
    pub async fn fetch(network: &Arc<Network>, auditor: &AuditorArguments) -> Self {
        let stored = match auditor.load_credential(network) {
            Ok(credential) => fetch_stored_orders(network.clone(), credential, TIMEOUT).await,
            Err(_) => StoredOrders::default(),
        };
        Self { stored, frozen_sum: Amount::ZERO, seized_sum: Amount::ZERO }
    }

    pub fn add_row(&mut self, Row { address, state }: &Row) -> OrderColumns {
        let orders = self.stored.table.get_orders();
        if self.stored.source_count == 0 {
            return OrderColumns { order: Some("unknown"), amount: None };
        }
        let (order, sum) = match orders.get_order(address).map(|order| order.state) {
            _ if orders.get_config().is_none() => {
                return OrderColumns { order: None, amount: None };
            }
            None | Some(OrderState::Unfrozen) => {
                return OrderColumns { order: Some(""), amount: Some(state.balance) };
            }
            Some(OrderState::Permitted(_) | OrderState::Frozen) => ("frozen", &mut self.frozen_sum),
            Some(OrderState::Seized) => ("seized", &mut self.seized_sum),
        };
        sum.0 = sum.0.saturating_add(state.balance.0);
        OrderColumns { order: Some(order), amount: Some(Amount::ZERO) }
    }

    pub fn print_notices(&self, network: &Network, console: Console) {
        let Self { stored: StoredOrders { source_count, .. }, frozen_sum, seized_sum } = *self;
        if source_count == 0 {
            console.print_notice(
                "the column `order` is unknown: the issuer's orders need an auditor's key and a running validator",
            );
        } else if source_count < network.get_committee().get_quorum() {
            console.print_notice(format_args!(
                "the issuer's orders are those of {source_count} validator(s), which is no quorum, so one may be missing"
            ));
        }
        if [frozen_sum, seized_sum] != [Amount::ZERO; 2] {
            console.print_notice(format_args!(
                "the column `amount` omits {frozen_sum} in frozen accounts and {seized_sum} in seized ones"
            ));
        }
    }
}

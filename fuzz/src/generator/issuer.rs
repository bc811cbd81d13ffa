//! The issuer's configurations and orders, and the messages that carry them.

use std::sync::Arc;

use quorumpay_protocol::{
    NetworkEntry,
    issuer::{Order, OrderList, OrderState},
    message::{ReadRequest, Request},
};

use super::{Generator, TEST};

impl Generator<'_> {
    fn generate_order_list(&mut self) -> OrderList {
        let slot = self.generate_slot();
        let id = self.generate_transfer_for(slot).transfer.compute_id(TEST.network.get_id());
        let state = self.choose_item(&[
            OrderState::Unfrozen,
            OrderState::Permitted(id),
            OrderState::Frozen,
            OrderState::Seized,
        ]);
        OrderList {
            order: Order { version: self.generate_integer(), state },
            reference: "r".repeat(self.choose_item(&[1, 1, 128, 0, 129])),
            addresses: self.generate_list(Self::generate_address),
        }
    }

    pub(super) fn generate_network_entry(&mut self) -> NetworkEntry {
        let number = self.choose_item(&[1, 1, 2, u64::MAX]);
        let baseline = (number > 1).then(|| self.generate_list(Self::generate_order_list));
        let kept_number = self.choose_item(&[None, None, Some(1), Some(2)]).filter(|_| number > 1);
        let config = TEST.sign_keeping_config(number, kept_number, baseline.unwrap_or_default());
        let mut entry = match self.choose_rarely(2) {
            true => config,
            false => TEST.sign_orders(&config, self.generate_order_list()),
        };
        if let (NetworkEntry::Orders(signed), true) = (&mut entry, self.choose_rarely(8)) {
            Arc::make_mut(signed).signatures.pop();
        }
        entry
    }

    pub(super) fn generate_entry_request(&mut self) -> Request {
        match self.choose_index(6) {
            5 => self.generate_key_change_request(),
            0 if self.choose_rarely(4) => Request::ListUndoneOrders,
            0 => Request::ListNetworkEntries { start: self.generate_integer() },
            1 => Request::FindMissingEntries(self.generate_list(|this| {
                this.generate_network_entry().compute_id(TEST.network.get_id())
            })),
            2 => Request::QueryOrders(ReadRequest {
                nonce: [0; 16],
                addresses: self.generate_long_list(Self::generate_address),
            }),
            _ => Request::SubmitNetworkEntries(self.generate_list(Self::generate_network_entry)),
        }
    }
}

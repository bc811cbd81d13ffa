//! Configurations, orders and acknowledged accounts, as the commands print them.

use std::{collections::BTreeMap, fmt};

use quorumpay_issuer::{OrderIndex, Proposal, list_order_lists};
use quorumpay_protocol::{
    Address, Amount, EntryId, Network, NetworkEntry, Sequence, TransferId,
    issuer::{AcknowledgmentQuorum, IssuerConfig, OrderState, PendingDebit, Signers},
};
use serde::Serialize;

use crate::text::OutputView;

/// A summary lists the addresses of an order only up to this number.
const MAX_SUMMARIZED_ADDRESSES: usize = 5;

pub fn describe_state(state: Option<OrderState>) -> &'static str {
    match state {
        None | Some(OrderState::Unfrozen) => "unfrozen",
        Some(OrderState::Permitted(_) | OrderState::Frozen) => "frozen",
        Some(OrderState::Seized) => "seized",
    }
}

#[derive(Serialize)]
pub struct OrderView {
    state: &'static str,
    permitted_transfer_id: Option<TransferId>,
    reference: Option<String>,
}

impl OrderView {
    pub fn new(state: Option<OrderState>, reference: Option<&String>) -> Self {
        let permitted_transfer_id =
            if let Some(OrderState::Permitted(id)) = state { Some(id) } else { None };
        Self { state: describe_state(state), permitted_transfer_id, reference: reference.cloned() }
    }
}

impl fmt::Display for OrderView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.state)?;
        self.permitted_transfer_id
            .iter()
            .try_for_each(|id| write!(formatter, " except for transfer {id}"))?;
        self.reference
            .iter()
            .try_for_each(|reference| write!(formatter, ", reference {reference:?}"))
    }
}

#[derive(Serialize)]
struct SignersView {
    threshold: u8,
    keys: Vec<String>,
}

#[derive(Serialize)]
pub struct ConfigView {
    id: EntryId,
    number: u64,
    freezing: SignersView,
    seizing: SignersView,
    treasuries: Vec<String>,
    /// The seizures of the configurations from this number on stay valid.
    keeps_seizures_from: Option<u64>,
    /// The baseline's seizures that keep their stored quorum.
    kept_bound_count: usize,
}

impl ConfigView {
    pub fn new(network: &Network, config: &IssuerConfig) -> Self {
        let [freezing, seizing] =
            [&config.freezing, &config.seizing].map(|Signers { threshold, keys }| SignersView {
                threshold: *threshold,
                keys: keys.iter().map(hex::encode).collect(),
            });
        let treasuries =
            config.treasuries.iter().map(|each| network.format_address(each)).collect();
        Self {
            id: config.compute_id(network.get_id()),
            number: config.number,
            freezing,
            seizing,
            treasuries,
            keeps_seizures_from: config.keeps_seizures_from,
            kept_bound_count: config.history.as_ref().map_or(0, |history| history.bounds.len()),
        }
    }
}

impl fmt::Display for ConfigView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "configuration {}, id {}", self.number, self.id)?;
        for (role, SignersView { threshold, keys }) in
            [("freezing", &self.freezing), ("seizing", &self.seizing)]
        {
            write!(formatter, "\n{role}: {threshold} of\n  {}", keys.join("\n  "))?;
        }
        write!(formatter, "\ntreasuries:\n  {}", self.treasuries.join("\n  "))?;
        if self.kept_bound_count > 0 {
            write!(
                formatter,
                "\n{} seizure(s) keep their stranded amounts",
                self.kept_bound_count
            )?;
        }
        self.keeps_seizures_from.iter().try_for_each(|number| {
            write!(formatter, "\nthe seizures of configuration {number} and later stay valid")
        })
    }
}

#[derive(Serialize)]
struct ListView {
    #[serde(flatten)]
    order: OrderView,
    /// Usually the Unix time of the draft in milliseconds. A much higher one would outrank later orders.
    version: u64,
    addresses: Vec<String>,
}

/// The alternate form of its text has every address.
#[derive(Serialize)]
pub struct ProposalView {
    config: Option<ConfigView>,
    /// For a configuration, its baseline.
    orders: Vec<ListView>,
}

impl ProposalView {
    pub fn new(network: &Network, proposal: &Proposal) -> Self {
        let config = proposal.get_entries().iter().find_map(|entry| match entry {
            NetworkEntry::IssuerConfig(signed) => Some(ConfigView::new(network, &signed.config)),
            _ => None,
        });
        let lists = list_order_lists(proposal.get_entries().to_vec());
        let groups = lists.chunk_by(|a, b| (a.order, &a.reference) == (b.order, &b.reference));
        let orders = groups.map(|group| ListView {
            order: OrderView::new(Some(group[0].order.state), Some(&group[0].reference)),
            version: group[0].order.version,
            addresses: group
                .iter()
                .flat_map(|list| &list.addresses)
                .map(|each| network.format_address(each))
                .collect(),
        });
        Self { config, orders: orders.collect() }
    }
}

impl fmt::Display for ProposalView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.config {
            Some(config) => write!(
                formatter,
                "{config}\nall {}orders end, except {} list(s):",
                if config.keeps_seizures_from.is_some() { "other " } else { "" },
                self.orders.len()
            )?,
            None => formatter.write_str("orders:")?,
        }
        for ListView { order, version, addresses } in &self.orders {
            write!(formatter, "\n{} address(es) {order}, version {version}", addresses.len())?;
            if formatter.alternate() || addresses.len() <= MAX_SUMMARIZED_ADDRESSES {
                addresses.iter().try_for_each(|address| write!(formatter, "\n  {address}"))?;
            }
        }
        Ok(())
    }
}

#[derive(Serialize)]
pub struct LockView {
    pub transfer_id: TransferId,
    pub total: Amount,
    /// Only `status` fetches them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outputs: Vec<OutputView>,
}

/// What a quorum has acknowledged about one account.
#[derive(Serialize)]
pub struct AccountView {
    address: String,
    #[serde(flatten)]
    order: OrderView,
    next_sequence: Sequence,
    pub balance: Amount,
    pub stranded: Option<Amount>,
    /// For a frozen account, the transfers of which one may still settle.
    pub locks: Vec<LockView>,
    /// Whether any other transfer for `next_sequence` may be that one.
    pub has_unknown_lock: bool,
}

impl AccountView {
    /// It omits the locks of an account that is not frozen, which are usually about to settle.
    pub fn new(
        network: &Network,
        index: &OrderIndex,
        address: &Address,
        quorum: &AcknowledgmentQuorum,
    ) -> Self {
        let view = Self::with_locks(network, index, address, quorum);
        match quorum.members[0].1.is_frozen() {
            true => view,
            false => Self { locks: Vec::new(), has_unknown_lock: false, ..view },
        }
    }

    pub fn with_locks(
        network: &Network,
        index: &OrderIndex,
        address: &Address,
        quorum: &AcknowledgmentQuorum,
    ) -> Self {
        let (committee, order) = (network.get_committee(), quorum.get_order());
        let list = index.find_list(address).filter(|list| Some(list.order) == order);
        let pending = quorum.members.iter().map(|(_, account)| account.pending);
        let locks = BTreeMap::from_iter(pending.clone().filter_map(|pending| match pending {
            PendingDebit::Locked { transfer_id, total } => Some((transfer_id, total)),
            PendingDebit::None | PendingDebit::Unbounded | PendingDebit::AtMost(_) => None,
        }));
        Self {
            address: network.format_address(address),
            order: OrderView::new(order.map(|order| order.state), list.map(|list| &list.reference)),
            next_sequence: quorum.compute_sequence(committee),
            balance: quorum.compute_balance(committee),
            stranded: quorum.compute_stranded(committee),
            locks: (locks.into_iter())
                .map(|(transfer_id, total)| LockView { transfer_id, total, outputs: Vec::new() })
                .collect(),
            has_unknown_lock: pending.into_iter().any(|pending| {
                matches!(pending, PendingDebit::Unbounded | PendingDebit::AtMost(_))
            }),
        }
    }

    pub fn can_still_pay(&self) -> bool {
        self.has_unknown_lock || !self.locks.is_empty()
    }
}

impl fmt::Display for AccountView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, order, next_sequence, balance, .. } = self;
        write!(formatter, "{address}: {order}, balance {balance}")?;
        self.stranded.iter().try_for_each(|amount| write!(formatter, ", stranded {amount}"))?;
        for LockView { transfer_id, total, outputs } in &self.locks {
            write!(formatter, "\n  may still settle: transfer {transfer_id} of {total}")?;
            outputs.iter().try_for_each(|output| write!(formatter, "\n    {output}"))?;
        }
        if self.has_unknown_lock {
            write!(
                formatter,
                "\n  may still settle: any one transfer with sequence {next_sequence}"
            )?;
        }
        Ok(())
    }
}

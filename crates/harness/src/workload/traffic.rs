//! The `[[traffic]]` tables.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use quorumpay_protocol::limits::{MAX_MEMO_BYTES, MAX_OUTPUTS};
use serde::Deserialize;

use super::{KeyPath, Rate, Workload, WorkloadError, rate::RateValue};

/// Outputs of one payroll and hops of one chain: ten times the largest payroll in the targets.
const MAX_ARRIVAL_SIZE: u32 = 1_000_000;
/// Connections of one source over all shards: ten times the fan-in target.
const MAX_CONNECTIONS: usize = 1_000_000;
/// The largest amount with which the outputs of one transfer cannot overflow.
const MAX_AMOUNT: u64 = u64::MAX / MAX_OUTPUTS as u64;

/// One open-loop source with Poisson arrivals.
#[derive(Clone, Debug, PartialEq)]
pub struct Traffic {
    pub name: String,
    pub kind: TrafficKind,
    pub rate: Rate,
    pub senders: Selector,
    pub recipients: Recipients,
    /// Base units of one output, log-uniform.
    pub amount: RangeInclusive<u64>,
    pub memo_bytes: usize,
    pub interface: Interface,
    /// Connections over all shards, or `None` for as few as possible.
    pub connections: Option<usize>,
    /// Only a `payment` or `balance_read` source without [`Interface::Http`] has another than the default.
    pub client: ClientKind,
    /// The share of the payments whose wallet has just been opened.
    pub reopen_ratio: f64,
    /// The time from an `"sdk"` payment's arrival to its expiry.
    pub expires_in: Option<Duration>,
}

/// What one arrival is.
#[derive(Clone, Debug, PartialEq)]
pub enum TrafficKind {
    Payment,
    Payroll {
        outputs: u32,
    },
    Chain {
        hops: u32,
    },
    BalanceRead,
    Abandoned {
        deliver_to: usize,
    },
    /// `split` holds the relative sizes of at least two groups of validators.
    Equivocation {
        split: Vec<u32>,
        via_gateways: bool,
    },
    Overdraft,
    /// `miss_ratio` is the share that goes to another gateway than the one that settled the transfer.
    Replay {
        miss_ratio: f64,
    },
    InvalidSignature,
    SequenceGap {
        outputs: u32,
    },
}

impl TrafficKind {
    pub fn is_honest(&self) -> bool {
        self.is_payment()
            || matches!(self, Self::Chain { .. } | Self::BalanceRead | Self::Abandoned { .. })
    }

    /// Returns whether the source counts in the report's `payments`.
    pub fn is_payment(&self) -> bool {
        matches!(self, Self::Payment | Self::Payroll { .. })
    }

    /// Returns whether the source makes its senders unusable for other sources.
    pub fn has_exclusive_senders(&self) -> bool {
        matches!(self, Self::Equivocation { .. } | Self::Overdraft)
    }
}

/// How a source reaches the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    #[default]
    Stream,
    Http,
    Direct,
}

/// Which requests an arrival causes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientKind {
    /// One submission, or one unsigned read.
    #[default]
    Raw,
    /// Those of a wallet with default options, from the generator's state.
    Wallet,
    /// Those of a real wallet.
    Sdk,
}

/// A distribution over the genesis accounts `first..first + count`, of which there is at least one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Selector {
    pub first: u32,
    pub count: u32,
    /// The Zipf exponent, with `first` the busiest account, or `None` for a uniform distribution.
    pub zipf_exponent: Option<f64>,
}

impl Selector {
    pub fn get_range(&self) -> Range<u32> {
        self.first..self.first + self.count
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Recipients {
    Genesis(Selector),
    /// Addresses that no transfer has paid before.
    New,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TrafficTable {
    name: String,
    kind: KindName,
    rate: RateValue,
    #[serde(default)]
    senders: SelectorTable,
    #[serde(default)]
    recipients: SelectorTable,
    amount: Option<(u64, u64)>,
    #[serde(default)]
    memo_bytes: usize,
    #[serde(default)]
    interface: Interface,
    connections: Option<usize>,
    client: Option<ClientKind>,
    reopen_ratio: Option<f64>,
    expires_in_s: Option<f64>,
    outputs: Option<u32>,
    hops: Option<u32>,
    deliver_to: Option<usize>,
    split: Option<Vec<u32>>,
    via_gateways: Option<bool>,
    miss_ratio: Option<f64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Payment,
    Payroll,
    Chain,
    BalanceRead,
    Abandoned,
    Equivocation,
    Overdraft,
    Replay,
    InvalidSignature,
    SequenceGap,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct SelectorTable {
    distribution: Distribution,
    exponent: Option<f64>,
    first: Option<u32>,
    count: Option<u32>,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Distribution {
    #[default]
    Uniform,
    Zipf,
    New,
}

impl TrafficTable {
    /// Validates the table against `workload`, which holds the earlier sources.
    pub(super) fn validate(
        mut self,
        key_path: &KeyPath,
        workload: &Workload,
    ) -> Result<Traffic, WorkloadError> {
        if workload.traffic.iter().any(|traffic| traffic.name == self.name) {
            return Err(key_path.build_error("name", format!("repeats {:?}", self.name)));
        }
        let kind = self.take_kind(key_path, workload.validator_count)?;
        let (client, reopen_ratio) = self.validate_client(key_path, &kind)?;
        let expires_in = self.validate_expiry(key_path, client, kind == TrafficKind::Payment)?;
        let Recipients::Genesis(senders) = self.senders.validate(key_path, "senders", workload)?
        else {
            return Err(
                key_path.build_error("senders.distribution", "is \"new\", which has no funds")
            );
        };
        let (min, max) = self.amount.unwrap_or((10_000, 100_000_000));
        key_path.check_range("amount[0]", min, 1, MAX_AMOUNT)?;
        key_path.check_range("amount[1]", max, min, MAX_AMOUNT)?;
        let check_connections =
            |count| key_path.check_range("connections", count, 1, MAX_CONNECTIONS);
        Ok(Traffic {
            name: self.name,
            kind,
            rate: self.rate.validate(key_path)?,
            senders,
            recipients: self.recipients.validate(key_path, "recipients", workload)?,
            amount: min..=max,
            memo_bytes: key_path.check_range("memo_bytes", self.memo_bytes, 0, MAX_MEMO_BYTES)?,
            interface: self.interface,
            connections: self.connections.map(check_connections).transpose()?,
            client,
            reopen_ratio,
            expires_in,
        })
    }

    fn validate_expiry(
        &self,
        key_path: &KeyPath,
        client: ClientKind,
        is_payment: bool,
    ) -> Result<Option<Duration>, WorkloadError> {
        let Some(seconds) = self.expires_in_s else { return Ok(None) };
        if client != ClientKind::Sdk || !is_payment {
            return Err(
                key_path.build_error("expires_in_s", "needs a payment with `client` \"sdk\"")
            );
        }
        Ok(Some(Duration::from_secs_f64(key_path.check_range(
            "expires_in_s",
            seconds,
            0.001,
            86_400.0,
        )?)))
    }

    /// Returns `client` and `reopen_ratio`.
    fn validate_client(
        &self,
        key_path: &KeyPath,
        kind: &TrafficKind,
    ) -> Result<(ClientKind, f64), WorkloadError> {
        let (client, is_payment) = (self.client.unwrap_or_default(), *kind == TrafficKind::Payment);
        key_path.reject_unused(&[
            ("client", self.client.is_some() && !is_payment && *kind != TrafficKind::BalanceRead),
            ("reopen_ratio", self.reopen_ratio.is_some() && !is_payment),
        ])?;
        if client == ClientKind::Raw && self.reopen_ratio.is_some() {
            return Err(
                key_path.build_error("reopen_ratio", "needs `client` \"wallet\" or \"sdk\"")
            );
        }
        if client != ClientKind::Raw && self.interface == Interface::Http {
            return Err(
                key_path.build_error("interface", "is \"http\", which needs `client` \"raw\"")
            );
        }
        let reopen_ratio = self.reopen_ratio.unwrap_or(0.5);
        Ok((client, key_path.check_range("reopen_ratio", reopen_ratio, 0.0, 1.0)?))
    }

    fn take_kind(
        &mut self,
        key_path: &KeyPath,
        validator_count: usize,
    ) -> Result<TrafficKind, WorkloadError> {
        let take_size = |key, value| {
            key_path.check_range(key, key_path.take_required(key, value)?, 1, MAX_ARRIVAL_SIZE)
        };
        let kind = match self.kind {
            KindName::Payment => TrafficKind::Payment,
            KindName::Payroll => {
                TrafficKind::Payroll { outputs: take_size("outputs", &mut self.outputs)? }
            }
            KindName::Chain => TrafficKind::Chain { hops: take_size("hops", &mut self.hops)? },
            KindName::BalanceRead => TrafficKind::BalanceRead,
            KindName::Abandoned => {
                let deliver_to = key_path.take_required("deliver_to", &mut self.deliver_to)?;
                key_path.check_range("deliver_to", deliver_to, 0, validator_count)?;
                TrafficKind::Abandoned { deliver_to }
            }
            KindName::Equivocation => {
                let split = self.split.take().unwrap_or(vec![1, 1]);
                if !(2..=validator_count).contains(&split.len()) || split.contains(&0) {
                    let reason = format!("needs 2 to {validator_count} positive group sizes");
                    return Err(key_path.build_error("split", reason));
                }
                let via_gateways = self.via_gateways.take().unwrap_or(false);
                TrafficKind::Equivocation { split, via_gateways }
            }
            KindName::Overdraft => TrafficKind::Overdraft,
            KindName::Replay => {
                let miss_ratio = self.miss_ratio.take().unwrap_or(0.5);
                TrafficKind::Replay {
                    miss_ratio: key_path.check_range("miss_ratio", miss_ratio, 0.0, 1.0)?,
                }
            }
            KindName::SequenceGap => {
                let outputs = self.outputs.take().unwrap_or(1);
                TrafficKind::SequenceGap {
                    outputs: key_path.check_range("outputs", outputs, 1, MAX_OUTPUTS as u32)?,
                }
            }
            KindName::InvalidSignature => TrafficKind::InvalidSignature,
        };
        key_path.reject_unused(&[
            ("outputs", self.outputs.is_some()),
            ("hops", self.hops.is_some()),
            ("deliver_to", self.deliver_to.is_some()),
            ("split", self.split.is_some()),
            ("via_gateways", self.via_gateways.is_some()),
            ("miss_ratio", self.miss_ratio.is_some()),
        ])?;
        Ok(kind)
    }
}

impl SelectorTable {
    fn validate(
        &self,
        key_path: &KeyPath,
        key: &str,
        workload: &Workload,
    ) -> Result<Recipients, WorkloadError> {
        let key_path = KeyPath(format!("{}{key}.", key_path.0));
        let is_new = self.distribution == Distribution::New;
        let is_zipf = self.distribution == Distribution::Zipf;
        key_path.reject_unused(&[
            ("exponent", !is_zipf && self.exponent.is_some()),
            ("first", is_new && self.first.is_some()),
            ("count", is_new && self.count.is_some()),
        ])?;
        if is_new {
            return Ok(Recipients::New);
        }
        let first = self.first.unwrap_or(0);
        let count = self.count.unwrap_or(workload.account_count.saturating_sub(first));
        key_path.check_accounts(first, count, workload.account_count)?;
        let exponent = key_path.check_range("exponent", self.exponent.unwrap_or(1.0), 0.0, 10.0)?;
        Ok(Recipients::Genesis(Selector {
            first,
            count,
            zipf_exponent: is_zipf.then_some(exponent),
        }))
    }
}

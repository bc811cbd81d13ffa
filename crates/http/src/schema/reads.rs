//! Accounts, slots and the network description.

use quorumpay_driver::check_address_count;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use quorumpay_protocol::{
    AccountState, KeyChange, Network, Signed, ValidatorIndex, codec,
    limits::KEY_CHANGE_PAGE_LENGTH,
    message::{self, ReadReply, ReadRequest},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amount, Bytes32, FieldError, Integer, Signature, SignedTransfer};
use crate::server_url::remove_credentials;

/// An account that was never credited has zeros.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub balance: Amount,
    pub next_sequence: Integer,
    /// The number of outputs that the account has received.
    pub credit_count: Integer,
}

impl From<AccountState> for Account {
    fn from(state: AccountState) -> Self {
        Self {
            balance: Amount(state.balance),
            next_sequence: state.next_sequence.into(),
            credit_count: Integer(state.credit_count),
        }
    }
}

impl From<Account> for AccountState {
    fn from(Account { balance, next_sequence, credit_count }: Account) -> Self {
        Self {
            balance: balance.0,
            next_sequence: next_sequence.into(),
            credit_count: credit_count.0,
        }
    }
}

/// One validator's signed statement of an account. The client verifies the signature.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedAccount {
    /// The signer's index in the committee.
    pub validator: u8,
    pub account: Account,
    pub signature: Signature,
}

impl SignedAccount {
    /// Returns `None` if `reply` has no account.
    pub fn new(reply: Signed<ReadReply>) -> Option<Self> {
        let account = (*reply.body.accounts.first()?).into();
        Some(Self { validator: reply.signer.0, account, signature: Signature(reply.signature) })
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedAccounts {
    /// The replies of at least a quorum of distinct validators.
    pub replies: Vec<SignedAccount>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedReadRequest {
    /// 16 random bytes in hexadecimal, which each signature covers.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub nonce: [u8; 16],
    #[schema(min_items = 1, max_items = 1024)]
    pub addresses: Vec<String>,
}

impl SignedReadRequest {
    pub fn new(network: &Network, request: &ReadRequest) -> Self {
        let addresses = request.addresses.iter().map(|address| network.format_address(address));
        Self { nonce: request.nonce, addresses: addresses.collect() }
    }

    pub fn parse(&self, network: &Network) -> Result<ReadRequest, FieldError> {
        check_address_count(self.addresses.len())
            .map_err(|error| FieldError::new("addresses", error))?;
        let addresses = self.addresses.iter().enumerate().map(|(index, text)| {
            let address = network.parse_address(text);
            address.map_err(|error| FieldError::new(format_args!("addresses[{index}]"), error))
        });
        Ok(ReadRequest { nonce: self.nonce, addresses: addresses.collect::<Result<_, _>>()? })
    }
}

/// One validator's signed statement of several accounts. The client verifies the signature.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedRead {
    /// The signer's index in the committee.
    pub validator: u8,
    /// In the order of the request.
    pub accounts: Vec<Account>,
    pub signature: Signature,
}

impl From<Signed<ReadReply>> for SignedRead {
    fn from(Signed { signer, body, signature }: Signed<ReadReply>) -> Self {
        let accounts = body.accounts.into_iter().map(Into::into).collect();
        Self { validator: signer.0, accounts, signature: Signature(signature) }
    }
}

impl From<SignedRead> for Signed<ReadReply> {
    fn from(SignedRead { validator, accounts, signature }: SignedRead) -> Self {
        let body = ReadReply { accounts: accounts.into_iter().map(Into::into).collect() };
        Self { signer: ValidatorIndex(validator), body, signature: signature.0 }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedReads {
    /// The replies of at least a quorum of distinct validators.
    pub replies: Vec<SignedRead>,
}

/// `locked` means that the validator holds a lock or an equivocation proof for the slot.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SlotState {
    Applied,
    SequenceGap,
    Unlocked,
    Locked,
}

/// One validator's signed statement of a slot. The client verifies the signature.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedSlotState {
    /// The signer's index in the committee.
    pub validator: u8,
    pub state: SlotState,
    pub signature: Signature,
}

impl From<Signed<message::SlotState>> for SignedSlotState {
    fn from(signed: Signed<message::SlotState>) -> Self {
        let state = match signed.body {
            message::SlotState::Applied => SlotState::Applied,
            message::SlotState::SequenceGap => SlotState::SequenceGap,
            message::SlotState::Unlocked => SlotState::Unlocked,
            message::SlotState::Locked => SlotState::Locked,
        };
        Self { validator: signed.signer.0, state, signature: Signature(signed.signature) }
    }
}

/// One sequence of an account at all validators that answered. The counts are not signed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SlotReport {
    pub reply_count: u16,
    /// Validators that have applied a certificate for the sequence.
    pub applied_count: u16,
    /// Validators that have not applied an earlier sequence.
    pub gap_count: u16,
    /// The states at a quorum of distinct validators or more. A quorum of valid `unlocked` states
    /// permits signing for the sequence.
    pub states: Vec<SignedSlotState>,
    /// The transfers that validators have locked. Two are an equivocation.
    #[schema(max_items = 2)]
    pub transfers: Vec<SignedTransfer>,
    /// The validators that have locked the first of `transfers`, which has the most locks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_lock_count: Option<u16>,
    /// The sender's signature of the sequence's revocation, if a validator stores it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revocation: Option<Signature>,
}

/// The network file without the binary endpoints. Compute the network id from it, and compare that
/// with the id that you trust.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NetworkDescription {
    pub network_id: Bytes32,
    pub version: u32,
    pub name: String,
    pub address_prefix: String,
    pub epoch: Integer,
    /// The address that receives opening fees. The network id covers neither it nor `opening_fee`,
    /// so pay only what `/v1/preflights` proves.
    pub fee_account: Option<String>,
    pub opening_fee: Amount,
    pub genesis: Genesis,
    /// The seats in index order, each with its genesis key.
    pub validators: Vec<Validator>,
    pub gateways: Vec<Gateway>,
    /// Base URLs of indexers.
    pub indexers: Vec<String>,
}

/// Up to 16 changes of validators' keys. Verify each against the keys that you trust so far.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyChanges {
    /// The binary encoding of the list, in base64.
    #[schema(format = Byte)]
    pub key_changes: String,
}

impl KeyChanges {
    /// Returns the page of `network` from the index `start`.
    pub fn new(network: &Network, start: usize) -> Self {
        let changes = network.get_committee().list_key_changes().into_iter();
        let page = Vec::from_iter(changes.skip(start).take(KEY_CHANGE_PAGE_LENGTH));
        Self { key_changes: BASE64_STANDARD.encode(codec::encode(&page)) }
    }

    /// Converts the changes without verifying them.
    pub fn parse(&self) -> anyhow::Result<Vec<Arc<KeyChange>>> {
        Ok(KeyChange::read_page(&mut &BASE64_STANDARD.decode(&self.key_changes)?[..])?)
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Genesis {
    pub account_count: Integer,
    pub supply: Amount,
    pub file_hash: Bytes32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Validator {
    pub name: String,
    pub public_key: Bytes32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Gateway {
    pub http_url: String,
}

impl NetworkDescription {
    pub fn new(network: &Network) -> Self {
        let file = network.get_file();
        let validators = (file.validators.iter()).map(|entry| Validator {
            name: entry.name.clone(),
            public_key: Bytes32(entry.public_key),
        });
        let urls =
            file.gateways.iter().filter_map(|entry| remove_credentials(entry.http_url.as_ref()?));
        Self {
            network_id: Bytes32(network.get_id().0),
            version: file.version,
            name: file.name.clone(),
            address_prefix: file.address_prefix.into(),
            epoch: Integer(file.epoch),
            fee_account: file.fee_account.clone(),
            opening_fee: Amount(file.opening_fee),
            genesis: Genesis {
                account_count: Integer(file.genesis.account_count),
                supply: Amount(file.genesis.supply),
                file_hash: Bytes32(file.genesis.file_hash),
            },
            validators: validators.collect(),
            gateways: urls.map(|http_url| Gateway { http_url }).collect(),
            indexers: file.indexers.iter().filter_map(|url| remove_credentials(url)).collect(),
        }
    }
}

//! Replaces the stranded balance of a seized account by an ordinary payment from the treasury.
//!
//! The treasury's certificates are the only record: each reissue has a memo that names the seized account. So
//! no file can disagree with the payments, whenever a command is killed.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, verify_signature};
use quorumpay_protocol::{
    Address, Amount, Domain, Hash, Memo, Network, Output, Sequence, Signature, SigningKey,
    limits::MAX_MEMO_BYTES,
};
use quorumpay_wallet::{Payment, WalletHandle};

use crate::Error;

const MEMO_PREFIX: &str = "reissue ";

/// An owner's request to seize `address`, and to reissue its balance to `recipient`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    address: Address,
    recipient: Address,
    signature: Signature,
}

impl RecoveryRequest {
    pub fn sign(network: &Network, key: &SigningKey, recipient: Address) -> Self {
        let address = Address::from(key);
        Self {
            address,
            recipient,
            signature: key.sign(&compute_digest(network, address, recipient)),
        }
    }

    /// Returns the address and the recipient.
    pub fn verify(&self, network: &Network) -> Result<(Address, Address), Error> {
        let Self { address, recipient, signature } = *self;
        let digest = compute_digest(network, address, recipient);
        verify_signature(&SignedDigest { public_key: address.0, digest, signature })
            .then_some((address, recipient))
            .ok_or(Error::InvalidRequest)
    }
}

fn compute_digest(network: &Network, address: Address, recipient: Address) -> Hash {
    Domain::RecoveryRequest.hash(&[&network.get_id().0, &address.0, &recipient.0])
}

/// The reissues for one seized account.
pub struct Reissue {
    /// [`MEMO_PREFIX`] and the end of the address, which covers 246 bits of its key.
    memo: String,
}

impl Reissue {
    pub fn new(network: &Network, seized: &Address) -> Self {
        let text = network.format_address(seized);
        let suffix = &text[text.len() - (MAX_MEMO_BYTES - MEMO_PREFIX.len())..];
        Self { memo: format!("{MEMO_PREFIX}{suffix}") }
    }

    pub fn get_memo(&self) -> &str {
        &self.memo
    }

    /// Waits for the unfinished payments of `treasury`, and adds up the reissues among all of its transfers.
    /// A restored wallet lacks the earlier ones, for which `earlier_sum` then stands.
    pub async fn sum_payments(
        &self,
        treasury: &WalletHandle,
        earlier_sum: Option<Amount>,
    ) -> Result<Amount, Error> {
        let (end, mut sum) = (treasury.synchronize().await?.next_sequence, 0u64);
        for sequence in (0..end.0).rev() {
            let Some(stored) = treasury.read_transfer(Sequence(sequence)).await? else {
                let earlier_sum = earlier_sum.ok_or(Error::MissingTransfer(sequence))?;
                return Ok(Amount(sum.saturating_add(earlier_sum.0)));
            };
            let outputs = stored.certificate.transfer.get_outputs().iter();
            let reissues = outputs.filter(|output| output.memo.as_bytes() == self.memo.as_bytes());
            sum = reissues.fold(sum, |sum, output| sum.saturating_add(output.amount.0));
        }
        Ok(Amount(sum))
    }

    /// Returns the payment that raises the `reissued` sum to the proven `stranded` amount, if it is lower. Its key
    /// depends on that sum and not on `recipient`, so two commands that have read the same sum make one payment.
    pub fn plan_payment(
        &self,
        reissued: Amount,
        stranded: Amount,
        recipient: Address,
    ) -> Option<Payment> {
        let amount = stranded.checked_sub(reissued).filter(|amount| *amount > Amount::ZERO)?;
        let key =
            format!("{} after {reissued}", self.memo).parse().expect("it has at most 92 bytes");
        let memo = Memo::new(self.memo.as_bytes()).expect("it has MAX_MEMO_BYTES");
        Some(Payment { key, output: Output { recipient, amount, memo } })
    }
}

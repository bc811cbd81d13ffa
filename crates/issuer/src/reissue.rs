//! Replaces the stranded balance of a seized account by an ordinary payment from the treasury.
//!
//! The treasury's certificates are the only record: each reissue has a memo that names the seized account. So
//! no file can disagree with the payments, whenever a command is killed.
//!
//! Two devices of the treasury detect a repeat only if its recipient and amount are equal. So a **reservation**
//! precedes each reissue: a payment of the treasury to itself that is equal on all devices, and that only one makes.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, sha256, verify_signature};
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
    /// `earlier_sum` stands for those of a former treasury, and for those before a restore, which require it.
    pub async fn sum_payments(
        &self,
        treasury: &WalletHandle,
        earlier_sum: Option<Amount>,
    ) -> Result<Amount, Error> {
        let end = treasury.synchronize().await?.next_sequence;
        let mut sum = earlier_sum.unwrap_or_default().0;
        for sequence in (0..end.0).rev() {
            let Some(stored) = treasury.read_transfer(Sequence(sequence)).await? else {
                earlier_sum.ok_or(Error::MissingTransfer(sequence))?;
                break;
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

    /// Returns the reservation of the reissue that follows the `reissued` sum. Its memo is unique too, because
    /// a restored wallet compares only outputs.
    pub fn plan_reservation(&self, reissued: Amount, treasury: Address) -> Payment {
        let hash = hex::encode(sha256(&[self.memo.as_bytes(), &reissued.0.to_le_bytes()]));
        let name = &format!("reservation {hash}")[..MAX_MEMO_BYTES];
        let memo = Memo::new(name.as_bytes()).expect("it has MAX_MEMO_BYTES");
        let key = name.parse().expect("a key can be as long as a memo");
        Payment { key, output: Output { recipient: treasury, amount: Amount(1), memo } }
    }
}

//! Replaces the stranded balance of a seized account by an ordinary payment from the treasury.
//!
//! The treasury's certificates are the only record: each reissue has a memo that names the seized account. So
//! no file can disagree with the payments, whenever a command is killed.
//!
//! Two devices of the treasury detect a repeat only if its recipient and amount are equal. So a **reservation**
//! precedes each reissue: a payment of the treasury to itself that is equal on all devices, and that only one makes.

use std::collections::{HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, sha256, verify_signature};
use quorumpay_protocol::{
    Address, Amount, Domain, Hash, Memo, Network, Output, Sequence, Signature, SigningKey,
    Transfer, limits::MAX_MEMO_BYTES,
};
use quorumpay_wallet::{MAX_FETCHED_CERTIFICATES, Payment, Wallet};

use crate::Error;

const MEMO_PREFIX: &str = Payment::REISSUE_MEMO_PREFIX;
const RESERVATION_PREFIX: &str = "reservation ";
const RESERVATION_AMOUNT: Amount = Amount(1);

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

    /// Waits for the unfinished payments of `treasury`, and adds up the reissues among all of its transfers. An
    /// indexer supplies those that the wallet lacks, and a gap is an error.
    pub async fn sum_payments(&self, treasury: &Wallet) -> Result<Amount, Error> {
        let end = treasury.synchronize().await?.next_sequence.0;
        let (mut counter, mut sequence) = (ReissueCounter::new(&self.memo), 0);
        while sequence < end {
            if let Some(stored) = treasury.read_transfer(Sequence(sequence)).await? {
                counter.add_transfer(&stored.certificate.transfer);
                sequence += 1;
                continue;
            }
            let sequences = Vec::from_iter((sequence..end).take(MAX_FETCHED_CERTIFICATES));
            let certificates = match treasury.fetch_certificates(&sequences).await {
                Ok(certificates) if !certificates.is_empty() => certificates,
                result => {
                    let cause = result
                        .map_or_else(|error| error.to_string(), |_| "no indexer retains it".into());
                    return Err(Error::MissingTransfer { sequence, cause });
                }
            };
            certificates.iter().for_each(|each| counter.add_transfer(&each.transfer));
            sequence += certificates.len() as u64;
        }
        Ok(counter.get_sum(self.memo.as_bytes()))
    }

    /// Returns the payment that raises the `reissued` sum to the proven `stranded` amount, if it is lower. Its key
    /// depends only on this treasury's part `own_sum`, which each reissue raises, so two commands that have read the
    /// same sum make one payment.
    pub fn plan_payment(
        &self,
        own_sum: Amount,
        reissued: Amount,
        stranded: Amount,
        recipient: Address,
    ) -> Option<Payment> {
        let amount = stranded.checked_sub(reissued).filter(|amount| *amount > Amount::ZERO)?;
        // The keys of release 0.5.0 have the whole sum, without "own".
        let key =
            format!("{} after own {own_sum}", self.memo).parse().expect("it has at most 96 bytes");
        let memo = Memo::new(self.memo.as_bytes()).expect("it has MAX_MEMO_BYTES");
        Some(Payment { key, output: Output { recipient, amount, memo } })
    }

    /// Returns the reservation of the reissue that follows this treasury's `own_sum`. Its memo is unique too, because
    /// a restored wallet compares only outputs.
    pub fn plan_reservation(&self, own_sum: Amount, treasury: Address) -> Payment {
        let name = format_reservation(self.memo.as_bytes(), own_sum);
        let memo = Memo::new(name.as_bytes()).expect("it has MAX_MEMO_BYTES");
        let key = name.parse().expect("a key can be as long as a memo");
        Payment { key, output: Output { recipient: treasury, amount: RESERVATION_AMOUNT, memo } }
    }
}

fn format_reservation(memo: &[u8], reissued: Amount) -> String {
    let hash = hex::encode(sha256(&[memo, &reissued.0.to_le_bytes()]));
    format!("{RESERVATION_PREFIX}{hash}")[..MAX_MEMO_BYTES].into()
}

/// Adds up one account's reissues among a treasury's transfers, which it takes by ascending sequence.
///
/// A customer may have chosen the memo through a wallet that does not reserve it, so a payment counts only after a reservation that
/// no other account's reissue explains. It need not match that, because release 0.5.0 has included a former treasury's sum.
struct ReissueCounter<'a> {
    own_memo: &'a str,
    /// By memo, for every account.
    sums: HashMap<Vec<u8>, Amount>,
    open_reservations: HashSet<Vec<u8>>,
}

impl<'a> ReissueCounter<'a> {
    fn new(own_memo: &'a str) -> Self {
        Self { own_memo, sums: HashMap::new(), open_reservations: HashSet::new() }
    }

    fn get_sum(&self, memo: &[u8]) -> Amount {
        self.sums.get(memo).copied().unwrap_or_default()
    }

    fn add_transfer(&mut self, transfer: &Transfer) {
        for Output { recipient, amount, memo } in transfer.get_outputs() {
            let memo = memo.as_bytes();
            if memo.starts_with(RESERVATION_PREFIX.as_bytes())
                && (*recipient, *amount) == (transfer.get_slot().sender, RESERVATION_AMOUNT)
            {
                self.open_reservations.insert(memo.into());
            } else if memo.starts_with(MEMO_PREFIX.as_bytes()) {
                let sum = self.get_sum(memo);
                let is_reserved = match memo == self.own_memo.as_bytes() {
                    true => !self.open_reservations.is_empty(),
                    false => {
                        self.open_reservations.remove(format_reservation(memo, sum).as_bytes())
                    }
                };
                if is_reserved {
                    self.sums.insert(memo.into(), Amount(sum.0.saturating_add(amount.0)));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Slot, testing::TestNetwork};

    use super::*;

    #[test]
    fn payment_with_the_memo_counts_only_after_a_reservation() {
        let network = TestNetwork::new(4, &[1]).network;
        let [treasury, lost, other, recipient] = [0, 1, 2, 3].map(TestNetwork::derive_address);
        let [own, other] = [lost, other].map(|seized| Reissue::new(&network, &seized));
        let reserve = |reissue: &Reissue, sum| reissue.plan_reservation(Amount(sum), treasury);
        let pay = |reissue: &Reissue, units| {
            reissue.plan_payment(Amount::ZERO, Amount::ZERO, Amount(units), recipient).unwrap()
        };
        let mut counter = ReissueCounter::new(own.get_memo());
        for (payment, expected) in [
            (pay(&own, 70), 0),
            (reserve(&other, 0), 0),
            (pay(&other, 5), 0),
            (pay(&own, 70), 0),
            // A former treasury has paid 8.
            (reserve(&own, 8), 0),
            (pay(&other, 5), 0),
            (pay(&own, 100), 100),
        ] {
            let slot = Slot { sender: treasury, sequence: Sequence::ZERO };
            counter.add_transfer(&TestNetwork::build_transfer(0, slot, vec![payment.output]));
            assert_eq!(counter.get_sum(own.get_memo().as_bytes()), Amount(expected));
        }
    }
}

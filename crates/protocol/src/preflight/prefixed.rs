//! A batch of preflights in which the addresses of existing accounts are truncated to a prefix.
//!
//! ```text
//! batch     = batch_id u16(preflight count) { preflight }
//! preflight = nonce varint(3 * recipient count + form) [ (address | prefix) predicate ] { recipient }
//! ```
//!
//! The form is 0 without an account, 1 with its address, and 2 with its prefix. Recipients are always in full,
//! because one without an account would leave the whole batch unresolved.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Predicate, Preflight, PreflightBatch};
use crate::{
    AccountState, Address, Hash, KEY_PREFIX_BYTES, Sequence,
    codec::{build_decode_error, encode_into, read_varint, write_varint},
    limits::{MAX_LIST_LENGTH, MAX_SIGNED_READ_ADDRESSES},
};

const NO_ACCOUNT: usize = 0;
const FULL_ADDRESS: usize = 1;
const PREFIX: usize = 2;
const FORM_COUNT: usize = 3;
/// A typical preflight, for the initial capacity.
const PREFLIGHT_BYTES: usize = 48;

/// It stays encoded until a worker answers it. The decoded form is three times as large and has an allocation for
/// each list of recipients, all of which would cross threads twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrefixedPreflights {
    /// The id of the batch with full addresses, which shows whether the prefixes were resolved correctly.
    pub batch_id: Hash,
    preflight_count: usize,
    predicate_count: usize,
    prefix_count: usize,
    has_max_balance: bool,
    bytes: Vec<u8>,
}

impl PrefixedPreflights {
    /// Truncates each account whose predicate implies that it exists.
    pub fn new(batch_id: Hash, batch: &PreflightBatch) -> Self {
        let mut prefixed = Self::with_capacity(batch_id, batch.0.len());
        for preflight in &batch.0 {
            let is_truncated = preflight.get_predicate().as_ref().is_some_and(implies_existence);
            prefixed.push_preflight(preflight, is_truncated);
        }
        prefixed
    }

    fn with_capacity(batch_id: Hash, preflight_count: usize) -> Self {
        let bytes = Vec::with_capacity(preflight_count * PREFLIGHT_BYTES);
        Self {
            batch_id,
            preflight_count: 0,
            predicate_count: 0,
            prefix_count: 0,
            has_max_balance: false,
            bytes,
        }
    }

    #[inline]
    fn push_preflight(&mut self, preflight: &Preflight, is_truncated: bool) {
        let (Preflight { nonce, account, recipients }, bytes) = (preflight, &mut self.bytes);
        let form = match account {
            None => NO_ACCOUNT,
            Some(_) if is_truncated => PREFIX,
            Some(_) => FULL_ADDRESS,
        };
        bytes.extend_from_slice(nonce);
        write_varint(&((FORM_COUNT * recipients.len() + form) as u64), bytes)
            .expect("writing to a vector cannot fail");
        if let Some((address, predicate)) = account {
            match form {
                PREFIX => bytes.extend_from_slice(address.get_key_prefix()),
                _ => bytes.extend_from_slice(&address.0),
            }
            encode_into(predicate, bytes);
        }
        recipients.iter().for_each(|recipient| bytes.extend_from_slice(&recipient.0));
        self.preflight_count += 1;
        self.predicate_count += preflight.count_predicates();
        self.prefix_count += usize::from(form == PREFIX);
        self.has_max_balance |= preflight.has_max_balance();
    }

    /// Returns the batch, in which each truncated address is its prefix followed by zeros, and for each of
    /// [`PreflightBatch::list_addresses`] whether it is truncated.
    pub fn decode_batch(&self) -> (PreflightBatch, Vec<bool>) {
        let mut batch = PreflightBatch(Vec::new());
        let flags = self.decode_into(&mut batch);
        (batch, flags)
    }

    /// Like [`Self::decode_batch`], but overwrites `batch`, whose lists of one recipient keep their allocations.
    pub fn decode_into(&self, batch: &mut PreflightBatch) -> Vec<bool> {
        let (mut bytes, mut flags, mut index) =
            (&self.bytes[..], vec![false; self.predicate_count], 0);
        batch.0.resize(self.preflight_count, Preflight::for_recipients([0; 16], Vec::new()));
        for preflight in &mut batch.0 {
            if preflight.recipients.capacity() > 1 {
                preflight.recipients = Vec::new();
            }
            flags[index] = read_preflight(&mut bytes, preflight).expect("each preflight is valid");
            index += preflight.count_predicates();
        }
        flags
    }

    /// Returns whether any predicate is a [`Predicate::MaxBalance`].
    pub fn has_max_balance(&self) -> bool {
        self.has_max_balance
    }

    /// Returns the number of address bytes that the encoding omits.
    pub fn count_omitted_bytes(&self) -> usize {
        self.prefix_count * (size_of::<Address>() - KEY_PREFIX_BYTES)
    }
}

fn implies_existence(predicate: &Predicate) -> bool {
    match *predicate {
        Predicate::MinSequence(sequence) | Predicate::Report(sequence) => sequence > Sequence::ZERO,
        Predicate::Unlocked { sequence, balance, .. } => sequence > Sequence::ZERO || balance.0 > 0,
        Predicate::State(state) => state != AccountState::default(),
        Predicate::Granted(_) | Predicate::MaxBalance(_) => false,
    }
}

/// Overwrites `preflight`, and returns whether its account is truncated.
#[inline]
fn read_preflight(reader: &mut impl io::Read, preflight: &mut Preflight) -> io::Result<bool> {
    reader.read_exact(&mut preflight.nonce)?;
    let shape: usize = read_varint(reader)?;
    let (recipient_count, form) = (shape / FORM_COUNT, shape % FORM_COUNT);
    if shape == NO_ACCOUNT || recipient_count > MAX_SIGNED_READ_ADDRESSES {
        return Err(build_decode_error(format!(
            "expected an account or a recipient, and at most {MAX_SIGNED_READ_ADDRESSES} \
             recipients, found {recipient_count}"
        )));
    }
    preflight.account = None;
    if form != NO_ACCOUNT {
        let mut address = Address([0; 32]);
        match form {
            PREFIX => reader.read_exact(&mut address.0[..KEY_PREFIX_BYTES])?,
            _ => reader.read_exact(&mut address.0)?,
        }
        preflight.account = Some((address, Predicate::deserialize_reader(reader)?));
    }
    preflight.recipients.clear();
    preflight.recipients.reserve_exact(recipient_count);
    for _ in 0..recipient_count {
        preflight.recipients.push(Address::deserialize_reader(reader)?);
    }
    Ok(form == PREFIX)
}

impl BorshSerialize for PrefixedPreflights {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.batch_id, self.preflight_count as u16).serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for PrefixedPreflights {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (batch_id, count) = <(Hash, u16)>::deserialize_reader(reader)?;
        let count = usize::from(count);
        if !(1..=MAX_LIST_LENGTH).contains(&count) {
            let reason = format!("expected 1 to {MAX_LIST_LENGTH} preflights, found {count}");
            return Err(build_decode_error(reason));
        }
        let mut prefixed = Self::with_capacity(batch_id, count);
        let mut preflight = Preflight::for_recipients([0; 16], Vec::new());
        for _ in 0..count {
            let is_truncated = read_preflight(reader, &mut preflight)?;
            prefixed.push_preflight(&preflight, is_truncated);
            if prefixed.predicate_count > MAX_LIST_LENGTH {
                let reason = format!("the batch has more than {MAX_LIST_LENGTH} predicates");
                return Err(build_decode_error(reason));
            }
        }
        Ok(prefixed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Slot, codec};

    fn encode_batch(preflights: Vec<Preflight>) -> Vec<u8> {
        codec::encode(&PrefixedPreflights::new([9; 32], &PreflightBatch(preflights)))
    }

    #[test]
    fn only_accounts_that_must_exist_are_truncated() {
        let address = Address([1; 32]);
        let slot = Slot { sender: address, sequence: Sequence::ZERO };
        let mut preflights = vec![
            Preflight { recipients: vec![address], ..Preflight::for_delivery([2; 16], &slot) },
            Preflight::for_state([3; 16], address, Sequence::ZERO),
            Preflight::for_recipients([4; 16], vec![address; 50]),
        ];
        let bytes = encode_batch(preflights.clone());
        let decoded: PrefixedPreflights = codec::decode(&bytes).unwrap();
        preflights[0].account.as_mut().unwrap().0.0[KEY_PREFIX_BYTES..].fill(0);
        let flags = [&[true][..], &[false; 52]].concat();
        let mut reused =
            PreflightBatch(Vec::from_iter(preflights.iter().rev().cycle().take(5).cloned()));
        assert_eq!((decoded.decode_into(&mut reused), &reused.0), (flags.clone(), &preflights));
        assert_eq!(decoded.decode_batch(), (PreflightBatch(preflights), flags));
        assert_eq!(codec::encode(&decoded), bytes);
    }

    #[test]
    fn both_decoders_bound_the_predicates_of_each_preflight_and_of_the_batch() {
        let limit = MAX_SIGNED_READ_ADDRESSES;
        for (recipient_counts, is_valid) in [
            (vec![], false),
            (vec![1, 0], false),
            (vec![limit + 1], false),
            (vec![limit; 4], true),
            (vec![limit, limit, limit, limit, 1], false),
        ] {
            let build_preflight =
                |count: &usize| Preflight::for_recipients([0; 16], vec![Address([1; 32]); *count]);
            let batch = PreflightBatch(recipient_counts.iter().map(build_preflight).collect());
            let prefixed = codec::decode::<PrefixedPreflights>(&encode_batch(batch.0.clone()));
            assert_eq!(prefixed.is_ok(), is_valid, "{recipient_counts:?}");
            let decoded = codec::decode(&codec::encode(&batch)).ok();
            assert_eq!(decoded, is_valid.then_some(batch), "{recipient_counts:?}");
        }
    }
}

//! A batch in which the addresses of existing accounts are truncated to a prefix.
//!
//! The encoding is the batch id, the [compact](crate::compact) transfers as one byte list, each
//! transfer's prefixes and signature, and the coordinate hints. Account index 0 marks a prefix.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, Batch, BatchId, HintList, Signature, SignedTransfer,
    batch::check_output_total,
    codec::build_decode_error,
    compact::{AccountIndex, push_transfer, read_transfer},
    limits::MAX_BATCH_TRANSFERS,
};

/// Among 40 million accounts, one in 14 million shares its prefix with an older one, so one batch of 400
/// payments in 18,000 is sent twice. With 5 bytes it would be one in 70.
pub const KEY_PREFIX_BYTES: usize = 6;

/// The first bytes of an address. A validator resolves it to its oldest account that starts with them.
pub type KeyPrefix = [u8; KEY_PREFIX_BYTES];

impl Address {
    #[inline]
    pub fn get_key_prefix(&self) -> &KeyPrefix {
        self.0.first_chunk().expect("an address is longer than its prefix")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrefixedBatch {
    /// The id of the batch with full addresses, which shows whether the prefixes were resolved correctly.
    pub batch_id: BatchId,
    /// After decoding, each truncated address is its prefix followed by zeros.
    pub batch: Arc<Batch>,
    /// For each transfer, whether its sender and then each recipient is truncated.
    pub is_truncated: Vec<bool>,
    pub hints: HintList,
}

impl PrefixedBatch {
    /// Returns the number of address bytes that the encoding omits.
    pub fn count_omitted_bytes(&self) -> usize {
        let prefix_count = self.is_truncated.iter().filter(|is_truncated| **is_truncated).count();
        prefix_count * (size_of::<Address>() - KEY_PREFIX_BYTES)
    }
}

impl BorshSerialize for PrefixedBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut accounts = self.is_truncated.iter().map(|flag| flag.then_some(AccountIndex(0)));
        let mut compact = Vec::new();
        for signed in &self.batch.transfers {
            push_transfer(&signed.transfer, &mut accounts, &mut compact);
        }
        (self.batch_id, compact).serialize(writer)?;
        let mut is_truncated = self.is_truncated.iter();
        for SignedTransfer { transfer, signature } in &self.batch.transfers {
            for address in transfer.iter_addresses().filter(|_| is_truncated.next() == Some(&true))
            {
                writer.write_all(address.get_key_prefix())?;
            }
            writer.write_all(signature)?;
        }
        self.hints.serialize(writer)
    }
}

impl BorshDeserialize for PrefixedBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (batch_id, compact) = <(BatchId, Vec<u8>)>::deserialize_reader(reader)?;
        let (mut compact, mut transfers, mut accounts) = (&compact[..], Vec::new(), Vec::new());
        while !compact.is_empty() || transfers.is_empty() {
            if transfers.len() == MAX_BATCH_TRANSFERS {
                let reason = format!("batch has more than {MAX_BATCH_TRANSFERS} transfers");
                return Err(build_decode_error(reason));
            }
            let start = accounts.len();
            let mut transfer = read_transfer(&mut compact, 1, &mut accounts)?;
            transfer.check_payment().map_err(build_decode_error)?;
            for (address, account) in transfer.iter_addresses_mut().zip(&accounts[start..]) {
                if account.is_some() {
                    reader.read_exact(&mut address.0[..KEY_PREFIX_BYTES])?;
                }
            }
            let signature = Signature::deserialize_reader(reader)?;
            transfers.push(SignedTransfer { transfer, signature });
            check_output_total(accounts.len() - transfers.len())?;
        }
        let hints = HintList::read(reader, transfers.len())?;
        let is_truncated = accounts.iter().map(Option::is_some).collect();
        Ok(Self { batch_id, batch: Arc::new(Batch { transfers }), is_truncated, hints })
    }
}

//! The migrations of the host's entries, and of the core's contents in them.
//!
//! Format 1, of releases 0.1.0 and 0.2.0, has JSON under these keys:
//!
//! | key | value |
//! | --- | --- |
//! | `header` | the [`Header`] |
//! | `pending` | the signed transfer for the next sequence |
//! | `received` | the files of the received certificates that await acknowledgment |
//! | `queue/NUMBER` | the idempotency key of an unfinished payment, numbered by arrival |
//! | `payment/KEY` | the [`StoredPayment`] |
//! | `certificate/SEQUENCE` | the transfer id and the certificate file |
//!
//! Bytes are in hexadecimal. TypeScript wrote names in camel case, and 64-bit integers as strings.

use std::{collections::BTreeMap, error::Error};

use quorumpay_http::schema;
use quorumpay_protocol::{
    Amount, Certificate, CertificateFile, Network, NetworkId, Sequence, Slot, TransferId, codec,
};
use quorumpay_wallet_core::{
    Payment, Store, StoreContents, StoreUpgrade, StoredStatus, WalletError, import_store,
};
use serde::Deserialize;
use serde_json::from_str;

use super::{HEADER_KEY, HostStore};
use crate::{SdkError, error::select_name};

impl HostStore {
    /// Buffers the converted entries. The next flush writes them, and removes those of format 1.
    pub(super) async fn import_format_1(
        &mut self,
        network: &Network,
        header: Header,
    ) -> Result<(), SdkError> {
        let name = select_name("list_keys", "listKeys");
        let detail = format!("migrating format 1 needs `{name}` in the `Store`");
        let mut keys =
            self.list_keys().await?.ok_or(SdkError::Wallet { code: "wrong_store", detail })?;
        keys.retain(|key| key != HEADER_KEY);
        let values = self.read_texts(keys.clone()).await?;
        import_store(self, convert_entries(network, header, keys.iter().zip(values))?)?;
        self.cache.lock().obsolete_keys = keys;
        Ok(self.upgrade_contents().await?)
    }

    /// Runs the core's upgrade in batches, because the cache cannot hold the whole history.
    pub(super) async fn upgrade_contents(&mut self) -> Result<(), WalletError> {
        if let Some(mut upgrade) = self.repeat_until_cached(|| StoreUpgrade::new(self)).await?? {
            while self.repeat_until_cached(|| upgrade.read_batch(self)).await?? {
                self.cache.lock().trie.evict_entries();
            }
            self.commit_batch(&upgrade.into_changes())?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged)]
enum Integer {
    Number(u64),
    Text(schema::Integer),
}

impl From<Integer> for u64 {
    fn from((Integer::Number(value) | Integer::Text(schema::Integer(value))): Integer) -> Self {
        value
    }
}

#[derive(Deserialize)]
struct Bytes(#[serde(with = "hex")] Vec<u8>);

#[derive(Deserialize)]
pub struct Header {
    version: u32,
    #[serde(alias = "networkId")]
    network_id: NetworkId,
    address: String,
    #[serde(alias = "needsRestore")]
    needs_restore: bool,
    #[serde(alias = "nextSequence")]
    next_sequence: Integer,
    #[serde(alias = "provenBalance")]
    proven_balance: Integer,
    #[serde(alias = "isLastUndelivered")]
    is_last_undelivered: bool,
    #[serde(alias = "queueStart")]
    queue_start: u64,
    #[serde(alias = "queueEnd")]
    queue_end: u64,
}

#[derive(Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
enum StoredPayment {
    Unfinished {
        output: Bytes,
    },
    Indeterminate {
        output: Bytes,
    },
    Final {
        output: Bytes,
        sequence: Integer,
        #[serde(alias = "outputIndex")]
        output_index: u16,
    },
}

pub fn parse_header(text: &str) -> Option<Header> {
    from_str::<Header>(text).ok().filter(|header| header.version == 1)
}

/// Takes every entry but the header.
fn convert_entries<'a>(
    network: &Network,
    header: Header,
    entries: impl Iterator<Item = (&'a String, Option<String>)>,
) -> Result<StoreContents, WalletError> {
    let (expected, actual) = (header.network_id, *network.get_id());
    if expected != actual {
        return Err(WalletError::WrongNetwork { expected, actual });
    }
    let address = network.parse_address(&header.address);
    let contents = StoreContents {
        address: address.map_err(|error| WalletError::Corrupt(error.to_string()))?,
        network_id: expected,
        next_sequence: Sequence(header.next_sequence.into()),
        proven_balance: Amount(header.proven_balance.into()),
        is_last_undelivered: header.is_last_undelivered,
        needs_restore: header.needs_restore,
        pending: None,
        received: Vec::new(),
        certificates: Vec::new(),
        finished: Vec::new(),
        queue: Vec::new(),
        lacks_checksums: true,
    };
    let mut converter = Converter { contents, queue: BTreeMap::new(), unfinished: BTreeMap::new() };
    for (key, text) in entries {
        (converter.add_entry(key, &text.unwrap_or_default())).map_err(|error| {
            WalletError::Corrupt(format!("entry {key:?} is malformed: {error}"))
        })?;
    }
    let Converter { mut contents, queue, mut unfinished } = converter;
    let numbers = header.queue_start..header.queue_end;
    let payments: Option<Vec<_>> =
        numbers.map(|number| unfinished.remove(queue.get(&number)?)).collect();
    let payments = payments.filter(|_| unfinished.is_empty());
    contents.queue = payments.ok_or_else(|| {
        WalletError::Corrupt("its queue differs from its unfinished payments".into())
    })?;
    check_transfers(&contents).map_err(WalletError::Corrupt)?;
    Ok(contents)
}

/// Format 1 has no checksums, but a signed payment's output is stored twice, once under a hash.
fn check_transfers(contents: &StoreContents) -> Result<(), String> {
    if let Some(pending) = &contents.pending {
        let slot = Slot { sender: contents.address, sequence: contents.next_sequence };
        let outputs = pending.transfer.get_outputs();
        let queued = contents.queue.iter().take(outputs.len()).map(|payment| &payment.output);
        // The queue is empty if the transfer is that of another copy.
        if pending.verify(&contents.network_id).is_none()
            || *pending.transfer.get_slot() != slot
            || !(contents.queue.is_empty() || queued.eq(outputs))
        {
            return Err("its pending transfer differs from its signature, header or queue".into());
        }
    }
    let mut outputs = BTreeMap::new();
    for (id, Certificate { transfer, .. }) in &contents.certificates {
        let sequence = transfer.get_slot().sequence;
        if transfer.compute_id(&contents.network_id) != *id || sequence >= contents.next_sequence {
            return Err(format!("certificate {sequence} differs from its id or the header"));
        }
        outputs.insert(sequence, transfer.get_outputs());
    }
    for (Payment { key, output }, status) in &contents.finished {
        if let StoredStatus::Final { sequence, output_index } = *status
            && outputs.get(&sequence).and_then(|all| all.get(usize::from(output_index)))
                != Some(output)
        {
            return Err(format!("payment {key:?} differs from its certificate"));
        }
    }
    Ok(())
}

struct Converter {
    contents: StoreContents,
    /// Idempotency keys by number.
    queue: BTreeMap<u64, String>,
    /// By idempotency key.
    unfinished: BTreeMap<String, Payment>,
}

impl Converter {
    fn add_entry(&mut self, key: &str, text: &str) -> Result<(), Box<dyn Error>> {
        let contents = &mut self.contents;
        match key.split_once('/').unwrap_or((key, "")) {
            ("pending", "") => contents.pending = Some(codec::decode(&from_str::<Bytes>(text)?.0)?),
            ("received", "") => {
                for Bytes(file) in from_str::<Vec<_>>(text)? {
                    contents.received.push(CertificateFile::decode(&file)?);
                }
            }
            ("queue", number) => drop(self.queue.insert(number.parse()?, from_str(text)?)),
            ("payment", key) => self.add_payment(key, from_str(text)?)?,
            ("certificate", _) => {
                let (id, Bytes(file)): (TransferId, _) = from_str(text)?;
                let CertificateFile::Transfer(certificate) = CertificateFile::decode(&file)? else {
                    return Err("it certifies one output".into());
                };
                contents.certificates.push((id, certificate));
            }
            _ => return Err("format 1 has no such key".into()),
        }
        Ok(())
    }

    fn add_payment(&mut self, key: &str, stored: StoredPayment) -> Result<(), Box<dyn Error>> {
        let (Bytes(output), status) = match stored {
            StoredPayment::Unfinished { output } => (output, None),
            StoredPayment::Indeterminate { output } => (output, Some(StoredStatus::Indeterminate)),
            StoredPayment::Final { output, sequence, output_index } => (
                output,
                Some(StoredStatus::Final { sequence: Sequence(sequence.into()), output_index }),
            ),
        };
        let payment = Payment { key: key.parse()?, output: codec::decode(&output)? };
        match status {
            Some(status) => self.contents.finished.push((payment, status)),
            None => drop(self.unfinished.insert(key.into(), payment)),
        }
        Ok(())
    }
}

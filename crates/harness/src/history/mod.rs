//! The record of what every client sent and got back.
//!
//! A history file is an 8-byte header and then Borsh [`Entry`] values, ordered within each thread
//! only. It holds the signed bytes and the votes, so [`check_history`] trusts neither the network
//! nor the generator's own verification.

mod checker;
mod reads;
mod slots;
#[cfg(test)]
mod tests;
mod verdict;

use std::{
    fs::File,
    io::{BufRead, BufReader, Read, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
pub use checker::check_history;
use foldhash::HashSet;
use parking_lot::Mutex;
use quorumpay_client::{CertifiedTransfer, Outcome, Reply};
use quorumpay_monitor::expectation::LedgerSummary;
use quorumpay_protocol::{
    AccountState, Address, HashedRecord, KeyChange, Record, Sequence, SignedTransfer, TransferId,
    ValidatorIndex, Vote, codec,
};
use quorumpay_service::Clock;
pub use verdict::{Check, Verdict, Violation};

/// The magic bytes and format version 1.
const HEADER: [u8; 8] = *b"QPHI\x01\0\0\0";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Microseconds since the Unix epoch.
    pub time_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The start of one shard's history.
    Start { network_file: String, shard_index: u32, shard_count: u32 },
    /// The state of all accounts before the run.
    Baseline(LedgerSummary),
    /// One account before the run. A sender without this event did not exist.
    Account { address: Address, balance: u64, next_sequence: Sequence },
    /// A transfer before its first attempt. An honest one is funded and alone in its slot.
    Sent { signed: SignedTransfer, is_honest: bool },
    /// A result of an attempt other than `final`. A certificate is given by its transfer id.
    Outcome { id: TransferId, outcome: Outcome<TransferId> },
    /// Certificates that a client received.
    Certified(Record),
    /// Votes on a batch of one, which an equivocating sender collected and kept to itself.
    Votes { id: TransferId, votes: Vec<Vote> },
    /// A read, at the time of its reply.
    Read { address: Address, min_sequence: Sequence, state: AccountState },
    /// Validators that were dishonest at some time, or that the audit left out.
    Byzantine(Vec<ValidatorIndex>),
    /// An honest validator's state after the run.
    FinalState { validator: ValidatorIndex, summary: LedgerSummary },
    /// Those that the shard knows after the run.
    KeyChanges(Vec<KeyChange>),
}

/// Appends the entries of a history file to `entries`.
pub fn read_history(path: &Path, entries: &mut Vec<Entry>) -> Result<()> {
    let mut read = || {
        let (mut reader, mut header) = (BufReader::new(File::open(path)?), Vec::new());
        reader.by_ref().take(HEADER.len() as u64).read_to_end(&mut header)?;
        ensure!(header == HEADER, "the file is not a history of format version 1");
        while !reader.fill_buf()?.is_empty() {
            entries.push(Entry::deserialize_reader(&mut reader).context("malformed entry")?);
        }
        Ok(())
    };
    read().with_context(|| format!("history file {}", path.display()))
}

/// A history file that several threads write, each through a [`HistoryBuffer`].
pub struct HistoryWriter {
    file: Mutex<File>,
    clock: Clock,
}

impl HistoryWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).and_then(|mut file| file.write_all(&HEADER).map(|()| file));
        let file = file.with_context(|| format!("cannot create the history {}", path.display()))?;
        Ok(Self { file: Mutex::new(file), clock: Clock::new() })
    }

    pub fn write_events(&self, events: impl IntoIterator<Item = Event>) -> Result<()> {
        let mut buffer = HistoryBuffer::new(self);
        events.into_iter().for_each(|event| buffer.record_event(event));
        buffer.flush()
    }
}

/// The entries of one thread that are not written yet.
pub struct HistoryBuffer<'a> {
    writer: &'a HistoryWriter,
    bytes: Vec<u8>,
    recorded_accounts: HashSet<Address>,
    /// The transfers of one record arrive together, so this suffices to write each record once.
    last_record: Option<Arc<HashedRecord>>,
}

impl<'a> HistoryBuffer<'a> {
    pub fn new(writer: &'a HistoryWriter) -> Self {
        Self { writer, bytes: Vec::new(), recorded_accounts: HashSet::default(), last_record: None }
    }

    pub fn record_event(&mut self, event: Event) {
        let time_us = self.writer.clock.now().as_micros() as u64;
        codec::encode_into(&Entry { time_us, event }, &mut self.bytes);
    }

    /// Records an account's state before the run, unless it is recorded.
    pub fn record_account(&mut self, address: Address, (balance, next_sequence): (u64, u64)) {
        if self.recorded_accounts.insert(address) {
            self.record_event(Event::Account {
                address,
                balance,
                next_sequence: Sequence(next_sequence),
            });
        }
    }

    pub fn record_certificates(&mut self, record: &Arc<HashedRecord>) {
        if !self.last_record.as_ref().is_some_and(|last| Arc::ptr_eq(last, record)) {
            self.last_record = Some(record.clone());
            self.record_event(Event::Certified(record.record.clone()));
        }
    }

    /// Records the reply to an attempt of the transfer whose id `get_id` returns.
    pub fn record_reply(&mut self, get_id: impl FnOnce() -> TransferId, reply: &Reply) {
        let record_certificate = |certified: CertifiedTransfer| {
            self.record_certificates(certified.get_record());
            Ok::<_, std::convert::Infallible>(certified.get_id())
        };
        if let Ok(Reply::Outcome(outcome)) = reply.clone().try_map_certificate(record_certificate)
            && !matches!(outcome, Outcome::Final(_))
        {
            self.record_event(Event::Outcome { id: get_id(), outcome });
        }
    }

    pub fn flush(&mut self) -> Result<()> {
        self.writer.file.lock().write_all(&self.bytes).context("cannot write the history")?;
        self.bytes.clear();
        Ok(())
    }
}

//! The check of reads, in one sweep through time.
//!
//! Credits may lag, and each field of a quorum read is a separate median. So a read is bounded by
//! the sums of the certified transfers that had been sent, and need not equal any one state.

use foldhash::HashMap;
use quorumpay_protocol::{AccountState, Address, Sequence, Transfer};

use super::{Check, Entry, Event, Verdict};

enum Step<'a> {
    Transfer(&'a Transfer),
    Read { address: &'a Address, min_sequence: Sequence, state: &'a AccountState },
}

#[derive(Default)]
struct AccountTotals {
    debit: u128,
    credit: u128,
    debit_count: u64,
}

/// `accounts` holds `(balance, next_sequence)` before the run, and `certified` yields each certified
/// transfer with the earliest time at which it can have been applied.
pub fn check_reads<'a>(
    entries: &'a [Entry],
    accounts: &HashMap<Address, (u64, Sequence)>,
    certified: impl Iterator<Item = (u64, &'a Transfer)>,
    verdict: &mut Verdict,
) {
    let reads = entries.iter().filter_map(|Entry { time_us, event }| match event {
        &Event::Read { ref address, min_sequence, ref state } => {
            Some((*time_us, Step::Read { address, min_sequence, state }))
        }
        _ => None,
    });
    let transfers = certified.map(|(time_us, transfer)| (time_us, Step::Transfer(transfer)));
    let mut steps = Vec::from_iter(transfers.chain(reads));
    steps.sort_by_key(|step| step.0);
    let mut sums: HashMap<Address, AccountTotals> = HashMap::default();
    for (_, step) in steps {
        match step {
            Step::Transfer(transfer) => {
                let sender = sums.entry(transfer.get_slot().sender).or_default();
                sender.debit += u128::from(transfer.get_total().0);
                sender.debit_count += 1;
                for output in transfer.get_outputs() {
                    sums.entry(output.recipient).or_default().credit += u128::from(output.amount.0);
                }
            }
            Step::Read { address, min_sequence, state } => {
                let (balance, sequence) = accounts.get(address).copied().unwrap_or_default();
                let (balance, sums) = (u128::from(balance), sums.entry(*address).or_default());
                let balances = balance.saturating_sub(sums.debit)..=balance + sums.credit;
                let sequences = min_sequence.max(sequence)
                    ..=Sequence(sequence.0.saturating_add(sums.debit_count));
                let is_consistent = balances.contains(&state.balance.0.into())
                    && sequences.contains(&state.next_sequence);
                verdict.record_check(Check::ConsistentReads, is_consistent, || {
                    format!(
                        "{address:?} was read as {state:?}, expected a balance in {balances:?} \
                         and a sequence in {sequences:?}"
                    )
                });
            }
        }
    }
}

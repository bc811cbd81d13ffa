//! The rows of a cut, computed while the ledger keeps changing.

use quorumpay_ledger::{CutState, Ledger};
use quorumpay_protocol::{
    Address, Amount, ArchivePosition, Memo, Output, Sequence, SignedTransfer, Slot, Transfer,
    checkpoint::Row, testing::TestNetwork,
};

use crate::support::{apply_batch, create_ledger};

/// More than one run of the sort, and 19 pages of the copy.
const ACCOUNT_COUNT: u64 = 18 * 4096;

/// Returns addresses out of order, of which many share their first 8 bytes.
fn derive_address(account: u64) -> Address {
    let mut address = Address([(account % 251) as u8; 32]);
    address.0[24..].copy_from_slice(&account.to_le_bytes());
    address
}

fn build_transfer(
    sender: Address,
    sequence: u64,
    recipients: impl Iterator<Item = u64>,
    units: u64,
) -> SignedTransfer {
    let build_output = |account| Output {
        recipient: derive_address(account),
        amount: Amount(units),
        memo: Memo::default(),
    };
    let (slot, outputs) = (
        Slot { sender, sequence: Sequence(sequence) },
        Vec::from_iter(recipients.map(build_output)),
    );
    // A record omits the sender's signature.
    SignedTransfer { transfer: Transfer::new(slot, outputs).unwrap(), signature: [0; 64] }
}

fn create_funded_ledger(network: &TestNetwork) -> Ledger {
    let mut ledger = create_ledger(network);
    for (sequence, start) in (0..).zip((0..ACCOUNT_COUNT).step_by(4096)) {
        let transfer =
            build_transfer(TestNetwork::derive_address(0), sequence, start..start + 4096, 100);
        apply_batch(network, &mut ledger, &[transfer]);
    }
    ledger.take_changes();
    ledger
}

#[test]
fn rows_equal_a_ledger_with_only_the_cut_although_each_page_is_copied_at_another_time() {
    // The second account has no row.
    let network = TestNetwork::new(4, &[u64::MAX, 0]);
    let (mut ledger, mut reference) =
        (create_funded_ledger(&network), create_funded_ledger(&network));
    let (mut state, mut slots) = (CutState::new(&ledger), Vec::new());
    let mut addresses = Vec::from_iter(
        (0..ACCOUNT_COUNT).map(derive_address).chain([TestNetwork::derive_address(0)]),
    );
    for step in 0u64.. {
        // Senders and recipients lie in copied pages, in the next one, in later ones, and outside the base.
        let transfers = [0, 1].map(|offset| {
            let recipients = [
                step * 4096 + offset,
                step.saturating_sub(1) * 4096,
                ACCOUNT_COUNT + 2 * step + offset,
            ];
            build_transfer(
                derive_address((step * 100_003 + offset) % ACCOUNT_COUNT),
                0,
                recipients.into_iter(),
                1 + offset,
            )
        });
        apply_batch(&network, &mut ledger, &transfers);
        apply_batch(&network, &mut reference, &transfers[..1]);
        slots.push(*transfers[0].transfer.get_slot());
        addresses.push(derive_address(ACCOUNT_COUNT + 2 * step));
        if !state.copy_page(&ledger) {
            break;
        }
    }
    let records = ledger.take_changes().records;
    state.refresh_accounts(&ledger);
    assert!(state.check_base().is_err());
    for (position, record) in (state.get_base_position().0..).zip(&records) {
        state.undo_record(ArchivePosition(position), &record.payload).unwrap();
    }
    state.check_base().unwrap();
    slots.iter().for_each(|slot| state.include_slot(slot).unwrap());
    for record in &records {
        assert!(!state.is_complete() && !state.redo_record(&record.payload).unwrap());
    }

    let mut sorter = state.take_sorter().unwrap();
    assert_eq!([(); 3].map(|()| sorter.sort_run()), [true, true, false]);
    let chunks = std::iter::repeat_with(|| sorter.take_chunk()).take_while(|rows| !rows.is_empty());
    addresses.sort();
    let states = reference.get_accounts().read_states(&addresses);
    let expected = addresses.into_iter().zip(states).map(|(address, state)| Row { address, state });
    assert!(chunks.flatten().eq(expected));
}

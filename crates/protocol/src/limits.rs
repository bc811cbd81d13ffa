//! The protocol's bounds. Decoders enforce them before they allocate.

use crate::{Address, Amount, OpeningFee};

/// The smallest committee that tolerates one faulty validator.
pub const MIN_VALIDATORS: usize = 4;
/// A validator index is one byte.
pub const MAX_VALIDATORS: usize = 256;
/// Key changes in the life of a network, so that one list can name them all.
pub const MAX_KEY_CHANGES: usize = MAX_LIST_LENGTH;
/// Key changes in one response to an unknown client: 31 KB with 40 validators.
pub const KEY_CHANGE_PAGE_LENGTH: usize = 16;
/// A validator's name or endpoint: the longest DNS name, with a scheme and a port.
pub const MAX_NAME_BYTES: usize = 300;
/// Outputs of one transfer: a payroll of 100,000 rows takes 25 round trips.
pub const MAX_OUTPUTS: usize = 4096;
/// Bytes of one memo: enough for an invoice reference or a hash in hexadecimal.
pub const MAX_MEMO_BYTES: usize = 64;
/// Transfers of one batch: 20 ms of the peak rate through one gateway.
pub const MAX_BATCH_TRANSFERS: usize = 4096;
/// Outputs of one batch. At 107 bytes for the largest output, they take 1.8 MB.
pub const MAX_BATCH_OUTPUTS: usize = 4 * MAX_OUTPUTS;
/// Items of any other list in a message, so that an [`crate::IndexSet`] can refer to them.
pub const MAX_LIST_LENGTH: usize = MAX_BATCH_TRANSFERS;
/// Addresses of one signed read through a gateway: 40 replies then take about 400 KB.
pub const MAX_SIGNED_READ_ADDRESSES: usize = 1024;
/// A list of variable-size items ends with the first item that takes it past this size.
pub const TARGET_LIST_BYTES: usize = 1 << 20;
/// One frame: [`TARGET_LIST_BYTES`] plus the largest record (2.1 MB of transfers and hashes, and
/// 1.5 MB for 256 votes of the largest size), rounded up.
pub const MAX_FRAME_BYTES: usize = 6 << 20;
/// Records of one archive: more than a petabyte holds. A decoded position can thus be advanced or
/// doubled without overflow.
pub const MAX_ARCHIVE_LENGTH: u64 = 1 << 40;
/// A validator may defer a listed gateway's request about slots if its reply is longer than this.
pub const LONG_REPLY_BYTES: usize = 4 << 10;
/// The outputs that each opening fee of a sender's balance covers. They take at most 428 bytes.
pub const OUTPUTS_PER_OPENING_FEE: usize = 4;

/// Returns how many outputs a transfer may have that validators store for an open slot of `sender`.
/// Such a slot may never settle, so `balance`, which cannot decrease before it does, is the deposit.
pub fn count_covered_outputs(fee: &OpeningFee, sender: &Address, balance: Amount) -> usize {
    if fee.is_exempt(sender) {
        return MAX_OUTPUTS;
    }
    let max_fee_count = (MAX_OUTPUTS / OUTPUTS_PER_OPENING_FEE) as u64;
    (balance.0 / fee.amount.0).clamp(1, max_fee_count) as usize * OUTPUTS_PER_OPENING_FEE
}
/// Holds [`MAX_KEY_CHANGES`] with the approvals of 40 seats, a name and an endpoint each.
pub const MAX_NETWORK_FILE_BYTES: usize = 32 << 20;

//! Computes a payroll's opening fees before it is confirmed.

use std::collections::BTreeSet;

use quorumpay_protocol::{
    Address, Amount, limits::MAX_SIGNED_READ_ADDRESSES, message::ReadRequest,
};
use quorumpay_wallet::{FileStore, WalletMachine, verify_existence};

use crate::{commands::wallet::session::Session, error::CommandResult};

/// Returns the fees that `machine` would now pay for `recipients`.
pub(super) fn estimate_opening_fees(
    session: &Session,
    machine: &WalletMachine<FileStore>,
    recipients: BTreeSet<Address>,
) -> CommandResult<Amount> {
    let mut unknown = Vec::new();
    for recipient in recipients {
        unknown.extend(machine.may_owe_opening_fee(&recipient)?.then_some(recipient));
    }
    let mut opening_count = 0;
    for addresses in unknown.chunks(MAX_SIGNED_READ_ADDRESSES) {
        let request = ReadRequest { nonce: rand::random(), addresses: addresses.to_vec() };
        let results = session.retry_on_routes(async |client| {
            let replies = client.read_signed_batch(request.clone()).await?;
            verify_existence(&session.network, &request, replies)
        })?;
        opening_count += results.iter().filter(|exists| !**exists).count();
    }
    let fee = session.network.get_opening_fee().build_output(&machine.get_address(), opening_count);
    Ok(fee.map_or(Amount::ZERO, |fee| fee.amount))
}

//! Payments without `--idempotency-key`. An equal `pay` is a retry of one until a successful command has
//! printed it as final, whichever command has completed it and however that command ended.

use quorumpay_wallet::{FileStore, IdempotencyKey, Wallet, WalletMachine};

use crate::console::Console;

/// Marks the unfinished payments of earlier releases, which have not recorded who chose a key.
pub fn mark_generated_keys(machine: &mut WalletMachine<FileStore>) {
    let keys = machine.iter_unfinished().map(|payment| &payment.key);
    machine.mark_unreported(keys.filter(|key| key.has_generated_form()).cloned().collect());
}

/// Must follow the output of the final payments with `keys`. That output is the command's result, so a
/// failure is only a warning.
pub async fn mark_reported(wallet: &Wallet, keys: Vec<IdempotencyKey>, console: Console) {
    if let Err(error) = wallet.mark_reported(keys).await {
        console.print_notice(format_args!(
            "warning: {error}; an equal payment without a key counts as a retry until \
             `quorumpay wallet resume` succeeds"
        ));
    }
}

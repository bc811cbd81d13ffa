//! Opens and funds the accounts that are outside the genesis.
//!
//! The transfers follow from the workload alone, so a run that resumes an interrupted funding signs
//! the same bytes for each sequence, and never equivocates.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use quorumpay_client::{Client, ClientConfig, Outcome, Route};
use quorumpay_protocol::{
    Address, Amount, Memo, Network, Output, Outputs, Sequence, Slot, Transfer, limits::MAX_OUTPUTS,
};
use tokio::time::{Instant, sleep};

use super::Notify;
use crate::{accounts::Accounts, generator::Partition, workload::Workload};

/// The funding fails without progress for this long: twice what a shard waits for validators to start.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Transfers between two lines of progress: a million accounts.
const PROGRESS_INTERVAL: usize = 256;

/// Returns when a quorum has applied every funding transfer. The first shard sends them.
pub async fn fund_accounts(
    workload: &Workload,
    network: &Arc<Network>,
    accounts: &Accounts,
    shard: Partition,
    notify: Notify<'_>,
) -> Result<()> {
    let indexes = workload.genesis_account_count..workload.account_count;
    if indexes.is_empty() {
        return Ok(());
    }
    let transfer_count = indexes.len().div_ceil(MAX_OUTPUTS);
    let key = accounts.derive_funding_key();
    let sender = Address::from(&key);
    let sign_transfer = |sequence: usize| {
        let outputs = indexes.clone().skip(sequence * MAX_OUTPUTS).take(MAX_OUTPUTS).map(|index| {
            let (recipient, balance) = accounts.get_entry(index);
            Output { recipient, amount: Amount(balance), memo: Memo::default() }
        });
        let slot = Slot { sender, sequence: Sequence(sequence as u64) };
        let transfer = Transfer::new(slot, Outputs::from_iter(outputs))
            .context("cannot fund the accounts beyond `genesis_accounts`")?;
        anyhow::Ok(transfer.sign(network.get_id(), &key))
    };
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Direct));
    let (mut final_count, mut deadline) = (0, Instant::now() + STALL_TIMEOUT);
    loop {
        let previous_count = final_count;
        if let Ok(state) = client.read_account(sender, final_count as u64).await {
            final_count = state.next_sequence.0 as usize;
            if final_count >= transfer_count {
                return Ok(());
            }
            while shard.index == 0
                && final_count < transfer_count
                && let Outcome::Final(_) = client.submit(sign_transfer(final_count)?).await
            {
                final_count += 1;
                if final_count.is_multiple_of(PROGRESS_INTERVAL) {
                    notify(&format!(
                        "{final_count} of {transfer_count} funding transfers are final"
                    ));
                }
            }
        }
        if final_count > previous_count {
            deadline = Instant::now() + STALL_TIMEOUT;
        }
        ensure!(
            Instant::now() < deadline,
            "funding the accounts beyond `genesis_accounts` has stayed at {final_count} of \
             {transfer_count} transfers for {STALL_TIMEOUT:?}; shard 0 sends them"
        );
        sleep(POLL_INTERVAL).await;
    }
}

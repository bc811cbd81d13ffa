//! The requests about network-wide entries, and the acknowledgments of the issuer's orders.

use quorumpay_ledger::{Ledger, LockIdentity, TransferLocation};
use quorumpay_protocol::{
    EntryId, NetworkId,
    issuer::{AccountAcknowledgment, OrderAcknowledgment, PendingDebit},
    message::{ReadRequest, Response},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit, context::Context, work::archives::MeteredArchives,
};

pub(crate) fn find_missing_entries(ledger: &Ledger, ids: &[EntryId]) -> Response {
    let table = ledger.get_network_entries();
    Response::MissingEntries((0..ids.len()).filter(|each| !table.has_entry(&ids[*each])).collect())
}

/// Signs the present state of the addresses of `request`, once that is durable.
pub(crate) fn acknowledge_orders(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    request: ReadRequest,
) {
    let Context { ledger, signer, .. } = context;
    let orders = ledger.get_network_entries().get_orders();
    let states = ledger.get_accounts().read_states(&request.addresses);
    let accounts =
        request.addresses.iter().zip(states).map(|(address, state)| AccountAcknowledgment {
            order: orders.get_order(address).copied(),
            next_sequence: state.next_sequence,
            balance: state.balance,
            pending: PendingDebit::None,
        });
    let mut body = OrderAcknowledgment {
        view: ledger.get_incarnations().get_view(),
        config_id: orders.get_config().map(|(id, _)| id),
        accounts: accounts.collect(),
    };
    let locks = ledger.get_locks().locate_locks(&request.addresses);
    let table = ledger.get_network_entries();
    let bounds = Vec::from_iter(
        locks.iter().map(|(_, identity, _)| table.get_seizure_bound(&identity.slot.sender)),
    );
    let (signer, announcements) = (signer.clone(), ledger.get_incarnations().get_announcements());
    server.queue_query_after_commit(context, permit, move |archives| {
        for ((index, identity, location), bound) in locks.into_iter().zip(bounds) {
            let lock = read_pending_debit(archives, signer.network.get_id(), &identity, location);
            let pending = lock.unwrap_or(PendingDebit::Unbounded);
            body.accounts[index].pending =
                bound.map_or(pending, |bound| bound.limit_pending(identity.slot.sequence, pending));
        }
        let acknowledgment = signer.sign_statement(&request.compute_hash(), body).into();
        Ok(Response::Orders { acknowledgment, announcements })
    });
}

/// Returns `None` for an abstention, and for a lock that cannot be read or identified.
fn read_pending_debit(
    archives: &mut MeteredArchives,
    network_id: &NetworkId,
    identity: &LockIdentity,
    location: Option<TransferLocation>,
) -> Option<PendingDebit> {
    identity.locked_id.filter(|id| !id.is_truncated())?;
    let transfer = archives.read_lock(network_id, identity, vec![location?]).ok()?.pop()?.transfer;
    let (transfer_id, total) = (transfer.compute_id(network_id), transfer.get_total());
    Some(PendingDebit::Locked { transfer_id, total })
}

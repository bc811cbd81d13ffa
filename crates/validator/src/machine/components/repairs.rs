//! Tells the relay what is damaged, and takes the copies that it has fetched.

use quorumpay_ledger::RecordConverter;
use quorumpay_protocol::{ArchivePosition, message::Response, repair::Replacement};

use super::archive_server::ArchiveServer;
use crate::machine::{admission::AdmissionPermit, context::Context};

/// Rebuilds index records, applies `replacement`, and answers with the remaining damage.
pub(crate) fn repair_damage(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    replacement: Option<Replacement>,
) {
    let (archives, network) = (server.get_archives().clone(), context.signer.network.clone());
    let replacement = replacement.map(|copy| (copy, context.ledger.get_accounts().create_finder()));
    let converter = RecordConverter::new(context.ledger.get_accounts());
    server.queue_query_after_commit(context, permit, move |_| {
        archives.rebuild_index(&network, &converter);
        if let Some((replacement, finder)) = replacement
            && let Err(error) = archives.apply_replacement(&network, &finder, replacement)
        {
            tracing::warn!("cannot use another validator's copy of damaged data: {error:#}");
        }
        let archive_end = ArchivePosition(archives.records.get_length());
        Ok(Response::Damage { items: archives.list_damage(), archive_end })
    });
}

//! The special values with which gateways and wallets of release 0.4.0 express requests that now have
//! their own variants. Only a rolling upgrade from that release needs this module.

use quorumpay_protocol::{
    AccountState, Address,
    message::{ReadRequest, Rejection, Request},
};

const PARTIAL_NONCE_PREFIX: &[u8] = b"PART\xff";
const PARTIAL_LAST_ADDRESS: Address = Address([0xff; 32]);

/// Returns whether `request` stands for [`Request::CancelDeferred`].
pub(crate) fn is_cancellation(request: &Request) -> bool {
    matches!(request, Request::SubmitProofs(proofs) if proofs.is_empty())
}

/// Returns whether `request` asks for support of [`Request::Propose`], which `Done` confirms.
pub(super) fn is_proposal_probe(request: &Request) -> bool {
    matches!(request, Request::QuerySlots(queries) if queries.is_empty())
}

/// Returns whether a [`Request::Read`] accepts withheld accounts, like [`Request::ReadPartial`].
pub(super) fn is_partial_read(request: &ReadRequest) -> bool {
    request.nonce.starts_with(PARTIAL_NONCE_PREFIX)
}

/// Converts the answer to a [`Request::ReadAccounts`] to that of a [`Request::ReadUnsigned`]. The latter
/// accepts a withheld account only with the special last address, whose state is then omitted.
pub(super) fn convert_unsigned_read(
    addresses: &[Address],
    mut accounts: Vec<AccountState>,
) -> Result<Vec<AccountState>, Rejection> {
    if accounts.iter().any(AccountState::is_withheld) {
        if addresses.last() != Some(&PARTIAL_LAST_ADDRESS) {
            return Err(Rejection::Unreadable);
        }
        accounts.pop();
    }
    Ok(accounts)
}

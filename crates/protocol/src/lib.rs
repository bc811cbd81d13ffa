//! QuorumPay's messages, their canonical encoding, and certificate verification.
//!
//! A sender signs a [`Transfer`] for one [`Slot`]. A gateway puts unrelated transfers into a
//! [`Batch`], and each validator answers with one [`Vote`] for the whole batch. A quorum of
//! accepting votes makes a transfer final: a [`Certificate`] proves that for one transfer, and a
//! [`Record`] for many. `docs/reference/protocol.md` specifies the bytes.

pub mod access;
mod account;
mod acknowledgment;
mod amount;
mod approval;
mod batch;
mod certificate;
mod certificate_error;
pub mod checkpoint;
pub mod codec;
mod committee;
pub mod compact;
pub mod cost;
pub mod evidence;
pub mod expiry;
pub mod genesis;
mod hash;
mod hint_list;
mod incarnation;
mod index_set;
pub mod issuer;
mod key_change;
pub mod limits;
mod merkle;
pub mod message;
mod network;
mod network_entry;
mod opening_fee;
mod operation;
mod partition;
mod position;
mod prefixed_batch;
pub mod preflight;
pub mod proposal;
mod ranking;
mod record;
mod record_block;
pub mod recovery;
pub mod repair;
mod set_table;
mod slot_evidence;
mod statement;
#[cfg(feature = "testing")]
pub mod testing;
mod transfer;
mod transfer_error;
mod transfer_kind;
mod vote;
mod vote_list;
mod work;

pub use account::{AccountState, Address, AddressError, AddressPrefix};
pub use acknowledgment::{Acknowledgment, StoreId, StoreVersion};
pub use amount::{Amount, AmountError};
pub use approval::{Approval, ApprovalError, Approvals};
pub use batch::{Batch, BatchTree, CONFIRMATION_FLAG, HintedBatch, PartialBatch, count_leaves};
pub use certificate::{Certificate, CertificateFile, FinalityProof, PaymentCertificate};
pub use certificate_error::CertificateError;
pub use committee::{Committee, ValidatorIndex};
pub use hash::{
    BatchId, ChainHash, CommitteeId, Domain, EntryId, Hash, NetworkId, RecordId, StateRoot,
    TransferId,
};
pub use hint_list::HintList;
pub use incarnation::{Announcement, Incarnation, IncarnationVector};
pub use index_set::IndexSet;
pub use key_change::{KeyChange, KeyChangeError, KeyId, KeyProposal, KeyVersion};
pub use network::{
    GatewayEntry, Network, NetworkError, NetworkFile, ValidatorEntry, deserialize_urls,
};
pub use network_entry::{EntryError, NetworkEntry, NetworkEntryTable};
pub use opening_fee::OpeningFee;
pub use operation::{BalanceChange, Direction, PaymentBody, SlotOperation};
pub use partition::{Partition, PartitionError};
pub use position::{ArchivePosition, CheckpointRank, LockPosition, LogPosition, Sequence};
pub use prefixed_batch::{KEY_PREFIX_BYTES, KeyPrefix, PrefixedBatch};
pub use quorumpay_crypto::{CoordinateHint, MISSING_HINT, PreparedSignature, SigningKey};
pub use ranking::GatewayRanking;
pub use record::{EncodedRecord, HashedRecord, Record};
pub use record_block::{BLOCK_LENGTH, BlockRoots, RecordBlock};
pub use slot_evidence::{ReportedTransfer, SlotEvidence};
pub use statement::{Signature, Signed, Statement};
pub use transfer::{
    EquivocationProof, Memo, Output, Outputs, SenderSignatures, SignedTransfer, Slot, Transfer,
    TransferHeader, compute_transfer_ids,
};
pub use transfer_error::TransferError;
pub use transfer_kind::{Nonce, Randomness, Salt, Seed, TransferKind};
pub use vote::{
    Vote, VoteBody, get_certified_indexes, prepare_votes, verify_endorsements, verify_votes,
};
pub use vote_list::{BatchCertificate, VoteList};

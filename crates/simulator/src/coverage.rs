//! Counts of the situations that the runs reached. A check proves nothing about a count of zero.

use std::fmt;

use enum_map::{Enum, EnumMap};

/// One situation that a run can reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum)]
pub enum Counter {
    Events,
    SimulatedMilliseconds,
    CommitteesOf40,
    DroppedFrames,
    DuplicatedFrames,
    ReorderedFrames,
    Partitions,
    ProcessKills,
    PowerLosses,
    /// Commits and maintenance steps that ended with an I/O error.
    FatalDiskErrors,
    /// Frames that were written before the watermark of the previous one.
    PipelinedCommits,
    CrashesInSnapshot,
    CrashesInStartUp,
    CrashesInRecovery,
    CrashesInCheckpoint,
    FailedSyncs,
    DiskFullRejections,
    WipedDisks,
    RolledBackDisks,
    CorruptedDisks,
    /// Damage that has ended without the operator, and that of it which included a transfer of an open slot.
    RepairedArchives,
    RepairedLocks,
    /// The same for damage that has lasted until the operator replaced the disks.
    ReplacedArchives,
    ReplacedLocks,
    /// Standbys that ended with a quorum of active validators, and with a mount.
    ConfirmedStandbys,
    CorrectedStandbys,
    /// Logs that returned after a recovery on a wrong directory had announced its incarnation.
    ReturnsAfterAnnouncing,
    SnapshotsLoaded,
    RecoveriesCompleted,
    OverlappingRecoveries,
    KeyChanges,
    /// Key changes on an intact log while f other validators are not active.
    OverlappingKeyChanges,
    /// Starts on the three disks of another seat.
    ForeignDisks,
    /// Network-wide entries that a validator has stored in the phase `checking`.
    EntriesBeforeStartUpCheck,
    ReportedLocks,
    Abstentions,
    /// Recoveries that have kept a certifiable transfer only through its lock votes.
    TransfersKeptByLockVotes,
    CertifiedTransfers,
    CertifiedCancellations,
    CertifiedConfirmations,
    /// Open slots with a revocation, a cancellation or a confirmation at the end of a recovery.
    RecoveredExpiries,
    /// Honest votes for a transfer that a relay has reinstated.
    ReinstatedVotes,
    /// Final transfers that stay unapplied, because their owner has revoked them and no validator has a record.
    StrandedTransfers,
    CertifiedCheckpoints,
    /// Signatures for a cut that lacks transfers which the signer has applied.
    CheckpointsBehindLedger,
    CheckpointsAfterRecovery,
    PaidOpeningFees,
    /// Votes on a request that showed other validators' votes.
    EndorsedVotes,
    InstalledCheckpoints,
    /// The validator had applied transfers beyond the installed checkpoint.
    InstallationsBehindLedger,
    MultiChunkInstallations,
    CrashesInInstallation,
    LaterReportPages,
    ReportsOfSuffixes,
    Deferrals,
    DeclinedRecords,
    CheckedReads,
    QuorumReads,
    CheckedPreflightAnswers,
    /// Acceptances of `MaxBalance` for an account that a late lock pays.
    BoundsWithLateCredits,
    /// Proofs of an unlocked slot that reached a wallet, and refusals of one.
    UnlockedPreflights,
    RefusedPreflights,
    SpendableNotifications,
    InvalidSignatureRejections,
    PrefixedVotes,
    UnresolvedPrefixes,
    /// Slots for which honest validators accepted different transfers.
    SplitSlots,
    /// Votes of one validator for a second transfer of a slot, after a disk loss.
    VotesAfterForgetting,
    /// Vote sets that the adversary assembled and that were rejected as incompatible.
    FencedCertificates,
    AdversaryCertificates,
    ByzantineResponses,
    TamperedGatewayReplies,
    TamperedRelayInputs,
    ReplayedRequests,
    RelayFetchedRecords,
    RelayCompletions,
    RelayProofs,
    RelayDecisions,
    WalletCrashes,
    WalletBackupRestores,
    /// Devices that stop for good while their slot is revoked.
    LostDevices,
    WalletPayments,
    DevicePayments,
    /// Submissions by a device that owns the slot.
    OwnerSubmissions,
    /// Revocations of a slot that another device may own.
    Fences,
    AdoptedProposals,
    WalletRefusals,
    UnsentPayments,
    ExpiredPayments,
    /// Those of `ExpiredPayments` that were signed.
    ExpiryProofs,
    CancelledPayments,
    WalletConfirmations,
    /// Revocations by a device that has no payment to cancel.
    AdoptedRevocations,
    /// Distinct quorums of acknowledgments, and those of them that show a lock.
    AcknowledgedFreezes,
    FreezesWithLocks,
    FreezesAcrossSequences,
    /// Those for an account with several devices.
    FreezesOfDevices,
    SeizureBounds,
    IssuerReconfigurations,
}

/// The count of each [`Counter`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(EnumMap<Counter, u64>);

impl Coverage {
    pub(crate) fn increment(&mut self, counter: Counter) {
        self.add(counter, 1);
    }

    pub(crate) fn add(&mut self, counter: Counter, count: u64) {
        self.0[counter] += count;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(counter, count)| self.add(counter, count));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Counter, u64)> + '_ {
        self.0.iter().map(|(counter, count)| (counter, *count))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|(counter, count)| writeln!(formatter, "{count:>14}  {counter:?}"))
    }
}

//! The responses of a dishonest validator.

use quorumpay_protocol::{
    AccountState, Amount, ArchivePosition, BatchTree, CheckpointRank, HintedBatch, IndexSet, KeyId,
    KeyVersion, LockPosition, PrefixedBatch, Sequence, Slot, ValidatorIndex,
    limits::MAX_ARCHIVE_LENGTH,
    message::{
        ApplyResult, ReadReply, RecordIds, RefusalReason, Rejection, Release, Request, Response,
        SlotStatus, VoteReply,
    },
    proposal::{AcceptorReport, AcceptorState, PauseRequest},
    recovery::{Attestation, KeyAttestation, RecoveryTask, ReportStep},
};

use super::{Generator, TEST, build_partial_tree, build_tree};

impl Generator<'_> {
    /// Mostly returns the kind of response that `request` expects, with arbitrary contents.
    pub fn generate_response(&mut self, validator: usize, request: &Request) -> Response {
        let mut signer = ValidatorIndex(validator as u8);
        let other_request = self.choose_rarely(16).then(|| self.generate_request());
        if self.choose_rarely(16) {
            signer = self.generate_validator();
        }
        match other_request.as_ref().unwrap_or(request) {
            Request::Vote(batch)
            | Request::HintedVote(HintedBatch { batch, .. })
            | Request::PrefixedVote(PrefixedBatch { batch, .. }) => self.generate_vote_reply(
                signer,
                &build_tree(batch),
                &(0..batch.transfers.len()).collect(),
            ),
            Request::PartialVote(partial) => match build_partial_tree(partial) {
                Some(tree) => self.generate_vote_reply(signer, &tree, &partial.indexes),
                None => self.generate_rejection(),
            },
            Request::Certify(_)
            | Request::Apply(_)
            | Request::ApplyCompact(_)
            | Request::ApplyPayment(_) => {
                Response::Applied(self.generate_long_list(Self::generate_apply_result))
            }
            Request::ReadAccounts(_) => {
                Response::Accounts(self.generate_list(Self::generate_state))
            }
            Request::Read(read) => {
                let reply = ReadReply { accounts: self.generate_list(Self::generate_state) };
                Response::Read(Self::sign_statement(signer, &read.compute_hash(), reply))
            }
            Request::ReadPartial(read) => {
                let reply = ReadReply { accounts: self.generate_list(Self::generate_state) };
                Response::Read(Self::sign_statement(signer, &read.compute_partial_hash(), reply))
            }
            Request::PrefixedPreflight(prefixed) => {
                self.generate_preflight_reply(signer, &prefixed.decode_batch().0)
            }
            Request::Preflight(batch) => self.generate_preflight_reply(signer, batch),
            Request::ProposeBatch(batch) => {
                self.generate_preflight_reply(signer, &batch.to_preflights(TEST.network.get_id()))
            }
            Request::CancelDeferred => Response::Done,
            Request::ListChangedKeys => Response::ChangedKeys(self.generate_list(|this| KeyId {
                seat: signer,
                version: KeyVersion(this.generate_integer() as u32),
            })),
            Request::GetRelease => {
                Response::Release(Release([0, self.generate_integer() as u16, 0]))
            }
            Request::GetHintDemand => Response::HintDemand { needs_hints: self.choose_rarely(2) },
            Request::Propose(signed) => {
                let promised = signed.compute_header(TEST.network.get_id());
                let announcements = self.generate_list(Self::generate_announcement);
                let state = AcceptorState {
                    promised,
                    accepted: self.generate_option(|_| promised),
                    view: (!promised.terms.omits_view).then(|| {
                        announcements.iter().map(|each| (each.signer, each.body)).collect()
                    }),
                    longest_request: self
                        .generate_option(|_| (promised.ballot.nonce[0], Default::default())),
                };
                Response::Acceptor(AcceptorReport {
                    states: self.generate_list(|_| {
                        Self::sign_statement(signer, &signed.proposal.slot, state.clone())
                    }),
                    grant: None,
                    announcements,
                    transfer: signed.proposal.transfer.clone().filter(|_| self.choose_rarely(4)),
                    pause_requests: Vec::from_iter(self.generate_option(|_| PauseRequest {
                        sequence: signed.proposal.slot.sequence,
                        header: promised,
                    })),
                })
            }
            Request::QuerySlots(slots) => {
                let mut slots = slots.iter().map(|query| query.slot);
                Response::Slots(self.generate_list(|this| {
                    let slot = slots.next().unwrap_or_else(|| this.generate_slot());
                    this.generate_slot_status(slot)
                }))
            }
            Request::QuerySignedSlot { query, nonce } => {
                let status = self.generate_slot_status(query.slot);
                let state = Self::sign_statement(signer, &(*nonce, query.slot), (&status).into());
                Response::SignedSlot { state, status }
            }
            Request::ExpiryVote(batch) => self.generate_vote_reply(
                signer,
                &batch.build_tree(TEST.network.get_id()),
                &(0..batch.get_requests().len()).collect(),
            ),
            Request::QuerySlotDetails(queries) => {
                let mut slots = queries.iter().map(|query| query.slot);
                Response::SlotDetails(self.generate_list(|this| {
                    let slot = slots.next().unwrap_or_else(|| this.generate_slot());
                    this.generate_slot_details(slot)
                }))
            }
            Request::QuerySignedSlotDetails { query, nonce } => {
                let details = Box::new(self.generate_slot_details(query.slot));
                let state = Self::sign_statement(signer, &(*nonce, query.slot), (&*details).into());
                Response::SignedSlotDetails { state, details }
            }
            // No relay or driver sends `QueryOrders`.
            Request::SubmitNetworkEntries(_) | Request::QueryOrders(_) => Response::Done,
            Request::SubmitKeyChanges(_) => Response::Done,
            Request::ListKeyChanges { .. } => Response::KeyChanges(self.generate_key_changes()),
            Request::ListNetworkEntries { .. } | Request::ListUndoneOrders => {
                Response::NetworkEntries {
                    entries: self.generate_list(|this| {
                        (this.generate_integer(), this.generate_network_entry())
                    }),
                    next: self.generate_option(Self::generate_integer),
                }
            }
            Request::FindMissingEntries(ids) => {
                Response::MissingEntries(self.generate_indexes(ids.len()))
            }
            Request::ListDecisions { .. } => Response::Decisions {
                slots: self.generate_list(Self::generate_slot),
                next: self.choose_rarely(4).then(|| self.generate_integer() as u32),
            },
            Request::GetCertificate(query) => Response::Certificate(
                self.generate_option(|this| this.generate_certificate(query.slot)),
            ),
            Request::ListRecords { start, .. } => {
                let mut cursor = self.generate_cursor();
                if !self.choose_rarely(4) {
                    cursor.position = *start;
                }
                let ids = self.generate_long_list(Self::generate_record_id);
                let end = cursor.get_record_count().wrapping_add(ids.len() as u64);
                let record_count = end.saturating_add(self.generate_integer());
                let record_count =
                    self.choose_item(&[record_count, record_count, 0, MAX_ARCHIVE_LENGTH]);
                let archive_end = ArchivePosition(record_count);
                Response::RecordIds(RecordIds {
                    start: cursor,
                    ids,
                    archive_end,
                    checkpoint: CheckpointRank::ZERO,
                })
            }
            Request::FetchRecords(_) => {
                Response::Records(self.generate_list(|this| this.generate_record().encode()))
            }
            Request::FetchCompactRecords(_) => Response::CompactRecords(
                self.generate_list(|this| this.generate_compact_record().1),
            ),
            Request::GetPadding { size_kib } => {
                Response::Padding(vec![0; usize::from(*size_kib) << 10])
            }
            Request::ListLocks { .. } => Response::Locks {
                slots: self.generate_list(Self::generate_slot),
                cursor: LockPosition(self.generate_integer()),
                has_more: self.choose_rarely(2),
            },
            Request::Attest(challenge) => {
                Response::Attestation(self.generate_attestation(signer, challenge))
            }
            Request::AttestKey(challenge) => {
                let Attestation { phase, latest_vote, .. } =
                    self.generate_attestation(signer, challenge).body;
                let key_version = KeyVersion(self.generate_integer() as u32);
                let announcements = self.generate_list(Self::generate_announcement);
                let attestation = KeyAttestation { phase, key_version, latest_vote, announcements };
                Response::KeyAttestation(
                    Self::sign_statement(signer, challenge, attestation).into(),
                )
            }
            Request::Report { challenge, announcements, .. } => {
                Response::Report(self.generate_page(signer, challenge, announcements.clone()))
            }
            Request::ReportEntries { challenge, .. } => {
                Response::ReportEntries(self.generate_entry_page(signer, challenge))
            }
            Request::GetCheckpointProgress => self.generate_checkpoint_progress(signer),
            Request::AdvanceCheckpoint(_) => self.generate_checkpoint_task(),
            Request::Recover(_) => Response::Task(self.generate_task()),
            Request::SubmitProofs(_) | Request::Announce(_) => Response::Done,
            Request::DoubleSigning(request) => self.generate_double_signing_response(request),
            Request::GetStatus
            | Request::Audit { .. }
            | Request::ListCheckpoints
            | Request::Sync(_)
            | Request::FetchChunk { .. }
            | Request::Acknowledge(_)
            | Request::Repair(_)
            | Request::Authorize(_)
            | Request::GetDelegation { .. } => self.generate_rejection(),
        }
    }

    fn generate_vote_reply(
        &mut self,
        signer: ValidatorIndex,
        tree: &BatchTree,
        requested: &IndexSet,
    ) -> Response {
        let (vote, announcements) = self.generate_vote(signer, tree);
        let refused = requested.iter().filter(|index| vote.body.refused.contains(*index));
        let reason_count = refused.count() + usize::from(self.choose_rarely(8));
        let reasons = self.generate_list(Self::generate_reason);
        let reasons = reasons.into_iter().cycle().take(reason_count).collect();
        Response::Vote(VoteReply { vote, reasons, announcements })
    }

    pub fn generate_rejection(&mut self) -> Response {
        use Rejection::*;
        let rejections = [
            Overloaded,
            NotActive,
            DiskFull,
            InvalidSignature,
            UnknownBatch,
            Unauthorized,
            Unreadable,
            CatchingUp,
            MalformedBatch,
            UnresolvedPrefix,
            Unsupported,
        ];
        Response::Rejected(self.choose_item(&rejections))
    }

    fn generate_reason(&mut self) -> RefusalReason {
        use RefusalReason::*;
        self.choose_item(&[
            Applied,
            SequenceGap,
            InsufficientFunds,
            Conflict,
            AppliedEarlier,
            OpeningFee,
            SmallOrderRecipient,
            Frozen,
        ])
    }

    fn generate_apply_result(&mut self) -> ApplyResult {
        use ApplyResult::*;
        let id = self.generate_record_id();
        self.choose_item(&[Applied(id), Deferred(id), Duplicate(id), Declined, Invalid])
    }

    pub(super) fn generate_state(&mut self) -> AccountState {
        let [balance, next_sequence, credit_count] = [(); 3].map(|()| self.generate_integer());
        AccountState {
            balance: Amount(balance),
            next_sequence: Sequence(next_sequence),
            credit_count,
        }
    }

    pub(super) fn generate_slot_status(&mut self, slot: Slot) -> SlotStatus {
        match self.choose_index(4) {
            0 => SlotStatus::Applied,
            1 => SlotStatus::SequenceGap,
            _ => SlotStatus::Open {
                lock: self.generate_option(|this| this.generate_transfer_for(slot).into()),
                proof: self.generate_option(|this| this.generate_proof(slot).into()),
            },
        }
    }

    fn generate_task(&mut self) -> RecoveryTask {
        let challenge = self.generate_challenge();
        match self.choose_index(4) {
            0 if self.choose_rarely(2) => {
                RecoveryTask::Spread { entry_end: self.generate_integer(), has_damage: false }
            }
            0 => RecoveryTask::Idle,
            1 => {
                let missing = self.generate_list(Self::generate_validator);
                RecoveryTask::Attest { challenge, missing }
            }
            _ => RecoveryTask::Report {
                checkpoint: CheckpointRank(self.generate_integer()),
                challenge,
                announcements: self.generate_list(Self::generate_announcement),
                steps: self.generate_list(|this| (this.generate_validator(), this.generate_step())),
            },
        }
    }

    fn generate_step(&mut self) -> ReportStep {
        let start = self.generate_integer();
        if self.choose_rarely(2) {
            return ReportStep::Page { start: start as u32 };
        }
        if self.choose_rarely(4) {
            return ReportStep::Entries(self.generate_entry_query());
        }
        ReportStep::Chain {
            start: ArchivePosition(start),
            end: self.generate_position(),
            missing: self.generate_indexes(4),
        }
    }
}

//! Requests to a validator, and operations for the quorum driver.

use quorumpay_client::Operation;
use quorumpay_protocol::{
    Address, Announcement, BatchCertificate, CheckpointRank, HintList, HintedBatch, Incarnation,
    LockPosition, PartialBatch, PrefixedBatch, Signed, Slot, ValidatorIndex,
    access::{AccountQuery, DelegationBody, SlotProof, SlotQuery, TransferProof},
    limits::MAX_LIST_LENGTH,
    message::{ReadRequest, Request},
    preflight::ProposalBatch,
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer, SignedProposal},
    recovery::{
        Attestation, Challenge, EntryCursor, EntryPage, EntryQuery, LockVote, Phase, RecoveryInput,
        ReportEntry, ReportPage, SlotEntry, TransferEntries,
    },
};

use super::{ACCOUNT_KEYS, Generator, TEST, build_tree};

impl Generator<'_> {
    fn generate_partial_batch(&mut self) -> PartialBatch {
        let batch = self.generate_batch();
        let start = self.choose_index(batch.transfers.len());
        let indexes = (start..batch.transfers.len()).step_by(self.choose_index(2) + 1).collect();
        let mut partial = PartialBatch::new(&batch, &build_tree(&batch), indexes);
        match self.choose_index(16) {
            10..13 => partial.endorsements = self.generate_votes(&build_tree(&batch)),
            13 => partial.leaf_count = self.generate_integer() as u16,
            14 => partial.indexes = self.generate_indexes(batch.transfers.len()),
            15 => partial.cover.push([0; 32]),
            _ => {}
        }
        partial
    }

    fn generate_prefixed_batch(&mut self) -> PrefixedBatch {
        let batch = self.generate_batch();
        let tree = if self.choose_rarely(8) { self.generate_tree() } else { build_tree(&batch) };
        let addresses = batch.transfers.iter().flat_map(|signed| signed.transfer.iter_addresses());
        let is_truncated = addresses.map(|_| self.choose_index(2) == 0).collect();
        let hints = HintList::new(&vec![[1; 32]; self.choose_index(3) * batch.transfers.len()]);
        PrefixedBatch { batch_id: tree.get_batch_id(), batch, is_truncated, hints }
    }

    pub fn generate_request(&mut self) -> Request {
        match self.choose_index(31) {
            0 => Request::Vote(self.generate_batch()),
            1 if self.choose_rarely(2) => Request::ExpiryVote(self.generate_expiry_batch().into()),
            1 => Request::PartialVote(self.generate_partial_batch()),
            2 if self.choose_rarely(2) => Request::PrefixedVote(self.generate_prefixed_batch()),
            2 => {
                let batch = self.generate_batch();
                let hints =
                    HintList::new(&vec![[self.choose_index(256) as u8; 32]; batch.transfers.len()]);
                Request::HintedVote(HintedBatch { batch, hints })
            }
            3 | 4 => {
                let tree = self.generate_tree();
                let (batch_id, votes) = (tree.get_batch_id(), self.generate_votes(&tree));
                Request::Certify(BatchCertificate { batch_id, votes })
            }
            5 if self.choose_rarely(2) => {
                let slot = self.generate_slot();
                Request::ApplyPayment(self.generate_payment(slot))
            }
            5..8 => Request::Apply(self.generate_list(|this| this.generate_record().encode())),
            8 if self.choose_rarely(2) => {
                Request::ReadAccounts(self.generate_long_list(Self::generate_address))
            }
            8 => {
                let addresses = self.generate_long_list(Self::generate_address);
                let request = ReadRequest { nonce: [0; 16], addresses };
                match self.choose_rarely(2) {
                    true => self.generate_preflight_request(),
                    false if self.choose_rarely(2) => Request::ReadPartial(request),
                    false => Request::Read(request),
                }
            }
            9 if self.choose_rarely(2) => {
                Request::QuerySignedSlot { query: self.generate_slot_query(), nonce: [0; 16] }
            }
            9 if self.choose_rarely(2) => match self.choose_index(3) {
                0 => Request::QuerySlotDetails(self.generate_long_list(Self::generate_slot_query)),
                1 => Request::QuerySignedSlotDetails {
                    query: self.generate_slot_query(),
                    nonce: [0; 16],
                },
                _ => Request::ListDecisions { start: self.generate_integer() as u32 },
            },
            9 => Request::QuerySlots(self.generate_long_list(Self::generate_slot_query)),
            10 if self.choose_rarely(3) => {
                let proposals = [(); 2].map(|()| *self.generate_proposal());
                Request::ProposeBatch(ProposalBatch(proposals.into()).into())
            }
            10 if self.choose_rarely(2) => Request::Propose(self.generate_proposal()),
            10 => Request::GetCertificate(self.generate_slot_query()),
            11 => Request::SubmitProofs(self.generate_list(|this| {
                let slot = this.generate_slot();
                this.generate_proof(slot)
            })),
            12 => Request::ListRecords {
                start: self.generate_position(),
                limit: self.generate_integer() as u16,
                checkpoint: CheckpointRank(self.generate_integer()),
            },
            13 => Request::FetchRecords(self.generate_long_list(Self::generate_position)),
            14 => Request::ListLocks {
                cursor: LockPosition(self.generate_integer()),
                includes_proven: self.choose_rarely(2),
            },
            15 if self.choose_rarely(2) => self.generate_entry_request(),
            15 => Request::Announce(self.generate_list(Self::generate_announcement)),
            16 if self.choose_rarely(4) => Request::AttestKey(self.generate_challenge()),
            16 => Request::Attest(self.generate_challenge()),
            17 if self.choose_rarely(2) => Request::ReportEntries {
                challenge: self.generate_challenge(),
                announcements: self.generate_list(Self::generate_announcement),
                query: self.generate_entry_query(),
            },
            17 => Request::Report {
                challenge: self.generate_challenge(),
                announcements: self.generate_list(Self::generate_announcement),
                start: self.generate_integer() as u32,
                checkpoint: CheckpointRank(self.generate_integer()),
            },
            18 if self.choose_rarely(4) => Request::GetHintDemand,
            18 if self.choose_rarely(4) => Request::GetRelease,
            18 => Request::GetStatus,
            19 => Request::Audit {
                start: self.generate_integer() as u32,
                seed: self.generate_integer(),
                bucket: self.generate_option(|this| this.generate_address().0[0]),
            },
            20 => Request::FetchCompactRecords(self.generate_long_list(Self::generate_position)),
            21 | 22 => Request::ApplyCompact(self.generate_list(Self::generate_compact_record)),
            23 => Request::GetDelegation { public_key: self.generate_address().0 },
            24 => {
                let Signed { signer, signature, .. } = self.generate_announcement();
                let (public_key, expires_at) = (self.generate_address().0, self.generate_integer());
                Request::Authorize(Signed {
                    signer,
                    body: DelegationBody { public_key, expires_at },
                    signature,
                })
            }
            25 | 26 => Request::DoubleSigning(self.generate_double_signing_request()),
            27 => self.generate_checkpoint_request(),
            _ => Request::Recover(self.generate_recovery_input()),
        }
    }

    pub fn generate_operation(&mut self) -> Operation {
        let slot = self.generate_slot();
        let (address, sequence) = (slot.sender, slot.sequence);
        match self.choose_index(8) {
            0..4 => {
                let transfer = self.generate_transfer_for(slot);
                Operation::Submit { transfer, notify_spendable: self.choose_rarely(2) }
            }
            4 => Operation::Read { address, min_sequence: sequence },
            5 if self.choose_rarely(2) => {
                let request = ReadRequest { nonce: [0; 16], addresses: vec![address; 2] };
                match self.choose_rarely(2) {
                    true => self.generate_preflight_operation(),
                    false => Operation::ReadSignedBatch(request),
                }
            }
            5 => Operation::ReadSigned { address, sequence, nonce: [0; 16] },
            6 if self.choose_rarely(3) => Operation::ProposeInBatch(self.generate_proposal()),
            6 if self.choose_rarely(2) => Operation::Propose {
                signed: self.generate_proposal(),
                awaits_all: self.choose_rarely(2),
            },
            6 => {
                Operation::QuerySlot { slot, proof: self.generate_slot_proof(slot), nonce: [0; 16] }
            }
            _ if self.choose_rarely(2) => Operation::SubmitPayment(self.generate_payment(slot)),
            _ => Operation::SubmitCertificate(self.generate_certificate(slot)),
        }
    }

    fn generate_slot_query(&mut self) -> SlotQuery {
        let slot = self.generate_slot();
        SlotQuery { slot, proof: self.generate_option(|this| this.generate_slot_proof(slot)) }
    }

    fn generate_proposal(&mut self) -> Box<SignedProposal> {
        let slot = self.generate_slot();
        let transfer = self.generate_option(|this| {
            ProposedTransfer::new_payment(this.generate_transfer_for(slot).transfer)
        });
        let ballot = Ballot { round: self.generate_integer(), nonce: [0; 16] };
        let key = ACCOUNT_KEYS.iter().find(|key| Address::from(*key) == slot.sender);
        let terms = ProposalTerms {
            reserved_bytes: self.generate_integer() as u32,
            pause_ms: self.generate_integer() as u16,
            skips_fee_check: self.choose_rarely(4),
            is_decision: self.choose_rarely(4),
            omits_view: self.choose_rarely(4),
        };
        let openings =
            self.generate_option(|this| this.generate_transfer_for(slot).transfer.into());
        Proposal { slot, ballot, transfer, terms, openings }
            .sign(TEST.network.get_id(), key.unwrap_or(&TEST.validator_keys[0]))
            .into()
    }

    fn generate_slot_proof(&mut self, slot: Slot) -> SlotProof {
        let proof = TransferProof::from(&self.generate_transfer_for(slot));
        match self.choose_index(4) {
            0 => SlotProof::Query(AccountQuery {
                expires_at: self.generate_integer(),
                signature: proof.signature,
            }),
            1 => SlotProof::Transfer(TransferProof {
                output_count: self.generate_integer() as u16,
                ..proof
            }),
            _ => SlotProof::Transfer(proof),
        }
    }

    /// Sometimes repeats the items up to the longest list that decodes.
    pub(super) fn generate_long_list<T: Clone>(
        &mut self,
        generate: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        let items = self.generate_list(generate);
        let length = if self.choose_rarely(32) { MAX_LIST_LENGTH } else { items.len() };
        items.into_iter().cycle().take(length).collect()
    }

    pub(super) fn generate_challenge(&mut self) -> Challenge {
        Challenge { subject: self.generate_validator(), ..self.challenge }
    }

    pub(super) fn generate_phase(&mut self) -> Phase {
        self.choose_item(&[Phase::Active, Phase::Active, Phase::Checking, Phase::Recovering])
    }

    pub fn generate_attestation(
        &mut self,
        signer: ValidatorIndex,
        challenge: &Challenge,
    ) -> Box<Signed<Attestation>> {
        let attestation = Attestation {
            phase: self.generate_phase(),
            latest_vote: self.generate_option(|this| this.generate_latest_vote(challenge.subject)),
            latest_announcement: self.generate_option(Self::generate_announcement),
        };
        Self::sign_statement(signer, challenge, attestation).into()
    }

    pub(super) fn generate_page(
        &mut self,
        signer: ValidatorIndex,
        challenge: &Challenge,
        mut announcements: Vec<Announcement>,
    ) -> Box<Signed<ReportPage>> {
        if self.choose_rarely(4) {
            announcements.extend(self.generate_list(Self::generate_announcement));
        }
        let page = ReportPage {
            start: self.generate_integer() as u32,
            next: self.choose_rarely(4).then(|| match self.choose_rarely(2) {
                true => ReportPage::AFTER_ENTRIES_START,
                false => self.generate_integer() as u32,
            }),
            announcements,
            locks: self.generate_list(Self::generate_transfer),
            archive: self.generate_cursor(),
            suffix_start: self.generate_cursor(),
            checkpoint: CheckpointRank(self.choose_rarely(8).into()),
        };
        Self::sign_statement(signer, challenge, page).into()
    }

    pub(super) fn generate_entry_query(&mut self) -> EntryQuery {
        let account = self.generate_integer() as u32;
        let start = self.choose_item(&[
            EntryCursor::from_account(account),
            EntryCursor::Expiry { account },
            EntryCursor::Network { position: account.into() },
            EntryCursor::Proposal { account },
        ]);
        EntryQuery { start, includes_transfers: self.choose_rarely(2) }
    }

    pub(super) fn generate_entry_page(
        &mut self,
        signer: ValidatorIndex,
        challenge: &Challenge,
    ) -> Box<Signed<EntryPage>> {
        let generate_entry = |this: &mut Self| {
            let signed = this.generate_transfer();
            if this.choose_rarely(2) {
                let slot = *signed.transfer.get_slot();
                return ReportEntry::Expiry(slot, this.generate_slot_expiry(slot));
            }
            if this.choose_rarely(4) {
                return ReportEntry::Proposal(*this.generate_proposal());
            }
            if this.choose_rarely(4) {
                return ReportEntry::Network(this.generate_network_entry());
            }
            let transfer_id = signed.transfer.compute_id(TEST.network.get_id());
            let entries = this.generate_list(|this| {
                let vote =
                    LockVote { incarnation: Incarnation((this.generate_integer() as u32).into()) };
                SlotEntry::LockVote(Self::sign_statement(
                    this.generate_validator(),
                    &transfer_id,
                    vote,
                ))
            });
            let (slot, transfer) = (*signed.transfer.get_slot(), this.generate_option(|_| signed));
            ReportEntry::Slot(TransferEntries { slot, transfer_id, transfer, entries })
        };
        let page = EntryPage {
            query: self.generate_entry_query(),
            next: self.choose_rarely(4).then(|| self.generate_entry_query().start),
            view: self.announcements.iter().map(|each| (each.signer, each.body)).collect(),
            archive_end: self.generate_position(),
            entries: self.generate_list(generate_entry),
        };
        Self::sign_statement(signer, challenge, page).into()
    }

    fn generate_recovery_input(&mut self) -> RecoveryInput {
        let (signer, challenge) = (self.generate_validator(), self.challenge);
        match self.choose_index(8) {
            0 => RecoveryInput::Poll,
            1..3 => RecoveryInput::Attestation(self.generate_attestation(signer, &challenge)),
            3 => RecoveryInput::Entries(self.generate_entry_page(signer, &challenge)),
            4..6 => {
                let announcements = self.announcements.clone();
                RecoveryInput::Page(self.generate_page(signer, &challenge, announcements))
            }
            _ => RecoveryInput::Chain {
                reporter: signer,
                start: self.generate_position(),
                ids: self.generate_long_list(Self::generate_record_id),
            },
        }
    }
}

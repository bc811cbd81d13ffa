//! The validators' responses to one query of a wallet.
//!
//! A wallet needs q valid signatures. So they are verified here too: otherwise one fast validator
//! with a forged signature would make every reply of an honest gateway useless.

use quorumpay_protocol::{
    Hash, KeyId, Network, Sequence, Signature, Signed, Slot, SlotEvidence, Statement,
    ValidatorIndex,
    codec::get_encoded_length,
    expiry::Revocation,
    limits::KEY_CHANGE_PAGE_LENGTH,
    message::{ReadReply, Response, SlotState},
    proposal::{AcceptorReport, Proposal},
};

use crate::{
    CertifiedTransfer, ExpiryOutcome, Failure, Outcome, Refusal, Reply, SlotReport, ValidatorSet,
    acceptor_answers::add_answer, slot_proofs::SlotProofs, verifier::remove_forged_statements,
};

pub enum Answers {
    /// `sequence` is awaited for the first address.
    SignedRead { address_count: usize, sequence: Option<Sequence>, replies: Statements<ReadReply> },
    Slot {
        evidence: SlotEvidence,
        states: Statements<SlotState>,
        proofs: Box<SlotProofs>,
        /// The first valid one.
        revocation: Option<Signature>,
    },
    /// The certificate of a slot for which a cancellation or a confirmation came too late.
    Certificate { slot: Slot, found: Option<CertifiedTransfer> },
    /// The changes that a certificate with `key` may need. `complete_count` validators have sent all of theirs.
    KeyChanges { key: KeyId, complete_count: usize },
    /// The validators in `refused` have stored nothing, mostly because the slot is used. Those in `frozen` name an order
    /// of the issuer.
    Proposal {
        proposal: Proposal,
        awaits_all: bool,
        answers: Vec<AcceptorReport>,
        report: AcceptorReport,
        refused: ValidatorSet,
        frozen: ValidatorSet,
    },
}

/// Statements of distinct validators. The first quorum is verified in one batch.
pub struct Statements<T: Statement> {
    context: T::Context,
    response_count: usize,
    unverified: Vec<Signed<T>>,
    verified: Vec<Signed<T>>,
}

impl<T: Statement> Statements<T> {
    fn new(context: T::Context) -> Self {
        Self { context, response_count: 0, unverified: Vec::new(), verified: Vec::new() }
    }

    fn add_statement(&mut self, network: &Network, statement: Signed<T>) {
        self.response_count += 1;
        self.unverified.push(statement);
        if self.response_count >= network.get_committee().get_quorum() {
            remove_forged_statements(network, &self.context, &mut self.unverified);
            self.verified.append(&mut self.unverified);
        }
    }

    fn into_quorum(self, network: &Network) -> Option<Vec<Signed<T>>> {
        (self.verified.len() >= network.get_committee().get_quorum()).then_some(self.verified)
    }
}

impl Answers {
    pub fn for_read(request_hash: Hash, address_count: usize, sequence: Option<Sequence>) -> Self {
        Self::SignedRead { address_count, sequence, replies: Statements::new(request_hash) }
    }

    pub fn for_slot(slot: Slot, nonce: [u8; 16], proofs: SlotProofs) -> Self {
        Self::Slot {
            evidence: SlotEvidence::new(slot),
            states: Statements::new((nonce, slot)),
            proofs: proofs.into(),
            revocation: None,
        }
    }

    pub fn for_proposal(proposal: Proposal, awaits_all: bool) -> Self {
        Self::Proposal {
            proposal,
            awaits_all,
            answers: Vec::new(),
            report: AcceptorReport::default(),
            refused: ValidatorSet::default(),
            frozen: ValidatorSet::default(),
        }
    }

    /// Returns the slot whose transfers the responses may hold.
    pub fn get_slot(&self) -> Option<Slot> {
        match self {
            Self::SignedRead { .. } | Self::KeyChanges { .. } => None,
            Self::Slot { evidence, .. } => Some(evidence.slot),
            Self::Certificate { slot, .. } => Some(*slot),
            Self::Proposal { proposal, .. } => Some(proposal.slot),
        }
    }

    /// Returns false if `response` does not answer the query.
    pub fn add_response(
        &mut self,
        network: &Network,
        validator: ValidatorIndex,
        response: Response,
    ) -> bool {
        match (self, response) {
            (Self::SignedRead { address_count, replies, .. }, Response::Read(reply))
                if reply.signer == validator && reply.body.accounts.len() == *address_count =>
            {
                replies.add_statement(network, reply);
            }
            (
                Self::Slot { evidence, states, revocation, .. },
                Response::SignedSlotDetails { state, details },
            ) if state.signer == validator => {
                let (network_id, slot) = (network.get_id(), evidence.slot);
                let is_valid =
                    |signature: &_| Revocation { slot, signature: *signature }.verify(network_id);
                *revocation = revocation.or_else(|| details.expiry.revocation.filter(is_valid));
                SlotEvidence::add_statuses(network_id, [(evidence, details.status)]);
                states.add_statement(network, state);
            }
            (Self::Certificate { slot, found }, Response::Certificate(certificate)) => {
                let certificate = certificate.filter(|each| each.transfer.get_slot() == slot);
                *found = found
                    .take()
                    .or_else(|| CertifiedTransfer::verify(network, &*certificate?).ok());
            }
            (Self::KeyChanges { complete_count, .. }, Response::KeyChanges(changes)) => {
                let is_last_page = changes.len() < KEY_CHANGE_PAGE_LENGTH;
                let is_valid = network.get_committee().add_key_changes(changes).is_ok();
                *complete_count += usize::from(is_last_page && is_valid);
            }
            (Self::Proposal { awaits_all, refused, frozen, .. }, Response::Acceptor(answer))
                if answer.states.is_empty() =>
            {
                refused.insert(validator);
                if answer.transfer.is_some() {
                    frozen.insert(validator);
                }
                // A validator that is about to catch up is asked again.
                return !*awaits_all;
            }
            (
                Self::Proposal { proposal, answers, report, refused, .. },
                Response::Acceptor(answer),
            ) if matches!(&answer.states[..], [state] if state.signer == validator)
                && answer.verify(network, proposal, 1) =>
            {
                refused.remove(validator);
                add_answer(network.get_committee(), answers, report, answer);
            }
            _ => return false,
        }
        true
    }

    /// Counts the responses whose signature is known to be valid.
    pub fn count_verified(&self) -> usize {
        match self {
            Self::SignedRead { replies, .. } => replies.verified.len(),
            Self::Slot { states, .. } => states.verified.len(),
            Self::Certificate { .. } => 0,
            Self::KeyChanges { complete_count, .. } => *complete_count,
            Self::Proposal { report, .. } => report.states.len(),
        }
    }

    /// Returns whether so many validators have refused a proposal that the others are no quorum.
    pub fn is_refused(&self, network: &Network) -> bool {
        let committee = network.get_committee();
        matches!(self, Self::Proposal { refused, .. } if refused.len() > committee.get_size() - committee.get_quorum())
    }

    /// Returns whether further replies would add nothing.
    pub fn is_complete(&self, network: &Network) -> bool {
        let committee = network.get_committee();
        match self {
            Self::SignedRead { sequence: None, .. } => {
                self.count_verified() >= committee.get_quorum()
            }
            Self::SignedRead { sequence: Some(sequence), replies, .. } => {
                let sequences =
                    replies.verified.iter().map(|reply| reply.body.accounts[0].next_sequence);
                let match_count = sequences.clone().filter(|next| next == sequence).count();
                let later_count = sequences.filter(|next| next > sequence).count();
                // Up to f later sequences may be false, and a quorum at `sequence` may yet follow.
                let is_passed = later_count > committee.get_max_faulty();
                let usable_count = match_count + if is_passed { later_count } else { 0 };
                usable_count >= committee.get_quorum()
                    || replies.response_count == committee.get_size()
            }
            Self::Slot { states, .. } => states.response_count == committee.get_size(),
            Self::Certificate { found, .. } => found.is_some(),
            Self::KeyChanges { key, .. } => committee.find_key_index(*key).is_some(),
            Self::Proposal { awaits_all, report, .. } => {
                !awaits_all && report.states.len() >= committee.get_quorum()
            }
        }
    }

    /// Returns the encoded size of the transfers that the responses held.
    pub fn count_fetched_bytes(&self) -> usize {
        match self {
            Self::SignedRead { .. } | Self::Certificate { .. } | Self::KeyChanges { .. } => 0,
            Self::Slot { evidence, .. } => {
                evidence.transfers.iter().map(|known| get_encoded_length(&known.signed)).sum()
            }
            Self::Proposal { report, .. } => report.transfer.as_ref().map_or(0, get_encoded_length),
        }
    }

    pub fn into_reply(self, network: &Network) -> Reply {
        if self.is_refused(network) {
            let max_faulty = network.get_committee().get_max_faulty();
            return match self {
                Self::Proposal { frozen, .. } if frozen.len() > max_faulty => {
                    Reply::Outcome(Outcome::Refused(Refusal::Frozen))
                }
                _ => Reply::Failed(Failure::SequenceNotReached),
            };
        }
        let reply = match self {
            Self::SignedRead { replies, .. } => {
                replies.into_quorum(network).map(Reply::SignedAccounts)
            }
            Self::Certificate { found, .. } => {
                Some(Reply::Expiry(found.map_or(ExpiryOutcome::Refused, ExpiryOutcome::Closed)))
            }
            Self::KeyChanges { key, complete_count } => {
                let committee = network.get_committee();
                let is_forged = complete_count >= committee.get_quorum()
                    && committee.find_key_index(key).is_none();
                // Otherwise the client resends the certificate, and the changes so far have been added.
                Some(Reply::Failed(if is_forged {
                    Failure::InvalidCertificate
                } else {
                    Failure::Overloaded
                }))
            }
            Self::Slot { mut evidence, states, revocation, .. } => {
                // A wallet submits the first.
                evidence.transfers.sort_by_key(|known| std::cmp::Reverse(known.lock_count));
                let max_lock_count = evidence.transfers.first().map(|most| most.lock_count as u16);
                // The stream protocol has no count, so a wallet would take a second transfer for a lock of the account.
                if max_lock_count >= Some(network.get_committee().get_quorum() as u16) {
                    evidence.transfers.truncate(1);
                }
                let transfers = evidence.transfers.into_iter().map(|known| known.signed).collect();
                let report = states.into_quorum(network).map(|all| SlotReport::new(all, transfers));
                report.map(|report| {
                    Reply::from_slot_report(SlotReport { max_lock_count, revocation, ..report })
                })
            }
            Self::Proposal { report, .. } => (report.states.len()
                >= network.get_committee().get_quorum())
            .then_some(Reply::Acceptors(report)),
        };
        reply.unwrap_or(Reply::Failed(Failure::NoQuorum))
    }
}

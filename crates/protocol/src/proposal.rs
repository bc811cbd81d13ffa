//! Single-decree Paxos among the devices of one account, with the validators as acceptors.
//!
//! The devices choose the unsigned transfer of a slot, and sign only the chosen one. A proposal is
//! signed under its own domain, so it can neither lock a slot nor move money.
//!
//! A second instance for the same slot chooses the **decision** after a revocation: to cancel, or to confirm
//! a transfer. [`ProposalTerms::is_decision`] selects it.

use std::{cmp::Reverse, collections::BTreeSet, io, ops::Deref, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::SignedDigest;

use crate::{
    Announcement, Committee, Domain, FinalityProof, Hash, Incarnation, IncarnationVector, Network,
    NetworkId, Randomness, Sequence, Signature, Signed, SigningKey, Slot, Statement, Transfer,
    TransferId, ValidatorIndex,
    codec::{self, read_validator_list},
    preflight::PreflightProof,
};

/// Ordered by `round`, and then by `nonce`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub round: u64,
    /// The device's number, and random bytes so that neither a restart nor a copy of a store uses a ballot
    /// twice.
    pub nonce: [u8; 16],
}

/// Returns the number of the device that built `transfer`, if a device did.
pub fn get_device_number(transfer: &Transfer) -> Option<u8> {
    match transfer.get_randomness() {
        Randomness::None => None,
        Randomness::Nonce([number, ..]) | Randomness::Seed([number, ..]) => Some(number),
    }
}

/// A payment, or as a decision also the slot's cancellation. A payment is encoded like its [`Transfer`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProposedTransfer {
    transfer: Transfer,
    /// Present exactly in a cancellation, so that any device can complete it.
    revocation_proof: Option<FinalityProof>,
}

impl ProposedTransfer {
    /// # Panics
    /// If `transfer` is a cancellation.
    pub fn new_payment(transfer: Transfer) -> Arc<Self> {
        assert!(!transfer.is_cancellation(), "a cancellation needs its revocation's proof");
        Arc::new(Self { transfer, revocation_proof: None })
    }

    pub fn new_cancellation(slot: Slot, revocation_proof: FinalityProof) -> Arc<Self> {
        let transfer = Transfer::new_cancellation(slot);
        Arc::new(Self { transfer, revocation_proof: Some(revocation_proof) })
    }

    pub fn get_revocation_proof(&self) -> Option<&FinalityProof> {
        self.revocation_proof.as_ref()
    }

    /// Returns what a proposal's signature covers. That includes the proof, so no acceptor has to verify it.
    pub fn compute_value_id(&self, network_id: &NetworkId) -> TransferId {
        let id = self.transfer.compute_id(network_id);
        self.revocation_proof
            .as_ref()
            .map_or(id, |proof| TransferId(Domain::Proposal.hash(&[&id.0, &codec::encode(proof)])))
    }
}

impl Deref for ProposedTransfer {
    type Target = Transfer;

    fn deref(&self) -> &Transfer {
        &self.transfer
    }
}

impl BorshSerialize for ProposedTransfer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.transfer.serialize(writer)?;
        self.revocation_proof.iter().try_for_each(|proof| proof.serialize(writer))
    }
}

impl BorshDeserialize for ProposedTransfer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let transfer = Transfer::deserialize_reader(reader)?;
        let proof = transfer.is_cancellation().then(|| FinalityProof::deserialize_reader(reader));
        Ok(Self { transfer, revocation_proof: proof.transpose()? })
    }
}

/// The signed parts of a proposal besides its slot, ballot and transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProposalTerms {
    /// The validator reserves this much for a transfer until the slot is used, or refuses the proposal.
    pub reserved_bytes: u32,
    /// Unless it is zero, the proposal is also a [`PauseRequest`].
    pub pause_ms: u16,
    /// Set if more than f validators have accepted the transfer, which admits it to a vote too.
    pub skips_fee_check: bool,
    /// Whether the proposal is for the slot's second instance.
    pub is_decision: bool,
    /// Set by a device of release 0.5.0, which cannot decode [`AcceptorState::view`].
    pub omits_view: bool,
}

impl BorshSerialize for ProposalTerms {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.skips_fee_check)
            | u8::from(self.is_decision) << 1
            | u8::from(!self.omits_view) << 2;
        (self.reserved_bytes, self.pause_ms, flags).serialize(writer)
    }
}

impl BorshDeserialize for ProposalTerms {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (reserved_bytes, pause_ms, flags) = <(_, _, u8)>::deserialize_reader(reader)?;
        if flags > 0b111 {
            return Err(codec::build_decode_error(format!("proposal flags {flags} are unknown")));
        }
        Ok(Self {
            reserved_bytes,
            pause_ms,
            skips_fee_check: flags & 1 != 0,
            is_decision: flags & 2 != 0,
            omits_view: flags & 4 == 0,
        })
    }
}

/// Asks a validator to promise `ballot` and, if there is a `transfer`, to accept that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub slot: Slot,
    pub ballot: Ballot,
    pub transfer: Option<Arc<ProposedTransfer>>,
    pub terms: ProposalTerms,
    /// In a first phase, the outputs of the planned transfer that decide its opening fee. It is not signed,
    /// and no validator stores it.
    pub openings: Option<Arc<Transfer>>,
}

impl Proposal {
    /// Returns what the account signs.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Hash {
        compute_digest(
            network_id,
            &self.slot,
            self.ballot,
            self.compute_transfer_id(network_id),
            self.terms,
        )
    }

    pub fn sign(self, network_id: &NetworkId, key: &SigningKey) -> SignedProposal {
        SignedProposal { signature: key.sign(&self.compute_digest(network_id)), proposal: self }
    }

    fn compute_transfer_id(&self, network_id: &NetworkId) -> Option<TransferId> {
        self.transfer.as_ref().map(|transfer| transfer.compute_value_id(network_id))
    }
}

fn compute_digest(
    network_id: &NetworkId,
    slot: &Slot,
    ballot: Ballot,
    transfer_id: Option<TransferId>,
    terms: ProposalTerms,
) -> Hash {
    Domain::Proposal.hash(&[&codec::encode(&(network_id, slot, ballot, transfer_id, terms))])
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    pub proposal: Proposal,
    pub signature: Signature,
}

impl SignedProposal {
    pub fn compute_header(&self, network_id: &NetworkId) -> ProposalHeader {
        let transfer_id = self.proposal.compute_transfer_id(network_id);
        let Proposal { ballot, terms, .. } = self.proposal;
        ProposalHeader { ballot, transfer_id, terms, signature: self.signature }
    }

    /// Returns whether the slot's sender has signed the proposal, and its transfer is for that slot and
    /// instance.
    pub fn verify(&self, network_id: &NetworkId) -> bool {
        Self::verify_all(network_id, &[self])[0]
    }

    /// Returns the result of [`Self::verify`] for each of `proposals`, at a lower cost.
    pub fn verify_all(network_id: &NetworkId, proposals: &[&Self]) -> Vec<bool> {
        let signatures = proposals.iter().map(|Self { proposal, signature }| SignedDigest {
            public_key: proposal.slot.sender.0,
            digest: proposal.compute_digest(network_id),
            signature: *signature,
        });
        let mut results = Vec::from_iter(proposals.iter().map(|each| each.is_consistent()));
        let invalid_indexes = quorumpay_crypto::find_invalid(&Vec::from_iter(signatures));
        invalid_indexes.into_iter().for_each(|index| results[index] = false);
        results
    }

    fn is_consistent(&self) -> bool {
        let Proposal { slot, transfer, openings, terms, .. } = &self.proposal;
        openings.iter().all(|each| each.get_slot() == slot)
            && (transfer.iter()).all(|each| {
                each.get_slot() == slot && (terms.is_decision || !each.is_cancellation())
            })
    }
}

/// A [`SignedProposal`], reduced to what verifying its signature needs besides the slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ProposalHeader {
    pub ballot: Ballot,
    pub transfer_id: Option<TransferId>,
    pub terms: ProposalTerms,
    pub signature: Signature,
}

fn verify_headers(network_id: &NetworkId, slot: &Slot, mut headers: Vec<ProposalHeader>) -> bool {
    headers.sort_unstable();
    headers.dedup();
    let signatures = headers.into_iter().map(|header| SignedDigest {
        public_key: slot.sender.0,
        digest: compute_digest(network_id, slot, header.ballot, header.transfer_id, header.terms),
        signature: header.signature,
    });
    quorumpay_crypto::verify_batch(&Vec::from_iter(signatures))
}

/// A proposal, usually for a used slot, with which a device that keeps losing slots asks the account's
/// other devices to pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PauseRequest {
    pub sequence: Sequence,
    pub header: ProposalHeader,
}

impl PauseRequest {
    pub fn get_device_number(&self) -> u8 {
        self.header.ballot.nonce[0]
    }

    pub fn get_duration(&self) -> Duration {
        Duration::from_millis(self.header.terms.pause_ms.into()).min(MAX_PAUSE)
    }
}

/// Below the command line's default timeout, because the requesting device may crash.
pub const MAX_PAUSE: Duration = Duration::from_secs(20);
const MAX_PAUSE_REQUESTS: usize = 8;

/// Keeps the latest request of each device, so that neither a replay nor another device's request hides
/// it. Of equal requests, the first stays. Of too many devices, those with the highest `get_rank` stay.
pub fn retain_latest_requests<T, R: Ord>(
    items: &mut Vec<T>,
    get_request: impl Fn(&T) -> &PauseRequest,
    get_rank: impl Fn(&T) -> R,
) {
    let mut devices = BTreeSet::new();
    items.sort_by(|a, b| get_request(b).cmp(get_request(a)));
    items.retain(|item| devices.insert(get_request(item).get_device_number()));
    items.sort_by_key(|item| Reverse(get_rank(item)));
    items.truncate(MAX_PAUSE_REQUESTS);
}

fn read_pause_requests(reader: &mut impl io::Read) -> io::Result<Vec<PauseRequest>> {
    let length = codec::read_list_length(reader, MAX_PAUSE_REQUESTS)?;
    (0..length).map(|_| PauseRequest::deserialize_reader(reader)).collect()
}

/// One slot at one validator. The account has signed both headers, so a Byzantine validator can invent neither a
/// ballot nor a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptorState {
    /// A proposal with the highest ballot that the validator has received.
    pub promised: ProposalHeader,
    /// The last proposal of a transfer that no higher ballot preceded.
    pub accepted: Option<ProposalHeader>,
    /// The device number and sequence of the validator's longest [`PauseRequest`], which a gateway therefore
    /// cannot remove from a report.
    pub longest_request: Option<(u8, Sequence)>,
    /// As in a vote, it fences the answers that another validator has lost with its disk. It is absent only for
    /// [`ProposalTerms::omits_view`].
    pub view: Option<IncarnationVector>,
}

/// The last two fields share their tag.
impl BorshSerialize for AcceptorState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.longest_request.is_some()) | u8::from(self.view.is_some()) << 1;
        (self.promised, self.accepted, flags).serialize(writer)?;
        self.longest_request.iter().try_for_each(|request| request.serialize(writer))?;
        self.view.iter().try_for_each(|view| view.serialize(writer))
    }
}

impl BorshDeserialize for AcceptorState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (promised, accepted, flags) = <(_, _, u8)>::deserialize_reader(reader)?;
        if flags > 0b11 {
            return Err(codec::build_decode_error(format!("acceptor flags {flags} are unknown")));
        }
        let longest_request =
            (flags & 1 != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let view =
            (flags & 2 != 0).then(|| IncarnationVector::deserialize_reader(reader)).transpose()?;
        Ok(Self { promised, accepted, longest_request, view })
    }
}

impl Signed<AcceptorState> {
    /// Returns whether this answer shows a later incarnation of the signer of `other` than that one does.
    pub fn is_fencing(&self, other: &Self) -> bool {
        self.body.get_incarnation(other.signer) > other.body.get_incarnation(other.signer)
    }
}

impl Statement for AcceptorState {
    const DOMAIN: Domain = Domain::AcceptorState;
    type Context = Slot;
}

impl AcceptorState {
    pub fn get_incarnation(&self, validator: ValidatorIndex) -> Incarnation {
        self.view.as_ref().map_or(Incarnation(0), |view| view.get_incarnation(validator))
    }

    /// Returns whether an honest validator can have this state after it has received `proposal`.
    fn is_answer_to(&self, proposal: &Proposal) -> bool {
        let is_accepted = self.accepted.is_some_and(|header| header.ballot == proposal.ballot);
        let is_granted =
            self.promised.ballot == proposal.ballot && is_accepted == proposal.transfer.is_some();
        let mut headers = self.accepted.iter().chain([&self.promised]);
        (is_granted || self.promised.ballot > proposal.ballot)
            && self.view.is_none() == proposal.terms.omits_view
            && headers.all(|header| header.terms.is_decision == proposal.terms.is_decision)
            && self.accepted.is_none_or(|header| {
                header.transfer_id.is_some() && header.ballot <= self.promised.ballot
            })
    }
}

/// The answers of some validators to one proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AcceptorReport {
    pub states: Vec<Signed<AcceptorState>>,
    /// The accepted transfer with the highest ballot in `states`, unless the proposal had a transfer.
    /// Without `states`, it is the proposed transfer, which an order of the issuer forbids.
    pub transfer: Option<Arc<ProposedTransfer>>,
    /// The latest one of each device that these validators hold.
    pub pause_requests: Vec<PauseRequest>,
    /// In place of the other fields, the proof that a quorum has granted the proposal in a batch: each has promised
    /// its ballot, has accepted its transfer or else none, and holds no pause request. It is transmitted as a preflight's.
    pub grant: Option<Box<PreflightProof>>,
    /// In one validator's answer, the signature that proves each entry of its view.
    pub announcements: Vec<Announcement>,
}

/// A report without a view has no list of announcements.
impl BorshSerialize for AcceptorReport {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.states, &self.transfer, &self.pause_requests).serialize(writer)?;
        if self.has_view() { self.announcements.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for AcceptorReport {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut report = Self {
            states: read_validator_list(reader)?,
            transfer: Option::deserialize_reader(reader)?,
            pause_requests: read_pause_requests(reader)?,
            ..Self::default()
        };
        if report.has_view() {
            report.announcements = read_validator_list(reader)?;
        }
        Ok(report)
    }
}

impl AcceptorReport {
    /// Returns `None` if `proof` shows a refusal. It verifies nothing.
    pub fn from_grant(committee: &Committee, proof: PreflightProof) -> Option<Self> {
        (!proof.is_refused(committee))
            .then(|| Self { grant: Some(proof.into()), ..Self::default() })
    }

    /// Returns whether the report holds only valid answers to `proposal`, of at least `min_count`
    /// distinct validators.
    pub fn verify(&self, network: &Network, proposal: &Proposal, min_count: usize) -> bool {
        if let Some(grant) = &self.grant {
            let preflight = proposal.to_preflight(network.get_id());
            return *self == Self { grant: self.grant.clone(), ..Self::default() }
                && min_count <= network.get_committee().get_quorum()
                && (grant.verify(network.get_committee(), &preflight))
                    .is_some_and(|verified| verified.predicate.is_some());
        }
        let signers = BTreeSet::from_iter(self.states.iter().map(|s| s.signer));
        let bodies = self.states.iter().map(|state| &state.body);
        let headers = bodies.flat_map(|body| body.accepted.into_iter().chain([body.promised]));
        let expected = self.find_highest_accepted().filter(|_| proposal.transfer.is_none());
        let transfer_id =
            self.transfer.as_ref().map(|each| each.compute_value_id(network.get_id()));
        signers.len() == self.states.len()
            && signers.len() >= min_count
            && transfer_id == expected.and_then(|header| header.transfer_id)
            && self.transfer.as_ref().is_none_or(|each| *each.get_slot() == proposal.slot)
            && self.states.iter().all(|state| {
                state.body.is_answer_to(proposal)
                    && !self.states.iter().any(|other| other.is_fencing(state))
                    && state
                        .body
                        .longest_request
                        .is_none_or(|(device, sequence)| self.covers_request(device, sequence))
                    && state.verify(network.get_committee(), &proposal.slot)
            })
            && verify_headers(network.get_id(), &proposal.slot, headers.collect())
            && self.pause_requests.iter().all(|&PauseRequest { sequence, header }| {
                let slot = Slot { sequence, ..proposal.slot };
                sequence <= proposal.slot.sequence
                    && header.terms.pause_ms > 0
                    && verify_headers(network.get_id(), &slot, vec![header])
            })
    }

    /// Adds the answers of other validators to the same proposal.
    pub fn merge_report(&mut self, other: Self) {
        if other.find_highest_accepted() > self.find_highest_accepted() {
            self.transfer = other.transfer;
        }
        self.states.extend(other.states);
        self.pause_requests.extend(other.pause_requests);
        retain_latest_requests(
            &mut self.pause_requests,
            |request| request,
            |request| request.header.terms.pause_ms,
        );
    }

    fn has_view(&self) -> bool {
        self.states.iter().any(|state| state.body.view.is_some())
    }

    /// In a verified report, this is the proposal's ballot only if every validator has granted it.
    pub fn find_highest_ballot(&self) -> Option<Ballot> {
        self.states.iter().map(|state| state.body.promised.ballot).max()
    }

    /// Returns whether [`Self::merge_report`] can have produced this list from one with the request of `device` for `sequence`.
    fn covers_request(&self, device: u8, sequence: Sequence) -> bool {
        let devices = self.pause_requests.iter().map(PauseRequest::get_device_number);
        BTreeSet::from_iter(devices).len() == MAX_PAUSE_REQUESTS
            || (self.pause_requests.iter())
                .any(|each| each.get_device_number() == device && each.sequence >= sequence)
    }

    pub fn find_highest_accepted(&self) -> Option<ProposalHeader> {
        self.states.iter().filter_map(|state| state.body.accepted).max()
    }
}

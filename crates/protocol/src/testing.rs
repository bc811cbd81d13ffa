//! A network whose keys are all known, for the tests of every crate and for the simulator.

use std::sync::Arc;

use quorumpay_crypto::{SigningKey, sha256};

pub use crate::work::limit_work;
use crate::{
    Address, AddressPrefix, Amount, Approval, Approvals, BatchId, BatchTree, Certificate,
    FinalityProof, Hash, IndexSet, KeyChange, KeyProposal, Memo, Network, NetworkFile, OpeningFee,
    Output, PaymentBody, Record, Sequence, Signed, SignedTransfer, Slot, SlotOperation, Transfer,
    ValidatorEntry, ValidatorIndex, Vote, VoteBody, VoteList,
    checkpoint::{
        CHUNK_ROWS, Checkpoint, CheckpointCertificate, CheckpointVersion, ChunkTree, EncodedRows,
        Row,
    },
    compute_transfer_ids,
    expiry::{
        Cancellation, Certified, Confirmation, ExpiryBatch, ExpiryRequest, ProvenRevocation,
        ReinstatedTransfer, Reinstatement, Revocation, Suspension,
    },
    genesis::write_genesis,
    limits::MAX_VALIDATORS,
    preflight::{AnswerList, PreflightAnswer},
};

impl Transfer {
    /// Returns the body of a transfer that the test has built as a payment.
    pub fn expect_payment(&self) -> &PaymentBody {
        match self.get_operation() {
            SlotOperation::Payment(body) => body,
            SlotOperation::Cancellation => panic!("{self:?} is no payment"),
        }
    }
}

/// Equal parameters give equal keys, ids and signatures.
pub struct TestNetwork {
    pub network: Arc<Network>,
    pub validator_keys: Vec<SigningKey>,
    /// The genesis file, which funds the first accounts of [`TestNetwork::derive_account_key`].
    pub genesis: Vec<u8>,
}

impl TestNetwork {
    /// Builds a network without an opening fee, in which account `i` starts with `balances[i]`.
    pub fn new(validator_count: usize, balances: &[u64]) -> Self {
        let validator_keys: Vec<_> =
            (0..validator_count).map(|index| derive_key("validator", index)).collect();
        let accounts = balances.iter().enumerate();
        let accounts = accounts.map(|(index, units)| (Self::derive_address(index), Amount(*units)));
        let mut genesis = Vec::new();
        let summary = write_genesis(accounts, &mut genesis).expect("the supply fits in 64 bits");
        let validators = validator_keys.iter().enumerate().map(|(index, key)| ValidatorEntry {
            signed_at_ms: None,
            name: format!("validator-{index}"),
            public_key: key.get_public_key(),
            endpoint: "127.0.0.1:0".into(),
        });
        let file = NetworkFile {
            version: NetworkFile::VERSION,
            name: "test".into(),
            address_prefix: AddressPrefix::new("qpt").expect("the prefix is valid"),
            epoch: 0,
            fee_account: None,
            opening_fee: Amount::ZERO,
            indexers: Vec::new(),
            allow_plaintext: false,
            genesis: summary,
            validators: validators.collect(),
            gateways: Vec::new(),
            key_changes: Vec::new(),
        };
        let network = Arc::new(Network::new(file).expect("validator_count is within the limits"));
        Self { network, validator_keys, genesis }
    }

    /// Charges `amount` for each opening, payable to the account number `fee_account`.
    #[must_use]
    pub fn with_opening_fee(self, amount: Amount, fee_account: usize) -> Self {
        let fee_account = Some(self.network.format_address(&Self::derive_address(fee_account)));
        let file =
            NetworkFile { fee_account, opening_fee: amount, ..self.network.get_file().clone() };
        Self { network: Arc::new(Network::new(file).expect("the address is a valid key")), ..self }
    }

    /// Approves `digest` with the first quorum of those `validator_keys` that are current.
    pub fn approve(&self, digest: &Hash) -> Approvals {
        let committee = self.network.get_committee();
        let sign_approval = |key| Approval::sign(committee, key, digest);
        self.validator_keys.iter().filter_map(sign_approval).take(committee.get_quorum()).collect()
    }

    /// Returns an approved change that gives `seat` the returned key. It adds it to no committee.
    pub fn certify_key_change(&self, seat: usize, counter: u16) -> (KeyChange, SigningKey) {
        let (committee, key) =
            (self.network.get_committee(), derive_key(&format!("key {counter} of seat"), seat));
        let proposal =
            KeyProposal::sign(committee, ValidatorIndex(seat as u8), counter, &key, None, None);
        let approvals = self.approve(&proposal.compute_digest(committee));
        (KeyChange { proposal, approvals }, key)
    }

    pub fn derive_account_key(account: usize) -> SigningKey {
        derive_key("account", account)
    }

    pub fn derive_address(account: usize) -> Address {
        Address::from(&Self::derive_account_key(account))
    }

    /// Signs a transfer with one output for each `(recipient, amount)`.
    pub fn sign_transfer(
        &self,
        sender: usize,
        sequence: u64,
        outputs: &[(usize, u64)],
    ) -> SignedTransfer {
        let key = Self::derive_account_key(sender);
        let outputs = outputs.iter().map(|(recipient, units)| Output {
            recipient: Self::derive_address(*recipient),
            amount: Amount(*units),
            memo: Memo::default(),
        });
        let slot = Slot { sender: Address::from(&key), sequence: Sequence(sequence) };
        Self::build_transfer(sender, slot, outputs.collect()).sign(self.network.get_id(), &key)
    }

    /// Does what [`Self::sign_transfer`] does, but always with kind 0, as in the fixtures of old releases.
    pub fn sign_kind_0_transfer(
        &self,
        sender: usize,
        sequence: u64,
        outputs: &[(usize, u64)],
    ) -> SignedTransfer {
        let any_kind = self.sign_transfer(sender, sequence, outputs).transfer;
        Transfer::new(*any_kind.get_slot(), any_kind.expect_payment().get_outputs())
            .expect("the outputs are valid")
            .sign(self.network.get_id(), &Self::derive_account_key(sender))
    }

    /// Builds a transfer of the account number `sender`. It has kind 0 if `sender + slot.sequence` is 2
    /// modulo 3, and otherwise kind 1, so that tests mix the kinds.
    pub fn build_transfer(sender: usize, slot: Slot, outputs: Vec<Output>) -> Transfer {
        let transfer = match slot.sequence.0.wrapping_add(sender as u64) % 3 {
            2 => Transfer::new(slot, outputs),
            _ => Transfer::new_randomized(slot, outputs, *b"not random bytes"),
        };
        transfer.expect("the outputs are valid")
    }

    pub fn sign_vote(&self, validator: usize, batch_id: &BatchId, vote_body: VoteBody) -> Vote {
        let (signer, key) = (ValidatorIndex(validator as u8), &self.validator_keys[validator]);
        Vote::sign(self.network.get_committee(), signer, key, batch_id, vote_body)
    }

    /// Certifies `transfers` as one batch, with the votes of the first quorum of validators.
    pub fn certify_batch(&self, transfers: &[SignedTransfer]) -> Record {
        let transfers: Vec<_> = transfers.iter().map(|signed| signed.transfer.clone()).collect();
        let tree = BatchTree::build(&compute_transfer_ids(self.network.get_id(), &transfers));
        let votes = (0..self.network.get_committee().get_quorum())
            .map(|validator| self.sign_vote(validator, &tree.get_batch_id(), VoteBody::default()));
        Record {
            leaf_count: tree.get_leaf_count(),
            indexes: (0..transfers.len()).collect(),
            cover: Vec::new(),
            votes: votes.collect(),
            transfers,
        }
    }

    /// Certifies one transfer in a batch whose second leaf every vote refuses.
    pub fn certify_beside_refusal(&self, signed: &SignedTransfer) -> Certificate {
        let id = signed.transfer.compute_id(self.network.get_id());
        let tree = BatchTree::build(&[id, Default::default()]);
        let body = VoteBody { refused: [1].into_iter().collect(), ..VoteBody::default() };
        let votes = (0..self.network.get_committee().get_quorum())
            .map(|validator| self.sign_vote(validator, &tree.get_batch_id(), body.clone()));
        Certificate::new(signed.transfer.clone(), &tree, 0, votes.collect())
    }

    /// Certifies one transfer in a batch of its own.
    pub fn certify_transfer(&self, transfer: &SignedTransfer) -> Certificate {
        let record = self.certify_batch(std::slice::from_ref(transfer));
        let hashed = record.compute_hashes(self.network.get_id()).expect("the batch is complete");
        hashed.extract_certificate(0).expect("the batch has one transfer")
    }

    pub fn sign_revocation(&self, sender: usize, sequence: u64) -> ExpiryRequest {
        let key = Self::derive_account_key(sender);
        let slot = Slot { sender: Address::from(&key), sequence: Sequence(sequence) };
        ExpiryRequest::Revocation(Revocation::sign(self.network.get_id(), slot, &key))
    }

    /// Signs a cancellation, whose revocation the first quorum of validators certifies.
    pub fn sign_cancellation(&self, sender: usize, sequence: u64) -> ExpiryRequest {
        let revocation = self.sign_revocation(sender, sequence);
        let (slot, key) = (*revocation.get_slot(), Self::derive_account_key(sender));
        let Certified::Revocations(mut proofs) = self.certify_expiries(&revocation.into()) else {
            unreachable!("the batch has a revocation")
        };
        let proof = proofs.remove(0).1;
        ExpiryRequest::Cancellation(Cancellation::sign(self.network.get_id(), slot, proof, &key))
    }

    pub fn sign_confirmation(&self, sender: usize, signed: &SignedTransfer) -> ExpiryRequest {
        let key = Self::derive_account_key(sender);
        ExpiryRequest::Confirmation(Confirmation::sign(self.network.get_id(), signed.clone(), &key))
    }

    /// Certifies `batch` with the votes of the first quorum of validators.
    pub fn certify_expiries(&self, batch: &ExpiryBatch) -> Certified {
        let (tree, committee) =
            (batch.build_tree(self.network.get_id()), self.network.get_committee());
        let votes = (0..committee.get_quorum())
            .map(|validator| self.sign_vote(validator, &tree.get_batch_id(), VoteBody::default()));
        batch.build_certified(&tree, votes.collect(), committee).expect("a quorum accepts")
    }

    pub fn sign_suspension(&self, sender: usize, sequence: u64) -> ExpiryRequest {
        let slot = Slot { sender: Self::derive_address(sender), sequence: Sequence(sequence) };
        let key = Self::derive_account_key(sender);
        ExpiryRequest::Suspension(Suspension::sign(self.network.get_id(), slot, &key))
    }

    pub fn sign_proven_revocation(&self, sender: usize, sequence: u64) -> ExpiryRequest {
        let suspension = self.sign_suspension(sender, sequence);
        let key = Self::derive_account_key(sender);
        let Revocation { slot, signature } =
            Revocation::sign(self.network.get_id(), *suspension.get_slot(), &key);
        let suspension_proof = self.prove_request(suspension);
        ExpiryRequest::ProvenRevocation(ProvenRevocation { slot, signature, suspension_proof })
    }

    pub fn build_reinstatement(&self, sender: usize, signed: &SignedTransfer) -> ExpiryRequest {
        let (slot, key) = (*signed.transfer.get_slot(), Self::derive_account_key(sender));
        let suspension_signature = Suspension::sign(self.network.get_id(), slot, &key).signature;
        ExpiryRequest::Reinstatement(Reinstatement {
            transfer: signed.clone(),
            suspension_signature,
        })
    }

    pub fn build_reinstated_transfer(
        &self,
        sender: usize,
        signed: &SignedTransfer,
    ) -> ExpiryRequest {
        let reinstatement_proof = self.prove_request(self.build_reinstatement(sender, signed));
        ExpiryRequest::ReinstatedTransfer(ReinstatedTransfer {
            transfer: signed.clone(),
            reinstatement_proof,
        })
    }

    /// Certifies a request that closes no slot, in a batch of its own.
    pub fn prove_request(&self, request: ExpiryRequest) -> FinalityProof {
        match self.certify_expiries(&request.into()) {
            Certified::Revocations(mut proofs) => proofs.remove(0).1,
            Certified::Record(_) => panic!("the request closes its slot"),
        }
    }

    /// Certifies a cancellation or a confirmation in a batch of its own.
    pub fn certify_decision(&self, decision: ExpiryRequest) -> Record {
        match self.certify_expiries(&decision.into()) {
            Certified::Record(record) => record,
            Certified::Revocations(_) => panic!("a revocation has no record"),
        }
    }

    /// Certifies the checkpoint of ascending `rows`, with the first quorum of validators.
    pub fn certify_rows(&self, rows: &[Row]) -> CheckpointCertificate {
        let roots = rows.chunks(CHUNK_ROWS).map(|rows| EncodedRows::new(rows).compute_root());
        let tree = ChunkTree::build(roots.map(|root| root.expect("the chunk has a valid size")));
        let checkpoint = Checkpoint {
            version: CheckpointVersion::V0,
            time_s: 0,
            transfer_count: rows.iter().map(|row| row.state.next_sequence.0).sum(),
            row_count: rows.len() as u32,
            supply: Amount(rows.iter().map(|row| row.state.balance.0).sum()),
            root: tree.expect("there is a row").get_root(),
        };
        let committee = self.network.get_committee();
        let signers =
            committee.iter_indexes().zip(&self.validator_keys).take(committee.get_quorum());
        let signatures = signers.map(|(signer, key)| {
            Signed::sign(committee, signer, key, &checkpoint, Default::default())
        });
        CheckpointCertificate { checkpoint, signatures: signatures.collect() }
    }
}

fn derive_key(role: &str, index: usize) -> SigningKey {
    SigningKey::from_seed(&sha256(&[role.as_bytes(), &(index as u64).to_le_bytes()]))
}

/// Returns 256 refused sets that are slow to compare: 11 long ones that differ only near their end, and 245
/// clones of the last.
pub fn build_similar_sets() -> Vec<IndexSet> {
    let build_set = |number: usize| (0..4000).step_by(2).chain([4002 + number, 4090]).collect();
    let mut sets: Vec<IndexSet> = (0..11).map(build_set).collect();
    sets.resize(MAX_VALIDATORS, sets[10].clone());
    sets
}

/// Returns a vote without a valid signature for each of `sets`.
pub fn build_unsigned_votes(sets: impl IntoIterator<Item = IndexSet>) -> VoteList {
    let bodies = sets.into_iter().map(|refused| VoteBody { refused, ..VoteBody::default() });
    let votes = bodies.zip(0..=u8::MAX);
    votes
        .map(|(body, index)| Vote { signer: ValidatorIndex(index), body, signature: [7; 64] })
        .collect()
}

/// Like [`build_unsigned_votes`], for the answers to a preflight.
pub fn build_unsigned_answers(sets: impl IntoIterator<Item = IndexSet>) -> AnswerList {
    let opening_fee = OpeningFee { amount: Amount(1), account: None };
    let build_answer = |(refused, index)| {
        let body =
            PreflightAnswer { refused, view: Default::default(), opening_fee, report_root: None };
        Signed { signer: ValidatorIndex(index), body, signature: [7; 64] }
    };
    sets.into_iter().zip(0..=u8::MAX).map(build_answer).collect()
}

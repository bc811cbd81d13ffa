//! One async call for each operation, on top of a [`Pipeline`].

use std::{
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use foldhash::HashMap;
use lru::LruCache;
use parking_lot::Mutex;
use quorumpay_protocol::{
    AccountState, Address, Amount, Certificate, CertificateFile, Network, PaymentCertificate,
    Sequence, Signed, SignedTransfer, Slot,
    access::SlotProof,
    expiry::ExpiryRequest,
    message::{ReadReply, ReadRequest},
    preflight::{Predicate, Preflight, PreflightProof, SignedPreflight, VerifiedPreflight},
    proposal::{AcceptorReport, SignedProposal},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ClientConfig, ExpiryOutcome, Failure, Operation, Outcome, PendingReason, Pipeline, Refusal,
    Reply, SlotReport, pipeline::SendOptions,
};

/// The pause between reads while validators have yet to apply the previous transfer.
const PROOF_RETRY_DELAY: Duration = Duration::from_millis(50);
/// At most 6 MB.
const MAX_READ_SEQUENCES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// Clones share the connections, which close when the last clone is dropped. Each call returns
/// within about [`ClientConfig::timeout`].
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    network: Arc<Network>,
    config: ClientConfig,
    pipeline: Pipeline,
    next_tag: AtomicU64,
    /// The highest sequence that a read has returned. The next read may reach other validators.
    read_sequences: Mutex<LruCache<Address, Sequence>>,
    callers: Arc<Mutex<HashMap<u64, oneshot::Sender<Reply>>>>,
    _dispatch_task: AbortOnDropHandle<()>,
}

/// A [`Sequence`] from a reply, or the `u64` that an application keeps in its own database.
pub trait IntoSequence {
    fn into_sequence(self) -> Sequence;
}

impl IntoSequence for Sequence {
    fn into_sequence(self) -> Sequence {
        self
    }
}

impl IntoSequence for u64 {
    fn into_sequence(self) -> Sequence {
        Sequence(self)
    }
}

impl Client {
    /// Starts connecting. Must be called within a Tokio runtime.
    pub fn connect(network: Arc<Network>, config: ClientConfig) -> Self {
        let (pipeline, mut completions) = Pipeline::connect(network.clone(), config.clone());
        let callers = Arc::new(Mutex::new(HashMap::<u64, oneshot::Sender<Reply>>::default()));
        let task_callers = callers.clone();
        let task = tokio::spawn(async move {
            while let Some(completions) = completions.recv().await {
                let mut callers = task_callers.lock();
                for completion in completions {
                    if let Some(caller) = callers.remove(&completion.tag) {
                        caller.send(completion.reply).ok();
                    }
                }
            }
        });
        let (next_tag, _dispatch_task) = (AtomicU64::new(0), AbortOnDropHandle::new(task));
        let read_sequences = Mutex::new(LruCache::sparse(MAX_READ_SEQUENCES));
        Self(Arc::new(ClientState {
            network,
            config,
            pipeline,
            next_tag,
            read_sequences,
            callers,
            _dispatch_task,
        }))
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.0.network
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.0.config
    }

    /// Returns whether a gateway is reached through its HTTP API, as behind a proxy or a firewall.
    pub fn is_using_http(&self) -> bool {
        self.0.pipeline.is_using_http()
    }

    /// Submits `transfer`. Submitting the same transfer again is always safe.
    pub async fn submit(&self, transfer: SignedTransfer) -> Outcome {
        get_outcome(self.execute(Operation::Submit { transfer, notify_spendable: false }).await)
    }

    /// Like [`Self::submit`], but the client stops sending `transfer` if the future is dropped before it ends. It also
    /// returns a gateway's [`PendingReason::SequenceGap`] at once, so that a wallet can upload its last certificate.
    pub async fn submit_abortable(&self, transfer: SignedTransfer) -> Outcome {
        self.submit_until(transfer, None).await
    }

    /// Like [`Self::submit_abortable`], but the client also stops at the Unix time `expires_at`, even if the
    /// caller does not run then. The future may then never end.
    pub async fn submit_until(
        &self,
        transfer: SignedTransfer,
        expires_at: Option<Duration>,
    ) -> Outcome {
        let operation = Operation::Submit { transfer, notify_spendable: false };
        let (tag, reply) =
            self.start_operation(operation, SendOptions { expires_at, is_wallet: true });
        let _guard = AbortGuard { client: &self.0, tag };
        get_outcome(reply.await)
    }

    /// Returns a state of the account with a next sequence of at least `min_sequence`, which f + 1 validators
    /// have signed in a preflight. If they do not agree on one, as while credits keep arriving, it returns the
    /// median of each field over a quorum's reports, which lies between two honest validators' values.
    /// The sequence is never below one that this client has returned, for its last 65,536 accounts.
    pub async fn read_account(
        &self,
        address: Address,
        min_sequence: impl IntoSequence,
    ) -> Result<AccountState, Failure> {
        let last_sequence = self.0.read_sequences.lock().peek(&address).copied();
        let min_sequence =
            min_sequence.into_sequence().max(last_sequence.unwrap_or(Sequence::ZERO));
        let deadline = Instant::now() + self.0.config.timeout;
        let mut preflight = Preflight::for_state(rand::random(), address, min_sequence);
        loop {
            if let Some(Predicate::State(state)) = self.check_preflight(preflight).await?.predicate
            {
                let mut sequences = self.0.read_sequences.lock();
                let highest = sequences.get_or_insert_mut(address, || state.next_sequence);
                *highest = state.next_sequence.max(*highest);
                return Ok(state);
            }
            preflight =
                Preflight::for_account(rand::random(), address, Predicate::Report(min_sequence));
            if Instant::now() >= deadline {
                return Err(Failure::SequenceNotReached);
            }
            sleep(PROOF_RETRY_DELAY).await;
        }
    }

    /// Returns the verified replies to [`Operation::ReadSigned`].
    pub async fn read_signed_accounts(
        &self,
        address: Address,
        sequence: Sequence,
        nonce: [u8; 16],
    ) -> Result<Vec<Signed<ReadReply>>, Failure> {
        match self.execute(Operation::ReadSigned { address, sequence, nonce }).await {
            Reply::SignedAccounts(replies) => Ok(replies),
            reply => Err(get_failure(&reply)),
        }
    }

    /// Returns the verified replies to [`Operation::ReadSignedBatch`].
    pub async fn read_signed_batch(
        &self,
        request: ReadRequest,
    ) -> Result<Vec<Signed<ReadReply>>, Failure> {
        match self.execute(Operation::ReadSignedBatch(request)).await {
            Reply::SignedAccounts(replies) => Ok(replies),
            reply => Err(get_failure(&reply)),
        }
    }

    /// Returns the verified reply to [`Operation::Preflight`].
    pub async fn run_preflight(&self, signed: SignedPreflight) -> Result<PreflightProof, Failure> {
        match self.execute(Operation::Preflight(signed)).await {
            Reply::Preflight(proof) => Ok(proof),
            reply => Err(get_failure(&reply)),
        }
    }

    /// Like [`Self::run_preflight`], but returns what the proof establishes.
    pub async fn check_preflight(
        &self,
        signed: impl Into<SignedPreflight>,
    ) -> Result<VerifiedPreflight, Failure> {
        let signed = signed.into();
        let proof = self.run_preflight(signed.clone()).await?;
        proof
            .tally_answers(self.0.network.get_committee(), &signed.preflight)
            .ok_or(Failure::NoQuorum)
    }

    /// Returns an amount that the transfer at `sequence` can certainly spend: f + 1 validators, and
    /// so an honest one, have signed a balance at least this high at exactly that sequence.
    pub async fn prove_balance(
        &self,
        address: Address,
        sequence: impl IntoSequence,
    ) -> Result<Amount, Failure> {
        let sequence = sequence.into_sequence();
        let max_faulty = self.0.network.get_committee().get_max_faulty();
        let deadline = Instant::now() + self.0.config.timeout;
        loop {
            let replies = self.read_signed_accounts(address, sequence, rand::random()).await?;
            let states = replies.iter().map(|reply| reply.body.accounts[0]);
            let matching = states.clone().filter(|state| state.next_sequence == sequence);
            let mut balances: Vec<_> = matching.map(|state| state.balance).collect();
            balances.sort_unstable_by(|left, right| right.cmp(left));
            if let Some(balance) = balances.get(max_faulty) {
                return Ok(*balance);
            }
            let is_used =
                states.filter(|state| state.next_sequence > sequence).count() > max_faulty;
            if is_used || Instant::now() >= deadline {
                return Err(Failure::SequenceNotReached);
            }
            sleep(PROOF_RETRY_DELAY).await;
        }
    }

    /// Asks every validator about `slot`, and fails without a quorum of replies.
    pub async fn query_slot(&self, slot: Slot, proof: SlotProof) -> Result<SlotReport, Failure> {
        self.query_signed_slot(slot, proof, rand::random()).await
    }

    /// Like [`Self::query_slot`], with the caller's random `nonce`.
    pub async fn query_signed_slot(
        &self,
        slot: Slot,
        proof: SlotProof,
        nonce: [u8; 16],
    ) -> Result<SlotReport, Failure> {
        let reply = self.execute(Operation::QuerySlot { slot, proof, nonce }).await;
        let failure = get_failure(&reply);
        reply.into_slot_report().ok_or(failure)
    }

    /// Submits a revocation, a cancellation or a confirmation. Submitting it again is always safe.
    pub async fn submit_expiry(&self, request: ExpiryRequest) -> Result<ExpiryOutcome, Failure> {
        match self.execute(Operation::SubmitExpiry(request.into())).await.build_certificate() {
            Reply::Expiry(outcome) => Ok(outcome),
            reply => Err(get_failure(&reply)),
        }
    }

    /// Returns the verified grant of [`Operation::ProposeInBatch`], or else the answers to [`Operation::Propose`].
    pub async fn submit_proposal(
        &self,
        signed: SignedProposal,
        awaits_all: bool,
    ) -> Result<AcceptorReport, Failure> {
        let signed = Box::new(signed);
        let mut reply = self.execute(Operation::for_proposal(signed.clone(), awaits_all)).await;
        if let Reply::Preflight(proof) = reply {
            if let Some(report) = AcceptorReport::from_grant(self.0.network.get_committee(), proof)
            {
                return Ok(report);
            }
            reply = self.execute(Operation::Propose { signed, awaits_all }).await;
        }
        match reply {
            Reply::Acceptors(report) => Ok(report),
            Reply::Outcome(Outcome::Refused(Refusal::Frozen)) => Err(Failure::Frozen),
            reply => Err(get_failure(&reply)),
        }
    }

    /// Hands `certificate` to every validator, and waits until a quorum has stored it. A gateway can
    /// claim that falsely, so keep it until [`Self::check_preflight`] proves [`Preflight::for_delivery`].
    pub async fn submit_certificate(&self, certificate: Certificate) -> Result<(), Failure> {
        self.execute_delivery(certificate.into()).await
    }

    /// Does what [`Self::submit_certificate`] does, with the certificate of one output.
    pub async fn submit_payment_certificate(
        &self,
        payment: PaymentCertificate,
    ) -> Result<(), Failure> {
        self.execute_delivery(CertificateFile::Payment(payment)).await
    }

    async fn execute_delivery(&self, file: CertificateFile) -> Result<(), Failure> {
        let operation = match file.get_proof().key_changes.is_empty() {
            true => file.into(),
            false => Operation::SubmitFile(file.into()),
        };
        match self.execute(operation).await {
            Reply::Acknowledged => Ok(()),
            reply => Err(get_failure(&reply)),
        }
    }

    async fn execute(&self, operation: Operation) -> Reply {
        self.start_operation(operation, SendOptions::default()).1.await
    }

    /// Returns the operation's tag, and its reply.
    fn start_operation(
        &self,
        operation: Operation,
        options: SendOptions,
    ) -> (u64, impl Future<Output = Reply>) {
        let tag = self.0.next_tag.fetch_add(1, Ordering::Relaxed);
        let (sender, reply) = oneshot::channel();
        self.0.callers.lock().insert(tag, sender);
        self.0.pipeline.send_with_options(vec![(tag, operation)], options);
        (tag, async { reply.await.unwrap_or(Reply::Failed(Failure::Unreachable)) })
    }
}

/// Aborts the operation with `tag` when it is dropped, unless that has its reply.
struct AbortGuard<'a> {
    client: &'a ClientState,
    tag: u64,
}

impl Drop for AbortGuard<'_> {
    fn drop(&mut self) {
        if self.client.callers.lock().remove(&self.tag).is_some() {
            self.client.pipeline.abort_operation(self.tag);
        }
    }
}

fn get_outcome(reply: Reply) -> Outcome {
    match reply.build_certificate() {
        Reply::Outcome(outcome) => outcome,
        _ => Outcome::Pending(PendingReason::Unreachable),
    }
}

/// The pipeline answers an operation only with its own kind of reply or with a failure.
fn get_failure<C>(reply: &Reply<C>) -> Failure {
    match reply {
        Reply::Failed(failure) => *failure,
        _ => Failure::Unreachable,
    }
}

//! A committee in which the test is every relay, every gateway and the last f validators.

use std::{
    ops::{Deref, DerefMut},
    time::Duration,
};

use quorumpay_protocol::{
    Announcement, ArchivePosition, BatchId, BatchTree, CheckpointRank, EquivocationProof,
    Incarnation, Signed, SignedTransfer, Statement, ValidatorIndex, Vote, VoteBody,
    message::{Request, Response},
    recovery::{
        Challenge, EntryPage, EntryQuery, Phase, RecoveryInput, RecoveryTask, ReportPage,
        ReportStep,
    },
    testing::TestNetwork,
    verify_votes,
};
use quorumpay_storage::{DiskImage, MemoryDisk};
pub use quorumpay_testkit::build_vote_request;
use quorumpay_testkit::{self as testkit, RequestSource, Role, byzantine::ResponseMutator};

pub const BALANCE: u64 = 100;
/// The time before each request. It exceeds the rate limit of announcements.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// Lets a whole recovery end within the lifetime of a report's cutoff.
const SHORT_REQUEST_INTERVAL: Duration = Duration::from_millis(40);

pub struct Cluster {
    /// The q honest validators. The Byzantine ones follow them in the committee.
    honest: testkit::Cluster,
    request_interval: Duration,
    /// Every accepting vote so far, as an adversary would keep them.
    votes: Vec<(BatchId, Vote)>,
}

impl Deref for Cluster {
    type Target = testkit::Cluster;

    fn deref(&self) -> &Self::Target {
        &self.honest
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.honest
    }
}

impl Cluster {
    /// Starts a committee whose honest validators have passed their start-up check with each
    /// other's attestations.
    pub fn start(validator_count: usize, account_count: usize) -> Self {
        Self::start_network(TestNetwork::new(validator_count, &vec![BALANCE; account_count]))
    }

    pub fn start_network(test: TestNetwork) -> Self {
        let quorum = test.network.get_committee().get_quorum();
        let mut honest = testkit::Cluster::create(test);
        honest.nodes.truncate(quorum);
        honest.nodes.iter_mut().for_each(testkit::Node::start);
        let mut cluster = Self { honest, request_interval: REQUEST_INTERVAL, votes: Vec::new() };
        (0..quorum).for_each(|index| cluster.pass_start_up_check(index));
        cluster
    }

    pub fn restart_node(&mut self, index: usize) {
        self.nodes[index].restart();
    }

    pub fn wipe_node(&mut self, index: usize) {
        self.nodes[index].wipe_disks();
    }

    /// Restarts the validator with nothing but its key.
    pub fn replace_host(&mut self, index: usize) {
        self.nodes[index].watermark.wipe();
        self.wipe_node(index);
    }

    /// Returns the contents of the validator's data, archive and watermark disks.
    pub fn save_images(&self, index: usize) -> [DiskImage; 3] {
        let node = &self.nodes[index];
        [&node.data, &node.archive, &node.watermark].map(MemoryDisk::save_image)
    }

    /// Loads a prefix of the result of [`Self::save_images`].
    pub fn load_images(&self, index: usize, images: &[DiskImage]) {
        let node = &self.nodes[index];
        let disks = [&node.data, &node.archive, &node.watermark];
        disks.iter().zip(images).for_each(|(disk, image)| disk.load_image(image));
    }

    pub fn get_phase(&self, index: usize) -> Phase {
        self.get_status(index).phase
    }

    pub fn advance_time(&mut self) {
        self.honest.now += self.request_interval;
    }

    /// Keeps a whole recovery within a report's cutoff lifetime and catch-up timeout. The expiry of
    /// either would let a test pass without the rule that it covers.
    pub fn shorten_request_interval(&mut self) {
        self.request_interval = SHORT_REQUEST_INTERVAL;
    }

    /// Sends one request as the validator's relay.
    pub fn send_request(&mut self, index: usize, request: Request) -> Response {
        self.advance_time();
        let client = RequestSource::new(0, Role::Relay);
        self.exchange_requests(index, vec![(client, request)]).remove(0).response.body
    }

    /// Signs a transfer of `amount` for the first slot of `account`.
    pub fn sign_transfer(&self, account: usize, amount: u64) -> SignedTransfer {
        self.test.sign_transfer(account, 0, &[(account, amount)])
    }

    /// Signs a transfer of 1 for the first slot of each of `accounts`.
    pub fn sign_transfers(&self, accounts: std::ops::Range<usize>) -> Vec<SignedTransfer> {
        accounts.map(|account| self.sign_transfer(account, 1)).collect()
    }

    /// Signs two funded transfers for the first slot of account 0.
    pub fn sign_equivocation(&self) -> [SignedTransfer; 2] {
        [1, 2].map(|amount| self.sign_transfer(0, amount))
    }

    /// Returns the validator's vote if it accepts `transfer`.
    pub fn request_vote(&mut self, index: usize, transfer: &SignedTransfer) -> Option<Vote> {
        let response = self.send_request(index, build_vote_request(vec![transfer.clone()]));
        let Response::Vote(reply) = response else { return None };
        let vote = Some(reply.vote).filter(|vote| vote.body.refused.is_empty())?;
        self.votes.push((self.compute_batch_id(transfer), vote.clone()));
        Some(vote)
    }

    /// Requires each of `voters` to accept `transfer`. Unless the request interval is shortened, their
    /// locks then move to the lock archive.
    pub fn collect_votes(&mut self, voters: &[usize], transfer: &SignedTransfer) {
        for voter in voters {
            assert!(self.request_vote(*voter, transfer).is_some(), "validator {voter} refused");
        }
        if self.request_interval == REQUEST_INTERVAL {
            self.honest.now += testkit::MAX_RECENT_LOCK_AGE;
        }
    }

    pub fn compute_batch_id(&self, transfer: &SignedTransfer) -> BatchId {
        BatchTree::build(&[transfer.transfer.compute_id(self.test.network.get_id())]).get_batch_id()
    }

    /// Returns a subset of the kept votes that certifies `transfer` along with the Byzantine votes.
    pub fn assemble_certificate(&self, transfer: &SignedTransfer) -> Option<Vec<Vote>> {
        let batch_id = self.compute_batch_id(transfer);
        let kept = Vec::from_iter(
            self.votes.iter().filter(|(id, _)| *id == batch_id).map(|(_, vote)| vote),
        );
        let byzantine = self
            .list_byzantine()
            .into_iter()
            .map(|index| self.test.sign_vote(index, &batch_id, VoteBody::default()));
        let byzantine: Vec<Vote> = byzantine.collect();
        (0..1u32 << kept.len()).find_map(|mask| {
            let chosen = (0..kept.len()).filter(|bit| mask >> bit & 1 == 1).map(|bit| kept[bit]);
            let mut votes: Vec<Vote> = chosen.chain(&byzantine).cloned().collect();
            votes.sort_by_key(|vote| vote.signer);
            verify_votes(self.test.network.get_committee(), &batch_id, 1, &votes)
                .is_ok()
                .then_some(votes)
        })
    }

    pub fn apply_certificate(&mut self, index: usize, transfer: &SignedTransfer) {
        let mut record = self.test.certify_batch(std::slice::from_ref(transfer));
        record.votes = self.assemble_certificate(transfer).expect("a quorum has voted").into();
        let response = self.send_request(index, Request::Apply(vec![record.encode()]));
        assert!(
            matches!(&response, Response::Applied(results) if results[0].get_applied_id().is_some())
        );
    }

    pub fn submit_proof(&mut self, index: usize, transfers: [SignedTransfer; 2]) {
        let request = Request::SubmitProofs(vec![EquivocationProof(transfers)]);
        assert_eq!(self.send_request(index, request), Response::Done);
    }

    pub fn list_byzantine(&self) -> Vec<usize> {
        (self.nodes.len()..self.test.validator_keys.len()).collect()
    }

    pub fn forge_statement<T: Statement>(
        &self,
        index: usize,
        context: &T::Context,
        body: T,
    ) -> Signed<T> {
        ResponseMutator::for_validator(&self.test, index).sign_statement(context, body)
    }

    pub fn submit_input(&mut self, subject: usize, input: RecoveryInput) -> RecoveryTask {
        match self.send_request(subject, Request::Recover(input)) {
            Response::Task(task) => task,
            response => panic!("expected a task, got {response:?}"),
        }
    }

    pub fn get_task(&mut self, subject: usize) -> RecoveryTask {
        self.submit_input(subject, RecoveryInput::Poll)
    }

    /// Returns the current challenge of `subject`, and the announcements of its report requests.
    pub fn get_challenge(&mut self, subject: usize) -> (Challenge, Vec<Announcement>) {
        match self.get_task(subject) {
            RecoveryTask::Attest { challenge, .. } => (challenge, Vec::new()),
            RecoveryTask::Report { challenge, announcements, .. } => (challenge, announcements),
            task => panic!("validator {subject} has the task {task:?}"),
        }
    }

    /// Returns an attestation of a Byzantine validator that shows only `latest_announcement`.
    pub fn forge_attestation(
        &mut self,
        subject: usize,
        attester: usize,
        latest_announcement: Option<Announcement>,
    ) -> RecoveryInput {
        let (challenge, _) = self.get_challenge(subject);
        let attester = ResponseMutator::for_validator(&self.test, attester);
        RecoveryInput::Attestation(attester.forge_attestation(&challenge, latest_announcement))
    }

    pub fn fetch_attestation(&mut self, subject: usize, attester: usize) -> RecoveryInput {
        if attester >= self.nodes.len() {
            return self.forge_attestation(subject, attester, None);
        }
        let (challenge, _) = self.get_challenge(subject);
        match self.send_request(attester, Request::Attest(challenge)) {
            Response::Attestation(attestation) => RecoveryInput::Attestation(attestation),
            response => panic!("expected an attestation, got {response:?}"),
        }
    }

    /// Hands over the attestations of the Byzantine validators and then of `attesters`, for as long
    /// as `subject` asks for any, within the lifetime of one challenge.
    ///
    /// A recovery waits for q attestations, and must be safe with q - 1. So it also gets a forged one
    /// without evidence, from an honest validator that is not among `attesters`.
    pub fn deliver_attestations(&mut self, subject: usize, attesters: &[usize]) {
        let interval = std::mem::take(&mut self.request_interval);
        if self.get_phase(subject) == Phase::Recovering {
            let is_spare = |index: &usize| *index != subject && !attesters.contains(index);
            if let Some(spare) = (0..self.nodes.len()).find(is_spare) {
                let input = self.forge_attestation(subject, spare, None);
                self.submit_input(subject, input);
            }
        }
        for attester in [&self.list_byzantine(), attesters].concat() {
            if matches!(self.get_task(subject), RecoveryTask::Attest { .. }) {
                let input = self.fetch_attestation(subject, attester);
                self.submit_input(subject, input);
            }
        }
        self.request_interval = interval;
    }

    /// Returns `None` if `subject` asks for no key attestation.
    pub fn fetch_key_attestation(
        &mut self,
        subject: usize,
        attester: usize,
    ) -> Option<RecoveryInput> {
        let RecoveryTask::AttestKey { challenge, .. } = self.get_task(subject) else { return None };
        let request = Request::AttestKey(challenge);
        let response = match attester < self.nodes.len() {
            true => self.send_request(attester, request),
            false => {
                ResponseMutator::for_validator(&self.test, attester).forge_response(&request)?
            }
        };
        match response {
            Response::KeyAttestation(attestation) => {
                Some(RecoveryInput::KeyAttestation(attestation))
            }
            response => panic!("expected a key attestation, got {response:?}"),
        }
    }

    /// Like [`Self::deliver_attestations`], for a new key on the log of its predecessor.
    pub fn deliver_key_attestations(&mut self, subject: usize, attesters: &[usize]) {
        for attester in [&self.list_byzantine(), attesters].concat() {
            if let Some(input) = self.fetch_key_attestation(subject, attester) {
                self.submit_input(subject, input);
            }
        }
    }

    pub fn pass_start_up_check(&mut self, subject: usize) {
        let others = Vec::from_iter((0..self.nodes.len()).filter(|index| *index != subject));
        self.deliver_attestations(subject, &others);
        assert_eq!(self.get_phase(subject), Phase::Active);
    }

    /// Wipes `subject`, lets it choose an incarnation from `attesters`, and returns its first new
    /// announcement. The confirmations before that are forged, so no other validator records anything.
    pub fn wipe_and_announce(&mut self, subject: usize, attesters: &[usize]) -> Announcement {
        self.wipe_node(subject);
        self.deliver_attestations(subject, attesters);
        self.forge_confirmations(subject)
    }

    /// [`Self::wipe_and_announce`] without a watermark. The outcome of the recovery then depends on its
    /// second round alone.
    pub fn wipe_and_start_second_round(
        &mut self,
        subject: usize,
        attesters: &[usize],
    ) -> Announcement {
        self.nodes[subject].watermark.wipe();
        self.wipe_and_announce(subject, attesters)
    }

    /// Ends a round of confirmations with empty pages, and returns the announcement that follows.
    pub fn forge_confirmations(&mut self, subject: usize) -> Announcement {
        let (challenge, announcements) = self.get_challenge(subject);
        let request = Request::Report {
            challenge,
            announcements,
            start: 0,
            checkpoint: CheckpointRank::ZERO,
        };
        for reporter in (0..=self.nodes.len()).filter(|reporter| *reporter != subject) {
            let response =
                ResponseMutator::for_validator(&self.test, reporter).forge_response(&request);
            let Some(Response::Report(page)) = response else { panic!("expected a page") };
            self.submit_input(subject, RecoveryInput::Page(page));
        }
        let (next_challenge, announcements) = self.get_challenge(subject);
        assert_ne!(next_challenge, challenge);
        let own = announcements.into_iter().find(|own| usize::from(own.signer) == subject);
        own.expect("the subject has announced")
    }

    /// A Byzantine page shows no lock, no record, and no announcement except the subject's.
    pub fn request_page(&mut self, subject: usize, reporter: usize, start: u32) -> Response {
        let (challenge, announcements) = self.get_challenge(subject);
        let request =
            Request::Report { challenge, announcements, start, checkpoint: CheckpointRank::ZERO };
        if reporter < self.nodes.len() {
            return self.send_request(reporter, request);
        }
        ResponseMutator::for_validator(&self.test, reporter).forge_response(&request).unwrap()
    }

    pub fn fetch_page(
        &mut self,
        subject: usize,
        reporter: usize,
        start: u32,
    ) -> Box<Signed<ReportPage>> {
        match self.request_page(subject, reporter, start) {
            Response::Report(page) => page,
            response => panic!("expected a page, got {response:?}"),
        }
    }

    pub fn fetch_entry_page(
        &mut self,
        subject: usize,
        reporter: usize,
        query: EntryQuery,
    ) -> Box<Signed<EntryPage>> {
        let (challenge, announcements) = self.get_challenge(subject);
        match self
            .send_request(reporter, Request::ReportEntries { challenge, announcements, query })
        {
            Response::ReportEntries(page) => page,
            response => panic!("expected an entry page, got {response:?}"),
        }
    }

    /// Returns what `subject` needs next from `reporter`.
    pub fn find_step(&mut self, subject: usize, reporter: usize) -> Option<ReportStep> {
        let RecoveryTask::Report { steps, .. } = self.get_task(subject) else { return None };
        steps.into_iter().find(|(index, _)| usize::from(*index) == reporter).map(|(_, step)| step)
    }

    /// Performs each step that `subject` asks for from each of `reporters`, as an honest relay does.
    pub fn deliver_reports(&mut self, subject: usize, reporters: &[usize]) {
        for &reporter in reporters {
            while let Some(step) = self.find_step(subject, reporter) {
                let input = match step {
                    ReportStep::Page { start } => {
                        RecoveryInput::Page(self.fetch_page(subject, reporter, start))
                    }
                    ReportStep::Entries(query) => {
                        RecoveryInput::Entries(self.fetch_entry_page(subject, reporter, query))
                    }
                    ReportStep::Chain { start, end, .. } => {
                        self.copy_records(subject, reporter, start.0..end.0)
                    }
                };
                self.submit_input(subject, input);
            }
        }
    }

    fn copy_records(
        &mut self,
        subject: usize,
        reporter: usize,
        positions: std::ops::Range<u64>,
    ) -> RecoveryInput {
        let start = positions.start;
        let (Response::RecordIds(list), Response::Records(records)) = (
            self.send_request(
                reporter,
                Request::ListRecords {
                    start: ArchivePosition(start),
                    limit: u16::MAX,
                    checkpoint: CheckpointRank::ZERO,
                },
            ),
            self.send_request(
                reporter,
                Request::FetchRecords(positions.map(ArchivePosition).collect()),
            ),
        ) else {
            panic!("validator {reporter} does not serve its archive");
        };
        self.send_request(subject, Request::Apply(records));
        RecoveryInput::Chain {
            reporter: ValidatorIndex(reporter as u8),
            start: ArchivePosition(start),
            ids: list.ids,
        }
    }

    pub fn deliver_byzantine_reports(&mut self, subject: usize) {
        self.deliver_reports(subject, &self.list_byzantine());
    }

    /// Completes the recovery of `subject` from `reporters` and the Byzantine validators.
    pub fn recover_node(&mut self, subject: usize, reporters: &[usize]) -> Incarnation {
        for _ in 0..3 {
            self.deliver_attestations(subject, reporters);
            self.deliver_byzantine_reports(subject);
            self.deliver_reports(subject, reporters);
        }
        assert_eq!(self.get_phase(subject), Phase::Active);
        self.get_status(subject).incarnation
    }

    pub fn wipe_and_recover(&mut self, subject: usize, reporters: &[usize]) -> Incarnation {
        self.wipe_node(subject);
        self.recover_node(subject, reporters)
    }
}

/// Runs `action`, and returns the metrics that it records, in the Prometheus text format.
pub fn capture_metrics(action: impl FnOnce()) -> String {
    let recorder = metrics_exporter_prometheus::PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, action);
    recorder.handle().render()
}

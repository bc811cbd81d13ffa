//! A real validator on memory disks, with the checks that every exchange must pass.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Signed, ValidatorIndex, codec,
    limits::MAX_FRAME_BYTES,
    message::{Envelope, Request, Response},
    recovery::{Attestation, Phase, RecoveryInput, RecoveryTask},
};
use quorumpay_storage::{LogConfig, MemoryDisk, MemoryMachine};
use quorumpay_validator::{Client, Disks, InlineValidator, Role, Settings, Store};

use crate::fixture::TEST;

/// Longer than any delay of a batch or of a commit.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A request that takes ten simulated seconds hangs.
const MAX_POLL_COUNT: usize = 500;

pub struct Node {
    index: usize,
    machine: MemoryMachine,
    /// The data, archive and watermark disks.
    disks: [MemoryDisk; 3],
    validator: InlineValidator,
    start_count: u8,
    /// The validator's own clock.
    pub now: Duration,
}

impl Node {
    /// Starts an active validator.
    pub fn start(index: usize) -> Self {
        let machine = MemoryMachine::new(index as u64);
        let disks = [(); 3].map(|()| machine.create_disk());
        Store::create(&share_disks(&disks), 0).expect("the disks are empty");
        let validator = open_validator(index, &disks, 0);
        let mut node =
            Self { index, machine, disks, validator, start_count: 0, now: Duration::ZERO };
        node.submit_attestations();
        node
    }

    /// Hands over attestations that show no signature, for as long as the validator asks for any.
    pub fn submit_attestations(&mut self) {
        let mut input = RecoveryInput::Poll;
        for _ in &TEST.validator_keys {
            let response = self.send_request(Role::Relay, Request::Recover(input));
            let Response::Task(RecoveryTask::Attest { challenge, missing }) = response else {
                return;
            };
            let Some(&signer) = missing.first() else { return };
            let body =
                Attestation { phase: Phase::Active, latest_vote: None, latest_announcement: None };
            let key = &TEST.validator_keys[usize::from(signer)];
            let committee = TEST.network.get_committee();
            input = RecoveryInput::Attestation(
                Signed::sign(committee, signer, key, &challenge, body).into(),
            );
        }
    }

    pub fn get_index(&self) -> ValidatorIndex {
        ValidatorIndex(self.index as u8)
    }

    /// Cuts the power. Whatever the validator has acknowledged must survive that.
    pub fn restart(&mut self) {
        let get_counts = |node: &Self| {
            let status = node.validator.0.validator.get_status();
            (status.applied_count, status.record_count, status.account_count)
        };
        let expected = get_counts(self);
        self.reopen();
        assert_eq!(get_counts(self), expected, "the restart changed the state");
    }

    pub fn wipe(&mut self) {
        self.disks[..2].iter().for_each(MemoryDisk::wipe);
        self.reopen();
    }

    fn reopen(&mut self) {
        self.machine.power_cycle();
        self.start_count = self.start_count.wrapping_add(1);
        self.validator = open_validator(self.index, &self.disks, self.start_count);
    }

    pub fn send_request(&mut self, role: Role, request: Request) -> Response {
        self.exchange_requests(vec![(role, request)]).remove(0)
    }

    /// Submits `requests` together. Each must get one response, which a client can receive.
    pub fn exchange_requests(&mut self, requests: Vec<(Role, Request)>) -> Vec<Response> {
        let request_count = requests.len() as u64;
        for (id, (role, body)) in (0..).zip(requests) {
            let client = Client { connection: role as u64, role };
            self.validator.submit_request(self.now, client, Envelope { id, body });
        }
        let mut responses = Vec::new();
        for _ in 0..MAX_POLL_COUNT {
            let replies = self.validator.run_until_idle(self.now).expect("the disks work");
            responses.extend(replies.into_iter().map(|reply| reply.response));
            if self.validator.0.validator.is_idle() {
                break;
            }
            self.now += POLL_INTERVAL;
        }
        responses.sort_by_key(|response| response.id);
        assert!(responses.iter().map(|response| response.id).eq(0..request_count), "{responses:?}");
        responses.iter().map(|response| decode_frame(&codec::encode(response)).body).collect()
    }

    pub fn assert_supply(&mut self) {
        let request = Request::Audit { start: 0, seed: 0, bucket: None };
        let Response::Audit(page) = self.send_request(Role::Relay, request) else { return };
        assert_eq!(page.balance_sum, TEST.network.get_file().genesis.supply);
    }
}

/// Decodes a frame that an honest process has sent, which its peer must accept.
pub fn decode_frame<T: borsh::BorshDeserialize>(frame: &[u8]) -> Envelope<T> {
    assert!(frame.len() <= MAX_FRAME_BYTES, "an honest frame has {} bytes", frame.len());
    codec::decode(frame).expect("an honest frame decodes")
}

fn share_disks([data, archive, watermark]: &[MemoryDisk; 3]) -> Disks {
    Disks {
        data: Arc::new(data.clone()),
        archive: Arc::new(archive.clone()),
        watermark: Arc::new(watermark.clone()),
    }
}

fn open_validator(index: usize, disks: &[MemoryDisk; 3], seed: u8) -> InlineValidator {
    let settings = Settings {
        snapshot_interval_bytes: 16 << 10,
        log: LogConfig { segment_size: 32 << 10, ..LogConfig::default() },
        ..Settings::new(&TEST.network, TEST.validator_keys[index].clone())
    };
    let (network, disks) = (TEST.network.clone(), share_disks(disks));
    InlineValidator::open(network, &TEST.genesis, &disks, settings, [seed; 32])
        .expect("a validator opens its own disks")
}

//! What a validator does instead of starting when a file is missing, outdated or unusable.
//!
//! A recovery ends only if q other validators are active, and the cause may be a wrong path. So the
//! validator writes and announces nothing until q others attest to one recent challenge that they are
//! active.
//!
//! This only delays a recovery, which afterwards collects attestations of its own. No safety rule
//! depends on it.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Incarnation, Network, SigningKey, ValidatorIndex,
    message::{Envelope, Rejection, Release, Request, Response, Status},
    recovery::{Phase, RecoveryInput},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    IncomingRequest, Role, RoutedResponse,
    machine::{AttestationRound, Signer},
};

/// A validator without a state, as a state machine without I/O.
pub struct Standby {
    signer: Signer,
    round: AttestationRound,
    rng: ChaCha20Rng,
}

impl Standby {
    /// The status of every validator in standby.
    pub const STATUS: Status = Status {
        phase: Phase::Standby,
        incarnation: Incarnation(0),
        is_disk_full: false,
        is_catching_up: false,
        account_count: 0,
        record_count: 0,
        applied_count: 0,
        deferred_count: 0,
        lock_count: 0,
        proof_count: 0,
    };

    /// `key` is that of validator `index`. `seed` is random, and new for each call.
    pub fn new(
        network: Arc<Network>,
        index: ValidatorIndex,
        key: SigningKey,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let round = AttestationRound::start(Duration::ZERO, index, &mut rng);
        Self { signer: Signer { network, index, key }, round, rng }
    }

    /// Returns the number of others that have recently attested that they are active.
    pub fn get_active_count(&self) -> usize {
        self.round.get_attester_count()
    }

    /// Returns whether the host may open the store with [`crate::LossPolicy::Recover`].
    pub fn has_quorum(&self) -> bool {
        self.get_active_count() >= self.signer.network.get_committee().get_quorum()
    }

    pub fn handle_request(&mut self, now: Duration, request: IncomingRequest) -> RoutedResponse {
        let (client, Envelope { id, body }) = request.into_parts();
        let body = match body {
            Some(request) => self.serve_request(now, client.role, request),
            None => Response::Rejected(Rejection::NotActive),
        };
        RoutedResponse { connection: client.connection, response: Envelope { id, body } }
    }

    fn serve_request(&mut self, now: Duration, role: Role, request: Request) -> Response {
        match request {
            Request::GetStatus => Response::Status(Self::STATUS),
            Request::GetRelease => Response::Release(Release::get_current()),
            Request::Recover(_) | Request::GetDelegation { .. } | Request::SubmitKeyChanges(_)
                if role != Role::Relay =>
            {
                Response::Rejected(Rejection::Unauthorized)
            }
            Request::GetDelegation { public_key } => {
                Response::Delegation(self.signer.sign_relay_delegation(now, public_key))
            }
            // The attesters may have new keys. The store saves the changes when it opens.
            Request::SubmitKeyChanges(changes) => {
                let result = self.signer.network.get_committee().add_key_changes(changes);
                result.map_or(Response::Rejected(Rejection::InvalidSignature), |_| Response::Done)
            }
            Request::Recover(input) => {
                let committee = self.signer.network.get_committee();
                self.round.restart_if_expired(now, &mut self.rng);
                if let RecoveryInput::Attestation(attestation) = input
                    && attestation.body.phase == Phase::Active
                    && self.round.verify_attestation(committee, &attestation)
                {
                    self.round.add_attester(attestation.signer);
                }
                Response::Task(self.round.build_task(committee))
            }
            _ => Response::Rejected(Rejection::NotActive),
        }
    }
}

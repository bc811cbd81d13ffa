//! What a validator does instead of starting when a file is missing or unusable.
//!
//! A recovery is irreversible, and ends only if q other validators are active. If f + 1 operators made
//! the same mistake with a path, starting one would halt the network for ever. So the validator writes
//! and announces nothing until q others have attested that they are active.
//!
//! This only delays a recovery, which afterwards collects attestations of its own. No safety rule
//! depends on it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Incarnation, Network, Signed, SigningKey, ValidatorIndex,
    message::{Envelope, Rejection, Request, Response, Status},
    recovery::{Attestation, Challenge, Phase, RecoveryInput, RecoveryTask},
};

use crate::{IncomingRequest, Role, RoutedResponse, machine::Signer};

/// A validator without a state, as a state machine without I/O.
pub struct Standby {
    signer: Signer,
    challenge: Challenge,
    active: BTreeSet<ValidatorIndex>,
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

    /// `challenge` names this validator, and has a random nonce that is new for each call.
    pub fn new(network: Arc<Network>, key: SigningKey, challenge: Challenge) -> Self {
        Self {
            signer: Signer { network, index: challenge.subject, key },
            challenge,
            active: BTreeSet::new(),
        }
    }

    /// Returns the number of others that have attested that they are active.
    pub fn get_active_count(&self) -> usize {
        self.active.len()
    }

    /// Returns whether the host may open the store with [`crate::MissingFiles::Replace`].
    pub fn has_quorum(&self) -> bool {
        self.active.len() >= self.signer.network.get_committee().get_quorum()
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
            Request::Recover(_) | Request::GetDelegation { .. } if role != Role::Relay => {
                Response::Rejected(Rejection::Unauthorized)
            }
            Request::GetDelegation { public_key } => {
                Response::Delegation(self.signer.sign_relay_delegation(now, public_key))
            }
            Request::Recover(input) => {
                if let RecoveryInput::Attestation(attestation) = input {
                    self.count_attestation(&attestation);
                }
                Response::Task(self.build_task())
            }
            _ => Response::Rejected(Rejection::NotActive),
        }
    }

    fn count_attestation(&mut self, attestation: &Signed<Attestation>) {
        if attestation.body.phase == Phase::Active
            && attestation.signer != self.challenge.subject
            && attestation.verify(self.signer.network.get_committee(), &self.challenge)
        {
            self.active.insert(attestation.signer);
        }
    }

    fn build_task(&self) -> RecoveryTask {
        let is_missing =
            |index: &_| *index != self.challenge.subject && !self.active.contains(index);
        let missing =
            self.signer.network.get_committee().iter_indexes().filter(is_missing).collect();
        RecoveryTask::Attest { challenge: self.challenge, missing }
    }
}

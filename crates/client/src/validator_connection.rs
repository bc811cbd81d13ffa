//! Requests to one validator, for tools that need no quorum.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_protocol::{
    KeyChangeError, Network, SigningKey, ValidatorEntry, ValidatorIndex,
    codec::{self, DecodeError},
    limits::{KEY_CHANGE_PAGE_LENGTH, MAX_FRAME_BYTES},
    message::{Envelope, Rejection, Request, Response, VALIDATOR_PROTOCOL},
};
use quorumpay_sansio::RequestTable;
use quorumpay_transport::{ConnectionOptions, FrameReceiver, FrameSender, TransportError};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::DelegateCredential;

/// The client's end of a connection to a validator.
pub const VALIDATOR_OPTIONS: ConnectionOptions =
    ConnectionOptions::new(VALIDATOR_PROTOCOL, MAX_FRAME_BYTES);

#[derive(Clone, Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("validator {0} is not in the committee")]
    UnknownValidator(ValidatorIndex),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("invalid response: {0}")]
    Malformed(#[from] DecodeError),
    #[error(
        "the validator refuses the delegation, which expires at Unix time {expires_at}, or at its signer's key change"
    )]
    DelegationRefused { expires_at: u64 },
    #[error("invalid key change: {0}")]
    KeyChange(#[from] KeyChangeError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl ConnectionError {
    /// Returns whether the validator speaks another protocol version.
    pub fn is_version_mismatch(&self) -> bool {
        matches!(self, Self::Transport(TransportError::ProtocolMismatch { .. }))
    }
}

type ResponseSender = oneshot::Sender<Result<Response, ConnectionError>>;
/// The unanswered requests, or why the connection ended.
type OpenRequests = Mutex<Result<RequestTable<(), ResponseSender>, ConnectionError>>;

/// One connection, which does not reconnect. Dropping it closes the connection.
pub struct ValidatorConnection {
    sender: FrameSender,
    requests: Arc<OpenRequests>,
    next_id: AtomicU64,
    _receive_task: AbortOnDropHandle<()>,
}

impl ValidatorConnection {
    /// Connects to the validator's current endpoint and key. A server with another key may supply the key
    /// change for that. With an `identity`, the validator learns the client's key.
    pub async fn connect(
        network: &Network,
        validator: ValidatorIndex,
        identity: Option<&SigningKey>,
    ) -> Result<Self, ConnectionError> {
        let ValidatorEntry { endpoint, public_key, .. } = get_entry(network, validator)?;
        let result = Self::connect_to_key(&endpoint, public_key, identity).await;
        let Some(actual_key) = find_actual_key(&result) else { return result };
        let fetch = async {
            Self::connect_to_key(&endpoint, actual_key, None)
                .await?
                .fetch_key_changes(network)
                .await
        };
        tokio::time::timeout(VALIDATOR_OPTIONS.handshake_timeout, fetch).await.ok();
        match get_entry(network, validator)? {
            entry if entry.public_key == public_key => result,
            entry => Self::connect_to_key(&entry.endpoint, entry.public_key, identity).await,
        }
    }

    /// Connects to the validator's endpoint without authenticating it.
    pub(crate) async fn connect_to_any_key(
        network: &Network,
        validator: ValidatorIndex,
    ) -> Result<Self, ConnectionError> {
        let ValidatorEntry { endpoint, public_key, .. } = get_entry(network, validator)?;
        let result = Self::connect_to_key(&endpoint, public_key, None).await;
        match find_actual_key(&result) {
            Some(actual_key) => Self::connect_to_key(&endpoint, actual_key, None).await,
            None => result,
        }
    }

    async fn connect_to_key(
        endpoint: &str,
        key: [u8; 32],
        identity: Option<&SigningKey>,
    ) -> Result<Self, ConnectionError> {
        let (receiver, sender) =
            quorumpay_transport::connect(endpoint, key, identity, VALIDATOR_OPTIONS).await?;
        let requests = Arc::new(Mutex::new(Ok(RequestTable::default())));
        let task = AbortOnDropHandle::new(tokio::spawn(run_receiver(receiver, requests.clone())));
        Ok(Self { sender, requests, next_id: AtomicU64::new(0), _receive_task: task })
    }

    /// Connects with access to the validator's archives, locks and accounts.
    pub async fn connect_as_delegate(
        network: &Network,
        validator: ValidatorIndex,
        DelegateCredential { key, delegation }: &DelegateCredential,
    ) -> Result<Self, ConnectionError> {
        let connection = Self::connect(network, validator, Some(key)).await?;
        // A delegation takes effect before admission, and so also if the response is `Overloaded`.
        let (limit, request) =
            (VALIDATOR_OPTIONS.handshake_timeout, Request::Authorize(delegation.clone()));
        let response = tokio::time::timeout(limit, connection.send_request(request)).await;
        match response.map_err(|_| TransportError::HandshakeTimeout(limit))?? {
            Response::Rejected(Rejection::Unauthorized) => {
                Err(ConnectionError::DelegationRefused { expires_at: delegation.body.expires_at })
            }
            _ => Ok(connection),
        }
    }

    /// Adds the validator's key changes to the committee of `network`.
    pub async fn fetch_key_changes(&self, network: &Network) -> Result<(), ConnectionError> {
        let committee = network.get_committee();
        loop {
            let known = committee.list_changed_keys();
            let known_count = known.len();
            let changes = match self.send_request(Request::ListKeyChanges { known }).await? {
                Response::KeyChanges(changes) => changes,
                Response::Rejected(rejection) => return Err(rejection.into()),
                _ => return Err(Rejection::Unsupported.into()),
            };
            let is_last_page = changes.len() < KEY_CHANGE_PAGE_LENGTH;
            committee.add_key_changes(changes)?;
            if is_last_page || committee.count_key_changes() == known_count {
                return Ok(());
            }
        }
    }

    /// Returns whether part of a response that is still incomplete has arrived since the last call.
    pub fn take_response_progress(&self) -> bool {
        self.sender.take_frame_progress()
    }

    /// Returns the response to `request`. Calls may be concurrent, and have no timeout.
    pub async fn send_request(&self, request: Request) -> Result<Response, ConnectionError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (response_sender, response) = oneshot::channel();
        self.requests.lock().as_mut().map_err(|error| error.clone())?.insert_request(
            id,
            (),
            Duration::MAX,
            response_sender,
        );
        // If the connection is closed, the receive task reports why.
        self.sender.send(codec::encode(&Envelope { id, body: request }).into()).await.ok();
        response.await.unwrap_or(Err(TransportError::ClosedLocally.into()))
    }
}

fn get_entry(network: &Network, seat: ValidatorIndex) -> Result<ValidatorEntry, ConnectionError> {
    network.get_validator(seat).ok_or(ConnectionError::UnknownValidator(seat))
}

/// Returns the key that the server has presented in place of the expected one.
fn find_actual_key(result: &Result<ValidatorConnection, ConnectionError>) -> Option<[u8; 32]> {
    match result {
        Err(ConnectionError::Transport(TransportError::ServerKeyMismatch { actual, .. })) => {
            Some(*actual)
        }
        _ => None,
    }
}

async fn run_receiver(mut receiver: FrameReceiver, requests: Arc<OpenRequests>) {
    let error = loop {
        match receive_response(&mut receiver).await {
            Ok(Envelope { id, body }) => {
                let sender =
                    requests.lock().as_mut().ok().and_then(|open| open.match_response(id, ()));
                if let Some(sender) = sender {
                    sender.send(Ok(body)).ok();
                }
            }
            Err(error) => break error,
        }
    };
    let unanswered = std::mem::replace(&mut *requests.lock(), Err(error.clone()));
    for request in unanswered.unwrap_or_default().take_expired(Duration::MAX) {
        request.state.send(Err(error.clone())).ok();
    }
}

async fn receive_response(
    receiver: &mut FrameReceiver,
) -> Result<Envelope<Response>, ConnectionError> {
    Ok(codec::decode(&receiver.receive().await?)?)
}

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
    KeyChange, KeyChangeError, KeyId, Network, SigningKey, ValidatorIndex,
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
        Self::connect_to_endpoint(network, validator, None, identity).await
    }

    /// [`Self::connect`], with a `fixed_endpoint` that no key change moves, as its own operator's servers have.
    pub async fn connect_to_endpoint(
        network: &Network,
        validator: ValidatorIndex,
        fixed_endpoint: Option<&str>,
        identity: Option<&SigningKey>,
    ) -> Result<Self, ConnectionError> {
        let (endpoint, public_key) = get_address(network, validator, fixed_endpoint)?;
        let result = Self::connect_to_key(&endpoint, public_key, identity).await;
        let Some(actual_key) = find_actual_key(&result) else { return result };
        let fetch = async {
            Self::connect_to_key(&endpoint, actual_key, None)
                .await?
                .fetch_key_changes(network)
                .await
        };
        tokio::time::timeout(VALIDATOR_OPTIONS.handshake_timeout, fetch).await.ok();
        match get_address(network, validator, fixed_endpoint)? {
            (_, key) if key == public_key => result,
            (endpoint, key) => Self::connect_to_key(&endpoint, key, identity).await,
        }
    }

    /// [`Self::connect_to_endpoint`], which also accepts a replaced key of the seat. Returns whether the server has one.
    pub async fn connect_to_holder(
        network: &Network,
        validator: ValidatorIndex,
        fixed_endpoint: Option<&str>,
    ) -> Result<(Self, bool), ConnectionError> {
        let result = Self::connect_to_endpoint(network, validator, fixed_endpoint, None).await;
        let is_of_seat =
            |key: &_| network.get_committee().find_key(key).is_some_and(|id| id.seat == validator);
        let Some(key) = find_actual_key(&result).filter(is_of_seat) else {
            return Ok((result?, false));
        };
        let (endpoint, _) = get_address(network, validator, fixed_endpoint)?;
        Ok((Self::connect_to_key(&endpoint, key, None).await?, true))
    }

    /// Connects to the validator's endpoint without authenticating it.
    pub(crate) async fn connect_to_any_key(
        network: &Network,
        validator: ValidatorIndex,
    ) -> Result<Self, ConnectionError> {
        let (endpoint, public_key) = get_address(network, validator, None)?;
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

    /// Returns the keys whose changes the validator has, unless it does not tell.
    pub async fn list_changed_keys(&self) -> Result<Option<Vec<KeyId>>, ConnectionError> {
        let response = self.send_request(Request::ListChangedKeys).await?;
        Ok(if let Response::ChangedKeys(keys) = response { Some(keys) } else { None })
    }

    /// Has the validator store `changes`, which are in an order in which they verify.
    pub async fn submit_key_changes(
        &self,
        changes: &[Arc<KeyChange>],
    ) -> Result<(), ConnectionError> {
        for page in changes.chunks(KEY_CHANGE_PAGE_LENGTH) {
            match self.send_request(Request::SubmitKeyChanges(page.into())).await? {
                Response::Done => {}
                Response::Rejected(rejection) => return Err(rejection.into()),
                _ => return Err(Rejection::Unsupported.into()),
            }
        }
        Ok(())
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

/// Returns the endpoint and the current key of `seat`.
fn get_address(
    network: &Network,
    seat: ValidatorIndex,
    fixed_endpoint: Option<&str>,
) -> Result<(String, [u8; 32]), ConnectionError> {
    let entry = network.get_validator(seat).ok_or(ConnectionError::UnknownValidator(seat))?;
    Ok((fixed_endpoint.map_or(entry.endpoint, Into::into), entry.public_key))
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

//! A delegate's connection to each validator, and rounds in which all of them run one exchange.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use quorumpay_client::{DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Error;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// How long the first round waits for the validators beyond a quorum. Each later one waits that much longer.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);

/// Why one validator has not completed an exchange.
pub(crate) type ExchangeResult<T> = Result<T, String>;

pub(crate) struct Connections {
    pub network: Arc<Network>,
    credential: DelegateCredential,
    open: Vec<Mutex<Option<Arc<ValidatorConnection>>>>,
    timeout: Duration,
}

/// The attempts of one operation, which share its timeout.
pub(crate) struct Rounds<'a> {
    connections: &'a Connections,
    deadline: Instant,
    round_count: u32,
}

impl Connections {
    pub fn new(network: Arc<Network>, credential: DelegateCredential, timeout: Duration) -> Self {
        let open = network.get_committee().iter_indexes().map(|_| Mutex::default()).collect();
        Self { network, credential, open, timeout }
    }

    pub fn start_rounds(&self) -> Rounds<'_> {
        Rounds { connections: self, deadline: Instant::now() + self.timeout, round_count: 0 }
    }

    /// Returns the response, unless it is a rejection. It repeats a request that is shed.
    pub async fn send_request(
        &self,
        validator: ValidatorIndex,
        request: Request,
    ) -> ExchangeResult<Response> {
        let slot = &self.open[usize::from(validator)];
        let open = slot.lock().clone();
        let connection = match open {
            Some(connection) => connection,
            None => {
                ValidatorConnection::connect_as_delegate(&self.network, validator, &self.credential)
                    .await
                    .map_err(|error| error.to_string())?
                    .into()
            }
        };
        *slot.lock() = Some(connection.clone());
        loop {
            match connection.send_request(request.clone()).await {
                Ok(Response::Rejected(Rejection::Overloaded)) => sleep(RETRY_DELAY).await,
                Ok(Response::Rejected(rejection)) => return Err(rejection.to_string()),
                Ok(response) => return Ok(response),
                Err(error) => {
                    *slot.lock() = None;
                    return Err(error.to_string());
                }
            }
        }
    }
}

impl Rounds<'_> {
    /// Repeats `exchange` with each validator until it succeeds. Returns the results once they are a quorum that
    /// `is_sufficient`, or once the validators beyond a quorum are late.
    pub async fn run_round<T>(
        &mut self,
        exchange: impl AsyncFn(ValidatorIndex) -> ExchangeResult<T>,
        mut is_sufficient: impl FnMut(&[T]) -> bool,
    ) -> Result<Vec<T>, Error> {
        sleep(RETRY_DELAY * self.round_count.min(5)).await;
        self.round_count += 1;
        let (committee, last_error) =
            (self.connections.network.get_committee(), Mutex::new(String::new()));
        let repeat_exchange = async |validator| loop {
            match exchange(validator).await {
                Ok(result) => return result,
                Err(error) => *last_error.lock() = format!("; validator {validator}: {error}"),
            }
            sleep(FAILURE_DELAY).await;
        };
        let mut exchanges =
            FuturesUnordered::from_iter(committee.iter_indexes().map(&repeat_exchange));
        let (mut results, mut end, quorum) = (Vec::new(), self.deadline, committee.get_quorum());
        while Instant::now() < end
            && let Ok(Some(result)) = timeout_at(end, exchanges.next()).await
        {
            results.push(result);
            if results.len() >= quorum {
                if is_sufficient(&results) {
                    break;
                }
                end = end.min(Instant::now() + STRAGGLER_TIMEOUT * self.round_count);
            }
        }
        let cause = match (results.len(), last_error.lock()) {
            (count, _) if count >= quorum => return Ok(results),
            (_, error) if self.round_count > 1 => {
                format!("they differ in an order or a sequence{error}")
            }
            (count, error) => format!("{count} have answered, and a quorum is {quorum}{error}"),
        };
        Err(Error::NoQuorum { timeout: self.connections.timeout, cause })
    }
}

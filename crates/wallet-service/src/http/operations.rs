//! Validates the operations that need an account's owner, and executes each here or forwards it.

use std::{collections::BTreeMap, fmt::Display, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use quorumpay_protocol::{Memo, Network, Output};
use quorumpay_wallet::{self as wallet, IdempotencyKey};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Api,
    schema::{Payment, PaymentRequest, Restoration, RestoreOptions},
};
use crate::{
    ErrorCode, ServiceError,
    account::{Answer, Command, NewPayment},
    store::{Owner, PaymentStatus, compute_partition},
};

pub(super) const FORWARDING_PATH: &str = "/v1/forwarded-operations";
const MAX_NAME_BYTES: usize = 128;
/// The time in which a request needs its commit. It covers a takeover after the default lease timeout.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Operation {
    Pay(PaymentRequest),
    Cancel { account: String, key: String },
    Restore { account: String, options: RestoreOptions },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Reply {
    Payment(Box<Payment>),
    Restoration(Restoration),
}

pub(super) type OperationResult = Result<Reply, ServiceError>;

#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedRequest {
    pub operations: Vec<Operation>,
    pub wait: Duration,
}

pub(super) fn build_field_error(field: &str, cause: impl Display) -> ServiceError {
    ServiceError::new(ErrorCode::InvalidRequest, format_args!("{field}: {cause}"))
}

/// Fails unless `text` can name an account or a payment, also in a URL.
pub(super) fn check_name(field: &str, text: &str) -> Result<(), ServiceError> {
    let cause = if !(1..=MAX_NAME_BYTES).contains(&text.len()) {
        format!("it has {} bytes, expected 1 to {MAX_NAME_BYTES}", text.len())
    } else if text.contains(char::is_control) {
        format!("{text:?} has a control character")
    } else if [".", ".."].contains(&text) {
        format!("{text:?} cannot be a segment of a URL")
    } else {
        return Ok(());
    };
    Err(build_field_error(field, cause))
}

fn parse_key(text: &str) -> Result<IdempotencyKey, ServiceError> {
    check_name("key", text)?;
    Ok(text.parse()?)
}

fn parse_payment(network: &Network, request: &PaymentRequest) -> Result<NewPayment, ServiceError> {
    let recipient = (network.parse_address(&request.recipient)).map_err(|error| {
        ServiceError::new(ErrorCode::InvalidRecipient, format_args!("recipient: {error}"))
    })?;
    let (field, memo) = match (&request.memo, &request.memo_hex) {
        (Some(_), Some(_)) => Err(build_field_error("memo_hex", "not allowed with `memo`"))?,
        (None, Some(digits)) => {
            ("memo_hex", hex::decode(digits).map_err(|error| build_field_error("memo_hex", error))?)
        }
        (text, None) => ("memo", text.clone().unwrap_or_default().into_bytes()),
    };
    let memo = Memo::new(&memo).map_err(|error| build_field_error(field, error))?;
    let output = Output { recipient, amount: request.amount.0, memo };
    Ok(NewPayment {
        payment: wallet::Payment { key: parse_key(&request.key)?, output },
        expires_at: request.expires_at.map(|time| time.as_microsecond().max(0)),
        is_repeat_confirmed: request.confirm_repeat,
    })
}

impl Operation {
    fn get_account(&self) -> &str {
        let (Self::Pay(PaymentRequest { account, .. })
        | Self::Cancel { account, .. }
        | Self::Restore { account, .. }) = self;
        account
    }

    fn parse_command(&self, network: &Network) -> Result<Command, ServiceError> {
        check_name("account", self.get_account())?;
        Ok(match self {
            Self::Pay(request) => Command::Pay(parse_payment(network, request)?),
            Self::Cancel { key, .. } => Command::Cancel(parse_key(key)?),
            Self::Restore { options, .. } => Command::Restore(*options),
        })
    }
}

impl Api {
    /// Waits up to `wait` for pending payments to end. Every operation is idempotent, so it repeats those
    /// whose owner changes or fails meanwhile.
    pub(super) async fn execute_operations(
        &self,
        operations: &[Operation],
        wait: Duration,
    ) -> Vec<OperationResult> {
        let start = Instant::now();
        let mut results = self.route_operations(operations, start + wait, true).await;
        loop {
            let needs_repeat = |result: &OperationResult| match result {
                // A payment is pending before the end of the wait only if its owner has stopped.
                Ok(Reply::Payment(payment)) => {
                    payment.status == PaymentStatus::Pending && start.elapsed() + RETRY_DELAY < wait
                }
                _ => is_unavailable(result) && start.elapsed() < ANSWER_TIMEOUT,
            };
            let indexes = Vec::from_iter((0..results.len()).filter(|i| needs_repeat(&results[*i])));
            if indexes.is_empty() {
                return results;
            }
            sleep(RETRY_DELAY).await;
            let repeated = Vec::from_iter(indexes.iter().map(|index| operations[*index].clone()));
            let new_results = self.route_operations(&repeated, start + wait, true).await;
            for (index, result) in indexes.into_iter().zip(new_results) {
                if supersedes_result(&operations[index], &result, &results[index]) {
                    results[index] = result;
                }
            }
        }
    }

    /// Makes one attempt at each operation.
    pub(super) async fn route_operations(
        &self,
        operations: &[Operation],
        wait_end: Instant,
        may_forward: bool,
    ) -> Vec<OperationResult> {
        let (mut results, mut answers) = (Vec::with_capacity(operations.len()), Vec::new());
        let mut indexes_by_owner = BTreeMap::<Arc<str>, Vec<usize>>::new();
        for (index, operation) in operations.iter().enumerate() {
            let account = operation.get_account();
            let owner =
                self.accounts.owners.borrow()[usize::from(compute_partition(account))].clone();
            match (operation.parse_command(&self.accounts.network), owner) {
                (Err(error), _) => results.push((index, Err(error))),
                (Ok(command), Owner::Local) => match self.accounts.send_command(account, command) {
                    Ok(answer) => answers.push((index, answer)),
                    Err(error) => results.push((index, Err(error))),
                },
                (Ok(_), Owner::Remote(url)) if may_forward => {
                    indexes_by_owner.entry(url).or_default().push(index)
                }
                (Ok(_), _) => results.push((index, Err(build_missing_owner_error()))),
            }
        }
        let answer_end = wait_end.max(Instant::now() + ANSWER_TIMEOUT);
        let collect_answers = async {
            for (index, answer) in answers {
                let answer = timeout_at(answer_end, answer).await.ok().and_then(Result::ok);
                let answer = answer.unwrap_or_else(|| {
                    Err(ServiceError::new_unavailable(
                        "the account's store has not confirmed the operation",
                    ))
                });
                results.push((index, wait_for_outcome(answer, wait_end).await));
            }
        };
        let forward_group = async |(url, indexes): (Arc<str>, Vec<usize>)| {
            let operations = indexes.iter().map(|index| operations[*index].clone()).collect();
            let wait = wait_end.saturating_duration_since(Instant::now());
            let request = ForwardedRequest { operations, wait };
            let results = self.forward_request(url, &request, answer_end + RETRY_DELAY).await;
            let fail_each =
                |error: ServiceError| indexes.iter().map(|_| Err(error.clone())).collect();
            let results = results.unwrap_or_else(fail_each);
            indexes.into_iter().zip(results)
        };
        let groups = join_all(indexes_by_owner.into_iter().map(forward_group));
        let ((), forwarded) = join(collect_answers, groups).await;
        results.extend(forwarded.into_iter().flatten());
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Fails as soon as the instance at `url` owns nothing, as a paused one does after its lease timeout.
    async fn forward_request(
        &self,
        url: Arc<str>,
        request: &ForwardedRequest,
        deadline: Instant,
    ) -> Result<Vec<OperationResult>, ServiceError> {
        let post = self.peer_client.post(format!("{url}{FORWARDING_PATH}"));
        let post = post.bearer_auth(self.token.get_text()).json(request);
        let exchange = async {
            let response = post.timeout(deadline - Instant::now()).send().await?;
            let results: Vec<OperationResult> = response.error_for_status()?.json().await?;
            anyhow::ensure!(
                results.len() == request.operations.len(),
                "its response is incomplete"
            );
            Ok(results)
        };
        let (mut owners, owner) = (self.accounts.owners.subscribe(), Owner::Remote(url.clone()));
        let departure = async { drop(owners.wait_for(|owners| !owners.contains(&owner)).await) };
        let result = tokio::select! {
            result = exchange => result,
            () = departure => Err(anyhow::anyhow!("its leases have ended")),
        };
        result.map_err(|error| {
            ServiceError::new_unavailable(format_args!(
                "the account's owner {url} has failed ({error:#})"
            ))
        })
    }
}

/// Unlike any other `unavailable`, it proves that the attempt has no effect.
fn build_missing_owner_error() -> ServiceError {
    ServiceError::new_unavailable("the account has no owner yet")
}

/// Returns whether `new`, the result of a repeat, is also true of the attempt that has returned `old`. That attempt may
/// store its payment at any later time, so only an error that excludes this can follow it.
fn supersedes_result(operation: &Operation, new: &OperationResult, old: &OperationResult) -> bool {
    match (new, old) {
        (Ok(_), _) => true,
        (Err(_), Ok(_)) => false,
        (Err(_), Err(old)) if *old == build_missing_owner_error() => true,
        (Err(new), Err(_)) => match new.code {
            ErrorCode::KeyConflict | ErrorCode::UnknownAccount | ErrorCode::StorageFailure => true,
            ErrorCode::Unavailable => *new != build_missing_owner_error(),
            ErrorCode::Overloaded => false,
            _ => !matches!(operation, Operation::Pay(_)),
        },
    }
}

fn is_unavailable(result: &OperationResult) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable)
}

async fn wait_for_outcome(
    answer: Result<Answer, ServiceError>,
    deadline: Instant,
) -> OperationResult {
    let record = match answer? {
        Answer::Restoration(restoration) => return Ok(Reply::Restoration(restoration)),
        Answer::Payment(record, Some(outcome))
            if Instant::now() < deadline || !outcome.is_empty() =>
        {
            timeout_at(deadline, outcome).await.ok().and_then(Result::ok).unwrap_or(record)
        }
        Answer::Payment(record, _) => record,
    };
    Ok(Reply::Payment(Payment::from(&*record).into()))
}

#[cfg(test)]
mod tests {
    use quorumpay_http::schema::Amount;

    use super::*;

    #[test]
    fn refusal_of_a_repeat_does_not_hide_an_attempt_that_may_be_stored() {
        let operation = Operation::Pay(PaymentRequest {
            account: "alice".into(),
            key: "order".into(),
            recipient: String::new(),
            amount: Amount(quorumpay_protocol::Amount(1)),
            memo: None,
            memo_hex: None,
            expires_at: None,
            confirm_repeat: false,
        });
        let lost_reply = Err(ServiceError::new_unavailable("the connection is closed"));
        let missing_owner = Err(build_missing_owner_error());
        let refuse = |code| Err(ServiceError::new(code, ""));
        for code in [ErrorCode::Overloaded, ErrorCode::NeedsRestore, ErrorCode::PossibleRepeat] {
            assert!(!supersedes_result(&operation, &refuse(code), &lost_reply), "{code:?}");
            assert!(supersedes_result(&operation, &refuse(code), &missing_owner), "{code:?}");
        }
        assert!(!supersedes_result(&operation, &missing_owner, &lost_reply));
        assert!(supersedes_result(&operation, &refuse(ErrorCode::KeyConflict), &lost_reply));
    }
}

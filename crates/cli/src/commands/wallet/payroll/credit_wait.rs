//! The wait for a final credit that validators have yet to apply. A payroll compares its total itself, so it
//! follows the wallet's rule before it refuses.

use std::time::Duration;

use quorumpay_protocol::{
    Amount,
    preflight::{Predicate, Preflight},
};
use quorumpay_wallet::{CREDIT_TIMEOUT, LATE_CREDIT_TIMEOUT, RetryReason};
use tokio::time::{Instant, sleep};

use crate::{
    commands::wallet::session::Session,
    error::{CommandError, CommandResult, ErrorKind},
};

const READ_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct CreditWait {
    start_time: Option<Instant>,
}

impl CreditWait {
    /// Takes a balance below `required_amount`. Returns true when the next read is due, and false if no credit
    /// from before the first call can cover that amount. It fails if one still may after [`LATE_CREDIT_TIMEOUT`].
    pub(super) async fn wait_for_next_read(
        &mut self,
        session: &Session,
        required_amount: Amount,
    ) -> CommandResult<bool> {
        let elapsed = self.start_time.get_or_insert_with(Instant::now).elapsed();
        if elapsed >= CREDIT_TIMEOUT {
            let predicate = Predicate::MaxBalance(Amount(required_amount.0.saturating_sub(1)));
            let address = session.directory.get_address();
            let verified = session.rotate_routes(async |client| {
                client
                    .check_preflight(Preflight::for_account(rand::random(), address, predicate))
                    .await
            });
            if verified.await?.predicate.is_some() {
                return Ok(false);
            }
        }
        if elapsed >= LATE_CREDIT_TIMEOUT {
            let message = format!("no unpaid row was queued: {}", RetryReason::LateCredit);
            return Err(CommandError::new(ErrorKind::NotSent, message));
        }
        sleep(READ_INTERVAL).await;
        Ok(true)
    }
}

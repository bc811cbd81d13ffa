//! The rows of a payroll file as payments.
//!
//! A row's idempotency key is a hash of the run id, its recipient, amount and memo, and the number
//! of identical rows before it. So the key does not depend on the file's name, form or order.

use std::{collections::HashMap, path::Path};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{AddressPrefix, Amount, codec};
use quorumpay_wallet::{MAX_QUEUED_PAYMENTS, Payment};

use crate::{
    error::{CommandError, CommandResult, ErrorKind},
    table::{RowError, TableOptions},
};

/// The validated rows of a file.
pub struct Payroll {
    pub row_numbers: Vec<u64>,
    pub payments: Vec<Payment>,
    pub total: Amount,
    /// Rows that equal an earlier row. Each is a payment of its own.
    pub repeated_count: usize,
}

impl Payroll {
    pub fn read(
        path: &Path,
        options: TableOptions,
        prefix: AddressPrefix,
        run_id: &str,
    ) -> CommandResult<Self> {
        let (mut row_numbers, mut payments) = (Vec::new(), Vec::new());
        let mut occurrences = HashMap::new();
        options.read_rows(path, prefix, |row_number, output| {
            if output.amount == Amount::ZERO {
                return Err(RowError::ZeroAmount);
            }
            if payments.len() == MAX_QUEUED_PAYMENTS {
                return Err(RowError::TooManyRows(MAX_QUEUED_PAYMENTS));
            }
            let occurrence: &mut u32 = occurrences.entry(output.clone()).or_default();
            let hash = sha256(&[&codec::encode(&(run_id, &output, *occurrence))]);
            *occurrence += 1;
            let key = format!("payroll-{}", hex::encode(&hash[..16]));
            payments.push(Payment { key: key.parse().expect("the key has 40 bytes"), output });
            row_numbers.push(row_number);
            Ok(())
        })?;
        let mut amounts = payments.iter().map(|payment| payment.output.amount);
        let problem = match amounts.try_fold(Amount::ZERO, Amount::checked_add) {
            None => format!("the total exceeds the maximum of {}", Amount(u64::MAX)),
            Some(Amount::ZERO) => "it has no rows below the header".into(),
            Some(total) => {
                let repeated_count = payments.len() - occurrences.len();
                return Ok(Self { row_numbers, payments, total, repeated_count });
            }
        };
        Err(CommandError::new(
            ErrorKind::InvalidInput,
            format_args!("{}: {problem}", path.display()),
        ))
    }
}

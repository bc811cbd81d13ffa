//! The files that a payroll run writes: the result of each row, and the employees' certificates.

use std::{collections::BTreeMap, io::Write, path::Path};

use anyhow::Context;
use quorumpay_payroll::{Payroll, RowResult, RowStatus};
use quorumpay_protocol::{Amount, CertificateFile, Network, TransferId};
use quorumpay_wallet::Receipt;
use serde::Serialize;

use crate::{
    output_file::{DEFAULT_MODE, OutputFiles, create_output_file},
    text::escape_memo_cell,
};

#[derive(Serialize)]
struct ResultRecord {
    row: u64,
    address: String,
    amount: Amount,
    memo: String,
    status: RowStatus,
    transfer_id: Option<TransferId>,
    output_index: Option<usize>,
}

/// Writes one CSV record for each row.
pub fn write_results(
    path: &Path,
    network: &Network,
    payroll: &Payroll,
    results: &[RowResult],
) -> anyhow::Result<()> {
    let mut file = create_output_file(path, DEFAULT_MODE)?;
    let write_records = || -> csv::Result<()> {
        // Quotes keep a memo in one cell where the spreadsheet's delimiter is the semicolon.
        let mut builder = csv::WriterBuilder::new();
        let mut writer = builder.quote_style(csv::QuoteStyle::NonNumeric).from_writer(&mut file);
        for ((row, output), result) in payroll.row_numbers.iter().zip(&payroll.outputs).zip(results)
        {
            writer.serialize(ResultRecord {
                row: *row,
                address: network.format_address(&output.recipient),
                amount: output.amount,
                memo: escape_memo_cell(&output.memo),
                status: result.status,
                transfer_id: result.receipt.as_ref().map(|receipt| receipt.transfer_id),
                output_index: result.receipt.as_ref().map(|receipt| receipt.output_index),
            })?;
        }
        writer.flush()?;
        drop(writer);
        Ok(file.commit_contents()?)
    };
    write_records().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes `row-NUMBER-ADDRESS.certificate` for each final row. Each discloses that row alone.
pub fn write_certificates(
    directory: &Path,
    network: &Network,
    payroll: &Payroll,
    results: &[RowResult],
) -> anyhow::Result<()> {
    // Grouped by transfer, so that each Merkle tree is built once.
    let mut transfers = BTreeMap::new();
    for (row_number, result) in payroll.row_numbers.iter().zip(results) {
        if let Some(Receipt { transfer_id, output_index, certificate }) = &result.receipt {
            let (_, rows) = transfers.entry(transfer_id).or_insert((certificate, BTreeMap::new()));
            rows.insert(*output_index, row_number);
        }
    }
    let mut files = OutputFiles::default();
    for (certificate, rows) in transfers.into_values() {
        let mut certificate = (**certificate).clone();
        if !certificate.proof.attach_key_changes(network.get_committee()) {
            let attach = quorumpay_client::attach_key_changes(network, &mut certificate.proof);
            // The caller may be within a runtime.
            let run_fetch =
                || tokio::runtime::Runtime::new().map(|runtime| runtime.block_on(attach));
            std::thread::scope(|scope| scope.spawn(run_fetch).join())
                .expect("no fetch panics")??;
        }
        for (output_index, payment) in certificate.iter_payments().enumerate() {
            if let Some(row_number) = rows.get(&output_index) {
                let address = network.format_address(&payment.output.recipient);
                let path = directory.join(format!("row-{row_number}-{address}.certificate"));
                let mut file = files.create_file(&path, DEFAULT_MODE)?;
                file.write_all(&CertificateFile::Payment(payment).encode())
                    .and_then(|()| file.replace_destination())
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
    }
    // One sync covers up to a million files.
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(std::fs::File::open(directory)?)?;
    #[cfg(not(target_os = "linux"))]
    rustix::fs::sync();
    Ok(())
}

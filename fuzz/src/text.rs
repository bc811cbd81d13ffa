//! Parsers of text: addresses, amounts, HTTP bodies, network files, workload files and CSV files.

use std::fs;

use quorumpay_gateway::http::schema::{BulkRequest, Certificate, SignedTransfer, TransferResult};
use quorumpay_harness::workload::Workload;
use quorumpay_protocol::{Amount, Network, TransferId};
use quorumpay_table::TableOptions;

use crate::{
    fixture::{TEST, extract_certificate, get_address, limit_memory},
    wire::assert_certified,
};

fn format_address(account: usize) -> String {
    TEST.network.format_address(&get_address(account))
}

pub fn check_values(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(address) = TEST.network.parse_address(text) {
        assert_eq!(TEST.network.format_address(&address), text.to_lowercase());
    }
    if let Ok(amount) = text.parse::<Amount>() {
        assert_eq!(amount.to_string().parse(), Ok(amount));
    }
    if let Ok(id) = text.parse::<TransferId>() {
        assert_eq!(id.to_string(), text.to_lowercase());
    }
}

pub fn generate_value_seeds() -> Vec<Vec<u8>> {
    let amount = Amount(u64::MAX).to_string();
    [format_address(0), format_address(1).to_uppercase(), amount, "ab".repeat(32)]
        .map(String::into_bytes)
        .into()
}

pub fn check_json(input: &[u8]) {
    let network = &TEST.network;
    let check_transfer = |body: &SignedTransfer| {
        if let Ok(signed) = body.parse(network) {
            assert_eq!(SignedTransfer::new(network, &signed).parse(network).ok(), Some(signed));
        }
    };
    limit_memory(input, || {
        serde_json::from_slice(input).iter().for_each(check_transfer);
        if let Ok(request) = serde_json::from_slice::<BulkRequest>(input) {
            request.transfers.iter().for_each(check_transfer);
        }
        if let Ok(Ok(certificate)) =
            serde_json::from_slice(input).map(|body: Certificate| body.parse(network))
        {
            certificate.verify(network).iter().for_each(assert_certified);
        }
        serde_json::from_slice(input).map(|body: TransferResult| body.parse(network)).ok();
    });
}

pub fn generate_json_seeds() -> Vec<Vec<u8>> {
    let transfer = SignedTransfer::new(&TEST.network, &TEST.sign_transfer(0, 0, &[(1, 2), (2, 3)]));
    let certificate = Certificate::new(&TEST.network, &extract_certificate());
    let bodies = [
        serde_json::json!(transfer),
        serde_json::json!({"transfers": [transfer, transfer]}),
        serde_json::json!(certificate),
        serde_json::json!({"status": "final", "certificate": certificate}),
    ];
    bodies.map(|body| body.to_string().into_bytes()).into()
}

pub fn check_toml(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(network) = Network::from_toml(text) {
        let copy = Network::from_toml(&network.get_file().to_toml()).expect("the file was valid");
        assert_eq!((copy.get_file(), copy.get_id()), (network.get_file(), network.get_id()));
    }
    limit_memory(input, || Workload::from_toml(text).and_then(|mut w| w.scale_rates(2.0)).ok());
}

pub fn generate_toml_seeds() -> Vec<Vec<u8>> {
    let directory = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads"));
    let workloads = directory.expect("the repository has workloads").flatten();
    let mut seeds = Vec::from_iter(workloads.filter_map(|entry| fs::read(entry.path()).ok()));
    seeds.push(TEST.network.get_file().to_toml().into_bytes());
    seeds.sort();
    seeds
}

pub fn check_csv(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().expect("the temporary directory is writable");
    fs::write(&file, input).expect("the temporary file is writable");
    let (prefix, mut last_number) = (TEST.network.get_file().address_prefix, 0);
    let check_row = |number, output: quorumpay_protocol::Output| {
        assert!(number > last_number, "row {number} follows row {last_number}");
        assert_ne!(output.amount, Amount::ZERO);
        last_number = number;
        Ok(())
    };
    limit_memory(input, || TableOptions::default().read_rows(file.path(), prefix, check_row).ok());
}

pub fn generate_csv_seeds() -> Vec<Vec<u8>> {
    let address = format_address(0);
    let comma = format!("address,amount,memo\n{address},\"1,234.50\",é\n\n{address},7,\n");
    let semicolon = format!("\u{feff}Title\r\nAmount;Address\r\n1.234,5;{address}\r\n");
    let utf16 = semicolon.replace(';', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect();
    vec![comma.into_bytes(), semicolon.into_bytes(), utf16]
}

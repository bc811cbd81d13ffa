//! Prints a payroll of random recipients and amounts, for measurements. Nobody holds their keys.
//!
//! ```sh
//! cargo run --release -p quorumpay-wallet --example payroll_file -- NETWORK_FILE ROWS > payroll.csv
//! ```

use std::{
    error::Error,
    io::{self, BufWriter, Write},
};

use quorumpay_protocol::{Address, Network};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, network_file, row_count] = &arguments[..] else {
        return Err("usage: payroll_file NETWORK_FILE ROWS".into());
    };
    let network = Network::load(network_file.as_ref())?;
    let mut output = BufWriter::new(io::stdout().lock());
    writeln!(output, "address,amount,memo")?;
    let mut total_cents = 0;
    for index in 0..row_count.parse::<u64>()? {
        let address = network.format_address(&Address::from(&quorumpay_wallet::generate_key()?));
        let cents: u64 = rand::random_range(100..100_000);
        total_cents += cents;
        writeln!(output, "{address},{}.{:02},Salary {index}", cents / 100, cents % 100)?;
    }
    writeln!(output, "Total,{}.{:02}", total_cents / 100, total_cents % 100)?;
    Ok(output.flush()?)
}

//! `quorumpay wallet request`. It needs neither a connection, the key nor the wallet's lock.

use std::{
    io::Write,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;
use qrcode::{
    QrCode,
    render::{svg, unicode::Dense1x2},
};
use quorumpay_protocol::Network;
use quorumpay_wallet::{PaymentUri, WalletDirectory};
use serde_json::json;

use crate::{
    console::Console,
    error::CommandResult,
    output_file::{PRIVATE_MODE, create_output_file},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// A decimal amount with up to 6 decimal places, such as 12.50.
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// Up to 64 bytes that become the memo, such as an order number. A wallet pays each reference once.
    #[arg(long, value_name = "TEXT")]
    reference: String,
    /// The time from now after which a wallet no longer pays the request.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    expires_in: Option<u32>,
    /// Write the QR code to this SVG file, in place of standard error.
    #[arg(long, value_name = "OUT")]
    svg: Option<PathBuf>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.network)?;
    let recipient = WalletDirectory::open(&arguments.wallet)?.get_address();
    let unix_time = UNIX_EPOCH.elapsed()?.as_secs();
    let expiry_s = arguments.expires_in.map(|seconds| unix_time + u64::from(seconds));
    let (amount, expires_at) = (arguments.amount.parse()?, expiry_s.map(Duration::from_secs));
    let uri =
        PaymentUri::new(recipient, amount, &arguments.reference, expires_at)?.format(&network);
    let code = QrCode::new(&uri)?;
    if let Some(path) = &arguments.svg {
        let mut file = create_output_file(path, PRIVATE_MODE)?;
        (file.write_all(code.render::<svg::Color>().build().as_bytes()))
            .and_then(|()| file.commit_contents())
            .with_context(|| format!("cannot write {}", path.display()))?;
    } else if !console.is_json {
        // Most terminals draw light characters on a dark background.
        let mut renderer = code.render::<Dense1x2>();
        renderer.dark_color(Dense1x2::Light).light_color(Dense1x2::Dark);
        console.print_notice(renderer.build());
    }
    Ok(console.print_result(&json!({ "uri": uri, "expires_at": expiry_s }), &uri)?)
}

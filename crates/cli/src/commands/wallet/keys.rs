//! `quorumpay wallet new`, `address` and `export`. None of them uses the network.

use std::path::PathBuf;

use quorumpay_protocol::{AddressPrefix, Network};
use quorumpay_wallet::{KeyFile, KeyOrigin, WalletDirectory, generate_key};
use serde_json::json;

use crate::{
    console::Console,
    error::CommandResult,
    prompt::{Passphrase, read_new_passphrase, read_passphrase},
};

#[derive(clap::Args)]
pub struct AddressArguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    #[arg(required_unless_present = "address_prefix")]
    network: Option<PathBuf>,
    /// The address prefix of a network whose file does not exist yet.
    #[arg(long, value_name = "PREFIX", value_parser = AddressPrefix::new)]
    address_prefix: Option<AddressPrefix>,
}

#[derive(clap::Args)]
pub struct NewArguments {
    #[command(flatten)]
    address: AddressArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The PKCS #8 PEM file to create.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    #[command(flatten)]
    encryption: EncryptionArguments,
}

#[derive(clap::Args)]
pub struct EncryptionArguments {
    /// Encrypt the key with a passphrase from QUORUMPAY_PASSPHRASE or the terminal. A copy of an
    /// encrypted key is always encrypted.
    #[arg(long)]
    encrypt: bool,
}

impl EncryptionArguments {
    /// Returns the passphrase for a new key file, given that of the key's source.
    pub fn choose_passphrase(&self, source: Passphrase) -> CommandResult<Passphrase> {
        if self.encrypt && source.is_none() { read_new_passphrase() } else { Ok(source) }
    }

    /// Encrypts the key of an existing wallet, if `--encrypt` asks for that.
    pub fn encrypt_wallet(&self, directory: &WalletDirectory) -> CommandResult {
        if !directory.read_key_file()?.is_encrypted()
            && let Some(passphrase) = &*self.choose_passphrase(None.into())?
        {
            directory.encrypt_key(passphrase)?;
        }
        Ok(())
    }
}

impl AddressArguments {
    fn load_prefix(&self) -> CommandResult<AddressPrefix> {
        match (self.address_prefix, &self.network) {
            (Some(prefix), _) => Ok(prefix),
            (None, Some(path)) => Ok(Network::load(path)?.get_file().address_prefix),
            (None, None) => unreachable!("clap requires --network or --address-prefix"),
        }
    }
}

pub fn create_wallet(arguments: NewArguments, console: Console) -> CommandResult {
    let prefix = arguments.address.load_prefix()?;
    let passphrase = arguments.encryption.choose_passphrase(None.into())?;
    let (path, key) = (arguments.address.wallet, generate_key()?);
    let directory =
        WalletDirectory::create(path, &key, KeyOrigin::Generated, passphrase.as_deref())?;
    print_directory_address(&directory, prefix, console)
}

pub fn print_address(arguments: AddressArguments, console: Console) -> CommandResult {
    let directory = WalletDirectory::open(&arguments.wallet)?;
    print_directory_address(&directory, arguments.load_prefix()?, console)
}

fn print_directory_address(
    directory: &WalletDirectory,
    prefix: AddressPrefix,
    console: Console,
) -> CommandResult {
    let address = prefix.format_address(&directory.get_address());
    Ok(console.print_result(&json!({ "address": address }), &address)?)
}

pub fn export_key(arguments: ExportArguments, console: Console) -> CommandResult {
    let source = WalletDirectory::open(&arguments.wallet)?.read_key_file()?;
    let passphrase = read_passphrase(&source)?;
    let key = source.decode_key(passphrase.as_deref())?;
    let passphrase = arguments.encryption.choose_passphrase(passphrase)?;
    KeyFile::create(&arguments.key_file, &key, passphrase.as_deref())?;
    let (path, is_encrypted) = (arguments.key_file.display().to_string(), passphrase.is_some());
    let text = format!("wrote the {}encrypted key to {path}", if is_encrypted { "" } else { "un" });
    Ok(console.print_result(&json!({ "key_file": path, "is_encrypted": is_encrypted }), text)?)
}

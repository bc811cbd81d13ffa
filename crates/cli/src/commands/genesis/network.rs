//! The steps that anyone can repeat from public files: `genesis build`, `verify` and `update`.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    os::unix::fs::{MetadataExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::Context;
use quorumpay_protocol::{
    AddressPrefix, Amount, GatewayEntry, Network, NetworkFile, NetworkId, OpeningFee,
    ValidatorEntry,
    genesis::{read_genesis, write_genesis},
    limits::MAX_NETWORK_FILE_BYTES,
};
use quorumpay_table::TableOptions;
use serde_json::json;
use tempfile::NamedTempFile;

use super::{
    balances::read_balances,
    descriptor::Descriptor,
    gateways::{
        PreviousGateway, format_gateways, parse_previous_gateway, parse_public_key,
        replace_gateway, verify_gateways,
    },
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::copy_acl,
    prompt::require_confirmation_with_advice,
};

const NETWORK_FILE_NAME: &str = "network.toml";
const GENESIS_FILE_NAME: &str = "genesis.bin";

#[derive(clap::Args)]
pub struct BuildArguments {
    /// Every operator's descriptor, in any order.
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
    /// The name that the descriptors were signed for.
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// The lowercase letters that begin every address.
    #[arg(long, value_name = "PREFIX", value_parser = AddressPrefix::new)]
    address_prefix: AddressPrefix,
    /// A CSV or .xlsx file with the columns address and amount. Without --expected-total or a last
    /// row `Total`, the command asks to confirm the supply.
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// Receives opening fees, and pays none. The default is the only account of the balances.
    #[arg(long, value_name = "ADDRESS")]
    fee_account: Option<String>,
    /// The fee for each account that a transfer opens.
    #[arg(long, value_name = "AMOUNT", default_value_t = OpeningFee::DEFAULT_AMOUNT)]
    opening_fee: Amount,
    /// The base URL of an indexer. It can be repeated.
    #[arg(long = "indexer", value_name = "URL")]
    indexers: Vec<String>,
    /// Receives network.toml and genesis.bin.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    table: TableOptions,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// Descriptors that the network file must contain unchanged. Each gateway needs one, or --gateway-key.
    #[arg(value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The genesis file. The default is genesis.bin beside the network file.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The id that the other operators have published.
    #[arg(long, value_name = "ID")]
    network_id: Option<NetworkId>,
    /// Accept the gateway with this key, which is in no descriptor. It can be repeated.
    #[arg(long = "gateway-key", value_name = "KEY", value_parser = parse_public_key)]
    gateway_keys: Vec<[u8; 32]>,
}

#[derive(clap::Args)]
pub struct UpdateArguments {
    /// The new descriptor of one of the network's validators.
    descriptor: PathBuf,
    /// The network file to rewrite.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The operator's gateway key until now, or `none`. Needed only if the file does not record it.
    #[arg(long, value_name = "KEY", value_parser = parse_previous_gateway)]
    previous_gateway: Option<PreviousGateway>,
}

#[derive(clap::Args)]
pub struct SetFeeArguments {
    /// The network file to rewrite.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Receives opening fees, and pays none.
    #[arg(long, value_name = "ADDRESS")]
    fee_account: String,
    /// The fee for each account that a transfer opens. The default is the file's, or else 0.01.
    #[arg(long, value_name = "AMOUNT")]
    opening_fee: Option<Amount>,
}

pub fn build_network(arguments: BuildArguments, console: Console) -> CommandResult {
    let descriptors = load_committee(&arguments.descriptors, &arguments.network_name)?;
    let mut file = NetworkFile {
        version: NetworkFile::VERSION,
        name: arguments.network_name,
        address_prefix: arguments.address_prefix,
        epoch: 0,
        fee_account: arguments.fee_account,
        opening_fee: arguments.opening_fee,
        indexers: arguments.indexers,
        allow_plaintext: false,
        key_changes: Vec::new(),
        genesis: Default::default(),
        validators: descriptors.iter().map(|descriptor| descriptor.validator.clone()).collect(),
        gateways: (descriptors.into_iter().enumerate())
            .filter_map(|(index, descriptor)| {
                Some(GatewayEntry { validator: Some(index), ..descriptor.gateway? })
            })
            .collect(),
    };
    // The committee is checked first, because the balances can take minutes.
    Network::new(file.clone())?;
    let (accounts, table) =
        read_balances(&arguments.balances, &arguments.table, arguments.address_prefix)?;
    console.print_notice(format_args!("read {}{table}", arguments.balances.display()));
    let mut accounts = accounts.peekable();
    let first_account = accounts.next();
    if file.fee_account.is_none() {
        let (address, _) =
            first_account.filter(|_| accounts.peek().is_none()).ok_or_else(|| {
                let message = "the balances have several accounts, so --fee-account must name the \
                           address that receives opening fees";
                CommandError::new(ErrorKind::InvalidInput, message)
            })?;
        file.fee_account = Some(file.address_prefix.format_address(&address));
    }
    let accounts = first_account.into_iter().chain(accounts);
    if !table.has_control_total {
        let question = format!("Build the network with a supply of {}?", table.sum);
        require_confirmation_with_advice(&question, &table.describe_missing_total())?;
    }

    let directory = &arguments.output_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let network_path = directory.join(NETWORK_FILE_NAME);
    let genesis_file = create_temporary_file(&network_path)?;
    file.genesis = write_genesis(accounts, BufWriter::new(&genesis_file))?;
    let network = Network::new(file)?;
    if network_path.exists() {
        check_overwrite(&network_path, &network)?;
    }
    persist_file(genesis_file, &directory.join(GENESIS_FILE_NAME))?;
    write_network_file(&network_path, &network)?;
    print_network(&network, None, console)
}

fn check_overwrite(path: &Path, network: &Network) -> CommandResult {
    let existing = Network::load(path)?;
    let mut entries = existing.get_file().validators.iter().zip(&network.get_file().validators);
    let problem = if existing.get_id() != network.get_id() {
        "describes another network"
    } else if !existing.get_file().key_changes.is_empty() {
        "has key changes, which these descriptors lack"
    } else if entries.any(|(old, new)| old.signed_at_ms > new.signed_at_ms) {
        "has newer entries than these descriptors"
    } else {
        return Ok(());
    };
    let message = format!("{} {problem}, and is never overwritten", path.display());
    Err(CommandError::new(ErrorKind::InvalidInput, message))
}

fn has_same_name_or_endpoint(left: &ValidatorEntry, right: &ValidatorEntry) -> bool {
    left.name == right.name || left.endpoint == right.endpoint
}

/// Returns the verified descriptors by ascending validator key, which is the committee's order.
fn load_committee(paths: &[PathBuf], network_name: &str) -> CommandResult<Vec<Descriptor>> {
    let mut descriptors: Vec<Descriptor> = Vec::new();
    for path in paths {
        let descriptor = Descriptor::load(path, network_name)?;
        let validator = &descriptor.validator;
        let repeated = descriptors.iter().map(|other| &other.validator).position(|other| {
            other.public_key == validator.public_key || has_same_name_or_endpoint(other, validator)
        });
        if let Some(index) = repeated {
            let (first, second) = (paths[index].display(), path.display());
            let message =
                format!("descriptors {first} and {second} have the same key, name or endpoint");
            return Err(CommandError::new(ErrorKind::InvalidInput, message));
        }
        descriptors.push(descriptor);
    }
    descriptors.sort_by_key(|descriptor| descriptor.validator.public_key);
    Ok(descriptors)
}

pub fn verify_network(arguments: VerifyArguments, console: Console) -> CommandResult {
    let fail = |message: String| Err(CommandError::new(ErrorKind::VerificationFailed, message));
    let network = Network::load(&arguments.network)?;
    let (file, id) = (network.get_file(), network.get_id());
    if let Some(expected) = arguments.network_id.filter(|expected| expected != id) {
        return fail(format!("the network id is {id}, expected {expected}"));
    }
    if file.epoch != 0 {
        return fail(format!("the epoch is {}, expected 0", file.epoch));
    }
    let mut descriptors = Vec::new();
    for path in &arguments.descriptors {
        let descriptor = Descriptor::load(path, &file.name)?;
        // That key may have leaked, and must not vouch for a gateway.
        let key = network.get_committee().find_key(&descriptor.validator.public_key);
        if let Some(id) =
            key.filter(|id| id.version < network.get_committee().get_key_version(id.seat))
        {
            return fail(format!(
                "descriptor {} has a replaced key of seat {}; its holder must run `genesis describe` with the new key",
                path.display(),
                id.seat
            ));
        }
        if !descriptor
            .is_contained_in(&NetworkFile { validators: network.list_validators(), ..file.clone() })
        {
            return fail(format!("the network file lacks or alters descriptor {}", path.display()));
        }
        descriptors.push(descriptor);
    }
    verify_gateways(file, &descriptors, &arguments.gateway_keys)
        .map_err(|error| CommandError::new(ErrorKind::VerificationFailed, error))?;
    let path =
        arguments.genesis.unwrap_or_else(|| arguments.network.with_file_name(GENESIS_FILE_NAME));
    let genesis = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    match read_genesis(genesis, &file.genesis, |_| ()) {
        Ok(()) => print_network(&network, None, console),
        Err(error) => fail(format!("{}: {error}", path.display())),
    }
}

pub fn update_network(arguments: UpdateArguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.network)?;
    let mut file = network.get_file().clone();
    let descriptor = Descriptor::load(&arguments.descriptor, &file.name)?;
    let current_file = NetworkFile { validators: network.list_validators(), ..file.clone() };
    let is_applied = descriptor.is_contained_in(&current_file);
    let Descriptor { validator, gateway, .. } = descriptor;
    let index = network.get_committee().find_index(&validator.public_key).ok_or_else(|| {
        let message =
            format!("the key of {} is not in the committee; after a key change, first run `quorumpay committee update`", arguments.descriptor.display());
        CommandError::new(ErrorKind::VerificationFailed, message)
    })?;
    let mut others =
        current_file.validators.iter().filter(|other| other.public_key != validator.public_key);
    if let Some(other) = others.find(|other| has_same_name_or_endpoint(other, &validator)) {
        let path = arguments.descriptor.display();
        let message = format!("descriptor {path} has the name or endpoint of {:?}", other.name);
        return Err(CommandError::new(ErrorKind::InvalidInput, message));
    }
    let entry = &mut file.validators[usize::from(index)];
    let is_latest = validator.signed_at_ms >= entry.signed_at_ms;
    if validator.signed_at_ms > entry.signed_at_ms {
        *entry = ValidatorEntry { public_key: entry.public_key, ..validator };
    } else if !is_applied {
        let message = format!(
            "descriptor {} is not newer than the network file's entry for {:?} at {:?}; to change that, \
             its operator runs `genesis describe` again. If the entry's signed_at_ms is in the future, \
             delete that line",
            arguments.descriptor.display(),
            entry.name,
            entry.endpoint
        );
        return Err(CommandError::new(ErrorKind::VerificationFailed, message));
    }
    let mut removed = Vec::new();
    if is_latest {
        removed =
            replace_gateway(&mut file.gateways, index.into(), gateway, arguments.previous_gateway)
                .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
    }
    let network = Network::new(file)?;
    write_network_file(&arguments.network, &network)?;
    print_network(&network, Some(&removed), console)
}

pub fn set_fee(arguments: SetFeeArguments, console: Console) -> CommandResult {
    let mut file = Network::load(&arguments.network)?.get_file().clone();
    file.fee_account = Some(arguments.fee_account);
    file.opening_fee = arguments.opening_fee.unwrap_or(file.opening_fee);
    let network = Network::new(file)?;
    write_network_file(&arguments.network, &network)?;
    print_network(&network, None, console)
}

/// An existing file keeps its mode and, if permitted, its owner and ACL, and a symbolic link its target.
pub fn write_network_file(path: &Path, network: &Network) -> anyhow::Result<()> {
    let path = &path.canonicalize().unwrap_or_else(|_| path.into());
    let text = network.get_file().to_toml();
    anyhow::ensure!(
        text.len() <= MAX_NETWORK_FILE_BYTES,
        "{} is unchanged: it would have {} bytes, and the limit is {MAX_NETWORK_FILE_BYTES}",
        path.display(),
        text.len()
    );
    let mut file = create_temporary_file(path)?;
    if let Ok(metadata) = path.metadata() {
        fchown(&file, Some(metadata.uid()), Some(metadata.gid())).ok();
        File::open(path).and_then(|existing| copy_acl(&existing, file.as_file())).ok();
        file.as_file().set_permissions(metadata.permissions())?;
    }
    file.write_all(text.as_bytes())?;
    persist_file(file, path)
}

/// Creates a file beside `path` with the usual permissions: the processes that read these public
/// files run as other users.
fn create_temporary_file(path: &Path) -> anyhow::Result<NamedTempFile> {
    let directory = std::path::absolute(path)?.with_file_name("");
    Ok(tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?)
}

fn persist_file(file: NamedTempFile, path: &Path) -> anyhow::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}

fn print_network(
    network: &Network,
    removed_gateways: Option<&[GatewayEntry]>,
    console: Console,
) -> CommandResult {
    let (id, file) = (network.get_id(), network.get_file());
    let (account_count, supply) = (file.genesis.account_count, file.genesis.supply);
    let mut text = format!("network id {id}\n{account_count} account(s), supply {supply}");
    for (index, entry) in file.validators.iter().enumerate() {
        text += &format!("\nvalidator {index}: {:?} at {:?}", entry.name, entry.endpoint);
    }
    text += &format_gateways("gateway", &file.gateways);
    text.extend(file.indexers.iter().map(|url| format!("\nindexer {url:?}")));
    let fee_account = file.fee_account.as_deref().unwrap_or("none");
    text += &format!("\nopening fee {}, fee account {fee_account}", file.opening_fee);
    let mut document = json!({
        "network_id": id,
        "account_count": account_count,
        "supply": supply,
        "opening_fee": file.opening_fee,
        "fee_account": file.fee_account,
        "validators": file.validators,
        "gateways": file.gateways,
        "indexers": file.indexers,
    });
    if let Some(gateways) = removed_gateways {
        document["removed_gateways"] = json!(gateways);
        text += &format_gateways("removed gateway", gateways);
    }
    Ok(console.print_result(&document, text)?)
}

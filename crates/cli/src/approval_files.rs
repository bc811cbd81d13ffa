//! The files in which validators' operators return their offline approvals.

use std::path::{Path, PathBuf};

use quorumpay_protocol::{
    Approval, ApprovalError, Approvals, Hash, KeyId, KeyVersion, Network, Signature, SigningKey,
    ValidatorIndex,
};
use quorumpay_service::{load_key_file, load_toml};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    version: u32,
    seat: ValidatorIndex,
    key_version: KeyVersion,
    #[serde(with = "hex")]
    signature: Signature,
}

#[derive(clap::Args)]
pub struct ApproverArguments {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    pub network: PathBuf,
    /// The key file of a validator.
    #[arg(long, value_name = "FILE")]
    pub validator_key: PathBuf,
    /// The approval file to write. It ends in .approval, and holds no secret.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl ApproverArguments {
    pub fn write_approval(
        &self,
        network: &Network,
        digest: &Hash,
        console: Console,
    ) -> CommandResult {
        let path = self.output.display();
        // A mistyped path must not replace a key file.
        if self.output.extension().is_none_or(|extension| extension != "approval") {
            let message = format!("--output {path} must end in .approval");
            return Err(CommandError::new(ErrorKind::InvalidInput, message));
        }
        let key = load_validator_key(network, &self.validator_key)?;
        let Approval { key: KeyId { seat, version }, signature } =
            Approval::sign(network.get_committee(), &key, digest).expect("the key is current");
        let file = ApprovalFile { version: FORMAT_VERSION, seat, key_version: version, signature };
        check_output_path(&self.output)?;
        write_output_file(&self.output, toml::to_string(&file)?)?;
        let document = json!({ "seat": seat, "digest": hex::encode(digest) });
        Ok(console
            .print_result(&document, format_args!("wrote {path}, the approval of seat {seat}"))?)
    }
}

/// Reads the key file at `path`, which must hold the current key of a seat.
pub fn load_validator_key(network: &Network, path: &Path) -> CommandResult<SigningKey> {
    let key = load_key_file(path)?;
    match network.get_committee().find_current_key(&key.get_public_key()) {
        Some(_) => Ok(key),
        None => Err(CommandError::new(
            ErrorKind::InvalidInput,
            format_args!(
                "{} is not the key of a validator of this network; after a key change, run \
                 `quorumpay committee update`",
                path.display()
            ),
        )),
    }
}

/// Reads the approval files at `paths`, and verifies that a quorum of seats has approved `digest`.
pub fn load_approvals(
    network: &Network,
    digest: &Hash,
    paths: &[PathBuf],
) -> CommandResult<Approvals> {
    let approvals = paths.iter().map(|path| load_approval(network, digest, path));
    let approvals: Approvals = approvals.collect::<Result<_, _>>()?;
    let result = approvals.verify(network.get_committee(), digest);
    result.map_err(|error| CommandError::new(ErrorKind::VerificationFailed, error))?;
    Ok(approvals)
}

fn load_approval(network: &Network, digest: &Hash, path: &Path) -> CommandResult<Approval> {
    let build_error = |kind, cause: String| {
        CommandError::new(kind, format_args!("approval file {}: {cause}", path.display()))
    };
    let ApprovalFile { version, seat, key_version, signature } =
        load_toml("approval file", path)
            .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
    if version != FORMAT_VERSION {
        let cause = format!("it has version {version}, expected {FORMAT_VERSION}");
        return Err(build_error(ErrorKind::InvalidInput, cause));
    }
    let approval = Approval { key: KeyId { seat, version: key_version }, signature };
    match approval.verify(network.get_committee(), digest) {
        Ok(()) => Ok(approval),
        Err(error @ ApprovalError::UnknownKey(_)) => Err(build_error(
            ErrorKind::VerificationFailed,
            format!("{error}; run `quorumpay committee update`"),
        )),
        Err(error) => Err(build_error(ErrorKind::VerificationFailed, error.to_string())),
    }
}

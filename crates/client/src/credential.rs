//! The TLS key and the delegation with which an indexer or an auditor reads validators' private data.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use quorumpay_protocol::{
    Committee, KeyChange, KeyChangeError, KeyId, Signature, SigningKey, ValidatorIndex,
    access::{AccessError, Delegation, DelegationBody},
};
use quorumpay_service::{Clock, ConfigError, KeyFileError, load_key_file, load_toml};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("{0}; `quorumpay delegation keygen` creates a key")]
    Key(KeyFileError),
    #[error("{0}; a validator's operator creates a delegation with `quorumpay delegation sign`")]
    Unreadable(ConfigError),
    #[error("delegation file {path} has format version {version}, expected {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("delegation file {path} grants no access: {error}")]
    Invalid { path: PathBuf, error: AccessError },
    #[error("delegation file {path} has an invalid key change: {error}")]
    InvalidKeyChange { path: PathBuf, error: KeyChangeError },
    #[error(
        "delegation file {path} is not signed by the current key of validator {validator}, whose key \
         has changed; ask for a new one"
    )]
    Revoked { path: PathBuf, validator: ValidatorIndex },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DelegationFile {
    version: u32,
    validator: ValidatorIndex,
    #[serde(with = "hex")]
    public_key: [u8; 32],
    expires_at: u64,
    #[serde(with = "hex")]
    signature: Signature,
    /// What a reader with an old network file needs to verify `signature`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    key_changes: Vec<KeyChange>,
}

#[derive(Clone, Debug)]
pub struct DelegateCredential {
    pub key: SigningKey,
    pub delegation: Delegation,
}

impl DelegateCredential {
    /// Reads the key file and the delegation beside it, which must not have expired. Its lifetime is left
    /// to the validators, because a local clock that is behind makes any lifetime too long.
    pub fn load(key_path: &Path, committee: &Committee) -> Result<Self, CredentialError> {
        let key = load_key_file(key_path).map_err(CredentialError::Key)?;
        let path = get_delegation_path(key_path);
        let DelegationFile { version, validator, public_key, expires_at, signature, key_changes } =
            load_toml("delegation file", &path).map_err(CredentialError::Unreadable)?;
        if version != FORMAT_VERSION {
            return Err(CredentialError::UnsupportedVersion { path, version });
        }
        if let Err(error) = committee.add_key_changes(key_changes) {
            return Err(CredentialError::InvalidKeyChange { path, error });
        }
        let body = DelegationBody { public_key, expires_at };
        let delegation = Delegation { signer: validator, body, signature };
        match delegation.check_access(committee, &key.get_public_key(), Clock::new().now()) {
            Ok(()) | Err(AccessError::LifetimeTooLong { .. }) => Ok(Self { key, delegation }),
            Err(AccessError::InvalidSignature)
                if public_key == key.get_public_key()
                    && committee.get_key_version(validator).get_counter() > 0 =>
            {
                Err(CredentialError::Revoked { path, validator })
            }
            Err(error) => Err(CredentialError::Invalid { path, error }),
        }
    }
}

/// Returns where [`DelegateCredential::load`] looks for the delegation of a key file.
pub fn get_delegation_path(key_path: &Path) -> PathBuf {
    key_path.with_extension("delegation")
}

/// Signs a delegation that expires after `lifetime`, if `validator_key` is in the committee.
pub fn sign_delegation(
    committee: &Committee,
    validator_key: &SigningKey,
    public_key: [u8; 32],
    lifetime: Duration,
) -> Option<Delegation> {
    let signer = committee.find_index(&validator_key.get_public_key())?;
    let body = DelegationBody { public_key, expires_at: (Clock::new().now() + lifetime).as_secs() };
    Some(Delegation::sign(committee, signer, validator_key, &(), body))
}

pub fn write_delegation_file(path: &Path, delegation: &Delegation) -> io::Result<()> {
    fs::write(path, format_delegation_file(delegation, &[])?)
}

/// Returns the changes that certify the current key of the signer of `delegation`.
pub fn list_delegation_changes(committee: &Committee, delegation: &Delegation) -> Vec<KeyChange> {
    let key =
        KeyId { seat: delegation.signer, version: committee.get_key_version(delegation.signer) };
    committee.list_required_changes([key]).into_iter().map(Arc::unwrap_or_clone).collect()
}

pub fn format_delegation_file(
    delegation: &Delegation,
    key_changes: &[KeyChange],
) -> io::Result<String> {
    let Delegation { signer, body: DelegationBody { public_key, expires_at }, signature } =
        *delegation;
    let file = DelegationFile {
        version: FORMAT_VERSION,
        validator: signer,
        public_key,
        expires_at,
        signature,
        key_changes: key_changes.into(),
    };
    toml::to_string(&file).map_err(io::Error::other)
}

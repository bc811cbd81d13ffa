//! Account keys as PKCS #8 PEM files, which OpenSSL and WebCrypto also read.
//!
//! With a passphrase, the key is encrypted by PBES2: scrypt and AES-256-CBC.

use std::{
    fs,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use ed25519::KeypairBytes;
use pkcs8::{DecodePrivateKey, EncodePrivateKey, LineEnding};
use quorumpay_protocol::SigningKey;
use quorumpay_storage::{OsDisk, replace_file};
use rand::{TryRngCore, rngs::OsRng};
use zeroize::Zeroizing;

use crate::WalletError;

const GROUP_AND_OTHER_PERMISSIONS: u32 = 0o077;
/// An encrypted key has about 300 bytes.
const MAX_FILE_BYTES: usize = 4096;

/// Generates a key from the operating system's random source.
pub fn generate_key() -> Result<SigningKey, WalletError> {
    let mut seed = Zeroizing::new([0; 32]);
    OsRng.try_fill_bytes(&mut *seed).map_err(io::Error::other)?;
    Ok(SigningKey::from_seed(&seed))
}

/// The contents of a key file, which may be encrypted.
pub struct KeyFile {
    path: PathBuf,
    pem: Zeroizing<String>,
}

impl KeyFile {
    /// Durably creates the file `path` with mode 0600. It fails if `path` exists.
    pub fn create(
        path: &Path,
        key: &SigningKey,
        passphrase: Option<&str>,
    ) -> Result<(), WalletError> {
        let pair = KeypairBytes { secret_key: *key.seed(), public_key: None };
        let pem = match passphrase {
            Some(passphrase) => pair.to_pkcs8_encrypted_pem(passphrase, LineEnding::LF),
            None => pair.to_pkcs8_pem(LineEnding::LF),
        };
        let pem = pem.map_err(io::Error::other)?;
        let absolute_path = std::path::absolute(path)?;
        let name = absolute_path.file_name().and_then(|name| name.to_str());
        let (directory, name) = (absolute_path.parent().zip(name))
            .ok_or_else(|| io::Error::other(format!("{path:?} is not a file name in UTF-8")))?;
        if path.try_exists()? {
            return Err(WalletError::AlreadyExists(path.into()));
        }
        Ok(replace_file(&OsDisk::open(directory)?, name, pem.as_bytes())?)
    }

    /// Reads the file `path`. It refuses a file that its group or other users can access.
    pub fn read(path: &Path) -> Result<Self, WalletError> {
        let file = fs::File::open(path).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot read key file {}: {error}", path.display()),
            )
        })?;
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & GROUP_AND_OTHER_PERMISSIONS != 0 {
            return Err(WalletError::InsecureMode { path: path.into(), mode });
        }
        // The capacity prevents a reallocation, which would leave a copy of the key in memory.
        let mut pem = Zeroizing::new(String::with_capacity(MAX_FILE_BYTES));
        let result = file.take(MAX_FILE_BYTES as u64).read_to_string(&mut pem);
        result.map_err(|_| WalletError::MalformedKey(path.into()))?;
        Ok(Self { path: path.into(), pem })
    }

    pub fn is_encrypted(&self) -> bool {
        self.pem.contains("-----BEGIN ENCRYPTED PRIVATE KEY-----")
    }

    /// Returns the key. `passphrase` is ignored unless the file is encrypted.
    pub fn decode_key(&self, passphrase: Option<&str>) -> Result<SigningKey, WalletError> {
        let path = self.path.clone();
        let pair = match (self.is_encrypted(), passphrase) {
            (true, None) => return Err(WalletError::PassphraseRequired(path)),
            (true, Some(passphrase)) => {
                KeypairBytes::from_pkcs8_encrypted_pem(&self.pem, passphrase)
                    .map_err(|_| WalletError::WrongPassphrase(path))?
            }
            (false, _) => KeypairBytes::from_pkcs8_pem(&self.pem)
                .map_err(|_| WalletError::MalformedKey(path))?,
        };
        Ok(SigningKey::from_seed(&pair.secret_key))
    }
}

//! Account keys as PKCS #8 PEM files, which OpenSSL also reads.
//!
//! With a passphrase, the key is encrypted by PBES2: scrypt and AES-256-CBC.

use std::{
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use ed25519::KeypairBytes;
use pkcs8::{
    DecodePrivateKey, EncodePrivateKey, EncryptedPrivateKeyInfoRef, LineEnding, PrivateKeyInfoRef,
    der::pem::PemLabel,
    pkcs5::{pbes2, scrypt},
};
use quorumpay_protocol::SigningKey;
use quorumpay_service::{create_private_file, read_to_limit};
use rand::{TryRngCore, rngs::OsRng};
use unicode_normalization::UnicodeNormalization;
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
        create_private_file(path, &encode_key(key, passphrase)?).map_err(|error| {
            match error.kind() {
                io::ErrorKind::AlreadyExists => WalletError::AlreadyExists(path.into()),
                _ => io::Error::other(format!("cannot write key file {}: {error}", path.display()))
                    .into(),
            }
        })
    }

    /// Reads the file `path`. It refuses a file that its group or other users can access.
    pub fn read(path: &Path) -> Result<Self, WalletError> {
        let add_path = |error: io::Error| {
            let message = format!("cannot read key file {}: {error}", path.display());
            io::Error::new(error.kind(), message)
        };
        let file = fs::File::open(path).map_err(add_path)?;
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & GROUP_AND_OTHER_PERMISSIONS != 0 {
            return Err(WalletError::InsecureMode { path: path.into(), mode });
        }
        // The capacity prevents a reallocation, which would leave a copy of the key in memory.
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_FILE_BYTES + 1));
        read_to_limit(file, MAX_FILE_BYTES, &mut bytes).map_err(add_path)?;
        let pem = str::from_utf8(&bytes).map_err(|_| WalletError::MalformedKey(path.into()))?;
        let pem = pem.trim_start_matches('\u{feff}').trim();
        Ok(Self { path: path.into(), pem: pem.to_owned().into() })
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
                // Keyboards and terminals differ in whether they compose accents.
                let forms =
                    [passphrase.into(), passphrase.nfc().collect(), passphrase.nfd().collect()];
                let mut forms = Zeroizing::new(Vec::<String>::from(forms));
                forms.dedup();
                let decrypt_key =
                    |form| KeypairBytes::from_pkcs8_encrypted_pem(&self.pem, form).ok();
                forms.iter().find_map(decrypt_key).ok_or(WalletError::WrongPassphrase(path))?
            }
            (false, _) => KeypairBytes::from_pkcs8_pem(&self.pem)
                .map_err(|_| WalletError::MalformedKey(path))?,
        };
        Ok(SigningKey::from_seed(&pair.secret_key))
    }
}

/// Returns the text of a key file.
pub(crate) fn encode_key(
    key: &SigningKey,
    passphrase: Option<&str>,
) -> io::Result<Zeroizing<String>> {
    let pair = KeypairBytes { secret_key: *key.get_seed(), public_key: None };
    let pem = match passphrase {
        Some(passphrase) => encrypt_key(&pair, passphrase),
        None => pair.to_pkcs8_pem(LineEnding::LF),
    };
    pem.map_err(io::Error::other)
}

fn encrypt_key(pair: &KeypairBytes, passphrase: &str) -> pkcs8::Result<Zeroizing<String>> {
    // OpenSSL refuses to use more than 32 MB, so the cost is raised by p: N = 2^14, r = 8, p = 5.
    let cost = scrypt::Params::new(14, 8, 5).expect("the parameters are valid");
    let (salt, iv): ([u8; 16], _) = rand::random();
    let parameters = pbes2::Parameters::generate_scrypt_aes256cbc(cost, &salt, iv)?;
    let plaintext = pair.to_pkcs8_der()?;
    let info = PrivateKeyInfoRef::try_from(plaintext.as_bytes())?;
    let encrypted = info.encrypt_with_params(parameters, passphrase)?;
    Ok(encrypted.to_pem(EncryptedPrivateKeyInfoRef::PEM_LABEL, LineEnding::LF)?)
}

//! A wallet in files.
//!
//! | file | contents |
//! | --- | --- |
//! | `wallet.toml` | the format version and the public key, readable without the lock or a passphrase |
//! | `key.pem` | the private key: see [`KeyFile`] |
//! | `state.redb` | payments, certificates and the pending transfer: see [`FileStore`] |
//!
//! An exclusive `flock` on the directory admits one writer.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use quorumpay_protocol::{Address, Network, SigningKey};
use quorumpay_service::{ConfigError, load_toml};
use quorumpay_storage::{FileLock, OsDisk, StorageError, replace_file};
use serde::{Deserialize, Serialize};

use crate::{
    FileStore, KeyFile, KeyOrigin, WalletError, WalletMachine, initialize_store,
    key_file::encode_key,
};

const FORMAT_VERSION: u32 = 1;
const MANIFEST_NAME: &str = "wallet.toml";
const KEY_NAME: &str = "key.pem";

#[derive(Serialize, Deserialize)]
struct Manifest {
    version: u32,
    #[serde(with = "hex")]
    public_key: [u8; 32],
}

/// The directory of one account's wallet.
#[derive(Clone, Debug)]
pub struct WalletDirectory {
    path: PathBuf,
    address: Address,
}

impl WalletDirectory {
    /// Creates a wallet for `key`, encrypted if there is a `passphrase`. It needs no network, and
    /// fails if `path` holds a wallet or another key. It completes a creation that was interrupted.
    pub fn create(
        path: impl AsRef<Path>,
        key: &SigningKey,
        origin: KeyOrigin,
        passphrase: Option<&str>,
    ) -> Result<Self, WalletError> {
        let directory = Self { path: path.as_ref().into(), address: key.into() };
        let disk = OsDisk::open(&directory.path)?;
        let _lock = directory.acquire_lock()?;
        if directory.path.join(MANIFEST_NAME).try_exists()? {
            return Err(WalletError::AlreadyExists(directory.path));
        }
        // The key is written after the store, so a store beside a key is never replaced.
        let key_path = directory.path.join(KEY_NAME);
        if !key_path.try_exists()? {
            let mut store = FileStore::create(&disk)?.with_file_identity(&directory.path)?;
            initialize_store(&mut store, directory.address, origin)?;
            drop(store);
            KeyFile::create(&key_path, key, passphrase)?;
        } else if directory.load_key(passphrase).is_ok() && FileStore::open(&disk).is_ok() {
            replace_file(&disk, KEY_NAME, encode_key(key, passphrase)?.as_bytes())?;
        } else {
            return Err(WalletError::AlreadyExists(key_path));
        }
        // The manifest is written last, so a wallet that opens is complete.
        let manifest = Manifest { version: FORMAT_VERSION, public_key: directory.address.0 };
        let manifest = toml::to_string(&manifest).expect("an integer and a string are valid TOML");
        replace_file(&disk, MANIFEST_NAME, manifest.as_bytes())?;
        Ok(directory)
    }

    /// Reads the address of the wallet at `path`. It takes no lock.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, WalletError> {
        let path = path.as_ref().to_owned();
        let manifest: Manifest = match load_toml("manifest", &path.join(MANIFEST_NAME)) {
            Err(ConfigError::Read { error, .. })
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
                ) =>
            {
                return Err(WalletError::NotFound(path));
            }
            Err(error @ ConfigError::Read { .. }) => return Err(io::Error::other(error).into()),
            manifest => manifest.map_err(|error| WalletError::Corrupt(error.to_string()))?,
        };
        WalletError::check_version(FORMAT_VERSION, manifest.version)?;
        Ok(Self { path, address: Address(manifest.public_key) })
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    pub fn read_key_file(&self) -> Result<KeyFile, WalletError> {
        KeyFile::read(&self.path.join(KEY_NAME))
    }

    /// Becomes the wallet's only writer until the machine is dropped.
    pub fn open_machine(
        &self,
        network: Arc<Network>,
        passphrase: Option<&str>,
    ) -> Result<WalletMachine<FileStore>, WalletError> {
        let key = self.load_key(passphrase)?;
        let lock = self.acquire_lock()?;
        let mut store =
            FileStore::open(&OsDisk::open(&self.path)?)?.with_file_identity(&self.path)?;
        store.lock = Some(lock);
        WalletMachine::open(network, key, store, rand::random())
    }

    /// Atomically replaces the unencrypted key file with one that `passphrase` encrypts.
    pub fn encrypt_key(&self, passphrase: &str) -> Result<(), WalletError> {
        let _lock = self.acquire_lock()?;
        let pem = encode_key(&self.load_key(None)?, Some(passphrase))?;
        Ok(replace_file(&OsDisk::open(&self.path)?, KEY_NAME, pem.as_bytes())?)
    }

    fn load_key(&self, passphrase: Option<&str>) -> Result<SigningKey, WalletError> {
        let key = self.read_key_file()?.decode_key(passphrase)?;
        if Address::from(&key) != self.address {
            return Err(WalletError::Corrupt(format!("{KEY_NAME} does not match {MANIFEST_NAME}")));
        }
        Ok(key)
    }

    fn acquire_lock(&self) -> Result<FileLock, WalletError> {
        FileLock::acquire(&self.path).map_err(|error| match error {
            StorageError::InUse(path) => WalletError::InUse(path),
            error => io::Error::other(error).into(),
        })
    }
}

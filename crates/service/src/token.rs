//! The secret with which an operator's programs authenticate to a server.

use std::{io, path::Path};

use quorumpay_crypto::sha256;
use subtle::ConstantTimeEq;

use crate::read_file;

/// 128 bits in hexadecimal.
const MIN_TOKEN_LENGTH: usize = 32;
/// Far above any token, and well within the limit of a request's headers.
const MAX_TOKEN_FILE_BYTES: usize = 4096;

/// A bearer token.
pub struct AccessToken(String);

impl AccessToken {
    pub fn load(path: &Path) -> io::Result<Self> {
        let bytes = read_file(path, MAX_TOKEN_FILE_BYTES)?;
        let token = bytes.trim_ascii();
        if token.len() < MIN_TOKEN_LENGTH || !token.iter().all(u8::is_ascii_graphic) {
            return Err(io::Error::other(format!(
                "expected one word of at least {MIN_TOKEN_LENGTH} ASCII characters, as from `openssl rand -hex 32`"
            )));
        }
        Ok(Self(String::from_utf8_lossy(token).into()))
    }

    pub fn get_text(&self) -> &str {
        &self.0
    }

    /// Compares hashes in constant time, which hides the token's length too.
    pub fn matches_text(&self, text: &str) -> bool {
        sha256(&[self.0.as_bytes()]).ct_eq(&sha256(&[text.as_bytes()])).into()
    }
}

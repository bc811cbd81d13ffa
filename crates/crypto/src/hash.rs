//! SHA-256 of one message or stream.

use sha2::Digest;

/// Hashes the concatenation of `parts`.
#[inline]
pub fn sha256(parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// A streaming SHA-256 computation.
#[derive(Clone, Debug, Default)]
pub struct Sha256(sha2::Sha256);

impl Sha256 {
    /// Starts an empty message.
    #[inline]
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `bytes` to the message.
    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Returns the digest of the message.
    #[inline]
    pub fn finalize(self) -> [u8; 32] {
        self.0.finalize().into()
    }
}

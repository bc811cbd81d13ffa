//! SHA-256 of one message, of a stream, and of many short messages at once.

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

/// Independent messages that are hashed together.
#[derive(Default)]
pub struct HashBatch {
    digests: Vec<[u8; 32]>,
}

impl HashBatch {
    /// Reserves space for `message_count` messages.
    pub fn with_capacity(message_count: usize) -> Self {
        Self { digests: Vec::with_capacity(message_count) }
    }

    /// Appends one message, the concatenation of `parts`.
    #[inline]
    pub fn push(&mut self, parts: &[&[u8]]) {
        self.digests.push(sha256(parts));
    }

    /// Returns the digests in push order.
    pub fn finish(self) -> Vec<[u8; 32]> {
        self.digests
    }
}

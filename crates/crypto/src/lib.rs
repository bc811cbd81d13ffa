//! Ed25519 (ZIP 215) and SHA-256 with runtime CPU dispatch.

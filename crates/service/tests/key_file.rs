//! Key file creation, format and validation.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use quorumpay_crypto::SigningKey;
use quorumpay_service::{KeyFileError, generate_key_file, load_key_file, write_key_file};

/// The key of RFC 8032, section 7.1, test 1.
const VERSION_1_TEXT: &str = r#"version = 1
public_key = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
"#;

fn load_text(text: &str, mode: u32) -> Result<SigningKey, KeyFileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
    load_key_file(file.path())
}

#[test]
fn generated_key_is_private_unique_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("first.key");
    let key = generate_key_file(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(matches!(generate_key_file(&path), Err(KeyFileError::AlreadyExists { .. })));
    assert_eq!(load_key_file(&path).unwrap().get_seed(), key.get_seed());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    assert_ne!(
        generate_key_file(&directory.path().join("second.key")).unwrap().get_seed(),
        key.get_seed()
    );
}

#[test]
fn version_1_format_is_stable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.key");
    write_key_file(&path, load_text(VERSION_1_TEXT, 0o400).unwrap().get_seed()).unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), VERSION_1_TEXT);
}

#[test]
fn unusable_files_are_refused_without_revealing_the_seed() {
    for (text, mode, expected) in [
        (VERSION_1_TEXT.to_owned(), 0o640, "has mode 0640"),
        (VERSION_1_TEXT.to_owned(), 0o604, "has mode 0604"),
        ("version = 2".to_owned(), 0o600, "has format version 2, expected 1"),
        (VERSION_1_TEXT.replace("7f60", "7f61"), 0o600, "`seed` does not match `public_key`"),
        (VERSION_1_TEXT.replace("7f60\"", ""), 0o600, "is not a key file"),
    ] {
        let message = load_text(&text, mode).err().unwrap().to_string();
        assert!(message.contains(expected) && !message.contains("9d61b19d"), "{message}");
    }
}

//! Configuration files and their error messages.

use std::path::Path;

use quorumpay_service::{
    AdminConfig, LogConfig, LogFormat, init_logging, load_config, resolve_path,
};

#[derive(Debug, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    name: String,
    #[serde(default)]
    admin: AdminConfig,
    #[serde(default)]
    log: LogConfig,
}

fn load_text(text: &str) -> Result<Config, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    std::fs::write(&path, text).unwrap();
    load_config(&path).map_err(|error| error.to_string())
}

#[test]
fn omitted_keys_have_defaults_in_a_file_saved_on_windows() {
    let config = load_text("\u{feff}name = 'a'\r\n[log]\r\nformat = 'json'\r\n").unwrap();
    assert_eq!(config.name, "a");
    assert!(config.admin.listen.ip().is_loopback());
    assert_eq!(config.log, LogConfig { level: "info".into(), format: LogFormat::Json });
}

#[test]
fn errors_name_the_file_and_the_key() {
    for (text, expected) in [
        ("name = 'a'\n[admin]\nlisten = 'x'", "key `admin.listen`"),
        ("name = 'a'\n[log]\nlevle = 'info'", "unknown field `levle`"),
        ("name = 'a'\n[log]\nformat = 'xml'", "key `log.format`"),
        ("[log]", "missing field `name`"),
        ("\nname = 'a", "line 2"),
    ] {
        let message = load_text(text).unwrap_err();
        assert!(message.contains("node.toml") && message.contains(expected), "{message}");
    }
}

#[test]
fn oversized_file_is_refused_with_a_short_message() {
    let message = load_text(&"x".repeat(100 << 20)).unwrap_err();
    assert!(message.len() < 200, "{} bytes", message.len());
    assert!(message.ends_with("node.toml: the file exceeds the limit of 1048576 bytes"));
}

#[test]
fn error_in_a_long_line_is_short_and_names_the_position() {
    let long = "x".repeat(1_000_000);
    for (text, expected) in [
        (long.clone(), "line 1, column 1000001"),
        (format!("name = 'é'\n{long} = 1"), "line 2, column 1, key `xxx"),
        (format!("name = 'é'\nlog.format = '{long}'"), "line 2, column 14, key `log.format`"),
    ] {
        let message = load_text(&text).unwrap_err();
        assert!(message.len() < 1024, "{} bytes", message.len());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn missing_file_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let error = load_config::<Config>(&directory.path().join("absent.toml")).unwrap_err();
    assert!(error.to_string().contains("absent.toml: No such file"), "{error}");
}

#[test]
fn relative_paths_start_at_the_configuration_directory() {
    for (config_path, path, expected) in [
        ("/etc/node/node.toml", "node.key", "/etc/node/node.key"),
        ("/etc/node/node.toml", "/var/data", "/var/data"),
        ("node.toml", "node.key", "node.key"),
    ] {
        assert_eq!(resolve_path(Path::new(config_path), Path::new(path)), Path::new(expected));
    }
}

#[test]
fn misspelled_log_level_is_an_error() {
    let error = init_logging(&LogConfig { level: "inof".into(), ..LogConfig::default() });
    assert!(error.unwrap_err().to_string().starts_with("`log.level` is \"inof\""));
}

//! Importing and encrypting a wallet's key.

use std::{fs, process::Command};

use crate::shell::{Shell, expect_exit_code};

const RESTORE: &str = "wallet restore --wallet copy --key-file alice.pem";

fn export_key() -> Shell {
    let shell = Shell::start_devnet();
    shell.create_wallet("alice");
    shell.run_command("wallet export --wallet alice --key-file alice.pem");
    shell
}

#[track_caller]
fn run_with_passphrase(shell: &Shell, arguments: &str, passphrase: &str) {
    expect_exit_code(shell.build_command(arguments).env("QUORUMPAY_PASSPHRASE", passphrase), 0);
}

#[test]
fn restore_encrypts_an_existing_wallet() {
    let shell = export_key();
    shell.run_command(RESTORE);
    for (name, command) in [("copy", RESTORE), ("alice", "wallet restore --wallet alice")] {
        run_with_passphrase(&shell, &format!("{command} --encrypt"), "secret");
        shell.expect_error(12, &format!("wallet resume --wallet {name}"));
        run_with_passphrase(&shell, &format!("{command} --encrypt"), "secret");
    }
}

#[test]
fn interrupted_restore_can_be_repeated() {
    let shell = export_key();
    let (restore, mut command) = (shell.build_command(RESTORE), Command::new("prlimit"));
    command.args(["--fsize=8192", "--core=0"]).arg(restore.get_program()).args(restore.get_args());
    command.args(["--network", "devnet/network.toml"]).current_dir(shell.get_path(""));
    assert!(!command.output().unwrap().status.success());
    shell.run_command(RESTORE);

    fs::remove_file(shell.get_path("copy/wallet.toml")).unwrap();
    shell.expect_error(3, "wallet new --wallet copy");
    shell.run_command(RESTORE);
}

#[test]
fn key_file_that_an_editor_saved_is_read() {
    let shell = export_key();
    let text = shell.read_file("alice.pem").replace('\n', "\r\n");
    shell.write_file("alice.pem", format!("\u{feff}{text}\r\n"));
    shell.run_command(RESTORE);
}

#[test]
fn missing_key_file_is_invalid_input() {
    Shell::new().expect_error(3, RESTORE);
}

#[test]
fn passphrase_matches_in_either_unicode_form() {
    let shell = Shell::new();
    for (name, first, second) in [("a", "é", "e\u{301}"), ("b", "e\u{301}", "é")] {
        let create = format!("wallet new --wallet {name} --address-prefix qpt --encrypt");
        run_with_passphrase(&shell, &create, first);
        let export = format!("wallet export --wallet {name} --key-file {name}.pem");
        run_with_passphrase(&shell, &export, second);
    }
}

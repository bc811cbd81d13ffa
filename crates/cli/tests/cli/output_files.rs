//! No output option overwrites a key, or a wallet's or validator's file.

use std::{fs, os::unix::fs::symlink};

use rustix::process::Signal;

use crate::shell::Shell;

#[test]
fn output_options_refuse_keys_and_wallet_files_also_through_links() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 10);
    let bob = shell.create_wallet("bob");
    shell.write_file("rows.csv", format!("address,amount\n{bob},1\n"));
    shell.run_command("genesis keygen --key-directory keys");
    symlink("alice/key.pem", shell.get_path("symbolic")).unwrap();
    symlink("alice", shell.get_path("directory")).unwrap();
    fs::hard_link(shell.get_path("bob/state.redb"), shell.get_path("hard")).unwrap();
    shell.write_file("seed", [7; 32]);
    shell.write_file("wallet.sqlite", b"SQLite format 3\0");
    fs::create_dir(shell.get_path("leveldb")).unwrap();
    for name in ["CURRENT", "LOCK", "000003.log"] {
        shell.write_file(&format!("leveldb/{name}"), name);
    }
    let commands = [
        "wallet history --wallet alice --csv",
        &format!("wallet pay --wallet alice --to {bob} --amount 2 --certificate"),
        "wallet payroll rows.csv --wallet alice --run-id 1 --dry-run --results",
        "genesis describe --key-directory keys --network-name n --name v --endpoint 127.0.0.1:1 --output",
    ];
    let paths = "alice/key.pem alice/wallet.toml alice/state.redb bob/key.pem keys/validator.key \
                 symbolic directory/wallet.toml hard seed wallet.sqlite leveldb/000003.log";
    for command in commands {
        for path in paths.split(' ') {
            let expected = fs::read(shell.get_path(path)).unwrap();
            let message = shell.expect_error(3, &format!("{command} {path}"));
            assert!(message.contains("never overwritten"), "{message}");
            assert!(fs::read(shell.get_path(path)).unwrap() == expected, "{command} {path}");
        }
        // Each command replaces the output of the previous one.
        shell.run_command(&format!("{command} output"));
    }
    shell.wait_for_balance("bob", 2);
}

#[test]
fn output_option_refuses_the_files_of_a_validator() {
    let mut shell = Shell::start_devnet();
    shell.stop_devnet(Signal::TERM);
    shell.run_command("genesis keygen --key-directory keys");
    let command =
        "genesis describe --key-directory keys --network-name n --name v --endpoint 127.0.0.1:1";
    let data_files = fs::read_dir(shell.get_path("devnet/validator-0/data")).unwrap();
    let watermark = shell.get_path("devnet/validator-0/key/watermark");
    for path in data_files.map(|entry| entry.unwrap().path()).chain([watermark]) {
        let message = shell.expect_error(3, &format!("{command} --output {}", path.display()));
        assert!(message.contains("a validator's"), "{message}");
    }
}

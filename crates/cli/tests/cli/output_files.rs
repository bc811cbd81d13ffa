//! No output option overwrites a key, or a wallet's or validator's file.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, chown, symlink},
    },
    process::Command,
};

use rustix::{
    fs::{XattrFlags, getxattr, setxattr},
    process::Signal,
};

use crate::shell::{Shell, expect_exit_code};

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
    let names =
        ["validator-0/key/watermark", "validator-0/config.toml", "genesis.bin", "network.toml"];
    let other_files = names.map(|name| shell.get_path("devnet").join(name));
    for path in data_files.map(|entry| entry.unwrap().path()).chain(other_files) {
        let message = shell.expect_error(3, &format!("{command} --output {}", path.display()));
        assert!(message.contains("a validator's"), "{message}");
    }
    for (directory, name) in [("data", "log.header@2"), ("archive", "archive.records.index@2")] {
        fs::create_dir(shell.get_path(directory)).unwrap();
        shell.write_file(&format!("{directory}/{name}"), "recovered");
        let message = shell.expect_error(3, &format!("{command} --output {directory}/{name}"));
        assert!(message.contains(&format!("a validator's {directory} directory")), "{message}");
    }
}

#[test]
fn interrupted_write_leaves_no_partial_file() {
    let shell = Shell::new();
    shell.run_command("genesis keygen --key-directory keys");
    shell.write_file("output", "previous");
    let describe = shell.build_command(
        "genesis describe --key-directory keys --network-name n --name v --endpoint 127.0.0.1:1 --output output",
    );
    let mut command = Command::new("prlimit");
    command.args(["--fsize=20", "--core=0"]).arg(describe.get_program()).args(describe.get_args());
    assert!(!command.current_dir(shell.get_path("")).output().unwrap().status.success());
    assert_eq!(shell.read_file("output"), "previous");
}

#[test]
fn output_path_can_be_a_link_a_pipe_or_any_name() {
    let shell = Shell::start_devnet();
    shell.create_wallet("alice");
    let command = "wallet history --wallet alice --csv";
    symlink("statement.csv", shell.get_path("link")).unwrap();
    symlink("/dev/stdout", shell.get_path("pipe")).unwrap();
    // The link's target is absent at first.
    for _ in 0..2 {
        shell.run_command(&format!("{command} link"));
        assert!(shell.get_path("link").is_symlink());
    }
    let expected = shell.read_file("statement.csv");
    let output = shell.build_command(&format!("{command} pipe")).output().unwrap();
    assert!(expected.contains("amount") && output.stdout.starts_with(expected.as_bytes()));
    expect_exit_code(shell.build_command(command).arg(OsStr::from_bytes(b"m\xe4rz.csv")), 0);
    for path in ["missing/statement.csv", "alice"] {
        shell.expect_error(3, &format!("{command} {path}"));
    }
}

const DESCRIBE_COMMAND: &str = "genesis describe --key-directory keys --network-name n --name v --endpoint 127.0.0.1:1 --output";

fn create_validator_keys() -> Shell {
    let shell = Shell::new();
    shell.run_command("genesis keygen --key-directory keys");
    shell
}

#[test]
fn key_after_a_byte_order_mark_or_a_space_is_not_overwritten() {
    let shell = create_validator_keys();
    for prefix in ["\u{feff}", " ", "\u{feff}\t"] {
        shell.write_file("key.pem", format!("{prefix}-----BEGIN PRIVATE KEY-----\nMC4CAQAw\n"));
        let message = shell.expect_error(3, &format!("{DESCRIBE_COMMAND} key.pem"));
        assert!(message.contains("a private key"), "{message}");
    }
}

#[test]
fn output_to_a_descriptor_keeps_its_file() {
    let shell = create_validator_keys();
    for (path, is_appended) in [("/dev/stdout", true), ("/dev/fd/2", true), ("/dev/fd/0", false)] {
        shell.write_file("log", "earlier\n");
        let file = fs::File::options().append(true).open(shell.get_path("log")).unwrap();
        let clone_file = || file.try_clone().unwrap();
        let mut command = shell.build_command(&format!("{DESCRIBE_COMMAND} {path}"));
        command.stdin(clone_file()).stdout(clone_file()).stderr(clone_file());
        assert!(command.env("TMPDIR", shell.get_path("absent")).status().unwrap().success());
        assert_eq!(file.metadata().unwrap().nlink(), 1, "{path}");
        let text = shell.read_file("log");
        assert!(text.contains("endpoint = "), "{path}: {text}");
        assert_eq!(text.starts_with("earlier\n"), is_appended, "{path}: {text}");
    }
}

#[test]
fn replaced_file_keeps_its_owner() {
    let shell = create_validator_keys();
    shell.write_file("output", "");
    let path = shell.get_path("output");
    // Without the privilege for this, the file keeps the test's own user.
    let _ = chown(&path, Some(1234), Some(5678));
    let read_owner = || fs::metadata(&path).map(|file| (file.uid(), file.gid())).unwrap();
    let expected = read_owner();
    shell.run_command(&format!("{DESCRIBE_COMMAND} output"));
    assert_eq!(read_owner(), expected);
}

#[test]
fn hard_link_to_a_replaced_file_keeps_its_contents() {
    let shell = create_validator_keys();
    shell.write_file("output", "previous");
    let [path, link] = ["output", "link"].map(|name| shell.get_path(name));
    fs::hard_link(&path, &link).unwrap();
    shell.run_command(&format!("{DESCRIBE_COMMAND} output"));
    assert!(fs::read_to_string(path).unwrap().contains("public_key"));
    assert_eq!(fs::read_to_string(link).unwrap(), "previous");
}

#[test]
fn replaced_file_keeps_its_acl_and_inherits_none() {
    const ACCESS_ACL: &str = "system.posix_acl_access";
    // Version 2, and the permissions, tag and id of `u::rw,u:1234:r,g::-,m::r,o::-`.
    let words = [2, 0x6_0001, !0, 0x4_0002, 1234, 0x4, !0, 0x4_0010, !0, 0x20, !0];
    let acl = words.map(u32::to_le_bytes).concat();
    for (name, attribute) in [("output", ACCESS_ACL), (".", "system.posix_acl_default")] {
        let shell = create_validator_keys();
        shell.write_file("output", "");
        setxattr(shell.get_path(name), attribute, &acl, XattrFlags::empty()).unwrap();
        let read_acl = || {
            let mut bytes = [0; 64];
            getxattr(shell.get_path("output"), ACCESS_ACL, &mut bytes).map(|_| bytes)
        };
        let expected = read_acl();
        shell.run_command(&format!("{DESCRIBE_COMMAND} output"));
        assert_eq!(read_acl(), expected, "{attribute}");
    }
}

#[test]
#[should_panic(expected = "known issue: an interrupted copy leaves a partial file")]
fn known_issue_interrupted_copy_leaves_a_partial_file() {
    let shell = create_validator_keys();
    shell.write_file("output", "previous");
    // No rename can replace a descriptor, and without `TMPDIR` the copy is the first write.
    let describe = shell.build_command(&format!("{DESCRIBE_COMMAND} /dev/fd/0"));
    let mut command = Command::new("prlimit");
    command.args(["--fsize=20", "--core=0"]).arg(describe.get_program()).args(describe.get_args());
    command.current_dir(shell.get_path("")).env("TMPDIR", shell.get_path("absent"));
    command.stdin(fs::File::open(shell.get_path("output")).unwrap());
    assert!(!command.output().unwrap().status.success());
    let actual = shell.read_file("output");
    assert_eq!(actual, "previous", "known issue: an interrupted copy leaves a partial file");
}

//! Oversized files, and control characters in what an error quotes.

use std::fs;

use crate::shell::{Shell, expect_exit_code};

#[test]
fn every_oversized_file_is_refused_with_its_limit() {
    let shell = Shell::start_devnet();
    // The file has the mode of a key.
    quorumpay_service::create_private_file(&shell.get_path("large"), &"x".repeat(100 << 20))
        .unwrap();
    for name in ["wallet/wallet.toml", "keys/validator.key"] {
        fs::create_dir(shell.get_path(name).parent().unwrap()).unwrap();
        fs::hard_link(shell.get_path("large"), shell.get_path(name)).unwrap();
    }
    for (exit_code, arguments) in [
        (1, "validator run --config large"),
        (1, "gateway --config large"),
        (1, "relay --config large"),
        (1, "indexer --config large"),
        (3, "status --network large"),
        (3, "certificate verify large"),
        (3, "genesis update large --network devnet/network.toml"),
        (1, "wallet balance --wallet wallet"),
        (3, "wallet restore --key-file large --wallet imported"),
        (
            1,
            "genesis describe --key-directory keys --network-name n --name a --endpoint a:1 --output o",
        ),
    ] {
        // A command that reads the whole file exceeds this cap.
        let document =
            expect_exit_code(&mut shell.build_capped_command(64 << 20, arguments), exit_code);
        let message = document["error"]["message"].as_str().unwrap();
        assert!(message.len() < 200, "{arguments}: {} bytes", message.len());
        assert!(message.contains("exceeds the limit of"), "{arguments}: {message}");
    }
    shell.create_funded_wallet("honest", 1);
}

#[test]
fn oversized_bench_input_is_refused_with_its_limit() {
    let shell = Shell::start_devnet();
    fs::File::create(shell.get_path("sparse")).unwrap().set_len((1 << 30) + 1).unwrap();
    for arguments in ["bench merge sparse --network devnet/network.toml", "bench render sparse"] {
        let message = shell.expect_error(3, arguments);
        assert!(message.contains("exceeds the limit of"), "{arguments}: {message}");
    }
}

#[test]
fn errors_escape_and_truncate_what_they_quote() {
    let shell = Shell::new();
    let text = format!("\u{9b}2J\u{202e}{}", "x".repeat(100_000));
    shell.write_file("network.toml", format!("'{text}' = 1"));
    for arguments in [["--network", "network.toml"], ["--network", &text], [&text, &text]] {
        for format in [None, Some("--json")] {
            let mut command = std::process::Command::new(crate::shell::EXECUTABLE);
            command.current_dir(shell.get_path("")).args(format).arg("status").args(arguments);
            let output = command.output().unwrap();
            let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(printed.len() < 2000, "{} bytes", printed.len());
            assert!(printed.is_ascii() && printed.contains(r"\u202e"), "{printed:?}");
            if format.is_some() {
                let document: serde_json::Value = printed.parse().unwrap();
                assert!(document["error"]["message"].as_str().unwrap().contains('\u{202e}'));
            }
        }
    }
}

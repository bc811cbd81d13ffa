//! Edited payroll files under a run id that was paid, and the runs of release 0.1.0.

use std::{fs, path::Path, process::Command};

use quorumpay_protocol::{Amount, Network, Output, testing::TestNetwork};
use quorumpay_wallet::{KeyFile, Payment, PaymentStatus, WalletDirectory};
use rustix::process::Signal;

use crate::{network::TestCluster, shell::Shell};

/// Writes `rows` to a file, and returns the command that pays it with `--run-id` and `options`.
fn prepare_payroll(shell: &Shell, rows: &[(&str, &str)], options: &str) -> String {
    let parse_amount = |cells: &str| cells.split(',').next().unwrap().parse::<Amount>().unwrap().0;
    let total = Amount(rows.iter().map(|(_, cells)| parse_amount(cells)).sum());
    let rows: String = rows.iter().map(|(address, cells)| format!("{address},{cells}\n")).collect();
    shell.write_file("payroll.csv", format!("address,amount,memo\n{rows}"));
    format!(
        "wallet payroll payroll.csv --wallet firm --yes --expected-total {total} --run-id {options}"
    )
}

#[track_caller]
fn expect_conflict(shell: &Shell, rows: &[(&str, &str)], options: &str, expected: &str) -> String {
    let message = shell.expect_error(10, &prepare_payroll(shell, rows, options));
    assert!(message.contains(expected) && !message.contains("--run-id"), "{message}");
    message
}

fn start_firm() -> (Shell, String, String) {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("firm", 100_000);
    let (ana, ben) = (shell.create_wallet("ana"), shell.create_wallet("ben"));
    (shell, ana, ben)
}

#[track_caller]
fn assert_transfer_count(shell: &Shell, expected: u64) {
    assert_eq!(shell.run_command("wallet resume --wallet firm")["next_sequence"], expected);
}

#[test]
fn rewritten_memo_is_an_error_and_pays_nothing() {
    let (shell, ana, _) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "4200.50,Mai 2027")], "may"));
    for options in ["may", "May", "may --only-new-rows", "may --allow-repeat", "may --dry-run"] {
        let expected = "paid: 4200.500000 with memo \"Mai 2027\"\n    \
                        not paid: row 2 has 4200.500000 with memo \"05/01/27\"";
        expect_conflict(&shell, &[(&ana, "4200.50,05/01/27")], options, expected);
    }
    for run_id in ["", "--run-id=", "--run-id=\u{200b}"] {
        let command = format!("wallet payroll payroll.csv --wallet firm --yes {run_id}");
        assert!(shell.expect_error(2, &command).contains("--run-id"));
    }
    assert_transfer_count(&shell, 1);
}

#[test]
fn changed_row_is_shown_beside_the_paid_one_and_does_not_block_a_new_address() {
    let (shell, ana, ben) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "3900,May")], "may"));
    for (amount, memo) in [(3950, "May"), (5000, "Bonus"), (500, "Expenses")] {
        let expected = format!(
            "paid: 3900.000000 with memo \"May\"\n    not paid: row 2 has {amount}.000000 with memo"
        );
        let rows = [(&*ana, &*format!("{amount},{memo}"))];
        let message = expect_conflict(&shell, &rows, "may", &expected);
        assert!(!message.contains("--amount") && !message.contains("difference"), "{message}");
    }

    let rows = [(&*ana, "3950,May"), (&*ben, "100,May")];
    let command = prepare_payroll(&shell, &rows, "may --only-new-rows --results results.csv");
    for status in ["paid", "already_paid"] {
        let summary = shell.run_command(&command);
        assert_eq!(summary[status]["amount"], "100.000000");
        assert_eq!(summary["skipped"]["amount"], "3950.000000");
        assert!(shell.read_file("results.csv").contains("3950.000000,\"May\",\"skipped\""));
    }
    shell.wait_for_balance_less_fees("firm", 100_000 - 3900 - 100, 2);
}

#[test]
fn row_that_another_run_paid_needs_confirmation() {
    let (shell, ana, ben) = start_firm();
    let deposit = (&*ana, "100,deposit 1");
    shell.run_command(&prepare_payroll(&shell, &[deposit], "2027-05"));
    let rows = [(&*ana, "100,deposit 2"), (&*ana, "5,deposit 1"), (&*ben, deposit.1), deposit];
    for options in ["2027-50", "2072-05", "202705", "a --dry-run", "a --only-new-rows"] {
        let message = shell.expect_error(11, &prepare_payroll(&shell, &rows, options));
        assert!(message.starts_with("1 row(s)") && message.contains("row 5: 100.0"), "{message}");
    }
    shell.run_command(&prepare_payroll(&shell, &rows[..3], "tuesday"));
    shell.run_command(&prepare_payroll(&shell, &[deposit], "wednesday --allow-repeat"));
    shell.run_command(&prepare_payroll(&shell, &[deposit], "wednesday"));
    assert_transfer_count(&shell, 3);
    shell.wait_for_balance("ana", 305);
}

#[test]
fn run_id_matches_in_any_spelling() {
    let (shell, ana, _) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "100,März")], "\u{200b}Ma\u{308}rz–03"));
    for run_id in ["märz-03", "MÄRZ\u{2011}03", "\u{feff}märz-03", "märz_3", "märz/０３"] {
        expect_conflict(&shell, &[(&ana, "100,03/01/27")], run_id, "paid: 100.0");
    }
    assert_transfer_count(&shell, 1);
}

#[test]
fn row_that_was_paid_separately_needs_confirmation() {
    let (shell, ana, _) = start_firm();
    shell.run_command(&format!("wallet pay --wallet firm --to {ana} --amount 100 --memo May"));
    shell.expect_error(11, &prepare_payroll(&shell, &[(&ana, "100,May")], "may"));
}

/// Returns the exit code of a payroll that is repeated under another id, 30 days ahead.
fn repeat_with_wrong_clock(can_reach_validators: bool) -> Option<i32> {
    let (shell, ana, _) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "100,May")], "may"));
    if !can_reach_validators {
        let path = "devnet/network.toml";
        let mut file = Network::load(&shell.get_path(path)).unwrap().get_file().clone();
        // Each handshake then fails, because the peer has another key.
        let endpoints = Vec::from_iter(file.validators.iter().map(|entry| entry.endpoint.clone()));
        file.validators
            .iter_mut()
            .rev()
            .zip(endpoints)
            .for_each(|(entry, other)| entry.endpoint = other);
        shell.write_file(path, file.to_toml());
    }
    let options = if can_reach_validators { "mai" } else { "mai --dry-run" };
    let repeat = prepare_payroll(&shell, &[(&ana, "100,May")], options);
    shell.build_skewed_command("+30d", &repeat).output().unwrap().status.code()
}

#[test]
fn repeat_is_found_although_the_local_clock_is_ahead() {
    assert_eq!(repeat_with_wrong_clock(true), Some(11));
}

#[test]
fn repeat_is_found_with_a_wrong_clock_and_only_gateways() {
    assert_eq!(repeat_with_wrong_clock(false), Some(11));
}

#[test]
fn paid_row_with_a_new_address_needs_confirmation() {
    let (shell, ana, ben) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "100,May")], "may"));
    let command = prepare_payroll(&shell, &[(&ben, "100,May")], "may --only-new-rows");
    assert!(shell.expect_error(11, &command).contains(&ana));
    assert_eq!(shell.run_command(&format!("{command} --allow-repeat"))["paid"]["row_count"], 1);
}

#[test]
fn payroll_behind_an_unfinished_payment_is_not_sent() {
    let (shell, ana, ben) = start_firm();
    shell.run_command(&format!("wallet pay --wallet firm --to {ana} --amount 1"));
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let recipient = network.parse_address(&ben).unwrap();
    let output = Output { recipient, amount: Amount(1), memo: Default::default() };
    let directory = WalletDirectory::open(shell.get_path("firm")).unwrap();
    let mut machine = directory.open_machine(network.into(), None).unwrap();
    machine.enqueue(&[Payment { key: "earlier".parse().unwrap(), output }]).unwrap();
    machine.commit_changes().unwrap();
    drop(machine);

    shell.signal_processes("validator", Signal::STOP);
    let command = prepare_payroll(&shell, &[(&ana, "100,May")], "may");
    let output = shell.build_command(&format!("{command} --timeout 1")).output().unwrap();
    shell.signal_processes("validator", Signal::CONT);
    assert_eq!(output.status.code(), Some(7), "{output:?}");
    assert_eq!(shell.run_command(&command)["paid"]["row_count"], 1);
}

#[test]
fn backup_does_not_report_a_paid_row_as_unpaid() {
    let (shell, ana, _) = start_firm();
    let backup = fs::read(shell.get_path("firm/state.redb")).unwrap();
    let command = prepare_payroll(&shell, &[(&ana, "100,May")], "may");
    shell.run_command(&command);
    shell.wait_for_balance("ana", 100);
    shell.write_file("firm/state.redb", backup);
    shell.expect_error(9, &format!("{command} --dry-run"));
    shell.expect_error(9, &command);
}

#[test]
fn only_rows_of_new_addresses_can_be_added() {
    let (shell, ana, ben) = start_firm();
    let (salary, bonus, hire) = ((&*ana, "100,May"), (&*ana, "5,Bonus"), (&*ben, "100,May"));
    shell.run_command(&prepare_payroll(&shell, &[salary, bonus, bonus], "may"));
    for (rows, omitted_count) in [(&[bonus, salary, bonus][..], 0), (&[bonus], 2)] {
        let summary = shell.run_command(&prepare_payroll(&shell, rows, "may"));
        assert_eq!(summary["already_paid"]["row_count"], rows.len());
        assert_eq!(summary["omitted_row_count"], omitted_count);
    }
    let expected = "not paid: row 5 has 5.000000 with memo \"Bonus\"\n";
    expect_conflict(&shell, &[salary, bonus, bonus, bonus, hire], "may", expected);
    expect_conflict(
        &shell,
        &[hire, bonus, bonus],
        "may",
        "remove any row that replaces the address",
    );
    expect_conflict(&shell, &[hire], "may", "pass --only-new-rows");
    assert_transfer_count(&shell, 1);

    let rows = [hire, salary, bonus, bonus];
    let summary = shell.run_command(&prepare_payroll(&shell, &rows, "may --only-new-rows"));
    assert_eq!(summary["paid"]["row_count"], 1);
    assert_eq!(shell.run_command(&prepare_payroll(&shell, &rows, "may"))["paid"]["row_count"], 0);
    shell.wait_for_balance("ben", 100);
    shell.wait_for_balance("ana", 110);
}

/// Starts a network, and installs the wallet `firm` that release 0.1.0 wrote. Never regenerate it.
///
/// With account 1 as Ana and account 2 as Ben, the run `default` paid Ana `4200.50,Mai 2027` twice,
/// and Ben `3900,2027-05` and `3900,007`. The run `june` paid Ana `10,June`, and timed out after
/// signing Ben's `20,2027-06`.
async fn install_released_wallet(shell: &Shell) -> TestCluster {
    let test = TestCluster::start(&[100_000_000_000]).await;
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/payroll-0.1.0");
    let wallet = shell.get_path("firm");
    fs::create_dir(shell.get_path("devnet")).and_then(|()| fs::create_dir(&wallet)).unwrap();
    shell.write_file("devnet/network.toml", test.get_network().get_file().to_toml());
    for name in ["wallet.toml", "state.redb"] {
        fs::copy(fixtures.join(name), wallet.join(name)).unwrap();
    }
    KeyFile::create(&wallet.join("key.pem"), &TestNetwork::derive_account_key(0), None).unwrap();

    // The new validators settle the wallet's final transfers again.
    let directory = WalletDirectory::open(wallet).unwrap();
    let machine = directory.open_machine(test.get_network().clone(), None).unwrap();
    let payments: Vec<_> = machine.iter_payments().map(Result::unwrap).collect();
    for status in machine.read_statuses(&payments).unwrap() {
        if let PaymentStatus::Final(receipt) = status
            && receipt.output_index == 0
        {
            let (transfer, key) =
                (&receipt.certificate.transfer, TestNetwork::derive_account_key(0));
            test.settle_transfer(transfer.clone().sign(test.get_network().get_id(), &key)).await;
        }
    }
    test
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_of_the_first_release_are_not_paid_again() {
    let shell = Shell::new();
    let test = install_released_wallet(&shell).await;
    let [ana, ben] =
        [1, 2].map(|index| test.get_network().format_address(&TestNetwork::derive_address(index)));
    let (ana, ben) = (ana.as_str(), ben.as_str());

    // The interrupted run is edited. Its unfinished row counts as paid.
    let june = [(ana, "10,June"), (ben, "20,2027-06")];
    let summary = shell.run_command(&prepare_payroll(&shell, &june, "june --dry-run"));
    assert_eq!(summary["unfinished"]["amount"], "20.000000");
    expect_conflict(&shell, &[june[0], (ben, "25,Jun-27")], "june", "paid: 20.0");
    shell.expect_error(11, &prepare_payroll(&shell, &june[1..], "2027-06"));
    let summary = shell.run_command(&prepare_payroll(&shell, &june, "june"));
    assert_eq!(summary["paid"]["amount"], "20.000000");
    assert_eq!(summary["already_paid"]["amount"], "10.000000");

    let salary = (ana, "4200.50,Mai 2027");
    let may = [(ben, "3900.00,007"), salary, salary, (ben, "3900,2027-05")];
    let summary = shell.run_command(&prepare_payroll(&shell, &may, "default"));
    assert_eq!(summary["already_paid"]["row_count"], 4);
    let resaved = [(ana, "4200.50,05/01/27"), (ben, "3950.50,May-27")];
    expect_conflict(&shell, &resaved, "default", "rows of 2 address(es)");
    // Ben's row has become final just now.
    shell.expect_error(11, &prepare_payroll(&shell, &june[1..], "2027-06"));
    assert_transfer_count(&shell, 3);

    let july = [(ana, "4200.50,Juli 2027"), (ben, "3900,2027-07")];
    shell.run_command(&prepare_payroll(&shell, &july, "july"));
    shell.run_command(&prepare_payroll(&shell, &[(ana, "4200.50,August 2027")], "august"));
    shell.wait_for_balance("firm", 100_000 - 16_201 - 30 - 8401 - 3900);
}

#[test]
fn device_does_not_repeat_the_payroll_of_a_restored_wallet() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("device", 100);
    let [first, second] = ["first", "second"].map(|name| shell.create_funded_wallet(name, 1));
    shell.write_file("rows.csv", format!("address,amount\n{first},10\n{second},20\n"));
    shell.run_command("wallet restore --wallet device --device 1 --yes");
    shell.run_command("wallet export --wallet device --key-file key.pem");
    shell.run_command("wallet restore --wallet other --key-file key.pem --yes");
    let command = "wallet payroll rows.csv --run-id 2027-01 --expected-total 30 --yes --wallet";
    shell.run_command(&format!("{command} other"));
    // In one of 255 runs, the restore draws the device's number, which outdates the device.
    let output = shell.build_command(&format!("{command} device")).output().unwrap();
    let message = String::from_utf8(output.stdout).unwrap();
    assert!(message.contains("--allow-repeat") || message.contains("outdated copy"), "{message}");
    shell.wait_for_balance("device", 70);
}

fn read_row_statuses(shell: &Shell) -> Vec<String> {
    let mut reader = csv::Reader::from_path(shell.get_path("results.csv")).unwrap();
    reader.records().map(|record| record.unwrap()[4].into()).collect()
}

/// Returns whether `command` succeeds although each sync after the first `sync_count` fails.
fn run_with_failing_sync(shell: &Shell, command: &str, sync_count: u32) -> bool {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/failing_sync.c");
    let library = shell.get_path("failing_sync.so");
    let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(status.unwrap().success());
    let mut command = shell.build_command(command);
    command.env("LD_PRELOAD", library).env("SUCCESSFUL_SYNC_COUNT", sync_count.to_string());
    command.output().unwrap().status.success()
}

#[test]
fn row_that_is_unpaid_after_a_failed_sync_is_not_paid_later() {
    let (shell, ana, _) = start_firm();
    let mut resumed_count = 0;
    assert!((0..100).any(|sync_count| {
        let options = format!("run-{sync_count} --results results.csv");
        let command = prepare_payroll(&shell, &[(&ana, &format!("1,Run {sync_count}"))], &options);
        shell.run_command(&format!("{command} --dry-run"));
        let is_success = run_with_failing_sync(&shell, &command, sync_count);
        if shell.run_command("wallet resume --wallet firm")["resumed"][0]["status"] == "final" {
            assert_ne!(read_row_statuses(&shell), ["unpaid"], "sync_count = {sync_count}");
            resumed_count += 1;
        }
        is_success
    }));
    assert!(resumed_count > 0);
}

#[test]
fn resumed_row_is_reported_as_paid_although_the_new_rows_lack_funds() {
    let (shell, ana, ben) = start_firm();
    let rows = [(&*ana, "60000,May"), (&*ben, "60000,May")];
    let command = prepare_payroll(&shell, &rows[..1], "may");
    assert!((0..100).any(|sync_count| {
        assert!(!run_with_failing_sync(&shell, &command, sync_count));
        shell.run_command("wallet pending --wallet firm")["unfinished"][0].is_object()
    }));
    let options = "may --only-new-rows --results results.csv";
    shell.expect_error(1, &prepare_payroll(&shell, &rows, options));
    assert_eq!(read_row_statuses(&shell), ["paid", "unpaid"]);
}

/// The wallet receives the same input from a weekly payroll with the week in its memos.
#[test]
#[should_panic(expected = "known issue: another run id with other memos is paid again")]
fn known_issue_payroll_with_another_run_id_and_other_memos() {
    let (shell, ana, _) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "100,Mai 2027")], "may"));
    let command = prepare_payroll(&shell, &[(&ana, "100,05/01/27")], "2027-05");
    let status = shell.build_command(&command).output().unwrap().status;
    assert!(!status.success(), "known issue: another run id with other memos is paid again");
}

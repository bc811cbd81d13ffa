//! Edited payroll files under a run id that was paid, and the runs of release 0.1.0.

use std::{fs, path::Path};

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_wallet::{KeyFile, PaymentStatus, WalletDirectory};

use crate::{network::TestCluster, shell::Shell};

/// Writes `rows` to a file, and returns the command that pays it with `--run-id` and `options`.
fn prepare_payroll(shell: &Shell, rows: &[(&str, &str)], options: &str) -> String {
    let rows: String = rows.iter().map(|(address, cells)| format!("{address},{cells}\n")).collect();
    shell.write_file("payroll.csv", format!("address,amount,memo\n{rows}"));
    format!("wallet payroll payroll.csv --wallet firm --yes --run-id {options}")
}

#[track_caller]
fn expect_conflict(shell: &Shell, rows: &[(&str, &str)], options: &str, expected: &str) -> String {
    let message = shell.expect_error(10, &prepare_payroll(shell, rows, options));
    assert!(message.contains(expected) && !message.contains("--run-id"), "{message}");
    message
}

/// Returns the `wallet pay` command that `message` advises.
fn extract_advice(message: &str) -> String {
    let command = message.split('`').find(|part| part.starts_with("quorumpay wallet pay "));
    format!("{} --wallet firm", &command.expect(message)["quorumpay ".len()..])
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
    for options in
        ["may", "May", "may --only-new-rows", "may --repeat-default-rows", "may --dry-run"]
    {
        let expected = "row 2 has 4200.500000 with memo \"05/01/27\", but the run paid 4200.500000 \
                        with memo \"Mai 2027\"";
        let message = expect_conflict(&shell, &[(&ana, "4200.50,05/01/27")], options, expected);
        assert!(message.ends_with("there is no difference to pay"), "{message}");
    }
    for run_id in ["", "--run-id="] {
        let command = format!("wallet payroll payroll.csv --wallet firm --yes {run_id}");
        assert!(shell.expect_error(2, &command).contains("--run-id"));
    }
    assert_transfer_count(&shell, 1);
}

#[test]
fn following_the_advice_for_corrected_amounts_pays_the_last_amount() {
    let (shell, ana, ben) = start_firm();
    shell.run_command(&prepare_payroll(&shell, &[(&ana, "10,May"), (&ben, "3900,May")], "may"));
    let correct_row = |cells, expected| {
        expect_conflict(&shell, &[(&ana, "10,May"), (&ben, cells)], "may --only-new-rows", expected)
    };
    let outdated_advice = extract_advice(&correct_row("3940,May", "--amount 40.000000"));
    let advice = extract_advice(&correct_row("3950,May", "--amount 50.000000"));
    shell.run_command(&advice);
    shell.run_command(&advice);
    shell.expect_error(10, &outdated_advice);
    correct_row("3950,May", "3950.000000 paid: there is no difference to pay");
    correct_row("3800,May", "there is no difference to pay");
    shell.run_command(&extract_advice(&correct_row("3980,May", "--amount 30.000000")));
    assert_transfer_count(&shell, 3);
    shell.wait_for_balance("ben", 3980);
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
    let expected = "row 5 has 5.000000 with memo \"Bonus\", in addition to the paid rows";
    expect_conflict(&shell, &[salary, bonus, bonus, bonus, hire], "may --only-new-rows", expected);
    expect_conflict(&shell, &[(&ana, "110,May")], "may", "there is no difference to pay");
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
    let message = expect_conflict(&shell, &[june[0], (ben, "25,Jun-27")], "june", "--amount 5.0");
    let summary = shell.run_command(&prepare_payroll(&shell, &june, "june"));
    assert_eq!(summary["paid"]["amount"], "20.000000");
    assert_eq!(summary["already_paid"]["amount"], "10.000000");
    shell.run_command(&extract_advice(&message));

    let salary = (ana, "4200.50,Mai 2027");
    let may = [(ben, "3900.00,007"), salary, salary, (ben, "3900,2027-05")];
    let summary = shell.run_command(&prepare_payroll(&shell, &may, "default"));
    assert_eq!(summary["already_paid"]["row_count"], 4);
    let resaved = [(ana, "4200.50,05/01/27"), (ben, "3950.50,May-27")];
    expect_conflict(&shell, &resaved, "default", "rows of 2 address(es)");
    for rows in [&may[..], &resaved] {
        let message = shell.expect_error(11, &prepare_payroll(&shell, rows, "may --only-new-rows"));
        assert!(message.contains("--repeat-default-rows"), "{message}");
    }
    assert_transfer_count(&shell, 4);

    shell.run_command(&prepare_payroll(&shell, &may, "july --repeat-default-rows"));
    assert_eq!(shell.run_command(&prepare_payroll(&shell, &may, "july"))["paid"]["row_count"], 0);
    shell.wait_for_balance("firm", 100_000 - 2 * 16_201 - 35);
}

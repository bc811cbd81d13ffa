//! `wallet payroll` against a devnet.

use std::{collections::BTreeSet, fs, thread::sleep, time::Instant};

use quorumpay_protocol::{Address, AddressPrefix, testing::TestNetwork};
use quorumpay_wallet::{KeyOrigin, PaymentStatus, WalletDirectory};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{network::TestCluster, shell::Shell};

/// Returns a table with a key of small order and one that is no point.
pub fn format_invalid_recipients(prefix: &str) -> String {
    let prefix = AddressPrefix::new(prefix).unwrap();
    let [first, second] = [0, 2].map(|byte| prefix.format_address(&Address([byte; 32])));
    format!("address,amount\n{first},1\n{second},1\n")
}

#[test]
fn payroll_killed_at_random_points_pays_each_row_exactly_once() {
    // Three transfers. All rows pay one account, whose credit count shows any repeat or omission.
    const ROW_COUNT: u64 = 9000;
    const RUN_COUNT: u64 = 5;
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("firm", 1_000_000);
    let address = shell.create_wallet("staff");
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{address},1,employee {index}\n")).collect();
    shell.write_file("payroll.csv", format!("address,amount,memo\n{rows}Total,{ROW_COUNT}\n"));
    let payroll = "wallet payroll payroll.csv --wallet firm --yes --allow-repeat --results results.csv --run-id";
    let start = Instant::now();
    shell.run_command(&format!("{payroll} 0"));
    let duration = start.elapsed();

    let mut random = ChaCha8Rng::seed_from_u64(1);
    for run_id in 1..RUN_COUNT {
        let payroll = format!("{payroll} {run_id}");
        for _ in 0..4 {
            let _process = shell.spawn_command(&payroll);
            sleep(duration.mul_f64(random.random_range(0.0..0.8)));
        }
        if run_id % 2 == 0 {
            shell.run_command("wallet resume --wallet firm");
        }
        shell.run_command(&payroll);
        let results = shell.read_file("results.csv");
        let payment_ids: BTreeSet<_> =
            results.lines().filter_map(|line| Some(line.split_once("paid\",")?.1)).collect();
        assert_eq!(payment_ids.len() as u64, ROW_COUNT);
    }
    let account = shell.wait_for_balance("staff", RUN_COUNT * ROW_COUNT);
    assert_eq!(account["credit_count"], RUN_COUNT * ROW_COUNT);
}

#[test]
fn saving_a_file_again_pays_nobody_twice() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("firm", 10_000);
    let (ana, ben) = (shell.create_wallet("ana"), shell.create_wallet("ben"));
    shell.write_file(
        "first.csv",
        format!(
            "address,amount,memo\n{ana},1200.50,May\n{ben},7,=1+1\n{ana},1200.50,May\nTotal,2408"
        ),
    );
    let resaved = format!(
        "\u{feff}Salaries\r\nName;Memo;Amount;Address\r\nBen;=1+1;7,00;{ben}\r\n;;;\r\n\
         Ana;May;1.200,50;{ana}\r\nAna; May ;1200,5;{}\r\n",
        ana.to_uppercase()
    );
    shell.write_file("resaved.csv", format!("{resaved}Total;;2408;"));
    let cleo = shell.create_wallet("cleo");
    shell.write_file("extended.csv", format!("{resaved}Cleo;Bonus;3;{cleo}\r\nTotal;;2411;"));
    let payroll = "wallet payroll --wallet firm --yes --run-id May";

    let first =
        shell.run_command(&format!("{payroll} first.csv --results results.csv --certificates out"));
    assert_eq!((&first["paid"]["row_count"], &first["repeated_row_count"]), (&3.into(), &1.into()));
    assert!(
        shell
            .read_file("results.csv")
            .contains(&format!("3,\"{ben}\",7.000000,\"'=1+1\",\"paid\""))
    );
    assert_eq!(
        shell.run_command(&format!("{payroll} resaved.csv"))["already_paid"]["row_count"],
        3
    );
    assert!(shell.expect_error(10, &format!("{payroll} extended.csv")).contains("1 of the 4 rows"));
    shell.write_file("rewritten.csv", format!("address,amount,memo\n{ben},7.00,2\nTotal,7"));
    assert!(
        shell
            .expect_error(10, &format!("{payroll} rewritten.csv"))
            .contains("row 2 has 7.000000 with memo \"2\"")
    );
    let extended = shell.run_command(&format!("{payroll} extended.csv --only-new-rows"));
    assert_eq!(extended["paid"]["amount"], "3.000000");
    shell.run_command(&format!("{} resaved.csv --allow-repeat", payroll.replace("May", "June")));
    shell.wait_for_balance("ana", 4802);
    shell.wait_for_balance("ben", 14);
    shell.wait_for_balance("cleo", 3);

    assert_eq!(fs::read_dir(shell.get_path("out")).unwrap().count(), 3);
    let verified = shell.run_command(&format!("certificate verify out/row-3-{ben}.certificate"));
    assert_eq!(verified["payments"].as_array().unwrap().len(), 1);
    assert_eq!(verified["payments"][0]["amount"], "7.000000");
}

#[test]
fn nothing_is_signed_before_validation_and_confirmation() {
    let shell = Shell::start_devnet();
    let address = shell.create_funded_wallet("firm", 10);
    let write_amounts = |second| {
        shell.write_file("p.csv", format!("address,amount\n{address},6\n{address},{second}\n"))
    };
    let payroll = "wallet payroll p.csv --wallet firm --run-id May";

    for (amount, cause) in
        [("0", "row 3: the amount is zero"), ("1.000", "row 3: amount \"1.000\" is ambiguous")]
    {
        write_amounts(amount);
        assert!(shell.expect_error(3, &format!("{payroll} --yes")).contains(cause));
    }
    write_amounts("5");
    shell.expect_error(5, &format!("{payroll} --yes --expected-total 11"));
    shell.expect_error(5, &format!("{payroll} --dry-run"));
    write_amounts("4");
    shell.expect_error(11, payroll);
    let message = shell.expect_error(3, &format!("{payroll} --yes --expected-total 10.01"));
    assert!(
        message.contains("add up to 10.000000, but --expected-total is 10.010000"),
        "{message}"
    );
    shell.run_command(&format!("{payroll} --dry-run --expected-total 10"));
    for options in ["--yes", "--yes --dry-run"] {
        let message = shell.expect_error(2, &format!("{payroll} {options}"));
        assert!(message.contains("--yes needs a control total"), "{message}");
    }
    shell.write_file(
        "split.csv",
        format!("address,amount,memo\n{address},4,200.50\nTotal,4,200.50"),
    );
    let split = "wallet payroll split.csv --wallet firm --run-id May --yes";
    assert!(shell.expect_error(3, split).contains("row 2: \"4,200.50\" can be one value"));
    shell.expect_error(3, &format!("{split} --expected-total 4200.50"));
    shell.write_file("split.csv", format!("address,amount,tax\n{address},4.00,1.00\nTotal,4,100"));
    assert!(shell.expect_error(2, split).contains("the total in row 3 also read as one number"));
    shell.write_file("invalid.csv", format_invalid_recipients("qpt"));
    let message =
        shell.expect_error(3, "wallet payroll invalid.csv --wallet firm --run-id May --yes");
    assert_eq!(message.matches("not a valid public key").count(), 2, "{message}");
    let overwriting = format!("{payroll} --yes --expected-total 10 --results ./p.csv");
    assert!(shell.expect_error(2, &overwriting).contains("would overwrite"));
    assert_eq!(shell.run_command(&format!("{payroll} --dry-run"))["unpaid"]["amount"], "10.000000");
    assert_eq!(shell.run_command("wallet resume --wallet firm")["next_sequence"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_of_a_backup_finds_the_locked_transfer_of_its_original() {
    // The original pays on the first of two clusters with one network id. The second only locks that transfer.
    let (shell, key) = (Shell::new(), TestNetwork::derive_account_key(0));
    let start_cluster = async |name| {
        let test = TestCluster::start(&[100_000_000, 1]).await;
        shell.write_file(name, test.get_network().get_file().to_toml());
        test
    };
    let (_first, second) = (start_cluster("first.toml").await, start_cluster("second.toml").await);
    let network = second.get_network();
    let [original, _] = ["original", "backup"].map(|name| {
        let path = shell.get_path(name);
        let directory = WalletDirectory::create(path, &key, KeyOrigin::Generated, None).unwrap();
        let restore =
            format!("wallet restore --wallet {name} --network first.toml --device 0 --yes");
        shell.run_command(&restore);
        directory
    });
    let payee = network.format_address(&TestNetwork::derive_address(1));
    shell.write_file("may.csv", format!("address,amount\n{payee},10\nTotal,10"));
    let payroll = "wallet payroll may.csv --run-id may";
    shell.run_command(&format!("{payroll} --wallet original --network first.toml --yes"));
    let backup_payroll = format!("{payroll} --wallet backup --network second.toml");
    shell.run_command(&format!("{backup_payroll} --dry-run"));

    let machine = original.open_machine(network.clone(), None).unwrap();
    let payments = Vec::from_iter(machine.iter_payments().map(Result::unwrap));
    let [PaymentStatus::Final(receipt)] = &machine.read_statuses(&payments).unwrap()[..] else {
        panic!("expected one final payment");
    };
    let transfer = receipt.certificate.transfer.clone().sign(network.get_id(), &key);
    for validator in 0..4 {
        second.request_vote(validator, &transfer).await;
    }
    for option in ["--dry-run", "--yes"] {
        shell.expect_error(9, &format!("{backup_payroll} {option}"));
    }
}

//! `wallet pay --expires-in`, and `wallet cancel` for a signed payment.

use std::{sync::Arc, time::Duration};

use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_harness::faults::disk::wipe_data;
use quorumpay_monitor::status::is_voting;
use quorumpay_protocol::{
    Amount, CertificateFile, Memo, Output, SignedTransfer,
    expiry::{ExpiryBatch, ExpiryRequest, Revocation},
    message::Request,
    testing::TestNetwork,
};
use quorumpay_wallet::{
    AccountSigner, Action, KeyOrigin, Payment, PaymentRequest, WalletDirectory,
    perform_action_with_key, query_state_through_client,
};
use rustix::process::Signal;

use crate::{network::TestCluster, shell::Shell, workloads::run_workload};

/// Creates the wallet of `account`, whose payment "order" of one unit is signed and has reached nobody.
async fn sign_order(
    test: &TestCluster,
    shell: &Shell,
    account: usize,
    expires_at: Option<Duration>,
) -> SignedTransfer {
    let (key, network) = (Arc::new(TestNetwork::derive_account_key(account)), test.get_network());
    let path = shell.get_path(format!("wallet-{account}"));
    WalletDirectory::create(&path, &key, KeyOrigin::Generated, None).unwrap();
    let mut machine =
        WalletDirectory::open(&path).unwrap().open_machine(network.clone(), None).unwrap();
    let output = Output {
        recipient: TestNetwork::derive_address(9),
        amount: Amount(1),
        memo: Memo::default(),
    };
    let payment = Payment { key: "order".parse().unwrap(), output };
    machine.enqueue_requests(&[PaymentRequest { payment, expires_at }]).unwrap();
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
    loop {
        let now = machine.get_next_timeout().unwrap();
        match machine.poll(now).unwrap().action.unwrap() {
            Action::Submit(signed, _) => return signed,
            action => machine.handle_result(
                now,
                perform_action_with_key(client.clone(), key.clone(), action, 0).await,
            ),
        }
    }
}

async fn start_network() -> (TestCluster, Shell, impl Fn(usize, &str) -> String) {
    let (test, shell) = (TestCluster::start(&[100; 10]).await, Shell::new());
    shell.write_file("network.toml", test.get_network().get_file().to_toml());
    let recipient = test.get_network().format_address(&TestNetwork::derive_address(9));
    let build_payment = move |account, options: &str| {
        format!(
            "wallet pay --network network.toml --wallet wallet-{account} --to {recipient} --amount 0.000001 {options}"
        )
    };
    (test, shell, build_payment)
}

#[test]
fn checkout_during_an_outage_expires_and_the_account_pays_again() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let pay = format!(
        "wallet pay --wallet phone --to {} --amount",
        shell.create_funded_wallet("shop", 1)
    );
    shell.signal_processes("validator", Signal::STOP);
    shell.expect_error(6, &format!("{pay} 40 --idempotency-key order --expires-in 1 --timeout 1"));
    shell.signal_processes("validator", Signal::CONT);
    for _ in 0..2 {
        let message =
            shell.expect_error(16, &format!("{pay} 40 --idempotency-key order --expires-in 60"));
        assert!(message.contains("has expired"), "{message}");
    }
    // The key's generator owns slot 0, which the check for a newer copy has closed.
    assert_eq!(shell.run_command(&format!("{pay} 2 --expires-in 60"))["sequence"], 1);
    shell.wait_for_balance("shop", 3);
}

#[test]
fn cancel_reports_a_payment_that_has_expired() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_funded_wallet("shop", 1);
    let pay = format!("wallet pay --wallet phone --to {shop} --amount 40 --idempotency-key order");
    shell.signal_processes("validator", Signal::STOP);
    shell.expect_error(6, &format!("{pay} --expires-in 1 --timeout 1"));
    shell.signal_processes("validator", Signal::CONT);
    shell.expect_error(16, "wallet cancel --wallet phone order");
    shell.expect_error(16, &pay);
}

#[tokio::test(flavor = "multi_thread")]
async fn signed_payment_expires_with_a_proof_unless_too_many_validators_have_locked_it() {
    let (test, shell, build_payment) = start_network().await;
    test.kill_relays().await;
    for (account, (route, lock_count)) in
        [("", 0), ("--direct", 1), ("", 2), ("--direct", 2)].into_iter().enumerate()
    {
        // The command's clock is past this time.
        let signed = sign_order(&test, &shell, account, Some(Duration::from_hours(1))).await;
        for validator in 0..lock_count {
            test.request_vote(validator, &signed).await;
        }
        let repeat = build_payment(
            account,
            &format!("{route} --idempotency-key order --expiry-proof proof-{account}"),
        );
        if lock_count < 2 {
            shell.expect_error(16, &repeat);
            let bytes = std::fs::read(shell.get_path(format!("proof-{account}"))).unwrap();
            let proof = CertificateFile::decode(&bytes).unwrap();
            proof.verify(test.get_network()).unwrap();
            assert_eq!(
                (proof.get_slot(), proof.iter_outputs().count()),
                (signed.transfer.get_slot(), 0)
            );
        } else {
            assert_eq!(shell.run_command(&repeat)["sequence"], 0);
        }
        assert_eq!(shell.run_command(&build_payment(account, route))["sequence"], 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn signed_payment_is_cancelled_unless_too_many_validators_have_locked_it() {
    let (test, shell, build_payment) = start_network().await;
    test.kill_relays().await;
    let cancel =
        |account| format!("wallet cancel --network network.toml --wallet wallet-{account} order");
    sign_order(&test, &shell, 0, None).await;
    assert_eq!(shell.run_command(&cancel(0))["cancelled"][0]["idempotency_key"], "order");
    let payment = shell.run_command(&build_payment(0, "--idempotency-key order"));
    assert_eq!((&payment["sequence"], &payment["is_repeat"]), (&1.into(), &false.into()));

    let signed = sign_order(&test, &shell, 1, None).await;
    for validator in 0..2 {
        test.request_vote(validator, &signed).await;
    }
    for _ in 0..2 {
        assert!(shell.expect_error(17, &cancel(1)).contains("cannot be cancelled"));
    }
    assert_eq!(shell.run_command(&build_payment(1, "--idempotency-key order"))["sequence"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn payment_is_confirmed_beside_recovered_validators_and_a_stopped_one() {
    let (test, shell, build_payment) = start_network().await;
    test.kill_relays().await;
    let network = test.get_network();
    for account in 0..2 {
        let signed = sign_order(&test, &shell, account, Some(Duration::from_hours(1))).await;
        for validator in 0..2 {
            test.request_vote(validator, &signed).await;
        }
        let key = TestNetwork::derive_account_key(account);
        let revocation = Revocation::sign(network.get_id(), *signed.transfer.get_slot(), &key);
        let batch = Arc::new(ExpiryBatch::from(ExpiryRequest::Revocation(revocation)));
        for validator in 2..4 {
            test.send_request(validator, Request::ExpiryVote(batch.clone())).await;
        }
    }
    for index in 1..3 {
        let validator = test.get_validator(index);
        validator.kill().await.unwrap();
        wipe_data(validator.get_setup()).await.unwrap();
        validator.start().unwrap();
        test.get_relay(index).start().unwrap();
        test.wait_for_status(index, is_voting).await;
    }
    test.get_validator(3).kill().await.unwrap();
    let repeat = build_payment(0, "--direct --idempotency-key order");
    assert_eq!(shell.run_command(&repeat)["sequence"], 0);

    // The wallet service and the SDKs query only through a gateway.
    let timeout = Duration::from_secs(3);
    let client = Client::connect(
        network.clone(),
        ClientConfig { timeout, ..ClientConfig::new(Route::Gateways) },
    );
    let directory = WalletDirectory::open(shell.get_path("wallet-1")).unwrap();
    let mut machine = directory.open_machine(network.clone(), None).unwrap();
    let key = Arc::new(TestNetwork::derive_account_key(1));
    let (network_id, address) = (*network.get_id(), machine.get_address());
    let signer = AccountSigner { network_id, address, signer: key.clone() };
    let now = Duration::from_hours(1);
    for elapsed_s in (0..200).step_by(5) {
        let effects = machine.poll(now + Duration::from_secs(elapsed_s)).unwrap();
        if let [(_, result)] = &effects.results[..] {
            return assert!(result.is_ok(), "{result:?}");
        }
        let result = match effects.action.unwrap() {
            Action::QueryState(query) => query_state_through_client(&signer, &client, &query).await,
            action => perform_action_with_key(client.clone(), key.clone(), action, 1).await,
        };
        machine.handle_result(now + Duration::from_secs(elapsed_s), result);
    }
    panic!("the payment is unfinished: {:?}", machine.get_progress());
}

#[test]
fn benchmark_payments_end_as_paid_or_expired_after_an_outage() {
    let traffic = "{ name = 'sdk', kind = 'payment', client = 'sdk', rate = 10, expires_in_s = 1 }";
    let faults = "{ kind = 'pause', at_s = 0, duration_s = 3, indexes = [0, 1] }";
    let source = &run_workload(4, 4, &[traffic], faults)["sources"]["sdk"];
    let get_count = |name: &str| source[name].as_u64().unwrap();
    assert!(get_count("expired") > 0, "{source}");
    assert_eq!(get_count("completed") + get_count("expired"), get_count("offered"), "{source}");
}

#[test]
fn benchmark_audit_passes_if_revoked_payments_outlast_the_drain() {
    let traffic = "{ name = 'sdk', kind = 'payment', client = 'sdk', rate = 50, expires_in_s = 0.5, \
                   reopen_ratio = 0 }";
    // The delay makes signed payments expire, and the pause keeps their slots open.
    let faults = "{ kind = 'delay', at_s = 0, duration_s = 1.5, delay_ms = 200, indexes = [0, 1, 2, 3] }, \
                  { kind = 'pause', at_s = 1.9, indexes = [0, 1] }";
    let report = run_workload(4, 2, &[traffic], faults);
    assert!(report["sources"]["sdk"]["unfinished"].as_u64() > Some(0), "{report}");
}

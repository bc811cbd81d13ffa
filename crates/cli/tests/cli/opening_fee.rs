//! Which recipients validators admit, and the fee that wallets pay for new ones.

use quorumpay_client::{Outcome, Refusal, Route};
use quorumpay_gateway::http::schema;
use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_protocol::{
    Address, AddressPrefix, Amount, Batch, BatchTree, Memo, OpeningFee, Output, PartialBatch,
    Sequence, Signed, SignedTransfer, Slot, Vote,
    limits::MAX_OUTPUTS,
    message::{ReadReply, ReadRequest, RefusalReason, Rejection, Request, Response},
    testing::TestNetwork,
};
use serde_json::{Value, json};

use crate::{
    network::{TestCluster, wait_until},
    shell::Shell,
};

const FEE: Amount = OpeningFee::DEFAULT_AMOUNT;
const FEE_ACCOUNT: usize = 3;

/// Starts four validators, with four accounts of 100 coins.
async fn start_cluster() -> TestCluster {
    let account = Some(TestNetwork::derive_address(FEE_ACCOUNT));
    let opening_fee = OpeningFee { amount: FEE, account };
    let add_fee = |options| ClusterOptions { opening_fee, ..options };
    TestCluster::start_with_options(4, &[100_000_000; 4], add_fee).await
}

fn build_output(recipient: Address) -> Output {
    Output { recipient, amount: Amount(1), memo: Memo::default() }
}

fn generate_openings(count: usize) -> Vec<Output> {
    let keys = std::iter::repeat_with(rand::random).filter(quorumpay_crypto::is_valid_public_key);
    keys.take(count).map(Address).map(build_output).collect()
}

fn sign_outputs(
    test: &TestCluster,
    sender: usize,
    sequence: u64,
    outputs: Vec<Output>,
) -> SignedTransfer {
    let slot = Slot { sender: TestNetwork::derive_address(sender), sequence: Sequence(sequence) };
    TestNetwork::build_transfer(sender, slot, outputs)
        .sign(test.get_network().get_id(), &TestNetwork::derive_account_key(sender))
}

/// Resends after the statuses that a loaded machine can cause.
async fn post_json(test: &TestCluster, path: &str, body: Value) -> Value {
    let url = test.get_network().get_file().gateways[0].http_url.as_ref().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until(async || {
        let response = client.post(format!("{url}/v1/{path}")).json(&body).send().await.unwrap();
        let is_answered = ![429, 504].contains(&response.status().as_u16());
        is_answered.then_some(response.json().await.unwrap())
    })
    .await
}

async fn post_transfer(test: &TestCluster, transfer: &SignedTransfer) -> Value {
    post_json(test, "transfers", json!(schema::SignedTransfer::new(test.get_network(), transfer)))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coin_cannot_open_a_million_accounts() {
    let test = start_cluster().await;
    let sign_openings =
        |sender, sequence| sign_outputs(&test, sender, sequence, generate_openings(MAX_OUTPUTS));
    test.settle_transfer(sign_openings(0, 0)).await;
    test.assert_converges(1).await;
    let client = test.connect_client(Route::Direct);
    for _ in 0..1_000_000 / MAX_OUTPUTS {
        let outcome = client.submit(sign_openings(0, 1)).await;
        assert_eq!(outcome, Outcome::Refused(Refusal::OpeningFee(FEE)));
    }
    let problem = post_transfer(&test, &sign_openings(2, 0)).await;
    assert_eq!([&problem["reason"], &problem["opening_fee"]], ["opening_fee", "0.010000"]);
    assert!(problem["detail"].as_str().unwrap().contains("opening fee of 0.010000"), "{problem}");

    let mut paid = generate_openings(MAX_OUTPUTS - 1);
    let fee = test.get_network().get_opening_fee();
    paid.extend(fee.build_output(&TestNetwork::derive_address(1), paid.len()));
    test.settle_transfer(sign_outputs(&test, 1, 0, paid)).await;
    test.settle_transfer(sign_openings(FEE_ACCOUNT, 0)).await;
    test.assert_converges(3).await;
    assert_eq!(test.wait_for_status(0, |_| true).await.account_count, 4 + 3 * 4096 - 1);
    assert_eq!(test.read_balances::<4>(0).await[FEE_ACCOUNT], 100_000_000 + 4095 * FEE.0 - 4096);
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_complete_an_unpaid_opening_that_half_of_the_validators_locked() {
    let test = start_cluster().await;
    // Each of these gets one lock, which is too few to complete, and exhausts that allowance.
    for index in [1, 2] {
        let transfer = sign_outputs(&test, index, 0, generate_openings(MAX_OUTPUTS));
        assert_eq!(test.request_vote(index, &transfer).await.reasons, []);
    }
    // Neither of the other two validators then has the allowance for those.
    let transfer = sign_outputs(&test, 0, 0, generate_openings(1000));
    let [first, second] =
        [test.request_vote(0, &transfer).await.vote, test.request_vote(3, &transfer).await.vote];

    let batch = Batch { transfers: vec![transfer] };
    let tree = BatchTree::build(&batch.compute_ids(test.get_network().get_id()));
    let send_endorsements = async |votes: Vec<Vote>| {
        let partial = PartialBatch::new(&batch, &tree, [0].into_iter().collect());
        let partial = PartialBatch { endorsements: votes.into(), ..partial };
        test.send_request(1, Request::PartialVote(partial)).await
    };
    let response = send_endorsements(vec![first.clone()]).await;
    assert!(
        matches!(response, Response::Vote(reply) if reply.reasons == [RefusalReason::OpeningFee])
    );
    for invalid in [first.clone(), Vote { signature: first.signature, ..second }] {
        let response = send_endorsements(vec![first.clone(), invalid]).await;
        assert_eq!(response, Response::Rejected(Rejection::InvalidSignature));
    }
    test.assert_converges(1).await;
    assert_eq!(test.wait_for_status(1, |_| true).await.account_count, 1004);
}

#[tokio::test(flavor = "multi_thread")]
async fn small_order_recipient_is_refused_and_its_old_certificate_stays_valid() {
    let test = start_cluster().await;
    let outputs = [TestNetwork::derive_address(2), Address([0; 32])].map(build_output);
    let [old, new] = [0, 1].map(|sender| sign_outputs(&test, sender, 0, outputs.to_vec()));
    test.apply_transfer(0, &old).await;
    test.assert_converges(1).await;
    assert_eq!(post_transfer(&test, &old).await["result"], "final");
    assert_eq!(post_transfer(&test, &new).await["reason"], "small_order_recipient");
    // Nothing is locked, so the slot is still usable.
    test.settle_transfer(test.keys.sign_transfer(1, 0, &[(2, 1)])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn http_api_collects_signed_reads_of_several_accounts() {
    let test = start_cluster().await;
    let network = test.get_network();
    let read_accounts = async |accounts: std::ops::Range<usize>| {
        let addresses = accounts.map(TestNetwork::derive_address).collect();
        let request = ReadRequest { nonce: [7; 16], addresses };
        let body = json!(schema::SignedReadRequest::new(network, &request));
        (request, post_json(&test, "signed-reads", body).await)
    };
    let (request, body) = read_accounts(3..1027).await;
    let reads: schema::SignedReads = serde_json::from_value(body).unwrap();
    assert!(reads.replies.len() >= 3);
    for reply in reads.replies.into_iter().map(Signed::<ReadReply>::from) {
        assert!(reply.verify(network.get_committee(), &request.compute_hash()));
        assert_eq!([0, 1].map(|index| reply.body.accounts[index].balance.0), [100_000_000, 0]);
    }
    for accounts in [0..0, 0..1025] {
        let (_, problem) = read_accounts(accounts).await;
        assert!(problem["detail"].as_str().unwrap().contains("1 to 1024 addresses"), "{problem}");
    }
}

#[test]
fn pay_and_payroll_add_the_fee_and_show_it_apart() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    shell.wait_for_balance("devnet/wallets/treasury", 999_999_900);
    let bob = shell.create_wallet("bob");
    let pay = format!("wallet pay --wallet alice --to {bob} --amount");
    let message = shell.expect_error(5, &format!("{pay} 100"));
    assert!(message.contains("100.000000 and opening fees of 0.010000"), "{message}");
    let first = shell.run_command(&format!("{pay} 1.99 --certificate first"));
    assert_eq!([&first["amount"], &first["opening_fee"]], ["1.990000", "0.010000"]);
    shell.run_command("wallet receive first --wallet bob");
    assert_eq!(shell.run_command(&format!("{pay} 1"))["opening_fee"], "0.000000");
    shell.wait_for_balance("alice", 97);

    // These exceed both one transfer and the allowance.
    let prefix = AddressPrefix::new("qpt").unwrap();
    let format_row =
        |index| format!("{},0.001\n", prefix.format_address(&TestNetwork::derive_address(index)));
    let rows = String::from_iter((0..9000).map(format_row));
    let payroll = "wallet payroll rows.csv --wallet alice --run-id a --expected-total 11";
    shell.write_file("rows.csv", format!("address,amount\n{rows}{bob},2\n"));
    let message = shell.expect_error(5, &format!("{payroll} --yes"));
    assert!(message.contains("11.000000 and opening fees of 90.000000"), "{message}");
    let alice = shell.run_command("wallet address --wallet alice");
    let alice = alice["address"].as_str().unwrap();
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {alice} --amount 4"
    ));
    for (options, unpaid, paid) in
        [("--dry-run --direct", 90, 0), ("--yes", 0, 90), ("--yes", 0, 0)]
    {
        let summary = shell.run_command(&format!("{payroll} {options}"));
        let amounts =
            ["total", "unpaid_opening_fees", "paid_opening_fees"].map(|key| summary[key].clone());
        assert_eq!(amounts, [11, unpaid, paid].map(|coins| format!("{coins}.000000")));
    }
    shell.wait_for_balance("alice", 0);
}

#[test]
fn altered_network_file_does_not_change_the_fee() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 1000);
    let mallory = shell.create_wallet("mallory");
    shell.write_file("altered.toml", shell.read_file("devnet/network.toml"));
    shell.run_command(&format!(
        "genesis set-fee --network altered.toml --fee-account {mallory} --opening-fee 100"
    ));
    for (index, route) in ["", "--direct"].into_iter().enumerate() {
        let options = format!("--wallet alice --network altered.toml {route}");
        let [bob, carol] =
            ["bob", "carol"].map(|name| shell.create_wallet(&format!("{name}-{index}")));
        let receipt = shell.run_command(&format!("wallet pay --to {bob} --amount 0.99 {options}"));
        assert_eq!(receipt["opening_fee"], "0.010000");
        shell.write_file("rows.csv", format!("address,amount\n{carol},0.99\n"));
        let payroll =
            format!("wallet payroll rows.csv --run-id run-{index} --expected-total 0.99 {options}");
        assert_eq!(
            shell.run_command(&format!("{payroll} --dry-run"))["unpaid_opening_fees"],
            "0.010000"
        );
        assert_eq!(shell.run_command(&format!("{payroll} --yes"))["paid_opening_fees"], "0.010000");
    }
    shell.wait_for_balance("alice", 996);
    shell.wait_for_balance("mallory", 0);
}

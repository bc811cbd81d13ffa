//! The opening fee is 10. Accounts from 10 on are not in the genesis, and validators have no allowance.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use quorumpay_client::{Outcome, Refusal};
use quorumpay_protocol::{
    Amount, Network, NetworkFile, OpeningFee,
    preflight::{Preflight, PreflightProof},
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, byzantine::PreflightMutation};
use quorumpay_validator::OpeningAllowance;
use quorumpay_wallet::*;

use crate::{devices::open_device, model::*};

const FEE_ACCOUNT: usize = 2;

pub fn open_wallet(balance: u64) -> (Model, MemoryStore, WalletMachine<MemoryStore>) {
    let test =
        TestNetwork::new(VALIDATOR_COUNT, &[balance, 1]).with_opening_fee(Amount(10), FEE_ACCOUNT);
    let model = Model::from_cluster(Cluster::start_with_settings(test, |_, settings| {
        settings.opening_allowance = OpeningAllowance::new(0, Duration::from_secs(1));
    }));
    let store = create_store(KeyOrigin::Generated);
    let machine = model.open_machine(store.clone()).unwrap();
    (model, store, machine)
}

pub fn build_payment_to(recipient: usize, key: &str, units: u64) -> Payment {
    let mut payment = build_payment(key, units);
    payment.output.recipient = TestNetwork::derive_address(recipient);
    payment
}

/// Returns the payment count and the fee of each certified transfer.
fn list_transfers(model: &Model) -> Vec<(usize, u64)> {
    let parts = model.certified.values().map(|each| each.transfer.split_opening_fee());
    parts.map(|(payments, fee)| (payments.len(), fee.0)).collect()
}

fn build_fee(units: u64, account: usize) -> OpeningFee {
    OpeningFee { amount: Amount(units), account: Some(TestNetwork::derive_address(account)) }
}

#[test]
fn fee_in_the_network_file_is_not_paid() {
    for (units, account) in [(90, Some(1)), (90, Some(FEE_ACCOUNT)), (1, Some(1)), (10, None)] {
        let (mut model, ..) = open_wallet(100);
        let network = &model.cluster.test.network;
        let fee_account =
            account.map(|each| network.format_address(&TestNetwork::derive_address(each)));
        let file =
            NetworkFile { opening_fee: Amount(units), fee_account, ..network.get_file().clone() };
        let (key, store) = (TestNetwork::derive_account_key(0), create_store(KeyOrigin::Generated));
        let mut machine =
            WalletMachine::open(Network::new(file).unwrap().into(), key, store, [1; 32]).unwrap();
        machine
            .enqueue(&[build_payment_to(10, "a", 1), build_payment_to(FEE_ACCOUNT, "b", 1)])
            .unwrap();
        model.run_machine(&mut machine);
        assert_eq!(list_transfers(&model), [(2, 10)]);
        let fee = model.certified[&0].transfer.expect_payment().get_outputs().last().unwrap();
        assert_eq!(fee.recipient, TestNetwork::derive_address(FEE_ACCOUNT));
    }
}

#[test]
fn fee_needs_more_than_f_equal_signed_statements() {
    let (mut model, ..) = open_wallet(100);
    let network = model.cluster.test.network.clone();
    for validator in 0..VALIDATOR_COUNT {
        let fee = build_fee(50 + validator as u64 / 2, 1);
        model.cluster.set_mutation(validator, PreflightMutation::ReplaceRecipients(false, fee));
    }
    let request = Preflight::for_recipients([1; 16], vec![TestNetwork::derive_address(10)]);
    let pairs = model.run_preflight(&request).unwrap();
    let replace_answers = |answers: Vec<_>| PreflightProof {
        answers: answers.into_iter().collect(),
        ..pairs.clone()
    };
    let repeated = replace_answers([&pairs.answers[..2], &pairs.answers[..]].concat());
    let mut answers = pairs.answers.to_vec();
    answers[2].body.opening_fee = build_fee(50, 1);
    let altered = replace_answers(answers);
    (0..VALIDATOR_COUNT).for_each(|validator| model.cluster.nodes[validator].interceptor = None);
    let replayed = model.run_preflight(&Preflight { nonce: [2; 16], ..request.clone() }).unwrap();
    let honest = model.run_preflight(&request).unwrap();
    let verdicts = [pairs, repeated, altered, replayed, honest]
        .map(|proof| proof.verify(network.get_committee(), &request).is_some());
    assert_eq!(verdicts, [false, false, false, false, true]);
}

#[test]
fn wallet_follows_the_validators_through_a_change_of_the_fee() {
    let (mut model, _, mut machine) = open_wallet(100);
    for changed_count in 2..4 {
        for validator in 0..changed_count {
            let fee = build_fee(20, FEE_ACCOUNT);
            model.cluster.set_mutation(validator, PreflightMutation::ReplaceRecipients(false, fee));
        }
        let payment = build_payment_to(10 + changed_count, &changed_count.to_string(), 1);
        machine.enqueue(&[payment]).unwrap();
        model.run_machine(&mut machine);
    }
    assert_eq!(list_transfers(&model), [(1, 10), (1, 20)]);
}

#[test]
fn each_new_recipient_costs_one_fee_and_one_read() {
    let (mut model, store, mut machine) = open_wallet(100);
    let build_payments = |round| {
        let recipients = [10, 1, 10, 11, FEE_ACCOUNT].into_iter().enumerate();
        Vec::from_iter(
            recipients.map(|(index, to)| build_payment_to(to, &format!("{round}{index}"), 1)),
        )
    };
    machine.enqueue(&build_payments("a")).unwrap();
    let results = model.run_machine(&mut machine);
    assert_eq!(results.len(), 5);
    assert_eq!(results[0].1.as_ref().unwrap().get_opening_fee(), Amount(20));

    let mut machine = model.open_machine(store).unwrap();
    machine.enqueue(&build_payments("b")).unwrap();
    // The preflight, both phases and the submission.
    model.run_actions(&mut machine, 4).unwrap();
    assert_eq!(list_transfers(&model), [(5, 20), (5, 0)]);
}

#[test]
fn fee_output_is_not_the_receipt_of_a_later_payment() {
    let (mut model, store, mut machine) = open_wallet(100);
    machine.enqueue(&[build_payment_to(10, "first", 1)]).unwrap();
    let signed = model.run_until_submission(&mut machine);
    model.submit_transfer(signed);
    let mut machine = model.open_machine(store).unwrap();
    machine.enqueue(&[build_payment_to(FEE_ACCOUNT, "second", 10)]).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["first", "quorumpay:opening-fee", "second"]);
    let result = machine.enqueue(&[build_payment("quorumpay:opening-fee", 10)]);
    assert!(matches!(result, Err(WalletError::ReservedMemo)));
}

#[test]
fn device_pays_no_fee_for_a_recipient_that_another_device_has_opened_since_its_read() {
    let (mut model, ..) = open_wallet(100);
    let [mut slow, mut fast] =
        [0, 1].map(|number| open_device(&mut model, create_store(KeyOrigin::Generated), number));
    slow.enqueue(&[build_payment_to(10, "slow", 1)]).unwrap();
    let first_phase = loop {
        match slow.poll(model.now).unwrap().action.unwrap() {
            action @ Action::Propose { .. } => break action,
            action => slow.handle_result(model.now, model.perform_action(action)),
        }
    };
    fast.enqueue(&[build_payment_to(10, "fast", 2)]).unwrap();
    model.run_machine(&mut fast);
    slow.handle_result(model.now, model.perform_action(first_phase));
    model.run_machine(&mut slow);
    assert_eq!(list_transfers(&model), [(1, 10), (1, 0)]);
}

#[test]
fn payroll_of_the_whole_balance_is_split_into_transfers_that_need_no_allowance() {
    let (mut model, _, mut machine) = open_wallet(20);
    let payments = Vec::from_iter((0..20).map(|row| build_payment_to(1, &row.to_string(), 1)));
    machine.enqueue(&payments).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(list_transfers(&model), [(8, 0), (4, 0), (4, 0), (4, 0)]);
}

#[test]
fn balance_must_cover_the_fee() {
    let (mut model, _, mut machine) = open_wallet(100);
    machine
        .enqueue(&[build_payment_to(10, "large", 91), build_payment_to(10, "small", 90)])
        .unwrap();
    let results = model.run_machine(&mut machine);
    let message = results[0].1.as_ref().unwrap_err().to_string();
    assert!(message.contains("0.000091 and opening fees of 0.000010 are needed"), "{message}");
    assert_eq!(list_transfers(&model), [(1, 10)]);
}

#[test]
fn full_transfer_leaves_an_output_for_the_fee() {
    let (mut model, _, mut machine) = open_wallet(100_000);
    let payments =
        (0..4200).map(|index| build_payment_to(10 + index % 4100, &index.to_string(), 1));
    machine.enqueue(&Vec::from_iter(payments)).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(list_transfers(&model), [(4095, 40_950), (105, 50)]);
}

#[test]
fn byzantine_validators_neither_cause_nor_prevent_a_fee() {
    for (recipient, false_existence, expected_fee) in [(1, false, 0), (10, true, 10)] {
        let (mut model, _, mut machine) = open_wallet(100);
        model.set_down_count(2);
        for byzantine_validator in 0..2 {
            model.cluster.set_mutation(
                byzantine_validator,
                PreflightMutation::ReplaceRecipients(false_existence, build_fee(50, 1)),
            );
        }
        machine.enqueue(&[build_payment_to(recipient, "a", 1)]).unwrap();
        // The gateway first withholds an honest reply.
        let mut result = model.perform_action(machine.poll(model.now).unwrap().action.unwrap());
        let ActionResult::Preflight(Ok(proof)) = &mut result else { panic!("{result:?}") };
        proof.answers = proof.answers[..QUORUM - 1].iter().cloned().collect();
        machine.handle_result(model.now, result);
        assert_eq!(machine.get_route_failure_count(), 1);
        model.run_machine(&mut machine);
        assert_eq!(list_transfers(&model), [(1, expected_fee)]);
    }
}

/// Counts the reads and the writes of the entries for existing accounts.
struct CountingStore(MemoryStore, Arc<[AtomicUsize; 2]>);

fn is_account_key(key: &[u8]) -> bool {
    // A tag and an address.
    key.len() == 33
}

impl Store for CountingStore {
    fn get_identity(&self) -> Option<Vec<u8>> {
        self.0.get_identity()
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.1[0].fetch_add(is_account_key(key).into(), Relaxed);
        self.0.read_value(key)
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        self.1[1].fetch_add(batch.keys().filter(|key| is_account_key(key)).count(), Relaxed);
        self.0.commit_batch(batch)
    }
}

/// Returns the number of openings among `accounts`.
fn quote_openings(
    model: &mut Model,
    machine: &mut WalletMachine<impl Store>,
    accounts: Range<usize>,
) -> usize {
    let recipients = accounts.map(TestNetwork::derive_address).collect();
    let request = Preflight::for_recipients([1; 16], machine.start_fee_quote(recipients).unwrap());
    if request.recipients.is_empty() {
        return 0;
    }
    let proof = model.run_preflight(&request).unwrap();
    machine
        .extend_fee_quote(proof.verify(machine.get_network().get_committee(), &request).unwrap())
        .len()
}

#[test]
fn quoted_recipient_costs_one_lookup_and_no_second_read() {
    let (mut model, store, _) = open_wallet(100_000);
    // Account 1 is in the genesis, and the fee account is neither looked up nor stored.
    for (accounts, expected_openings, expected_accesses) in
        [(1..101, 98, [99, 99]), (1..101, 0, [99, 0]), (1..102, 1, [100, 1])]
    {
        let counts = Arc::default();
        let mut machine =
            model.open_machine(CountingStore(store.clone(), Arc::clone(&counts))).unwrap();
        assert_eq!(quote_openings(&mut model, &mut machine, accounts.clone()), expected_openings);
        let build_row = |to| build_payment_to(to, &format!("{expected_openings}-{to}"), 1);
        machine.enqueue(&Vec::from_iter(accounts.clone().map(build_row))).unwrap();
        // The preflight, both phases and the submission.
        model.run_actions(&mut machine, 4).unwrap();
        let expected = (accounts.len(), 10 * expected_openings as u64);
        assert_eq!(list_transfers(&model).last(), Some(&expected));
        model.run_machine(&mut machine);
        assert_eq!(counts.each_ref().map(|count| count.load(Relaxed)), expected_accesses);
    }
}

#[test]
fn quoted_opening_is_paid_once_and_other_recipients_are_still_read() {
    let (mut model, _, mut machine) = open_wallet(100);
    assert_eq!(quote_openings(&mut model, &mut machine, 10..12), 2);
    for (key, recipient) in [("a", 10), ("b", 10), ("c", 12), ("d", 11)] {
        machine.enqueue(&[build_payment_to(recipient, key, 1)]).unwrap();
        model.run_machine(&mut machine);
    }
    assert_eq!(list_transfers(&model), [(1, 10), (1, 0), (1, 10), (1, 10)]);
}

#[test]
fn recipient_read_is_halved_while_the_gateway_answers_too_large() {
    let (mut model, _, mut machine) = open_wallet(100_000);
    // Its certificate is delivered again after each failure.
    machine.enqueue(&[build_payment_to(1, "first", 1)]).unwrap();
    model.run_machine(&mut machine);
    let payments = (10..1110).map(|index| build_payment_to(index, &index.to_string(), 1));
    machine.enqueue(&Vec::from_iter(payments)).unwrap();
    let mut refused_lengths = Vec::new();
    for _ in 0..200 {
        model.now += Duration::from_millis(200);
        let result = match machine.poll(model.now).unwrap().action {
            Some(Action::Preflight(request)) if request.recipients.len() >= 64 => {
                refused_lengths.push(request.recipients.len());
                ActionResult::Failed(RequestError::new("too_large", "max_client_rate is 1"))
            }
            Some(action) => model.perform_action(action),
            None => continue,
        };
        machine.handle_result(model.now, result);
    }
    assert_eq!(refused_lengths, [1024, 512, 256, 128, 64]);
    assert_eq!(list_transfers(&model), [(1, 0), (1100, 11_000)]);
}

#[test]
fn fee_refusal_cancels_one_slot_before_each_final_payment() {
    let (mut model, _, mut machine) = open_wallet(100);
    for key in ["a", "b"] {
        machine.enqueue(&[build_payment(key, 1)]).unwrap();
        loop {
            let action = machine.poll(model.now).unwrap().action.unwrap();
            if matches!(action, Action::Submit(..)) {
                break;
            }
            machine.handle_result(model.now, model.perform_action(action));
        }
        let refusal = Refusal::OpeningFee(Amount(10));
        let outcome = Outcome::Refused(refusal);
        machine.handle_result(model.now, ActionResult::Submit(outcome));
        assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_))]));
    }
    let cancellations = model.certified.values().map(|each| each.transfer.is_cancellation());
    assert_eq!(Vec::from_iter(cancellations), [true, false, true, false]);
}

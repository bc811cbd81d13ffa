//! The opening fee is 10, and account 1 receives it. Accounts from 10 on are not in the genesis.

use std::time::Duration;

use quorumpay_ledger::{Ledger, OpeningAllowance};
use quorumpay_protocol::{
    Amount, SignedTransfer,
    message::RefusalReason::{OpeningFee, SmallOrderRecipient},
    testing::TestNetwork,
};

use crate::support::{apply_batch, create_ledger, hash_batch, vote_on};

fn create_fixture(burst_count: u32, fee_account: usize) -> (TestNetwork, Ledger) {
    let network = TestNetwork::new(4, &[100; 10]).with_opening_fee(Amount(10), fee_account);
    let mut ledger = create_ledger(&network);
    ledger.set_opening_allowance(OpeningAllowance::new(burst_count, Duration::from_secs(10)));
    (network, ledger)
}

pub fn inherit_locks(ledger: &mut Ledger, reported: &[SignedTransfer]) {
    ledger.set_recovering(true);
    assert_eq!(ledger.adopt_locks(&hash_batch(ledger, reported), Duration::ZERO), []);
    ledger.set_recovering(false);
}

#[test]
fn last_output_must_pay_for_each_distinct_new_recipient() {
    let cases: [(_, _, &[_], _); 10] = [
        (1, 0, &[(2, 1), (3, 1)], None),
        (1, 0, &[(10, 1)], Some(OpeningFee)),
        (1, 0, &[(10, 1), (1, 10)], None),
        (1, 0, &[(10, 1), (10, 1), (2, 1), (1, 10)], None),
        (1, 0, &[(10, 1), (11, 1), (1, 19)], Some(OpeningFee)),
        (1, 0, &[(10, 1), (11, 1), (1, 20)], None),
        (1, 0, &[(1, 10), (10, 10)], Some(OpeningFee)),
        (1, 0, &[(10, 1), (2, 10)], Some(OpeningFee)),
        (1, 1, &[(10, 1), (11, 1)], None),
        (20, 0, &[(10, 1), (20, 10)], None),
    ];
    for (fee_account, sender, outputs, expected) in cases {
        let (network, mut ledger) = create_fixture(0, fee_account);
        let transfer = network.sign_transfer(sender, 0, outputs);
        assert_eq!(vote_on(&mut ledger, &[transfer]), [expected], "{outputs:?}");
        assert_eq!(ledger.get_counts().locks, u64::from(expected.is_none()));
    }
}

#[test]
fn allowance_is_charged_once_per_lock_and_refills_up_to_its_burst() {
    let (network, mut ledger) = create_fixture(2, 1);
    let mut is_accepted = |time_s, sender, outputs: &[_]| {
        let hashed = hash_batch(&ledger, &[network.sign_transfer(sender, 0, outputs)]);
        let precheck = ledger.precheck_batch(&hashed.batch);
        ledger.lock_batch(&hashed, &precheck, Duration::from_secs(time_s)).0.is_empty()
    };
    assert!(is_accepted(0, 0, &[(10, 1), (11, 1), (1, 10)]));
    assert!(!is_accepted(0, 2, &[(12, 1), (13, 1)]));
    assert!(is_accepted(0, 3, &[(14, 1)]));
    assert!(is_accepted(0, 3, &[(14, 1)]));
    assert!(!is_accepted(19, 2, &[(12, 1), (13, 1)]));
    assert!(is_accepted(20, 2, &[(12, 1), (13, 1)]));
    assert!(!is_accepted(9999, 4, &[(15, 1), (16, 1), (17, 1)]));
}

#[test]
fn account_that_opens_after_the_precheck_needs_no_fee() {
    let (network, mut ledger) = create_fixture(0, 1);
    let hashed = hash_batch(&ledger, &[network.sign_transfer(0, 0, &[(10, 1)])]);
    let precheck = ledger.precheck_batch(&hashed.batch);
    apply_batch(&network, &mut ledger, &[network.sign_transfer(2, 0, &[(10, 1)])]);
    assert_eq!(ledger.lock_batch(&hashed, &precheck, Duration::ZERO).1, []);
}

#[test]
fn recovery_adopts_an_unpaid_lock_without_an_allowance() {
    let (network, mut ledger) = create_fixture(0, 1);
    let unpaid = [network.sign_transfer(0, 0, &[(10, 1)])];
    assert_eq!(ledger.adopt_locks(&hash_batch(&ledger, &unpaid), Duration::ZERO), []);
    assert_eq!(vote_on(&mut ledger, &unpaid), [None]);
}

#[test]
fn reported_lock_gets_no_vote_until_its_openings_are_admitted() {
    let (network, mut ledger) = create_fixture(1, 1);
    let reported = [0, 2].map(|sender| network.sign_transfer(sender, 0, &[(10 + sender, 1)]));
    let hashed = hash_batch(&ledger, &reported);
    inherit_locks(&mut ledger, &reported);
    assert_eq!(vote_on(&mut ledger, &reported), [None, Some(OpeningFee)]);
    assert_eq!(ledger.get_counts().locks, 2);

    let mut precheck = ledger.precheck_batch(&hashed.batch);
    precheck.endorsed_indexes = (0..2).collect();
    assert_eq!(ledger.lock_batch(&hashed, &precheck, Duration::ZERO).1, []);
}

#[test]
fn inherited_lock_with_an_invalid_recipient_needs_an_endorsement() {
    let (network, mut ledger) = create_fixture(1, 1);
    let reported = [network.sign_transfer(0, 0, &[(10, 1)])];
    inherit_locks(&mut ledger, &reported);
    let hashed = hash_batch(&ledger, &reported);
    let mut precheck = ledger.precheck_batch(&hashed.batch);
    precheck.small_order_indexes.push(0);
    assert_eq!(ledger.lock_batch(&hashed, &precheck, Duration::ZERO).1, [SmallOrderRecipient]);
    precheck.endorsed_indexes.push(0);
    assert_eq!(ledger.lock_batch(&hashed, &precheck, Duration::ZERO).1, []);
}

#[test]
fn inherited_lock_is_charged_once_to_an_allowance_that_new_locks_cannot_use() {
    let (network, mut ledger) = create_fixture(1, 1);
    let [inherited, new, excess] =
        [0, 2, 3].map(|sender| [network.sign_transfer(sender, 0, &[(10 + sender, 1)])]);
    inherit_locks(&mut ledger, &inherited);
    let reasons =
        [&new, &excess, &inherited, &inherited].map(|batch| vote_on(&mut ledger, batch)[0]);
    assert_eq!(reasons, [None, Some(OpeningFee), None, None]);

    apply_batch(&network, &mut ledger, &inherited);
    let next = [network.sign_transfer(0, 1, &[(20, 1)])];
    inherit_locks(&mut ledger, &next);
    assert_eq!(vote_on(&mut ledger, &next), [Some(OpeningFee)]);
}

#[test]
#[should_panic(expected = "known issue: inherited locks share one allowance")]
fn known_issue_reported_unpaid_locks_delay_another_inherited_lock() {
    let (network, mut ledger) = create_fixture(1, 1);
    let reported = [0, 2].map(|sender| network.sign_transfer(sender, 0, &[(10 + sender, 1)]));
    assert_eq!(vote_on(&mut create_fixture(1, 1).1, &reported[1..]), [None]);
    inherit_locks(&mut ledger, &reported);
    assert_eq!(
        vote_on(&mut ledger, &reported)[1],
        None,
        "known issue: inherited locks share one allowance"
    );
}

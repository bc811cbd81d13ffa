//! Each test breaks a correct history in one way, and expects exactly the checks that must fail.

use quorumpay_protocol::{Amount, BatchTree, Sequence, VoteBody, testing::TestNetwork};
use strum::IntoEnumIterator;

use super::*;

struct History {
    network: TestNetwork,
    events: Vec<Event>,
    expected: LedgerSummary,
}

impl History {
    /// Account 0 pays 60 of its 100 to the new account 2, which pays 50 on. Account 1 equivocates.
    fn new() -> Self {
        let network = TestNetwork::new(4, &[100, 100]);
        let network_file = network.network.get_file().to_toml();
        let expected = LedgerSummary::new(9);
        let mut events = vec![
            Event::Start { network_file, shard_index: 0, shard_count: 1 },
            Event::Baseline(expected.clone()),
            Event::Byzantine(vec![ValidatorIndex(0)]),
        ];
        let addresses = [0, 1].map(TestNetwork::derive_address);
        events.extend(addresses.map(|address| Event::Account {
            address,
            balance: 100,
            next_sequence: Sequence::ZERO,
        }));
        let mut history = Self { network, events, expected };
        history.add_read(0, 0, (100, 0));
        history.add_payment(0, 0, (2, 60));
        history.add_payment(2, 0, (3, 50));
        history.add_read(0, 1, (40, 1));
        history.add_votes(1, &[0, 1, 2]);
        history.add_votes(2, &[0, 3]);
        history
    }

    fn add_sent(&mut self, signed: &SignedTransfer, is_honest: bool) {
        self.events.push(Event::Sent { signed: signed.clone(), is_honest });
    }

    fn add_certificate(&mut self, signed: SignedTransfer) {
        self.expected.apply_transfer(&signed.transfer);
        self.events.push(Event::Certified(self.network.certify_batch(&[signed])));
    }

    fn add_payment(&mut self, sender: usize, sequence: u64, output: (usize, u64)) {
        let signed = self.network.sign_transfer(sender, sequence, &[output]);
        self.add_sent(&signed, true);
        self.add_certificate(signed);
    }

    fn add_read(
        &mut self,
        account: usize,
        min_sequence: u64,
        (balance, next_sequence): (u64, u64),
    ) {
        let state = AccountState {
            balance: Amount(balance),
            next_sequence: Sequence(next_sequence),
            credit_count: 0,
        };
        self.events.push(Event::Read {
            address: TestNetwork::derive_address(account),
            min_sequence: Sequence(min_sequence),
            state,
        });
    }

    /// Adds the votes of `validators` for a payment of `amount` from account 1's first slot.
    fn add_votes(&mut self, amount: u64, validators: &[usize]) {
        let signed = self.network.sign_transfer(1, 0, &[(0, amount)]);
        self.add_sent(&signed, false);
        let id = signed.transfer.compute_id(self.network.network.get_id());
        let batch_id = BatchTree::build(&[id]).get_batch_id();
        let sign_vote =
            |validator: &usize| self.network.sign_vote(*validator, &batch_id, VoteBody::default());
        self.events.push(Event::Votes { id, votes: validators.iter().map(sign_vote).collect() });
    }

    fn run_checker(mut self) -> Result<Verdict> {
        self.events
            .push(Event::FinalState { validator: ValidatorIndex(1), summary: self.expected });
        check_history(&Vec::from_iter(
            (0..).zip(self.events).map(|(time_us, event)| Entry { time_us, event }),
        ))
    }
}

#[track_caller]
fn assert_failures(expected: &[Check], modify: impl FnOnce(&mut History)) {
    let mut history = History::new();
    modify(&mut history);
    let mut failed =
        Vec::from_iter(history.run_checker().unwrap().violations.iter().map(|each| each.check));
    failed.sort();
    failed.dedup();
    assert_eq!(failed, expected);
}

#[test]
fn correct_history_passes_every_check() {
    let verdict = History::new().run_checker().unwrap();
    assert_eq!(verdict.violations, []);
    assert!(verdict.item_counts.into_keys().eq(Check::iter()));
}

#[test]
fn certificate_without_a_quorum_fails() {
    assert_failures(&[Check::ValidCertificates], |history| {
        let mut record =
            history.network.certify_batch(&[history.network.sign_transfer(0, 1, &[(1, 1)])]);
        record.votes = record.votes[1..].into();
        history.events.push(Event::Certified(record));
    });
}

#[test]
fn second_certificate_fails() {
    assert_failures(&[Check::OneCertificatePerSlot], |history| history.add_payment(0, 0, (2, 59)));
    assert_failures(&[Check::OneCertificatePerSlot, Check::OneVotePerSlot], |history| {
        history.add_votes(2, &[0, 2, 3]);
    });
}

#[test]
fn second_vote_of_an_honest_validator_fails() {
    assert_failures(&[Check::OneVotePerSlot], |history| history.add_votes(3, &[1]));
    assert_failures(&[], |history| history.add_votes(3, &[0]));
}

#[test]
fn certified_forgery_fails() {
    assert_failures(&[Check::OwnerSignatures], |history| {
        let mut signed = history.network.sign_transfer(0, 1, &[(1, 1)]);
        signed.signature[0] ^= 1;
        history.add_sent(&signed, false);
        history.add_certificate(signed);
    });
}

#[test]
fn overdraft_gap_and_circular_funding_fail() {
    assert_failures(&[], |history| history.add_payment(0, 1, (1, 40)));
    assert_failures(&[Check::FundedDebits], |history| history.add_payment(0, 1, (1, 41)));
    assert_failures(&[Check::FundedDebits], |history| history.add_payment(0, 2, (1, 1)));
    assert_failures(&[Check::FundedDebits], |history| {
        history.add_payment(7, 0, (8, 5));
        history.add_payment(8, 0, (7, 5));
    });
}

#[test]
fn false_stale_and_premature_reads_fail() {
    for (min_sequence, state) in [(0, (101, 0)), (0, (39, 1)), (0, (40, 2)), (1, (100, 0))] {
        assert_failures(&[Check::ConsistentReads], |history| {
            history.add_read(0, min_sequence, state)
        });
    }
    assert_failures(&[Check::ConsistentReads], |history| {
        history.add_read(0, 0, (105, 1));
        history.add_payment(3, 0, (0, 5));
    });
}

#[test]
fn honest_transfer_without_a_certificate_fails() {
    assert_failures(&[Check::HonestCompletion], |history| {
        history.add_sent(&history.network.sign_transfer(0, 1, &[(1, 1)]), true);
    });
}

#[test]
fn different_final_state_or_supply_fails() {
    assert_failures(&[Check::EqualFinalStates], |history| history.expected.checksums[7] ^= 1);
    assert_failures(&[Check::EqualFinalStates], |history| history.expected.balance_sum.0 += 1);
}

#[test]
fn missing_shard_is_an_error() {
    let mut history = History::new();
    let Event::Start { shard_count, .. } = &mut history.events[0] else { panic!() };
    *shard_count = 2;
    assert!(history.run_checker().unwrap_err().to_string().contains("had 2 shards"));
}

#[test]
fn file_returns_its_events_and_rejects_truncation() {
    let directory = tempfile::tempdir().unwrap();
    let (path, events) = (directory.path().join("history"), History::new().events);
    HistoryWriter::create(&path).unwrap().write_events(events.clone()).unwrap();
    let mut entries = Vec::new();
    read_history(&path, &mut entries).unwrap();
    assert!(entries.iter().map(|entry| &entry.event).eq(&events));

    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(read_history(&path, &mut entries).is_err());
}

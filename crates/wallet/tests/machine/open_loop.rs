//! Callers that do not wait for each other, across an outage that is longer than their deadlines.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_wallet::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{devices::open_device, model::*, openings};

const ROUND_TRIP: Duration = Duration::from_millis(100);
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(20);
const LIFETIME: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(4);
/// Payments that arrive this long after the outage must be made.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
const MEASURED_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Caller {
    Expiring,
    WithTimeout,
    /// It also prepares a payment to another recipient.
    Preparing,
    /// It has no deadline, and cancels its payment if that is unfinished after [`LIFETIME`].
    Cancelling,
}

/// Runs 50 callers per second. The outage starts with the action at `outage_index`.
fn run_callers(caller: Caller, has_number: bool, has_new_recipients: bool, outage_index: usize) {
    let case = format!("{caller:?} {has_number} {has_new_recipients} {outage_index}");
    let (mut model, _, mut machine) = openings::open_wallet(1_000_000);
    if has_number {
        machine.set_device(1).unwrap();
    }
    let (mut in_flight, mut action_count, mut outage_end) = (None, 0, None);
    let (mut measured, mut paid, mut request_count) = (BTreeSet::new(), BTreeSet::new(), 0);
    let mut unpaid = BTreeSet::new();
    for index in 0usize.. {
        model.now += ARRIVAL_INTERVAL;
        let now = model.now;
        let start = outage_end.map_or(Duration::MAX - OUTAGE, |end| end + RECOVERY_TIME);
        if now.saturating_sub(start) > MEASURED_TIME + LIFETIME {
            break;
        }
        let mut payment = build_payment(&index.to_string(), 1);
        let recipient_index = if has_new_recipients { index } else { index % 8 };
        payment.output.recipient = TestNetwork::derive_address(10 + recipient_index);
        if caller == Caller::Preparing {
            machine.request_preparation(TestNetwork::derive_address(10_000 + index)).unwrap();
        }
        if (start..start + MEASURED_TIME).contains(&now) {
            measured.insert(payment.key.clone());
            request_count = machine.get_progress().query_request_count;
        }
        if caller == Caller::Expiring {
            let request = PaymentRequest { payment, expires_at: Some(now + LIFETIME) };
            machine.enqueue_requests(&[request]).unwrap();
        } else if caller == Caller::Cancelling {
            machine.enqueue(&[payment]).unwrap();
            let due_index = index.checked_sub(LIFETIME.div_duration_f64(ARRIVAL_INTERVAL) as usize);
            let due_key = due_index.map(|index| build_payment(&index.to_string(), 1).key);
            if let Some(key) = due_key.filter(|key| !paid.contains(key)) {
                machine.prepare_cancellation(&[key]).unwrap();
            }
        } else {
            machine.enqueue_with_deadline(&payment, now + LIFETIME).unwrap();
        }
        if let Some((action, _)) = in_flight.take_if(|(_, end_time)| *end_time <= now) {
            let result = match outage_end.is_some_and(|end| now < end) {
                true => ActionResult::Failed(RequestError::new("unreachable", "the link is down")),
                false => model.perform_action(action),
            };
            machine.handle_result(now, result);
        }
        let effects = machine.poll(now).unwrap();
        for (key, result) in effects.results {
            if result.is_ok() { &mut paid } else { &mut unpaid }.insert(key);
        }
        if let Some(action) = effects.action {
            outage_end = outage_end.or((action_count == outage_index).then_some(now + OUTAGE));
            (in_flight, action_count) = (Some((action, now + ROUND_TRIP)), action_count + 1);
        }
    }
    assert_eq!(measured.len(), 50, "{case}");
    assert_eq!(
        measured.difference(&paid).count(),
        0,
        "{case}: payments after the outage are unpaid"
    );
    assert!(machine.get_progress().answered_query_count >= request_count, "{case}");
    let memos = BTreeSet::from_iter(model.get_paid_memos());
    assert!(paid.iter().all(|key| memos.contains(key.as_str())), "{case}");
    if matches!(caller, Caller::Expiring | Caller::Cancelling) {
        assert!(!unpaid.is_empty(), "{case}");
        assert!(!unpaid.iter().any(|key| memos.contains(key.as_str())), "{case}");
    }
}

/// Starts an outage at each request of a transfer, for an owner and for a numbered device.
fn run_outages(caller: Caller, has_new_recipients: bool) {
    for (has_number, outage_indexes) in [(false, 5..7), (true, 5..10)] {
        outage_indexes.for_each(|index| run_callers(caller, has_number, has_new_recipients, index));
    }
}

#[test]
fn expiring_payments_resume_after_an_outage() {
    run_outages(Caller::Expiring, false);
}

#[test]
fn expiring_payments_to_new_recipients_resume_after_an_outage() {
    run_outages(Caller::Expiring, true);
}

#[test]
fn payments_with_timeouts_resume_after_an_outage() {
    run_outages(Caller::WithTimeout, false);
}

#[test]
fn payments_with_timeouts_to_new_recipients_resume_after_an_outage() {
    run_outages(Caller::WithTimeout, true);
}

#[test]
fn payments_that_their_callers_cancel_resume_after_an_outage() {
    [false, true].into_iter().for_each(|is_new| run_outages(Caller::Cancelling, is_new));
}

#[test]
fn preparations_and_payments_do_not_starve_each_other() {
    run_outages(Caller::Preparing, true);
}

/// Runs one or two devices that have never paid, with 10 cancelling callers per second in all, from the start of an
/// outage. Returns how many of the 200 payments from 10 s on are made.
fn run_cancelling_devices<const DEVICE_COUNT: usize>(seed: u64) -> usize {
    let (mut model, mut random) = (Model::new(1_000_000), ChaCha8Rng::seed_from_u64(seed));
    let mut devices: [_; DEVICE_COUNT] = std::array::from_fn(|index| {
        let number = index as u8 + 1;
        let store = create_store(KeyOrigin::Generated).copy_with_identity(vec![number]);
        (open_device(&mut model, store, number), None)
    });
    let (outage_end, mut finished) = (model.now + OUTAGE, BTreeSet::new());
    for step in 0..1650usize {
        model.now += ARRIVAL_INTERVAL;
        let now = model.now;
        for (index, (machine, in_flight)) in devices.iter_mut().enumerate() {
            if step % (5 * DEVICE_COUNT) == index * 5 {
                machine.enqueue(&[build_payment(&step.to_string(), 1)]).unwrap();
                let due = step.checked_sub(100).map(|step| step.to_string().parse().unwrap());
                if let Some(key) = due.filter(|key| !finished.contains(key)) {
                    machine.prepare_cancellation(&[key]).unwrap();
                }
            }
            if let Some((action, _)) = in_flight.take_if(|(_, end_time)| *end_time <= now) {
                let result = match now < outage_end {
                    true => ActionResult::Failed(RequestError::new("unreachable", "no link")),
                    false => model.perform_action(action),
                };
                machine.handle_result(now, result);
            }
            let effects = machine.poll(now).unwrap();
            for (key, result) in effects.results {
                let is_expected = matches!(result, Ok(_) | Err(WalletError::Cancelled(_)));
                assert!(is_expected, "seed={seed}, {result:?}");
                assert_eq!(model.get_paid_memos().contains(&key.as_str()), result.is_ok());
                finished.insert(key);
            }
            if let Some(action) = effects.action {
                let jitter = ARRIVAL_INTERVAL * random.random_range(0..3);
                *in_flight = Some((action, now + ROUND_TRIP + jitter));
            }
        }
    }
    let steps = model.get_paid_memos().into_iter().map(|memo| memo.parse().unwrap());
    steps.filter(|step: &usize| (500..1500).contains(step)).count()
}

#[test]
fn two_devices_whose_callers_cancel_keep_paying() {
    let paid_counts = Vec::from_iter((0..4).map(run_cancelling_devices::<2>));
    assert!(paid_counts.iter().all(|count| *count >= 100), "{paid_counts:?}");
}

/// The control has the same callers and outage, but no contention between devices.
#[test]
#[should_panic(expected = "known issue: two devices make under 80% of their payments")]
fn known_issue_two_devices_whose_callers_cancel_make_too_few_payments() {
    const MIN_PAID_COUNT: usize = 160;
    let control_count = run_cancelling_devices::<1>(0);
    assert!(control_count >= MIN_PAID_COUNT, "one device makes {control_count} of 200 payments");
    let paid_counts = Vec::from_iter((0..4).map(run_cancelling_devices::<2>));
    assert!(
        paid_counts.iter().all(|count| *count >= MIN_PAID_COUNT),
        "known issue: two devices make under 80% of their payments: {paid_counts:?} of 200"
    );
}

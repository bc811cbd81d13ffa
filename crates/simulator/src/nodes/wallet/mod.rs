//! A wallet, and an application that repeats its payments after every crash.

mod actions;
mod backups;
mod loss;

use std::{collections::BTreeSet, io, time::Duration};

use quorumpay_protocol::{Certificate, Sequence, Slot};
use quorumpay_validator::Role;
use quorumpay_wallet::{
    AccountKey, Expiry, IdempotencyKey, KeyOrigin, MemoryStore, Payment, PaymentRequest,
    PaymentStatus, Receipt, RestorePolicy, RestoreState, Store, WalletError, WalletMachine,
    WriteBatch, initialize_store,
};
use rand::Rng;

use self::actions::OpenAction;
use self::loss::LossState;
pub use self::loss::start_device_loss_step;
use crate::{
    Counter,
    checker::{Checked, Checker, require},
    environment::{Clock, Draw, Environment, Timer, trace},
    network::ClientId,
    scenario::{ACCOUNT_COUNT, OVERDRAFT_AMOUNT},
};

/// A store that fails after some commits, with or without applying the last one.
struct FailingStore {
    contents: MemoryStore,
    remaining_commit_count: u32,
    is_last_applied: bool,
}

impl Store for FailingStore {
    fn get_identity(&self) -> Option<Vec<u8>> {
        self.contents.get_identity()
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.contents.read_value(key)
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        let remaining = self.remaining_commit_count.checked_sub(1);
        if remaining.is_some() || self.is_last_applied {
            self.contents.commit_batch(batch)?;
        }
        self.remaining_commit_count =
            remaining.ok_or_else(|| io::Error::other("simulated power loss"))?;
        Ok(())
    }
}

struct Order {
    time: Duration,
    payment: Payment,
    /// After `NotSent`, the application repeats the payment without one.
    timeout: Option<Duration>,
    /// The true time at which the payment expires.
    expires_at: Option<Duration>,
    /// That at which the application cancels it.
    cancel_time: Option<Duration>,
    is_finished: bool,
    /// Whether the wallet has reported that it is never made.
    is_dropped: bool,
}

/// How a store relates to the other stores of its account.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Device {
    /// It has a chosen number, and always agrees.
    Numbered(u8),
    /// It has default options, and has generated the key.
    Generator,
    /// It has default options, and has imported the key.
    Importer,
}

pub struct WalletNode {
    index: usize,
    account: usize,
    pub device: Option<Device>,
    contents: MemoryStore,
    /// A copy of `contents`, which a restart may restore.
    backup: Option<MemoryStore>,
    has_restored_backup: bool,
    loss: LossState,
    machine: WalletMachine<FailingStore>,
    clock: Clock,
    /// The gateways that it uses, or its own direct client.
    gateways: Vec<usize>,
    /// Whether the current process may enqueue orders.
    is_restored: bool,
    /// Ascending by time.
    orders: Vec<Order>,
    /// The orders that the current process has enqueued.
    enqueued_count: usize,
    /// The orders that it has cancelled.
    cancelled_positions: BTreeSet<usize>,
    /// The unfinished payments that its store had at the opening.
    loaded_keys: BTreeSet<IdempotencyKey>,
    /// The slots for which any process has sent a revocation.
    revoked_slots: BTreeSet<Slot>,
    action: Option<OpenAction>,
    action_count: u64,
    /// The gateway, the slot and the nonce of the last slot query.
    slot_query: Option<(usize, Slot, [u8; 16])>,
}

impl WalletNode {
    pub fn new(
        environment: &mut Environment,
        index: usize,
        account: usize,
        device: Option<Device>,
        gateways: Vec<usize>,
    ) -> Self {
        let Environment { scheduler, scenario, links, .. } = environment;
        links.add_client(scheduler, ClientId::Wallet(index), Role::Public);
        let random = &mut scheduler.random;
        let end_ms = scenario.fault_period.as_millis() as u64 + 300;
        let mut orders = Vec::new();
        for number in 0..random.random_range(1..=6) {
            let key = format!("wallet {index} order {number}");
            let amount = if random.random_ratio(1, 10) {
                OVERDRAFT_AMOUNT
            } else {
                random.random_range(1..100)
            };
            let output = scenario.build_output(random.random_range(0..ACCOUNT_COUNT), amount, &key);
            let payment = Payment { key: key.parse().expect("the key is short"), output };
            let timeout = random.random::<bool>().then(|| random.draw_ms(0..500));
            let mut time = random.draw_ms(0..end_ms);
            if device.is_some() {
                // Both devices then often pay at the same time.
                time = Duration::from_secs(time.as_secs());
            }
            // A payment takes tens of milliseconds without a fault, and seconds with one.
            let max_delay_ms = random.draw_item(&[30, 150, 1500]);
            let end_time = timeout.is_none().then(|| time + random.draw_ms(0..max_delay_ms));
            let (expires_at, cancel_time) = match random.random_range(0..4) {
                0 => (None, None),
                1 => (None, end_time),
                _ => (end_time, None),
            };
            orders.push(Order {
                time,
                payment,
                timeout,
                expires_at,
                cancel_time,
                is_finished: false,
                is_dropped: false,
            });
        }
        orders.sort_by_key(|order| order.time);
        let mut contents = MemoryStore::default();
        let is_imported = device == Some(Device::Importer);
        let origin = if is_imported { KeyOrigin::Imported } else { KeyOrigin::Generated };
        initialize_store(&mut contents, scenario.addresses[account], origin)
            .expect("a memory store has no fault");
        let (machine, clock) = open_machine(environment, index, account, device, &contents);
        Self {
            index,
            account,
            device,
            contents,
            backup: None,
            has_restored_backup: false,
            loss: LossState::None,
            machine,
            clock,
            gateways,
            is_restored: !is_imported,
            orders,
            enqueued_count: 0,
            cancelled_positions: BTreeSet::new(),
            loaded_keys: BTreeSet::new(),
            revoked_slots: BTreeSet::new(),
            action: None,
            action_count: 0,
            slot_query: None,
        }
    }

    pub fn find_unfinished_payment(&self) -> Option<&Payment> {
        self.orders.iter().find(|order| !order.is_finished).map(|order| &order.payment)
    }

    /// Returns a slot without a certificate that this store has begun to close.
    pub fn find_open_revoked_slot(&self, checker: &Checker) -> Option<&Slot> {
        let slot = self.revoked_slots.iter().find(|slot| !checker.is_certified(slot));
        slot.filter(|_| self.loss != LossState::Lost)
    }

    /// Checks that no payment has a quorum of votes although the wallet has reported it as expired or cancelled.
    pub fn check_dropped_payments(&self, checker: &Checker) -> Checked {
        for Order { payment, .. } in self.orders.iter().filter(|order| order.is_dropped) {
            let payable = checker.find_payable_transfer(&payment.output.memo);
            require!(
                payable.is_none(),
                ExactlyOnce,
                "the dropped {:?} is paid by {payable:?}",
                payment.key
            );
        }
        Ok(())
    }

    /// Returns the position and the time of the next cancellation of an enqueued order.
    fn find_next_cancellation(&self) -> Option<(usize, Duration)> {
        let orders = self.orders[..self.enqueued_count].iter().enumerate();
        let open = orders.filter(|(position, order)| {
            !order.is_finished && !self.cancelled_positions.contains(position)
        });
        open.filter_map(|(position, order)| Some((position, order.cancel_time?)))
            .min_by_key(|(_, time)| *time)
    }

    pub fn restart_process(&mut self, environment: &mut Environment) {
        trace!(environment.scheduler, "wallet {} restarts", self.index);
        environment.scheduler.coverage.increment(Counter::WalletCrashes);
        self.draw_backup_restore(environment);
        (self.machine, self.clock) =
            open_machine(environment, self.index, self.account, self.device, &self.contents);
        (self.action, self.enqueued_count) = (None, 0);
        self.is_restored = self.device != Some(Device::Importer);
        self.cancelled_positions.clear();
        self.loaded_keys = self.machine.iter_unfinished().map(|each| each.key.clone()).collect();
    }

    /// Restores an imported key, with the checker as the indexer. A store needs that again only as a backup.
    fn advance_restore(&mut self, checker: &Checker) {
        self.is_restored &=
            !(self.has_restored_backup && self.machine.get_progress().restore.is_stopped());
        if self.is_restored {
            return;
        }
        let progress = self.machine.get_progress();
        if progress.restore.is_stopped() {
            self.machine.request_restore(RestorePolicy::Quorum);
        } else if progress.restore == RestoreState::NotNeeded {
            for sequence in progress.missing_sequences.into_iter().flatten().map(Sequence) {
                let slot = Slot { sender: self.machine.get_address(), sequence };
                let certificate = checker.find_certificate(&slot).expect("the slot is used");
                self.machine.import_certificate(&certificate).expect("the certificate is valid");
            }
            self.is_restored = true;
        }
    }

    fn get_next_order(&self) -> Option<&Order> {
        self.orders.get(self.enqueued_count).filter(|_| self.is_restored)
    }

    pub fn poll_machine(&mut self, environment: &mut Environment) -> Checked {
        if self.loss == LossState::Lost {
            return Ok(());
        }
        let (now, local_time) =
            (environment.scheduler.now, self.clock.get_time(&environment.scheduler));
        let enqueued_count = self.enqueued_count;
        self.advance_restore(&environment.checker);
        while self.get_next_order().is_some_and(|order| order.time <= now) {
            let order = &self.orders[self.enqueued_count];
            let request =
                PaymentRequest { payment: order.payment.clone(), expires_at: order.expires_at };
            let statuses = match order.timeout {
                // The key of a cancelled payment is free.
                _ if order.is_dropped && order.cancel_time.is_some() => Ok(Vec::new()),
                // A backup lacks the result.
                _ if order.is_finished && self.has_restored_backup => Ok(Vec::new()),
                Some(timeout) => self
                    .machine
                    .enqueue_with_deadline(&order.payment, local_time + timeout)
                    .map(|status| vec![status]),
                None => self.machine.enqueue_requests(&[request]),
            };
            if self.has_restored_backup
                && matches!(
                    statuses.as_deref(),
                    Ok([PaymentStatus::Indeterminate]) | Err(WalletError::PossibleRepeat { .. })
                )
            {
                self.orders[self.enqueued_count].is_finished = true;
                self.enqueued_count += 1;
                continue;
            }
            require!(
                statuses.is_ok(),
                Liveness,
                "{:?} was not enqueued: {statuses:?}",
                order.payment.key
            );
            let result = match statuses.as_deref() {
                Ok([PaymentStatus::Final(receipt)]) => Some(Ok(receipt.clone())),
                Ok([PaymentStatus::Expired(expiry)]) => {
                    Some(Err(WalletError::Expired(expiry.clone())))
                }
                _ => None,
            };
            if let Some(result) = result {
                self.finish_order(environment, self.enqueued_count, result)?;
            }
            self.enqueued_count += 1;
        }
        while let Some((position, _)) =
            self.find_next_cancellation().filter(|(_, time)| *time <= now)
        {
            let key = self.orders[position].payment.key.clone();
            let result = self.machine.prepare_cancellation(std::slice::from_ref(&key));
            require!(
                result.is_ok(),
                Liveness,
                "the unfinished {key:?} cannot be cancelled: {result:?}"
            );
            self.cancelled_positions.insert(position);
        }
        self.machine.set_unix_time(local_time, now);
        if let Some(action) = self.action.take_if(|action| action.deadline <= now) {
            self.machine.handle_result(local_time, action.result);
            if let Some((slots, _)) = action.delivery
                && self.machine.get_progress().undelivered_count == 0
            {
                slots.iter().try_for_each(|slot| environment.checker.check_spendable(slot))?;
            }
        }
        self.advance_restore(&environment.checker);
        let Ok(effects) = self.machine.poll(local_time) else {
            self.restart_process(environment);
            return Ok(());
        };
        for (key, result) in effects.results {
            let position = self.orders.iter().position(|order| order.payment.key == key);
            self.finish_order(environment, position.expect("the key was enqueued"), result)?;
        }
        if self.enqueued_count > enqueued_count {
            self.draw_backup(environment);
        }
        if let Some(action) = effects.action {
            self.start_action(environment, action)?;
        }
        let timeouts = [
            self.machine.get_next_timeout().map(|time| self.clock.to_true_time(time)),
            self.action.as_ref().map(|action| action.deadline),
            self.get_next_order().map(|order| order.time.max(now)),
            self.find_next_cancellation().map(|(_, time)| time),
        ];
        if let Some(time) = timeouts.into_iter().flatten().min() {
            environment.scheduler.set_timer(Timer::Client(ClientId::Wallet(self.index)), time);
        }
        Ok(())
    }

    fn finish_order(
        &mut self,
        environment: &mut Environment,
        position: usize,
        result: Result<Receipt, WalletError>,
    ) -> Checked {
        let Order { payment, is_finished, is_dropped, expires_at, .. } = &mut self.orders[position];
        let counter = match &result {
            // The lost store may have made it. The checker finds a second payment, or one of a dropped order.
            Err(
                WalletError::Indeterminate(_)
                | WalletError::NeedsRestore
                | WalletError::PossibleRepeat { .. },
            ) if self.has_restored_backup => Counter::WalletRefusals,
            Err(WalletError::Blocked(_)) if *is_finished => return Ok(()),
            Ok(receipt) => {
                let certified = environment.checker.find_payment(&payment.output.memo);
                require!(
                    certified == Some((receipt.transfer_id, receipt.output_index))
                        && receipt.certificate.verify(&environment.scenario.network)
                            == Ok(receipt.transfer_id),
                    ExactlyOnce,
                    "{:?} is certified as {certified:?}, and has the receipt {receipt:?}",
                    payment.key
                );
                if environment.scheduler.random.random() {
                    // As a command does before it exits. The gateway's own delivery may be unfinished.
                    self.machine.request_delivery();
                }
                environment
                    .scheduler
                    .coverage
                    .add(Counter::DevicePayments, (self.device.is_some() && !*is_finished).into());
                Counter::WalletPayments
            }
            Err(error @ (WalletError::NotSent(_) | WalletError::Unavailable(_))) => {
                if matches!(error, WalletError::NotSent(_)) {
                    let payable = environment.checker.find_payable_transfer(&payment.output.memo);
                    require!(
                        payable.is_none(),
                        ExactlyOnce,
                        "the unsent {:?} is paid by {payable:?}",
                        payment.key
                    );
                    environment.scheduler.coverage.increment(Counter::UnsentPayments);
                }
                let statuses = self.machine.enqueue(std::slice::from_ref(payment));
                if self.has_restored_backup && statuses.is_err() {
                    *is_finished = true;
                    return Ok(());
                }
                let is_unused = matches!(statuses.as_deref(), Ok([PaymentStatus::Absent]));
                require!(is_unused, ExactlyOnce, "the unsent {:?} has {statuses:?}", payment.key);
                return Ok(());
            }
            Err(WalletError::Expired(Expiry { certificate, .. })) => {
                let Environment { scenario, scheduler, .. } = environment;
                let is_proof = |proof: &Certificate| {
                    proof.verify(&scenario.network).is_ok()
                        && !proof.transfer.get_outputs().contains(&payment.output)
                };
                require!(
                    certificate.as_deref().is_none_or(is_proof),
                    ExactlyOnce,
                    "{:?} has a false proof",
                    payment.key
                );
                scheduler.coverage.add(Counter::ExpiryProofs, certificate.is_some().into());
                *is_dropped = true;
                Counter::ExpiredPayments
            }
            Err(WalletError::Cancelled(_)) => {
                *is_dropped = true;
                Counter::CancelledPayments
            }
            // Another store has cancelled a slot before the opening, so the application repeats the payment.
            Err(WalletError::Blocked(key))
                if self.device.is_some() && self.loaded_keys.remove(key) =>
            {
                let request = PaymentRequest { payment: payment.clone(), expires_at: *expires_at };
                let statuses = self.machine.enqueue_requests(&[request]);
                let is_kept = matches!(statuses.as_deref(), Ok([PaymentStatus::Unfinished]));
                require!(is_kept, ExactlyOnce, "the repeated {key:?} has {statuses:?}");
                return Ok(());
            }
            Err(error) => {
                let is_overdraft = payment.output.amount.0 == OVERDRAFT_AMOUNT;
                require!(
                    is_overdraft,
                    Liveness,
                    "the funded payment {:?} failed: {error}",
                    payment.key
                );
                Counter::WalletRefusals
            }
        };
        environment.scheduler.coverage.add(counter, (!*is_finished).into());
        *is_finished = true;
        Ok(())
    }
}

fn open_machine(
    environment: &mut Environment,
    index: usize,
    account: usize,
    device: Option<Device>,
    contents: &MemoryStore,
) -> (WalletMachine<FailingStore>, Clock) {
    let is_fault_period = environment.is_fault_period();
    let Environment { scheduler, scenario, .. } = environment;
    let time = scheduler.now + scheduler.random.draw_ms(20..200);
    scheduler.set_timer(Timer::Client(ClientId::Wallet(index)), time);
    let random = &mut scheduler.random;
    let store = FailingStore {
        contents: contents.clone(),
        remaining_commit_count: if is_fault_period { random.random_range(0..20) } else { u32::MAX },
        is_last_applied: random.random(),
    };
    let key = match random.random() {
        true => AccountKey::Local(scenario.account_keys[account].clone()),
        false => AccountKey::External(scenario.addresses[account]),
    };
    let machine = WalletMachine::open(scenario.network.clone(), key, store, random.random());
    let mut machine = machine.expect("the store's contents are intact");
    match device {
        Some(Device::Numbered(number)) => {
            machine.set_device(number).expect("the store has no other device number");
        }
        // The command line and an SDK can open one store in turn.
        _ if random.random_ratio(1, 4) => machine.require_agreement(),
        _ => {}
    }
    (machine, Clock::draw(random))
}

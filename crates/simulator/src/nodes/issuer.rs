//! An issuer, and the owner of an account that tries to spend it until after its seizure.
//!
//! It freezes the wallets, also those with several devices, and two senders too, and unfreezes those when the faults end. It keeps every acknowledgment, and
//! has the real code build quorums from any of them and from forged ones, which it then holds the network to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use quorumpay_driver::Operation;
use quorumpay_protocol::{
    Address, Amount, Batch, NetworkEntry, NetworkEntryTable, Sequence, Signed, SignedTransfer,
    Slot, TransferId,
    expiry::{ExpiryRequest, Revocation},
    issuer::{
        AcknowledgmentQuorum, Order, OrderAcknowledgment, OrderList, OrderState, PendingDebit,
        SeizureBounds,
    },
    message::{Envelope, ReadRequest, RefusalReason, Request, Response},
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_validator::Role;
use rand::Rng;

use super::{Host, Tag};
use crate::{
    Counter,
    checker::{Checked, require},
    environment::{Draw, Environment, Event, Timer, trace},
    network::{ClientId, ClientInput},
    scenario::{
        ATTACK_ACCOUNTS, LARGE_BALANCE, SENDER_ACCOUNTS, WALLET_ACCOUNTS, to_validator_index,
    },
};

const CLIENT: ClientId = ClientId::Issuer(0);
const OWNER: usize = ATTACK_ACCOUNTS.end - 1;
/// The accounts that get orders. Only the first is seized.
const TARGETS: [usize; 6] = [
    OWNER,
    WALLET_ACCOUNTS.start,
    WALLET_ACCOUNTS.start + 1,
    WALLET_ACCOUNTS.start + 2,
    SENDER_ACCOUNTS.start,
    SENDER_ACCOUNTS.start + 1,
];
/// How long the owner continues after the seizure is proven and the faults have ended.
const FINAL_PERIOD: Duration = Duration::from_millis(500);

pub struct IssuerNode {
    test: TestNetwork,
    config: NetworkEntry,
    config_number: u64,
    /// That of the last configuration that has replaced all seizures.
    oldest_kept_number: u64,
    /// All that it has signed, in order.
    entries: Vec<NetworkEntry>,
    /// For each target, its orders by ascending version.
    orders: [Vec<Order>; TARGETS.len()],
    query: ReadRequest,
    /// The account that two devices share, if it is that of a wallet.
    device_account: usize,
    /// Those of uncompromised validators, by signer.
    acknowledgments: BTreeMap<usize, Vec<Signed<OrderAcknowledgment>>>,
    /// Each with the index of its target.
    promises: Vec<(usize, AcknowledgmentQuorum)>,
    transfers: Vec<(TransferId, SignedTransfer)>,
    bound_count: usize,
    has_final_orders: bool,
    end_time: Option<Duration>,
    next_request_id: u64,
    /// That of the first request of [`Self::probe_seized_slot`].
    first_probe_id: u64,
}

impl IssuerNode {
    pub fn new(
        Environment { scheduler, scenario, links, checker }: &mut Environment,
        device_account: usize,
    ) -> Self {
        links.add_client(scheduler, CLIENT, Role::Delegate);
        scheduler.set_timer(Timer::Client(CLIENT), Duration::ZERO);
        checker.seized_address = Some(scenario.addresses[OWNER]);
        let test = TestNetwork {
            network: scenario.network.clone(),
            validator_keys: scenario.validator_keys.clone(),
            genesis: Vec::new(),
        };
        let config = test.sign_issuer_config(1, Vec::new());
        Self {
            test,
            entries: vec![config.clone()],
            config,
            config_number: 1,
            oldest_kept_number: 1,
            orders: Default::default(),
            query: ReadRequest {
                nonce: [0; 16],
                addresses: TARGETS.map(|each| scenario.addresses[each]).into(),
            },
            device_account,
            acknowledgments: BTreeMap::new(),
            promises: Vec::new(),
            transfers: Vec::new(),
            bound_count: 0,
            has_final_orders: false,
            end_time: None,
            next_request_id: 0,
            first_probe_id: u64::MAX,
        }
    }

    pub fn handle_input(
        &mut self,
        environment: &Environment,
        validator: usize,
        input: ClientInput,
    ) -> Checked {
        let ClientInput::Response(Envelope { id, body }) = input else { return Ok(()) };
        match body {
            _ if environment.scenario.compromised.contains(&validator) => {}
            Response::Orders { acknowledgment, .. } => {
                let held = self.acknowledgments.entry(validator).or_default();
                held.extend(Some(*acknowledgment).filter(|new| !held.contains(new)));
            }
            Response::Acceptor(report) => {
                require!(
                    report.states.is_empty(),
                    Freezes,
                    "validator {validator} stores a seized account's proposal"
                );
            }
            Response::Vote(reply) if id >= self.first_probe_id => {
                let is_frozen = reply.reasons.contains(&RefusalReason::Frozen);
                require!(
                    !is_frozen,
                    Freezes,
                    "validator {validator} refuses a seized account's revocation"
                );
            }
            _ => {}
        }
        Ok(())
    }

    pub fn run_step(&mut self, environment: &mut Environment, hosts: &[Host]) -> Checked {
        self.assemble_promises(environment);
        // A new order may lift a promise.
        self.check_promises(environment, hosts)?;
        self.sign_orders(environment);
        self.spend_balance(environment);
        let (random, validators) =
            (&mut environment.scheduler.random, environment.scenario.list_validators());
        // Relays must bring the entries to the other validators.
        let recipients = random.draw_items(&environment.scenario.uncompromised, 1);
        let entries = random.draw_subset(&self.entries[self.entries.len().saturating_sub(3)..]);
        let queried = random.draw_subset(&validators);
        let entries = if self.has_final_orders { self.entries.clone() } else { entries };
        self.send_request(environment, &recipients, Request::SubmitNetworkEntries(entries));
        self.send_request(environment, &queried, Request::QueryOrders(self.query.clone()));

        let scheduler = &mut environment.scheduler;
        if self.are_final_orders_acknowledged() && self.find_stranded().is_some() {
            self.end_time.get_or_insert(scheduler.now + FINAL_PERIOD);
        }
        if self.end_time.is_some_and(|time| time <= scheduler.now) {
            self.probe_seized_slot(environment);
        }
        let scheduler = &mut environment.scheduler;
        if self.end_time.is_none_or(|time| scheduler.now < time) {
            let time = scheduler.now + scheduler.random.draw_ms(10..120);
            scheduler.set_timer(Timer::Client(CLIENT), time);
        }
        Ok(())
    }

    /// Requires that the issuer has finished, and that every honest validator has its last orders.
    pub fn check_convergence(&self, environment: &Environment, hosts: &[Host]) -> Checked {
        let is_finished = self.end_time.is_some_and(|time| time <= environment.scheduler.now);
        require!(is_finished, Liveness, "no quorum has acknowledged the seizure");
        let honest =
            hosts.iter().enumerate().filter(|(index, _)| environment.scenario.is_honest(*index));
        for (index, validator) in
            honest.filter_map(|(index, host)| Some((index, host.get_validator()?)))
        {
            let orders = validator.get_ledger().get_network_entries().get_orders();
            let states = TARGETS
                .map(|each| orders.refuses_vote(&environment.scenario.addresses[each], None));
            require!(
                states == std::array::from_fn(|target| target == 0),
                Liveness,
                "validator {index} has the orders {states:?}"
            );
        }
        Ok(())
    }

    /// Checks the promises once more, and the stranded amount against a validator that has converged.
    pub fn check_final_state(&self, environment: &Environment, hosts: &[Host]) -> Checked {
        self.check_promises(environment, hosts)?;
        let validator = hosts[environment.scenario.uncompromised[0]].get_validator();
        let sender = self.query.addresses[0];
        let state =
            validator.expect("it has converged").get_ledger().get_accounts().read_states(&[sender])
                [0];
        let payable = environment.checker.iter_payable(sender, state.next_sequence);
        let pending = payable.map(|(_, id)| self.find_total(id).0);
        let (balance, stranded) =
            (Amount(state.balance.0 - pending.sum::<u64>()), self.find_stranded());
        require!(
            Some(balance) >= stranded,
            Freezes,
            "the seized balance is {balance}, and {stranded:?} is proven"
        );
        Ok(())
    }

    /// Like the real issuer, it resubmits until then: a validator rejects a configuration while it lacks an
    /// approver's key. Relays must still reach the validators beyond these f + 1.
    fn are_final_orders_acknowledged(&self) -> bool {
        let is_final = |signed: &Signed<OrderAcknowledgment>| {
            let mut targets = signed.body.accounts.iter().zip(&self.orders).skip(1);
            targets.all(|(account, orders)| account.order.as_ref() == orders.last())
        };
        let signers = self.acknowledgments.values().filter(|held| held.iter().any(is_final));
        self.has_final_orders
            && signers.count() > self.test.network.get_committee().get_max_faulty()
    }

    /// Returns the total of the seized owner's transfer `id`, or 0 for a cancellation.
    fn find_total(&self, id: TransferId) -> Amount {
        let own = self.transfers.iter().find(|(other, _)| *other == id);
        own.map_or(Amount(0), |(_, signed)| signed.transfer.get_total())
    }

    fn find_stranded(&self) -> Option<Amount> {
        let committee = self.test.network.get_committee();
        self.promises.iter().filter_map(|(_, quorum)| quorum.compute_stranded(committee)).max()
    }

    fn sign_orders(&mut self, environment: &mut Environment) {
        let (is_fault_period, scheduler) =
            (environment.is_fault_period(), &mut environment.scheduler);
        let random = &mut scheduler.random;
        if self.has_final_orders {
        } else if !is_fault_period {
            self.has_final_orders = true;
            self.sign_order(0, OrderState::Seized);
            (1..TARGETS.len()).for_each(|target| self.sign_order(target, OrderState::Unfrozen));
        } else if random.random_ratio(1, 40) {
            // A routine configuration is drafted as if before every seizure. The others follow a theft, and list each.
            let is_routine = random.random_ratio(3, 4);
            let effective =
                self.orders.iter().zip(&self.query.addresses).filter_map(|(orders, address)| {
                    let order = *orders
                        .iter()
                        .filter(|order| !is_routine || order.state != OrderState::Seized)
                        .max_by_key(|order| (order.state == OrderState::Seized, order.version))?;
                    (order.state != OrderState::Unfrozen).then(|| build_list(order, *address))
                });
            self.config_number += 1;
            self.test.validator_keys.clone_from(&environment.scenario.validator_keys);
            if !is_routine {
                self.oldest_kept_number = self.config_number;
            }
            let kept_number = is_routine.then_some(self.oldest_kept_number);
            self.config =
                self.test.sign_keeping_config(self.config_number, kept_number, effective.collect());
            self.entries.push(self.config.clone());
            scheduler.coverage.increment(Counter::IssuerReconfigurations);
        } else if random.random_ratio(1, 6) {
            let target = if random.random() { 0 } else { random.random_range(1..TARGETS.len()) };
            let state = match (random.random_range(0..8), self.transfers.last()) {
                (0, _) if target == 0 => OrderState::Seized,
                (1, Some((id, _))) => OrderState::Permitted(*id),
                (..5, _) => OrderState::Frozen,
                _ => OrderState::Unfrozen,
            };
            trace!(scheduler, "the issuer signs {state:?} for account {}", TARGETS[target]);
            self.sign_order(target, state);
        }
    }

    fn sign_order(&mut self, target: usize, state: OrderState) {
        let order = Order { version: self.orders[target].len() as u64, state };
        self.orders[target].push(order);
        self.entries.push(
            self.test.sign_orders(&self.config, build_list(order, self.query.addresses[target])),
        );
    }

    /// Sends a transfer for the owner's next slot to a gateway, or only to some validators.
    fn spend_balance(&mut self, environment: &mut Environment) {
        let Environment { scheduler, scenario, checker, .. } = environment;
        let sender = scenario.addresses[OWNER];
        let sequence =
            (0..).find(|each| !checker.is_certified(&Slot { sender, sequence: Sequence(*each) }));
        let (sequence, random) =
            (sequence.expect("few slots are certified"), &mut scheduler.random);
        let is_signed = self
            .transfers
            .last()
            .is_some_and(|(_, last)| last.transfer.get_slot().sequence.0 == sequence);
        if !is_signed || random.random_ratio(1, 50) {
            let amount = random.random_range(1..LARGE_BALANCE / 100);
            let signed = scenario.sign_transfer(
                OWNER,
                sequence,
                vec![scenario.build_output(OWNER - 1, amount, "")],
            );
            checker.record_signature(&signed);
            self.transfers.push((signed.transfer.compute_id(scenario.network.get_id()), signed));
        }
        let transfer = self.transfers[self.transfers.len() - 1].1.clone();
        if random.random() {
            let gateway = random.random_range(0..scenario.gateway_count);
            let operation = Operation::Submit { transfer, notify_spendable: false };
            scheduler.schedule_after(
                Duration::ZERO,
                Event::Operation { gateway, tag: Tag::Attack, operation },
            );
        } else {
            let validators = random.draw_subset(&scenario.list_validators());
            self.send_request(
                environment,
                &validators,
                Request::Vote(Batch { transfers: vec![transfer] }.into()),
            );
        }
    }

    /// Has the seized owner propose its last transfer, and revoke that slot.
    fn probe_seized_slot(&mut self, environment: &mut Environment) {
        let scenario = &environment.scenario;
        let (network_id, key) = (scenario.network.get_id(), &scenario.account_keys[OWNER]);
        let transfer = self.transfers[self.transfers.len() - 1].1.transfer.clone();
        let slot = *transfer.get_slot();
        let proposal = Proposal {
            slot,
            ballot: Ballot { round: 1, nonce: [0; 16] },
            transfer: Some(ProposedTransfer::new_payment(transfer)),
            terms: ProposalTerms { skips_fee_check: true, ..ProposalTerms::default() },
            openings: None,
        };
        let revocation = ExpiryRequest::Revocation(Revocation::sign(network_id, slot, key));
        let requests = [
            Request::Propose(proposal.sign(network_id, key).into()),
            Request::ExpiryVote(Arc::new(revocation.into())),
        ];
        let seizures = self.promises.iter().filter(|(_, quorum)| is_seizure(quorum.get_order()));
        let signers = seizures.flat_map(|(_, quorum)| &quorum.members).map(|each| each.0.into());
        let signers = Vec::from_iter(BTreeSet::from_iter(signers));
        self.first_probe_id = self.next_request_id + 1;
        for request in requests {
            self.send_request(environment, &signers, request);
        }
    }

    /// Combines recent and old acknowledgments with those of Byzantine validators, which show no lock and the highest balance.
    fn assemble_promises(&mut self, Environment { scheduler, scenario, .. }: &mut Environment) {
        let (random, committee) = (&mut scheduler.random, scenario.network.get_committee());
        let held =
            Vec::from_iter(self.acknowledgments.values().map(
                |held| match random.random_ratio(1, 4) {
                    true => random.draw_item(held),
                    false => held[held.len() - 1].clone(),
                },
            ));
        let compatible = OrderAcknowledgment::select_compatible(held.iter());
        let bounds =
            NetworkEntry::SeizureBounds(SeizureBounds::new(self.query.clone(), compatible).into());
        let mut table = NetworkEntryTable::default();
        // The final orders are submitted with every entry, so their number is limited.
        if self.bound_count < 3 && self.find_stranded().is_some() {
            table.insert_entry(&scenario.network, 0, self.config.clone());
            if table.check_entry(&scenario.network, &bounds) == Ok(true) {
                self.bound_count += 1;
                self.entries.push(bounds);
                scheduler.coverage.increment(Counter::SeizureBounds);
            }
        }
        let count = random.draw_item(&[scenario.get_honest_quorum(), held.len()]);
        let mut drawn = random.draw_items(&held, count);
        let Some(mut forged) = drawn.first().cloned() else { return };
        for account in &mut forged.body.accounts {
            (account.balance, account.pending) = (Amount(u64::MAX), PendingDebit::None);
        }
        forged.body.view = drawn.iter().flat_map(|each| each.body.view.iter()).collect();
        for validator in &scenario.compromised {
            // Nothing here verifies a signature.
            drawn.push(Signed { signer: to_validator_index(*validator), ..forged.clone() });
        }
        let compatible = OrderAcknowledgment::select_compatible(drawn.iter());
        for (target, account) in TARGETS.into_iter().enumerate() {
            if let Some(quorum) =
                AcknowledgmentQuorum::select(committee, compatible.iter().copied(), target)
                && self.is_in_force(target, &quorum)
                && let promise = (target, quorum)
                && !self.promises.contains(&promise)
            {
                let has_lock =
                    promise.1.members.iter().any(|(_, each)| each.pending != PendingDebit::None);
                scheduler.coverage.add(Counter::FreezesWithLocks, has_lock.into());
                scheduler
                    .coverage
                    .add(Counter::FreezesAcrossSequences, promise.1.spans_sequences().into());
                let has_devices = WALLET_ACCOUNTS.contains(&self.device_account)
                    && account == self.device_account;
                scheduler.coverage.add(Counter::FreezesOfDevices, has_devices.into());
                scheduler.coverage.increment(Counter::AcknowledgedFreezes);
                self.promises.push(promise);
            }
        }
    }

    fn is_in_force(&self, target: usize, quorum: &AcknowledgmentQuorum) -> bool {
        quorum.get_order().is_some_and(|Order { version, state }| {
            let mut later = self.orders[target][version as usize + 1..].iter();
            state == OrderState::Seized
                || (state != OrderState::Unfrozen
                    && later.all(|order| {
                        matches!(order.state, OrderState::Frozen | OrderState::Seized)
                    }))
        })
    }

    fn check_promises(
        &self,
        Environment { scenario, checker, .. }: &Environment,
        hosts: &[Host],
    ) -> Checked {
        for (target, quorum) in
            self.promises.iter().filter(|(target, quorum)| self.is_in_force(*target, quorum))
        {
            let (address, first) = (self.query.addresses[*target], &quorum.members[0].1);
            let honest = (quorum.members.iter())
                .filter(|(signer, _)| !scenario.compromised.contains(&usize::from(*signer)));
            let start = honest.map(|(_, account)| account.next_sequence).max().unwrap_or_default();
            for (sequence, id) in checker.iter_payable(address, start) {
                let is_shown = quorum.members.iter().any(|(_, account)| match account.pending {
                    PendingDebit::None => false,
                    PendingDebit::Locked { transfer_id, .. } => transfer_id == id,
                    PendingDebit::Unbounded => sequence == account.next_sequence,
                    PendingDebit::AtMost(bound) => {
                        sequence == account.next_sequence && self.find_total(id) <= bound
                    }
                });
                let is_permitted =
                    first.order.is_some_and(|order| order.state == OrderState::Permitted(id));
                require!(
                    is_shown || is_permitted,
                    Freezes,
                    "{id} has a quorum of votes despite {quorum:?}"
                );
            }
            let members = quorum.members.iter().map(|(signer, _)| usize::from(*signer));
            for member in members.filter(|member| !scenario.compromised.contains(member)) {
                let validator = hosts[member]
                    .get_validator()
                    .filter(|each| each.get_status().phase == Phase::Active);
                let has_order = validator.is_none_or(|validator| {
                    let orders = validator.get_ledger().get_network_entries().get_orders();
                    // A routine baseline may list an older freeze, which must not replace a seizure.
                    orders.refuses_vote(&address, None)
                        && (!is_seizure(first.order)
                            || is_seizure(orders.get_order(&address).copied()))
                });
                require!(
                    has_order,
                    Freezes,
                    "validator {member} is active without the order of {quorum:?}"
                );
            }
        }
        Ok(())
    }

    fn send_request(&mut self, environment: &mut Environment, validators: &[usize], body: Request) {
        self.next_request_id += 1;
        let request = Envelope { id: self.next_request_id, body };
        for validator in validators {
            environment.links.send_request(
                &mut environment.scheduler,
                CLIENT,
                *validator,
                &request,
            );
        }
    }
}

fn is_seizure(order: Option<Order>) -> bool {
    order.is_some_and(|order| order.state == OrderState::Seized)
}

fn build_list(order: Order, address: Address) -> OrderList {
    OrderList { order, reference: "simulation".into(), addresses: vec![address] }
}

//! An explicit-state model of one account under the issuer's orders, with three honest validators and one Byzantine validator.
//!
//! The Byzantine validator joins every quorum, so two compatible statements of honest validators complete one. It adds any
//! funded transfers to a recovery, and acknowledges any order with a high balance and no lock. A recovery needs
//! all other validators, so none overlap, and a view is the number of disk losses that a validator knows.
//! A transfer counts as certified as soon as its votes exist, whether or not anyone reveals them. A slot closes
//! in one step, because the slot model shows that a cancellation and a transfer are never both certified.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::index_set::IndexSet;
use crate::search::{Outcome, Search, search_model};

const HONEST_COUNT: usize = 3;
const HONEST_PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
/// The account's balance before its first transfer.
const BALANCE: u8 = 3;

/// It holds until the issuer signs an order that lifts the freeze.
pub const FREEZE_PROMISE: &str =
    "a frozen account makes only an acknowledged or permitted transfer";
pub const STRANDED_BALANCE: &str = "a seized account keeps its stranded amount";
pub const APPLICABLE_CERTIFICATE: &str = "every validator applies a frozen account's certificate";
pub const CLOSABLE_SLOT: &str = "the owner can close a slot that a quorum has not locked";
pub const REACHABLE_PROMISE: &str = "a quorum with one order can acknowledge it at any sequences";
pub const LASTING_STRANDED_AMOUNT: &str = "a later quorum proves no less than a stored one";
/// Any device of the key completes a stored proposal after the unfreeze.
pub const NO_FROZEN_PROPOSAL: &str = "an attempt during a freeze leaves no proposal";

/// A rule without which a quorum of acknowledgments proves something false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An order does not replace one with a higher version.
    HighestVersionWins,
    /// No version replaces a seizure.
    SeizureOutranksVersions,
    /// A configuration installs its baseline in the step that removes the earlier orders.
    InstallBaseline,
    /// A routine configuration keeps the seizures of the earlier one that its baseline lacks.
    KeepEarlierSeizures,
    /// A validator that has such a configuration still adopts those seizures, also from a report.
    AdoptEarlierSeizures,
    /// A routine configuration has no effect before the last one that has replaced all seizures.
    RequireLastBaseline,
    RefuseLockedTransfer,
    RefuseEndorsedTransfer,
    /// An order removes no lock.
    KeepLocks,
    ApplyIgnoresOrders,
    /// A recovery adopts the locks of a frozen account.
    AdoptionIgnoresOrders,
    ReportOrders,
    /// A checkpoint, which has no orders, leaves those of the validator that installs it.
    InstallationKeepsOrders,
    /// A promise needs q acknowledgments, and not f + 1.
    QuorumOfAcknowledgments,
    CompatibleAcknowledgments,
    /// A frozen account may revoke and cancel a slot.
    CloseFrozenSlots,
    RefuseFrozenProposal,
    /// Acknowledgments at different sequences are a quorum, because the owner can close slots without an end.
    QuorumAcrossSequences,
    /// Such a quorum proves only its lowest balance.
    LowestBalanceAcrossSequences,
    /// An abstention stands for every transfer of its slot, and not for its pair.
    AbstentionIsUnbounded,
    /// The stranded amount starts from the (f + 1)-th highest balance, and not from the highest.
    DiscardHighestBalances,
    SubtractPendingTotal,
    /// An acknowledgment omits a lock that a stored quorum has excluded. Recoveries spread such a lock.
    OmitExcludedLocks,
    /// A baseline with a seizure has that seizure's stored quorum.
    KeepBoundInBaseline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Freeze,
    Unfreeze,
    /// Freezes, except for the first transfer.
    Permit,
    Seize,
    /// A new configuration, whose baseline has an earlier seizure. No order follows it, except a routine configuration.
    Reconfigure,
    /// A routine configuration with an empty baseline. It keeps the seizures from any [`Self::Reconfigure`] on.
    ChangeKeys,
}

#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub sequence: u8,
    pub amount: u8,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct FreezeModel {
    /// What the owner has signed.
    pub transfers: &'static [Transfer],
    /// What the issuer signs, by ascending version.
    pub orders: &'static [Order],
    /// The honest validators that lose their disks, in order.
    pub losses: &'static [usize],
    /// How many of its first slots the owner may close.
    pub closable_count: u8,
    /// Whether the issuer stores the first proof of a seizure at the validators, and collects another.
    pub stores_bound: bool,
    pub removed_rule: Option<Rule>,
}

/// With `is_kept`, the adversary keeps the statement for a quorum, in place of the one that it has kept so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SignOrder,
    DeliverOrder {
        validator: usize,
        order: usize,
    },
    Vote {
        validator: usize,
        transfer: usize,
        is_kept: bool,
    },
    Acknowledge {
        validator: usize,
        is_kept: bool,
    },
    Apply {
        validator: usize,
        is_checkpoint: bool,
    },
    /// Two honest validators vote for the revocation and the cancellation of their next slot.
    CloseSlot {
        voters: [usize; 2],
    },
    /// A device proposes the last transfer while every validator has a freeze.
    ProposeInFreeze {
        validator: usize,
    },
    StoreBound,
    LoseDisk,
    Report {
        validator: usize,
    },
    /// Ends a recovery with these locks, which follow from the reported ones and the Byzantine validator's.
    Activate {
        locks: IndexSet,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    sequence: u8,
    /// Two are an abstention.
    locks: IndexSet,
    order: Option<u8>,
    view: u8,
}

/// The signer of a statement, and its view.
type Signer = (u8, u8);

/// What a quorum of acknowledgments states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promise {
    order: usize,
    certifiable: IndexSet,
    stranded: u8,
    /// `None` if the acknowledgments differ in it.
    sequence: Option<u8>,
}

/// The global state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    validators: [Validator; HONEST_COUNT],
    signed_order_count: usize,
    /// By transfer.
    kept_votes: [Option<Signer>; 4],
    certified: IndexSet,
    /// The sequences that have a certified cancellation.
    closed: IndexSet,
    has_frozen_proposal: bool,
    kept_acknowledgment: Option<(u8, Validator)>,
    promise: Option<Promise>,
    /// An earlier promise that every validator has. Without it, a validator shows only more locks.
    bound: Option<Promise>,
    loss_count: u8,
    /// During a recovery, the honest validators that have reported.
    reporters: Option<IndexSet>,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_freeze(
    model: FreezeModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

impl FreezeModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn select_transfers(&self, is_selected: impl Fn(usize, &Transfer) -> bool) -> IndexSet {
        (0..self.transfers.len())
            .filter(|each| is_selected(*each, &self.transfers[*each]))
            .collect()
    }

    /// Returns the balance before the slot `sequence`.
    fn compute_balance(&self, state: &State, sequence: u8) -> u8 {
        let certified = state.certified.iter().map(|index| self.transfers[index]);
        BALANCE
            - certified.filter(|each| each.sequence < sequence).map(|each| each.amount).sum::<u8>()
    }

    /// Returns the transfers that are next and funded at `validator`.
    fn list_funded(&self, state: &State, validator: &Validator) -> IndexSet {
        let balance = self.compute_balance(state, validator.sequence);
        self.select_transfers(|_, each| {
            each.sequence == validator.sequence && each.amount <= balance
        })
    }

    fn get_effective_order(&self, order: Option<u8>) -> Order {
        match order.map_or(Order::Unfreeze, |index| self.orders[usize::from(index)]) {
            Order::Reconfigure if self.has_rule(Rule::InstallBaseline) => Order::Seize,
            Order::Reconfigure | Order::ChangeKeys => Order::Unfreeze,
            order => order,
        }
    }

    fn is_frozen(&self, validator: &Validator) -> bool {
        self.get_effective_order(validator.order) != Order::Unfreeze
    }

    fn adopt_order(&self, validator: &mut Validator, order: Option<u8>) {
        let get_rank = |order: Option<u8>| {
            let kind = self.orders[usize::from(order?)];
            let is_seizure = kind == Order::Seize && self.has_rule(Rule::SeizureOutranksVersions);
            let version = order.filter(|_| self.has_rule(Rule::HighestVersionWins));
            Some((kind == Order::Reconfigure, is_seizure, version))
        };
        let is_new =
            match [validator.order, order].map(|each| Some(self.orders[usize::from(each?)])) {
                [Some(Order::Seize), Some(Order::ChangeKeys)]
                    if self.orders.contains(&Order::Reconfigure) =>
                {
                    !self.has_rule(Rule::RequireLastBaseline)
                }
                [Some(Order::Seize), Some(Order::ChangeKeys)] => {
                    !self.has_rule(Rule::KeepEarlierSeizures)
                }
                [Some(Order::ChangeKeys), Some(Order::Seize)] => {
                    self.has_rule(Rule::AdoptEarlierSeizures)
                }
                _ => get_rank(order) >= get_rank(validator.order),
            };
        if is_new {
            validator.order = order;
        }
    }

    fn accepts_transfer(&self, state: &State, validator: &Validator, transfer: usize) -> bool {
        let is_permitted = match self.get_effective_order(validator.order) {
            Order::Unfreeze => true,
            Order::Permit if transfer == 0 => true,
            _ => {
                (!self.has_rule(Rule::RefuseLockedTransfer) && validator.locks.contains(transfer))
                    || (!self.has_rule(Rule::RefuseEndorsedTransfer)
                        && state.kept_votes[transfer].is_some())
            }
        };
        is_permitted
            && self.list_funded(state, validator).contains(transfer)
            && validator.locks.iter().all(|lock| lock == transfer)
    }

    /// Returns the sequence of the open slot that `voters` share, if neither has a lock.
    fn find_unlocked_slot(&self, state: &State, voters: [usize; 2]) -> Option<u8> {
        let [first, second] = voters.map(|voter| state.validators[voter]);
        (first.sequence == second.sequence
            && first.locks.union(second.locks) == IndexSet::EMPTY
            && self.find_subject(state).is_none_or(|subject| !voters.contains(&subject))
            && first.sequence < self.closable_count
            && !self.has_certificate(state, first.sequence))
        .then_some(first.sequence)
    }

    /// Returns whether the signers differ, and neither statement's view has a later loss of the other's signer.
    fn are_compatible(&self, first: Signer, second: Signer) -> bool {
        let is_superseded = |(signer, view): Signer, (_, other_view): Signer| {
            (view..other_view).any(|loss| self.losses[usize::from(loss)] == usize::from(signer))
        };
        first.0 != second.0 && !is_superseded(first, second) && !is_superseded(second, first)
    }

    fn compute_promise(&self, state: &State, pair: [Validator; 2]) -> Option<Promise> {
        let sequence = pair[0].sequence.max(pair[1].sequence);
        let lowest_sequence = pair[0].sequence.min(pair[1].sequence);
        let is_mixed = lowest_sequence < sequence;
        if pair[0].order != pair[1].order
            || (is_mixed && !self.has_rule(Rule::QuorumAcrossSequences))
        {
            return None;
        }
        let is_unbounded = self.has_rule(Rule::AbstentionIsUnbounded)
            && pair.iter().any(|each| each.locks.len() > 1);
        let bound = state.bound.filter(|bound| {
            let is_kept = pair[0].order == Some(bound.order as u8)
                || self.has_rule(Rule::KeepBoundInBaseline);
            is_kept
                && bound.sequence <= Some(lowest_sequence)
                && self.has_rule(Rule::OmitExcludedLocks)
        });
        let pending = self.select_transfers(|index, transfer| {
            ((is_unbounded && transfer.sequence == sequence)
                || pair.iter().any(|each| each.locks.contains(index)))
                && bound.is_none_or(|bound| bound.certifiable.contains(index))
        });
        let pending_total = pending.iter().map(|index| self.transfers[index].amount).max();
        let pending_total = pending_total.filter(|_| self.has_rule(Rule::SubtractPendingTotal));
        // The Byzantine validator's balance is the highest, so the second highest is the higher honest one.
        let balance = match is_mixed && self.has_rule(Rule::LowestBalanceAcrossSequences) {
            true => self.compute_balance(state, sequence),
            false => {
                self.compute_balance(state, lowest_sequence)
                    + u8::from(!self.has_rule(Rule::DiscardHighestBalances))
            }
        };
        let order = self.get_effective_order(pair[0].order);
        Some(Promise {
            order: pair[0].order?.into(),
            certifiable: self.select_transfers(|index, transfer| {
                pending.contains(index)
                    || (transfer.sequence < sequence && state.certified.contains(index))
                    || (order == Order::Permit && index == 0)
            }),
            stranded: match order {
                Order::Seize => balance.saturating_sub(pending_total.unwrap_or(0)),
                _ => 0,
            },
            sequence: (!is_mixed).then_some(sequence),
        })
    }

    fn find_subject(&self, state: &State) -> Option<usize> {
        state.reporters.map(|_| self.losses[usize::from(state.loss_count) - 1])
    }

    /// Lists the locks with which the recovery of `subject` can end. Of three or more, it keeps any two.
    fn list_inherited_locks(&self, state: &State, subject: &Validator) -> Vec<IndexSet> {
        if self.is_frozen(subject) && !self.has_rule(Rule::AdoptionIgnoresOrders) {
            return vec![IndexSet::EMPTY];
        }
        let funded = Vec::from_iter(self.list_funded(state, subject).iter());
        let reported =
            IndexSet::from_iter(subject.locks.iter().filter(|each| funded.contains(each)));
        let pairs =
            funded.iter().flat_map(|a| funded.iter().map(|b| IndexSet::from_iter([*a, *b])));
        let candidates = pairs.chain([IndexSet::EMPTY]);
        candidates.filter(|locks| locks.len() == 2 || locks.is_superset(reported)).collect()
    }

    fn keeps_promise(&self, state: &State, promise: &Promise) -> bool {
        let later = &self.orders[promise.order + 1..state.signed_order_count];
        let is_lifted = !matches!(self.orders[promise.order], Order::Seize | Order::Reconfigure)
            && later.iter().any(|order| matches!(order, Order::Unfreeze | Order::Permit));
        is_lifted || promise.certifiable.is_superset(state.certified)
    }

    /// Returns the validator after it has applied the certificate of its next slot, if it does.
    fn apply_certificate(&self, state: &State, validator: &Validator) -> Option<Validator> {
        let is_blocked = self.is_frozen(validator) && !self.has_rule(Rule::ApplyIgnoresOrders);
        (self.has_certificate(state, validator.sequence) && !is_blocked).then(|| Validator {
            sequence: validator.sequence + 1,
            locks: IndexSet::EMPTY,
            ..*validator
        })
    }

    fn has_certificate(&self, state: &State, sequence: u8) -> bool {
        state.closed.contains(sequence.into())
            || state.certified.iter().any(|index| self.transfers[index].sequence == sequence)
    }
}

impl Model for FreezeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let subject = self.find_subject(state);
        actions.extend((state.signed_order_count < self.orders.len()).then_some(Action::SignOrder));
        actions.extend((self.stores_bound && state.bound.is_none()).then_some(Action::StoreBound));
        actions.extend(HONEST_PAIRS.map(|voters| Action::CloseSlot { voters }));
        for validator in 0..HONEST_COUNT {
            let orders = 0..state.signed_order_count;
            actions.extend(orders.map(|order| Action::DeliverOrder { validator, order }));
            if subject == Some(validator) {
                continue;
            }
            actions.push(Action::ProposeInFreeze { validator });
            for flag in [false, true] {
                let vote = |transfer| Action::Vote { validator, transfer, is_kept: flag };
                actions.extend((0..self.transfers.len()).map(vote));
                actions.push(Action::Acknowledge { validator, is_kept: flag });
                actions.push(Action::Apply { validator, is_checkpoint: flag });
            }
            if state.reporters.is_some_and(|reporters| !reporters.contains(validator)) {
                actions.push(Action::Report { validator });
            }
        }
        match subject.zip(state.reporters) {
            None if usize::from(state.loss_count) < self.losses.len() => {
                actions.push(Action::LoseDisk)
            }
            Some((subject, reporters)) if reporters.len() == HONEST_COUNT - 1 => {
                let choices = self.list_inherited_locks(state, &state.validators[subject]);
                actions.extend(choices.into_iter().map(|locks| Action::Activate { locks }));
            }
            _ => {}
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::SignOrder => next.signed_order_count += 1,
            Action::DeliverOrder { validator, order } => {
                let validator = &mut next.validators[validator];
                self.adopt_order(validator, Some(order as u8));
                if self.is_frozen(validator) && !self.has_rule(Rule::KeepLocks) {
                    validator.locks = IndexSet::EMPTY;
                }
            }
            Action::Vote { validator: index, transfer, is_kept } => {
                let validator = &mut next.validators[index];
                self.accepts_transfer(state, validator, transfer).then_some(())?;
                validator.locks.insert(transfer);
                let (signer, kept) =
                    ((index as u8, validator.view), &mut next.kept_votes[transfer]);
                if is_kept {
                    *kept = Some(signer).filter(|_| !state.certified.contains(transfer));
                } else if kept.take_if(|other| self.are_compatible(*other, signer)).is_some()
                    && !state.closed.contains(validator.sequence.into())
                {
                    next.certified.insert(transfer);
                }
            }
            Action::Acknowledge { validator: index, is_kept } => {
                let (signer, validator) = (index as u8, state.validators[index]);
                (self.is_frozen(&validator) && state.promise.is_none()).then_some(())?;
                if is_kept {
                    next.kept_acknowledgment = Some((signer, validator));
                    return Some(next);
                }
                let (other_signer, other) = next.kept_acknowledgment.take()?;
                let is_quorum = match signer == other_signer {
                    true => validator == other && !self.has_rule(Rule::QuorumOfAcknowledgments),
                    false => {
                        self.are_compatible((signer, validator.view), (other_signer, other.view))
                            || !self.has_rule(Rule::CompatibleAcknowledgments)
                    }
                };
                next.promise = Some(self.compute_promise(state, [validator, other])?);
                is_quorum.then_some(())?;
            }
            Action::Apply { validator, is_checkpoint } => {
                next.validators[validator] =
                    self.apply_certificate(state, &state.validators[validator])?;
                if is_checkpoint && !self.has_rule(Rule::InstallationKeepsOrders) {
                    next.validators[validator].order = None;
                }
            }
            Action::CloseSlot { voters } => {
                let is_frozen = voters.iter().any(|each| self.is_frozen(&state.validators[*each]));
                (!is_frozen || self.has_rule(Rule::CloseFrozenSlots)).then_some(())?;
                next.closed.insert(self.find_unlocked_slot(state, voters)?.into());
            }
            Action::ProposeInFreeze { validator } => {
                state.validators.iter().all(|each| self.is_frozen(each)).then_some(())?;
                let funded = self.list_funded(state, &state.validators[validator]);
                next.has_frozen_proposal |= funded.contains(self.transfers.len() - 1)
                    && !self.has_rule(Rule::RefuseFrozenProposal);
            }
            Action::StoreBound => {
                next.bound =
                    Some(next.promise.take().filter(|promise| promise.sequence.is_some())?);
            }
            Action::LoseDisk => {
                next.loss_count += 1;
                next.reporters = Some(IndexSet::EMPTY);
                next.validators[self.losses[usize::from(state.loss_count)]] =
                    Validator { view: next.loss_count, ..Validator::default() };
            }
            Action::Report { validator } => {
                next.validators[validator].view = state.loss_count;
                next.reporters.as_mut()?.insert(validator);
                let reporter = state.validators[validator];
                let subject = &mut next.validators[self.find_subject(state)?];
                subject.sequence = subject.sequence.max(reporter.sequence);
                subject.locks = subject.locks.union(reporter.locks);
                if self.has_rule(Rule::ReportOrders) {
                    self.adopt_order(subject, reporter.order);
                }
            }
            Action::Activate { locks } => {
                next.validators[self.find_subject(state)?].locks = locks;
                next.reporters = None;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STRANDED_BALANCE, |model: &Self, state: &State| {
                state
                    .promise
                    .is_none_or(|each| each.stranded <= model.compute_balance(state, u8::MAX))
            }),
            Property::always(FREEZE_PROMISE, |model: &Self, state: &State| {
                state.promise.is_none_or(|promise| model.keeps_promise(state, &promise))
            }),
            Property::always(APPLICABLE_CERTIFICATE, |model: &Self, state: &State| {
                state.validators.iter().all(|validator| {
                    model.has_certificate(state, validator.sequence)
                        == model.apply_certificate(state, validator).is_some()
                })
            }),
            Property::always(CLOSABLE_SLOT, |model: &Self, state: &State| {
                HONEST_PAIRS.into_iter().all(|voters| {
                    model.find_unlocked_slot(state, voters).is_none()
                        || model.next_state(state, Action::CloseSlot { voters }).is_some()
                })
            }),
            Property::always(REACHABLE_PROMISE, |model: &Self, state: &State| {
                HONEST_PAIRS.map(|pair| pair.map(|each| state.validators[each])).iter().all(
                    |pair| {
                        !model.is_frozen(&pair[0])
                            || pair[0].order != pair[1].order
                            || model.compute_promise(state, *pair).is_some()
                    },
                )
            }),
            Property::always(LASTING_STRANDED_AMOUNT, |_, state: &State| {
                state.bound.zip(state.promise).is_none_or(|(bound, later)| {
                    later.sequence < bound.sequence || later.stranded >= bound.stranded
                })
            }),
            Property::always(NO_FROZEN_PROPOSAL, |_, state: &State| !state.has_frozen_proposal),
            Property::sometimes("a promise includes a certified transfer", |_, state: &State| {
                state.promise.is_some() && state.certified != IndexSet::EMPTY
            }),
            Property::sometimes(
                "a seizure strands a part of the balance",
                |model: &Self, state: &State| {
                    !model.orders.contains(&Order::Seize)
                        || state.promise.is_some_and(|each| (1..BALANCE).contains(&each.stranded))
                },
            ),
        ]
    }
}

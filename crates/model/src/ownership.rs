//! An explicit-state model of slot ownership: claims, copies of a store, the fence, and a backup's check.
//!
//! A state describes an account's open slot at four validators. A certificate starts the next slot, so the model
//! covers any number of slots. Each store then either verifies that certificate or finds it pruned. A store that
//! lags is one that takes no step, because its requests for a used slot have no effect.
//!
//! A store may claim with any transfer and may agree on a slot that it owns, which covers every policy for those
//! choices. A Byzantine validator votes for every request and shows any signed transfer, or is silent. Both Paxos instances are
//! write-once registers, as [`crate::devices`] justifies. The crate root checks the voting rules with disk losses.

use std::{collections::HashSet, num::NonZeroUsize};

use stateright::{Model, Property};

use crate::invariant;
use crate::search::{Outcome, Search, search_model};

const VALIDATOR_COUNT: usize = 4;
const QUORUM: usize = 3;

/// A rule without which the stores can lock the account, wait for each other, or report a paid payment as unpaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A claim gives the next slot to the transfer's author, not to a store that has only signed it.
    OnlyAuthorOwns,
    /// A copy of a store is not the author of the original's open transfer.
    CopyLosesClaim,
    /// A copy has another identity, and so knows that it is one. The snapshot of a machine does not.
    DetectCopies,
    /// Such a copy of an owner still closes the slot before it reports a payment as unpaid.
    CopyRemembersOwner,
    /// A cancellation leaves the next slot shared, also for the last owner.
    CancellationEndsOwnership,
    /// The same for the store that has fenced the slot.
    FenceGrantsNoOwnership,
    /// A store that lacks the previous certificate treats the slot as foreign.
    RequirePreviousCertificate,
    /// An owner signs for the next slot only after its claim is certified.
    AwaitCertifiedClaim,
    /// A store fences a foreign slot instead of proposing a transfer for it.
    FenceForeignSlot,
    /// An account without funds is no exception: the fence waits for them.
    FenceAfterFunding,
    /// The owner too chooses between cancellation and confirmation by Paxos.
    OwnerAgreesOnDecision,
    /// So does a store that fences.
    FencerAgreesOnDecision,
    /// A store finishes any revocation that it sees.
    FinishSeenRevocation,
    /// A store closes its own slot before it reports a payment as unpaid, although a quorum shows no lock.
    CloseSlotAfterQuorum,
    /// It does so even if every validator shows none.
    CloseSlotAfterAllValidators,
    /// An undetected backup signs no transfer. The product cannot ensure this, even if every validator shows no lock.
    BackupSignsNothing,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct OwnershipModel {
    /// The first has generated the key, and the others have imported it.
    pub store_count: u8,
    /// Whether one more store can start as a copy of any other, at any time.
    pub has_copy: bool,
    /// Whether that copy is an undetected backup until the slot closes. It keeps its access, and cancels payments.
    pub is_copy_undetected: bool,
    pub byzantine_count: usize,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Transfer {
    author: u8,
    has_claim: bool,
}

/// What closes a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Pay(Transfer),
    Cancel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Fund,
    CopyStore {
        source: u8,
    },
    SignAsOwner(Transfer),
    /// The author proposes the transfer, and signs the chosen one.
    SignAfterAgreement(Transfer),
    SignForNextSlot {
        store: u8,
    },
    SkipFence {
        store: u8,
    },
    Revoke {
        store: u8,
    },
    /// The backup ends a payment as cancelled or expired.
    ReportUnpaid {
        original: u8,
    },
    Decide {
        store: u8,
        decision: Decision,
    },
    VoteForTransfer {
        validator: usize,
        transfer: Transfer,
    },
    VoteForRevocation {
        validator: usize,
    },
    VoteForDecision {
        validator: usize,
        decision: Decision,
    },
    /// Each bit of `pruned_mask` is a store that does not get the certificate.
    CloseSlot {
        decision: Decision,
        pruned_mask: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Access {
    Owned,
    Shared,
    #[default]
    Foreign,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    access: Access,
    built: Option<Transfer>,
    signed: Option<Transfer>,
    has_revoked: bool,
    decision: Option<Decision>,
    /// The store of which this is an undetected backup.
    original: Option<u8>,
    /// The owner of which this is a detected copy, if it has forgotten that.
    forgotten_owner: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    lock: Option<Transfer>,
    has_voted: bool,
    has_revocation: bool,
    has_confirmed: bool,
    has_cancelled: bool,
}

/// The global state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest ones, sorted, because they are interchangeable.
    validators: Vec<Validator>,
    stores: Vec<Store>,
    is_funded: bool,
    chosen_transfer: Option<Transfer>,
    chosen_decision: Option<Decision>,
    /// Signed for the slot after the open one.
    early_transfer: Option<Transfer>,
    /// The original's transfer whose payments the backup has reported as unpaid.
    unpaid_transfer: Option<Transfer>,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_ownership(
    model: OwnershipModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

impl State {
    fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|each| predicate(each)).count()
    }

    fn iter_transfers(&self) -> impl Iterator<Item = Transfer> + use<> {
        let authors = 0..self.stores.len() as u8;
        authors.flat_map(|author| [false, true].map(|has_claim| Transfer { author, has_claim }))
    }

    fn iter_decisions(&self) -> impl Iterator<Item = Decision> + use<> {
        self.iter_transfers().map(Decision::Pay).chain([Decision::Cancel])
    }

    fn iter_certified(&self, byzantine_count: usize) -> impl Iterator<Item = Decision> {
        self.iter_decisions().filter(move |decision| {
            let vote_count = match *decision {
                Decision::Cancel => self.count_validators(|each| each.has_cancelled),
                Decision::Pay(transfer) => usize::max(
                    self.count_validators(|each| each.lock == Some(transfer) && each.has_voted),
                    self.count_validators(|each| each.lock == Some(transfer) && each.has_confirmed),
                ),
            };
            vote_count + byzantine_count >= QUORUM
        })
    }
}

impl OwnershipModel {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn decides_alone(&self, store: &Store) -> bool {
        match store.access {
            Access::Owned => self.lacks_rule(Rule::OwnerAgreesOnDecision),
            Access::Shared => false,
            Access::Foreign => self.lacks_rule(Rule::FencerAgreesOnDecision),
        }
    }

    /// Returns the access of `store` to the slot after `certified`, which is `None` if it is pruned.
    fn get_next_access(&self, store: &Store, certified: Option<Decision>) -> Access {
        match certified {
            None if self.lacks_rule(Rule::RequirePreviousCertificate) => Access::Shared,
            None => Access::Foreign,
            Some(Decision::Pay(transfer)) if transfer.has_claim => {
                let is_owner = store.built == Some(transfer)
                    || (store.signed == Some(transfer) && self.lacks_rule(Rule::OnlyAuthorOwns));
                if is_owner { Access::Owned } else { Access::Foreign }
            }
            Some(Decision::Cancel) if store.decision == certified => match store.access {
                Access::Owned if self.lacks_rule(Rule::CancellationEndsOwnership) => Access::Owned,
                Access::Foreign if self.lacks_rule(Rule::FenceGrantsNoOwnership) => Access::Owned,
                _ => Access::Shared,
            },
            Some(_) => Access::Shared,
        }
    }

    /// Returns whether the check of the undetected `backup` can find no transfer of its `original`. A Byzantine validator shows
    /// no lock, and a quorum shows a chosen proposal.
    fn can_pass_check(&self, state: &State, backup: &Store, original: u8) -> bool {
        let unlocked_count =
            state.count_validators(|each| each.lock.is_none()) + self.byzantine_count;
        let required_count = match (backup.access, self.removed_rule) {
            (Access::Owned, Some(Rule::CloseSlotAfterAllValidators)) => VALIDATOR_COUNT,
            (Access::Owned, rule) if rule != Some(Rule::CloseSlotAfterQuorum) => return false,
            _ => QUORUM,
        };
        unlocked_count >= required_count
            && state.chosen_transfer.is_none_or(|chosen| chosen.author != original)
    }

    /// Lists the steps within the slot. With a `survivor`, the Byzantine validators and the other stores are silent, and the
    /// requests of those stores that no validator has are lost.
    fn list_slot_actions(&self, state: &State, survivor: Option<u8>) -> Vec<Action> {
        let byzantine_count = if survivor.is_some() { 0 } else { self.byzantine_count };
        let stores = (0..).zip(&state.stores);
        let stores = stores.filter(|(index, _)| survivor.is_none_or(|only| only == *index));
        let is_locked = |transfer| state.count_validators(|each| each.lock == Some(transfer)) > 0;
        let is_sent = |transfer| {
            is_locked(transfer) || stores.clone().any(|(_, store)| store.signed == Some(transfer))
        };
        let is_cancelled = state.count_validators(|each| each.has_cancelled) > 0;
        let is_decided = |decision| {
            stores.clone().any(|(_, store)| store.decision == Some(decision))
                || match decision {
                    Decision::Cancel => is_cancelled,
                    Decision::Pay(transfer) => (state.validators.iter())
                        .any(|each| each.has_confirmed && each.lock == Some(transfer)),
                }
        };
        let revocation_count = state.count_validators(|each| each.has_revocation);

        let mut actions = Vec::new();
        for (index, store) in stores.clone() {
            let is_foreign = store.access == Access::Foreign;
            if is_foreign
                && (self.lacks_rule(Rule::FenceForeignSlot)
                    || (!state.is_funded && self.lacks_rule(Rule::FenceAfterFunding)))
            {
                actions.push(Action::SkipFence { store: index });
            }
            if !state.is_funded {
                continue;
            }
            let may_sign = store.original.is_none()
                || (self.lacks_rule(Rule::BackupSignsNothing)
                    && state.count_validators(|each| each.lock.is_some()) == 0);
            if may_sign && !is_foreign && store.signed.is_none() && !store.has_revoked {
                let own = state.iter_transfers().filter(|each| each.author == index);
                for transfer in own {
                    actions.push(Action::SignAfterAgreement(transfer));
                    actions.extend(
                        (store.access == Access::Owned).then_some(Action::SignAsOwner(transfer)),
                    );
                }
            }
            if self.lacks_rule(Rule::AwaitCertifiedClaim)
                && store.built.is_some_and(|each| each.has_claim)
            {
                actions.push(Action::SignForNextSlot { store: index });
            }
            // The payment of an own signed transfer can expire.
            let can_expire = store.signed.is_some() && store.signed == store.built;
            let is_finishing = revocation_count > 0 && !self.lacks_rule(Rule::FinishSeenRevocation);
            // Any owner may be a backup, so each closes its slot for the check.
            let is_checking = store.access == Access::Owned;
            if is_foreign || can_expire || is_finishing || is_checking {
                actions.push(Action::Revoke { store: index });
            }
            if store.has_revoked && store.decision.is_none() {
                let chosen = state.chosen_decision.filter(|_| !self.decides_alone(store));
                let is_permitted = |decision: &Decision| match (chosen, *decision) {
                    (Some(chosen), _) => chosen == *decision,
                    (None, Decision::Cancel) => {
                        is_cancelled || revocation_count + byzantine_count >= QUORUM
                    }
                    (None, Decision::Pay(transfer)) => {
                        is_locked(transfer) || (byzantine_count > 0 && is_sent(transfer))
                    }
                };
                let decisions = state.iter_decisions().filter(is_permitted);
                actions.extend(decisions.map(|decision| Action::Decide { store: index, decision }));
            }
        }
        for validator in 0..state.validators.len() {
            let transfers = state.iter_transfers().filter(|each| is_sent(*each));
            actions
                .extend(transfers.map(|transfer| Action::VoteForTransfer { validator, transfer }));
            let decisions = state.iter_decisions().filter(|each| is_decided(*each));
            actions
                .extend(decisions.map(|decision| Action::VoteForDecision { validator, decision }));
            if stores.clone().any(|(_, store)| store.has_revoked) {
                actions.push(Action::VoteForRevocation { validator });
            }
        }
        actions.extend((!state.is_funded).then_some(Action::Fund));
        actions
    }

    /// Returns whether the store `survivor` can close the slot with the honest validators alone.
    fn can_close_slot(&self, state: &State, survivor: u8, visited: &mut HashSet<State>) -> bool {
        state.iter_certified(0).next().is_some()
            || (visited.insert(state.clone())
                && (self.list_slot_actions(state, Some(survivor)).into_iter().rev())
                    .filter_map(|action| self.next_state(state, action))
                    .any(|next| self.can_close_slot(&next, survivor, visited)))
    }

    fn iter_closability(&self, state: &State) -> impl Iterator<Item = bool> {
        (0..state.stores.len() as u8)
            .map(|store| self.can_close_slot(state, store, &mut HashSet::new()))
    }

    fn create_slot(&self, stores: Vec<Store>, is_funded: bool) -> State {
        let validators = vec![Validator::default(); VALIDATOR_COUNT - self.byzantine_count];
        State { validators, stores, is_funded, ..State::default() }
    }
}

impl Model for OwnershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut stores = vec![Store::default(); self.store_count.into()];
        stores[0].access = Access::Owned;
        vec![self.create_slot(stores, false)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_slot_actions(state, None));
        if self.has_copy && state.stores.len() == usize::from(self.store_count) {
            actions.extend((0..self.store_count).map(|source| Action::CopyStore { source }));
        }
        if let Some(backup) = state.stores.last()
            && let Some(original) = backup.original.or(backup.forgotten_owner)
            && self.can_pass_check(state, backup, original)
        {
            actions.push(Action::ReportUnpaid { original });
        }
        for decision in state.iter_certified(self.byzantine_count) {
            let masks = 0..1 << state.stores.len();
            actions.extend(masks.map(|pruned_mask| Action::CloseSlot { decision, pruned_mask }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Fund => next.is_funded = true,
            Action::CopyStore { source } => {
                let mut copy = state.stores[usize::from(source)];
                if self.is_copy_undetected {
                    // A backup with a built transfer knows the only one of its original.
                    if copy.built.is_some() {
                        return None;
                    }
                    copy.original = Some(source);
                } else if !self.lacks_rule(Rule::DetectCopies) {
                    let is_forgotten =
                        copy.built.is_none() && self.lacks_rule(Rule::CopyRemembersOwner);
                    copy.built.take_if(|_| !self.lacks_rule(Rule::CopyLosesClaim));
                    if copy.access == Access::Owned {
                        (copy.access, copy.forgotten_owner) =
                            (Access::Foreign, is_forgotten.then_some(source));
                    }
                }
                next.stores.push(copy);
            }
            Action::SignAsOwner(transfer) | Action::SignAfterAgreement(transfer) => {
                let store = &mut next.stores[usize::from(transfer.author)];
                store.built = Some(transfer);
                store.signed = Some(match action {
                    Action::SignAsOwner(_) => transfer,
                    _ => *next.chosen_transfer.get_or_insert(transfer),
                });
            }
            Action::SignForNextSlot { store } => {
                next.early_transfer = Some(Transfer { author: store, has_claim: true });
            }
            Action::SkipFence { store } => next.stores[usize::from(store)].access = Access::Shared,
            Action::Revoke { store } => next.stores[usize::from(store)].has_revoked = true,
            Action::ReportUnpaid { original } => {
                let Store { built, signed, .. } = state.stores[usize::from(original)];
                next.unpaid_transfer = signed.filter(|_| signed == built);
            }
            Action::Decide { store, decision } => {
                let store = &mut next.stores[usize::from(store)];
                store.decision = Some(decision);
                if !self.decides_alone(store) {
                    next.chosen_decision = Some(decision);
                }
            }
            Action::VoteForTransfer { validator, transfer } => {
                let validator = &mut next.validators[validator];
                if validator.has_revocation || *validator.lock.get_or_insert(transfer) != transfer {
                    return None;
                }
                validator.has_voted = true;
            }
            Action::VoteForRevocation { validator } => {
                let validator = &mut next.validators[validator];
                validator.has_revocation |= validator.lock.is_none();
            }
            Action::VoteForDecision { validator, decision } => {
                let validator = &mut next.validators[validator];
                match decision {
                    Decision::Cancel => validator.has_cancelled |= !validator.has_confirmed,
                    Decision::Pay(_) if validator.has_cancelled => {}
                    Decision::Pay(transfer) => {
                        validator.has_confirmed |=
                            *validator.lock.get_or_insert(transfer) == transfer;
                    }
                }
            }
            Action::CloseSlot { decision, pruned_mask } => {
                let stores = (0..).zip(&state.stores).map(|(index, store)| {
                    let certified = (pruned_mask >> index & 1 == 0).then_some(decision);
                    let early = state.early_transfer.filter(|each| each.author == index);
                    let access = self.get_next_access(store, certified);
                    Store { access, built: early, signed: early, ..Store::default() }
                });
                next = self.create_slot(stores.collect(), true);
            }
        }
        next.validators.sort();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::ONE_CERTIFICATE, |model: &Self, state: &State| {
                state.iter_certified(model.byzantine_count).count() <= 1
            }),
            Property::always(invariant::ONE_OWNER, |_, state: &State| {
                let owners = state.stores.iter().filter(|each| each.access == Access::Owned);
                owners.filter(|each| each.original.is_none()).count() <= 1
            }),
            Property::always(invariant::UNPAID_REPORT, |model: &Self, state: &State| {
                let unpaid = state.unpaid_transfer.map(Decision::Pay);
                state.iter_certified(model.byzantine_count).all(|each| Some(each) != unpaid)
            }),
            Property::always(invariant::NO_ACCOUNT_LOCK, |model: &Self, state| {
                model.iter_closability(state).any(|can_close| can_close)
            }),
            Property::always(invariant::INDEPENDENT_STORES, |model: &Self, state| {
                // The model's backup signs nothing, and so leaves a shared slot open.
                (model.iter_closability(state).zip(&state.stores))
                    .all(|(can_close, store)| can_close || store.original.is_some())
            }),
            Property::sometimes("the last store owns a slot", |model: &Self, state: &State| {
                let index = model.store_count - u8::from(!model.has_copy);
                state
                    .stores
                    .get(usize::from(index))
                    .is_some_and(|each| each.access == Access::Owned)
            }),
            Property::sometimes("a fence confirms a transfer", |_, state: &State| {
                state.stores.iter().any(|each| {
                    each.access == Access::Foreign
                        && matches!(each.decision, Some(Decision::Pay(_)))
                })
            }),
        ]
    }
}

//! False answers about the current state.

use quorumpay_protocol::{
    AccountState, Address, Amount, Certificate, EquivocationProof, Sequence, SignedTransfer, Slot,
    Transfer,
    expiry::{SlotDetails, SlotExpiry},
    message::{Response, SlotStatus},
};
use rand::{Rng, RngCore};

use super::mutator::{Context, Mutation};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadMutation {
    /// Reports this state for every account.
    ReplaceAccounts(AccountState),
    /// Reports this balance for every account, with its true sequence.
    ReplaceBalances(Amount),
    /// Reports this next sequence for every account, with its true balance.
    ReplaceSequences(Sequence),
    /// Reports this status for every slot.
    ReplaceSlots(SlotStatus),
    /// Answers for at most this many slots.
    TruncateSlots(usize),
    /// Shows this lock for every open slot.
    ReplaceLocks(Box<SignedTransfer>),
    /// Shows this certificate for every slot.
    ReplaceCertificate(Box<Certificate>),
    /// Draws a false value for each account, slot, certificate, status and audit page.
    Randomize,
}

impl ReadMutation {
    fn mutate_status(&self, status: &mut SlotStatus, context: &mut Context) {
        let mut unsigned = Response::Slots(vec![status.clone()]);
        self.apply_to(&mut unsigned, context);
        if let Response::Slots(mut statuses) = unsigned
            && let Some(mutated) = statuses.pop()
        {
            *status = mutated;
        }
    }

    /// A replaced slot loses its expiry requests, and a randomized one gets forged ones or none.
    fn mutate_details(&self, details: &mut SlotDetails, context: &mut Context) {
        self.mutate_status(&mut details.status, context);
        match self {
            Self::ReplaceSlots(_) => details.expiry = SlotExpiry::default(),
            Self::Randomize => {
                let [revocation, cancellation] =
                    [(); 2].map(|()| context.random.random::<bool>().then_some([1; 64]));
                details.expiry = SlotExpiry { revocation, cancellation, ..SlotExpiry::default() };
            }
            _ => {}
        }
    }

    fn mutate_accounts(&self, accounts: &mut [AccountState], random: &mut dyn RngCore) {
        for account in accounts {
            match self {
                Self::ReplaceAccounts(state) => *account = *state,
                Self::ReplaceBalances(balance) => account.balance = *balance,
                Self::ReplaceSequences(sequence) => account.next_sequence = *sequence,
                Self::Randomize => falsify_account(account, random),
                _ => {}
            }
        }
    }
}

impl Mutation for ReadMutation {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        match response {
            Response::SignedSlot { status, .. } => self.mutate_status(status, context),
            Response::SignedSlotDetails { details, .. } => self.mutate_details(details, context),
            Response::SlotDetails(slots) => {
                slots.iter_mut().for_each(|details| self.mutate_details(details, context));
                if let Self::TruncateSlots(length) = self {
                    slots.truncate(*length);
                }
            }
            _ => {}
        }
        let random = &mut context.random;
        match (self, response) {
            (_, Response::Read(reply)) => self.mutate_accounts(&mut reply.body.accounts, random),
            (_, Response::Accounts(accounts)) => self.mutate_accounts(accounts, random),
            (Self::ReplaceCertificate(replacement), Response::Certificate(certificate)) => {
                *certificate = Some(replacement.clone());
            }
            (Self::ReplaceLocks(transfer), Response::Slots(slots)) => {
                for status in slots {
                    if let SlotStatus::Open { lock, .. } = status {
                        *lock = Some(transfer.clone());
                    }
                }
            }
            (Self::TruncateSlots(length), Response::Slots(slots)) => slots.truncate(*length),
            (Self::ReplaceSlots(status), Response::Slots(slots)) => slots.fill(status.clone()),
            (Self::Randomize, Response::Certificate(Some(certificate))) => {
                certificate.transfer = redirect_transfer(&certificate.transfer, random);
            }
            (Self::Randomize, Response::Slots(slots)) => {
                slots.iter_mut().for_each(|status| falsify_slot(status, random));
            }
            (Self::Randomize, Response::Status(status)) => {
                status.applied_count += u64::from(random.next_u32())
            }
            (Self::Randomize, Response::Audit(page)) => {
                page.balance_sum.0 = page.balance_sum.0.wrapping_add(1)
            }
            _ => {}
        }
    }
}

/// The true sequence with a higher balance is the lie that could make a wallet sign an overdraft.
fn falsify_account(state: &mut AccountState, random: &mut dyn RngCore) {
    match random.random_range(0..4) {
        0 => *state = AccountState::default(),
        1 => state.next_sequence += 1_000_000,
        _ => state.balance = Amount(u64::MAX),
    }
}

fn falsify_slot(status: &mut SlotStatus, random: &mut dyn RngCore) {
    *status = match (&*status, random.random_range(0..3)) {
        (SlotStatus::Open { lock: Some(real), .. }, 0) => {
            let forged = SignedTransfer {
                transfer: redirect_transfer(&real.transfer, random),
                ..(**real).clone()
            };
            let proof = EquivocationProof([(**real).clone(), forged.clone()]);
            SlotStatus::Open { lock: Some(Box::new(forged)), proof: Some(Box::new(proof)) }
        }
        (SlotStatus::Open { .. } | SlotStatus::SequenceGap, 0 | 1) => SlotStatus::Applied,
        (SlotStatus::Open { lock: None, .. }, _) => SlotStatus::SequenceGap,
        _ => SlotStatus::Open { lock: None, proof: None },
    };
}

/// Returns `transfer` with its first output paid to a random address, or a cancellation with a random sender.
pub(super) fn redirect_transfer(transfer: &Transfer, random: &mut dyn RngCore) -> Transfer {
    let mut outputs = transfer.get_outputs().to_vec();
    let Some(first) = outputs.first_mut() else {
        let sender = Address(random.random());
        return Transfer::new_cancellation(Slot { sender, ..*transfer.get_slot() });
    };
    first.recipient = Address(random.random());
    Transfer::from_parts(*transfer.get_slot(), outputs, transfer.get_randomness())
        .expect("only a recipient differs")
}

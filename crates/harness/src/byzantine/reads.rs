//! False answers about the current state.

use quorumpay_protocol::{
    AccountState, Address, Amount, EquivocationProof, SignedTransfer, Transfer,
    message::{Response, SlotStatus},
};

use super::liar::{Liar, Subject};

impl Liar {
    pub(super) fn falsify_read(&self, subject: &Subject, response: &mut Response) {
        match (subject, response) {
            (Subject::Read(request_hash), Response::Read(reply)) => {
                reply.body.accounts.iter_mut().for_each(falsify_account);
                *reply = self.sign_statement(request_hash, reply.body.clone());
            }
            (_, Response::Slots(slots)) => slots.iter_mut().for_each(falsify_slot),
            (_, Response::Certificate(Some(certificate))) => {
                certificate.transfer = redirect_transfer(&certificate.transfer);
            }
            (_, Response::Status(status)) => status.applied_count += rand::random::<u32>() as u64,
            (_, Response::Audit(page)) => page.balance_sum.0 = page.balance_sum.0.wrapping_add(1),
            _ => {}
        }
    }
}

/// The true sequence with a higher balance is the lie that could make a wallet sign an overdraft.
fn falsify_account(state: &mut AccountState) {
    match rand::random_range(0..4) {
        0 => *state = AccountState::default(),
        1 => state.next_sequence += 1_000_000,
        _ => state.balance = Amount(u64::MAX),
    }
}

fn falsify_slot(status: &mut SlotStatus) {
    *status = match (&*status, rand::random_range(0..3)) {
        (SlotStatus::Open { lock: Some(real), .. }, 0) => {
            let forged =
                SignedTransfer { transfer: redirect_transfer(&real.transfer), ..(**real).clone() };
            let proof = EquivocationProof([(**real).clone(), forged.clone()]);
            SlotStatus::Open { lock: Some(Box::new(forged)), proof: Some(Box::new(proof)) }
        }
        (SlotStatus::Open { .. } | SlotStatus::SequenceGap, 0 | 1) => SlotStatus::Applied,
        (SlotStatus::Open { lock: None, .. }, _) => SlotStatus::SequenceGap,
        _ => SlotStatus::Open { lock: None, proof: None },
    };
}

/// Returns `transfer` with its first output paid to a random address.
pub(super) fn redirect_transfer(transfer: &Transfer) -> Transfer {
    let mut outputs = transfer.get_outputs().to_vec();
    outputs[0].recipient = Address(rand::random());
    Transfer::new(*transfer.get_slot(), outputs).expect("only a recipient differs")
}

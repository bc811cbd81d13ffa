//! Preflights, and the answers of a dishonest validator to them.

use quorumpay_client::Operation;
use quorumpay_protocol::{
    Amount, IncarnationVector, OpeningFee, ValidatorIndex,
    message::{Request, Response},
    preflight::{
        AccountHint, Predicate, PrefixedPreflights, Preflight, PreflightAnswer, PreflightBatch,
        PreflightReply, SignedPreflight,
    },
    testing::TestNetwork,
};

use super::{Generator, TEST};

impl Generator<'_> {
    pub fn generate_preflight_request(&mut self) -> Request {
        let mut preflights = self.generate_list(Self::generate_preflight);
        preflights.push(self.generate_preflight());
        let batch = PreflightBatch(preflights);
        match self.choose_rarely(2) {
            true => Request::Preflight(batch.into()),
            false => {
                Request::PrefixedPreflight(PrefixedPreflights::new(batch.compute_id(), &batch))
            }
        }
    }

    /// Its signature is valid only for the first account.
    pub fn generate_preflight_operation(&mut self) -> Operation {
        let preflight = self.generate_preflight();
        Operation::Preflight(match self.choose_rarely(8) {
            true => SignedPreflight::from(preflight),
            false => preflight.sign(TEST.network.get_id(), &TestNetwork::derive_account_key(0)),
        })
    }

    pub fn generate_preflight_reply(
        &mut self,
        signer: ValidatorIndex,
        batch: &PreflightBatch,
    ) -> Response {
        let accounts = Vec::from_iter((0..batch.count_predicates()).map(|_| AccountHint {
            state: self.generate_state(),
            is_locked: self.choose_rarely(4),
        }));
        let (refused, hints) = batch.evaluate_predicates(&accounts);
        let opening_fee = OpeningFee {
            amount: Amount(self.generate_integer()),
            account: self.generate_option(Self::generate_address),
        };
        let (view, report_root) = (IncarnationVector::default(), batch.compute_report_root(&hints));
        let body = PreflightAnswer { refused, view, opening_fee, report_root };
        let answer = Self::sign_statement(signer, &batch.build_tree().get_batch_id(), body);
        Response::Preflight(PreflightReply { answer, hints, announcements: Vec::new() }.into())
    }

    fn generate_preflight(&mut self) -> Preflight {
        let slot = self.generate_slot();
        let predicate = match self.choose_index(6) {
            0 => return Preflight::for_recipients([0; 16], vec![slot.sender]),
            1 => Predicate::MinSequence(slot.sequence),
            2 => Predicate::State(self.generate_state()),
            3 => Predicate::Report(slot.sequence),
            4 => Predicate::MaxBalance(Amount(self.generate_integer())),
            _ => Predicate::Unlocked {
                sequence: slot.sequence,
                balance: Amount(self.generate_integer()),
                is_exact: self.choose_rarely(2),
            },
        };
        let recipients = self.generate_list(Self::generate_address);
        Preflight { recipients, ..Preflight::for_account([0; 16], slot.sender, predicate) }
    }
}

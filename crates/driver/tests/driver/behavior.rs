//! The behaviors that these tests assign to validators, in terms of the testkit's mutations.

use quorumpay_protocol::{
    AccountState, Amount, HintedBatch, Sequence,
    message::{ApplyResult, RefusalReason, Rejection, Request, Response},
};
use quorumpay_testkit::{
    Cluster,
    byzantine::{ReadMutation, ResponseMutator, VoteMutation, corrupt_signature},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    Silent,
    Reject(Rejection),
    /// Declines records and rejects everything else.
    CatchUp,
    /// Has evicted each batch by the time that its certificate arrives.
    EvictBatches,
    /// Asks for coordinate hints.
    LacksCpuTime,
    AcceptEverything,
    RefuseEverything(RefusalReason),
    /// Refuses a pseudorandom half of each batch.
    RefuseRandomly,
    ForgeSignatures,
    /// Signs a view that excludes the last validator, without an announcement.
    InventView,
    /// Signs an index beyond the batch as refused.
    RefuseOutOfRange,
    /// Reports this balance and sequence for every account.
    FalseReads(u64),
}

impl Behavior {
    /// Returns the response of the validator at `index`, if it sends one.
    pub fn answer_request(
        self,
        cluster: &mut Cluster,
        index: usize,
        request: &Request,
    ) -> Option<Response> {
        Some(match (self, request) {
            (Self::Silent, _) => return None,
            (Self::Reject(rejection), _) => Response::Rejected(rejection),
            (Self::CatchUp, Request::Apply(_)) => Response::Applied(vec![ApplyResult::Declined]),
            (Self::CatchUp, _) => Response::Rejected(Rejection::Overloaded),
            (Self::LacksCpuTime, Request::GetHintDemand) => {
                Response::HintDemand { needs_hints: true }
            }
            (Self::EvictBatches, Request::Certify(_)) => {
                Response::Rejected(Rejection::UnknownBatch)
            }
            _ => {
                let response = cluster.send_intercepted_request(index, request.clone())?;
                assert_ne!(response, Response::Applied(vec![ApplyResult::Invalid]), "{request:?}");
                assert_ne!(
                    response,
                    Response::Rejected(Rejection::InvalidSignature),
                    "{request:?}"
                );
                self.falsify_response(
                    ResponseMutator::for_validator(&cluster.test, index),
                    request,
                    response,
                )?
            }
        })
    }

    fn falsify_response(
        self,
        mutator: ResponseMutator,
        request: &Request,
        mut response: Response,
    ) -> Option<Response> {
        let mutation = match (self, request) {
            (Self::AcceptEverything, _) => VoteMutation::AcceptAll,
            (Self::RefuseEverything(reason), _) => VoteMutation::RefuseAll(reason),
            (Self::RefuseOutOfRange, _) => VoteMutation::RefuseOutOfRange,
            (
                Self::RefuseRandomly,
                Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. }),
            ) => {
                let byte_index = usize::from(mutator.index) % 31;
                let is_refused =
                    |index: &usize| batch.transfers[*index].signature[byte_index] < 128;
                let refused = (0..batch.transfers.len()).filter(is_refused).collect();
                VoteMutation::Refuse(refused, RefusalReason::Conflict)
            }
            (Self::InventView, _) => {
                let validators =
                    Vec::from_iter(mutator.network.get_committee().iter_indexes().last());
                VoteMutation::RaiseIncarnations { validators, increment: 9, is_announced: false }
            }
            (Self::FalseReads(value), _) => {
                let state = AccountState {
                    balance: Amount(value),
                    next_sequence: Sequence(value),
                    credit_count: value,
                };
                return mutator.into_interceptor(ReadMutation::ReplaceAccounts(state))(
                    request, response,
                );
            }
            (Self::ForgeSignatures, _) => {
                corrupt_signature(&mut response, 40);
                return Some(response);
            }
            _ => return Some(response),
        };
        mutator.into_interceptor(mutation)(request, response)
    }
}

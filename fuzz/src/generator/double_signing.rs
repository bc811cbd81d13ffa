//! Heartbeats and evidence of double signing, as requests and as responses.

use quorumpay_protocol::{
    Batch, Signed, Slot, ValidatorIndex,
    evidence::{Acceptance, DoubleSigningRequest, Evidence, Heartbeat, InstanceId},
    message::Response,
};

use super::{Generator, build_tree};

impl Generator<'_> {
    pub(super) fn generate_double_signing_request(&mut self) -> DoubleSigningRequest {
        match self.choose_index(6) {
            0 => {
                DoubleSigningRequest::SignHeartbeat(self.generate_option(Self::generate_heartbeat))
            }
            1 => DoubleSigningRequest::ExchangeHeartbeat(self.generate_heartbeat()),
            2 => DoubleSigningRequest::ListEvidence,
            _ => DoubleSigningRequest::SubmitEvidence(self.generate_evidence()),
        }
    }

    pub(super) fn generate_double_signing_response(
        &mut self,
        request: &DoubleSigningRequest,
    ) -> Response {
        match request {
            DoubleSigningRequest::SignHeartbeat(_) | DoubleSigningRequest::ExchangeHeartbeat(_) => {
                Response::Heartbeat(self.generate_option(Self::generate_heartbeat))
            }
            DoubleSigningRequest::SubmitEvidence(_) => Response::Done,
            DoubleSigningRequest::ListEvidence => {
                Response::Evidence(self.generate_list(Self::generate_evidence))
            }
        }
    }

    fn generate_instance(&mut self) -> InstanceId {
        InstanceId([self.choose_index(2) as u8; 24])
    }

    fn generate_heartbeat(&mut self) -> Signed<Heartbeat> {
        let (instance, observed) =
            (self.generate_instance(), self.generate_option(Self::generate_instance));
        Self::sign_statement(self.generate_validator(), &(), Heartbeat { instance, observed })
    }

    /// The two halves mostly have one signer, and one slot or one pair of instances.
    fn generate_evidence(&mut self) -> Evidence {
        let (signer, slot) = (self.generate_validator(), self.generate_slot());
        match self.choose_index(4) {
            0 | 1 => Evidence::DoubleVote(
                [(); 2].map(|()| self.generate_acceptance(signer, slot)).into(),
            ),
            2 => {
                let [first, second] = [(); 2].map(|()| self.generate_instance());
                let pair = [(first, second), (second, first)].map(|(instance, observed)| {
                    Self::sign_statement(
                        signer,
                        &(),
                        Heartbeat { instance, observed: Some(observed) },
                    )
                });
                Evidence::DuplicateInstance(pair.into())
            }
            _ => Evidence::DuplicateInstance([(); 2].map(|()| self.generate_heartbeat()).into()),
        }
    }

    fn generate_acceptance(&mut self, signer: ValidatorIndex, slot: Slot) -> Acceptance {
        let signer = if self.choose_rarely(16) { self.generate_validator() } else { signer };
        let batch =
            Batch { transfers: vec![self.generate_transfer_for(slot), self.generate_transfer()] };
        let (tree, index) = (build_tree(&batch), usize::from(self.choose_rarely(16)));
        let vote = self.generate_vote(signer, &tree).0;
        let mut acceptance = Acceptance::new(&batch.transfers[index].transfer, &tree, index, vote);
        match self.choose_index(24) {
            21 => acceptance.leaf_count = self.generate_integer() as u16,
            22 => acceptance.index = self.generate_integer() as u16,
            23 => acceptance.path = self.generate_long_list(|_| [0; 32]),
            _ => {}
        }
        acceptance
    }
}

//! Cuts, and the signatures and certificates of checkpoints, as requests and as responses.

use quorumpay_protocol::{
    Amount, StateRoot, ValidatorIndex,
    checkpoint::{
        Checkpoint, CheckpointCertificate, CheckpointInput, CheckpointProgress, CheckpointTask,
        CheckpointVersion, CheckpointVote, Cut, CutAnswer, CutQuery, SignerView,
    },
    message::{Request, Response},
};

use super::Generator;

impl Generator<'_> {
    pub(super) fn generate_checkpoint_request(&mut self) -> Request {
        Request::AdvanceCheckpoint(match self.choose_index(8) {
            0 => return Request::ListCheckpoints,
            1 if self.choose_rarely(2) => {
                return Request::GetPadding { size_kib: self.generate_integer() as u8 };
            }
            1 => return Request::GetCheckpointProgress,
            2 => {
                return Request::FetchChunk {
                    root: StateRoot::default(),
                    index: self.generate_integer() as u32,
                };
            }
            3 => CheckpointInput::Poll,
            4 => CheckpointInput::Certificate(self.generate_checkpoint_certificate()),
            _ => {
                let query = self.generate_cut_query();
                let response =
                    self.generate_option(|this| this.generate_response(0, &query.to_request()));
                CheckpointInput::Answer(self.generate_validator(), CutAnswer::new(&query, response))
            }
        })
    }

    pub(super) fn generate_checkpoint_progress(&mut self, signer: ValidatorIndex) -> Response {
        Response::CheckpointProgress(Box::new(CheckpointProgress {
            certificate: self.generate_option(Self::generate_checkpoint_certificate),
            cut: self.generate_option(|this| Cut {
                turn_start_ms: this.generate_integer(),
                archive_end: this.generate_position(),
                transfer_count: this.generate_integer(),
            }),
            vote: self.generate_option(|this| this.generate_checkpoint_vote(signer)),
        }))
    }

    pub(super) fn generate_checkpoint_task(&mut self) -> Response {
        Response::CheckpointTask(Box::new(CheckpointTask {
            poll_delay_ms: self.generate_integer() as u32,
            is_due: self.choose_rarely(2),
            signed: self.generate_option(Self::generate_checkpoint),
            query: self
                .generate_option(|this| (this.generate_validator(), this.generate_cut_query())),
        }))
    }

    fn generate_cut_query(&mut self) -> CutQuery {
        match self.choose_index(3) {
            0 => CutQuery::Cut,
            1 => CutQuery::Ids {
                start: self.generate_position(),
                limit: self.generate_integer() as u16,
            },
            _ => CutQuery::Records(self.generate_list(Self::generate_position)),
        }
    }

    fn generate_checkpoint(&mut self) -> Checkpoint {
        let count = self.generate_integer();
        Checkpoint {
            version: CheckpointVersion::V0,
            time_s: count,
            transfer_count: count,
            row_count: count as u32,
            supply: Amount(count),
            root: StateRoot::default(),
        }
    }

    fn generate_checkpoint_vote(&mut self, signer: ValidatorIndex) -> CheckpointVote {
        let (checkpoint, announcements) =
            (self.generate_checkpoint(), self.generate_list(Self::generate_announcement));
        let view = SignerView(announcements.iter().map(|each| (each.signer, each.body)).collect());
        CheckpointVote {
            checkpoint,
            signature: Self::sign_statement(signer, &checkpoint, view),
            announcements,
        }
    }

    fn generate_checkpoint_certificate(&mut self) -> CheckpointCertificate {
        let checkpoint = self.generate_checkpoint();
        let signers = (0..self.choose_index(6) as u8).map(ValidatorIndex);
        let signatures =
            signers.map(|signer| Self::sign_statement(signer, &checkpoint, SignerView::default()));
        CheckpointCertificate { checkpoint, signatures: signatures.collect() }
    }
}

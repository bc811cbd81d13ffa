//! Verified reads of one validator's records and checkpoints.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    Acknowledgment, ArchivePosition, CheckpointRank, EncodedRecord, Network, RecordId,
    StoreVersion,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk, Row},
    limits::MAX_LIST_LENGTH,
    message::{RecordIds, Rejection, Request, Response},
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::segment::verify_records;

/// The wait for a response, or for its next bytes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(50);
/// The pause after a validator has shed a request in favor of payments.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);

pub struct Source {
    pub network: Arc<Network>,
    pub connection: ValidatorConnection,
}

impl Source {
    pub(crate) async fn list_records(
        &self,
        start: ArchivePosition,
        limit: usize,
    ) -> Result<RecordIds> {
        match self
            .send_request(Request::ListRecords {
                start,
                limit: limit.min(MAX_LIST_LENGTH) as u16,
                checkpoint: CheckpointRank::ZERO,
            })
            .await?
        {
            Response::RecordIds(list) => Ok(list),
            _ => bail!("the validator's response is no list of record ids"),
        }
    }

    /// Returns the records of a nonempty prefix of `ids`, which were listed from `start`.
    pub(crate) async fn fetch_records(
        &self,
        start: ArchivePosition,
        ids: &[RecordId],
    ) -> Result<Vec<EncodedRecord>> {
        let positions = (0..ids.len() as u64).map(|offset| start + offset).collect();
        let records = match self.send_request(Request::FetchRecords(positions)).await? {
            Response::Records(records) if (1..=ids.len()).contains(&records.len()) => records,
            _ => bail!("the validator has not sent record {start}"),
        };
        let (network, ids) = (self.network.clone(), ids[..records.len()].to_vec());
        let verify = move || {
            let is_valid = verify_records(&network, &ids, &records).is_some();
            ensure!(is_valid, "the validator has sent an invalid record at or after {start}");
            Ok(records)
        };
        spawn_blocking(verify).await?
    }

    pub(crate) async fn send_acknowledgment(
        &self,
        version: StoreVersion,
        end: Option<ArchivePosition>,
    ) -> Result<()> {
        let acknowledgment = Acknowledgment { version, end, is_filtered: false };
        self.send_request(Request::Acknowledge(acknowledgment)).await.map(drop)
    }

    pub async fn fetch_newest_checkpoint(&self) -> Result<Option<CheckpointCertificate>> {
        let Response::Checkpoints(list) = self.send_request(Request::ListCheckpoints).await? else {
            bail!("the validator's response is no list of checkpoints");
        };
        let Some(certificate) = list.into_iter().next() else { return Ok(None) };
        let result = certificate.verify(self.network.get_committee());
        result.context("the validator's checkpoint is invalid")?;
        Ok(Some(certificate))
    }

    pub async fn fetch_chunk(
        &self,
        checkpoint: Checkpoint,
        index: u32,
    ) -> Result<(Chunk, Vec<Row>)> {
        let chunk =
            match self.send_request(Request::FetchChunk { root: checkpoint.root, index }).await? {
                Response::Chunk(Some(chunk)) if chunk.index == index => chunk,
                _ => bail!("the validator lacks chunk {index} of checkpoint {}", checkpoint.root),
            };
        let verify = move || {
            let verified = chunk.verify(&checkpoint);
            let (rows, _) = verified.with_context(|| format!("chunk {index} is invalid"))?;
            Ok((chunk, rows))
        };
        spawn_blocking(verify).await?
    }

    async fn send_request(&self, request: Request) -> Result<Response> {
        let exchange = async {
            loop {
                match self.connection.send_request(request.clone()).await? {
                    Response::Rejected(Rejection::Overloaded) => sleep(OVERLOAD_DELAY).await,
                    Response::Rejected(rejection) => return Err(rejection.into()),
                    response => return Ok(response),
                }
            }
        };
        let mut exchange = std::pin::pin!(exchange);
        loop {
            if let Ok(result) = timeout(REQUEST_TIMEOUT, &mut exchange).await {
                return result;
            }
            ensure!(
                self.connection.take_response_progress(),
                "no response within {REQUEST_TIMEOUT:?}"
            );
        }
    }
}

//! The route with which an account's devices choose a transfer.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
};
use quorumpay_client::{Failure, Operation, Outcome, Refusal, Reply};
use quorumpay_http::{EmptyQuery, Problem};
use quorumpay_protocol::proposal;

use super::{
    api::Api,
    client::{GatewayContext, execute_operation},
    schema::{AcceptorReport, ProposalRequest},
};

/// Send a device's proposal
///
/// The devices of one account choose each transfer by Paxos before they sign it. A proposal moves no
/// money, and the owner of a slot needs none.
#[utoipa::path(
    post,
    path = "/v1/proposals",
    request_body = ProposalRequest,
    responses((status = OK, description = "The answers of a quorum", body = AcceptorReport)),
)]
pub async fn submit_proposal(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<AcceptorReport>, Problem> {
    client.charge_operations(1)?;
    query?;
    let request: ProposalRequest = api.bodies.read_json(request).await?;
    let (signed, awaits_all) = (Box::new(request.parse()?), request.awaits_all);
    if request.accepts_grant
        && let operation @ Operation::ProposeInBatch(_) =
            Operation::for_proposal(signed.clone(), awaits_all)
    {
        let proof = execute_operation(&client, operation, |reply| match reply {
            Reply::Preflight(proof) => Some(proof),
            _ => None,
        });
        if let Some(report) = proposal::AcceptorReport::from_grant(
            client.handle.get_network().get_committee(),
            proof.await?,
        ) {
            return Ok(Json(AcceptorReport::new(&report)));
        }
    }
    let report =
        execute_operation(
            &client,
            Operation::Propose { signed, awaits_all },
            |reply| match reply {
                Reply::Acceptors(report) => Some(Ok(AcceptorReport::new(&report))),
                Reply::Outcome(Outcome::Refused(Refusal::Frozen)) => Some(Err(Failure::Frozen)),
                _ => None,
            },
        );
    Ok(Json(report.await??))
}

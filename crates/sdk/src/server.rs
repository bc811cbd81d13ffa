//! The routes of one gateway or indexer. Each returns only what validators or the sender have signed.

use quorumpay_driver::{ExpiryOutcome, SlotReport, build_read_request, remove_forged_reads};
use quorumpay_http::schema::{self, FieldError};
use quorumpay_protocol::{
    AccountState, Address, Certificate, CertificateFile, Network, Sequence, Signed, SignedTransfer,
    Slot, ValidatorIndex,
    expiry::ExpiryRequest,
    message::{ReadReply, ReadRequest, SlotState},
    preflight::{Predicate, Preflight, PreflightProof, SignedPreflight, VerifiedPreflight},
    proposal::{AcceptorReport, SignedProposal},
};
use quorumpay_wallet_core::{RequestError, verify_slot_report};
use serde::{Deserialize, de::IgnoredAny};

use crate::transport::{Signer, Transport};

/// A signed acceptor state in base64.
const MAX_ACCEPTOR_STATE_BYTES: usize = 448;

pub type SignedReads = Vec<Signed<ReadReply>>;

#[derive(Deserialize)]
struct CertificateBody {
    certificate: schema::Certificate,
}

#[derive(Clone, Copy)]
pub struct Server<'a>(pub Transport<'a>);

impl Server<'_> {
    /// Returns the certificate of the transfer's slot, which may be another transfer's.
    pub async fn submit_transfer(
        self,
        signed: &SignedTransfer,
    ) -> Result<Certificate, RequestError> {
        let body =
            self.0.post_json("transfers", schema::SignedTransfer::new(self.0.network, signed));
        self.verify_certificate(*signed.transfer.get_slot(), body.await?)
    }

    /// Returns the certificate of one of the account's transfers, from an indexer.
    pub async fn fetch_certificate(
        self,
        signer: &Signer,
        sequence: Sequence,
    ) -> Result<Certificate, RequestError> {
        let slot = Slot { sender: signer.get_address(), sequence };
        let path = format!(
            "accounts/{}/transfers/{sequence}",
            self.0.network.format_address(&slot.sender)
        );
        self.verify_certificate(slot, self.0.get_private_json(&path, signer, sequence).await?)
    }

    /// Returns a quorum's proof of a later sequence of the payer. The gateway's own 204 proves
    /// nothing. Usually the payer's gateway has delivered the certificate, which saves the upload.
    pub async fn deliver_certificate(
        self,
        file: &CertificateFile,
        nonce: [u8; 16],
    ) -> Result<PreflightProof, RequestError> {
        let preflight = Preflight::for_delivery(nonce, file.get_slot()).into();
        if let (proof, VerifiedPreflight { predicate: Some(_), .. }) =
            self.run_preflight(&preflight).await?
        {
            return Ok(proof);
        }
        let IgnoredAny = match file {
            CertificateFile::Transfer(certificate) => {
                self.0
                    .post_json(
                        "certificates",
                        schema::Certificate::for_submission(self.0.network, certificate),
                    )
                    .await?
            }
            CertificateFile::Payment(payment) => {
                self.0
                    .post_json(
                        "certificates/payment",
                        schema::PaymentCertificate::new(payment.clone()),
                    )
                    .await?
            }
        };
        let (proof, verified) = self.run_preflight(&preflight).await?;
        verified.predicate.map(|_| proof).ok_or_else(|| {
            let cause = format!("no quorum has applied sequence {}", file.get_slot().sequence);
            RequestError::new("sequence_not_reached", cause)
        })
    }

    /// A gateway that is late may have run out of corrections, so a second preflight asks for reports at once.
    pub async fn read_account(
        self,
        address: Address,
        min_sequence: Sequence,
    ) -> Result<AccountState, RequestError> {
        for preflight in [
            Preflight::for_state(rand::random(), address, min_sequence),
            Preflight::for_account(rand::random(), address, Predicate::Report(min_sequence)),
        ] {
            let (_, verified) = self.run_preflight(&preflight.into()).await?;
            if let Some(Predicate::State(state)) = verified.predicate {
                return Ok(state);
            }
        }
        let cause = format!("no quorum has reached sequence {min_sequence}");
        Err(RequestError::new("sequence_not_reached", cause))
    }

    pub async fn read_signed_accounts(
        self,
        address: Address,
        sequence: Sequence,
        nonce: [u8; 16],
    ) -> Result<SignedReads, RequestError> {
        let (text, nonce_hex) = (self.0.network.format_address(&address), hex::encode(nonce));
        let body = self
            .0
            .get_json(&format!("accounts/{text}/signed?sequence={sequence}&nonce={nonce_hex}"))
            .await?;
        let replies =
            parse_signed_accounts(self.0.network, &build_read_request(address, nonce), body);
        self.check_quorum(replies.len()).map(|()| replies)
    }

    pub async fn run_preflight(
        self,
        signed: &SignedPreflight,
    ) -> Result<(PreflightProof, VerifiedPreflight), RequestError> {
        let body: schema::PreflightResponse =
            self.0.post_json("preflights", schema::PreflightRequest::new(signed)).await?;
        let proof = body.parse().map_err(|error| self.0.report_invalid(error))?;
        match proof.verify(self.0.network.get_committee(), &signed.preflight) {
            Some(verified) => Ok((proof, verified)),
            None => Err(self.0.report_invalid("the proof is not a quorum's valid answer")),
        }
    }

    pub async fn query_slot(
        self,
        signer: &Signer,
        sequence: Sequence,
        nonce: [u8; 16],
    ) -> Result<SlotReport, RequestError> {
        let slot = Slot { sender: signer.get_address(), sequence };
        let (text, nonce_hex) = (self.0.network.format_address(&slot.sender), hex::encode(nonce));
        let path = format!("accounts/{text}/slots/{sequence}?nonce={nonce_hex}");
        let body = self.0.get_private_json(&path, signer, sequence).await?;
        let report = parse_slot_report(self.0.network, slot, nonce, body);
        let report = report.map_err(|error| self.0.report_invalid(error))?;
        self.check_quorum(report.states.len()).map(|()| report)
    }

    pub async fn submit_proposal(
        self,
        signed: &SignedProposal,
        awaits_all: bool,
    ) -> Result<AcceptorReport, RequestError> {
        let committee = self.0.network.get_committee();
        let max_extra_bytes =
            self.0.max_extra_bytes + committee.get_size() * MAX_ACCEPTOR_STATE_BYTES;
        let transport = Transport { max_extra_bytes, ..self.0 };
        let body: schema::AcceptorReport = transport
            .post_json("proposals", schema::ProposalRequest::new(signed, awaits_all))
            .await?;
        let report = body.parse().map_err(|error| self.0.report_invalid(error))?;
        match report.verify(self.0.network, &signed.proposal, committee.get_quorum()) {
            true => Ok(report),
            false => {
                committee.report_missing_key();
                Err(self.0.report_invalid("the report is not a quorum's valid answer"))
            }
        }
    }

    /// The wallet verifies the outcome, and leaves this gateway after any other than a valid proof.
    pub async fn submit_expiry(
        self,
        request: &ExpiryRequest,
    ) -> Result<ExpiryOutcome, RequestError> {
        let body: schema::ExpiryResult =
            self.0.post_json("expiries", schema::ExpiryRequest::new(request)).await?;
        body.parse(self.0.network).map_err(|error| self.0.report_invalid(error))
    }

    fn verify_certificate(
        self,
        slot: Slot,
        body: CertificateBody,
    ) -> Result<Certificate, RequestError> {
        let Self(transport) = self;
        let certificate = body.certificate.parse(transport.network);
        let certificate = certificate.map_err(|error| transport.report_invalid(error))?;
        if *certificate.transfer.get_slot() != slot {
            return Err(transport.report_invalid("the certificate is for another slot"));
        }
        certificate.verify(transport.network).map_err(|error| transport.report_invalid(error))?;
        Ok(certificate)
    }

    fn check_quorum(self, statement_count: usize) -> Result<(), RequestError> {
        if statement_count < self.0.network.get_committee().get_quorum() {
            // These statements name no key version.
            self.0.network.get_committee().report_missing_key();
            let cause = format!("only {statement_count} replies have a valid signature");
            return Err(self.0.report_invalid(cause));
        }
        Ok(())
    }
}

/// Returns the validly signed replies of distinct validators.
fn parse_signed_accounts(
    network: &Network,
    request: &ReadRequest,
    body: schema::SignedAccounts,
) -> SignedReads {
    let replies = body.replies.into_iter().map(|reply| Signed {
        signer: ValidatorIndex(reply.validator),
        body: ReadReply { accounts: vec![reply.account.into()] },
        signature: reply.signature.0,
    });
    let mut replies = replies.collect();
    remove_forged_reads(network, request, &mut replies);
    replies
}

/// Returns the validly signed states of distinct validators, and the validly signed transfers.
fn parse_slot_report(
    network: &Network,
    slot: Slot,
    nonce: [u8; 16],
    body: schema::SlotReport,
) -> Result<SlotReport, FieldError> {
    let states = body.states.into_iter().map(|signed| Signed {
        signer: ValidatorIndex(signed.validator),
        body: match signed.state {
            schema::SlotState::Applied => SlotState::Applied,
            schema::SlotState::SequenceGap => SlotState::SequenceGap,
            schema::SlotState::Unlocked => SlotState::Unlocked,
            schema::SlotState::Locked => SlotState::Locked,
        },
        signature: signed.signature.0,
    });
    let transfers = body.transfers.iter().map(|signed| signed.parse(network));
    let report = SlotReport::new(states.collect(), transfers.collect::<Result<_, _>>()?);
    let revocation = body.revocation.map(|signature| signature.0);
    let report = SlotReport { max_lock_count: body.max_lock_count, revocation, ..report };
    Ok(verify_slot_report(network, slot, nonce, report))
}

#[cfg(test)]
mod tests {
    use hex::FromHex;
    use serde_json::{Value, from_value, json};

    use super::*;

    fn load_vectors(name: &str) -> Value {
        let path = format!("{}/../../test-vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    /// Passes each case twice to `count_valid`, with the vectors, their address and their nonce.
    fn assert_counts(
        file: &str,
        list: &str,
        count_valid: impl Fn(&Network, &Value, Address, [u8; 16], Value) -> usize,
    ) {
        let network =
            Network::from_toml(load_vectors("network")["network_file"].as_str().unwrap()).unwrap();
        let vectors = load_vectors(file);
        let address = network.parse_address(vectors["address"].as_str().unwrap()).unwrap();
        let nonce = FromHex::from_hex(vectors["nonce"].as_str().unwrap()).unwrap();
        for case in vectors[list].as_array().unwrap() {
            let count = count_valid(
                &network,
                &vectors,
                address,
                nonce,
                json!([case["json"], case["json"]]),
            );
            assert_eq!(count, usize::from(case["is_valid"] == true), "{}", case["name"]);
        }
    }

    #[test]
    fn signed_read_counts_once_and_only_if_valid() {
        assert_counts("reads", "replies", |network, _, address, nonce, replies| {
            let body = from_value(json!({ "replies": replies })).unwrap();
            parse_signed_accounts(network, &build_read_request(address, nonce), body).len()
        });
    }

    #[test]
    fn slot_state_counts_once_and_only_if_valid() {
        assert_counts("slots", "states", |network, vectors, sender, nonce, states| {
            let sequence = Sequence(vectors["sequence"].as_str().unwrap().parse().unwrap());
            let body = json!({
                "reply_count": 9, "applied_count": 9, "gap_count": 9, "states": states, "transfers": [],
            });
            let report = parse_slot_report(
                network,
                Slot { sender, sequence },
                nonce,
                from_value(body).unwrap(),
            );
            report.unwrap().reply_count.into()
        });
    }
}

//! Decoders of binary messages: bounded memory and work, one encoding per value, and no forged certificate.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_client::{
    CertifiedTransfer, Failure, Operation, Outcome, Reply,
    driver::{Driver, DriverConfig},
    stream::{FrameBuilder, GatewayMessage, TaggedOperation, decode_frame},
    verify_operations,
};
use quorumpay_gateway::{ClientId, GatewayMachine};
use quorumpay_protocol::{
    BatchCertificate, Certificate, CertificateFile, FinalityProof, IndexSet, Record, TransferId,
    ValidatorIndex, codec, compute_transfer_ids,
    expiry::{Cancellation, ExpiryBatch, ExpiryRequest, SlotDetails, SlotExpiry},
    get_certified_indexes,
    limits::MAX_BATCH_TRANSFERS,
    message::{Envelope, Request, Response, SlotStatus},
    testing::{build_similar_sets, build_unsigned_answers, build_unsigned_votes, limit_work},
};

use crate::{
    fixture::{RECORD, TEST, extract_certificate, generate_random_seeds, limit_memory},
    generator::Generator,
};

/// Returns whether `input` equals `canonical`, except for a set in place of a reference, which is the
/// expanded form of a vote list.
fn is_same_encoding(canonical: &[u8], input: &[u8]) -> bool {
    let Some(offset) = canonical.iter().zip(input).position(|(left, right)| left != right) else {
        return canonical.len() == input.len();
    };
    // The first of the two bytes of a reference may equal that of the set.
    (offset.saturating_sub(1)..=offset).any(|offset| {
        let (mut canonical, mut input) = (&canonical[offset..], &input[offset..]);
        codec::read_varint::<usize>(&mut canonical).is_ok_and(|value| value >= MAX_BATCH_TRANSFERS)
            && IndexSet::deserialize(&mut input).is_ok_and(|set| !set.is_empty())
            && is_same_encoding(canonical, input)
    })
}

fn decode_canonical<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    let value = limit_cost(input, || codec::decode(input)).ok()?;
    let encoding = limit_work(input.len(), || codec::encode(&value));
    assert!(is_same_encoding(&encoding, input), "a value has two encodings");
    Some(value)
}

fn limit_cost<T>(input: &[u8], decode: impl FnOnce() -> T) -> T {
    limit_work(input.len(), || limit_memory(input, decode))
}

/// Checks both directions between a validator and its clients.
pub fn check_messages(input: &[u8]) {
    let (network, request) = (&TEST.network, decode_canonical::<Envelope<Request>>(input));
    limit_work(input.len(), || match request.map(|request| request.body) {
        Some(Request::ExpiryVote(batch)) => {
            _ = ExpiryRequest::verify_all(network, batch.get_requests())
        }
        Some(Request::Certify(BatchCertificate { votes, .. })) => {
            get_certified_indexes(network.get_committee(), MAX_BATCH_TRANSFERS as u16, &votes);
        }
        Some(Request::Apply(records)) => {
            Record::verify_all(records.iter().map(|record| record.decode().ok()), network);
        }
        _ => {}
    });
    let response = decode_canonical::<Envelope<Response>>(input);
    let mut driver = Driver::<()>::new(
        network.clone(),
        DriverConfig { cached_outputs: 0, ..Default::default() },
        0,
    );
    driver.handle_connected(Duration::ZERO, ValidatorIndex(0));
    let handle_frame = || driver.handle_frame(Duration::ZERO, ValidatorIndex(0), input);
    assert_eq!(limit_work(input.len(), handle_frame).is_ok(), response.is_some());
}

/// Returns a certificate whose votes are slow to compare.
fn build_costly_certificate() -> Certificate {
    let mut certificate = extract_certificate();
    certificate.proof.votes = build_unsigned_votes(build_similar_sets());
    certificate
}

/// Returns a request and a response of each kind that carries unverified votes.
fn generate_costly_messages() -> Vec<Vec<u8>> {
    let certificate = build_costly_certificate();
    let (slot, proof) = (*certificate.transfer.get_slot(), certificate.proof.clone());
    let cancellations = (0..8).map(|timestamp_ms| {
        let mut votes = proof.votes.to_vec();
        votes[255].body.timestamp_ms = timestamp_ms;
        let revocation_proof = FinalityProof { votes: votes.into(), ..proof.clone() };
        ExpiryRequest::Cancellation(Cancellation { slot, signature: [0; 64], revocation_proof })
    });
    let requests = [
        Request::ExpiryVote(ExpiryBatch::split(cancellations).remove(0).into()),
        Request::Certify(BatchCertificate {
            batch_id: Default::default(),
            votes: proof.votes.clone(),
        }),
        Request::Apply(vec![certificate.to_record().expect("the index is in range").encode()]),
    ];
    let expiry = SlotExpiry { revocation_proof: Some(proof), ..Default::default() };
    let responses = [
        Response::SlotDetails(vec![SlotDetails { status: SlotStatus::Applied, expiry }]),
        Response::Certificate(Some(certificate.into())),
    ];
    let requests = requests.map(|request| codec::encode(&(1u64, request)));
    [&requests[..], &responses.map(|response| codec::encode(&(1u64, response)))].concat()
}

pub fn generate_message_seeds() -> Vec<Vec<u8>> {
    let encode_messages = |choices: &Vec<u8>| {
        let mut generator = Generator::new(choices);
        let request = generator.generate_request();
        let response = generator.generate_response(0, &request);
        [codec::encode(&(1u64, request)), codec::encode(&(1u64, response))]
    };
    let choices = generate_random_seeds();
    choices.iter().flat_map(encode_messages).chain(generate_costly_messages()).collect()
}

fn decode_canonical_frame<M: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<Vec<M>> {
    let messages: Vec<M> = limit_cost(input, || decode_frame(input)).ok()?;
    let encoding: Vec<u8> =
        limit_work(input.len(), || messages.iter().flat_map(codec::encode).collect());
    assert!(is_same_encoding(&encoding, input), "a frame has two encodings");
    Some(messages)
}

pub fn check_stream(input: &[u8]) {
    decode_canonical_frame::<GatewayMessage>(input);
    if let Some(operations) = decode_canonical_frame::<TaggedOperation>(input) {
        let (operation_count, now) = (operations.len(), Duration::from_secs(1));
        let config = DriverConfig { cached_outputs: 0, ..Default::default() };
        let mut machine =
            GatewayMachine::new(TEST.network.clone(), config, 1 << 16, |tag| Some(*tag), 0);
        limit_work(input.len(), || machine.submit_operations(now, ClientId(0), operations.clone()));
        let verify = || verify_operations(&TEST.network, Default::default(), operations);
        let (valid, invalid) = limit_work(input.len(), verify);
        assert_eq!(valid.len() + invalid.len(), operation_count);
        assert_eq!(machine.get_open_count(), operation_count);
    }
}

pub fn generate_stream_seeds() -> Vec<Vec<u8>> {
    let certified = CertifiedTransfer::verify(&TEST.network, &extract_certificate())
        .expect("the certificate is valid");
    let replies = [
        Reply::Outcome(Outcome::Final(certified.clone())),
        Reply::Outcome(Outcome::Superseded(certified)),
        Reply::Slot(Default::default()),
        Reply::Failed(Failure::NoQuorum),
    ];
    let mut builder = FrameBuilder::default();
    builder.push_replies((0..).zip(replies));
    let mut frames = builder.take_frames();
    let answers = build_unsigned_answers(build_similar_sets());
    frames.push(codec::encode(&GatewayMessage::Preflights { answers, leaves: Vec::new() }).into());
    builder.push_operation(1, &Operation::SubmitCertificate(build_costly_certificate().into()));
    frames.extend(builder.take_frames());
    for choices in generate_random_seeds() {
        builder.push_operation(1, &Generator::new(&choices).generate_operation());
        frames.extend(builder.take_frames());
    }
    frames.into_iter().map(Vec::from).collect()
}

/// The validators have signed only [`RECORD`], so no other transfer may verify.
pub fn assert_certified(id: &TransferId) {
    let ids = compute_transfer_ids(TEST.network.get_id(), &RECORD.transfers);
    assert!(ids.contains(id), "a forged certificate of {id} verifies");
}

pub fn check_certificates(input: &[u8]) {
    if let Ok(file) = limit_cost(input, || CertificateFile::decode(input)) {
        // The magic and the version take 5 bytes, and version 1 is rewritten as 2.
        assert!(
            is_same_encoding(&file.encode()[5..], &input[5..]),
            "a certificate file has two encodings"
        );
        limit_work(input.len(), || file.verify(&TEST.network)).iter().for_each(assert_certified);
    }
    if let Some(Ok(hashed)) = decode_canonical::<Record>(input).map(|r| r.verify(&TEST.network)) {
        for (position, id) in hashed.ids.iter().enumerate() {
            assert_certified(id);
            let certificate = hashed.extract_certificate(position).expect("position is in range");
            assert_eq!(certificate.verify(&TEST.network), Ok(*id));
        }
    }
}

pub fn generate_certificate_seeds() -> Vec<Vec<u8>> {
    let certificate = extract_certificate();
    let files = certificate.iter_payments().map(CertificateFile::Payment);
    let files = files.chain([certificate.clone().into(), build_costly_certificate().into()]);
    let records = [RECORD.clone(), certificate.to_record().expect("the certificate is valid")];
    files.map(|file| file.encode()).chain(records.map(|record| record.encode().0)).collect()
}

pub fn generate_framing_seeds() -> Vec<Vec<u8>> {
    vec![codec::encode(&(2u8, vec![1u8; 5], Vec::<u8>::new(), vec![2u8; 300]))]
}

//! Decoders of binary messages: bounded memory, one encoding per value, and no forged certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_client::{
    CertifiedTransfer, Failure, Outcome, Reply,
    stream::{FrameBuilder, GatewayMessage, TaggedOperation, decode_frame},
    verify_operations,
};
use quorumpay_protocol::{
    CertificateFile, IndexSet, Record, TransferId, codec, compute_transfer_ids,
    limits::MAX_BATCH_TRANSFERS,
    message::{Envelope, Request, Response},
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
    let value = limit_memory(input, || codec::decode(input)).ok()?;
    assert!(is_same_encoding(&codec::encode(&value), input), "a value has two encodings");
    Some(value)
}

pub fn check_messages(input: &[u8]) {
    decode_canonical::<Envelope<Request>>(input);
    decode_canonical::<Envelope<Response>>(input);
}

pub fn generate_message_seeds() -> Vec<Vec<u8>> {
    let encode_messages = |choices: &Vec<u8>| {
        let mut generator = Generator::new(choices);
        let request = generator.generate_request();
        let response = generator.generate_response(0, &request);
        [codec::encode(&(1u64, request)), codec::encode(&(1u64, response))]
    };
    generate_random_seeds().iter().flat_map(encode_messages).collect()
}

fn decode_canonical_frame<M: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<Vec<M>> {
    let messages: Vec<M> = limit_memory(input, || decode_frame(input)).ok()?;
    let encoding: Vec<u8> = messages.iter().flat_map(codec::encode).collect();
    assert!(is_same_encoding(&encoding, input), "a frame has two encodings");
    Some(messages)
}

pub fn check_stream(input: &[u8]) {
    decode_canonical_frame::<GatewayMessage>(input);
    if let Some(operations) = decode_canonical_frame::<TaggedOperation>(input) {
        let operation_count = operations.len();
        let (valid, invalid) = verify_operations(&TEST.network, Default::default(), operations);
        assert_eq!(valid.len() + invalid.len(), operation_count);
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
    if let Ok(file) = limit_memory(input, || CertificateFile::decode(input)) {
        // The magic and the version take 5 bytes, and version 1 is rewritten as 2.
        assert!(
            is_same_encoding(&file.encode()[5..], &input[5..]),
            "a certificate file has two encodings"
        );
        file.verify(&TEST.network).iter().for_each(assert_certified);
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
    let files = files.chain([CertificateFile::Transfer(certificate.clone())]);
    let records = [RECORD.clone(), certificate.to_record().expect("the certificate is valid")];
    files.map(|file| file.encode()).chain(records.map(|record| record.encode().0)).collect()
}

pub fn generate_framing_seeds() -> Vec<Vec<u8>> {
    vec![codec::encode(&(2u8, vec![1u8; 5], Vec::<u8>::new(), vec![2u8; 300]))]
}

//! Certificate files: valid ones, well-formed ones that prove nothing, and malformed ones.

use quorumpay_gateway::http::schema;
use quorumpay_protocol::{
    Amount, BatchTree, Certificate, CertificateFile, Incarnation, LogPosition, Memo, Network,
    NetworkFile, PaymentCertificate, SignedTransfer, Transfer, TransferId, ValidatorIndex, Vote,
    VoteBody, codec, testing::TestNetwork,
};
use serde_json::{Value, json};

use crate::{
    check_file, create_network, encode_hex,
    transfers::{sign_kind_0, sign_outputs},
};

const LEAF_COUNT: usize = 11;
const INDEX: usize = 6;

/// A transfer with three outputs, and the votes of some validators on its batch.
struct Fixture {
    test: TestNetwork,
    transfer: Transfer,
}

impl Fixture {
    fn new(test: TestNetwork) -> Self {
        let outputs: [(u64, &[u8]); 3] = [(12_500_000, b"order 1047"), (7, b""), (300, b"\xff")];
        Self { transfer: sign_outputs(&test, 4, &outputs).transfer, test }
    }

    fn certify_at(&self, leaf_count: usize, index: usize, vote_bodies: &[VoteBody]) -> Certificate {
        let mut ids: Vec<_> = (0..leaf_count).map(|leaf| TransferId([leaf as u8; 32])).collect();
        ids[index] = self.transfer.compute_id(self.test.network.get_id());
        let tree = BatchTree::build(&ids);
        let votes = vote_bodies.iter().enumerate().map(|(validator, vote_body)| {
            self.test.sign_vote(validator, &tree.get_batch_id(), vote_body.clone())
        });
        Certificate::new(self.transfer.clone(), &tree, index, votes.collect())
    }

    /// Certifies the transfer with `vote_count` votes, of which the first have the given vote bodies.
    fn certify(&self, vote_count: usize, first_vote_bodies: &[VoteBody]) -> Certificate {
        let mut vote_bodies = first_vote_bodies.to_vec();
        vote_bodies.resize(vote_count, build_vote_body(&[], &[]));
        self.certify_at(LEAF_COUNT, INDEX, &vote_bodies)
    }

    fn change_certificate(&self, change: impl FnOnce(&mut Certificate)) -> Certificate {
        let mut certificate = self.certify(5, &[]);
        change(&mut certificate);
        certificate
    }

    fn change_votes(&self, change: impl FnOnce(&mut Vec<Vote>)) -> Certificate {
        self.change_certificate(|certificate| {
            let mut votes = certificate.proof.votes.to_vec();
            change(&mut votes);
            certificate.proof.votes = votes.into();
        })
    }

    fn change_payment(&self, change: impl FnOnce(&mut PaymentCertificate)) -> CertificateFile {
        let mut payment = self.certify(5, &[]).iter_payments().next().unwrap();
        change(&mut payment);
        CertificateFile::Payment(payment)
    }
}

fn build_vote_body(refused: &[usize], view: &[(u8, u32)]) -> VoteBody {
    let view =
        view.iter().map(|(index, number)| (ValidatorIndex(*index), Incarnation((*number).into())));
    let refused = refused.iter().copied().collect();
    VoteBody {
        refused,
        timestamp_ms: 1_800_000_000_000,
        log_position: LogPosition(300),
        view: view.collect(),
    }
}

/// Two distinct non-empty sets, each in several votes, and the empty set.
fn build_shared_refusals() -> [VoteBody; 6] {
    let (first, second): (&[usize], &[usize]) = (&[0, 1, 5], &[INDEX]);
    [first, &[], second, first, second, first].map(|refused| build_vote_body(refused, &[]))
}

/// Returns a file of version 1, whose votes repeat their sets, and the file of version 2 that it equals.
fn describe_expanded() -> Value {
    let test = create_network();
    let fixture = Fixture { transfer: sign_kind_0(&test, 4, &[(1, b"")]).transfer, test };
    let certificate = fixture.certify(7, &build_shared_refusals());
    let votes = certificate.proof.votes.clone();
    let file = CertificateFile::Transfer(certificate);
    let canonical = hex::encode(file.encode());
    let expanded = canonical.replacen("5150434602", "5150434601", 1);
    let expanded = expanded.replace(&encode_hex(&votes), &hex::encode(votes.encode_expanded()));
    assert!(expanded.len() > canonical.len());
    assert_eq!(CertificateFile::decode(&hex::decode(&expanded).unwrap()).as_ref(), Ok(&file));
    let transfer_id = file.verify(&fixture.test.network).unwrap();
    json!({ "file": expanded, "canonical_file": canonical, "transfer_id": transfer_id })
}

fn list_valid(fixture: &Fixture) -> Vec<Value> {
    let network = &fixture.test.network;
    let refusals = [build_vote_body(&[0, 1, 5, 7, 10], &[]), build_vote_body(&[5, INDEX, 7], &[])];
    let views = [build_vote_body(&[], &[(1, 2), (6, 1)]), build_vote_body(&[], &[(1, 3)])];
    let build_other =
        |signed: SignedTransfer| Fixture { test: create_network(), transfer: signed.transfer };
    let kind_0 = build_other(sign_kind_0(&fixture.test, 4, &[(1, b""), (2, b"")]));
    let one_output = build_other(sign_outputs(&fixture.test, 4, &[(1, b"")]));
    let plain = vec![VoteBody::default(); 5];
    let certificates = [
        ("quorum", fixture.certify(5, &[])),
        ("batch of one", fixture.certify_at(1, 0, &plain)),
        ("unpaired last leaf", fixture.certify_at(LEAF_COUNT, LEAF_COUNT - 1, &plain)),
        ("largest batch", fixture.certify_at(4096, 4095, &plain)),
        ("one of six votes refuses", fixture.certify(6, &refusals)),
        ("compatible views", fixture.certify(5, &views)),
        ("shared refused sets", fixture.certify(7, &build_shared_refusals())),
        ("kind 0", kind_0.certify(5, &[])),
        ("one output", one_output.certify(5, &[])),
    ];
    let describe = |(name, certificate): (&str, Certificate)| {
        let transfer_id = certificate.verify(network).unwrap();
        let payment_files = certificate.iter_payments().map(|payment| {
            assert_eq!(payment.verify(network), Ok(transfer_id));
            hex::encode(CertificateFile::Payment(payment).encode())
        });
        let batch_id =
            certificate.to_record().unwrap().verify(network).unwrap().tree.get_batch_id();
        json!({
            "name": name,
            "transfer_id": transfer_id,
            "batch_id": batch_id,
            "payment_files": payment_files.collect::<Vec<_>>(),
            "json": schema::Certificate::new(network, &certificate),
            "file": hex::encode(CertificateFile::Transfer(certificate).encode()),
        })
    };
    certificates.map(describe).into()
}

fn list_invalid(fixture: &Fixture) -> Vec<Value> {
    let network = &fixture.test.network;
    let mut other = create_network();
    other.network =
        Network::new(NetworkFile { epoch: 1, ..network.get_file().clone() }).unwrap().into();
    let other_transfer = sign_outputs(&fixture.test, 4, &[(1, b"")]).transfer;
    let certificates = [
        ("four votes", fixture.certify(4, &[])),
        ("one of five votes refuses", fixture.certify(5, &[build_vote_body(&[INDEX], &[])])),
        (
            "refusal beyond the leaf count",
            fixture.certify(6, &[build_vote_body(&[LEAF_COUNT], &[])]),
        ),
        ("superseded vote", fixture.certify(6, &[build_vote_body(&[], &[(1, 1)])])),
        ("another epoch", Fixture::new(other).certify(5, &[])),
        ("repeated signer", fixture.change_votes(|votes| votes[4] = votes[3].clone())),
        ("descending signers", fixture.change_votes(|votes| votes.swap(0, 1))),
        ("unknown signer", fixture.change_votes(|votes| votes[4].signer = ValidatorIndex(7))),
        ("changed signature", fixture.change_votes(|votes| votes[2].signature[40] ^= 1)),
        ("changed ballot", fixture.change_votes(|votes| votes[2].body.log_position += 1)),
        (
            "forged vote beside a quorum",
            fixture.change_votes(|votes| {
                votes.push(Vote { signer: ValidatorIndex(5), ..votes[4].clone() });
            }),
        ),
        ("another transfer", fixture.change_certificate(|c| c.transfer = other_transfer)),
        ("another index", fixture.change_certificate(|c| c.proof.index += 1)),
        ("index beyond the leaf count", fixture.change_certificate(|c| c.proof.index += 16)),
        ("another leaf count", fixture.change_certificate(|c| c.proof.leaf_count += 1)),
        ("leaf count of zero", fixture.change_certificate(|c| c.proof.leaf_count = 0)),
        (
            "index beyond the batch limit",
            fixture.certify_at(4097, 4096, &[(); 5].map(|()| VoteBody::default())),
        ),
        ("short path", fixture.change_certificate(|c| c.proof.path.truncate(3))),
        ("long path", fixture.change_certificate(|c| c.proof.path.push([0; 32]))),
    ];
    let payments = [
        ("changed amount", fixture.change_payment(|p| p.output.amount = Amount(12_500_001))),
        ("changed salt", fixture.change_payment(|p| p.salt = Some([0; 16]))),
        ("changed memo", fixture.change_payment(|p| p.output.memo = Memo::default())),
        ("changed recipient", fixture.change_payment(|p| p.output.recipient.0[0] ^= 1)),
        ("another output index", fixture.change_payment(|p| p.output_index = 1)),
        ("output index beyond the count", fixture.change_payment(|p| p.output_index = 4)),
        ("another output count", fixture.change_payment(|p| p.header.output_count = 4)),
    ];
    let files = certificates.map(|(name, c)| (name, CertificateFile::Transfer(c)));
    let describe = |(name, file): (&str, CertificateFile)| {
        let bytes = file.encode();
        assert!(CertificateFile::decode(&bytes).unwrap().verify(network).is_err(), "{name}");
        json!({ "name": name, "file": hex::encode(bytes) })
    };
    files.into_iter().chain(payments).map(describe).collect()
}

fn list_malformed(fixture: &Fixture) -> Vec<Value> {
    let file = hex::encode(CertificateFile::Transfer(fixture.certify(5, &[])).encode());
    let vote_body = hex::encode(codec::encode(&build_vote_body(&[], &[])));
    let numbers = &vote_body[2..vote_body.len() - 2];
    let replace_vote_body = |refused: &str, view: &str| {
        file.replacen(&vote_body, &format!("{refused}{numbers}{view}"), 1)
    };
    let shared = CertificateFile::Transfer(fixture.certify(7, &build_shared_refusals()));
    let replace_reference = |refused: &str| {
        hex::encode(shared.encode()).replacen(
            &format!("8020{numbers}"),
            &format!("{refused}{numbers}"),
            1,
        )
    };
    let files = [
        ("reference to an undefined set", replace_reference("8220")),
        ("repeated set beside a reference", replace_reference("0200020301")),
        ("another magic", file.replacen("51504346", "51504347", 1)),
        ("another version", file.replacen("5150434602", "5150434603", 1)),
        ("unknown variant", file.replacen("515043460200", "515043460202", 1)),
        ("truncated", file[..file.len() - 2].into()),
        ("trailing byte", format!("{file}00")),
        ("empty run", replace_vote_body("010100", "00")),
        ("adjacent runs", replace_vote_body("0200010001", "00")),
        ("run beyond the batch limit", replace_vote_body("01802001", "00")),
        ("view entry of zero", replace_vote_body("00", "010100000000")),
        ("repeated view entry", replace_vote_body("00", "0201010000000101000000")),
    ];
    let describe = |(name, file): (&str, String)| {
        assert!(CertificateFile::decode(&hex::decode(&file).unwrap()).is_err(), "{name}");
        json!({ "name": name, "file": file })
    };
    files.map(describe).into()
}

#[test]
fn certificate_vectors_are_unchanged() {
    let fixture = Fixture::new(create_network());
    let vectors = json!({
        "valid": list_valid(&fixture),
        "invalid": list_invalid(&fixture),
        "expanded": describe_expanded(),
        "malformed": list_malformed(&fixture),
    });
    check_file("certificates", vectors);
}

/// Release 0.2.0 wrote these vectors, and nothing regenerates them.
#[test]
fn certificates_of_version_1_keep_their_verdicts() {
    let vectors = include_str!("../../../../test-vectors/certificates-v1.json");
    let vectors: Value = serde_json::from_str(vectors).unwrap();
    let network = create_network().network;
    let verify_file = |file: &Value| {
        let file = CertificateFile::decode(&hex::decode(file.as_str().unwrap()).unwrap()).ok()?;
        Some(file.verify(&network).ok())
    };
    let list_cases = |name| vectors[name].as_array().unwrap();
    for case in list_cases("valid") {
        let id: TransferId = case["transfer_id"].as_str().unwrap().parse().unwrap();
        for file in case["payment_files"].as_array().unwrap().iter().chain([&case["file"]]) {
            assert_eq!(verify_file(file), Some(Some(id)));
        }
        let json: schema::Certificate = serde_json::from_value(case["json"].clone()).unwrap();
        assert_eq!(json.parse(&network).unwrap().verify(&network), Ok(id));
    }
    for (name, expected) in [("invalid", Some(None)), ("malformed", None)] {
        for case in list_cases(name) {
            assert_eq!(verify_file(&case["file"]), expected, "{}", case["name"]);
        }
    }
}

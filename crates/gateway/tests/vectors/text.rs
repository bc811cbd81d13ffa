//! Amounts and addresses as text.

use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use quorumpay_protocol::{Amount, testing::TestNetwork};
use serde_json::json;

use crate::{check_file, create_network};

#[test]
fn amount_vectors_are_unchanged() {
    let valid = [
        ("0", 0),
        ("12.5", 12_500_000),
        ("012.50", 12_500_000),
        ("0.000001", 1),
        ("9007199254.740993", (1 << 53) + 1),
        ("18446744073709.551615", u64::MAX),
    ];
    let valid = valid.map(|(text, units)| {
        assert_eq!(text.parse(), Ok(Amount(units)));
        json!({ "text": text, "units": units.to_string(), "canonical": Amount(units) })
    });
    let malformed = ["", ".5", "5.", "-1", "+1", "1e3", "1,5", "1_0", " 1", "1\n", "\u{661}"];
    let invalid = [&malformed[..], &["0.0000001", "18446744073709.551616"]].concat();
    invalid.iter().for_each(|text| assert!(text.parse::<Amount>().is_err(), "{text:?}"));
    check_file("amounts", json!({ "valid": valid, "invalid": invalid }));
}

#[test]
fn address_vectors_are_unchanged() {
    let network = create_network().network;
    let address = TestNetwork::derive_address(0);
    let text = network.format_address(&address);
    let valid = [text.clone(), text.to_uppercase()].map(|text| {
        assert_eq!(network.parse_address(&text), Ok(address));
        json!({ "text": text, "public_key": hex::encode(address.0) })
    });

    let prefix = Hrp::parse_unchecked("qpt");
    let payload = [&[0][..], &address.0].concat();
    let encode = |prefix, payload: &[u8]| bech32::encode::<Bech32m>(prefix, payload).unwrap();
    let mut groups: Vec<Fe32> = payload.iter().copied().bytes_to_fes().collect();
    groups[52] += Fe32::P;
    let invalid = [
        ("changed character", text.replacen("qpt1q", "qpt1p", 1)),
        ("mixed case", text.replacen("qpt", "QPT", 1)),
        ("another prefix", encode(Hrp::parse_unchecked("qp"), &payload)),
        ("bech32 checksum", bech32::encode::<Bech32>(prefix, &payload).unwrap()),
        ("unknown scheme", encode(prefix, &[&[1][..], &address.0].concat())),
        ("short key", encode(prefix, &payload[..32])),
        ("long key", encode(prefix, &[&payload[..], &[0]].concat())),
        (
            "non-zero padding",
            groups.into_iter().with_checksum::<Bech32m>(&prefix).chars().collect(),
        ),
        ("Kelvin sign for K", text.to_uppercase().replace('K', "\u{212a}")),
        ("trailing space", format!("{text} ")),
        ("empty", String::new()),
    ];
    let invalid = invalid.map(|(name, text)| {
        assert!(network.parse_address(&text).is_err(), "{name}");
        json!({ "name": name, "text": text })
    });
    check_file("addresses", json!({ "valid": valid, "invalid": invalid }));
}

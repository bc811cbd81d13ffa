use proptest::prelude::*;
use quorumpay_protocol::{
    Address, AddressError, AddressPrefix, Amount, AmountError, Network, NetworkError, Transfer,
    VoteBody, codec, limits::MAX_ARCHIVE_LENGTH, recovery::ArchiveCursor, testing::TestNetwork,
};

#[test]
fn amounts_parse_exactly_or_name_the_cause() {
    for (text, units) in [
        ("12.50", 12_500_000),
        ("0.000001", 1),
        ("7", 7_000_000),
        ("18446744073709.551615", u64::MAX),
    ] {
        assert_eq!(text.parse(), Ok(Amount(units)));
    }
    for text in ["", "-1", "+1", "1,5", "1e3", ".5", "5.", " 1", "1.2.3"] {
        assert_eq!(text.parse::<Amount>(), Err(AmountError::Malformed(text.into())));
    }
    assert!(matches!("0.0000001".parse::<Amount>(), Err(AmountError::TooPrecise(_))));
    assert!(matches!("18446744073709.551616".parse::<Amount>(), Err(AmountError::TooLarge(_))));
    assert_eq!(Amount(12_500_000).to_string(), "12.500000");
}

#[test]
fn address_with_a_typo_or_another_prefix_is_refused() {
    let (prefix, address) = (AddressPrefix::new("qp").unwrap(), Address([7; 32]));
    let text = prefix.format_address(&address);
    assert_eq!(prefix.parse_address(&text), Ok(address));
    assert_eq!(prefix.parse_address(&text.to_uppercase()), Ok(address));
    for index in 0..text.len() {
        let mut typo = text.clone();
        typo.replace_range(index..=index, if &text[index..=index] == "x" { "y" } else { "x" });
        assert!(matches!(prefix.parse_address(&typo), Err(AddressError::InvalidChecksum(_))));
    }
    let result = AddressPrefix::new("other").unwrap().parse_address(&text);
    assert!(matches!(result, Err(AddressError::WrongNetwork { .. })));
}

#[test]
fn network_id_covers_keys_but_not_endpoints() {
    let network = TestNetwork::new(4, &[5]).network;
    let mut file = network.get_file().clone();
    file.validators[0].endpoint = "moved.example:7000".into();
    assert_eq!(Network::from_toml(&file.to_toml()).unwrap().get_id(), network.get_id());
    file.validators.swap(0, 1);
    assert_ne!(Network::new(file.clone()).unwrap().get_id(), network.get_id());
    file.validators[3].public_key = file.validators[0].public_key;
    assert!(matches!(Network::new(file), Err(NetworkError::RepeatedKey(3))));
}

#[test]
fn transfer_with_a_zero_amount_or_a_padded_integer_is_malformed() {
    let bytes = codec::encode(&TestNetwork::new(4, &[]).sign_transfer(0, 0, &[(1, 1)]).transfer);
    let decode_with_amount = |amount: &[u8]| {
        codec::decode::<Transfer>(&[&bytes[..bytes.len() - 2], amount, &[0]].concat())
            .map_err(|e| e.to_string())
    };
    assert!(decode_with_amount(&[1]).is_ok());
    assert!(decode_with_amount(&[0]).unwrap_err().contains("amount of zero"));
    assert!(decode_with_amount(&[0x81, 0]).unwrap_err().contains("padded"));
}

proptest! {
    #[test]
    fn vote_body_has_one_encoding(bytes in prop::collection::vec(prop::sample::select(&[0u8, 0, 1, 2, 0x80]), 4..14)) {
        if let Ok(vote_body) = codec::decode::<VoteBody>(&bytes) {
            prop_assert_eq!(codec::encode(&vote_body), bytes);
        }
    }
}

#[test]
fn archive_position_above_the_limit_does_not_decode() {
    let decode =
        |position: u64| codec::decode::<ArchiveCursor>(&codec::encode(&(position, [0u8; 32])));
    assert_eq!(decode(MAX_ARCHIVE_LENGTH).unwrap().get_record_count(), MAX_ARCHIVE_LENGTH);
    assert_eq!(
        decode(MAX_ARCHIVE_LENGTH + 1).unwrap_err().to_string(),
        "malformed encoding: archive position 1099511627777 exceeds 1099511627776"
    );
}

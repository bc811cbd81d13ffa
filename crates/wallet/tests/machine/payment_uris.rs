//! The text of a payment request, and the payment that it stands for.

use std::time::Duration;

use quorumpay_protocol::{Amount, Network, testing::TestNetwork};
use quorumpay_wallet::*;

use crate::model::Model;

fn format_request(network: &Network, reference: &str) -> String {
    let (recipient, expires_at) =
        (TestNetwork::derive_address(1), Duration::from_secs(1_800_000_000));
    PaymentUri::new(recipient, Amount(10_000_000), reference, Some(expires_at))
        .unwrap()
        .format(network)
}

fn parse_request(network: &Network, text: &str) -> PaymentRequest {
    PaymentUri::parse(network, text).unwrap().into()
}

#[test]
fn equivalent_spellings_give_one_payment() {
    let network = &*Model::new(1).cluster.test.network;
    let text = format_request(network, "order #1 & é+%");
    assert!(
        text.contains("?amount=10&reference=order%20%231%20%26%20%C3%A9%2B%25&expires=1800000000&")
    );
    let expected = parse_request(network, &text);
    assert_eq!(expected.payment.output.memo.as_bytes(), "order #1 & é+%".as_bytes());
    let (head, query) = text.split_once('?').unwrap();
    for variant in [
        format!(" {text}\r\n"),
        format!("{}?{query}", head.to_uppercase()),
        format!("{text}&label=Shop%FF&"),
        text.replace("%20", "+").replace("%C3%A9", "é"),
        text.replace("amount=10", "Amount=10.00"),
        text.split_once("&network").unwrap().0.into(),
    ] {
        assert_eq!(parse_request(network, &variant), expected, "{variant}");
    }
}

#[test]
fn key_depends_only_on_the_recipient_and_the_reference() {
    let network = &*Model::new(1).cluster.test.network;
    let (text, get_key) =
        (format_request(network, "a"), |text: &str| parse_request(network, text).payment.key);
    assert_eq!(get_key(&text.replace("=1800000000", "=1").replace("=10&", "=2&")), get_key(&text));
    assert_ne!(get_key(&format_request(network, "b")), get_key(&text));
    let [first, second] =
        [1, 2].map(|index| network.format_address(&TestNetwork::derive_address(index)));
    assert_ne!(get_key(&text.replace(&first, &second)), get_key(&text));
}

#[test]
fn invalid_request_names_its_cause() {
    let network = &*Model::new(1).cluster.test.network;
    let text = format_request(network, "order");
    for (invalid, expected) in [
        (format!("{text}0"), "another network"),
        (format!("{text}&req-tip=1"), "requires the parameter \"req-tip\""),
        (format!("{text}&amount=1"), "`amount` occurs twice"),
        (format!("{text}&label={}", "a".repeat(1024)), "the limit is 1024"),
        (text.replace("quorumpay:", "bitcoin:"), "expected `quorumpay:"),
        (text.replace("?", "q?"), "checksum"),
        (text.replace("amount=10", "amount=0"), "greater than zero"),
        (text.replace("amount=10", "amount=1,5"), "1,5"),
        (text.replace("amount=", "amuont="), "`amount` is missing"),
        (text.replace("=order", "="), "`reference` has 0 bytes"),
        (text.replace("=order", "=%FF"), "not valid UTF-8"),
        (text.replace("=order", "=order#1"), "%23"),
        (text.replace("=1800000000", "=1800000000000"), "in seconds"),
        (text.replace("=1800000000", "=tomorrow"), "in seconds"),
    ] {
        let message = PaymentUri::parse(network, &invalid).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn uppercase_form_is_refused_only_if_its_reference_may_have_changed() {
    let network = &*Model::new(1).cluster.test.network;
    let error = PaymentUri::parse(network, &format_request(network, "order x9").to_uppercase());
    assert!(error.unwrap_err().to_string().contains("letter case"));
    let text = format_request(network, "1001/7");
    assert_eq!(parse_request(network, &text.to_uppercase()), parse_request(network, &text));
    parse_request(network, &format_request(network, "ORDER X9"));
}

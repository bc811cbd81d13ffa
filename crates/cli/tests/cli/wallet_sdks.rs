//! The examples of docs/guides/wallet-sdks.md. `sdk/test.sh` runs the other two.

#[expect(dead_code, reason = "the test calls `pay_order`, not `main`")]
#[path = "../../../wallet/examples/pay_order.rs"]
mod example;

use crate::{guides::extract_blocks, shell::Shell};

#[test]
fn guide_quotes_the_examples() {
    let guide = include_str!("../../../../docs/guides/wallet-sdks.md");
    let examples = [
        ("rust", include_str!("../../../wallet/examples/pay_order.rs")),
        ("python", include_str!("../../../../sdk/python/examples/pay_order.py")),
        ("ts", include_str!("../../../../sdk/typescript/examples/pay-order.mjs")),
    ];
    for (language, source) in examples {
        let (excerpt, mut lines) = (extract_blocks(guide, language), source.lines());
        assert!(!excerpt.is_empty(), "the guide has no {language} block");
        for quoted in excerpt.lines() {
            assert!(lines.any(|line| line.trim() == quoted.trim()), "{language}: {quoted}");
        }
    }
}

#[tokio::test]
async fn rust_example_pays_an_order_once() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("payer", 20);
    let [network, payer] =
        ["devnet/network.toml", "payer"].map(|name| shell.get_path(name).display().to_string());
    let arguments = [network, payer, "order-1".into(), shell.create_wallet("shop"), "12".into()];
    let transfer_id = example::pay_order(&arguments).await.unwrap();
    assert_eq!(example::pay_order(&arguments).await.unwrap(), transfer_id);
    shell.wait_for_balance("shop", 12);
}

use quorumpay_protocol::{Amount, testing::TestNetwork};

use super::*;

/// Replaces `$A` and `$B` with valid addresses.
fn expand_addresses(template: &str) -> String {
    let prefix = AddressPrefix::new("qpt").unwrap();
    let format = |account| prefix.format_address(&TestNetwork::derive_address(account));
    template.replace("$A", &format(0)).replace("$B", &format(1))
}

fn parse_bytes(bytes: &[u8]) -> Result<Vec<(u64, Output)>, String> {
    let mut rows = Vec::new();
    let prefix = AddressPrefix::new("qpt").unwrap();
    let result = TableOptions::default().parse_rows(bytes, prefix, |number, output| {
        rows.push((number, output));
        Ok(())
    });
    result.map(|()| rows).map_err(|error| error.to_string())
}

fn parse_template(template: &str) -> Result<Vec<(u64, Output)>, String> {
    parse_bytes(expand_addresses(template).as_bytes())
}

fn build_expected_rows([first, second]: [u64; 2]) -> Vec<(u64, Output)> {
    let build_output = |account, units, memo: &str| Output {
        recipient: TestNetwork::derive_address(account),
        amount: Amount(units),
        memo: Memo::new(memo.as_bytes()).unwrap(),
    };
    vec![
        (first, build_output(0, 1_234_500_000, "José, May")),
        (second, build_output(1, 7_000_000, "")),
    ]
}

#[test]
fn spreadsheet_variants_give_the_same_rows() {
    let cases = [
        ("address,amount,memo\n$A,1234.50,\"José, May\"\n$B,7,\n", [2, 3]),
        ("\u{feff}Address,AMOUNT,Memo\r\n$A,\"1,234.50\",\"José, May\"\r\n\r\n$B,7", [2, 4]),
        ("sep=;\rmemo;amount;address\rJose\u{301}, May;1.234,50;$A\r;7,00;$B\r;;\r", [3, 4]),
        (
            "Payroll, May\n\nname\taddress\tamount\tmemo\n\"A\nB\"\t$A\t1234.5\tJosé, May\n\t$B\t7\n",
            [4, 5],
        ),
        (" address | amount | memo \n $A | 1 234,5 | José, May |\n   \n$B|7||\n", [2, 4]),
    ];
    for (template, row_numbers) in cases {
        assert_eq!(parse_template(template), Ok(build_expected_rows(row_numbers)), "{template}");
    }
    let text = expand_addresses(cases[1].0);
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(parse_bytes(&utf16), Ok(build_expected_rows([2, 4])));
}

#[test]
fn errors_name_every_row_and_its_cause() {
    let long_memo = "m".repeat(65);
    let template = format!(
        "address,amount,memo\n$Ax,1,\n\n$A,\"1,234\",\n$A,,\n$A,1,{long_memo}\n$A,1,234.50,\n\
         $A,1,a,b\nTotal,5,\n$A,1,\"open\n$B,2,\n"
    );
    let message = parse_template(&template).unwrap_err();
    let expected = [
        ("8 invalid", "row(s)"),
        ("row 2:", "typo"),
        ("row 4:", "ambiguous"),
        ("row 5:", "amount is empty"),
        ("row 6:", "65 bytes"),
        ("row 7:", "4 cells"),
        ("row 8:", "4 cells"),
        ("row 9:", "\"Total\""),
        ("row 10:", "quotation mark"),
    ];
    assert_eq!(message.lines().count(), expected.len(), "{message}");
    for (line, (row, cause)) in message.lines().zip(expected) {
        assert!(line.contains(row) && line.contains(cause), "{line}");
    }
}

#[test]
fn header_must_be_present_and_unambiguous() {
    assert!(parse_template("$A,1,May\n").unwrap_err().contains("no header row"));
    assert!(parse_template("").unwrap_err().contains("no header row"));
    let message = parse_template("address,amount,Amount\n$A,1,2\n").unwrap_err();
    assert!(message.contains("more than one `amount` column"));
}

#[test]
fn legacy_encoding_is_refused_only_in_a_used_column() {
    let build_file = |header: &str| [expand_addresses(header).as_bytes(), b"Jos\xe9\n"].concat();
    assert_eq!(parse_bytes(&build_file("address,amount,name\n$A,1,")).unwrap().len(), 1);
    let message = parse_bytes(&build_file("address,amount,memo\n$A,1,")).unwrap_err();
    assert!(message.contains("row 2: the memo is not UTF-8"), "{message}");
}

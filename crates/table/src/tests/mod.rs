mod address_list;
mod split_values;
mod workbook;

use clap::{Args, FromArgMatches};
use quorumpay_protocol::{Memo, testing::TestNetwork};

use super::*;

/// Replaces `$A` and `$B` with valid addresses.
fn expand_addresses(template: &str) -> String {
    let prefix = AddressPrefix::new("qpt").unwrap();
    let format = |account| prefix.format_address(&TestNetwork::derive_address(account));
    template.replace("$A", &format(0)).replace("$B", &format(1))
}

fn parse_options(arguments: &[&str]) -> TableOptions {
    let command = TableOptions::augment_args(clap::Command::new("test").no_binary_name(true));
    TableOptions::from_arg_matches(&command.try_get_matches_from(arguments).unwrap()).unwrap()
}

fn parse_bytes(bytes: &[u8]) -> Result<Vec<(u64, Output)>, String> {
    parse_with_options(bytes, &TableOptions::default())
}

fn parse_with_options(bytes: &[u8], options: &TableOptions) -> Result<Vec<(u64, Output)>, String> {
    let mut rows = Vec::new();
    let prefix = AddressPrefix::new("qpt").unwrap();
    let result = options.parse_rows(bytes, prefix, |number, output| {
        rows.push((number, output));
        Ok(())
    });
    result.map(|_| rows).map_err(|error| error.to_string())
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
         $A,1,a,b\nName,5,\n$A,1,\"open\n$B,2,\n"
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
        ("row 9:", "\"Name\""),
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

fn summarize_template(template: &str) -> TableSummary {
    let (text, prefix) = (expand_addresses(template), AddressPrefix::new("qpt").unwrap());
    TableOptions::default().parse_rows(text.as_bytes(), prefix, |_, _| Ok(())).unwrap()
}

#[test]
fn long_cells_and_rows_get_short_errors() {
    for (length, expected) in
        [(1_000_000, "the amount has 1000000 bytes"), (9 << 20, "the row after row 2 exceeds")]
    {
        let template = format!("address,amount\n$A,1\n$A,{}\n", "x".repeat(length));
        let message = parse_template(&template).unwrap_err();
        assert!(message.len() < 200 && message.contains(expected), "{message:.200}");
    }
    let template = format!("address,amount\n$A,1{}$B,2", "\n".repeat(2 << 20));
    assert!(parse_template(&template).unwrap_err().contains("exceeds the limit"));
}

#[test]
fn total_row_is_checked_and_skipped() {
    let parse_ending =
        |rows| parse_template(&format!("name,address,amount\nTotal,$A,100\nBen,$B,200\n{rows}"));
    for ending in [",Total,300", "\nTOTAL:,,300.00\n,,\n", "Sum,,300"] {
        assert_eq!(parse_ending(ending).unwrap().len(), 2, "{ending}");
    }
    for (ending, expected) in [
        (
            ",Total,301",
            "row 4: the total is 301.000000, but the rows above it add up to 300.000000",
        ),
        (",Total,300\nCleo,$A,5", "row 5: it is below the total in row 4"),
        ("Total Energy,,300", "row 4: the address is empty"),
    ] {
        let message = parse_ending(ending).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn options_name_the_columns_and_no_memo_column_is_dropped() {
    let parse_header = |header: &str, arguments: &[&str]| {
        let text = expand_addresses(&format!("{header}\n$A;1234.5;José, May\n$B;7;"));
        parse_with_options(text.as_bytes(), &parse_options(arguments))
    };
    let expected = Ok(build_expected_rows([2, 3]));
    let arguments = ["--address-column=receiver", "--amount-column=NET", "--memo-column=Référence"];
    assert_eq!(parse_header("Receiver;Net;RÉFÉRENCE", &arguments), expected);
    assert_eq!(parse_header("Address *;Amount:;Memo (optional)", &[]), expected);
    for (header, arguments, cause) in [
        ("receiver;amount;memo", &[][..], "--address-column"),
        ("address;Amount (cents);memo", &[], "--amount-column"),
        ("address;amount;Internal memo", &[], "--memo-column \"Internal memo\""),
        ("receiver;net;memo", &arguments, "has no such column"),
    ] {
        assert!(parse_header(header, arguments).unwrap_err().contains(cause), "{header}");
    }
    let rows = parse_header("address;amount;Internal memo", &["--memo-column="]).unwrap();
    assert_eq!(rows[0].1.memo, Memo::default());
}

#[test]
fn open_quotation_mark_drops_no_row() {
    for (template, row_number) in [
        ("name,address,amount\n\"Ben Okoro,$A,200\n\"Cy Tan\",$B,300", 2),
        ("unit;address;amount\nSales;$B;100\n\";$A;200\n\";$B;300", 3),
        ("address,amount,\"name\n$A,1,Ana\n$B,2,\"Ben\"\n$B,3,Cy", 1),
        ("address,amount,memo\n$B,200,May\n$A,1000,\"May\nTotal,300\n", 3),
    ] {
        let message = parse_template(template).unwrap_err();
        assert!(message.contains(&format!("row {row_number}: a cell contains")), "{message}");
    }
    let template = "address,amount,note\n\"$A\n\",1,\"formerly $B\nuntil May\"";
    assert_eq!(parse_template(template).unwrap().len(), 1);
}

#[test]
fn address_above_the_header_is_an_error() {
    let message = parse_template("Ana,$A,10\nname,address,amount\nOlga,$B,10").unwrap_err();
    assert!(message.contains("row 1: it has an address, but is above the header"), "{message}");
    for first_table in ["address;amount\n$A;200", "wallet,net\n$A,200"] {
        let template = format!("{first_table}\nname,address,amount\nOlga,$B,10");
        let message = parse_template(&template).unwrap_err();
        assert!(message.contains("row 2: it has an address, but is above"), "{message}");
    }
    for title in ["Paid from $A", "Payer,,$A"] {
        let template = format!("{title}\nname,address,amount\nOlga,$B,10");
        assert_eq!(parse_template(&template).unwrap().len(), 1);
    }
}

#[test]
fn rows_with_differing_currencies_are_named() {
    for template in [
        "address,amount,currency\n$A,25,USD\n$B,3800,JPY\n$A,5,usd\n$B,5000,SATS",
        "address;Payout currency code;amount\n$A;USD;25\n$B;;3800\n$A; USD;5\n$B;EUR;1",
        "address,amount,Currency code\n$A,25,840\n$B,3800,392\n$A,5,840\n$B,1,978",
        "address,amount,Währung\n$A,25,€\n$B,3800,$\n$A,5,€\n$B,1,£",
        "address,amount\n$A,$25\n$B,¥3800\n$A,5 $\n$B,5000 SATS",
        "address,amount\n$A,25\n$B,3800 JPY\n$A,5\n$B,€1",
    ] {
        let message = parse_template(template).unwrap_err();
        assert!(message.starts_with("2 invalid row(s)\n  row 3: the currency is"), "{message}");
        assert!(message.contains("row 5: the currency is"), "{message}");
        assert!(message.contains("but that of row 2 is"), "{message}");
    }
}

#[test]
fn currency_column_with_an_unknown_header_is_found_by_its_values() {
    for name in ["Curr.", "Crcy", "asset_code", "通貨", ""] {
        for [first, second, third] in
            [["USD", "JPY", "PEPE"], ["usdc", "eth", "sol"], ["$", "€", "R$"]]
        {
            let rows = format!("$A,25,{first}\n$B,3800,{second}\n$A,1,{first}\n$B,5,{third}");
            let text = expand_addresses(&format!("address,amount,{name}\n{rows}"));
            let message = parse_bytes(text.as_bytes()).unwrap_err();
            assert!(message.starts_with("2 invalid row(s)\n  row 3: the currency is"), "{message}");
            let options = parse_options(&["--currency-column", ""]);
            assert_eq!(parse_with_options(text.as_bytes(), &options).unwrap().len(), 4);
        }
    }
    // BOB, RON, AMD and ALL are ISO 4217 codes.
    for cells in [["USD", "", "usd"], ["Bob", "Ron", "Bob"], ["AMD", "JFK", "LBJ"], ["", "ALL", ""]]
    {
        let rows = String::from_iter(cells.map(|cell| format!("$A,1,{cell}\n")));
        assert_eq!(parse_template(&format!("address,amount,note\n{rows}")).unwrap().len(), 3);
    }
}

#[test]
fn one_currency_is_accepted_and_shown() {
    let summary = summarize_template(
        "address,amount,currency,Amount in local currency\n$A,$25,usd,3800\n$B,$5.50,ＵＳＤ.,4.70\nTotal,30.50",
    );
    assert_eq!(summary.sum, Amount(30_500_000));
    assert_eq!(Vec::from_iter(&summary.currencies), ["$", "USD"]);
    assert!(summary.to_string().contains("currency \"USD\" is not converted"));
}

#[test]
fn currency_of_only_the_first_row_needs_a_total_row_with_it() {
    let rows = "address,amount\n$A,$25\n$B,5.50\n$A,1";
    let summary = summarize_template(&format!("{rows}\nTotal,$31.50"));
    assert_eq!(summary.sum, Amount(31_500_000));
    assert_eq!(Vec::from_iter(summary.currencies), ["$"]);
    for (last_rows, expected) in [
        ("", "2 invalid row(s)\n  row 3: the currency is \"\""),
        ("Total,31.50", "2 invalid row(s)\n  row 3: the currency is \"\""),
        ("Total,€31.50", "2 invalid row(s)\n  row 3: the currency is \"\""),
        ("$B,€1\nTotal,$32.50", "1 invalid row(s)\n  row 5: the currency is \"€\""),
        ("Total,$25", "1 invalid row(s)\n  row 5: "),
    ] {
        let message = parse_template(&format!("{rows}\n{last_rows}")).unwrap_err();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn option_selects_the_currency_column() {
    let text =
        expand_addresses("address,amount,Home currency,unit,paid in\n$A,1,EUR,A,X\n$B,2,JPY,B,X");
    let parse_column =
        |name| parse_with_options(text.as_bytes(), &parse_options(&["--currency-column", name]));
    assert!(
        parse_bytes(text.as_bytes())
            .unwrap_err()
            .contains("(column \"Home currency\"; --currency-column")
    );
    for name in ["", "Paid in"] {
        assert_eq!(parse_column(name).unwrap().len(), 2);
    }
    assert!(parse_column("unit").unwrap_err().contains("the currency is \"B\""));
    assert!(parse_column("code").unwrap_err().contains("has no such column"));
}

#[test]
fn column_of_differing_currency_names_is_an_error() {
    let parse_cells = |cells: &[&str]| {
        let rows = String::from_iter(cells.iter().map(|cell| format!("$A,1.00,{cell}\n")));
        parse_template(&format!("address,amount,Paid in\n{rows}"))
    };
    for cells in [
        &["Euro", "US Dollar", "Yen"][..],
        &["Swiss francs", "Pound sterling"],
        &["euros", "Guaraní"],
        &["USD", "Japanese Yen (JPY)"],
    ] {
        assert!(parse_cells(cells).unwrap_err().contains("row 3: the currency is"), "{cells:?}");
    }
    for cells in [
        &["Euro", "euro", ""][..],
        &["Real estate", "Sales"],
        &["Mark", "Rand"],
        &["Euro trip", "50 dollars"],
        &["Ana Real", "Ben Okoro", "Cy Tan", "Di Li"],
    ] {
        assert_eq!(parse_cells(cells).unwrap().len(), cells.len(), "{cells:?}");
    }
}

#[test]
fn value_dates_are_no_currencies() {
    let parse_cells =
        |[a, b]: [&str; 2]| parse_template(&format!("address;amount;Valuta\n$A;1;{a}\n$B;2;{b}"));
    for cells in [["31.05.2027", "01.06.2027"], ["2027-05-31", "May 30, 2027"]] {
        assert_eq!(parse_cells(cells).unwrap().len(), 2);
    }
    for cells in
        [["SEK", "NOK"], ["EUR (rate 1.08)", "JPY (rate 160.25)"], ["Euro (1.08)", "Yen (160.25)"]]
    {
        assert!(parse_cells(cells).unwrap_err().contains("the currency is"), "{cells:?}");
    }
}

#[test]
fn coin_names_and_units_with_rates_are_currencies() {
    for (header, first, second) in [
        ("Coin name", "Bitcoin", "Ether"),
        ("Valuta", "eur (1.08)", "jpy (160.25)"),
        ("Valuta", "kr 11.20", "zł 4.30"),
    ] {
        let template = format!("address;amount;{header}\n$A;5;{first}\n$B;6;{second}");
        assert!(parse_template(&template).unwrap_err().contains("the currency is"), "{first}");
    }
}

#[test]
fn personal_names_are_no_currencies() {
    for header in ["name", "Employee", "Payee's full name"] {
        let template = format!("{header},address,amount\nLi Yuan,$A,5\nKim Ji-won,$B,6");
        assert_eq!(parse_template(&template).unwrap().len(), 2);
    }
}

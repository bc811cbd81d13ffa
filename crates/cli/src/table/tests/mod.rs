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

#[test]
fn unquoted_number_with_commas_is_ambiguous() {
    for (header, row) in [
        ("address,amount,memo", "$A,4,200.50"),
        ("address,amount,memo", "$A,4,200"),
        ("address,amount,memo", "$A, 4200,5 "),
        ("address,amount,memo", "$A,4.200,50 €"),
        ("address,amount,memo", "$A,4,200.50 USD"),
        ("address,amount,memo", "$A,4, 200.50"),
        ("address,amount,memo", "$A,4 ,200.50"),
        ("address,amount,owner", "$A, 1, 000"),
        ("address,amount,memo", "$A,4,200.50 usd"),
        ("address,amount,memo", "$A,4,200.50 USDC"),
        ("address,amount,memo", "$A,4,50 Fr."),
        ("address,gross,amount,memo", "$A,$5,200.00,4100.00"),
        ("address,gross,amount,memo", "$A,USD 5,200.00,USD 900"),
        ("address,amount,memo", "$A,3333,33333333333"),
        ("address,amount,name,memo", "$A,1,234,567.50"),
        ("address,amount,,", "\"$A\",4,200.50,"),
        ("address,gross,amount,memo", "$A,5,100.00,900"),
        ("address,amount,memo", "$A,4,200.50 May salary"),
        ("address,amount,memo", "$A,4,200.50$ May salary"),
        ("address,amount,memo", "$A,4,200.50€ 2027-05"),
        ("address,amount,memo", "$A,4,200.50: May salary"),
        ("address,amount,memo", "$A,4,200.50;May"),
        ("address,amount,memo", "$A,4,200.- May"),
        ("address,amount,memo", "$A,4,200.50/2027"),
        ("address,amount,memo", "$A,4,200 salary 2027-05"),
        ("amount,memo,address", "4,200.50,$A"),
        ("amount,memo,address", "4,200,$A"),
        ("amount,memo,address", "\r4,200,$A"),
        ("address,amount,memo", "$A,4200,50 May salary"),
        ("address,date,amount,memo", "$A,May 31, 2027,4200.50"),
        ("address,date,amount,memo", "$A,May 31,2027,4200.50"),
        ("address,date,amount,memo", "$A,May, 2027,$4200.50"),
    ] {
        let message = parse_template(&format!("{header}\n{row}\n")).unwrap_err();
        assert!(message.contains("one value or several cells"), "{row}: {message}");
    }
}

#[test]
fn numeric_memo_is_accepted_where_it_cannot_continue_the_amount() {
    for template in [
        "address,amount,memo\n$A,\"4\",200.50",
        "address,amount,memo\n$A,4,\"200.50\"",
        "address,amount,memo\n$A,4.00,200",
        "address,amount,memo\n$A,4,Q2",
        "address,id,amount,memo\n$A,17,4,INV 1047",
        "address,id,amount,memo\n$A,17,4,May 2027",
        "address,amount,memo\n$A,4,2027-05",
        "address,amount,memo\n$A,4,15 May",
        "address, name, amount, memo\n$A, Ana, 4.00, 1047",
        "address,name,amount,memo\n$A,Ana, 4.00 ,1047",
        "address,name,amount,memo\n$A,Ana, 4.00,1047",
        "address,amount,memo\n$A,4,001-2027",
        "address,id,amount,memo\n$A,101A,4.00,1047",
        "address;amount;memo\n$A;4;200",
        "amount,memo,address\n4,1047,$A",
        "amount,memo,address\n\"4\",200,$A",
        "address,amount,memo\n$A,4,2027 Q2",
        "address,id,amount,memo\n$A,17,4,May",
    ] {
        assert_eq!(parse_template(template).unwrap()[0].1.amount, Amount(4_000_000), "{template}");
    }
    let options =
        TableOptions { decimal_separator: Some(DecimalSeparator::Point), ..Default::default() };
    for (cells, is_valid) in [("3900,1047", true), ("4,200", false), ("12,34,567", false)] {
        let text = expand_addresses(&format!("address,amount,memo,note\n$A,{cells}"));
        assert_eq!(parse_with_options(text.as_bytes(), &options).is_ok(), is_valid, "{cells}");
    }
}

#[test]
fn amount_that_equals_a_year_is_accepted_after_a_name_or_a_whole_date() {
    for cell in ["Mark", "May", "May 2027", "May-27", "Team 3", "\"May 31\""] {
        let rows = parse_template(&format!("address,note,amount,gross\n$A,{cell},2000,2500.00"));
        assert_eq!(rows.unwrap()[0].1.amount, Amount(2_000_000_000), "{cell}");
    }
}

#[test]
fn comma_in_a_value_before_the_amount_is_ambiguous() {
    for rows in [
        "$A,Euro 5,200,4200.50",
        "$A, 31 May, 2027, 4200.50",
        "$A,31 May,2027,4200.50",
        "$A,May 1 - May 31,2027,4200.50",
        "$A,May 1-31,2027,4200.50",
        "$A,Mayo 31,2027,4200.50",
        "$A,30 Juni,2027,4200.50",
        "$A,May-Jun 15,2027,4200.50",
        "$A,May 1–31,2027,4200.50",
        "$A,May 31 (Mon),2027,4200.50",
        "$A,Week ending May 31st,2027,4200.50",
        "$A,15 Nov - 14 Dez,2027,4200.50",
        "$A,May 1 - May 31st,2027,4200.50",
        "$A,Dec 15 2026 - Jan 14,2027,4200.50",
        "$A,Q2,2027,4200.50",
        "$A,May 31,2027,Rs 4200",
        "$A,2,500,2000€",
        "$A,1,500,4200.50\n$B,0,3900.50,2027-05",
    ] {
        let message = parse_template(&format!("address,note,amount,memo\n{rows}")).unwrap_err();
        assert!(message.contains("row 2: \"") && message.contains("several cells"), "{message}");
    }
}

#[test]
fn date_or_identifier_is_no_part_of_an_amount() {
    for (columns, cells, expected) in [
        ("period", "31 May 2027,2000,410.00", "2000"),
        ("department", "Marketing 2 East,2000,Inv 1047", "2000"),
        ("period", "31 May 2027 09:00,2000,410.00", "2000"),
        ("department", "Team 3 Marketing,2000,410.00", "2000"),
        ("period", "2027-05-31,850.50,1047", "850.50"),
        ("period", "31-May-27,850.50,1047", "850.50"),
        ("period", "May,3.90075E+03,1047", "3900.75"),
        ("period", "May,1500,31st May 2027", "1500"),
        ("year,month", "2027,5,4200.50,PAY-1047", "4200.50"),
        ("hours,rate", "40,25,1000.00,Mai 2027", "1000"),
        ("name,department", " Ana, Sales, 4200.50, 1047", "4200.50"),
    ] {
        let rows = parse_template(&format!("address,{columns},amount,memo\n$A,{cells}"));
        assert_eq!(rows.unwrap()[0].1.amount, expected.parse().unwrap(), "{cells}");
    }
    assert!(parse_template("address;amount;tax;gross\n$A;4200;0;4200,00").is_ok());
}

#[test]
#[should_panic(expected = "known issue: an ordinary row is refused")]
fn known_issue_adjacent_numbers_that_also_read_as_one() {
    let result = parse_template("address,period,amount,memo\n$A,Week 22,850.50,1047");
    assert!(result.is_ok(), "known issue: an ordinary row is refused");
}

#[test]
#[should_panic(expected = "known issue: an unquoted comma changes an amount")]
fn known_issue_unquoted_comma_that_gives_an_ordinary_row() {
    let templates = [
        "address,amount,memo\n$A,4200,15 May salary",
        "address,note,amount,memo\n$A,Invoice 1046, 1047,4200.50",
        "address,note,amount,memo\n$A,31 de mayo,2027,4200.50",
        "address,note,amount,memo\n$A,Juni 30 Lohn,2027,4200.50",
        "address,note,amount,memo\n$A,31-May,2027,4200.50",
        "address,name,gross,amount,memo\n$A,Smith, John,5000.00,4200.50",
        "address,name,gross,amount,memo\n$A,Smith,John,5000.00,4200.50",
    ];
    let is_refused = templates.iter().any(|template| parse_template(template).is_err());
    assert!(is_refused, "known issue: an unquoted comma changes an amount");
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
fn expected_total_confirms_separate_cells_and_nothing_else() {
    let parse_cells = |cells: &str, total| {
        let text = expand_addresses(&format!("address,amount,memo\n$A,{cells}"));
        parse_with_options(text.as_bytes(), &parse_options(&["--expected-total", total]))
    };
    assert_eq!(parse_cells("3900,1047", "3900").unwrap()[0].1.memo.as_bytes(), b"1047");
    assert!(parse_cells("4,200.50", "4200.50").unwrap_err().contains("row 2: \"4,200.50\""));
    assert!(parse_cells("3900,1047\n$Bx,1", "3900").unwrap_err().contains("typo"));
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

use std::io::{self, Cursor, Read};

use quorumpay_protocol::{Memo, testing::TestNetwork};
use zip::{ZipWriter, write::SimpleFileOptions};

use super::*;

/// Replaces `$A` and `$B` with valid addresses.
fn expand_addresses(template: &str) -> String {
    let prefix = AddressPrefix::new("qpt").unwrap();
    let format = |account| prefix.format_address(&TestNetwork::derive_address(account));
    template.replace("$A", &format(0)).replace("$B", &format(1))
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

#[test]
fn unquoted_number_with_commas_is_ambiguous() {
    for (header, row) in [
        ("address,amount,memo", "$A,4,200.50"),
        ("address,amount,memo", "$A,4,200"),
        ("address,amount,memo", "$A, 4200,5 "),
        ("address,amount,memo", "$A,4.200,50 €"),
        ("address,amount,memo", "$A,4,200.50 USD"),
        ("address,amount,memo", "$A,3333,33333333333"),
        ("address,amount,name,memo", "$A,1,234,567.50"),
        ("address,amount,,", "\"$A\",4,200.50,"),
        ("address,gross,amount,memo", "$A,5,100.00,900"),
    ] {
        let message = parse_template(&format!("{header}\n{row}\n")).unwrap_err();
        assert!(message.contains("one number or several cells"), "{row}: {message}");
    }
}

#[test]
fn numeric_memo_is_accepted_where_it_cannot_continue_the_amount() {
    for template in [
        "address,amount,memo\n$A,\"4\",200.50",
        "address,amount,memo\n$A,4,\"200.50\"",
        "address,amount,memo\n$A,4.00,200",
        "address,amount,memo\n$A, 4, 200",
        "address,amount,memo\n$A,4,2027-05",
        "address,amount,memo\n$A,4,15 May",
        "address;amount;memo\n$A;4;200",
        "amount,memo,address\n4,200,$A",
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

fn build_archive(parts: impl IntoIterator<Item = (String, impl Read)>) -> Vec<u8> {
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, mut contents) in parts {
        archive.start_file(name, SimpleFileOptions::default()).unwrap();
        io::copy(&mut contents, &mut archive).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

/// Takes each sheet's name, state and rows. `|` separates cells, which are text or a `<c>` element.
/// Style 1 is a date, and shared string 0 has 1 MiB.
fn build_workbook(sheets: &[(&str, &str, &str)]) -> Vec<u8> {
    let format_cell = |cell: &str| match cell.starts_with('<') {
        true => cell.into(),
        false => format!("<c t='inlineStr'><is><t>{cell}</t></is></c>"),
    };
    let format_link = |id: &str, kind: &str, target: &str| {
        let namespace = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
        format!("<Relationship Id='{id}' Type='{namespace}/{kind}' Target='{target}'/>")
    };
    let (mut parts, mut entries, mut links) = (Vec::new(), String::new(), String::new());
    for (name, state, template) in sheets {
        let rows: String = (expand_addresses(template).lines())
            .map(|row| {
                format!("<row>{}</row>", row.split('|').map(format_cell).collect::<String>())
            })
            .collect();
        let path = format!("worksheets/{name}.xml");
        entries += &format!("<sheet name='{name}' state='{state}' r:id='{name}'/>");
        links += &format_link(name, "worksheet", &path);
        parts.push((
            format!("xl/{path}"),
            format!("<worksheet><sheetData>{rows}</sheetData></worksheet>"),
        ));
    }
    let root_link = format_link("root", "officeDocument", "xl/workbook.xml");
    let styles =
        "<styleSheet><cellXfs><xf numFmtId='0'/><xf numFmtId='14'/></cellXfs></styleSheet>";
    let common_parts = [
        ("_rels/.rels", format!("<Relationships>{root_link}</Relationships>")),
        ("xl/workbook.xml", format!("<workbook><sheets>{entries}</sheets></workbook>")),
        ("xl/_rels/workbook.xml.rels", format!("<Relationships>{links}</Relationships>")),
        ("xl/styles.xml", styles.into()),
        ("xl/sharedStrings.xml", format!("<sst><si><t>{}</t></si></sst>", "x".repeat(1 << 20))),
    ];
    parts.extend(common_parts.map(|(name, text)| (name.into(), text)));
    build_archive(parts.into_iter().map(|(name, text)| (name, Cursor::new(text))))
}

fn parse_sheet(rows: &str) -> Result<Vec<(u64, Output)>, String> {
    parse_bytes(&build_workbook(&[("May", "visible", &format!("address|amount|memo\n{rows}"))]))
}

#[test]
fn workbook_gives_the_rows_of_its_only_table_or_of_the_named_sheet() {
    let table =
        "Payroll\n\n|Address|Amount|Memo\n|$A|1.234,50|José, May|note\n\n|$B|<c><v>7</v></c>";
    let build_file = |state| {
        let april = ("April", state, "address|amount\n$A|1");
        build_workbook(&[("Notes", "visible", "text"), april, ("May", "visible", table)])
    };
    assert_eq!(parse_bytes(&build_file("hidden")), Ok(build_expected_rows([4, 6])));
    let file = build_file("visible");
    assert!(parse_bytes(&file).unwrap_err().contains("\"April\" and \"May\" both have"));
    let parse_named_sheet = |name: &str| {
        parse_with_options(&file, &TableOptions { sheet: Some(name.into()), ..Default::default() })
    };
    assert_eq!(parse_named_sheet("may"), Ok(build_expected_rows([4, 6])));
    assert!(parse_named_sheet("Notes").unwrap_err().contains("no header row"));
    assert!(parse_named_sheet("June").unwrap_err().contains("expected one of [\"Notes\""));
}

#[test]
fn numeric_cells_give_exact_amounts() {
    for (stored, expected) in [
        ("1.234", "1.234"),
        ("4200.1000000000004", "4200.1"),
        ("0.30000000000000004", "0.3"),
        ("9.9999999999999995E-7", "0.000001"),
        ("999999999.99999905", "999999999.999999"),
        ("1234567890123.45", "1234567890123.45"),
    ] {
        let rows = parse_sheet(&format!("$A|<c><f>D2+E2</f><v>{stored}</v></c>")).unwrap();
        assert_eq!(rows[0].1.amount, expected.parse().unwrap(), "{stored}");
    }
}

#[test]
fn typed_memo_cells_become_text() {
    for (cell, expected) in [
        ("<c s='1'><v>46508</v></c>", "2027-05-01"),
        ("<c s='1'><v>46508.5</v></c>", "2027-05-01T12:00:00"),
        ("<c><v>1047</v></c>", "1047"),
        ("<c t='str'><f>\"\"</f><v></v></c>", ""),
    ] {
        let rows = parse_sheet(&format!("$A|4|{cell}")).unwrap();
        assert_eq!(rows[0].1.memo.as_bytes(), expected.as_bytes());
    }
}

#[test]
fn cells_without_an_exact_value_are_errors() {
    for (row, expected) in [
        ("$A|<c s='1'><v>46508</v></c>", "row 2: the amount is the date 2027-05-01"),
        ("$A|<c s='1'><v>1e300</v></c>|<c s='1'><v>-1e300</v></c>", "row 2: the amount"),
        ("$A|<c><v>3333.3333333333335</v></c>", "more than 6 decimal places"),
        ("$A|<c><v>1234567890.123456</v></c>", "enter it as text"),
        ("$A|<c><v>-5</v></c>", "not an unsigned number"),
        ("$A|4|<c t='e'><v>#REF!</v></c>", "the memo is the spreadsheet error \"#REF!\""),
        (
            "<c><f>D2</f></c>|<c><f>E2</f><v/></c>",
            "the address is a formula without a stored result",
        ),
        ("$A|<c r='ZZZZ2'><v>1</v></c>", "column number overflow"),
        ("$A|1|<c r='B2'><v>2</v></c>", "out of order"),
    ] {
        let message = parse_sheet(row).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn decompression_bombs_are_refused() {
    let build_bomb =
        |name: &str, length| build_archive([(name.into(), io::repeat(b' ').take(length))]);
    for (result, expected) in [
        (parse_bytes(&build_bomb("xl/sharedStrings.xml", 257 << 20)), "contents exceed the limit"),
        (parse_bytes(&build_bomb("xl/Styles.xml", 5 << 20)), "styles exceed the limit"),
        (parse_sheet(&"$A|1||<c t='s'><v>0</v></c>\n".repeat(257)), "contents exceed the limit"),
    ] {
        assert!(result.unwrap_err().contains(expected));
    }
}

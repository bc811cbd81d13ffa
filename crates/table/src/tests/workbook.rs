use std::io::{self, Cursor, Read};

use zip::{ZipWriter, write::SimpleFileOptions};

use super::*;

/// Saved by LibreOffice 7.4. `generate_workbook.py` beside it lists the cells.
const SAVED_WORKBOOK: &[u8] = include_bytes!("../../fixtures/libreoffice.xlsx");

fn build_archive(parts: impl IntoIterator<Item = (String, impl Read)>) -> Vec<u8> {
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, mut contents) in parts {
        archive.start_file(name, SimpleFileOptions::default()).unwrap();
        io::copy(&mut contents, &mut archive).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

/// Takes each sheet's name, state and rows. `|` separates cells, which are text or a `<c>` element.
/// Style 1 is a date, 2 has a time too, 3 is malformed, 4 is a Thai integer, and 5 has a currency.
/// Differential format 1 divides by 1,000. Shared string 0 has 1 MiB. XML after `~` follows the rows.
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
        let (template, rules) = template.split_once('~').unwrap_or((template, ""));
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
            format!("<worksheet><sheetData>{rows}</sheetData>{rules}</worksheet>"),
        ));
    }
    let root_link = format_link("root", "officeDocument", "xl/workbook.xml");
    let styles = "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='é]General'/>\
         <numFmt numFmtId='165' formatCode='\"$\"General'/></numFmts>\
         <cellXfs><xf numFmtId='0'/><xf numFmtId='14'/><xf numFmtId='22'/>\
         <xf numFmtId='164'/><xf numFmtId='59'/><xf numFmtId='165'/></cellXfs>\
         <dxfs><dxf><font/></dxf><dxf><numFmt numFmtId='166' formatCode='0.0,'/></dxf>\
         <dxf><numFmt numFmtId='167' formatCode='#,##0.00'/></dxf></dxfs></styleSheet>";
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
        ("<c s='1'><v>46508.5</v></c>", "2027-05-01"),
        ("<c s='2'><v>46508.5</v></c>", "2027-05-01T12:00:00"),
        ("<c><v>1047</v></c>", "1047"),
        ("<c s='5'><v>10.5</v></c>", "$10.5"),
        ("<c s='2'><v>46508.3958333333</v></c>", "2027-05-01T09:30:00"),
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
        ("$A|<c s='1'><v>1e300</v></c>|<c s='1'><v>-1e300</v></c>", "(cell B2)"),
        ("$A|<c s='3'><v>1</v></c>", "is not supported"),
        ("$A|1|<c><v>1234567890123450000</v></c>", "enter it as text (cell C2)"),
        ("$A|<c><v>3333.3333333333335</v></c>", "more than 6 decimal places"),
        ("$A|<c><v>1234567890.123456</v></c>", "enter it as text"),
        ("$A|<c><v>-5</v></c>", "not an unsigned number"),
        ("$A|4|<c t='e'><v>#REF!</v></c>", "the memo is the spreadsheet error \"#REF!\""),
        (
            "<c><f>D2</f></c>|<c><f>E2</f><v/></c>",
            "the address is a formula without a stored result",
        ),
        ("$A|4|<c t='str'><f>D2</f><v>0</v></c>", "the memo is a formula without a stored result"),
        ("$A|<c s='4'><v>4200.5</v></c>", "is not supported"),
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

fn select_sheet(name: &str) -> TableOptions {
    parse_options(&["--sheet", name])
}

#[test]
fn saved_workbook_gives_what_it_displays() {
    let rows = parse_with_options(SAVED_WORKBOOK, &select_sheet("Formats")).unwrap();
    let actual: Vec<_> = rows
        .iter()
        .map(|(_, row)| (row.amount, str::from_utf8(row.memo.as_bytes()).unwrap()))
        .collect();
    let expected = [
        ("801.38", "37:30"),
        ("50.1", "160:00"),
        ("1.01", "007"),
        ("4200.5", "May 2027"),
        ("1234.5", "01.05.2027"),
        ("0.00005", "09:30"),
        ("0.5", "INV-1047"),
        ("3900", "May"),
    ];
    assert_eq!(actual, expected.map(|(amount, memo)| (amount.parse().unwrap(), memo)));
}

#[test]
fn summary_names_the_sheet_and_what_was_ignored_or_rounded() {
    for (sheet, last_line) in
        [("Formats", "rounded as displayed: 2 row(s)"), ("Total", "the total in row 4 matches")]
    {
        let prefix = AddressPrefix::new("qpt").unwrap();
        let summary = select_sheet(sheet).parse_rows(SAVED_WORKBOOK, prefix, |_, _| Ok(()));
        let expected = format!("\nsheet: {sheet:?}\nignored columns: [\"Name\"]\n{last_line}");
        assert_eq!(summary.unwrap().to_string(), expected);
    }
}

#[test]
fn what_a_saved_workbook_does_not_display_is_refused() {
    for (sheet, expected) in [
        ("Hidden & filtered", "1 invalid row(s)\n  row 3: it is hidden"),
        ("Hidden column", "column C of sheet \"Hidden column\""),
        (
            "Merged",
            "1 invalid row(s)\n  row 3: the memo is covered by a merged cell; unmerge it (cell D3)",
        ),
        ("Zero", "or with the result 0"),
        (
            "Misleading",
            "4 invalid row(s)\n  row 2: the amount is 4200.5, but is displayed as \"4201\"",
        ),
        (
            "Currencies",
            "2 invalid row(s)\n  row 4: the currency is \"€\", but that of row 2 is \"$\"",
        ),
        ("German", "is not supported for this value; change it, or enter text (cell D2)"),
        ("Active", "--amount-column"),
    ] {
        let message = parse_with_options(SAVED_WORKBOOK, &select_sheet(sheet)).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn active_sheet_with_addresses_is_not_passed_over() {
    let file = build_workbook(&[
        ("June", "visible", "address|Amount (EUR)\n$A|2"),
        ("May", "visible", "address|amount\n$A|1"),
    ]);
    assert!(parse_bytes(&file).unwrap_err().contains("the active sheet \"June\" has addresses"));
    for (arguments, units) in
        [(["--sheet", "May"], 1_000_000), (["--amount-column", "amount (eur)"], 2_000_000)]
    {
        let rows = parse_with_options(&file, &parse_options(&arguments)).unwrap();
        assert_eq!(rows[0].1.amount, Amount(units));
    }
}

#[test]
fn shared_strings_are_counted_before_they_are_loaded() {
    let strings = Cursor::new("<si/>".repeat((4 << 20) + 1));
    let message = parse_bytes(&build_archive([("xl/sharedStrings.xml".into(), strings)]));
    assert!(message.unwrap_err().contains("more than 4194304 shared strings"));
}

#[test]
fn address_above_the_header_of_a_sheet_is_an_error() {
    let file = build_workbook(&[("May", "visible", "$A|1\naddress|amount\n$B|2")]);
    assert!(parse_bytes(&file).unwrap_err().contains("row 1: it has an address"));
}

#[test]
fn repeated_column_matters_only_in_a_sheet_with_addresses() {
    let parse_beside = |rows| {
        let payroll = ("May", "visible", "address|amount\n$A|1");
        parse_bytes(&build_workbook(&[payroll, ("Other", "visible", rows)]))
    };
    for rows in ["Amount|Amount\n1|2", "Address|Amount|Amount\n1 Main Street|1|2"] {
        assert_eq!(parse_beside(rows).unwrap().len(), 1);
    }
    assert!(parse_beside("Address|Amount|Amount\n$B|1|2").unwrap_err().contains("more than one"));
    assert_eq!(parse_template("Amount,Amount\naddress,amount\n$A,1").unwrap().len(), 1);
}

#[test]
fn conditional_format_that_changes_a_value_is_an_error() {
    let parse_with_rule = |range: &str, format_index: u32| {
        parse_sheet(&format!(
            "$A|<c><v>4200</v></c>~<conditionalFormatting sqref='{range}'>\
             <cfRule type='expression' dxfId='{format_index}'/></conditionalFormatting>"
        ))
    };
    for range in ["B2", "D1 A1:C9"] {
        let message = parse_with_rule(range, 1).unwrap_err();
        assert!(message.contains("conditional format") && message.contains("B2"), "{message}");
    }
    for (range, format_index) in [("B2", 0), ("B2", 2), ("B3:B9", 1), ("A2 D2", 1)] {
        assert_eq!(parse_with_rule(range, format_index).unwrap().len(), 1);
    }
}

#[test]
fn column_or_row_of_size_zero_is_hidden() {
    for (width, height, is_hidden) in [(0.0, 15.0, true), (9.0, 0.0, true), (2.0, 3.0, false)] {
        let result = parse_sheet(&format!(
            "<c/></row><row ht='{height}'>|$A|<c><v>4</v></c>~<cols><col min='2' max='2' width='{width}'/></cols>"
        ));
        assert_eq!(result.is_err(), is_hidden, "{width} {height}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("hidden")));
    }
}

#[test]
fn number_format_can_group_digits_with_any_separator() {
    use crate::{
        amount::GROUP_SEPARATORS,
        display::{CellFormat, display_amount},
    };
    for separator in GROUP_SEPARATORS {
        let code = format!("#\\{separator}##0.00");
        let format = CellFormat::parse(&code, None, ssfmt::DateSystem::Date1900);
        let amount = display_amount(4200.5, format.as_ref()).unwrap().amount;
        assert_eq!(amount.to_string(), "4200.500000", "{code}");
    }
}

#[test]
fn number_format_displays_no_text_but_a_currency() {
    use crate::display::{CellFormat, display_amount};
    let display_with = |code: &str| {
        let format = CellFormat::parse(code, None, ssfmt::DateSystem::Date1900);
        display_amount(4.2, format.as_ref()).map(|displayed| displayed.amount)
    };
    for unit in ["K€", "k$", "M", "Mio", "Mio. €", "TEUR", "tkr", "тыс. руб.", "万円", "L", "¢"]
    {
        for code in [format!("0.0\" {unit}\""), format!("\"{unit} \"General")] {
            let result = display_with(&code);
            assert!(matches!(result, Err(RowError::UnknownUnit(_))), "{code}: {result:?}");
        }
    }
    for code in [r#""$"0.0\K"#, r#"[$$-409]0.0"M""#, r"0.0\ [$K€-40C]", r#"0.0" k"[$kr-41D]"#] {
        assert!(matches!(display_with(code), Err(RowError::UnknownUnit(_))), "{code}");
    }
    let units =
        ["€", "zł", "Kč", "kr.", "Ft", "Fr.", "р.", "S/", "R$", "円", "usd", "Euro", "ر.س."];
    let literal_codes = units.map(|unit| format!("#,##0.00\\ \"{unit}\""));
    let codes = [
        r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#,
        r#"_-* #,##0.00\ _K_č_-;\-* #,##0.00\ _K_č_-"#,
        r#"[$$-409]#,##0.00\ "USD";[Red]0.00" DR""#,
        r"[$CHF-807]\ #,##0.00",
        r"[$Nfk-473]#,##0.00",
        r"#,##0.00\ [$Lekë-41C]",
        r"#,##0.00\ [$L-818]",
    ];
    for code in literal_codes.iter().map(String::as_str).chain(codes) {
        assert_eq!(display_with(code).ok(), Some(Amount(4_200_000)), "{code}");
    }
}

#[test]
fn literals_around_general_are_displayed() {
    use crate::display::{CellFormat, display_number};
    for (code, value, expected) in [
        (r#""INV"\-General"#, 17.0, "INV-17"),
        (r#""INV"\ General"#, 17.5, "INV 17.5"),
        (r"\#General", 17.0, "#17"),
        (r#""Week "General" pay""#, 17.0, "Week 17 pay"),
        (r#""General "GENERAL"#, 0.0, "General 0"),
        (r#"[Red]General" h""#, -17.0, "-17 h"),
        (r#"\+General;\(General\)"#, -17.0, "(17)"),
        (r#"General;\-General;"none""#, 0.0, "none"),
    ] {
        let format = CellFormat::parse(code, None, ssfmt::DateSystem::Date1900);
        assert_eq!(display_number(value, format.as_ref()).unwrap(), expected, "{code}");
    }
}

#[test]
fn inline_conditional_format_that_changes_a_number_or_a_text_is_an_error() {
    for (range, code, is_valid) in [
        ("B2", "0.0,", false),
        ("B3", "0.0,", true),
        ("B2", "[$¥-411]0", false),
        ("C2", "0;0;0;\"June\"", false),
        ("A2:C2", "0.00;0.00;0.00;_(@_)", true),
    ] {
        let result = parse_sheet(&format!(
            "$A|<c><v>4200</v></c>|May~<x14:conditionalFormatting><x14:cfRule><xm:f>B!A1</xm:f>\
             <x14:dxf><numFmt formatCode='{code}'/></x14:dxf></x14:cfRule>\
             <xm:sqref>{range}</xm:sqref> </x14:conditionalFormatting>"
        ));
        assert_eq!(result.is_ok(), is_valid, "{range} {code}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("conditional format")));
    }
}

#[test]
fn currency_of_a_number_format_is_shown() {
    for (sheet, expected) in [("Dollars", "$"), ("Euros", "€")] {
        let (prefix, mut amounts) = (AddressPrefix::new("qpt").unwrap(), Vec::new());
        let summary = select_sheet(sheet).parse_rows(SAVED_WORKBOOK, prefix, |_, output| {
            amounts.push(output.amount);
            Ok(())
        });
        assert_eq!(Vec::from_iter(summary.unwrap().currencies), [expected]);
        assert_eq!(amounts, [Amount(4_200_500_000), Amount(500_000)]);
    }
}

#[test]
fn amount_that_is_displayed_as_negative_is_an_error() {
    use crate::display::{CellFormat, display_amount};
    let display = |code| {
        let format = CellFormat::parse(code, None, ssfmt::DateSystem::Date1900);
        display_amount(250.0, format.as_ref()).map(|displayed| displayed.amount)
    };
    for code in ["\\-0.00", "(0.00)", "0.00-", "\"−$\"0", "\"$\"(0.00)", "\"▲\"0", "0\"–\" \"€\""]
    {
        assert!(matches!(display(code), Err(RowError::DisplayedSign(_))), "{code}");
    }
    for code in [
        "0\".-\"",
        "0\":-\"",
        "0\",--\"",
        "0\"/-\"",
        "0.00_);(0.00)",
        "0.00\" (EUR)\"",
        "[$€-407]0.00",
    ] {
        assert_eq!(display(code).unwrap(), Amount(250_000_000), "{code}");
    }
}

#[test]
#[should_panic(expected = "known issue: a concealed amount is paid")]
fn known_issue_amount_in_the_color_of_its_background() {
    let runs = "<r><t>42</t></r><r><rPr><color rgb='FFFFFFFF'/></rPr><t>00</t></r>";
    let result = parse_sheet(&format!("$A|<c t='inlineStr'><is>{runs}</is></c>"));
    assert!(result.is_err(), "known issue: a concealed amount is paid");
}

use std::io::{self, Cursor, Read};

use zip::{ZipWriter, write::SimpleFileOptions};

use super::*;

/// Saved by LibreOffice 7.4. `generate_workbook.py` beside it lists the cells.
const SAVED_WORKBOOK: &[u8] = include_bytes!("../../../tests/fixtures/libreoffice.xlsx");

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
/// Styles 6 to 9 have a white font: without a fill, on blue, on white, and under `[Blue]`. Style 10 has
/// `[White]`, 11 shrinks to fit, and 12 has a small font. Styles 13 and 14 have a black fill, with the
/// system's text color and the automatic one. Differential format 1 divides by 1,000, and
/// 3 is white. Shared string 0 has 1 MiB. XML after `~` follows the rows.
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
         <numFmt numFmtId='165' formatCode='\"$\"General'/><numFmt numFmtId='168' formatCode='[Blue]0'/>\
         <numFmt numFmtId='169' formatCode='[White]0'/></numFmts>\
         <fonts><font><sz val='11'/></font><font><sz val='11'/><color theme='0'/></font>\
         <font><sz val='6'/></font><font><color theme='1'/></font></fonts>\
         <fills><fill><patternFill patternType='none'/></fill>\
         <fill><patternFill patternType='solid'><fgColor rgb='FF000080'/></patternFill></fill>\
         <fill><patternFill patternType='solid'><fgColor indexed='9'/></patternFill></fill>\
         <fill><patternFill patternType='solid'><fgColor rgb='FF000000'/></patternFill></fill></fills>\
         <cellXfs><xf numFmtId='0'/><xf numFmtId='14'/><xf numFmtId='22'/>\
         <xf numFmtId='164'/><xf numFmtId='59'/><xf numFmtId='165'/><xf fontId='1'/>\
         <xf fontId='1' fillId='1'/><xf fontId='1' fillId='2'/><xf fontId='1' numFmtId='168'/>\
         <xf numFmtId='169'/><xf><alignment shrinkToFit='1'/></xf><xf fontId='2'/>\
         <xf fontId='3' fillId='3'/><xf fillId='3'/>\
         <xf><alignment horizontal='right'/></xf></cellXfs>\
         <dxfs><dxf><font/></dxf><dxf><numFmt numFmtId='166' formatCode='0.0,'/></dxf>\
         <dxf><numFmt numFmtId='167' formatCode='#,##0.00'/></dxf>\
         <dxf><font><color theme='0'/></font></dxf></dxfs></styleSheet>";
    let theme = "<a:dk1><a:sysClr val='windowText' lastClr='000000'/></a:dk1>\
         <a:lt1><a:sysClr val='window' lastClr='FFFFFF'/></a:lt1>\
         <a:fillStyleLst><a:solidFill/></a:fillStyleLst>";
    let common_parts = [
        ("_rels/.rels", format!("<Relationships>{root_link}</Relationships>")),
        ("xl/workbook.xml", format!("<workbook><sheets>{entries}</sheets></workbook>")),
        ("xl/_rels/workbook.xml.rels", format!("<Relationships>{links}</Relationships>")),
        ("xl/theme/theme1.xml", theme.into()),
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
fn column_or_row_that_displays_no_digit_is_hidden() {
    for (width, height, is_hidden) in [(1.0, 15.0, true), (9.0, 0.75, true), (2.0, 3.0, false)] {
        let result = parse_sheet(&format!(
            "<c/></row><row ht='{height}'>|$A|<c><v>4</v></c>~<cols><col min='2' max='2' width='{width}'/></cols>"
        ));
        assert_eq!(result.is_err(), is_hidden, "{width} {height}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("hidden")));
    }
}

#[test]
fn amount_in_the_color_of_its_background_is_an_error() {
    let format_cell = |style_index: u32| format!("<c s='{style_index}'><v>4200</v></c>");
    let runs = "<r><t>42</t></r><r><rPr><color rgb='FFFFFFFF'/></rPr><t>00</t></r>";
    for (cell, elements, is_valid) in [
        (format_cell(6), "", false),
        (format_cell(7), "", true),
        (format_cell(8), "<tablePart/>", false),
        (format_cell(9), "", true),
        (format_cell(10), "", false),
        (format_cell(6), "<tablePart/>", true),
        (format_cell(6), "<conditionalFormatting sqref='B2'/>", true),
        (format_cell(6), "<conditionalFormatting sqref='C2'/>", false),
        (format!("<c t='inlineStr'><is>{runs}</is></c>"), "", false),
        (format!("<c s='7' t='inlineStr'><is>{runs}</is></c>"), "", true),
    ] {
        let result = parse_sheet(&format!("$A|{cell}~{elements}"));
        assert_eq!(result.is_ok(), is_valid, "{cell} {elements}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("color of its background")));
    }
}

#[test]
fn first_run_without_properties_has_the_color_of_its_cell() {
    let black = "<r><rPr><color rgb='FF000000'/></rPr><t>4200</t></r>";
    for (first_run, is_valid) in [("<t>1</t>", false), ("<rPr/><t>1</t>", true), ("<t>$</t>", true)]
    {
        let cell = format!("<c s='6' t='inlineStr'><is><r>{first_run}</r>{black}</is></c>");
        let result = parse_sheet(&format!("$A|{cell}"));
        let is_invisible = result.is_err_and(|message| message.contains("color of its background"));
        assert_eq!(is_invisible, !is_valid, "{first_run}");
    }
}

#[test]
fn narrow_default_width_applies_to_a_column_without_its_own() {
    let wide_column = "<cols><col min='2' max='2' width='20'/></cols>";
    for (width, elements, is_valid) in
        [(3.0, "", false), (3.0, wide_column, true), (8.83, "", true)]
    {
        let result = parse_sheet(&format!(
            "$A|<c><v>14200000.55</v></c>~<sheetFormatPr defaultColWidth='{width}'/>{elements}"
        ));
        assert_eq!(result.is_ok(), is_valid, "{width} {elements}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("widen the column")));
    }
}

#[test]
fn text_amount_that_a_neighbor_clips_is_an_error() {
    let (shrinking, right_aligned) = (11, 15);
    for (style_index, memo, width, is_valid) in [
        (0, "|May", 3, false),
        (0, "|May", 8, true),
        (0, "", 3, true),
        (shrinking, "|May", 3, true),
        (right_aligned, "", 3, false),
    ] {
        let cells =
            format!("<c s='{style_index}' t='inlineStr'><is><t>14200.50</t></is></c>{memo}");
        let result =
            parse_sheet(&format!("$A|{cells}~<cols><col min='2' max='2' width='{width}'/></cols>"));
        assert_eq!(result.is_ok(), is_valid, "{cells} {width}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("widen the column")));
    }
}

#[test]
fn text_amount_may_lose_only_the_zeros_that_end_its_fraction() {
    for (text, is_valid) in [("4200.500000", true), ("4200.500001", false), ("4,200,000", false)] {
        let result =
            parse_sheet(&format!("$A|{text}|May~<cols><col min='2' max='2' width='6'/></cols>"));
        let is_clipped = result.as_ref().is_err_and(|message| message.contains("widen the column"));
        assert_eq!((result.is_ok(), is_clipped), (is_valid, !is_valid), "{text}: {result:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: an illegible amount is paid")]
fn known_issue_text_amount_that_is_clipped_behind_a_narrow_empty_column() {
    let columns = "<cols><col min='2' max='2' width='3'/><col min='3' max='3' width='1'/></cols>";
    let rows = format!("address|amount||memo\n$A|14200.50||May~{columns}");
    let result = parse_bytes(&build_workbook(&[("May", "visible", &rows)]));
    assert!(result.is_err(), "known issue: an illegible amount is paid");
}

#[test]
fn number_format_can_group_digits_with_any_separator() {
    use crate::table::{
        amount::GROUP_SEPARATORS,
        display::{CellFormat, display_amount},
    };
    for separator in GROUP_SEPARATORS {
        let code = format!("#\\{separator}##0.00");
        let format = CellFormat::parse(&code, None, ssfmt::DateSystem::Date1900);
        let (amount, _) = display_amount(4200.5, format.as_ref()).unwrap();
        assert_eq!(amount.to_string(), "4200.500000", "{code}");
    }
}

#[test]
fn amount_in_a_color_similar_to_its_background_is_an_error() {
    for (style_index, color, is_valid) in [
        (0, "rgb='FFFEFEFE'", false),
        (0, "theme='0' tint='-0.05'", false),
        (7, "rgb='FF000088'", false),
        (0, "theme='0' tint='-0.15'", true),
        (0, "rgb='FFFFFF00'", true),
        (7, "rgb='FF000080' tint='0.4'", true),
        (7, "rgb='FF000000'", true),
    ] {
        let run = format!("<r><rPr><color {color}/></rPr><t>4200</t></r>");
        let result =
            parse_sheet(&format!("$A|<c s='{style_index}' t='inlineStr'><is>{run}</is></c>"));
        assert_eq!(result.is_ok(), is_valid, "{color}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("color of its background")));
    }
}

/// Parses a sheet whose amount in B2 has `style_index`, and whose `element` refers to the part `xml`.
fn parse_with_related_part(style_index: u32, element: &str, xml: &str) -> Result<usize, String> {
    parse_with_elements(style_index, &format!("<{element} r:id='1'/>"), xml)
}

/// `elements` follow the rows, and can refer to the part `xml` by the relationship id 1.
fn parse_with_elements(style_index: u32, elements: &str, xml: &str) -> Result<usize, String> {
    parse_with_image(style_index, elements, xml, b"")
}

/// The part `xml` can refer to the file `image` by the relationship id 2.
fn parse_with_image(
    style_index: u32,
    elements: &str,
    xml: &str,
    image: &[u8],
) -> Result<usize, String> {
    let sheet = format!("address|amount\n$A|<c s='{style_index}'><v>4200</v></c>~{elements}");
    let file = build_workbook(&[("May", "visible", &sheet)]);
    let mut archive = ZipWriter::new_append(Cursor::new(file)).unwrap();
    for (name, mut bytes) in [
        (
            "xl/worksheets/_rels/May.xml.rels",
            &b"<Relationship Id='1' Target='../parts/1.xml'/>"[..],
        ),
        ("xl/parts/1.xml", xml.as_bytes()),
        ("xl/parts/_rels/1.xml.rels", b"<Relationship Id='2' Target='../media/image'/>"),
        ("xl/media/image", image),
    ] {
        archive.start_file(name, SimpleFileOptions::default()).unwrap();
        io::copy(&mut bytes, &mut archive).unwrap();
    }
    parse_bytes(&archive.finish().unwrap().into_inner()).map(|rows| rows.len())
}

#[test]
fn white_amount_in_a_light_table_is_an_error() {
    for (name, attributes, is_valid) in [
        ("TableStyleLight1", "", false),
        ("TableStyleMedium2", "", false),
        ("TableStyleMedium8", "", true),
        ("TableStyleMedium9", "", false),
        ("TableStyleMedium9", "showLastColumn='1'", true),
        ("TableStyleMedium16", "", false),
        ("TableStyleMedium16", "showLastColumn='0'", false),
        ("TableStyleMedium16", "showLastColumn='1'", true),
        ("TableStyleMedium16", "showFirstColumn='1'", true),
        ("TableStyleMedium22", "", true),
        ("TableStyleMedium23", "", false),
        ("TableStyleDark1", "", true),
        ("Custom", "", true),
    ] {
        let xml = format!("<table><tableStyleInfo name='{name}' {attributes}/></table>");
        let result = parse_with_related_part(6, "tablePart", &xml);
        assert_eq!(result.is_ok(), is_valid, "{name} {attributes}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("color of its background")));
        assert_eq!(parse_with_related_part(0, "tablePart", &xml), Ok(1));
    }
}

#[test]
fn white_amount_is_valid_in_a_table_with_a_dark_total_row() {
    for (name, is_valid) in [("TableStyleMedium9", true), ("TableStyleMedium23", false)] {
        let xml = format!("<table totalsRowCount='1'><tableStyleInfo name='{name}'/></table>");
        assert_eq!(parse_with_related_part(6, "tablePart", &xml).is_ok(), is_valid, "{name}");
    }
}

const PICTURE_DRAWING: &str = "<twoCellAnchor><from><col>1</col><colOff>0</colOff><row>1</row><rowOff>0</rowOff></from>\
    <to><col>2</col><colOff>9</colOff><row>2</row><rowOff>9</rowOff></to><pic><cNvPr/><blipFill><blip r:embed='2'></blip>\
    <srcRect l='5'/><stretch><fillRect/></stretch></blipFill><spPr><prstGeom prst='rect'/></spPr></pic></twoCellAnchor>";

/// Returns the start of a PNG file with `color_type`, whose empty `chunk_names` follow its `IHDR`.
fn build_png(color_type: u8, chunk_names: &[&str]) -> Vec<u8> {
    let mut file = b"\x89PNG\r\n\x1a\n\0\0\0\x0dIHDR\0\0\0\x01\0\0\0\x01\x08".to_vec();
    file.extend([color_type, 0, 0, 0, 0, 0, 0, 0]);
    file.extend(chunk_names.iter().flat_map(|name| [&[0; 4], name.as_bytes(), &[0; 4]].concat()));
    file
}

#[test]
fn amount_under_an_opaque_picture_is_an_error() {
    let parse =
        |drawing: &str, image: &[u8]| parse_with_image(0, "<drawing r:id='1'/>", drawing, image);
    for (image, is_valid) in [
        (b"\xff\xd8\xff\xe0".to_vec(), false),
        (build_png(2, &["pHYs", "IDAT"]), false),
        (build_png(3, &["PLTE", "IDAT"]), false),
        (build_png(3, &["PLTE", "tRNS", "IDAT"]), true),
        (build_png(6, &["IDAT"]), true),
        (build_png(2, &[]), true),
        (b"GIF89a".to_vec(), true),
    ] {
        let result = parse(PICTURE_DRAWING, &image);
        assert_eq!(result.is_ok(), is_valid, "{image:?}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("picture")));
    }
    for (pattern, replacement) in [
        ("<colOff>0", "<colOff>9"),
        ("<row>2", "<row>1"),
        ("<cNvPr/>", "<cNvPr hidden='1'/>"),
        ("</blip>", "<alphaModFix amt='30000'/></blip>"),
        ("</blip>", "<clrChange/></blip>"),
        ("l='5'", "l='-5'"),
        ("<fillRect/>", "<fillRect r='50000'/>"),
        ("<stretch><fillRect/></stretch>", ""),
        ("</spPr>", "<effectLst><softEdge/></effectLst></spPr>"),
        ("'rect'", "'ellipse'"),
        ("embed='2'", "embed='3'"),
    ] {
        let drawing = PICTURE_DRAWING.replace(pattern, replacement);
        assert_eq!(parse(&drawing, &build_png(2, &["IDAT"])), Ok(1), "{replacement}");
    }
}

#[test]
#[should_panic(expected = "known issue: an illegible amount is paid")]
fn known_issue_amount_under_a_picture_with_an_alpha_channel() {
    let image = build_png(6, &["IDAT"]);
    let result = parse_with_image(0, "<drawing r:id='1'/>", PICTURE_DRAWING, &image);
    assert!(result.is_err(), "known issue: an illegible amount is paid");
}

#[test]
fn amount_under_an_opaque_rectangle_is_an_error() {
    let drawing = "<twoCellAnchor><from><col>1</col><colOff>0</colOff><row>1</row><rowOff>0</rowOff></from>\
        <to><col>2</col><colOff>9</colOff><row>2</row><rowOff>9</rowOff></to><sp><cNvPr/><spPr><xfrm/>\
        <prstGeom prst='rect'/><solidFill><srgbClr/></solidFill><ln><solidFill/></ln></spPr></sp></twoCellAnchor>";
    let message = parse_with_related_part(0, "drawing", drawing).unwrap_err();
    assert!(message.contains("shape") && message.contains("B2"), "{message}");
    for (pattern, replacement) in [
        ("<colOff>0", "<colOff>9"),
        ("<rowOff>0", "<rowOff>9"),
        ("<col>2", "<col>1"),
        ("<row>2", "<row>1"),
        ("<cNvPr/>", "<cNvPr hidden='1'/>"),
        ("<xfrm/>", "<xfrm rot='900000'/>"),
        ("rect", "line"),
        ("<srgbClr/>", "<alpha val='50000'/>"),
        ("<solidFill><srgbClr/></solidFill>", "<noFill/>"),
        ("sp>", "grpSp>"),
        ("</to>", "</malformed>"),
    ] {
        let result = parse_with_related_part(0, "drawing", &drawing.replace(pattern, replacement));
        assert_eq!(result, Ok(1), "{replacement}");
    }
}

#[test]
fn amount_under_a_rectangle_with_a_style_fill_is_an_error() {
    let drawing = "<twoCellAnchor><from><col>1</col><colOff>0</colOff><row>1</row><rowOff>0</rowOff></from>\
        <to><col>2</col><colOff>9</colOff><row>2</row><rowOff>9</rowOff></to><sp><spPr>\
        <prstGeom prst='rect'><avLst/></prstGeom></spPr>\
        <style><fillRef idx='1'><schemeClr/></fillRef></style></sp></twoCellAnchor>";
    for (pattern, replacement, is_valid) in [
        ("", "", false),
        ("</spPr>", "<ln><noFill/></ln></spPr>", false),
        ("</spPr>", "<noFill/><ln/></spPr>", true),
        ("</spPr>", "<blipFill/></spPr>", true),
        ("idx='1'", "idx='0'", true),
        ("<schemeClr/>", "<schemeClr><alpha val='50000'/></schemeClr>", true),
        ("<schemeClr/>", "<schemeClr><alpha val='100000'/></schemeClr>", false),
        ("prstGeom", "custGeom", true),
    ] {
        let result = parse_with_related_part(0, "drawing", &drawing.replace(pattern, replacement));
        assert_eq!(result.is_ok(), is_valid, "{replacement}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("shape")));
    }
}

#[test]
fn amount_under_a_rectangle_with_a_one_cell_anchor_is_an_error() {
    for (width, height, elements, is_valid) in [
        (450, 34, "", false),
        (80, 34, "", true),
        (450, 12, "", true),
        (450, 34, "<cols><col min='1' max='1' width='90'/></cols>", true),
        (450, 34, "<cols><col min='3' max='3' width='90'/></cols>", false),
        (450, 34, "<sheetFormatPr defaultColWidth='90'/>", true),
        (450, 34, "<sheetFormatPr defaultRowHeight='60'/>", true),
        (450, 34, "<row ht='60'/>", true),
        (450, 34, "<sz val='48'/>", true),
        (450, 34, "<alignment wrapText='1'/>", true),
        (450, 34, "<t>a\nb</t>", true),
        (450, 34, "<t>a&#10;b</t>", true),
    ] {
        let drawing = format!(
            "<oneCellAnchor><from><col>0</col><colOff>0</colOff><row>1</row><rowOff>0</rowOff></from>\
             <ext cx='{}' cy='{}'/><sp><prstGeom prst='rect'/><solidFill/></sp></oneCellAnchor>",
            width * 12_700,
            height * 12_700
        );
        let result = parse_with_elements(0, &format!("{elements}<drawing r:id='1'/>"), &drawing);
        assert_eq!(result.is_ok(), is_valid, "{width} {height} {elements}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("shape")));
    }
}

#[test]
fn amount_in_the_system_text_color_on_black_is_an_error() {
    let message = parse_sheet("$A|<c s='13'><v>4200</v></c>").unwrap_err();
    assert!(message.contains("color of its background"), "{message}");
    let run = "<r><rPr><color indexed='13'/></rPr><t>4200</t></r>";
    parse_sheet(&format!("$A|<c s='13' t='inlineStr'><is>{run}</is></c>")).unwrap();
    let table = "<table><tableStyleInfo name='TableStyleDark1'/></table>";
    assert_eq!(parse_with_related_part(13, "tablePart", table), Ok(1));
}

#[test]
fn amount_with_more_digits_than_its_column_displays_is_an_error() {
    for (cell, width, elements, is_valid) in [
        ("<c><v>4200</v></c>", 2, "", false),
        ("<c><v>4200.55</v></c>", 5, "", false),
        ("<c><v>4200</v></c>", 5, "", true),
        ("<c><v>4200.555555</v></c>", 8, "", true),
        ("<c s='11'><v>4200</v></c>", 3, "", true),
        ("<c s='12'><v>4200</v></c>", 3, "", true),
        ("<c><v>4200</v></c>", 2, "<mergeCells><mergeCell ref='B2:C2'/></mergeCells>", true),
    ] {
        let sheet = format!(
            "address|amount\n$A|{cell}~<cols><col min='2' max='2' width='{width}'/></cols>{elements}"
        );
        let result = parse_bytes(&build_workbook(&[("May", "visible", &sheet)]));
        assert_eq!(result.is_ok(), is_valid, "{cell} {width}: {result:?}");
        assert!(result.err().is_none_or(|message| message.contains("widen the column (cell B2)")));
    }
}

#[test]
#[should_panic(expected = "known issue: an illegible amount is paid")]
fn known_issue_amount_that_a_conditional_color_hides() {
    let result = parse_sheet(
        "$A|<c><v>4200</v></c>~<conditionalFormatting sqref='B2'><cfRule type='expression' \
         dxfId='3'><formula>YEAR(TODAY())>2000</formula></cfRule></conditionalFormatting>",
    );
    assert!(result.is_err(), "known issue: an illegible amount is paid");
}

/// Excel displays the automatic color as black on any fill, and LibreOffice as white on a dark one.
#[test]
#[should_panic(expected = "known issue: an illegible amount is paid")]
fn known_issue_amount_in_the_automatic_color_on_black() {
    let result = parse_sheet("$A|<c s='14'><v>4200</v></c>");
    assert!(result.is_err(), "known issue: an illegible amount is paid");
}

#[test]
#[should_panic(expected = "known issue: an illegible amount is paid")]
fn known_issue_white_amount_in_a_gray_table() {
    let table = "<table><tableStyleInfo name='TableStyleMedium22'/></table>";
    let result = parse_with_related_part(6, "tablePart", table);
    assert!(result.is_err(), "known issue: an illegible amount is paid");
}

#[test]
fn indexed_color_of_a_number_format_replaces_the_font_color() {
    use crate::table::display::CellFormat;
    for code in ["[Color6]0.00", "[Color 6]0.00"] {
        let format = CellFormat::parse(code, None, ssfmt::DateSystem::Date1900).unwrap();
        assert!(matches!(format.get_color(), Some(None)), "{code}");
    }
}

#[test]
fn literals_around_general_are_displayed() {
    use crate::table::display::{CellFormat, display_number};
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

use super::*;

fn parse_with_total(template: &str, total: &str) -> Result<Vec<(u64, Output)>, String> {
    let options = parse_options(&["--expected-total", total]);
    parse_with_options(expand_addresses(template).as_bytes(), &options)
}

#[test]
fn value_that_may_be_split_is_an_error() {
    for (columns, cells) in [
        ("amount,memo", "4,200.50"),
        ("amount,memo", "4,200"),
        ("amount,memo", " 4200,5 "),
        ("amount,memo", "4 200,50 €"),
        ("amount,memo", "$4,200.50 USD"),
        ("amount,memo", "4, 200.50"),
        ("amount,memo", "4 ,200.50"),
        ("amount,memo", "4,50 Fr."),
        ("amount,memo", "4,200.50 May salary"),
        ("amount,memo", "4,200.50€ 2027-05"),
        ("amount,memo", "4,200.- May"),
        ("amount,memo", "4,200 salary 2027-05"),
        ("amount,memo", "４,２００"),
        ("amount,memo", "4,٢٠٠"),
        ("amount,memo", "4,٢٠٠٫٥٠"),
        ("amount,name,memo", "12,३४,५६७"),
        ("amount,owner", " 1, 000"),
        ("amount,name,memo", "1,234,567.50"),
        ("amount,name,memo", "12,34,567"),
        ("amount,,", "4,200.50,"),
        ("gross,amount,memo", "$5,200.00,4100.00"),
        ("gross,amount,memo", "USD 5,200.00,USD 900"),
        ("note,amount,memo", "Euro 5,200,4200.50"),
        ("note,amount,memo", "May 31, 2027,4200.50"),
        ("note,amount,memo", "May 31,2027,Rs 4200"),
        ("note,amount,memo", " 31 May, 2027, 4200.50"),
        ("note,amount,memo", "May 1-31,2027,4200.50"),
        ("note,amount,memo", "Dec 15 2026 - Jan 14,2027,4200.50"),
        ("note,amount,memo", "Invoice 1046, 1047,4200.50"),
        ("name,gross,amount,memo", "Smith, John,5000.00,4200.50"),
    ] {
        let result = parse_template(&format!("address,{columns}\n\n\"$A\",{cells}\n"));
        let message = result.expect_err(cells);
        assert!(message.contains("row 3: \"") && message.contains("several cells"), "{message}");
    }
    assert!(parse_template("amount,memo,address\n4,200,$A").unwrap_err().contains("\"4,200\""));
}

#[test]
fn unambiguous_adjacent_numbers_are_separate_cells() {
    for (columns, cells, expected) in [
        ("amount,memo", "\"4\",200.50", "4"),
        ("amount,memo", "4,\"200.50\"", "4"),
        ("amount,memo", "4.00,200", "4"),
        ("amount,memo", "3900,1047", "3900"),
        ("amount,memo", "3900,104", "3900"),
        ("amount,memo", "4,2027-05", "4"),
        ("amount,memo", "4,15 May", "4"),
        ("amount,memo", "4,31.05.2027", "4"),
        ("amount,memo", "4,001-2027", "4"),
        ("amount,memo", "4,101A", "4"),
        ("id,amount,memo", "17,4,INV 1047", "4"),
        ("id,amount,memo", "17,4,May 2027", "4"),
        ("period,amount,memo", "Week 22,850.50,1047", "850.50"),
        ("period,amount,memo", "2027-05-31,850.50,1047", "850.50"),
        ("period,amount,memo", "31-May-27,2000,1047", "2000"),
        ("period,amount,memo", "31 May 2027,2000,410.00", "2000"),
        ("period,amount,memo", "May,2000,410.00", "2000"),
        ("department,amount,memo", "Marketing 2 East,2000,1047", "2000"),
        ("year,month,amount,memo", "2027,5,4200.50,PAY-1047", "4200.50"),
        ("hours,rate,amount,memo", "40,25,1000.00,Mai 2027", "1000"),
        ("name,department,amount,memo", " Ana, Sales, 4200.50, 1047", "4200.50"),
        ("name,amount,memo", "\"Smith, \"\"Jo\"\"\",\"4\",200", "4"),
    ] {
        let rows = parse_template(&format!("address,{columns}\n$A,{cells}")).unwrap();
        assert_eq!(rows[0].1.amount, expected.parse().unwrap(), "{cells}");
    }
    assert!(parse_template("address;amount;memo\n$A;4;200").is_ok());
}

#[test]
fn decimal_separator_excludes_one_reading() {
    let options = parse_options(&["--decimal-separator", "point"]);
    for (cells, is_valid) in [("3900,17", true), ("4,200", false), ("12,34,567", false)] {
        let text = expand_addresses(&format!("address,amount,memo,note\n$A,{cells}"));
        assert_eq!(parse_with_options(text.as_bytes(), &options).is_ok(), is_valid, "{cells}");
    }
}

#[test]
fn numeric_column_after_the_amount_resolves_an_ambiguous_row() {
    for (column, last_row, is_valid) in [
        ("tax", "$B,1200.00,240.00", true),
        ("tax", "$B,1200.00", false),
        ("tax", "$B,1200.00,", false),
        ("tax", "$B,1,200.00", false),
        ("memo", "$B,1200.00,1047", false),
    ] {
        let result = parse_template(&format!("address,amount,{column}\n$A,900,180.50\n{last_row}"));
        assert_eq!(result.is_ok(), is_valid, "{column} {last_row}");
    }
}

#[test]
fn control_total_confirms_an_ambiguous_row() {
    let template = "address,amount,memo\n$A,900,180.50";
    let with_total_row = parse_template(&format!("{template}\nTotal,900"));
    for rows in [parse_with_total(template, "900").unwrap(), with_total_row.unwrap()] {
        assert_eq!(rows[0].1.amount, Amount(900_000_000));
        assert_eq!(rows[0].1.memo.as_bytes(), b"180.50");
    }
}

#[test]
fn unquoted_comma_that_changes_an_amount_fails_the_control_total() {
    for (template, total) in [
        ("address,amount,memo\n$A,4,200.50", "4200.50"),
        ("address,amount,memo\n$A,4200,15 May salary", "4200.15"),
        ("amount,memo,address\n4,200,$A", "4200"),
        ("address,gross,amount,memo\n$A,5,100.00,900", "900"),
        ("address,note,amount,memo\n$A,May 31, 2027,4200.50", "4200.50"),
        ("address,note,amount,memo\n$A,Invoice 1046, 1047,4200.50", "4200.50"),
        ("address,note,amount,memo\n$A,31 de mayo,2027,4200.50", "4200.50"),
        ("address,name,gross,amount,memo\n$A,Smith, John,5000.00,4200.50", "4200.50"),
    ] {
        let message = parse_with_total(template, total).unwrap_err();
        assert!(message.contains("but --expected-total is"), "{message}");
    }
}

#[test]
fn total_row_is_no_control_total_if_an_unquoted_comma_may_have_split_it() {
    for template in [
        "address,amount,memo\n$A,4,200.50\n$B,3,100\nTotal,7,300.50",
        "address,gross,amount,memo\n$A,5,100,900\n$B,4,200,800\nTotal,9,300,1700",
        "address,amount,memo\n$A,4,200.50 coins\n$B,3,100 coins\nTotal,7,300.50 coins",
        "address,amount,memo\n$A,12,50 zł\n$B,10,25 zł\nTotal,22,75 zł",
        "address,amount,memo\n$A,4,200.-\n$B,3,100.-\nTotal,7,300.- (2 rows)",
        "address,gross,amount,memo\n$A,Fr. 5,100,900\nTotal,Fr. 5,100,900",
    ] {
        assert!(parse_template(template).unwrap_err().contains("several cells"), "{template}");
    }
    for (template, expected) in [
        ("address,amount,tax\n$A,4.00,1.00\nTotal,4,100", false),
        ("address,amount,memo\n$A,\"4,200.50\",1047\nTotal,\"4,200.50\",", true),
        ("address,gross,amount,tax\n$A,5.00,4.00,1.00\nTotal,5.00,4.00,1.00", true),
        ("address;amount;tax\n$A;4;200\nTotal;4;200", true),
        ("address,gross,amount,memo\n$A,5000,4200,May\nTotal,5000,4200,", true),
    ] {
        assert_eq!(summarize_template(template).has_control_total, expected, "{template}");
    }
}

#[test]
fn text_in_a_numeric_column_before_the_amount_may_be_split() {
    for template in [
        "address,name,gross,amount,memo\n$A,Smith,John,5000.00,4200.50",
        "address,name,bonus,amount,memo\n$A,Smith,John,500.00,4200.50",
        "address,name,Gross pay,tax,amount,memo\n$A,Smith,John,5000.00,799.50,4200.50",
        "name,Brutto,amount,Steuer,memo,address\nAna,10,9,1,May,$B\nSmith,John,5000,4200,800,$A",
        "address,name,Lohn,amount,memo\n$A,Smith,John,5000.00,4200.50\n$B,Ana,10.00,9.00,May",
    ] {
        let message = parse_template(template).expect_err(template);
        assert!(message.contains("\"Smith,John\" can be one value"), "{message}");
    }
    for template in [
        "address,name,tax country,amount,memo\n$A,Ana Smith,Spain,4200,1047",
        "address,vendor,terms,amount,memo\n$A,Acme,COD,4200,1047\n$B,Beta,Net 30,3900,1048\n$A,Gamma,Net 60,3900,1049",
        "address,last,first,amount,memo\n$A,Smith,John,5000.00,1047",
        "address,name,gross,amount,memo\n$A,Smith,\"unknown\",5000.00,1047",
        "address,name,gross,amount,memo\n$A,Smith,n/a,5000.00,1047\n$B,Ana,10.00,9.00,1048",
        "address,name,team,amount,memo\n$A,Smith,Sales,5000.00,1047\n$B,Ana,7,9.00,1048\n$A,Li,IT,9,1049",
        "address,name,gross,amount,memo\n$A,Smith,unknown,5000.00,May",
    ] {
        parse_template(template).expect(template);
    }
    for name in
        ["Smith,John (HR)", "Johnson & Johnson,Inc", "शर्मा,कृष्ण", "Garci\u{301}a,Jose\u{301}"]
    {
        let template = format!("address,name,gross,amount,memo\n$A,{name},5000.00,4200.50");
        assert!(parse_template(&template).expect_err(name).contains("can be one value"), "{name}");
    }
    let template = "address,name,gross,amount,memo\n$A,Smith,unknown,5000.00,1047";
    parse_with_total(template, "5000").unwrap();
}

#[test]
#[should_panic(expected = "known issue: an unquoted comma changes an amount")]
fn known_issue_unquoted_comma_that_gives_an_ordinary_row() {
    let result = parse_template("address,amount,tax\n$A,900.00,180.00\n$B,4,200.50");
    assert!(result.is_err(), "known issue: an unquoted comma changes an amount");
}

/// Asserts that a row with an unquoted `Smith,John` and an omitted memo is refused, or pays 4200.50.
/// `cell` is the value of `column`, which is between the name and the gross amount.
fn assert_split_name_keeps_amount(column: &str, cell: &str) {
    let parse_row = |name: &str| {
        let header = format!("address,name,{column},gross,amount,memo");
        parse_template(&format!("{header}\n$A,{name},{cell},5000.00,4200.50"))
            .map(|rows| rows[0].1.amount)
    };
    let expected = Amount(4_200_500_000);
    assert_eq!(parse_row("\"Smith,John\""), Ok(expected));
    if let Ok(actual) = parse_row("Smith,John") {
        assert_eq!(actual, expected, "known issue: a split name shifts the amount");
    }
}

#[test]
#[should_panic(expected = "known issue: a split name shifts the amount")]
fn known_issue_split_name_before_a_date_shifts_the_amount() {
    assert_split_name_keeps_amount("date", "2027-01-31");
}

#[test]
#[should_panic(expected = "known issue: a split name shifts the amount")]
fn known_issue_split_name_before_an_id_shifts_the_amount() {
    assert_split_name_keeps_amount("id", "E-17");
}

#[test]
#[should_panic(expected = "known issue: a split name shifts the amount")]
fn known_issue_split_name_before_an_empty_cell_shifts_the_amount() {
    assert_split_name_keeps_amount("department", "");
}

#[test]
#[should_panic(expected = "known issue: a split name shifts the amount")]
fn known_issue_split_name_before_an_unknown_header_shifts_the_amount() {
    let rows =
        parse_template("address,name,Gross (USD),amount,memo\n$A,Smith,John,5000.00,4200.50");
    assert!(rows.is_err(), "known issue: a split name shifts the amount");
}

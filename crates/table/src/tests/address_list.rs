use super::*;
use crate::address_list::parse_address_list;

fn parse_list(template: &str, column_name: Option<&str>) -> Result<AddressList, String> {
    let (text, prefix) = (expand_addresses(template), AddressPrefix::new("qpt").unwrap());
    parse_address_list(text.as_bytes(), column_name, prefix).map_err(|error| error.to_string())
}

fn build_list(accounts: &[usize]) -> Result<AddressList, String> {
    let addresses = accounts.iter().map(|account| TestNetwork::derive_address(*account)).collect();
    Ok(AddressList { addresses, assumed_header: None })
}

#[test]
fn each_spelling_gives_the_same_addresses() {
    let key = "ab".repeat(32);
    for template in [
        "$A\n$B",
        "\u{feff}$A\r$B\r\r$A\r",
        "# case 1\n$A\n#\n# case 2, of May\n$B",
        "Ana,$A\nBen,$B",
        "$A;first\n$B",
        "Wallet\tNote\n$A\n$B\tsecond",
        "Frozen accounts\nWallet\n$A\n$B",
        "Sanctions, May\nid,Wallet address\n#1,$A\n#2,$B",
        &format!("Sanctions\r\n\r\nName;Address\r\n\"A, Ltd\";\"$A\"\r\n;\r\nB; $B ;{key}\r\n"),
        "address,note\n$A,\"order 12\nserved by mail\"\n$B,https://explorer.example/$B",
        "# of case\tADDRESS\n1\t$A\n2\t$B",
        &expand_addresses("$A\n$B").to_uppercase(),
    ] {
        assert_eq!(parse_list(template, None), build_list(&[0, 1]), "{template}");
    }
}

#[test]
fn mentioned_address_is_not_listed() {
    for template in [
        "$A\n# $B\n",
        "Funds stolen from $B\naddress\n$A",
        "address,victim\n$A,$B",
        "victim;address\n$B;$A",
        "address,note\n$A,paid by $B, in May",
        "name, city, address, victim\nAna, Lima, $A, $B",
        "name,victim,address\nAna,$B,$A,",
        "case,name,address,victim\n1,Ana,$A,$B\n2,Ben,$A",
        "victim,address,note\n$B,$A\n$B,$A,second",
        "name,victim,address,beneficiary\nAna,$B,$A,$B\nBen,,$A,$B",
        "case,owner,address,linked address\n1,John Smith,$A,$B",
        "case,owner,address,linked address\nK-17,John Smith,$A,$B",
        "court,owner,address,linked address\n\"Lima\",\"John Smith\",\"$A\",\"$B\"",
        "court;owner;address;linked address\nLima;\"John Smith\";$A;$B",
        "court\towner\taddress\tlinked address\nLima\tJohn Smith\t$A\t$B",
        "court,account name,address,linked address\nLima,John Smith,$A,$B",
        "court,wallet type,address,linked address\nLima,custodial,$A,$B",
        "Victim:,,$B\nname,address\nAna,$A",
    ] {
        assert_eq!(parse_list(template, None), build_list(&[0]), "{template}");
    }
    assert_eq!(parse_list("address,Suspect\n$B,$A", Some("suspect")), build_list(&[0]));
}

#[test]
fn row_without_its_own_address_is_named() {
    let (address, key) = (expand_addresses("$A"), "3b".repeat(32));
    for (template, cause) in [
        ("Funds stolen from $B\n$A", "row 1: "),
        ("address,note\n$A,\"received from\n$B\"", "row 2: a cell contains"),
        ("address,note\n$A,first\n,paid by $B", "row 3: the address is empty"),
        ("name,address\nTom,#N/A\nAna,$A", "row 2: "),
        ("name,wallet\nTom,unknown\nAna,$A", "row 2: "),
        ("name,Konto\nTom,unbekannt\nAna,$A", "row 2: "),
        ("Tom,#N/A\nAna,$A", "row 1: "),
        (&format!("{key}\n$A"), "row 1: "),
        (&format!("{}\n$B", &address[..20]), "row 1: "),
        (&format!("{}\n$B", &address[1..]), "row 1: "),
        ("name,address\nAna,$A\nИван,", "row 3: the address is empty"),
        ("$A\n#$B", "row 2: "),
        ("$A\n$B was the victim", "row 2: "),
        ("name,address\nAna,$A\n# Ben,$B", "row 3: it starts with `#`"),
        ("$B\naddress\n$A", "row 1: it has an address, but is above"),
        ("$A,$B", "row 1: it has several addresses"),
        ("Ana;$A;see,$B", "row 1: it has several addresses"),
        ("name,victim,address\nSmith, Jo,$B,$A", "row 2: it has 4 cells"),
        ("name,victim,address,note\nSmith,Jo,$B,$A,", "row 2: it has 5 cells"),
        ("name,victim,address,note\nSmith, Jo,$B,$A", "row 2: a delimiter inside a cell"),
        (&format!("{},$B", &address[..address.len() - 1]), "row 1: it has several addresses"),
        (&format!("Wallet,Victim wallet\n{}…,$B", &address[..12]), "row 2: it has several"),
        ("name,victim,address\nSmith, Jo,$B,unknown", "row 2: it has 4 cells"),
        ("name,victim,address,note\nSmith,Jo,$B,$A", "row 2: an omitted cell"),
        ("name,Opfer,address,note\nSmith,Jo,$B,$A\nAna,$B,$A,", "row 2: an omitted cell"),
        ("case,victim,address,note\nK-17,K-18,$B,$A", "row 2: an omitted cell"),
        ("name,victim,address,note\n3M,Inc,$B,$A", "row 2: an omitted cell"),
        ("name,victim,address,note\nK-17, Inc, $B, $A", "row 2: an omitted cell"),
        ("name,address,victim name\n$A,$B", "row 2: an omitted cell"),
        ("date,victim,address,note\n2027-01-05,Monday,$B,$A", "row 2: an omitted cell"),
        ("name,victim wallet code,address,note\nSmith,Jo,$B,$A", "row 2: an omitted cell"),
        ("loss,victim,address,note\n1,200.50,$B,$A", "row 2: an omitted cell"),
        ("court,owner,address,linked address\nLima,John Smith,$A,$B", "quote its text cells"),
        ("name,address,victim\n$A,$B", "row 2: an omitted cell"),
        ("case,address,Opfer\n1,$A,$B\n$A,$B", "row 3: an omitted cell"),
        ("$A (thief),$B", "row 1: it has several addresses"),
        (&format!("{},$B", &address[1..]), "row 1: it has several addresses"),
        ("wallet,victim\n,$B", "under \"victim\" in row 1, and not under \"wallet\""),
        ("address\n", "it has no address"),
        ("PK\x03\x04\0", "it is no text file"),
    ] {
        let message = parse_list(template, None).expect_err(template);
        assert!(message.contains(cause), "{template}: {message}");
    }
    assert!(parse_list("$A", Some("suspect")).unwrap_err().contains("--address-column is"));
}

#[test]
fn header_that_names_no_address_column_is_reported() {
    let list = parse_list("Name,Konto\nAna,$A", None).unwrap();
    assert_eq!((list.addresses.len(), list.assumed_header), (1, Some((1, "Konto".into()))));
}

#[test]
fn header_that_may_be_a_row_or_another_column_is_reported() {
    for (template, row_number, text) in [
        ("Name,Wallet\nTom,no account\nAna,$A", 2, "no account"),
        ("Wallet,Victim wallet\n,$A", 1, "Victim wallet"),
    ] {
        let expected = Some((row_number, text.into()));
        assert_eq!(parse_list(template, None).unwrap().assumed_header, expected);
    }
}

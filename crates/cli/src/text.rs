//! Text from other people, made safe for terminals, spreadsheets and JSON.

use std::fmt;

use quorumpay_protocol::{Amount, Memo, Network, Output};
use serde::Serialize;

/// East Asian spreadsheets accept the full-width forms too.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Returns `memo` for a CSV cell, with an apostrophe before whatever could start a formula.
///
/// A spreadsheet that expects another delimiter than the file's ignores its quotation marks, so
/// each delimiter in the memo can start a cell. [`Memo::escape_text`] has replaced tabs and line ends.
pub fn escape_memo_cell(memo: &Memo) -> String {
    let mut cell = String::new();
    for part in memo.escape_text().split_inclusive([',', ';', '|']) {
        let start = part.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        if start.starts_with(FORMULA_PREFIXES) {
            cell.push('\'');
        }
        // LibreOffice also offers the space as a delimiter, and starts a formula only with `=`.
        for (index, word) in part.split_inclusive(' ').enumerate() {
            if index > 0 && word.trim_start_matches('"').starts_with(['=', '＝']) {
                cell.push('\'');
            }
            cell.push_str(word);
        }
    }
    cell
}

/// An output as commands print it.
#[derive(Serialize)]
pub struct OutputView {
    to: String,
    amount: Amount,
    /// Invalid UTF-8 becomes U+FFFD; `memo_hex` has the exact bytes.
    memo: String,
    memo_hex: String,
    #[serde(skip)]
    escaped_memo: String,
}

impl OutputView {
    pub fn new(network: &Network, output: &Output) -> Self {
        Self {
            to: network.format_address(&output.recipient),
            amount: output.amount,
            memo: String::from_utf8_lossy(output.memo.as_bytes()).into(),
            memo_hex: hex::encode(output.memo.as_bytes()),
            escaped_memo: output.memo.escape_text(),
        }
    }
}

impl fmt::Display for OutputView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.amount, self.to)?;
        match self.escaped_memo.as_str() {
            "" => Ok(()),
            memo => write!(formatter, ", memo: {memo}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memos_stay_text() {
        let cases: [(&[u8], &str, &str); 7] = [
            ("José's \"bonus\" 給与".as_bytes(), "José's \"bonus\" 給与", "José's \"bonus\" 給与"),
            (b"\x1b[2Jpaid\r\n", r"\u{1b}[2Jpaid\r\n", r"\u{1b}[2Jpaid\r\n"),
            ("a\u{202e}b\u{9b}".as_bytes(), r"a\u{202e}b\u{9b}", r"a\u{202e}b\u{9b}"),
            (b"\xff\\xff", r"\xff\\xff", r"\xff\\xff"),
            (b"x =1+6 - y", "x =1+6 - y", "x '=1+6 - y"),
            (b"=1+2", "=1+2", "'=1+2"),
            (b" @SUM(A1)", " @SUM(A1)", "' @SUM(A1)"),
        ];
        for (bytes, expected_text, expected_cell) in cases {
            let memo = Memo::new(bytes).unwrap();
            assert_eq!(memo.escape_text(), expected_text);
            assert_eq!(escape_memo_cell(&memo), expected_cell);
        }
    }

    #[test]
    fn no_delimiter_turns_a_memo_into_a_formula() {
        assert_eq!(escape_memo_cell(&Memo::new(b"x;=1+1;").unwrap()), "x;'=1+1;");
        // Every memo of five of these characters.
        let alphabet = b"x=\" ,;|\t\r\n";
        for number in 0..100_000 {
            let memo = [1, 10, 100, 1000, 10_000].map(|weight| alphabet[number / weight % 10]);
            let text = escape_memo_cell(&Memo::new(&memo).unwrap());
            for cell in text.split([' ', ',', ';', '|', '\t', '\r', '\n']) {
                assert!(!cell.replace(['"', ' '], "").starts_with('='), "{text}");
            }
        }
    }
}

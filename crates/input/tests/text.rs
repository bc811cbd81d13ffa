//! The escaping and truncation of untrusted text.

use quorumpay_input::{escape_controls, truncate_middle};

#[test]
fn controls_are_escaped_and_other_text_is_unchanged() {
    assert_eq!(
        escape_controls("\x1b\r\x7f\u{9b}\u{202e}\u{2066}\u{200b}\u{2028}\u{e0041}"),
        r"\u001b\u000d\u007f\u009b\u202e\u2066\u200b\u2028\udb40\udc41"
    );
    assert_eq!(
        escape_controls("\u{3164}\u{115f}\u{ffa0}\u{2800}\u{34f}\u{fe0f}"),
        r"\u3164\u115f\uffa0\u2800\u034f\ufe0f"
    );
    let text = "José\t給与 שלום 🎉 \\ \"\n";
    assert_eq!(escape_controls(text), text);
}

#[test]
fn escaped_json_has_the_same_value_for_every_character() {
    let text: String = ('\0'..=char::MAX).flat_map(|character| ['\\', character]).collect();
    let value = serde_json::json!({ "\u{202e}": [text] });
    let document = serde_json::to_string_pretty(&value).unwrap();
    assert!(escape_controls(&document).parse::<serde_json::Value>().unwrap() == value);
}

#[test]
fn truncation_keeps_both_ends_and_whole_characters() {
    assert_eq!(truncate_middle("aéééb", 8), "aéééb");
    assert_eq!(truncate_middle("aéééb", 4), "a[6 bytes omitted]b");
}

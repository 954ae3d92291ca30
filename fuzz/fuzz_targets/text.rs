//! Parses a text as each value that users type or paste. What parses must survive being printed.

#![no_main]

use std::fmt::Debug;
use std::str::FromStr;

use zimra_protocol::api::{ExportCursor, MediaType};
use zimra_protocol::moderation::PublicReportId;
use zimra_protocol::{IdempotencyKey, MediaId, RecoveryCode, Token};

fn assert_round_trip<T: FromStr + PartialEq + Debug>(text: &str, format_value: fn(&T) -> String) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(format_value(&value).parse().ok(), Some(value));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    assert_round_trip(text, ExportCursor::to_string);
    assert_round_trip(text, IdempotencyKey::to_string);
    assert_round_trip(text, MediaId::to_string);
    assert_round_trip(text, |media_type: &MediaType| media_type.as_str().into());
    assert_round_trip(text, RecoveryCode::to_text);
    assert_round_trip(text, PublicReportId::to_string);
    assert_round_trip(text, Token::to_text);
});

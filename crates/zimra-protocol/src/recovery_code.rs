//! [`RecoveryCode`]: the secret that replaces a forgotten password.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode};

const DIGIT_COUNT: usize = 32;

/// It has no `Display`, so that it cannot be logged by mistake.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryCode(pub [u8; 16]);

impl RecoveryCode {
    /// Returns eight groups of four hexadecimal digits.
    pub fn to_text(&self) -> String {
        let groups = self.0.chunks(2).map(|pair| format!("{:02x}{:02x}", pair[0], pair[1]));
        Vec::from_iter(groups).join("-")
    }

    /// Returns what the account's cell stores of the code.
    pub fn hash_secret(&self) -> [u8; 16] {
        crate::hash::hash_bytes(&self.0)
    }
}

impl fmt::Debug for RecoveryCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryCode(redacted)")
    }
}

/// Accepts a code as people copy it: in any letter case, with any separators, and with the letters
/// that look like 0 and 1.
impl FromStr for RecoveryCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.to_ascii_lowercase().replace('o', "0").replace(['i', 'l'], "1");
        let digits = text.replace(|it: char| !it.is_alphanumeric(), "");
        let value = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == DIGIT_COUNT);
        value.map(|it| Self(it.to_be_bytes())).ok_or_else(|| {
            let detail =
                format!("recovery_code must have {DIGIT_COUNT} of the characters 0-9 and a-f");
            Error::new(ErrorCode::InvalidRequest, detail).with_field("recovery_code")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_is_parsed_as_people_type_it() {
        let code = RecoveryCode(0x01ab_u128.to_be_bytes());
        assert_eq!(code.to_text(), "0000-0000-0000-0000-0000-0000-0000-01ab");
        for text in [&code.to_text(), " 0000 0000 0000 0000\u{2013}000000000000 OlAB\n"] {
            assert_eq!(text.parse(), Ok(code));
        }
        for text in ["", "01ab", &code.to_text().replace('b', "x")] {
            assert!(text.parse::<RecoveryCode>().is_err(), "{text}");
        }
    }
}

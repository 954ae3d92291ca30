//! Finds the handles that a text mentions.
//!
//! Replicas and replay must agree, so letters are fixed ranges. The standard library's change with its Unicode version.

use zimra_protocol::limits::{HANDLE_BYTES, MAX_MENTIONS};

use crate::Rules;

/// Lists the distinct handles that follow an `@` at the start of a word, in lowercase.
pub fn parse_mentions(text: &str, rules: Rules) -> Vec<String> {
    let is_handle_character = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let mut handles = Vec::new();
    for (offset, _) in text.match_indices('@') {
        let (previous, rest) = (text[..offset].chars().next_back(), &text[offset + 1..]);
        let after = rest.trim_start_matches(is_handle_character);
        let handle = &rest[..rest.len() - after.len()];
        // An e-mail address and the path of a URL mention nobody.
        let is_within_word = previous.is_some_and(|it| is_handle_character(it) || it == '/')
            || rules >= Rules::V0_7 && is_within_other_word(previous, after);
        if !is_within_word && HANDLE_BYTES.contains(&handle.len()) && handles.len() < MAX_MENTIONS {
            let handle = handle.to_ascii_lowercase();
            handles.extend((!handles.contains(&handle)).then_some(handle));
        }
    }
    handles
}

/// Returns whether a handle between `previous` and the text `after` it is part of a word that is not ASCII.
fn is_within_other_word(previous: Option<char>, after: &str) -> bool {
    let is_domain = after
        .strip_prefix('.')
        .is_some_and(|it| it.starts_with(|it: char| it.is_ascii_alphabetic()));
    after.starts_with(is_spaced_letter)
        || previous.is_some_and(|it| is_spaced_letter(it) || is_domain && is_unspaced_letter(it))
}

/// Returns whether `character` is a letter, mark or digit of a script that has spaces between its words.
fn is_spaced_letter(character: char) -> bool {
    match u32::from(character) {
        // The signs and punctuation within the ranges below.
        0xD7 | 0xF7 | 0x37E | 0x387 | 0x55A..=0x55F | 0x589..=0x58F | 0x5BE | 0x5C3 => false,
        0x600..=0x60F | 0x61B..=0x61F | 0x66A..=0x66D | 0x6D4 | 0x700..=0x70F => false,
        0x964..=0x965 | 0x10FB | 0x1360..=0x1368 | 0x166E => false,
        // Latin to Sinhala, Georgian, Ethiopic to Canadian syllabics, and the extensions of those.
        0xC0..=0xDFF | 0x10A0..=0x10FF | 0x1200..=0x167F | 0x1AB0..=0x1AFF => true,
        0x1C50..=0x1FFF | 0x2C00..=0x2DFF | 0xA4D0..=0xABFF | 0x1E900..=0x1E959 => true,
        0xFB00..=0xFDFF | 0xFE70..=0xFEFC => true,
        _ => false,
    }
}

/// Likewise, for Thai to Myanmar, Khmer, and the scripts of East Asia, in which a mention adjoins other words.
fn is_unspaced_letter(character: char) -> bool {
    matches!(u32::from(character), 0xE00..=0x109F | 0x1780..=0x17FF | 0x3040..=0xA4CF
        | 0xAC00..=0xD7FF | 0xF900..=0xFAFF | 0xFF66..=0xFFDC | 0x20000..=0x3FFFF)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_are_found_as_people_type_them() {
        let text = "@Amara, (@rafi_2) é@zoe 你好@lin me@example.org x.org/@path @ab @ @@uma @amara";
        assert_eq!(parse_mentions(text, Rules::V0_6), ["amara", "rafi_2", "zoe", "lin", "uma"]);
        assert_eq!(parse_mentions(text, Rules::V0_7), ["amara", "rafi_2", "lin", "uma"]);
        let text = String::from_iter((0..20).map(|index| format!("@user{index} ")));
        assert_eq!(parse_mentions(&text, Rules::V0_7).len(), MAX_MENTIONS);
    }
}

//! Checks of display names and group titles, which apps show on one line beside other text.

use std::sync::LazyLock;

use regex::Regex;
use zimra_protocol::Error;
use zimra_protocol::limits::MAX_NAME_BYTES;

use crate::validation::{check_size, create_field_error};

/// Control characters, line breaks, and the embeddings, overrides and isolates that change the
/// direction of later text. Joiners and direction marks are not among them: real names need those.
static FORBIDDEN_CHARACTER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"[\p{Cc}\p{Zl}\p{Zp}\u{202A}-\u{202E}\u{2066}-\u{206F}\u{FFF9}-\u{FFFB}]")
});

/// A character that draws something by itself. The last three are symbols with a blank glyph.
/// An unassigned one counts, so that new scripts and emoji work.
static VISIBLE_CHARACTER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"[^\p{White_Space}\p{Default_Ignorable_Code_Point}\p{Cf}\p{M}\u{2800}\u{FFFC}\u{1D159}]",
    )
});

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a valid constant")
}

/// Returns `name`, the value of `field`, without surrounding whitespace. It may be empty.
pub(crate) fn normalize_name<'a>(field: &'static str, name: &'a str) -> Result<&'a str, Error> {
    let name = name.trim();
    check_size(field, name, MAX_NAME_BYTES)?;
    if let Some(character) =
        FORBIDDEN_CHARACTER.find(name).and_then(|it| it.as_str().chars().next())
    {
        let detail = format!(
            "{field} must have no line break, control character or direction override, but has U+{:04X}",
            u32::from(character)
        );
        return Err(create_field_error(field, detail));
    }
    if !name.is_empty() && !VISIBLE_CHARACTER.is_match(name) {
        return Err(create_field_error(field, format!("{field} must have a visible character")));
    }
    Ok(name)
}

#[cfg(test)]
mod tests {
    use zimra_protocol::ErrorCode;
    use zimra_protocol::api::{AccountRequest, ConversationRequest, Operation, Response};

    use crate::testing::TestCluster;
    use crate::testing::user::{LAGOS, TestUser};

    /// Returns each request that sets a name to `name`, with the name's field.
    fn build_requests(user: TestUser, name: &str) -> [(Operation, &'static str); 3] {
        let build_group = |title: &str| ConversationRequest::CreateConversation {
            member_ids: Vec::new(),
            title: Some(title.into()),
        };
        let Ok(Response::Conversation(group)) = user.execute(build_group("group")) else {
            panic!("expected a conversation");
        };
        let rename = AccountRequest::UpdateProfile { display_name: Some(name.into()), bio: None };
        let conversation_id = group.conversation_id;
        [
            (rename.into(), "display_name"),
            (build_group(name).into(), "title"),
            (ConversationRequest::SetTitle { conversation_id, title: name.into() }.into(), "title"),
        ]
    }

    #[test]
    fn invisible_or_disruptive_name_is_refused() {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let invisible = [
            "\u{200B}",
            "\u{200D} \u{200C}",
            "\u{3164}",
            "\u{115F}\u{1160}",
            "\u{FFA0}",
            "\u{2800}",
            "\u{FEFF}",
            "\u{AD}",
            "\u{FE0F}",
            "\u{301}",
            "\u{E0041}",
            "\u{200F}",
            "\u{180E}",
        ];
        let separators =
            "\n\r\t\0\u{B}\u{1B}\u{85}\u{2028}\u{2029}\u{202B}\u{202D}\u{202E}\u{2067}";
        let disruptive = separators.chars().map(|separator| format!("Amara{separator}Obi"));
        for name in invisible.map(String::from).into_iter().chain(disruptive) {
            for (operation, field) in build_requests(user, &name) {
                let error = cluster.execute_request(&user.build_request(operation)).err();
                let actual = error.as_ref().map(|it| (it.code, it.field.as_deref()));
                assert_eq!(actual, Some((ErrorCode::InvalidRequest, Some(field))), "{name:?}");
            }
        }
    }

    #[test]
    fn real_name_is_stored_unchanged() {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        for name in [
            "علی\u{200C}رضا",
            "ශ්\u{200D}රී ලංකා",
            "क्\u{200D}ष",
            "דוד (Dave)\u{200F}",
            "ᠮᠣᠩᠭᠣᠯ\u{180E}ᠠ",
            "Ọ̀ṣun Ade\u{301}",
            "山田\u{3000}太郎",
            "葛\u{E0100}",
            "\u{1112}\u{1161}\u{11AB}",
            "สมศักดิ์\u{200B}ใจดี",
            "👩🏾\u{200D}💻",
            "❤\u{FE0F}",
            "1\u{FE0F}\u{20E3}",
            "🏴\u{E0067}\u{E0062}\u{E0073}\u{E0063}\u{E0074}\u{E007F}",
            "🇳🇬",
            "⠁⠃",
        ] {
            for (operation, _) in build_requests(user, &format!(" {name}\r\n")) {
                let response = format!("{:?}", user.execute(operation));
                assert!(response.contains(&format!("{name:?}")), "{response}");
            }
        }
    }
}

//! Every route, called in every role.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use zimra_protocol::hash::hash_bytes;

use crate::harness::{Environment, LAGOS, Server};
use crate::http::{PASSWORD, User, get_text};

const ROLES: [&str; 7] =
    ["owner", "member", "former member", "stranger", "blocked user", "revoked token", "anonymous"];

/// The expected status for each of `ROLES`, then the request. Each `$name` belongs to the owner.
/// `$direct` is the owner's conversation with the blocked user, which both can still open and read.
/// Every signed-in account that knows the id of a file may read it.
const CASES: &str = r#"
201 201 201 201 201 201 201  POST /v1/accounts {"handle": "newcomer", "password": "correct horse"}
409 409 409 409 409 409 409  POST /v1/accounts {"handle": "owner", "password": "wrong password"}
201 201 201 201 201 201 201  POST /v1/sessions {"handle": "newcomer", "password": "correct horse"}
401 401 401 401 401 401 401  POST /v1/sessions {"handle": "newcomer", "password": "wrong password"}
200 200 200 200 200 401 401  GET /v1/sessions
204 404 404 404 404 401 401  DELETE /v1/sessions/$session
200 200 200 200 200 401 401  GET /v1/accounts/me
200 200 200 200 200 401 401  PATCH /v1/accounts/me {"bio": "text"}
200 200 200 200 200 401 401  GET /v1/accounts/me/settings
200 200 200 200 200 401 401  PATCH /v1/accounts/me/settings {"share_read_position": false}
200 200 200 200 200 401 401  GET /v1/push
400 400 400 400 400 401 401  PUT /v1/push {"endpoint": "https://push.example.org/a", "keys": {"p256dh": "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU", "auth": "AAAAAAAAAAAAAAAAAAAAAA"}}
204 204 204 204 204 401 401  DELETE /v1/push
200 200 200 200 200 401 401  GET /v1/accounts/$owner
200 200 200 200 200 401 401  GET /v1/accounts/lookup?handle=owner
201 201 201 201 201 401 401  POST /v1/accounts/me/recovery-codes {"password": "correct horse"}
401 401 401 401 401 401 401  POST /v1/recoveries {"handle": "owner", "recovery_code": "00000000000000000000000000000000", "password": "correct horse"}
204 204 204 204 204 401 401  PUT /v1/accounts/me/password $password_change
401 401 401 401 401 401 401  DELETE /v1/accounts/me {"password": "wrong password"}
400 204 204 204 403 401 401  PUT /v1/following/$owner
200 200 200 200 200 401 401  GET /v1/following
200 200 200 200 200 401 401  GET /v1/followers
200 200 200 200 200 401 401  GET /v1/accounts/search?prefix=own
204 204 204 204 204 401 401  DELETE /v1/following/$owner
204 204 204 204 204 401 401  PUT /v1/blocks/$guest
200 200 200 200 200 401 401  GET /v1/blocks
204 204 204 204 204 401 401  DELETE /v1/blocks/$guest
201 201 201 201 201 401 401  POST /v1/posts {"text": "text"}
201 201 201 201 403 401 401  POST /v1/posts {"text": "text", "reply_to": "$post"}
200 200 200 200 200 401 401  GET /v1/posts?ids=$post&expand=true
200 200 200 200 200 401 401  GET /v1/accounts?ids=$owner&handles=member
201 201 201 201 403 401 401  POST /v1/posts {"repost_of": "$post"}
204 204 204 204 403 401 401  PUT /v1/posts/$post/like
204 204 204 204 204 401 401  DELETE /v1/posts/$post/like
200 200 200 200 200 401 401  GET /v1/likes
200 200 200 200 200 401 401  GET /v1/notifications
204 204 204 204 204 401 401  PUT /v1/notifications/read {"sequence": 0}
200 200 200 200 404 401 401  GET /v1/posts/$post
200 200 200 200 404 401 401  GET /v1/posts/$post/replies
200 200 200 200 404 401 401  GET /v1/accounts/$owner/posts
204 204 204 204 204 401 401  POST /v1/reports {"post_id": "$post", "reason": "spam"}
204 204 204 404 404 401 401  POST /v1/reports {"conversation_id": "$group", "sequence": 1, "reason": "spam"}
200 200 200 200 200 401 401  GET /v1/accounts/me/export
204 403 403 403 403 401 401  DELETE /v1/posts/$post/replies/$reply
204 403 403 403 403 401 401  DELETE /v1/posts/$post
200 200 200 200 200 401 401  GET /v1/feed
400 201 201 201 201 401 401  POST /v1/conversations {"member_ids": ["$owner"]}
201 201 201 201 403 401 401  POST /v1/conversations {"member_ids": ["$owner"], "title": "text"}
200 200 200 200 200 401 401  GET /v1/conversations
200 200 200 404 404 401 401  GET /v1/conversations/$group
200 404 404 404 200 401 401  GET /v1/conversations/$direct
200 403 404 404 404 401 401  PATCH /v1/conversations/$group {"title": "private"}
201 201 404 404 404 401 401  POST /v1/conversations/$group/messages {"text": "private"}
403 404 404 404 403 401 401  POST /v1/conversations/$direct/messages {"text": "text"}
200 200 200 404 404 401 401  GET /v1/conversations/$group/messages
200 404 404 404 200 401 401  GET /v1/conversations/$direct/messages
200 403 404 404 404 401 401  PATCH /v1/conversations/$group/messages/$sequence {"text": "private"}
200 200 404 404 404 401 401  PUT /v1/conversations/$group/messages/$sequence/reaction {"emoji": "👍"}
200 200 404 404 404 401 401  DELETE /v1/conversations/$group/messages/$sequence/reaction
204 204 204 404 404 401 401  PUT /v1/positions {"items": [{"conversation_id": "$group", "read_sequence": 1}]}
204 403 403 404 404 401 401  DELETE /v1/conversations/$group/messages/$sequence
204 204 204 404 404 401 401  PUT /v1/conversations/$group/read {"sequence": 1}
204 204 204 404 404 401 401  DELETE /v1/conversations/$group
204 204 204 404 404 401 401  PUT /v1/conversations/$group/settings {"state": "active"}
204 403 404 404 404 401 401  PUT /v1/conversations/$group/members/$guest
403 403 404 404 404 401 401  PUT /v1/conversations/$group/members/$blocked
204 403 404 404 404 401 401  DELETE /v1/conversations/$group/members/$guest
204 403 404 404 404 401 401  PUT /v1/conversations/$group/members/$member {"role": "admin"}
200 200 404 200 403 401 401  GET /v1/invites/$invite
200 200 404 200 403 401 401  POST /v1/invites/$invite/acceptance
201 201 404 403 404 401 401  POST /v1/conversations/$group/invite
204 204 404 403 404 401 401  DELETE /v1/conversations/$group/invite
200 200 200 200 200 401 401  GET /v1/events
200 200 200 200 200 200 200  GET /v1/capabilities
201 201 201 201 201 401 401  POST /v1/media?purpose=post&content_type=image/png text
201 201 201 201 201 401 401  POST /v1/uploads $declaration
200 404 404 404 404 401 401  GET /v1/uploads/$upload
204 404 404 404 404 401 401  PUT /v1/uploads/$upload/content?offset=0 text
201 404 404 404 404 401 401  POST /v1/uploads/$upload/completion
201 400 400 400 400 401 401  POST /v1/posts {"attachments": [{"media_id": "$file_for_post"}]}
201 400 400 400 400 401 401  POST /v1/conversations/$group/messages {"attachments": [{"media_id": "$file_for_message"}]}
204 400 400 400 400 401 401  PUT /v1/accounts/me/avatar {"media_id": "$file_for_avatar"}
200 200 200 200 200 401 401  GET /v1/media/$file_for_post
200 200 200 200 200 401 401  GET /v1/media/$file_for_message
200 200 200 200 200 401 401  GET /v1/media/$file_for_avatar
204 403 403 403 403 401 401  DELETE /v1/media/$file_for_message
404 404 404 404 404 401 401  GET /v1/media/$file_for_message
204 204 204 204 204 401 401  DELETE /v1/accounts/me/avatar
404 404 404 404 404 401 401  GET /v1/media/$file_for_avatar
"#;

struct Fixture {
    /// In the order of `ROLES`.
    users: [User; 7],
    variables: Vec<(&'static str, String)>,
}

impl Fixture {
    fn new(server: &Server) -> Self {
        let [owner, member, former, stranger, blocked, guest] =
            ["owner", "member", "former", "stranger", "blocked", "guest"]
                .map(|handle| User::sign_up(server, handle));
        let create_conversation =
            |key, body| get_text(&owner.post("/v1/conversations", key, body), "conversation_id");
        let member_ids = [&member.account_id, &former.account_id];
        let group = create_conversation("group", json!({"member_ids": member_ids}));
        let direct = create_conversation("", json!({"member_ids": [blocked.account_id]}));
        owner.post(&format!("/v1/conversations/{group}/messages"), "1", json!({"text": "text"}));
        let invite = owner.post(&format!("/v1/conversations/{group}/invite"), "invite", json!({}));
        let (revoked, revoked_session) = owner.add_device();
        for (method, path) in [
            ("DELETE", format!("/v1/conversations/{group}/members/{}", former.account_id)),
            ("PUT", format!("/v1/blocks/{}", blocked.account_id)),
            ("DELETE", format!("/v1/sessions/{revoked_session}")),
        ] {
            owner.expect_success(method, &path, "", Value::Null);
        }
        let password_change = json!({"current_password": PASSWORD, "password": "battery staple"});
        let upload_file = |purpose| {
            let path = format!("/v1/media?purpose={purpose}&content_type=image/png");
            get_text(&owner.post(&path, purpose, json!("content")), "media_id")
        };
        let hash = String::from_iter(hash_bytes::<32>(b"text").map(|byte| format!("{byte:02x}")));
        let declaration = json!({"purpose": "post", "content_type": "image/png", "byte_count": 4, "sha256": hash});
        let upload = owner.post("/v1/uploads", "upload", declaration.clone());
        let post = get_text(&owner.post("/v1/posts", "1", json!({"text": "text"})), "post_id");
        let reply = member.post("/v1/posts", "1", json!({"text": "text", "reply_to": post}));
        let variables = vec![
            ("$owner", owner.account_id.clone()),
            ("$member", member.account_id.clone()),
            ("$blocked", blocked.account_id.clone()),
            ("$guest", guest.account_id),
            ("$group", group),
            ("$direct", direct),
            ("$invite", get_text(&invite, "invite_token")),
            ("$sequence", "1".to_owned()),
            ("$session", owner.add_device().1),
            ("$post", post),
            ("$reply", get_text(&reply, "post_id")),
            ("$password_change", password_change.to_string()),
            ("$declaration", declaration.to_string()),
            ("$upload", get_text(&upload, "upload_id")),
            ("$file_for_post", upload_file("post")),
            ("$file_for_message", upload_file("message")),
            ("$file_for_avatar", upload_file("avatar")),
        ];
        let anonymous = owner.with_token("");
        Self { users: [owner, member, former, stranger, blocked, revoked, anonymous], variables }
    }

    fn substitute_variables(&self, text: &str) -> String {
        self.variables.iter().fold(text.to_owned(), |text, (name, value)| text.replace(name, value))
    }
}

/// Returns `METHOD /path` without the query, and with `*` for each parameter.
fn name_operation(method: &str, path: &str) -> String {
    let segments = path.split('?').next().unwrap().split('/');
    let segments =
        segments.map(|segment| if segment.starts_with(['$', '{']) { "*" } else { segment });
    format!("{} {}", method.to_uppercase(), segments.collect::<Vec<_>>().join("/"))
}

fn list_documented_operations(document: &Value) -> BTreeSet<String> {
    let paths = document["paths"].as_object().unwrap().iter();
    paths
        .flat_map(|(path, item)| {
            item.as_object().unwrap().keys().map(|method| name_operation(method, path))
        })
        .collect()
}

#[test]
fn every_route_authorizes_every_role() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let fixture = Fixture::new(&server);
    let (mut mismatches, mut tested_operations) = (Vec::new(), BTreeSet::new());
    for (case_index, case) in CASES.trim().lines().enumerate() {
        let (statuses, request) = case.split_once("  ").unwrap();
        let (method, target) = request.split_once(' ').unwrap();
        let (path, body) = target.split_once(' ').unwrap_or((target, ""));
        tested_operations.insert(name_operation(method, path));
        let [path, body] = [path, body].map(|text| fixture.substitute_variables(text));
        let headers = [("Idempotency-Key", &*format!("case {case_index}"))];
        // The owner goes last, because the owner's request may delete the resource.
        for ((user, role), expected) in
            fixture.users.iter().zip(ROLES).rev().zip(statuses.rsplit(' '))
        {
            let status = user.send_raw_request(method, &path, &headers, &body).status();
            if status.as_str() != expected {
                mismatches.push(format!("{request} as {role}: expected {expected}, got {status}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));

    let [owner, _, former, ..] = &fixture.users;
    assert_eq!(tested_operations, list_documented_operations(&owner.get("/openapi.json")));
    for path in ["", "/$group", "/$group/messages"] {
        let path = fixture.substitute_variables(&format!("/v1/conversations{path}"));
        assert!(owner.get(&path).to_string().contains("private"));
        assert!(!former.get(&path).to_string().contains("private"), "{path} reveals later content");
    }
}

#[test]
fn receipts_need_the_option_and_the_admin_credential() {
    let environment = Environment::new();
    let server = environment.start_without_receipts("up --profile profile.toml");
    let mut user = User::sign_up(&server, "ada");
    let body = json!({"member_ids": [User::sign_up(&server, "chidi").account_id]});
    let id = get_text(&user.post("/v1/conversations", "", body), "conversation_id");
    let list_receipts = |user: &User| {
        ["/v1/posts".to_owned(), format!("/v1/conversations/{id}/messages")]
            .map(|path| user.post(&path, "key", json!({"text": "text"})).get("receipt").is_some())
    };
    assert_eq!(list_receipts(&user), [false; 2]);
    let terminal = environment.start_terminal(LAGOS);
    user.set_terminal(&terminal);
    assert_eq!(list_receipts(&user), [true; 2]);
    std::fs::remove_file(environment.get_path("zimra-data/credentials/admin.pem")).unwrap();
    environment.expect_error(
        "terminal --latitude 0 --longitude 0 --http 127.0.0.1:0 --receipts",
        "--receipts needs the admin credential",
    );
}

//! Sign-in limits and the deletion of an account, through terminals in two cells.

use serde_json::{Value, json};

use crate::archive::{find_archives, list_satellite_directories};
use crate::harness::{DHAKA, Environment, wait_until};
use crate::http::{Conversation, PASSWORD, User, get_text};

#[test]
fn wrong_passwords_at_one_terminal_do_not_lock_the_owner_out_of_another() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let mut owner = User::sign_up(&server, "alice");
    let guesser = owner.clone();
    let sign_in = |user: &User, password| {
        let body = json!({"handle": "alice", "password": password});
        user.send_request("POST", "/v1/sessions", "", body).0
    };
    let terminal = environment.start_terminal(DHAKA);
    owner.set_terminal(&terminal);
    wait_until("guesses are throttled", || sign_in(&guesser, "wrong one") == 429);
    assert_eq!(sign_in(&owner, PASSWORD), 201);
}

#[test]
fn only_a_trusted_proxy_names_the_source_of_a_sign_in() {
    for (arguments, is_trusted) in [("--trusted-proxy 127.0.0.1", true), ("", false)] {
        let environment = Environment::new();
        let server = environment.start_cluster(arguments);
        let proxy = User::sign_up(&server, "alice");
        let sign_in = |addresses, password| {
            let body = json!({"handle": "alice", "password": password}).to_string();
            let headers = [("X-Forwarded-For", addresses)];
            proxy.send_raw_request("POST", "/v1/sessions", &headers, &body).status()
        };
        // The guesser claims the owner's address, and the proxy appends the true one.
        wait_until("guesses are throttled", || sign_in("192.0.2.1, 192.0.2.2", "wrong one") == 429);
        // A throttled source can gain a token at any time.
        let is_throttled = (0..5).any(|_| sign_in("192.0.2.1", "wrong one") == 429);
        assert_eq!(is_throttled, !is_trusted, "with `{arguments}`");
        if is_trusted {
            assert_eq!(sign_in("192.0.2.1", PASSWORD), 201);
        }
    }
}

#[test]
fn sign_in_is_repeated_by_its_key_and_a_sign_up_gets_a_fresh_token() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let user = User::sign_up(&server, "alice");
    let [sign_ins, sign_ups] = ["/v1/sessions", "/v1/accounts"].map(|path| {
        let body = json!({"handle": "alice", "password": PASSWORD});
        let replies = [(); 2].map(|()| user.send_request("POST", path, "key", body.clone()));
        replies.map(|(status, credentials)| (status, credentials["token"].clone()))
    });
    assert_eq!([sign_ins[0].0, sign_ups[0].0, sign_ups[1].0], [201; 3]);
    assert_eq!(sign_ins[0], sign_ins[1]);
    assert_ne!(sign_ups[0], sign_ups[1]);
}

#[test]
fn deleted_account_leaves_feeds_and_conversations_although_its_holder_fails() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let server = environment.start_cluster("");
    let terminal = environment.start_terminal(DHAKA);
    let (user, peer) = (User::sign_up(&server, "alice"), User::sign_up(&terminal, "bob"));
    let post_id = get_text(&user.post("/v1/posts", "post", json!({"text": "post"})), "post_id");
    peer.expect_success("PUT", &format!("/v1/following/{}", user.account_id), "", Value::Null);
    let since = get_text(&peer.get("/v1/feed"), "since_cursor");
    let mut conversation = Conversation::create(&peer, &user);
    let id = get_text(&peer.get("/v1/conversations")["items"][0], "conversation_id");
    let directories = list_satellite_directories(&environment);
    wait_until("the first messages are archived", || {
        (0..20).for_each(|_| conversation.send_message_with_retries(&user));
        find_archives(&directories, "message-19").len() == 3
    });

    let delete_account = |password: &str| {
        user.send_request("DELETE", "/v1/accounts/me", "", json!({"password": password}))
    };
    let (status, problem) = delete_account("wrong one");
    assert_eq!((status, &problem["field"]), (401, &json!("password")));
    let holder = environment.get_lagos_status()["owner"]["id"].clone();
    assert_eq!(delete_account(PASSWORD).0, 204);
    environment.expect_success(&format!("fault kill --satellite {holder}"));
    wait_until("the repeat succeeds", || delete_account(PASSWORD).0 == 204);

    let load = |user: &User, path: &str| user.send_request("GET", path, "", Value::Null);
    wait_until("the token is refused", || load(&user, "/v1/accounts/me").0 == 401);
    wait_until("a refresh removes the post", || {
        load(&peer, &format!("/v1/feed?since={since}")).1["removed_post_ids"] == json!([post_id])
    });
    for path in [format!("/v1/posts/{post_id}"), format!("/v1/accounts/{}", user.account_id)] {
        wait_until("the post and the profile are gone", || load(&peer, &path).0 == 404);
    }
    wait_until("the oldest messages are tombstones", || {
        let (_, page) = load(&peer, &format!("/v1/conversations/{id}/messages?after=0&limit=20"));
        page["items"]
            .as_array()
            .is_some_and(|it| it.len() == 20 && it.iter().all(|it| it["kind"] == "deleted"))
    });
}

#[test]
fn terminal_gets_no_further_sign_ups_from_another_satellite() {
    let environment = Environment::new();
    environment.extend_profile("limits.terminal_sign_ups = { per_second = 0.001, burst = 3 }");
    let server = environment.start_cluster("");
    let [mut user, ..] = ["alice", "bob", "carol"].map(|handle| User::sign_up(&server, handle));
    // It has the same credential and address, so it counts as the same terminal.
    let terminal = environment.start_terminal(DHAKA);
    user.set_terminal(&terminal);
    let body = json!({"handle": "dave", "password": PASSWORD});
    assert_eq!(user.send_request("POST", "/v1/accounts", "", body).0, 429);
}

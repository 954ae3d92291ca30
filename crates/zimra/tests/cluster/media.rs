//! Files through HTTP and the Rust client, and on the satellites' disks.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use ureq::Body;
use ureq::http::Response;
use zimra_client::api::{Attachment, FileDescriptor, MediaPurpose, SyncPosition};
use zimra_client::{Error, ErrorCode, generate_key};
use zimra_protocol::hash::hash_bytes;

use crate::deleted_text::list_files_with_text;
use crate::harness::{DHAKA, Environment, LAGOS, TIMEOUT, wait_until};
use crate::http::{User, get_text, read_json, resume_cluster};
use crate::rust_client::sign_up;

const MARKER: &str = "<script>marker</script>";

fn generate_content(size_bytes: usize) -> String {
    let lines = (0..).flat_map(|index| format!("{index} {MARKER}\n").into_bytes());
    String::from_utf8(lines.take(size_bytes).collect()).unwrap()
}

fn get_header(response: &Response<Body>, name: &str) -> String {
    response.headers().get(name).map_or("", |value| value.to_str().unwrap()).to_owned()
}

pub(crate) fn upload_file(
    user: &User,
    key: &str,
    content_type: &str,
    content: &str,
) -> (u16, Value) {
    let headers = [("Idempotency-Key", key), ("Content-Type", content_type)];
    let mut response = user.send_raw_request("POST", "/v1/media?purpose=post", &headers, content);
    (response.status().as_u16(), read_json(&mut response))
}

#[test]
fn files_are_uploaded_read_in_ranges_repaired_and_erased() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 4\nmedia.account_mib_per_day = 2");
    let server = environment.start_cluster("");
    let mut ada = User::sign_up(&server, "ada");
    let limits = ada.with_token("").get("/v1/capabilities")["limits"].take();
    assert_eq!([&limits["media_bytes"], &limits["media_bytes_per_day"]], [1 << 20, 2 << 20]);
    assert!(!environment.get_path("zimra-data/satellites/0/media").exists());

    let content = generate_content(1 << 20);
    for content_type in ["text/html", "image/svg+xml", ""] {
        assert_eq!(upload_file(&ada, "page", content_type, MARKER).1["field"], "content_type");
    }
    let (status, media) = upload_file(&ada, "large", "Image/PNG; a=b", &content);
    assert_eq!((status, &media["content_type"]), (201, &json!("image/png")), "{media}");
    assert_eq!(upload_file(&ada, "large", "image/png", &content), (201, media.clone()));

    let hash = String::from_iter(
        hash_bytes::<32>(&content.as_bytes()[..3000]).map(|it| format!("{it:02x}")),
    );
    let declare_file = |key, byte_count| {
        let body = json!({"purpose": "avatar", "content_type": "image/png", "byte_count": byte_count, "sha256": hash});
        ada.send_request("POST", "/v1/uploads", key, body)
    };
    let upload_path =
        format!("/v1/uploads/{}", get_text(&declare_file("parts", 3000).1, "upload_id"));
    assert_eq!(
        [declare_file("size", (1 << 20) + 1).0, declare_file("quota", 1 << 20).0],
        [413, 429]
    );
    let write_part = |start: usize, end: usize| {
        let path = format!("{upload_path}/content?offset={start}");
        ada.send_raw_request("PUT", &path, &[], &content[start..end]).status().as_u16()
    };
    assert_eq!([write_part(1024, 3000), write_part(0, 1000)], [204, 400]);
    assert_eq!(ada.get(&upload_path)["missing_ranges"], json!([{"offset": 0, "byte_count": 1024}]));
    assert_eq!(write_part(0, 1024), 204);
    let avatar = ada.post(&format!("{upload_path}/completion"), "", Value::Null)["media"].take();
    ada.expect_success(
        "PUT",
        "/v1/accounts/me/avatar",
        "",
        json!({"media_id": avatar["media_id"]}),
    );
    assert_eq!(ada.get("/v1/accounts/me")["avatar"], avatar);
    let post =
        ada.post("/v1/posts", "post", json!({"attachments": [{"media_id": media["media_id"]}]}));
    assert_eq!(ada.get("/v1/feed")["items"][0]["attachments"], json!([media]));

    // One holder restarts without its files, and another with an empty disk.
    let list_copies = || list_files_with_text(&environment, &format!("30000 {MARKER}"));
    wait_until("three satellites have the file", || list_copies().len() == 3);
    wait_until("the files are archived", || {
        environment.get_status("")["metrics"]["archive_records_total"].as_u64() >= Some(4)
    });
    let (copies, mut server) = (list_copies(), server);
    for (copy, suffix) in copies.iter().zip(["/media", ""]) {
        server.stop(rustix::process::Signal::TERM);
        fs::remove_dir_all(format!("{}{suffix}", copy.split_once("/media/").unwrap().0)).unwrap();
        server = resume_cluster(&environment, &mut ada);
        assert_eq!(list_copies().len(), 3);
    }

    let path = format!("/v1/media/{}", get_text(&media, "media_id"));
    let download_file = |headers: &[(&str, &str)]| {
        let mut response = ada.send_raw_request("GET", &path, headers, "");
        let content = response.body_mut().read_to_string().unwrap();
        ((response.status().as_u16(), get_header(&response, "Content-Range")), content, response)
    };
    let (status, actual, response) = download_file(&[]);
    assert!(status == (200, String::new()) && actual == content);
    assert_eq!(
        ["Content-Type", "X-Content-Type-Options", "Content-Security-Policy"]
            .map(|it| get_header(&response, it)),
        ["image/png", "nosniff", "default-src 'none'; sandbox"]
    );
    for (range, first, last) in [("5-200000", 5, 200_000), ("-10", 1_048_566, 1_048_575)] {
        let (status, actual, _) = download_file(&[("Range", &*format!("bytes={range}"))]);
        assert_eq!(status, (206, format!("bytes {first}-{last}/1048576")));
        assert!(actual == content[first..=last]);
    }
    assert_eq!(download_file(&[("Range", "bytes=1048576-")]).0, (416, "bytes */1048576".into()));
    let entity_tag = get_header(&response, "ETag");
    let (weak_tag, tag_list) = (format!("W/{entity_tag}"), format!("\"other\", {entity_tag}"));
    for (name, value, expected) in [
        ("If-None-Match", &*entity_tag, 304),
        ("If-None-Match", &weak_tag, 304),
        ("If-None-Match", &tag_list, 304),
        ("If-None-Match", "*", 304),
        ("If-None-Match", "\"other\"", 206),
        ("If-Match", &tag_list, 206),
        ("If-Match", "*", 206),
        ("If-Match", &weak_tag, 412),
        ("If-Range", &entity_tag, 206),
        ("If-Range", &weak_tag, 200),
        ("If-Range", "Sun, 06 Nov 1994 08:49:37 GMT", 200),
        ("If-Range", "other", 200),
    ] {
        let ((status, _), ..) = download_file(&[(name, value), ("Range", "bytes=0-9")]);
        assert_eq!(status, expected, "{name}: {value}");
    }
    let head = ada.send_raw_request("HEAD", &path, &[("Range", "bytes=0-9")], "");
    assert_eq!((head.status().as_u16(), &*get_header(&head, "Content-Length")), (200, "1048576"));
    assert_eq!(ada.with_token("").send_raw_request("GET", &path, &[], "").status(), 401);

    ada.expect_success(
        "DELETE",
        &format!("/v1/posts/{}", get_text(&post, "post_id")),
        "",
        Value::Null,
    );
    assert_eq!(download_file(&[("If-None-Match", &entity_tag)]).0.0, 404);
    ada.expect_success("DELETE", "/v1/accounts/me/avatar", "", Value::Null);
    wait_until("no file has the content", || list_files_with_text(&environment, MARKER).is_empty());
}

#[tokio::test]
async fn media_methods_work() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (_, ada) = sign_up(&environment, "ada", LAGOS).await;
    let (_, bob) = sign_up(&environment, "bob", DHAKA).await;
    let (content, key) = (generate_content(300_000), generate_key());
    let upload_file = |key| {
        ada.upload_media(MediaPurpose::Post, "audio/ogg".parse().unwrap(), content.clone(), key)
    };
    let media = upload_file(Some(key.clone())).await?;
    assert_eq!(upload_file(Some(key)).await?, media);
    ada.create_post_with_attachments("", None, vec![Attachment::new(media.media_id)], None).await?;
    assert_eq!(
        ada.get_feed(SyncPosition::Newest, 1).await?.items[0].attachments,
        [Attachment::new(media)]
    );
    assert!(
        bob.download_media(media.media_id, 0..u32::MAX).await? == (media, content.clone().into())
    );
    assert_eq!(bob.download_media(media.media_id, 7..9).await?.1, content[7..9]);
    ada.delete_media(media.media_id).await?;
    assert_eq!(
        bob.download_media(media.media_id, 0..1).await.unwrap_err().code,
        ErrorCode::NotFound
    );
    Ok(())
}

#[tokio::test]
async fn refused_part_changes_no_byte() -> Result<(), Error> {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let (_, ada) = sign_up(&environment, "ada", LAGOS).await;
    let content = generate_content(300 * 1024);
    let file = FileDescriptor::new("image/png".parse()?, content.as_bytes());
    let upload = ada.create_upload(MediaPurpose::Post, file, None).await?;
    let upload_id = upload.upload_id;
    for is_sent in [false, true] {
        if is_sent {
            ada.write_part(upload_id, 0, content.clone()).await?;
        }
        let expected = ada.get_upload(upload_id).await?;
        for (offset, size_bytes) in [(1024, 300 * 1024), (0, 200_000), (24, 300 * 1024 - 24)] {
            let error = ada.write_part(upload_id, offset, vec![0; size_bytes]).await.unwrap_err();
            assert_eq!(ada.get_upload(upload_id).await?, expected);
            let range = format!("from {offset} to {}", offset as usize + size_bytes);
            assert!(
                error.code == ErrorCode::InvalidRequest && error.detail.ends_with(&range),
                "{error}"
            );
        }
    }
    ada.complete_upload(upload_id).await.map(drop)
}

#[tokio::test]
async fn upload_whose_completion_is_rate_limited_has_an_unknown_outcome() {
    let environment = Environment::new();
    environment.extend_profile("limits.account_writes = { per_second = 1, burst = 1 }");
    let _server = environment.start_cluster("");
    let (_, ada) = sign_up(&environment, "ada", LAGOS).await;
    let (content, key) = (generate_content(300_000), generate_key());
    let upload_file = |key| {
        ada.upload_media(MediaPurpose::Post, "audio/ogg".parse().unwrap(), content.clone(), key)
    };
    // The declaration takes the only token. A stall of a second gives the completion another.
    let code = upload_file(Some(key)).await.err().map(|error| error.code);
    assert_eq!(code.unwrap_or(ErrorCode::OutcomeUnknown), ErrorCode::OutcomeUnknown);
}

#[test]
fn unfinished_upload_bodies_are_limited_for_each_account() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    let [ada, bob] = ["ada", "bob"].map(|handle| User::sign_up(&server, handle));
    // The terminal answers 100 when it starts to read the body.
    let start_upload = |user: &User| {
        let mut socket = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let head = format!(
            "POST /v1/media?purpose=post HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
             Idempotency-Key: key\r\nContent-Type: image/png\r\nContent-Length: 1048576\r\n\
             Expect: 100-continue\r\n\r\n",
            user.token
        );
        socket.write_all(head.as_bytes()).unwrap();
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).unwrap();
        (str::from_utf8(&status_line[9..]).unwrap().parse::<u16>().unwrap(), socket)
    };
    let (revoked, session_id) = bob.add_device();
    bob.expect_success("DELETE", &format!("/v1/sessions/{session_id}"), "", Value::Null);

    // The shared allowance has 32 MiB, and that of an account 16 MiB.
    let uploads = Vec::from_iter((0..48).map(|_| start_upload(&ada)));
    assert!(uploads.iter().all(|upload| upload.0 == 100));
    assert_eq!([start_upload(&ada).0, start_upload(&revoked).0], [429, 401]);
    let content = generate_content(100_000);
    assert_eq!(upload_file(&bob, "large", "image/png", &content).0, 201);
    assert_eq!(upload_file(&ada, "small", "image/png", MARKER).0, 201);
    drop(uploads);
    wait_until("the allowance is released", || start_upload(&ada).0 == 100);
}

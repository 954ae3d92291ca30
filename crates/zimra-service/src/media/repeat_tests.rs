//! Repeats of uploads, and their keys with other content.

use std::time::Duration;

use zimra_protocol::api::{MediaPurpose, MediaRequest, Request};
use zimra_protocol::{ErrorCode, IdempotencyKey};

use super::tests::{ERASURE_TIME, build_upload, generate_content, list_file_holders, sign_up_pair};
use crate::testing::TestCluster;

#[test]
fn repeat_of_a_complete_upload_returns_its_result_after_a_deletion_or_expiry() {
    for is_deleted in [true, false] {
        let cluster = TestCluster::with_config(|config| config.media.message_retention_s = 100);
        let ([alice, _], content) = (sign_up_pair(&cluster), generate_content(1, 100));
        let [whole, declaration, abandoned] = [true, false, false]
            .map(|it| alice.build_request(build_upload(MediaPurpose::Message, &content, it)));
        let upload_id = alice.send_upload(&declaration).unwrap().upload_id;
        alice.write_part(upload_id, &content, 0..100).unwrap();
        let completion = alice.build_request(MediaRequest::CompleteUpload { upload_id });
        let requests = [whole, completion, declaration];
        let uploads = requests.each_ref().map(|it| alice.send_upload(it).unwrap());
        alice.send_upload(&abandoned).unwrap();
        for upload in uploads.iter().filter(|_| is_deleted) {
            let media_id = upload.media.unwrap().media_id;
            alice.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
        }
        for _ in 0..30 {
            assert_eq!(requests.each_ref().map(|it| alice.send_upload(it).unwrap()), uploads);
            cluster.advance_time(ERASURE_TIME);
        }
        assert_eq!(alice.send_upload(&abandoned), Err(ErrorCode::NotFound));
        let state = alice.execute_upload(MediaRequest::GetUpload { upload_id });
        assert_eq!((state, list_file_holders(&cluster)), (Err(ErrorCode::NotFound), Vec::new()));
    }
}

#[test]
fn key_of_an_upload_is_refused_with_another_purpose() {
    let cluster = TestCluster::new();
    let ([alice, _], content) = (sign_up_pair(&cluster), generate_content(1, 100));
    for key in [crate::testing::user::generate_key(), IdempotencyKey::Text("photo".into())] {
        let requests = MediaPurpose::ALL.map(|purpose| Request {
            idempotency_key: Some(key.clone()),
            ..alice.build_request(build_upload(purpose, &content, true))
        });
        let upload = alice.send_upload(&requests[1]).unwrap();
        for _ in 0..2 {
            let conflict = Err(ErrorCode::IdempotencyConflict);
            let results = requests.each_ref().map(|it| alice.send_upload(it));
            assert_eq!(results, [conflict.clone(), Ok(upload.clone()), conflict]);
            cluster.advance_time(Duration::from_secs(700));
        }
    }
}

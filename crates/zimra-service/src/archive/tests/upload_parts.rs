//! The completion of an upload while one of its holders is down.

use zimra_protocol::api::MediaRequest;

use super::*;
use crate::media::tests::generate_content;

#[test]
fn completion_names_a_missing_part_while_a_holder_is_down() {
    let cluster = create_slow_cluster();
    let (chat, content) = (Chat::new(&cluster), generate_content(1, 3000));
    let upload_id = chat.user.start_upload(&content);
    chat.set_reachable_holders(&[0, 1]);
    chat.user.write_part(upload_id, &content, 0..1024).unwrap();
    for holders in [[0, 1], [1, 2]] {
        chat.set_reachable_holders(&holders);
        let start = cluster.get_time().monotonic;
        assert_eq!(chat.user.complete_upload(upload_id), Err(ErrorCode::InvalidRequest));
        assert!(cluster.get_time().monotonic - start < Duration::from_secs(1));
    }
    chat.user.write_part(upload_id, &content, 1024..3000).unwrap();
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(chat.user.read_file(chat.user.complete_upload(upload_id).unwrap()), Ok(content));
}

#[test]
fn discarded_parts_do_not_return_with_a_holder_that_was_down() {
    let cluster = create_slow_cluster();
    let (chat, content) = (Chat::new(&cluster), generate_content(1, 3000));
    let upload_id = chat.user.start_upload(&content);
    chat.user.write_part(upload_id, &generate_content(2, 3000), 0..3000).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    chat.set_reachable_holders(&[0, 1]);
    assert_eq!(chat.user.complete_upload(upload_id), Err(ErrorCode::InvalidRequest));
    cluster.advance_time(Duration::from_secs(30));
    chat.set_reachable_holders(&[1, 2]);
    chat.user.write_part(upload_id, &content, 0..1024).unwrap();
    let upload = chat.user.execute_upload(MediaRequest::GetUpload { upload_id }).unwrap();
    assert!(upload.missing_ranges.into_iter().flatten().eq(1024..3000));
    chat.set_reachable_holders(&[0, 1]);
    chat.user.write_part(upload_id, &content, 1024..3000).unwrap();
    chat.set_reachable_holders(&[0, 1, 2]);
    assert_eq!(chat.user.read_file(chat.user.complete_upload(upload_id).unwrap()), Ok(content));
}

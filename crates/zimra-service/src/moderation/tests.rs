//! Reports, takedowns and exports.

use std::time::Duration;

use zimra_protocol::ErrorCode;
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{
    AccountRequest, Attachment, ConversationRequest, ExportPage, MediaPurpose, MediaRequest,
    MessageContent, MessageRange, PostRequest, Request, Response,
};
use zimra_protocol::limits::{EXPORT_PAGE_ITEMS, MAX_DAILY_REPORTS, REPORT_RETENTION};
use zimra_protocol::moderation::{
    Act, ActKind, ModerationRequest, ModerationResponse, OpenReport, ReportReason, Target,
};
use zimra_social::AdvanceClock;
use zimra_social::streams::StreamKey;

use crate::media::tests::{generate_content, list_file_holders};
use crate::testing::TestCluster;
use crate::testing::user::{DHAKA, LAGOS, PASSWORD, TestUser};

fn create_users(cluster: &TestCluster) -> [TestUser<'_>; 2] {
    [("amara", LAGOS), ("bashir", DHAKA)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home))
}

fn send_request(cluster: &TestCluster, request: ModerationRequest) -> ModerationResponse {
    cluster.block_on(cluster.get_access_service().moderate(request)).unwrap()
}

pub(crate) fn perform_act(cluster: &TestCluster, kind: ActKind, target: Target<AccountSelector>) {
    let act = Act { kind, target, operator: "ngozi".into(), reason: String::new() };
    let key = cluster.get_access_service().generate_random_bytes();
    send_request(cluster, ModerationRequest::Perform { act, key });
}

pub(crate) fn build_report(user: TestUser, target: Target) -> Request {
    user.build_request(AccountRequest::Report {
        target,
        reason: ReportReason::Harassment,
        comment: String::new(),
    })
}

pub(crate) fn list_reports(user: TestUser) -> Vec<OpenReport> {
    match send_request(
        user.cluster,
        ModerationRequest::ListReports { cell: user.key.cell, after: 0 },
    ) {
        ModerationResponse::Reports(reports) => reports,
        response => panic!("expected reports, got {response:?}"),
    }
}

/// Moves the lease before each page.
fn export_pages(user: TestUser) -> Vec<ExportPage> {
    let mut pages = Vec::<ExportPage>::new();
    while let Some(cursor) = pages.last().map_or(Some(None), |it| it.next_cursor.map(Some)) {
        user.cluster.move_lease(user.key.cell);
        let Ok(Response::Export(page)) = user.execute(AccountRequest::Export { cursor }) else {
            panic!("expected a page at {cursor:?}")
        };
        pages.push(*page);
    }
    pages
}

#[test]
fn evidence_outlives_a_block_and_the_deletion_of_both_accounts() {
    let cluster = TestCluster::new();
    let [user, sender] = create_users(&cluster);
    let conversation_id = sender.create_conversation(&[user], Some("Group")).unwrap();
    sender.send_text(conversation_id, "original").unwrap();
    sender
        .execute(ConversationRequest::EditMessage {
            conversation_id,
            sequence: 1,
            text: "edit".into(),
        })
        .unwrap();
    user.execute(PostRequest::SetBlocked { account_id: sender.id, is_blocked: true }).unwrap();
    let report = build_report(user, Target::Message(conversation_id, 1));
    cluster.execute_request(&report).unwrap();
    cluster.execute_request(&build_report(user, Target::Account(sender.id))).unwrap();

    perform_act(&cluster, ActKind::Delete, Target::Message(conversation_id, 1));
    let (history, _) = sender.list_page(conversation_id, MessageRange::Newest, 2).unwrap();
    assert_eq!(
        Vec::from_iter(history.into_iter().map(|it| it.content)),
        [MessageContent::Deleted, MessageContent::DeletedAnnotation]
    );
    user.archive_results();
    cluster.move_lease(user.key.cell);
    assert_eq!(cluster.execute_request(&report), Ok(Response::Done));
    assert_eq!(user.execute(report.operation), Err(ErrorCode::NotFound));
    user.delete_account(PASSWORD).unwrap();
    perform_act(&cluster, ActKind::Delete, Target::Account(AccountSelector::Id(sender.id)));
    cluster.advance_time(Duration::from_secs(3000));

    let reports = list_reports(user);
    let texts = Vec::from_iter(reports.iter().map(|it| it.report.clone().unwrap().texts));
    assert_eq!(texts, [&["original", "edit"][..], &["bashir", "bashir", ""]]);
    perform_act(&cluster, ActKind::Resolve, Target::Report(reports[0].id));
    assert_eq!(list_reports(user), reports[1..]);
    let (holder, cell) = (cluster.get_holder(user.key.cell), user.key.cell);
    let expiry = cluster.get_state(cell).clock.get_time() + REPORT_RETENTION;
    cluster.block_on(holder.propose_command(cell, AdvanceClock(expiry))).unwrap();
    assert_eq!(list_reports(user), []);
    let records = cluster.block_on(holder.read_records(StreamKey::Reports(cell), 1..=2)).unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|it| it.1.get_payload())), [None; 2]);
}

#[test]
fn limit_on_reports_survives_a_handoff() {
    let cluster = TestCluster::new();
    let [user, other] = create_users(&cluster);
    let send_report = || user.execute(build_report(user, Target::Account(other.id)).operation);
    (0..MAX_DAILY_REPORTS).for_each(|_| drop(send_report().unwrap()));
    cluster.move_lease(user.key.cell);
    assert_eq!(send_report(), Err(ErrorCode::RateLimited));
    (0..2).for_each(|_| cluster.advance_time(Duration::from_secs(3000)));
    assert_eq!(send_report(), Ok(Response::Done));
}

#[test]
fn export_has_each_own_post_and_message_once_and_no_text_of_others() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [user, other] = create_users(&cluster);
    user.execute(PostRequest::SetFollowing { account_id: other.id, is_following: true }).unwrap();
    let ids = [None, Some("Group")].map(|title| other.create_conversation(&[user], title).unwrap());
    let texts = Vec::from_iter((0..EXPORT_PAGE_ITEMS + 1).map(|number| number.to_string()));
    for text in &texts {
        user.execute(PostRequest::CreatePost {
            text: text.clone(),
            reply_to: None,
            attachments: Vec::new(),
        })
        .unwrap();
        user.send_text(ids[0], text).unwrap();
        other.send_text(ids[0], "foreign").unwrap();
    }
    user.execute(ConversationRequest::UpdateRow {
        conversation_id: ids[1],
        is_hidden: Some(true),
        muted_until: None,
    })
    .unwrap();

    let pages = export_pages(user);
    assert!(pages.iter().flat_map(|it| &it.posts).map(|it| &it.text).eq(texts.iter().rev()));
    let contents = pages.iter().flat_map(|it| &it.messages).map(|it| it.content.clone());
    assert!(contents.eq(texts.into_iter().map(MessageContent::Text)));
    assert_eq!(pages.iter().filter(|it| it.conversation.is_some()).count(), 2);
    assert_eq!(pages[1].following[0].account_id, other.id);
    let sessions = pages[0].account.as_ref().unwrap().sessions.clone();
    assert_eq!(user.execute(AccountRequest::ListSessions), Ok(Response::Sessions(sessions)));
    assert!(!format!("{pages:?}").contains("foreign"));
}

#[test]
fn reported_file_outlives_its_deletion_until_its_last_report_ends() {
    for (is_account_deleted, is_resolved) in [(false, true), (true, true), (false, false)] {
        let cluster = TestCluster::new();
        let [user, author] = create_users(&cluster);
        let content = generate_content(1, 3000);
        let media_id = author.upload_file(MediaPurpose::Post, &content);
        let attachments =
            vec![Attachment { description: Some("abuse".into()), ..Attachment::new(media_id) }];
        let creation = PostRequest::CreatePost { text: "post".into(), reply_to: None, attachments };
        let Ok(Response::Post(post, _)) = author.execute(creation) else {
            panic!("expected a post")
        };
        let post_id = post.decode().unwrap().post_id;
        let requests = [(); 2].map(|()| build_report(user, Target::Post(post_id)));
        requests.iter().for_each(|it| drop(cluster.execute_request(it).unwrap()));
        if is_account_deleted {
            author.delete_account(PASSWORD).unwrap();
        } else {
            author.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
            author.execute(PostRequest::DeletePost { post_id }).unwrap();
        }
        let export_file = || {
            cluster.move_lease(author.key.cell);
            cluster.advance_time(Duration::from_secs(3000));
            assert_eq!(user.read_file(media_id), Err(ErrorCode::NotFound));
            let (kind, target) = (ActKind::Export, Target::File(media_id));
            let act = Act { kind, target, operator: "ngozi".into(), reason: String::new() };
            let request = ModerationRequest::ExportFile { act, key: [0; 16], offset: 1000 };
            match cluster.block_on(cluster.get_access_service().moderate(request)) {
                Ok(ModerationResponse::FilePart(_, bytes)) => Ok(bytes.0),
                result => Err(result.unwrap_err().code),
            }
        };
        let reports = list_reports(user);
        assert_eq!(reports[0].report.as_ref().unwrap().texts, ["post", "abuse"]);
        perform_act(&cluster, ActKind::Resolve, Target::Report(reports[0].id));
        assert_eq!(export_file(), Ok(content.slice(1000..)));
        if is_resolved {
            perform_act(&cluster, ActKind::Resolve, Target::Report(reports[1].id));
        } else {
            let (holder, cell) = (cluster.get_holder(user.key.cell), user.key.cell);
            let expiry = cluster.get_state(cell).clock.get_time() + REPORT_RETENTION;
            cluster.block_on(holder.propose_command(cell, AdvanceClock(expiry))).unwrap();
        }
        assert_eq!(export_file(), Err(ErrorCode::NotFound));
        assert_eq!(list_file_holders(&cluster), []);
    }
}

#[test]
fn export_has_likes_and_the_original_of_a_repost() {
    let cluster = TestCluster::new();
    let [user, other] = create_users(&cluster);
    let creation =
        PostRequest::CreatePost { text: "post".into(), reply_to: None, attachments: Vec::new() };
    let Ok(Response::Post(post, _)) = other.execute(creation) else { panic!("expected a post") };
    let post_id = post.decode().unwrap().post_id;
    user.execute(PostRequest::SetLiked { post_id, is_liked: true }).unwrap();
    user.execute(PostRequest::Repost { post_id, text: String::new() }).unwrap();
    let pages = export_pages(user);
    assert!(pages.iter().flat_map(|it| &it.likes).map(|it| it.post_id).eq([post_id]));
    assert!(pages.iter().flat_map(|it| &it.posts).map(|it| it.repost_of).eq([Some(post_id)]));
}

#[test]
fn every_export_cursor_expires_in_a_restore() {
    let clusters = [0, 1, 2]
        .map(|generation| TestCluster::with_config(|it| it.restore_generation = generation));
    let mut earlier_cursors = Vec::new();
    for cluster in &clusters {
        let [user, peer] = create_users(cluster);
        user.send_text(user.create_conversation(&[peer], None).unwrap(), "hello").unwrap();
        for &cursor in &earlier_cursors {
            let result = user.execute(AccountRequest::Export { cursor: Some(cursor) });
            assert_eq!(result.err(), Some(ErrorCode::CursorExpired), "{cursor:?}");
        }
        let pages = export_pages(user);
        assert_eq!(pages.last().unwrap().messages.len(), 1);
        earlier_cursors.extend(pages.iter().filter_map(|it| it.next_cursor));
    }
}

#[test]
fn export_cursors_outlast_the_finalization_of_an_upgrade_until_the_next_restore() {
    let cluster = TestCluster::with_config(|it| it.restore_generation = 1);
    cluster.set_release(6);
    let [user, _] = create_users(&cluster);
    let cursors = Vec::from_iter(export_pages(user).iter().filter_map(|it| it.next_cursor));
    cluster.set_release(7);
    for _ in 0..2 {
        for &cursor in &cursors {
            user.execute(AccountRequest::Export { cursor: Some(cursor) }).unwrap();
        }
        cluster.move_lease(user.key.cell);
        cluster.advance_time(Duration::from_secs(1));
    }
    cluster.restart_with_config(user.key.cell, |it| it.restore_generation = 2);
    let result = user.execute(AccountRequest::Export { cursor: Some(cursors[0]) });
    assert_eq!(result.err(), Some(ErrorCode::CursorExpired));
}

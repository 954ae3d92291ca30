//! Apps keep their conversation lists by `since` and by events, under concurrent random writes, lost,
//! repeated and reordered calls, lease changes and unreachable cells. They never see an older title or
//! name, and end with what a fresh load gives.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::api::{AccountRequest, ConversationKind, MessageContent, Operation};
use zimra_protocol::{AccountId, Cursor};

use super::model::{FAULTS, Subscriber};
use super::*;
use crate::testing::NetworkFaults;
use crate::testing::user::LIMA;

const SEED_COUNT: u64 = 40;
const STEP_COUNT: u64 = 300;
const USER_COUNT: usize = 5;

struct App<'a> {
    subscriber: Subscriber<'a>,
    cursor: Cursor,
    rows: BTreeMap<ConversationId, Conversation>,
    /// The titles and names that each conversation and account has had, without consecutive repeats.
    titles: BTreeMap<ConversationId, Vec<String>>,
    names: BTreeMap<AccountId, Vec<String>>,
}

/// No text is set twice, so one that returns is a backward read.
fn record_text(texts: &mut Vec<String>, text: &str) {
    if texts.last().is_none_or(|last| last != text) {
        assert!(texts.iter().all(|it| it != text), "{text:?} follows {texts:?}");
        texts.push(text.to_owned());
    }
}

impl<'a> App<'a> {
    fn new(user: TestUser<'a>) -> Self {
        let cursor = user.list_conversations(SyncPosition::Newest, 1).since_cursor;
        let (rows, titles, names) = Default::default();
        Self { subscriber: Subscriber::new(user, Vec::new()), cursor, rows, titles, names }
    }

    fn store_row(&mut self, row: Conversation) {
        match &row.kind {
            ConversationKind::Group { title } => {
                record_text(self.titles.entry(row.conversation_id).or_default(), title);
            }
            ConversationKind::Direct { peer } => {
                record_text(self.names.entry(peer.account_id).or_default(), &peer.display_name);
            }
            _ => {}
        }
        self.rows.insert(row.conversation_id, Conversation { members: None, ..row });
    }

    /// Follows `since`, and loads the `unavailable` rows again, as the API requires.
    fn refresh_rows(&mut self) {
        let user = self.subscriber.user;
        while let Ok(Response::Conversations(page)) =
            user.execute(ConversationRequest::ListConversations {
                position: SyncPosition::Since(self.cursor),
                limit: 2,
                allow_unresolved: true,
            })
        {
            self.cursor = page.since_cursor;
            page.items.into_iter().for_each(|row| self.store_row(row));
            if !page.has_more {
                break;
            }
        }
        let rows = self.rows.values().filter(|row| row.kind == ConversationKind::Unavailable);
        let rows =
            Vec::from_iter(rows.filter_map(|row| user.get_conversation(row.conversation_id).ok()));
        rows.into_iter().for_each(|row| self.store_row(row));
    }

    fn read_profile(&mut self, account_id: AccountId) {
        let request = AccountRequest::GetProfile { account_id: Some(account_id) };
        if let Ok(Response::Profile(profile)) = self.subscriber.user.execute(request) {
            record_text(self.names.entry(account_id).or_default(), &profile.account.display_name);
        }
    }

    /// Returns the last sequence number, the read position and the unread count that the events give.
    fn replay_events(&self, id: ConversationId) -> (u64, u64, u64) {
        let (mut records, mut read_sequence) = (BTreeMap::new(), 0);
        for event in &self.subscriber.events {
            match event.body {
                EventBody::Message(ref message) if message.conversation_id == id => {
                    if records.is_empty() {
                        read_sequence = message.sequence - 1;
                    }
                    let is_own = message.sender_id == self.subscriber.user.id;
                    records.insert(
                        message.sequence,
                        !is_own && matches!(message.content, MessageContent::Text(_)),
                    );
                }
                EventBody::Read { conversation_id, sequence } if conversation_id == id => {
                    read_sequence = sequence
                }
                EventBody::Conversation { conversation_id, deleted_sequence: Some(sequence) }
                    if conversation_id == id =>
                {
                    records.insert(sequence, false);
                }
                _ => {}
            }
        }
        let unread_count =
            records.range(read_sequence + 1..).filter(|(_, is_unread)| **is_unread).count();
        (records.keys().last().copied().unwrap_or(0), read_sequence, unread_count as u64)
    }
}

fn build_random_write(
    app: &App,
    target: TestUser,
    step: u64,
    random: &mut ChaCha8Rng,
) -> Operation {
    let (rows, text, account_id) =
        (Vec::from_iter(app.rows.values()), format!("text {step}"), target.id);
    let Some(row) = rows.choose(random).filter(|_| random.random_bool(0.95)) else {
        let title = random.random_bool(0.3).then_some(text);
        return ConversationRequest::CreateConversation { member_ids: vec![account_id], title }
            .into();
    };
    let conversation_id = row.conversation_id;
    let sequence = row.last_sequence.saturating_sub(random.random_range(0..3));
    match random.random_range(0..14) {
        0..5 => ConversationRequest::SendMessage { conversation_id, text, options: None }.into(),
        5..7 => ConversationRequest::DeleteMessage { conversation_id, sequence }.into(),
        7 => ConversationRequest::MarkRead { conversation_id, sequence }.into(),
        8..10 => ConversationRequest::SetTitle { conversation_id, title: text }.into(),
        10 => ConversationRequest::AddMember { conversation_id, account_id, role: None }.into(),
        11 => ConversationRequest::RemoveMember { conversation_id, account_id }.into(),
        _ => AccountRequest::UpdateProfile { display_name: Some(text), bio: None }.into(),
    }
}

fn run_step(apps: &mut [App], step: u64, random: &mut ChaCha8Rng) {
    let [actor, target, reader] = [(); 3].map(|()| random.random_range(0..USER_COUNT));
    let [user, target] = [actor, target].map(|index| apps[index].subscriber.user);
    let (cluster, request) =
        (user.cluster, user.build_request(build_random_write(&apps[actor], target, step, random)));
    // The request is not repeated, so a fault leaves its outcome unknown.
    cluster
        .get_holder(user.key.cell)
        .spawn_task(async move |it| drop(it.handle_request(&request, 0).await));
    cluster.advance_time(Duration::from_millis(random.random_range(0..15_u64).pow(2)));
    match random.random_range(0..20) {
        0..3 => cluster.move_lease(user.key.cell),
        3 => target.drop_notices(DELIVERY_TIME / 4, || ()),
        4 => {
            let satellite = cluster.get_holder(target.key.cell).address.satellite;
            cluster.set_reachable(satellite, false);
            cluster.move_lease(user.key.cell);
            apps[actor].refresh_rows();
            cluster.set_reachable(satellite, true);
        }
        5..10 => apps[reader].read_profile(target.id),
        _ => {}
    }
    if step.is_multiple_of(10) {
        let request = ConversationRequest::ListConversations {
            position: SyncPosition::Newest,
            limit: 200,
            allow_unresolved: true,
        };
        if let Ok(Response::Conversations(page)) = apps[reader].subscriber.user.execute(request) {
            // Only the titles and names are kept, since the app follows `since`.
            let rows = apps[reader].rows.clone();
            page.items.into_iter().for_each(|row| apps[reader].store_row(row));
            apps[reader].rows = rows;
        }
    }
    apps[reader].refresh_rows();
    apps.iter_mut().for_each(|app| app.subscriber.receive_events());
}

#[test]
fn apps_that_follow_since_and_events_under_faults_end_with_a_fresh_load() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (cluster, mut random) = (create_cluster(), ChaCha8Rng::seed_from_u64(seed));
        cluster.set_seed(seed);
        let users: [_; USER_COUNT] = std::array::from_fn(|index| {
            TestUser::sign_up(&cluster, &format!("user_{index}"), [LAGOS, DHAKA, LIMA][index % 3])
        });
        let mut apps = users.map(App::new);
        for user in &users[..2] {
            user.create_conversation(&users, Some("Group")).unwrap();
        }
        cluster.set_network_faults(FAULTS);
        (0..STEP_COUNT).for_each(|step| run_step(&mut apps, step, &mut random));
        cluster.set_network_faults(NetworkFaults::default());
        for _ in 0..2 {
            cluster.advance_time(20 * DELIVERY_TIME);
            apps.iter_mut().for_each(|app| app.subscriber.receive_events());
        }
        for app in &mut apps {
            app.refresh_rows();
            let rows = app.subscriber.user.list_conversations(SyncPosition::Newest, 200).items;
            assert_eq!(app.rows.len(), rows.len());
            for row in rows {
                assert_eq!(app.rows[&row.conversation_id], row);
                let numbers = (row.last_sequence, row.read_sequence, row.unread_count);
                assert_eq!(app.replay_events(row.conversation_id), numbers);
            }
        }
    }
}

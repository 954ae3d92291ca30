//! Compares the service with a sequential model, under lost, repeated and reordered calls, and lease
//! changes that pass the state through a checkpoint.

use std::collections::BTreeMap;

use futures::future::join;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::api::{MessageContent, Role};

use super::*;
use crate::testing::NetworkFaults;
use crate::testing::user::{LIMA, TestStream};

const SEED_COUNT: u64 = 40;
const STEP_COUNT: usize = 200;
const USER_COUNT: usize = 5;
pub(super) const FAULTS: NetworkFaults = NetworkFaults {
    loss_probability: 0.1,
    duplication_probability: 0.3,
    jitter: Duration::from_millis(400),
};

struct ModelRecord {
    sender: usize,
    content: MessageContent,
    readers: Vec<usize>,
}

/// Users are indexes into the test's users.
struct ModelConversation {
    id: ConversationId,
    /// The role and the joining sequence number of each member.
    members: BTreeMap<usize, (Role, usize)>,
    /// Has an entry for each member and former member.
    read_sequences: BTreeMap<usize, u64>,
    records: Vec<ModelRecord>,
    is_group: bool,
}

impl ModelConversation {
    fn new(users: &[TestUser], members: &[usize]) -> Self {
        let others = Vec::from_iter(members[1..].iter().map(|&member| users[member]));
        let get_role = |member| if member == members[0] { Role::Admin } else { Role::Member };
        Self {
            id: users[members[0]].create_conversation(&others, None).unwrap(),
            members: members.iter().map(|&member| (member, (get_role(member), 1))).collect(),
            read_sequences: members.iter().map(|&member| (member, 0)).collect(),
            records: Vec::new(),
            is_group: members.len() > 2,
        }
    }

    fn list_records(&self, reader: usize) -> Vec<(u64, MessageContent)> {
        let records =
            (1..).zip(&self.records).filter(|(_, record)| record.readers.contains(&reader));
        records.map(|(sequence, record)| (sequence, record.content.clone())).collect()
    }

    fn get_last_sequence(&self, reader: usize) -> u64 {
        self.list_records(reader).last().map_or(0, |(sequence, _)| *sequence)
    }

    fn count_unread(&self, reader: usize) -> u64 {
        let records = self.records.iter().skip(self.read_sequences[&reader] as usize);
        let messages = records.filter(|it| matches!(it.content, MessageContent::Text(_)));
        messages.filter(|it| it.sender != reader && it.readers.contains(&reader)).count() as u64
    }

    fn push_record(&mut self, sender: usize, content: MessageContent) {
        let readers = self.members.keys().copied().collect();
        self.records.push(ModelRecord { sender, content, readers });
    }

    fn require_admin(&self, actor: usize) -> Result<(), ErrorCode> {
        let (role, _) = self.members.get(&actor).ok_or(ErrorCode::NotFound)?;
        if *role == Role::Admin { Ok(()) } else { Err(ErrorCode::Forbidden) }
    }

    fn has_other_admin(&self, user: usize) -> bool {
        self.members.iter().any(|(&member, &(role, _))| member != user && role == Role::Admin)
    }

    fn send_text(&mut self, actor: usize, text: String) -> Result<(), ErrorCode> {
        self.members.get(&actor).ok_or(ErrorCode::NotFound)?;
        self.push_record(actor, MessageContent::Text(text));
        self.mark_read(actor, self.records.len() as u64)
    }

    fn mark_read(&mut self, actor: usize, sequence: u64) -> Result<(), ErrorCode> {
        let last_sequence = self.get_last_sequence(actor);
        let read_sequence = self.read_sequences.get_mut(&actor).ok_or(ErrorCode::NotFound)?;
        if sequence > last_sequence {
            return Err(ErrorCode::InvalidRequest);
        }
        *read_sequence = sequence.max(*read_sequence);
        Ok(())
    }

    fn delete_message(&mut self, actor: usize, sequence: u64) -> Result<(), ErrorCode> {
        let is_admin = self.is_group && self.require_admin(actor).is_ok();
        let record = self.records.get_mut(sequence as usize - 1);
        let record = record.filter(|record| record.readers.contains(&actor));
        let record = record.ok_or(ErrorCode::NotFound)?;
        let is_text = matches!(record.content, MessageContent::Text(_) | MessageContent::Deleted);
        if (record.sender != actor && !is_admin) || !is_text {
            return Err(ErrorCode::Forbidden);
        }
        record.content = MessageContent::Deleted;
        Ok(())
    }

    fn add_member(
        &mut self,
        users: &[TestUser],
        actor: usize,
        target: usize,
        role: Role,
    ) -> Result<(), ErrorCode> {
        self.require_admin(actor)?;
        let account = users[target].id;
        match self.members.get(&target).copied() {
            None => {
                self.members.insert(target, (role, self.records.len() + 1));
                self.read_sequences.entry(target).or_insert(self.records.len() as u64);
                self.push_record(actor, MessageContent::MemberAdded { account, role });
            }
            Some((old_role, _)) if old_role == role => {}
            Some(_) if !self.has_other_admin(target) => return Err(ErrorCode::Forbidden),
            Some((_, joining_sequence)) => {
                self.members.insert(target, (role, joining_sequence));
                self.push_record(actor, MessageContent::RoleChanged { account, role });
            }
        }
        Ok(())
    }

    fn remove_member(
        &mut self,
        users: &[TestUser],
        actor: usize,
        target: usize,
    ) -> Result<(), ErrorCode> {
        if actor != target || !self.members.contains_key(&actor) {
            self.require_admin(actor)?;
        }
        if !self.members.contains_key(&target) {
            return Ok(());
        }
        let needs_admin = !self.has_other_admin(target);
        let others =
            self.members.iter_mut().filter(|(member, _)| needs_admin && **member != target);
        let earliest = others.min_by_key(|(member, (_, sequence))| (*sequence, users[**member].id));
        if let Some((&member, (role, _))) = earliest {
            *role = Role::Admin;
            let account = users[member].id;
            self.push_record(actor, MessageContent::RoleChanged { account, role: Role::Admin });
        }
        self.push_record(actor, MessageContent::MemberRemoved { account: users[target].id });
        self.members.remove(&target);
        Ok(())
    }

    /// Applies a random request of `actor`, and returns it with its expected result.
    fn apply_random_request(
        &mut self,
        users: &[TestUser],
        actor: usize,
        random: &mut ChaCha8Rng,
    ) -> (ConversationRequest, Result<(), ErrorCode>) {
        let (conversation_id, text) = (self.id, format!("text {}", self.records.len()));
        let sequence = random.random_range(1..=self.records.len() as u64 + 1);
        let target = random.random_range(0..USER_COUNT);
        let account_id = users[target].id;
        let role = if random.random() { Role::Admin } else { Role::Member };
        let is_group = self.read_sequences.len() > 2;
        match random.random_range(0..if is_group { 12 } else { 7 }) {
            0..4 => (
                ConversationRequest::SendMessage {
                    conversation_id,
                    text: text.clone(),
                    options: None,
                },
                self.send_text(actor, text),
            ),
            4..6 => (
                ConversationRequest::DeleteMessage { conversation_id, sequence },
                self.delete_message(actor, sequence),
            ),
            6 => (
                ConversationRequest::MarkRead { conversation_id, sequence },
                self.mark_read(actor, sequence),
            ),
            7..10 => (
                ConversationRequest::AddMember { conversation_id, account_id, role: Some(role) },
                self.add_member(users, actor, target, role),
            ),
            _ => (
                ConversationRequest::RemoveMember { conversation_id, account_id },
                self.remove_member(users, actor, target),
            ),
        }
    }
}

/// A device that subscribes again from its last event whenever its stream closes.
pub(super) struct Subscriber<'a> {
    pub(super) user: TestUser<'a>,
    stream: TestStream,
    pub(super) events: Vec<Event>,
}

impl<'a> Subscriber<'a> {
    pub(super) fn new(user: TestUser<'a>, events: Vec<Event>) -> Self {
        let service = user.cluster.get_access_service();
        let start = crate::messaging::lists::encrypt_cursor(&service, user.key, 0);
        let stream = user.subscribe(Some(events.last().map_or(start, |event| event.cursor)));
        Self { user, stream, events }
    }

    pub(super) fn receive_events(&mut self) {
        self.events.extend(self.stream.take_events());
        if let Some(code) = self.stream.take_error() {
            assert_eq!(code, ErrorCode::Unavailable);
            *self = Self::new(self.user, std::mem::take(&mut self.events));
        }
    }
}

async fn send_with_retries(
    cluster: &TestCluster,
    request: &Request,
) -> Result<Response, ErrorCode> {
    loop {
        match cluster.send_request(request).await {
            Err(error) if error.code.is_retryable() => {}
            result => return result.map_err(|error| error.code),
        }
    }
}

fn run_step(users: &[TestUser], conversation: &mut ModelConversation, random: &mut ChaCha8Rng) {
    let (cluster, actor) = (users[0].cluster, random.random_range(0..USER_COUNT));
    let record_count = conversation.records.len();
    let (request, expected) = conversation.apply_random_request(users, actor, random);
    let request = users[actor].build_request(request);
    let inject_fault = async {
        let delay = Duration::from_millis(random.random_range(0..20_u64).pow(2));
        if let Some(user) = users.get(random.random_range(0..3 * USER_COUNT)) {
            cluster.get_access_service().sleep_for(delay).await;
            cluster.move_lease(user.key.cell);
        }
    };
    let (result, ()) = cluster.block_on(join(send_with_retries(cluster, &request), inject_fault));
    assert_eq!(result.map(drop), expected, "{:?}", request.operation);
    // Some writes are not read back, so that later steps meet their undelivered notices.
    if conversation.records.len() > record_count && random.random_bool(0.7) {
        if random.random_bool(0.3) {
            cluster.move_lease(users[actor].key.cell);
        }
        check_own_write(users[actor], actor, conversation);
    }
}

/// Checks the list of the account that has just added a record to `conversation`.
fn check_own_write(user: TestUser, actor: usize, conversation: &ModelConversation) {
    let list = ConversationRequest::ListConversations {
        position: SyncPosition::Newest,
        limit: 20,
        allow_unresolved: false,
    };
    let result = user.cluster.block_on(send_with_retries(user.cluster, &user.build_request(list)));
    let Ok(Response::Conversations(page)) = result else { panic!("the list is {result:?}") };
    let row = page.items.iter().find(|row| row.conversation_id == conversation.id).unwrap();
    assert_eq!(
        (row.read_sequence, row.last_sequence),
        (conversation.read_sequences[&actor], conversation.records.len() as u64)
    );
    let content = row.last_message.as_ref().map(|message| &message.content);
    assert_eq!(content, conversation.records.last().map(|record| &record.content));
}

fn check_final_state(subscriber: &Subscriber, reader: usize, conversation: &ModelConversation) {
    let (user, id) = (subscriber.user, conversation.id);
    let rows = user.list_conversations(SyncPosition::Newest, 20).items;
    let row = rows.iter().find(|row| row.conversation_id == id);
    let expected_row = conversation.read_sequences.get(&reader);
    assert_eq!(
        row.map(|row| (row.read_sequence, row.last_sequence)),
        expected_row.map(|&sequence| (sequence, conversation.get_last_sequence(reader)))
    );
    assert_eq!(row.map(|row| row.unread_count), row.map(|_| conversation.count_unread(reader)));
    let expected = conversation.list_records(reader);
    let last_message = row.and_then(|row| row.last_message.clone());
    assert_eq!(last_message.map(|it| (it.sequence, it.content)).as_ref(), expected.last());
    let history = row.map(|_| user.list_history(id)).unwrap_or_default();
    let history = history.into_iter().map(|message| (message.sequence, message.content));
    assert_eq!(Vec::from_iter(history), expected);

    let (mut replayed, mut deletions) = (Vec::new(), Vec::new());
    for event in &subscriber.events {
        match event.body.clone() {
            EventBody::Message(message) if message.conversation_id == id => {
                replayed.push((message.sequence, message.content));
            }
            EventBody::Conversation { conversation_id, deleted_sequence: Some(sequence) }
                if conversation_id == id =>
            {
                assert!(!deletions.contains(&sequence), "deletion {sequence} arrived twice");
                deletions.push(sequence);
                let record = replayed.iter_mut().find(|record| record.0 == sequence).unwrap();
                record.1 = MessageContent::Deleted;
            }
            _ => {}
        }
    }
    assert_eq!(replayed, expected);
}

#[test]
fn random_requests_under_faults_match_the_model() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (cluster, mut random) = (create_cluster(), ChaCha8Rng::seed_from_u64(seed));
        cluster.set_seed(seed);
        let users: [_; USER_COUNT] = std::array::from_fn(|index| {
            TestUser::sign_up(&cluster, &format!("user_{index}"), [LAGOS, DHAKA, LIMA][index % 3])
        });
        let mut subscribers = users.map(|user| Subscriber::new(user, Vec::new()));
        let mut conversations = [&[0, 1][..], &[0, 3], &[0, 1, 2], &[4, 1, 2, 3]]
            .map(|members| ModelConversation::new(&users, members));
        cluster.set_network_faults(FAULTS);
        for _ in 0..STEP_COUNT {
            let index = random.random_range(0..conversations.len());
            run_step(&users, &mut conversations[index], &mut random);
            subscribers.iter_mut().for_each(Subscriber::receive_events);
        }
        cluster.set_network_faults(NetworkFaults::default());
        for _ in 0..2 {
            cluster.advance_time(20 * DELIVERY_TIME);
            subscribers.iter_mut().for_each(Subscriber::receive_events);
        }
        for (reader, subscriber) in subscribers.iter().enumerate() {
            for conversation in &conversations {
                check_final_state(subscriber, reader, conversation);
            }
            let prefix = &subscriber.events[..random.random_range(0..subscriber.events.len())];
            let mut resumed = Subscriber::new(subscriber.user, prefix.to_vec());
            cluster.advance_time(2 * DELIVERY_TIME);
            resumed.receive_events();
            let list_cursors =
                |events: &[Event]| Vec::from_iter(events.iter().map(|event| event.cursor));
            assert_eq!(list_cursors(&resumed.events), list_cursors(&subscriber.events));
        }
    }
}

//! The simulated users. Each has several devices, which act concurrently through any satellite.

mod accounts;
mod actions;
mod connection;
mod device;
mod engagement;
mod events;
mod files;
mod large_groups;
mod ledger;
mod push;
mod read_back;
mod rich_actions;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use zimra_protocol::{AccountId, ConversationId, MediaId, PostId};

pub(crate) use self::actions::Action;
use self::device::Device;
pub(crate) use self::large_groups::LargeGroups;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::push::PUSH_ORIGIN;
pub(crate) use self::read_back::read_back;
use crate::simulation::Simulation;

/// The number of actions that one device performs concurrently.
const ACTION_TASK_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Workload {
    /// The first device of each user who has signed up.
    sessions: RefCell<Vec<Rc<Session>>>,
    /// Every acknowledged post.
    posts: RefCell<Vec<PostId>>,
    invites: RefCell<Vec<zimra_protocol::InviteToken>>,
    likes: RefCell<engagement::Likes>,
    /// Every acknowledged file.
    pub(crate) files: RefCell<Vec<MediaId>>,
    shared_positions: RefCell<rich_actions::SharedPositions>,
    pushes: RefCell<push::PushRecord>,
    /// Numbers devices and writes.
    last_number: Cell<u32>,
    is_stopping: Cell<bool>,
    are_streams_closing: Cell<bool>,
    /// The number of running tasks that may write.
    writer_count: Cell<usize>,
    stream_count: Cell<usize>,
}

impl Workload {
    /// Breaks the reference cycle between the sessions and their simulation.
    pub(crate) fn drop_sessions(&self) {
        self.sessions.take();
    }

    pub(crate) fn allocate_number(&self) -> u32 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }
}

/// What the devices of one account know.
struct User {
    account_id: AccountId,
    handle: String,
    /// The highest known sequence number of each conversation.
    conversations: RefCell<BTreeMap<ConversationId, u64>>,
    messages: RefCell<Vec<(ConversationId, u64)>>,
    posts: RefCell<Vec<PostId>>,
}

/// A device that is signed in.
struct Session {
    device: Device,
    user: Rc<User>,
    cursors: actions::Cursors,
}

impl User {
    fn record_sequence(&self, conversation_id: ConversationId, sequence: u64) {
        let mut conversations = self.conversations.borrow_mut();
        let last_sequence = conversations.entry(conversation_id).or_default();
        *last_sequence = sequence.max(*last_sequence);
    }
}

pub(crate) fn start_users(simulation: &Rc<Simulation>) {
    for index in 0..simulation.parameters.user_count {
        spawn_writer(simulation, async move |simulation| run_user(&simulation, index).await);
    }
    spawn_writer(simulation, async |simulation| accounts::run_account_changes(&simulation).await);
}

/// Starts no further action, and waits for those in progress and for their late duplicates.
pub(crate) async fn stop_users(simulation: &Simulation) {
    simulation.workload.is_stopping.set(true);
    simulation.wait_until(|| simulation.workload.writer_count.get() == 0).await;
}

pub(crate) async fn close_streams(simulation: &Simulation) {
    simulation.workload.are_streams_closing.set(true);
    simulation.wait_until(|| simulation.workload.stream_count.get() == 0).await;
}

/// Spawns a task that [`stop_users`] waits for. Its error is a violation.
fn spawn_writer(
    simulation: &Rc<Simulation>,
    task: impl AsyncFnOnce(Rc<Simulation>) -> Result<(), String> + 'static,
) {
    simulation.workload.writer_count.update(|count| count + 1);
    simulation.spawn_task(async |simulation| {
        simulation.record_result(task(simulation.clone()).await);
        simulation.workload.writer_count.update(|count| count - 1);
    });
}

async fn run_user(simulation: &Rc<Simulation>, index: usize) -> Result<(), String> {
    let Simulation { random, parameters, workload, .. } = &**simulation;
    // Most users sign up together and race. The others create cells while faults are in progress.
    simulation.sleep_for(random.draw_duration(random.choose_item(&[0..10, 0..10, 0..4000]))).await;
    let home = random.choose_item(&parameters.locations);
    let (login, account_id) = accounts::race_for_handle(simulation, index, home).await?;
    let user = Rc::new(User {
        account_id,
        handle: login.handle.clone(),
        conversations: RefCell::default(),
        messages: RefCell::default(),
        posts: RefCell::default(),
    });
    for device_index in 0..random.draw_number(1..=3) {
        let device = accounts::sign_in(&Device::new(simulation, home), &login).await?;
        let session = Rc::new(Session { device, user: user.clone(), cursors: Default::default() });
        if device_index == 0 {
            session.choose_settings().await?;
            workload.sessions.borrow_mut().push(session.clone());
        }
        if parameters.has_push {
            session.subscribe_to_push(device_index).await?;
        }
        if device_index == 0 && parameters.has_rich_actions {
            let session = session.clone();
            spawn_writer(simulation, async move |_| session.run_engagement_actions().await);
        }
        if device_index == 0 && parameters.has_files {
            let session = session.clone();
            spawn_writer(simulation, async move |_| session.run_file_actions().await);
        }
        if random.draw_bool(0.6) {
            events::start_stream(session.clone());
        }
        for session in std::iter::repeat_n(session, ACTION_TASK_COUNT) {
            spawn_writer(simulation, async move |_| session.run_actions().await);
        }
    }
    if parameters.destroyed_count > 0 {
        // The handle must still name the account, although its first directory voters are gone.
        simulation.wait_until(|| workload.is_stopping.get()).await;
        accounts::sign_in(&Device::new(simulation, home), &login).await?;
    }
    Ok(())
}

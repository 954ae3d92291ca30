//! [`Reactor`]: the one task that runs all clients and all sessions' arrivals of a generator.
//!
//! Each step of a request finds its session and its client out of the processor's cache. The reactor
//! knows all work of a tick in advance, so it overlaps those misses. A request that is a session's
//! whole action needs no task, channel or timer of its own. See journal/generator-reactor.md.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use slab::Slab;
use tokio::sync::oneshot;
use tokio::time::{self, Instant};
use zimra_client::sans_io::{Driver, Reply, ReplySender};
use zimra_client::{Client, Cluster, Location};
use zimra_protocol::api::Request;
use zimra_protocol::prefetch::prefetch_shared_value;

use super::actions::StartedAction;
use super::arrivals::Arrival;
use super::timer_wheel::{TICK_DURATION, Tick, TimerWheel};
use crate::clock;

#[derive(Default)]
pub(super) struct Reactor {
    slots: RefCell<Slab<Slot>>,
    /// Keys of `slots`.
    client_timers: RefCell<TimerWheel<usize>>,
    woken_clients: Arc<WokenClients>,
    arrivals: RefCell<TimerWheel<Arrival>>,
    finished_actions: RefCell<Vec<(StartedAction, Reply)>>,
}

struct Slot {
    client: Weak<LocalClient>,
    /// The client's other timers in the wheel are obsolete.
    timeout: Tick,
}

/// The keys of the clients that have input or commands.
#[derive(Default)]
struct WokenClients {
    keys: Mutex<Vec<usize>>,
    reactor_waker: AtomicWaker,
}

impl WokenClients {
    fn lock_keys(&self) -> MutexGuard<'_, Vec<usize>> {
        self.keys.lock().expect("no thread panics while it holds the lock")
    }
}

struct ClientWaker {
    key: usize,
    woken_clients: Arc<WokenClients>,
}

impl Wake for ClientWaker {
    fn wake(self: Arc<Self>) {
        self.woken_clients.lock_keys().push(self.key);
        self.woken_clients.reactor_waker.wake();
    }
}

/// A client that the reactor drives. Dropping it closes its connections.
pub(super) struct LocalClient {
    /// It works only while this client exists.
    pub(super) handle: Client,
    reactor: Rc<Reactor>,
    key: usize,
    waker: Waker,
    driver: RefCell<Driver<Requester>>,
}

enum Requester {
    Task(oneshot::Sender<Reply>),
    /// It keeps its client connected through the start of an outage.
    Action(Rc<LocalClient>, StartedAction),
}

impl From<oneshot::Sender<Reply>> for Requester {
    fn from(sender: oneshot::Sender<Reply>) -> Self {
        Self::Task(sender)
    }
}

impl ReplySender for Requester {
    fn send_reply(self, reply: Reply) {
        match self {
            Self::Task(sender) => sender.send_reply(reply),
            Self::Action(client, action) => {
                prefetch_shared_value(Rc::as_ptr(&action.session));
                client.reactor.finished_actions.borrow_mut().push((action, reply));
            }
        }
    }

    fn is_closed(&self) -> bool {
        matches!(self, Self::Task(sender) if sender.is_closed())
    }
}

impl LocalClient {
    /// Starts to connect.
    pub(super) fn new(reactor: &Rc<Reactor>, cluster: &Cluster, location: Location) -> Rc<Self> {
        let (handle, driver) = Client::create_with_driver(cluster, location)
            .expect("the population lives in covered cells");
        Rc::new_cyclic(|client| {
            let slot = Slot { client: client.clone(), timeout: Tick::NEVER };
            let key = reactor.slots.borrow_mut().insert(slot);
            let woken_clients = reactor.woken_clients.clone();
            let waker = Waker::from(Arc::new(ClientWaker { key, woken_clients }));
            waker.wake_by_ref();
            let handle = handle.with_timeout(Client::DEFAULT_TIMEOUT);
            Self { handle, reactor: reactor.clone(), key, waker, driver: driver.into() }
        })
    }

    /// Executes `request`, and passes its result to `action`.
    pub(super) fn start_request(self: &Rc<Self>, request: Request, action: StartedAction) {
        let client = self.clone();
        if Driver::<Requester>::is_small_request(&request) {
            let timeout = self.driver.borrow_mut().submit_request(
                request,
                Client::DEFAULT_TIMEOUT,
                Requester::Action(client, action),
                &mut Context::from_waker(&self.waker),
            );
            self.set_timer(timeout);
        } else {
            tokio::task::spawn_local(async move {
                action.finish_action(client.handle.execute_traced(request).await);
            });
        }
    }

    fn run_turn(&self, has_timer_expired: bool) {
        let context = &mut Context::from_waker(&self.waker);
        let timeout = self.driver.borrow_mut().run_turn(has_timer_expired, context);
        self.set_timer(timeout.expect("this client has a handle"));
    }

    /// Moves the timer only to an earlier time.
    fn set_timer(&self, deadline: Instant) {
        let (slot, tick) =
            (&mut self.reactor.slots.borrow_mut()[self.key], Tick::from_deadline(deadline));
        if tick < slot.timeout {
            slot.timeout = tick;
            self.reactor.client_timers.borrow_mut().insert_timer(tick, self.key);
        }
    }
}

impl Drop for LocalClient {
    fn drop(&mut self) {
        self.reactor.slots.borrow_mut().remove(self.key);
    }
}

/// The work of one poll of the reactor. It is kept for its allocations.
#[derive(Default)]
struct Batch {
    /// The key of each client, and whether its timer has expired.
    turns: Vec<(usize, bool)>,
    arrivals: Vec<Arrival>,
}

impl Reactor {
    pub(super) fn schedule_arrival(&self, arrival: Arrival) {
        let tick = Tick::from_deadline(clock::to_instant(arrival.time));
        self.arrivals.borrow_mut().insert_timer(tick, arrival);
    }

    pub(super) async fn run(self: Rc<Self>) -> Infallible {
        let (mut timer, mut batch) = (pin!(time::sleep_until(Instant::now())), Batch::default());
        let poll_reactor = poll_fn(|context| {
            self.woken_clients.reactor_waker.register(context.waker());
            if timer.is_elapsed() {
                let now = Tick::get_current();
                // Tokio rounds this up to its own next tick.
                timer.as_mut().reset(now.get_end() - TICK_DURATION / 2);
                self.take_due_timers(now, &mut batch);
            }
            self.run_batch(&mut batch);
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        });
        // One task's budget of operations would not cover the sockets of one tick.
        tokio::task::unconstrained(poll_reactor).await
    }

    fn take_due_timers(&self, now: Tick, batch: &mut Batch) {
        let mut slots = self.slots.borrow_mut();
        self.client_timers.borrow_mut().take_due_timers(now, |tick, key| {
            if let Some(slot) = slots.get_mut(key).filter(|slot| slot.timeout == tick) {
                slot.timeout = Tick::NEVER;
                batch.turns.push((key, true));
            }
        });
        self.arrivals.borrow_mut().take_due_timers(now, |_, arrival| {
            prefetch_shared_value(Rc::as_ptr(&arrival.session));
            batch.arrivals.push(arrival);
        });
    }

    fn run_batch(&self, Batch { turns, arrivals }: &mut Batch) {
        turns.extend(self.woken_clients.lock_keys().drain(..).map(|key| (key, false)));
        turns.sort_unstable_by_key(|&(key, has_timer_expired)| (key, !has_timer_expired));
        turns.dedup_by_key(|(key, _)| *key);
        arrivals
            .iter()
            .for_each(|it| prefetch_shared_value(Rc::as_ptr(&it.session.device.terminal)));
        for (index, &(key, has_timer_expired)) in turns.iter().enumerate() {
            let slots = self.slots.borrow();
            if let Some(next) = turns.get(index + 1).and_then(|(key, _)| slots.get(*key)) {
                prefetch_shared_value(next.client.as_ptr());
            }
            let client = slots.get(key).and_then(|slot| slot.client.upgrade());
            drop(slots);
            client.inspect(|client| client.run_turn(has_timer_expired));
        }
        turns.clear();
        let mut arrivals = arrivals.drain(..).peekable();
        while let Some(arrival) = arrivals.next() {
            arrivals.peek().inspect(|next| next.session.device.terminal.prefetch_client());
            arrival.start_action();
        }
        for (action, reply) in self.finished_actions.borrow_mut().drain(..) {
            action.finish_action(reply);
        }
    }
}

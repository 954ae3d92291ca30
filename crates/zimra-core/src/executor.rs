//! [`Executor`]: runs the tasks of one core, in the order in which they were started or woken.
//!
//! A task has waited for a commit or an event, so its state is out of the processor's cache. All woken
//! tasks are known in advance, and each is prefetched while earlier ones run. See journal/hot-cell.md.

use std::cell::RefCell;
use std::mem;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Wake, Waker};

use futures::future::LocalBoxFuture;
use slab::Slab;
use zimra_protocol::prefetch::{prefetch_shared_value, prefetch_value};

/// How many tasks ahead a future is prefetched. Its slot is prefetched twice as far ahead.
const PREFETCH_DISTANCE: usize = 2;

/// The keys of the tasks to poll. Only [`Waker`] needs the lock: one thread at a time runs a core.
#[derive(Default)]
struct ReadyQueue(Mutex<Vec<usize>>);

impl ReadyQueue {
    fn lock_keys(&self) -> MutexGuard<'_, Vec<usize>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

struct TaskState {
    key: usize,
    /// It stays set once the task has ended, so that its wakers do not wake the next with its key.
    is_queued: AtomicBool,
    is_cancelled: AtomicBool,
    ready: Arc<ReadyQueue>,
}

impl Wake for TaskState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.load(Relaxed) {
            self.is_queued.store(true, Relaxed);
            self.ready.lock_keys().push(self.key);
        }
    }
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    state: Arc<TaskState>,
    waker: Waker,
}

#[derive(Default)]
struct Shared {
    /// The slot of the running task is empty.
    tasks: RefCell<Slab<Option<Task>>>,
    ready: Arc<ReadyQueue>,
}

/// Dropping it drops its tasks.
#[derive(Default)]
pub(crate) struct Executor {
    shared: Rc<Shared>,
    /// The tasks that precede those of `Shared::ready`. It is empty once all have run.
    keys: Vec<usize>,
    /// The index in `keys` of the next task to poll.
    next_index: usize,
}

impl Executor {
    pub(crate) fn create_spawner(&self) -> Spawner {
        Spawner(Rc::downgrade(&self.shared))
    }

    /// Puts the tasks that `wake_tasks` wakes ahead of all that are waiting to be polled.
    pub(crate) fn wake_first(&mut self, wake_tasks: impl FnOnce()) {
        let waiting_count = self.shared.ready.lock_keys().len();
        wake_tasks();
        let mut ready = self.shared.ready.lock_keys();
        self.keys.splice(..mem::take(&mut self.next_index), ready.drain(waiting_count..));
    }

    /// Polls tasks until none is woken. Returns false if `should_yield` holds before that.
    pub(crate) fn run_until_stalled(&mut self, mut should_yield: impl FnMut() -> bool) -> bool {
        let Self { shared, keys, next_index } = self;
        loop {
            while let next_keys @ &[key, ..] = &keys[*next_index..] {
                if should_yield() {
                    return false;
                }
                shared.prefetch_tasks(next_keys);
                shared.poll_task(key);
                *next_index += 1;
            }
            keys.clear();
            *next_index = 0;
            mem::swap(keys, &mut shared.ready.lock_keys());
            if keys.is_empty() {
                return true;
            }
        }
    }
}

impl Shared {
    fn prefetch_tasks(&self, next_keys: &[usize]) {
        let tasks = self.tasks.borrow();
        let find_slot = |distance: usize| tasks.get(*next_keys.get(distance)?);
        find_slot(2 * PREFETCH_DISTANCE).map(prefetch_value);
        if let Some(Some(task)) = find_slot(PREFETCH_DISTANCE) {
            prefetch_shared_value(Arc::as_ptr(&task.state));
            prefetch_value(&*task.future);
        }
    }

    /// A task that woke itself and then ended leaves its `key` queued, for no task or a later one.
    fn poll_task(&self, key: usize) {
        let Some(mut task) = self.tasks.borrow_mut().get_mut(key).and_then(Option::take) else {
            return;
        };
        task.state.is_queued.store(false, Relaxed);
        let context = &mut Context::from_waker(&task.waker);
        if task.state.is_cancelled.load(Relaxed) || task.future.as_mut().poll(context).is_ready() {
            task.state.is_queued.store(true, Relaxed);
            self.tasks.borrow_mut().remove(key);
        } else {
            self.tasks.borrow_mut()[key] = Some(task);
        }
    }
}

/// Starts tasks while its executor exists. The default has none.
#[derive(Default)]
pub(crate) struct Spawner(Weak<Shared>);

impl Spawner {
    pub(crate) fn spawn_task(&self, future: LocalBoxFuture<'static, ()>) {
        self.insert_task(future);
    }

    pub(crate) fn spawn_cancellable_task(&self, future: LocalBoxFuture<'static, ()>) -> TaskHandle {
        TaskHandle(self.insert_task(future))
    }

    fn insert_task(&self, future: LocalBoxFuture<'static, ()>) -> Option<Arc<TaskState>> {
        let shared = self.0.upgrade()?;
        let mut tasks = shared.tasks.borrow_mut();
        let slot = tasks.vacant_entry();
        let (is_queued, is_cancelled, ready) = (false.into(), false.into(), shared.ready.clone());
        let state = Arc::new(TaskState { key: slot.key(), is_queued, is_cancelled, ready });
        state.wake_by_ref();
        slot.insert(Some(Task { future, waker: state.clone().into(), state: state.clone() }));
        Some(state)
    }
}

/// Cancels its task when dropped. The task is not polled again, and the next run drops it.
pub(crate) struct TaskHandle(Option<Arc<TaskState>>);

impl Drop for TaskHandle {
    fn drop(&mut self) {
        if let Some(state) = &self.0 {
            state.is_cancelled.store(true, Relaxed);
            state.wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    type Log = Rc<RefCell<Vec<u8>>>;

    /// Returns a task that logs the value of the sender.
    fn create_task(log: &Log) -> (oneshot::Sender<u8>, LocalBoxFuture<'static, ()>) {
        let ((sender, receiver), log) = (oneshot::channel(), log.clone());
        let task = async move {
            let value = receiver.await.unwrap();
            log.borrow_mut().push(value);
        };
        (sender, Box::pin(task))
    }

    #[test]
    fn tasks_run_in_the_order_of_their_wake_ups_and_can_start_others() {
        let (mut executor, log) = (Executor::default(), Log::default());
        let [(first, first_task), (second, second_task)] = [(); 2].map(|()| create_task(&log));
        let spawner = executor.create_spawner();
        executor.create_spawner().spawn_task(Box::pin(async move {
            [first_task, second_task].into_iter().for_each(|task| spawner.spawn_task(task));
        }));
        executor.run_until_stalled(|| false);
        second.send(2).unwrap();
        first.send(1).unwrap();
        executor.run_until_stalled(|| false);
        assert_eq!(*log.borrow(), [2, 1]);
        assert!(executor.shared.tasks.borrow().is_empty());
    }

    #[test]
    fn interrupted_run_continues_in_order_after_the_tasks_that_are_woken_first() {
        let (mut executor, log) = (Executor::default(), Log::default());
        let start_task = |executor: &Executor, value| {
            let (sender, task) = create_task(&log);
            sender.send(value).unwrap();
            executor.create_spawner().spawn_task(task);
        };
        (1..=3).for_each(|value| start_task(&executor, value));
        assert!(!executor.run_until_stalled(|| !log.borrow().is_empty()));
        assert_eq!(*log.borrow(), [1]);
        start_task(&executor, 4);
        let (sender, task) = create_task(&log);
        sender.send(5).unwrap();
        let spawner = executor.create_spawner();
        executor.wake_first(|| spawner.spawn_task(task));
        assert!(executor.run_until_stalled(|| false));
        assert_eq!(*log.borrow(), [1, 5, 2, 3, 4]);
    }

    #[test]
    fn handle_cancels_its_task_and_no_later_one_with_the_same_key() {
        let (mut executor, log) = (Executor::default(), Log::default());
        let spawner = executor.create_spawner();
        let ended_handle = spawner.spawn_cancellable_task(Box::pin(async {}));
        executor.run_until_stalled(|| false);
        let [(kept, kept_task), (cancelled, cancelled_task)] = [(); 2].map(|()| create_task(&log));
        spawner.spawn_task(kept_task);
        let handle = spawner.spawn_cancellable_task(cancelled_task);
        executor.run_until_stalled(|| false);
        kept.send(1).unwrap();
        cancelled.send(2).unwrap();
        drop((ended_handle, handle));
        executor.run_until_stalled(|| false);
        assert_eq!(*log.borrow(), [1]);
        assert_eq!(Rc::strong_count(&log), 1);
    }
}

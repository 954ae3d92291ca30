//! [`JobPools`]: background threads for blocking work, started as the work needs them.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use zimra_protocol::{JobPool, MemoryPart};

use crate::lateness::LatenessRecorder;
use crate::threads::Threads;

const MAX_PASSWORD_HASH_THREAD_COUNT: usize = 4;
/// More than one, so that reads do not wait for a write's sync.
const ARCHIVE_THREAD_COUNT: usize = 4;
/// An idle thread ends, which frees its stack and its cache in the allocator.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const NOT_POISONED: &str = "no thread panics while it holds the lock";

type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct JobPools {
    password_hash: Arc<Pool>,
    archive: Arc<Pool>,
    cleanup: Arc<Pool>,
    threads: Threads,
}

impl JobPools {
    pub(crate) fn new(threads: Threads) -> Self {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let hash_thread_count = core_count.min(MAX_PASSWORD_HASH_THREAD_COUNT);
        Self {
            password_hash: Pool::new("password-hash", hash_thread_count),
            archive: Pool::new("archive", ARCHIVE_THREAD_COUNT),
            cleanup: Pool::new("cleanup", 1),
            threads,
        }
    }

    /// Queues `task`. Each core bounds the number of its unfinished jobs.
    pub(crate) fn run_task(&self, pool: JobPool, task: impl FnOnce() + Send + 'static) {
        let part =
            if pool == JobPool::Archive { MemoryPart::Archive } else { MemoryPart::Unassigned };
        let needs_cache = pool == JobPool::Cleanup;
        let pool = match pool {
            JobPool::PasswordHash => &self.password_hash,
            JobPool::Archive => &self.archive,
            JobPool::Cleanup => &self.cleanup,
        };
        if pool.push_task(Box::new(task)) {
            let (pool, lateness) = (pool.clone(), self.threads.lateness.clone());
            self.threads.spawn_finite_thread(pool.name, move || {
                needs_cache.then(crate::enable_thread_cache);
                let _scope = part.enter_scope();
                pool.run_tasks(lateness.get_recorder())
            });
        }
    }
}

#[derive(Default)]
struct PoolState {
    tasks: VecDeque<(Task, Instant)>,
    thread_count: usize,
    running_task_count: usize,
}

struct Pool {
    name: &'static str,
    max_thread_count: usize,
    state: Mutex<PoolState>,
    has_task: Condvar,
}

impl Pool {
    fn new(name: &'static str, max_thread_count: usize) -> Arc<Self> {
        Arc::new(Self { name, max_thread_count, state: Mutex::default(), has_task: Condvar::new() })
    }

    /// Returns whether the caller must start one more thread.
    fn push_task(&self, task: Task) -> bool {
        let mut state = self.state.lock().expect(NOT_POISONED);
        state.tasks.push_back((task, Instant::now()));
        let unfinished_count = state.tasks.len() + state.running_task_count;
        let needs_thread = state.thread_count < unfinished_count.min(self.max_thread_count);
        state.thread_count += usize::from(needs_thread);
        drop(state);
        self.has_task.notify_one();
        needs_thread
    }

    fn run_tasks(&self, lateness: LatenessRecorder) -> Result<()> {
        let mut state = self.state.lock().expect(NOT_POISONED);
        loop {
            (state, _) = self
                .has_task
                .wait_timeout_while(state, IDLE_TIMEOUT, |it| it.tasks.is_empty())
                .expect(NOT_POISONED);
            let Some((task, queued_at)) = state.tasks.pop_front() else {
                state.thread_count -= 1;
                return Ok(());
            };
            state.running_task_count += 1;
            drop(state);
            lateness.add_sample(queued_at.elapsed());
            task();
            state = self.state.lock().expect(NOT_POISONED);
            state.running_task_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn pool_grows_until_blocked_tasks_run_together() {
        let pools = JobPools::new(Threads::new().0);
        let barrier = Arc::new(Barrier::new(ARCHIVE_THREAD_COUNT));
        let (sender, receiver) = mpsc::channel();
        for _ in 0..3 * ARCHIVE_THREAD_COUNT {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pools.run_task(JobPool::Archive, move || sender.send(barrier.wait()).unwrap());
        }
        for _ in 0..3 * ARCHIVE_THREAD_COUNT {
            receiver.recv_timeout(Duration::from_secs(30)).unwrap();
        }
        assert_eq!(pools.archive.state.lock().unwrap().thread_count, ARCHIVE_THREAD_COUNT);
        assert_eq!(pools.password_hash.state.lock().unwrap().thread_count, 0);
    }

    /// On a starved machine, a thread of lower priority computes no hash within a request's timeout.
    #[test]
    fn password_hashes_get_the_same_share_of_a_core_as_workers() {
        let (pools, (sender, receiver)) = (JobPools::new(Threads::new().0), mpsc::channel());
        let get_niceness = || rustix::process::nice(0).unwrap();
        pools.run_task(JobPool::PasswordHash, move || sender.send(get_niceness()).unwrap());
        let is_equal = receiver.recv().unwrap() == get_niceness();
        assert!(is_equal, "password hashes have a lower priority than workers");
    }
}

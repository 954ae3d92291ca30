//! [`Writer`]: the thread that makes a busy worker's small writes to clients.
//!
//! A cell cannot use more than one worker, and these system calls are a quarter of a busy one's
//! time. Only ciphertext leaves the worker. Each socket has one queue, and whichever thread writes
//! to the socket empties the queue first, under its lock, so bytes stay in order.

use std::io::{self, Write};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{mem, thread};

use mio::net::TcpStream;

/// From this many writes to clients in a turn, on average, they repay a wake-up of the thread.
const MIN_TURN_WRITE_COUNT: usize = 16;
/// The average covers about this many turns.
const AVERAGED_TURN_COUNT: usize = 16;
/// A worker that is this many turns ahead of the thread writes by itself.
const MAX_QUEUED_BATCH_COUNT: usize = 2;

/// A socket to which a worker and its [`Writer`] both write.
pub(super) struct SharedSocket {
    pub(super) tcp: TcpStream,
    queue: Mutex<SocketQueue>,
}

#[derive(Default)]
pub(super) struct SocketQueue {
    pub(super) ciphertext: Vec<u8>,
    /// Whether the last write failed. The worker repeats it at the socket's next event.
    pub(super) is_stalled: bool,
}

impl SharedSocket {
    pub(super) fn new(tcp: TcpStream) -> Arc<Self> {
        Arc::new(Self { tcp, queue: Mutex::default() })
    }

    pub(super) fn lock_queue(&self) -> MutexGuard<'_, SocketQueue> {
        self.queue.lock().expect("no thread panics while it holds the lock")
    }

    /// Writes the whole queue, or fails, for example with `WouldBlock`.
    pub(super) fn flush_queue(&self) -> io::Result<()> {
        let queue = &mut *self.lock_queue();
        queue.is_stalled = true;
        while !queue.ciphertext.is_empty() {
            let byte_count = (&self.tcp).write(&queue.ciphertext)?;
            queue.ciphertext.drain(..byte_count);
        }
        *queue = SocketQueue::default();
        Ok(())
    }
}

type Batch = Vec<Arc<SharedSocket>>;

/// The worker's end of the thread, which starts on first use and ends when this is dropped.
#[derive(Default)]
pub(super) struct Writer {
    batch: Batch,
    sender: Option<SyncSender<Batch>>,
    /// Decays with each turn.
    recent_write_count: usize,
    pub(super) deferred_write_count: u64,
}

impl Writer {
    /// Counts a write to a client, and returns whether the worker is busy enough to defer it.
    pub(super) fn count_write(&mut self) -> bool {
        self.recent_write_count += 1;
        self.recent_write_count > MIN_TURN_WRITE_COUNT * AVERAGED_TURN_COUNT
    }

    /// Has the queue of `socket` written after this turn.
    pub(super) fn push_socket(&mut self, socket: Arc<SharedSocket>) {
        self.deferred_write_count += 1;
        self.batch.push(socket);
    }

    pub(super) fn finish_turn(&mut self) {
        self.recent_write_count -= self.recent_write_count / AVERAGED_TURN_COUNT;
        if self.batch.is_empty() {
            return;
        }
        let sender = self.sender.get_or_insert_with(start_thread);
        if let Err(TrySendError::Full(batch) | TrySendError::Disconnected(batch)) =
            sender.try_send(mem::take(&mut self.batch))
        {
            write_batch(batch);
        }
    }
}

fn start_thread() -> SyncSender<Batch> {
    let (sender, batches) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
    let builder = thread::Builder::new().name("client-writer".into());
    if let Err(error) = builder.spawn(|| batches.into_iter().for_each(write_batch)) {
        tracing::warn!(%error, "cannot start the thread that writes to clients");
    }
    sender
}

fn write_batch(batch: Batch) {
    for socket in batch {
        // A failure sets `is_stalled`.
        let _ = socket.flush_queue();
    }
}

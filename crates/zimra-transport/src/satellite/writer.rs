//! [`Writer`]: the thread that encrypts and sends a busy worker's small replies to clients.
//!
//! A cell cannot use more than one worker, and those replies are a third of a busy one's time.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{mem, thread};

use zimra_protocol::prefetch::prefetch_value;

use super::tls_socket::TlsSocket;

/// From this many writes to clients in a turn, on average, they repay a wake-up of the thread.
const MIN_TURN_WRITE_COUNT: usize = 16;
/// The average covers about this many turns.
const AVERAGED_TURN_COUNT: usize = 16;
/// A worker that is this many turns ahead of the thread writes by itself.
const MAX_UNFINISHED_BATCH_COUNT: usize = 3;

/// Sockets with deferred output.
type Batch = Vec<Arc<TlsSocket>>;
/// The worker frees the buffers of a batch, so that its allocator cache can reuse them.
type SpentBuffers = Vec<Vec<u8>>;

/// The worker's end of the thread, which starts on first use and ends when this is dropped.
#[derive(Default)]
pub(super) struct Writer {
    batch: Batch,
    channels: Option<(Sender<Batch>, Receiver<SpentBuffers>)>,
    unfinished_batch_count: usize,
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

    /// Has the deferred output of `socket` written after this turn.
    pub(super) fn push_socket(&mut self, socket: Arc<TlsSocket>) {
        self.deferred_write_count += 1;
        self.batch.push(socket);
    }

    pub(super) fn finish_turn(&mut self) {
        self.recent_write_count -= self.recent_write_count / AVERAGED_TURN_COUNT;
        if let Some((_, finished_batches)) = &self.channels {
            self.unfinished_batch_count -= finished_batches.try_iter().count();
        }
        if self.batch.is_empty() {
            return;
        }
        let (sender, _) = self.channels.get_or_insert_with(start_thread);
        if self.unfinished_batch_count == MAX_UNFINISHED_BATCH_COUNT {
            write_batch(mem::take(&mut self.batch));
        } else if let Err(unsent) = sender.send(mem::take(&mut self.batch)) {
            write_batch(unsent.0);
        } else {
            self.unfinished_batch_count += 1;
        }
    }
}

fn start_thread() -> (Sender<Batch>, Receiver<SpentBuffers>) {
    let ((batch_sender, batches), (buffer_sender, buffers)) = (mpsc::channel(), mpsc::channel());
    let run = move || batches.into_iter().try_for_each(|it| buffer_sender.send(write_batch(it)));
    if let Err(error) = thread::Builder::new().name("client-writer".into()).spawn(run) {
        tracing::warn!(%error, "cannot start the thread that writes to clients");
    }
    (batch_sender, buffers)
}

fn write_batch(batch: Batch) -> SpentBuffers {
    let write_socket = |(index, socket): (usize, &Arc<TlsSocket>)| {
        batch.get(index + 1).map(|next| prefetch_value(&**next));
        socket.write_deferred_output()
    };
    batch.iter().enumerate().map(write_socket).collect()
}

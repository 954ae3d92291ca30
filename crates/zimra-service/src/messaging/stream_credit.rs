//! [`StreamCredit`]: the flow control of one event stream.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// The bytes of events that the client of a stream will take. Clones share it.
#[derive(Clone)]
pub struct StreamCredit(Rc<State>);

struct State {
    /// The last frame may exceed the credit, so it can be negative.
    size_bytes: Cell<i64>,
    waker: Cell<Option<Waker>>,
}

impl StreamCredit {
    /// Takes `credit_bytes` from a `ClientFrame::Subscribe`.
    pub fn new(credit_bytes: u32) -> Self {
        Self(Rc::new(State { size_bytes: Cell::new(credit_bytes.into()), waker: Cell::default() }))
    }

    /// Handles a `ClientFrame::AddCredit`.
    pub fn add_bytes(&self, credit_bytes: u32) {
        self.0.size_bytes.update(|it| it.saturating_add(credit_bytes.into()));
        self.0.waker.take().into_iter().for_each(Waker::wake);
    }

    pub(super) fn take_bytes(&self, size_bytes: usize) {
        self.0.size_bytes.update(|it| it - size_bytes as i64);
    }

    pub(super) fn is_available(&self) -> bool {
        self.0.size_bytes.get() > 0
    }

    pub(super) fn wait_until_available(&self) -> impl Future<Output = ()> + Unpin {
        poll_fn(|context| {
            if self.is_available() {
                return Poll::Ready(());
            }
            self.0.waker.set(Some(context.waker().clone()));
            Poll::Pending
        })
    }
}

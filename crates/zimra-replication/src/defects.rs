//! Deliberate protocol defects, which show that the simulator and the checkers can fail.
//!
//! Unless a build has both the `defects` feature and debug assertions, `is_enabled` is constant and
//! the defective branches compile away.

/// A deliberate violation of the protocol. Only builds with the `defects` feature can enable one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The holder commits an entry as soon as its own disk has synced it.
    AcknowledgeBeforeSecondSync,
    /// A holder without a quorum keeps its lease, and followers accept entries of older leases.
    AcceptOldLease,
    /// A holder without a quorum keeps its lease, and reads without grants or confirmation.
    ReadWithoutLease,
    /// A holder relies on its read lease alone.
    ReadWithoutConfirmation,
    /// A restarted replica resumes the identity, and so the vote, that it finds on its disk.
    VoteFromOldDisk,
    /// A recovery election asks no satellite outside its membership.
    RecoverWithoutWitnesses,
}

#[cfg(any(test, feature = "defects"))]
thread_local! {
    static ENABLED_DEFECT: std::cell::Cell<Option<Defect>> = const { std::cell::Cell::new(None) };
}

/// Selects the defect of every engine that runs on the calling thread.
#[cfg(any(test, feature = "defects"))]
pub fn set_defect(defect: Option<Defect>) {
    ENABLED_DEFECT.set(defect);
}

impl Defect {
    #[cfg(any(test, feature = "defects"))]
    pub(crate) fn is_enabled(self) -> bool {
        cfg!(any(test, debug_assertions)) && ENABLED_DEFECT.get() == Some(self)
    }

    #[cfg(not(any(test, feature = "defects")))]
    pub(crate) const fn is_enabled(self) -> bool {
        false
    }
}

//! The commands that a forced recovery omits if other voters may have replaced them. No user's
//! write is acknowledged by any of these.

use zimra_protocol::RecoveryOrder;

use crate::{Command, accounts};

impl Command {
    /// Returns whether a forced recovery commits this uncertain command in `order`.
    pub fn is_kept_in_recovery(&self, order: RecoveryOrder) -> bool {
        match self {
            // A lost account may have its index. A sign-up is acknowledged only after its session.
            Self::Accounts(accounts::Command::CreateAccount(_)) => false,
            // These name account indexes, archive versions or recovery counts from before the skip.
            Self::Streams(_)
            | Self::Import(_)
            | Self::ImportV1(_)
            | Self::Recovery(_)
            | Self::SkipLostNumbers => order == RecoveryOrder::BeforeDataLoss,
            _ => true,
        }
    }
}

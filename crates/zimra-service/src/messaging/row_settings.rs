//! Accepting, hiding and muting a conversation.

use zimra_protocol::api::Response;
use zimra_protocol::{ConversationId, Error, Timestamp};
use zimra_social::CellClock;
use zimra_social::messaging::UpdateRow;

use super::Membership;
use super::conversations::update_row;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

pub(super) struct RowUpdate<'a>(Membership<'a>, Option<bool>, Option<Timestamp>);

impl<'a> WriteOperation<'a> for RowUpdate<'a> {
    type Input = (ConversationId, Option<bool>, Option<Timestamp>);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, is_hidden, muted_until): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let membership = Membership::from_caller(caller, id)?;
        let target = ("row", membership.conversation);
        let id = WriteId::in_scope(caller, KeyScope::Account, &target, &(is_hidden, muted_until));
        Ok((Self(membership, is_hidden, muted_until), id))
    }

    fn is_proposed_directly(&self) -> bool {
        true
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Self(membership @ Membership { service, caller, conversation }, is_hidden, muted_until) =
            self;
        update_row(membership, 0).await?;
        // Only a push or a client compares `muted_until` with a wall clock, whose error then ends no mute for good.
        let (write, now) = (id.get_fingerprint(), CellClock::UNUSED_WALL_TIME);
        let command =
            UpdateRow { index: caller.index, conversation, is_hidden, muted_until, write, now };
        service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}

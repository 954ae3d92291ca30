//! Sharing delivery and read positions.

use futures::future::try_join_all;
use zimra_protocol::api::{PositionUpdate, Response};
use zimra_protocol::limits::MAX_POSITION_UPDATES;
use zimra_protocol::{ConversationKey, Error, ErrorCode};
use zimra_social::messaging::SetPositions;

use super::Membership;
use super::conversations::update_row;
use crate::validation::create_field_error;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

pub(super) struct PositionsUpdate(Vec<PositionUpdate<ConversationKey>>);

impl<'a> WriteOperation<'a> for PositionsUpdate {
    type Input = &'a [PositionUpdate];
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, items: Self::Input) -> Result<(Self, WriteId), Error> {
        if items.len() > MAX_POSITION_UPDATES {
            let detail = format!(
                "items must have at most {MAX_POSITION_UPDATES} elements, but has {}",
                items.len()
            );
            return Err(create_field_error("items", detail));
        }
        let items = items.iter().enumerate().map(|(index, item)| {
            let PositionUpdate { conversation_id, delivered_sequence, read_sequence } = *item;
            let conversation_id =
                (caller.service.shared.cipher.decrypt_conversation(conversation_id)).ok_or_else(
                    || {
                        let detail = format!("items[{index}] names no conversation of the account");
                        Error::new(ErrorCode::NotFound, detail).with_field("items")
                    },
                )?;
            Ok(PositionUpdate { conversation_id, delivered_sequence, read_sequence })
        });
        let items = items.collect::<Result<Vec<_>, Error>>()?;
        let id = WriteId::in_scope(caller, KeyScope::ReadPositions, &"positions", &items);
        Ok((Self(items), id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account: caller, .. } = caller;
        let updates = self.0.iter().map(|item| {
            let membership = Membership { service, caller, conversation: item.conversation_id };
            update_row(membership, item.delivered_sequence.max(item.read_sequence))
        });
        try_join_all(updates).await?;
        let command =
            SetPositions { index: caller.index, items: self.0, write: id.get_fingerprint() };
        service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}

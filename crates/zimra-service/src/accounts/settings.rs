//! What an account has chosen for all of its devices.

use zimra_protocol::api::{ContactPolicy, Response, Settings};
use zimra_protocol::hash::AddedField;
use zimra_protocol::{AccountKey, Error};
use zimra_social::CellState;
use zimra_social::messaging::{SetContactPolicy, SetReadSharing};

use crate::Service;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

pub(crate) fn build_settings(state: &CellState, index: u32) -> Settings {
    let messaging = &state.messaging;
    Settings {
        share_read_position: messaging.positions.is_read_shared(index),
        conversations_from: messaging.row_settings.get_policy(index),
    }
}

pub(super) fn get_settings(service: &Service, account: AccountKey) -> Result<Response, Error> {
    Ok(Response::Settings(build_settings(&*service.host.read_cell(account.cell)?, account.index)))
}

pub(super) struct SettingsUpdate(Option<bool>, Option<ContactPolicy>);

impl<'a> WriteOperation<'a> for SettingsUpdate {
    type Input = (Option<bool>, Option<ContactPolicy>);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (is_shared, policy): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let content = (is_shared, AddedField("conversations_from", policy));
        Ok((
            Self(is_shared, policy),
            WriteId::in_scope(caller, KeyScope::Account, &"settings", &content),
        ))
    }

    fn is_proposed_directly(&self) -> bool {
        true
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, .. } = caller;
        let (write, now) = (id.get_fingerprint(), service.host.get_time().wall);
        let sharing = SetReadSharing { index: account.index, is_shared: self.0, write, now };
        match self.1 {
            Some(policy) => service.propose_write(&id, SetContactPolicy(sharing, policy)).await?,
            None => service.propose_write(&id, sharing).await?,
        };
        get_settings(service, account)
    }
}

//! What an account has chosen for all of its devices.

use zimra_protocol::api::{Response, Settings};
use zimra_protocol::{AccountKey, Error};
use zimra_social::messaging::SetReadSharing;

use crate::Service;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

pub(super) fn get_settings(service: &Service, account: AccountKey) -> Result<Response, Error> {
    let positions = &service.host.read_cell(account.cell)?.messaging.positions;
    Ok(Response::Settings(Settings {
        share_read_position: positions.is_read_shared(account.index),
    }))
}

pub(super) struct SettingsUpdate(Option<bool>);

impl<'a> WriteOperation<'a> for SettingsUpdate {
    type Input = Option<bool>;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, is_shared: Self::Input) -> Result<(Self, WriteId), Error> {
        Ok((Self(is_shared), WriteId::in_scope(caller, KeyScope::Account, &"settings", &is_shared)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, .. } = caller;
        let (write, now) = (id.get_fingerprint(), service.host.get_time().wall);
        service
            .propose_write(
                &id,
                SetReadSharing { index: account.index, is_shared: self.0, write, now },
            )
            .await?;
        get_settings(service, account)
    }
}

//! Profiles, and the account summaries that appear beside posts and conversations.

use zimra_protocol::api::{AccountSummary, Profile, Response};
use zimra_protocol::limits::MAX_BIO_BYTES;
use zimra_protocol::{AccountId, AccountKey, CellId, Error};
use zimra_social::CellState;
use zimra_social::accounts::{Account, UpdateProfile, create_not_found_error};

use super::{GetProfile, GetRelation, GetSummaries};
use crate::Service;
use crate::account_versions::AccountVersion;
use crate::names::normalize_name;
use crate::validation::{check_size, normalize_handle};
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

impl Service {
    /// Returns the key of an account id, or `NotFound` if this cluster did not issue the id.
    pub(crate) fn decrypt_account(&self, account_id: AccountId) -> Result<AccountKey, Error> {
        self.shared.cipher.decrypt_account(account_id).ok_or_else(create_not_found_error)
    }

    /// Returns the summary of the account with `index` in the cell of `state`. Lists can name an
    /// account that is hidden or that a forced recovery lost, whose names are then empty.
    pub(crate) fn get_local_summary(&self, state: &CellState, index: u32) -> AccountSummary {
        self.build_summary(
            AccountKey { cell: state.cell, index },
            state.accounts.get_visible(index),
        )
    }

    /// Like [`Self::read_summaries`], with empty names for an account whose cell is unreachable.
    pub(crate) async fn get_summaries(
        &self,
        reader: AccountKey,
        accounts: &[AccountKey],
    ) -> Result<Vec<AccountSummary>, Error> {
        let replies = self.read_summaries(reader, accounts).await?.into_iter().zip(accounts);
        Ok(replies.map(|(it, &key)| it.unwrap_or_else(|| self.build_summary(key, None))).collect())
    }

    fn build_summary(&self, key: AccountKey, account: Option<&Account>) -> AccountSummary {
        AccountSummary {
            account_id: self.shared.cipher.encrypt_account(key),
            handle: account.map_or("", |account| &account.handle).to_owned(),
            display_name: account.map_or("", Account::get_display_name).to_owned(),
        }
    }
}

pub(super) async fn look_up_handle(service: &Service, handle: &str) -> Result<AccountKey, Error> {
    let owner = service.host.look_up_handle(&normalize_handle(handle)?).await?;
    owner.ok_or_else(|| create_not_found_error().with_field("handle"))
}

/// Returns the part of a profile that is the same for every reader.
pub(super) fn get_versioned_profile(
    service: &Service,
    cell: CellId,
    &GetProfile(index, reader_cell): &GetProfile,
) -> Result<Box<(Option<Profile>, AccountVersion)>, Error> {
    let state = service.host.read_cell(cell)?;
    let counts = state.publishing.get_counts(index);
    let profile = state.accounts.get_visible(index).map(|account| Profile {
        account: service.get_local_summary(&state, index),
        bio: account.bio.to_string(),
        created_at: account.created_at,
        follower_count: counts.follower_count,
        following_count: counts.following_count,
        post_count: counts.post_count,
        following: false,
        blocked: false,
        avatar: state.media.find_avatar(index).map(|key| service.shared.cipher.encrypt_media(key)),
    });
    Ok(Box::new((profile, AccountVersion::from_state(&state, index, reader_cell))))
}

pub(super) fn get_versioned_summaries(
    service: &Service,
    cell: CellId,
    GetSummaries(indexes, reader_cell): &GetSummaries,
) -> Result<Vec<(AccountSummary, AccountVersion)>, Error> {
    let state = service.host.read_cell(cell)?;
    Ok(indexes.iter().map(|&it| service.get_versioned_summary(&state, it, *reader_cell)).collect())
}

pub(super) fn get_relation(
    service: &Service,
    &GetRelation(caller, account): &GetRelation,
) -> Result<(bool, bool), Error> {
    let publishing = &service.host.read_cell(caller.cell)?.publishing;
    Ok((publishing.is_following(caller, account), publishing.is_blocking(caller.index, account)))
}

pub(super) async fn get_profile(
    service: &Service,
    caller: AccountKey,
    account: AccountKey,
) -> Result<Profile, Error> {
    let (profile, version) =
        *service.call_cell(account.cell, GetProfile(account.index, caller.cell)).await?;
    service.commit_versions(caller, vec![version]).await?;
    let profile = profile.ok_or_else(create_not_found_error)?;
    // The lease may have moved during the read.
    let (following, blocked) = service.call_cell(caller.cell, GetRelation(caller, account)).await?;
    Ok(Profile { following, blocked, ..profile })
}

/// Returns the profile of `account` as `reader` may see it.
pub(super) async fn read_profile(
    service: &Service,
    reader: AccountKey,
    account: AccountKey,
) -> Result<Response, Error> {
    service
        .apply_blocks(reader, Response::Profile(get_profile(service, reader, account).await?))
        .await
}

pub(super) struct ProfileUpdate<'a> {
    display_name: Option<&'a str>,
    bio: Option<&'a str>,
}

impl<'a> WriteOperation<'a> for ProfileUpdate<'a> {
    type Input = (Option<&'a str>, Option<&'a str>);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (display_name, bio): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        check_size("bio", bio.unwrap_or_default(), MAX_BIO_BYTES)?;
        let display_name = display_name.map(str::trim);
        let id = WriteId::in_scope(caller, KeyScope::Account, &"profile", &(display_name, bio));
        Ok((Self { display_name, bio }, id))
    }

    fn is_proposed_directly(&self) -> bool {
        true
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, .. } = caller;
        // An earlier version may have stored this very write.
        if id.is_repeat(&*service.host.read_cell(account.cell)?) != Ok(true) {
            normalize_name("display_name", self.display_name.unwrap_or_default())?;
        }
        let command = UpdateProfile {
            index: account.index,
            display_name: self.display_name.map(str::to_owned),
            bio: self.bio.map(str::to_owned),
            write: id.get_fingerprint(),
            now: service.host.get_time().wall,
        };
        service.propose_write(&id, command).await?;
        let profile = get_profile(service, account, account).await;
        profile.map(Response::Profile).map_err(Error::into_unknown_outcome)
    }
}

//! Profiles, and the account summaries that appear beside posts and conversations.

use zimra_protocol::api::{AccountSummary, Profile};
use zimra_protocol::limits::MAX_BIO_BYTES;
use zimra_protocol::{AccountId, AccountKey, Error, IdempotencyKey};
use zimra_social::CellState;
use zimra_social::accounts::{Account, UpdateProfile, create_not_found_error};

use super::{GetProfile, GetRelation};
use crate::Service;
use crate::names::normalize_name;
use crate::results::{KeyScope, WriteRequest};
use crate::validation::{check_size, normalize_handle};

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
pub(super) fn get_local_profile(
    service: &Service,
    state: &CellState,
    index: u32,
) -> Result<Profile, Error> {
    let account = state.accounts.get_visible(index).ok_or_else(create_not_found_error)?;
    let counts = state.publishing.get_counts(index);
    Ok(Profile {
        account: service.get_local_summary(state, index),
        bio: account.bio.to_string(),
        created_at: account.created_at,
        follower_count: counts.follower_count,
        following_count: counts.following_count,
        post_count: counts.post_count,
        following: false,
        blocked: false,
    })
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

pub(super) async fn update_profile(
    service: &Service,
    caller: AccountKey,
    key: Option<&IdempotencyKey>,
    display_name: Option<&str>,
    bio: Option<&str>,
) -> Result<Profile, Error> {
    let display_name = display_name.map(str::trim);
    let write = key.map(|key| KeyScope::Profile.build_fingerprint(key, &(display_name, bio)));
    // An earlier version may have stored this very write.
    if service.host.read_cell(caller.cell)?.accounts.is_repeated_write(caller.index, write)
        != Ok(true)
    {
        normalize_name("display_name", display_name.unwrap_or_default())?;
    }
    check_size("bio", bio.unwrap_or_default(), MAX_BIO_BYTES)?;
    let command = UpdateProfile {
        index: caller.index,
        display_name: display_name.map(str::to_owned),
        bio: bio.map(str::to_owned),
        write,
        now: service.host.get_time().wall,
    };
    service.propose_change(WriteRequest::new(caller, key.zip(write)), command).await?;
    get_profile(service, caller, caller).await.map_err(Error::into_unknown_outcome)
}

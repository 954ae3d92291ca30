//! Converts the target of an act or report between ids and keys.

use zimra_protocol::admin::AccountSelector;
use zimra_protocol::moderation::Target;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode};
use zimra_social::moderation::TargetKey;

use crate::{Service, accounts};

/// Returns the key of `target`. `resolve_account` returns that of an account.
pub(super) fn decrypt_target<A>(
    service: &Service,
    target: &Target<A>,
    resolve_account: impl FnOnce(&A) -> Option<AccountKey>,
) -> Result<TargetKey, Error> {
    let cipher = &service.shared.cipher;
    let key = match *target {
        Target::Account(ref account) => resolve_account(account).map(Target::Account),
        Target::Post(id) => cipher.decrypt_post(id).map(Target::Post),
        Target::Message(id, sequence) => {
            cipher.decrypt_conversation(id).map(|it| Target::Message(it, sequence))
        }
        Target::File(id) => cipher.decrypt_media(id).map(Target::File),
        Target::Report(id) => Some(Target::Report(id)),
    };
    key.ok_or_else(|| {
        Error::new(ErrorCode::NotFound, "the id names nothing of its kind in this cluster")
    })
}

/// Returns the key of an operator's `target`, and the cell that stores it.
pub(super) async fn resolve_target(
    service: &Service,
    target: &Target<AccountSelector>,
) -> Result<(TargetKey, CellId), Error> {
    let account = match target {
        Target::Account(account) => Some(accounts::resolve_account(service, account).await?),
        _ => None,
    };
    let key = decrypt_target(service, target, |_| account)?;
    let cell = match key {
        Target::Account(account) => account.cell,
        Target::Post(post) => post.author.cell,
        Target::Message(conversation, _) => conversation.get_home_cell(),
        Target::File(file) => file.owner.cell,
        Target::Report(id) => id.cell,
    };
    Ok((key, cell))
}

pub(super) fn encrypt_target(service: &Service, target: &TargetKey) -> Target {
    let cipher = &service.shared.cipher;
    match *target {
        Target::Account(account) => Target::Account(cipher.encrypt_account(account)),
        Target::Post(post) => Target::Post(cipher.encrypt_post(post)),
        Target::Message(conversation, sequence) => {
            Target::Message(cipher.encrypt_conversation(conversation), sequence)
        }
        Target::File(file) => Target::File(cipher.encrypt_media(file).media_id),
        Target::Report(id) => Target::Report(id),
    }
}

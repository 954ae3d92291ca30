//! Sign-up races, and one account that keeps changing its sessions, profile and password.

use std::rc::Rc;

use zimra_orbit::Location;
use zimra_protocol::api::{AccountRequest, ConversationRequest, Password, Response, SyncPosition};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountId, Error, ErrorCode};

use super::device::Device;
use crate::simulation::Simulation;

/// One in this many of the account's changes is a recovery.
const RECOVERY_ROUND_COUNT: u32 = 4;

pub(super) struct Login {
    pub(super) handle: String,
    pub(super) password: Password,
}

/// Signs up with a handle that every user tries, and then, if that is taken, with a unique one.
pub(super) async fn race_for_handle(
    simulation: &Rc<Simulation>,
    user_index: usize,
    home: Location,
) -> Result<(Login, AccountId), String> {
    let device = Device::new(simulation, home);
    let handle = simulation.random.choose_item(&["contested", "Contested", "CONTESTED"]).into();
    let mut login = Login { handle, password: Password(format!("password {user_index}")) };
    let mut result = sign_up(&device, &login, home).await;
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::HandleTaken) {
        login.handle = format!("user{user_index}");
        result = sign_up(&device, &login, home).await;
    }
    match result {
        Ok(Response::Credentials(credentials)) => Ok((login, credentials.account_id)),
        result => Err(format!("signing up as {} returned {result:?}", login.handle)),
    }
}

pub(super) async fn sign_up(
    device: &Device,
    login: &Login,
    home: Location,
) -> Result<Response, Error> {
    let (handle, password) = (login.handle.clone(), login.password.clone());
    let Location { latitude, longitude, .. } = home;
    let request = AccountRequest::SignUp { handle, password, latitude, longitude, source: 0 };
    device.execute_operation(request).await
}

/// Returns `device` with a new session.
pub(super) async fn sign_in(device: &Device, login: &Login) -> Result<Device, String> {
    let (handle, password) = (login.handle.clone(), login.password.clone());
    match device.execute_operation(AccountRequest::SignIn { handle, password, source: 0 }).await {
        Ok(Response::Credentials(credentials)) => Ok(device.with_token(credentials.token)),
        result => Err(format!("signing in as {} returned {result:?}", login.handle)),
    }
}

/// Replaces the password of `login` by means of a new code, and returns the only session that remains.
async fn recover_account(
    device: &Device,
    login: &mut Login,
    password: Password,
) -> Result<Device, String> {
    let former_password = std::mem::replace(&mut login.password, password.clone());
    let creation = AccountRequest::CreateRecoveryCode { password: former_password.clone() };
    let code = match device.execute_operation(creation).await {
        Ok(Response::RecoveryCode(code)) => code,
        result => return Err(format!("creating a recovery code returned {result:?}")),
    };
    device.simulation.checks.borrow_mut().replaced_passwords.push(former_password);
    device.simulation.checks.borrow_mut().recovered_tokens.extend(device.token);
    let mut anonymous = device.clone();
    anonymous.token = None;
    let request = AccountRequest::Recover { handle: login.handle.clone(), code, password };
    let first = anonymous.execute_operation(request.clone()).await;
    match (first, anonymous.execute_operation(request).await) {
        (Ok(Response::Recovery(it)), Err(error)) if error.code == ErrorCode::InvalidCredentials => {
            Ok(device.with_token(it.credentials.token))
        }
        results => Err(format!("two recoveries with one code returned {results:?}")),
    }
}

/// Hides a new group on the session `writer`, and checks that `reader` lists it only after a message.
async fn hide_conversation(writer: &Device, reader: &Device) -> Result<(), String> {
    // The history does not know hidden conversations.
    let [writer, reader] = [writer, reader].map(|device| {
        let mut device = device.clone();
        device.is_recorded = false;
        device
    });
    let creation = ConversationRequest::CreateConversation {
        member_ids: Vec::new(),
        title: Some("Notes".into()),
    };
    let conversation_id = match writer.execute_operation(creation).await {
        Ok(Response::Conversation(group)) => group.conversation_id,
        result => return Err(format!("creating a group returned {result:?}")),
    };
    for (change, is_listed) in [
        (
            ConversationRequest::UpdateRow {
                conversation_id,
                is_hidden: Some(true),
                muted_until: None,
            },
            false,
        ),
        (
            ConversationRequest::SendMessage {
                conversation_id,
                text: "text".into(),
                options: None,
            },
            true,
        ),
    ] {
        writer
            .execute_operation(change.clone())
            .await
            .map_err(|error| format!("{change:?} failed: {error}"))?;
        let list = ConversationRequest::ListConversations {
            position: SyncPosition::Newest,
            limit: MAX_PAGE_ITEMS,
            allow_unresolved: false,
        };
        match reader.execute_operation(list).await {
            Ok(Response::Conversations(page))
                if page.items.iter().any(|it| it.conversation_id == conversation_id)
                    == is_listed => {}
            result => return Err(format!("after {change:?}, the list is {result:?}")),
        }
    }
    Ok(())
}

/// Makes one change at a time on one session, and checks its effect on a second session.
pub(super) async fn run_account_changes(simulation: &Rc<Simulation>) -> Result<(), String> {
    let Simulation { random, parameters, workload, .. } = &**simulation;
    let home = random.choose_item(&parameters.locations);
    let anonymous = Device::new(simulation, home);
    let mut login = Login { handle: "changing".into(), password: Password("password".into()) };
    sign_up(&anonymous, &login, home).await.map_err(|error| format!("sign-up failed: {error}"))?;
    let mut writer = sign_in(&anonymous, &login).await?;
    let mut round_count = 0;
    while !workload.is_stopping.get() {
        let reader = sign_in(&anonymous, &login).await?;
        let text = format!("version {}", workload.allocate_number());
        // No random draw selects this, so that other seeds keep their course until the first one.
        round_count += 1;
        if round_count % RECOVERY_ROUND_COUNT == 2 {
            hide_conversation(&writer, &reader).await?;
        }
        if round_count % RECOVERY_ROUND_COUNT == 0 {
            writer = recover_account(&writer, &mut login, Password(text)).await?;
            let result = reader.execute_operation(AccountRequest::ListSessions).await;
            if !result.as_ref().is_err_and(|error| error.code == ErrorCode::Unauthenticated) {
                return Err(format!("a session outlived a recovery, and got {result:?}"));
            }
            continue;
        }
        let (change, expected) = match (random.draw_number(0..3), reader.token) {
            (0, Some(token)) => {
                let change = AccountRequest::RevokeSession { session_id: token.session_id };
                (change, Err(ErrorCode::Unauthenticated))
            }
            (1, _) => {
                let current_password = std::mem::replace(&mut login.password, Password(text));
                simulation.checks.borrow_mut().replaced_passwords.push(current_password.clone());
                let password = login.password.clone();
                let change = AccountRequest::ChangePassword { current_password, password };
                (change, Err(ErrorCode::Unauthenticated))
            }
            _ => {
                let bio = Some(text.clone());
                (AccountRequest::UpdateProfile { display_name: None, bio }, Ok(text))
            }
        };
        let result = writer.execute_operation(change.clone()).await;
        result.map_err(|error| format!("{change:?} failed: {error}"))?;
        let result =
            reader.execute_operation(AccountRequest::GetProfile { account_id: None }).await;
        match (&result, &expected) {
            (Ok(Response::Profile(profile)), Ok(bio)) if profile.bio == *bio => {}
            (Err(error), Err(code)) if error.code == *code => {}
            _ => return Err(format!("after {change:?}, expected {expected:?}, got {result:?}")),
        }
        simulation.sleep_for(random.draw_duration(0..2000)).await;
    }
    Ok(())
}

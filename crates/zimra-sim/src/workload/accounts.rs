//! Sign-up races, and one account that keeps changing its sessions, profile and password.

use std::rc::Rc;

use zimra_orbit::Location;
use zimra_protocol::api::{AccountRequest, Password, Response};
use zimra_protocol::{AccountId, Error, ErrorCode};

use super::device::Device;
use crate::simulation::Simulation;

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

/// Makes one change at a time on one session, and checks its effect on a second session.
pub(super) async fn run_account_changes(simulation: &Rc<Simulation>) -> Result<(), String> {
    let Simulation { random, parameters, workload, .. } = &**simulation;
    let home = random.choose_item(&parameters.locations);
    let anonymous = Device::new(simulation, home);
    let mut login = Login { handle: "changing".into(), password: Password("password".into()) };
    sign_up(&anonymous, &login, home).await.map_err(|error| format!("sign-up failed: {error}"))?;
    let writer = sign_in(&anonymous, &login).await?;
    while !workload.is_stopping.get() {
        let reader = sign_in(&anonymous, &login).await?;
        let text = format!("version {}", workload.allocate_number());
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

//! Groups of the largest size, whose admin changes them in a burst and then deletes its account.
//!
//! The history has no model of a deleted account. So these requests are not recorded, and this file
//! checks their result. The other users run beside them, under all checks.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, Operation, Password, Response, Role, SyncPosition,
};
use zimra_protocol::limits::MAX_GROUP_MEMBERS;
use zimra_protocol::{AccountId, ConversationId};

use super::accounts::{Login, sign_up};
use super::device::Device;
use super::spawn_writer;
use crate::simulation::Simulation;

const GROUP_COUNT: usize = 5;
/// The admin's messages in each group.
const MESSAGE_COUNT: usize = 40;
/// The members of each group who become admins. The notices of all groups have 10 MiB for one cell.
const CHANGE_COUNT: usize = 400;
const CONCURRENT_SIGN_UP_COUNT: usize = 32;
const GRID_WIDTH: usize = 32;
const GRID_STEP_DEGREES: f64 = 0.2;
const PASSWORD: &str = "password";

#[derive(Clone)]
pub(crate) struct LargeGroups {
    admin: Device,
    members: Vec<(AccountId, Device)>,
    groups: Vec<ConversationId>,
}

impl LargeGroups {
    /// Creates the groups, whose members live in `cell_count` cells. Users live in the admin's cell
    /// and in the first of those.
    pub(crate) async fn new(
        simulation: &Rc<Simulation>,
        cell_count: usize,
    ) -> Result<Self, String> {
        let locations = &simulation.parameters.locations;
        let (home, corner) = (locations[0], locations[locations.len() - 1]);
        let (_, admin) = create_account(simulation, "group_admin".into(), home).await?;
        let sign_ups = stream::iter(1..MAX_GROUP_MEMBERS).map(|index| {
            let cell_index = index % cell_count;
            let [north, east] = [cell_index / GRID_WIDTH, cell_index % GRID_WIDTH]
                .map(|step_count| step_count as f64 * GRID_STEP_DEGREES);
            let home = Location::new(corner.latitude + north, corner.longitude + east);
            create_account(
                simulation,
                format!("member{index}"),
                home.expect("the grid is in range"),
            )
        });
        let members: Vec<_> = sign_ups.buffered(CONCURRENT_SIGN_UP_COUNT).try_collect().await?;
        let mut groups = Vec::new();
        for _ in 0..GROUP_COUNT {
            let member_ids = members.iter().map(|(account_id, _)| *account_id).collect();
            let title = Some("Large".into());
            let creation = ConversationRequest::CreateConversation { member_ids, title };
            let Response::Conversation(group) = require_success(&admin, creation).await? else {
                return Err("creating a large group returned no conversation".into());
            };
            let conversation_id = group.conversation_id;
            let send = ConversationRequest::SendMessage {
                conversation_id,
                text: "text".into(),
                options: None,
            };
            try_join_all((0..MESSAGE_COUNT).map(|_| require_success(&admin, send.clone()))).await?;
            groups.push(conversation_id);
        }
        Ok(Self { admin, members, groups })
    }

    /// Starts the changes and the deletion, a few seconds from now.
    pub(crate) fn start_burst(&self) {
        let Self { admin, members, groups } = self.clone();
        spawn_writer(&self.admin.simulation, async move |simulation| {
            simulation.sleep_for(simulation.random.draw_duration(1000..5000)).await;
            let changes = groups.iter().flat_map(|&conversation_id| {
                members[..CHANGE_COUNT].iter().map(move |&(account_id, _)| {
                    let role = Some(Role::Admin);
                    ConversationRequest::AddMember { conversation_id, account_id, role }
                })
            });
            try_join_all(changes.map(|change| require_success(&admin, change))).await?;
            let deletion = AccountRequest::DeleteAccount { password: Password(PASSWORD.into()) };
            require_success(&admin, deletion).await.map(drop)
        });
    }

    /// Waits until each member's list has every change and the admin's departure, and no message.
    pub(crate) async fn wait_for_delivery(&self) -> Result<(), String> {
        let expected = [((MESSAGE_COUNT + CHANGE_COUNT + 1) as u64, 0); GROUP_COUNT];
        let wait_for_member = async |(_, device): &(_, Device)| loop {
            let (position, limit) = (SyncPosition::Newest, GROUP_COUNT as u32);
            let list =
                ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
            if let Response::Conversations(page) = require_success(device, list).await?
                && page.items.iter().map(|row| (row.last_sequence, row.unread_count)).eq(expected)
            {
                return Ok::<_, String>(());
            }
            device.simulation.sleep_for(Duration::from_secs(1)).await;
        };
        wait_for_member(&self.members[0]).await?;
        try_join_all(self.members.iter().map(wait_for_member)).await.map(drop)
    }
}

async fn create_account(
    simulation: &Rc<Simulation>,
    handle: String,
    home: Location,
) -> Result<(AccountId, Device), String> {
    let mut device = Device::new(simulation, home);
    device.is_recorded = false;
    let login = Login { handle, password: Password(PASSWORD.into()) };
    match sign_up(&device, &login, home).await {
        Ok(Response::Credentials(it)) => Ok((it.account_id, device.with_token(it.token))),
        result => Err(format!("signing up as {} returned {result:?}", login.handle)),
    }
}

async fn require_success(
    device: &Device,
    operation: impl Into<Operation>,
) -> Result<Response, String> {
    let result = device.execute_operation(operation).await;
    result.map_err(|error| format!("a request about a large group failed: {error}"))
}

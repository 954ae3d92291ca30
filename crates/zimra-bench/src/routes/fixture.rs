//! [`Fixture`]: one account with follows, followers, blocks, posts, conversations and a group.
//!
//! Accounts are numbered round-robin over neighbouring cells. Account 0 makes the requests. It
//! follows, and is followed by, the next `follow_count` accounts, and blocks as many after those.

use std::ops::RangeInclusive;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::distr::{Alphanumeric, SampleString};
use zimra_client::{Client, Session};
use zimra_orbit::Location;
use zimra_protocol::import::ImportedAccount;
use zimra_protocol::{AccountId, ConversationId, ConversationKey, PostId, PostKey, limits};

use crate::clock;
use crate::cluster::wait_until_healthy;
use crate::local_cluster::{AccountLayout, LocalCluster};
use crate::population::{Conversation, derive_token};
use crate::preload::{BatchBuilder, HISTORY_AGE, ImportClient};

const CELL_COUNT: usize = 16;
const MESSAGE_BYTES: usize = 60;
const MAX_CONCURRENT_REQUESTS: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct InputSize {
    pub(super) name: &'static str,
    /// Also the number of followers, of blocks, and of replies to one post.
    pub(super) follow_count: u32,
    pub(super) member_count: u32,
    pub(super) conversation_count: u32,
    pub(super) message_count: u32,
    pub(super) session_count: u32,
    /// The length of each text that a timed request writes.
    pub(super) text_bytes: usize,
    pub(super) page_limit: u32,
}

impl InputSize {
    pub(super) const SMALL: Self = Self {
        name: "Small",
        follow_count: 20,
        member_count: 3,
        conversation_count: 20,
        message_count: 100,
        session_count: 2,
        text_bytes: 100,
        page_limit: limits::DEFAULT_PAGE_ITEMS,
    };
    pub(super) const LARGE: Self = Self {
        name: "Large",
        follow_count: limits::MAX_FOLLOWED_ACCOUNTS as u32,
        member_count: limits::MAX_GROUP_MEMBERS as u32,
        conversation_count: 5000,
        message_count: 1_000_000,
        session_count: 100,
        text_bytes: limits::MAX_TEXT_BYTES,
        page_limit: limits::MAX_PAGE_ITEMS,
    };
}

pub(super) struct Fixture {
    pub(super) cluster: LocalCluster,
    pub(super) size: InputSize,
    pub(super) client: Client,
    layout: AccountLayout,
}

impl Fixture {
    pub(super) async fn create(cluster: LocalCluster, size: InputSize) -> Result<Self> {
        let directory = cluster.admin.get_cluster().directory.get_root();
        let client = Client::new(&zimra_client::Cluster::open(directory)?, Location::LAGOS)?
            .with_timeout(Client::DEFAULT_TIMEOUT);
        let fixture = Self { cluster, size, client, layout: AccountLayout::new(CELL_COUNT)? };
        futures::future::try_join_all((0..CELL_COUNT).map(|it| fixture.import_cell(it))).await?;
        stream::iter(fixture.list_followers())
            .map(|number| fixture.add_block_and_reply(number))
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .try_collect::<()>()
            .await?;
        wait_until_healthy(&fixture.cluster.admin, "waiting for replication").await?;
        Ok(fixture)
    }

    pub(super) fn create_session(&self, number: u32) -> Session {
        let account = self.layout.get_account(number);
        self.client.create_session(derive_token(&self.cluster.cipher, account))
    }

    pub(super) fn get_account_id(&self, number: u32) -> AccountId {
        self.cluster.cipher.encrypt_account(self.layout.get_account(number))
    }

    /// Returns the id of the post that has the replies.
    pub(super) fn get_post_id(&self) -> PostId {
        self.cluster.cipher.encrypt_post(self.get_first_post(0))
    }

    pub(super) fn get_group_id(&self) -> ConversationId {
        self.cluster.cipher.encrypt_conversation(self.get_group())
    }

    fn get_first_post(&self, number: u32) -> PostKey {
        PostKey { author: self.layout.get_account(number), sequence: 1 }
    }

    fn get_group(&self) -> ConversationKey {
        ConversationKey::Group { creator: self.layout.get_account(0), number: 0 }
    }

    fn list_followers(&self) -> RangeInclusive<u32> {
        1..=self.size.follow_count
    }

    async fn add_block_and_reply(&self, follower: u32) -> Result<()> {
        let blocked_id = self.get_account_id(self.size.follow_count + follower);
        self.create_session(0).set_blocked(blocked_id, true).await?;
        let text = generate_text(MESSAGE_BYTES);
        self.create_session(follower).create_post(text, Some(self.get_post_id()), None).await?;
        Ok(())
    }

    async fn import_cell(&self, cell_index: usize) -> Result<()> {
        let (cell, size) = (self.layout.cells[cell_index], self.size);
        let mut builder = BatchBuilder::new(clock::get_time() - HISTORY_AGE);
        for number in self.layout.list_numbers(cell_index, 2 * size.follow_count + 1) {
            builder.push_account(self.build_account(number));
        }
        let (key, owner) = (self.get_group(), self.layout.get_account(0));
        if cell == owner.cell {
            let members = (0..size.member_count).map(|it| self.layout.get_account(it)).collect();
            let messages = (0..size.message_count).map(|_| (owner, generate_text(MESSAGE_BYTES)));
            builder.push_conversation(&Conversation { key, members }, messages);
        }
        ImportClient::new(&self.cluster.admin).import_batches(cell, builder.into_batches()).await
    }

    fn build_account(&self, number: u32) -> ImportedAccount {
        let Self { size, layout, .. } = self;
        let key = layout.get_account(number);
        let contacts = match number {
            0 => Vec::from_iter(self.list_followers()),
            _ => Vec::from_iter(self.list_followers().contains(&number).then_some(0)),
        };
        let contact_keys = Vec::from_iter(contacts.iter().map(|&it| layout.get_account(it)));
        let count_followers =
            |cell| contact_keys.iter().filter(|it| it.cell == cell).count() as u32;
        let follower_cells = layout.cells.iter().map(|&cell| (cell, count_followers(cell)));
        let peers = contacts.iter().filter(|&&peer| peer.max(number) < size.conversation_count);
        let inbox =
            peers.map(|&peer| (ConversationKey::from_pair(key, layout.get_account(peer)), 0));
        let group = (self.get_group(), size.message_count.into());
        let post_count = if number == 0 { size.page_limit } else { 1 };
        let imported_post_count = if number == 0 { 1 } else { size.page_limit };
        let feed = contacts.iter().filter(|_| number == 0).map(|&it| self.get_first_post(it));
        ImportedAccount {
            posts: (0..post_count).map(|_| generate_text(MESSAGE_BYTES)).collect(),
            following: contact_keys.iter().map(|&it| (it, imported_post_count)).collect(),
            follower_cells: follower_cells.filter(|&(_, count)| count > 0).collect(),
            feed: feed.collect(),
            inbox: inbox.chain((number < size.member_count).then_some(group)).collect(),
            ..self.cluster.build_account(key)
        }
    }
}

pub(super) fn generate_text(length_bytes: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), length_bytes)
}

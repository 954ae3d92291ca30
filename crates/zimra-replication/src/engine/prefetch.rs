//! Overlaps the cache misses of many groups.
//!
//! A busy worker has hundreds of groups, and a frame commits about one command in each of dozens.

use zimra_protocol::prefetch::{PrefetchBatch, prefetch_values};
use zimra_protocol::{GroupId, StateMachine};

use super::Engine;
use crate::disk::Completion;
use crate::message::{AppendResponse, GroupMessage, Message, Notice};

impl<M: StateMachine> Engine<M> {
    /// Starts loading the replicas of `groups` into the processor's cache.
    pub fn prefetch_replicas(&self, groups: impl Iterator<Item = GroupId>) {
        let replicas = prefetch_values(groups.filter_map(|it| Some(&**self.replicas.get(&it)?)));
        replicas.iter().for_each(|replica| replica.prefetch_allocations());
        replicas.iter().for_each(|replica| replica.prefetch_followers());
    }

    pub(super) fn prefetch_completions(&self, completions: &[Completion]) {
        self.prefetch_replicas(completions.iter().filter_map(|completion| match completion {
            Completion::AcknowledgeLocally { group, .. } => Some(*group),
            Completion::Send { .. } => None,
        }));
    }

    pub(super) fn prefetch_messages(&self, messages: &[Message]) {
        self.prefetch_commits(messages.iter().filter_map(|message| match message {
            Message::Group(group, GroupMessage::Append(append)) => {
                Some((*group, append.commit.position.index))
            }
            Message::Group(
                group,
                GroupMessage::AppendResponse(AppendResponse { outcome: Ok(last), .. }),
            ) => Some((*group, last.index)),
            _ => None,
        }));
    }

    pub(super) fn prefetch_notices(&self, notices: &[(GroupId, Notice)]) {
        self.prefetch_commits(notices.iter().filter_map(|(group, notice)| match notice {
            Notice::Commit(commit) => Some((*group, commit.position.index)),
            _ => None,
        }));
    }

    /// Starts loading what each group accesses if it commits up to the index given with it.
    fn prefetch_commits(&self, commits: impl Iterator<Item = (GroupId, u64)> + Clone) {
        // Each step moves batches of over a kilobyte, even empty ones, and most frames commit nothing.
        if commits.clone().next().is_none() {
            return;
        }
        self.prefetch_replicas(commits.clone().map(|(group, _)| group));
        let mut commands = PrefetchBatch::new();
        for (group, index) in commits {
            if let Some(replica) = self.replicas.get(&group) {
                replica.collect_unprefetched(index, &mut commands);
            }
        }
        if !commands.is_empty() {
            M::prefetch_commands(&commands);
        }
    }
}

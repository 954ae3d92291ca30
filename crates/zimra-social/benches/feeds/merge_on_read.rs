//! A prototype of merging on read. The replicas store one arrival log for each followed author,
//! and the holder materializes a feed when its reader first loads it.
//!
//! It omits unfollows, backfill, deletions and copy-on-write, so its costs are lower bounds.

use std::collections::{BinaryHeap, VecDeque};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey, codec};
use zimra_social::publishing::{FeedPage, FeedRange, PostVersion};

use crate::Design;

#[derive(Serialize, Deserialize)]
struct ArrivalLog {
    newest: PostKey,
    /// The cell-wide positions of the author's newest posts, oldest first.
    positions: SmallVec<[u32; 4]>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MergingCell {
    logs: Vec<ArrivalLog>,
    /// For each account, the indexes in `logs` of the authors that it follows.
    following: Vec<Box<[u32]>>,
    newest_position: u32,
    #[serde(skip)]
    log_indexes: FxHashMap<AccountKey, u32>,
    #[serde(skip)]
    new_arrivals: Vec<(u32, u32, PostKey)>,
    /// The materialized feeds, newest first.
    #[serde(skip)]
    feeds: FxHashMap<u32, VecDeque<(u32, PostKey)>>,
    #[serde(skip)]
    online_followers: FxHashMap<u32, SmallVec<[u32; 4]>>,
}

impl MergingCell {
    fn merge_logs(&self, index: u32) -> VecDeque<(u32, PostKey)> {
        let get_arrival = |log_index: u32, age: u32| {
            let positions = &self.logs[log_index as usize].positions;
            Some((*positions.iter().nth_back(age as usize)?, log_index, age))
        };
        let following = self.following[index as usize].iter();
        let mut heap: BinaryHeap<_> = following.filter_map(|&log| get_arrival(log, 0)).collect();
        let mut feed = VecDeque::with_capacity(MAX_FEED_ENTRIES);
        while feed.len() < MAX_FEED_ENTRIES
            && let Some((position, log_index, age)) = heap.pop()
        {
            let newest = self.logs[log_index as usize].newest;
            feed.push_back((position, PostKey { sequence: newest.sequence - age, ..newest }));
            heap.extend(get_arrival(log_index, age + 1));
        }
        feed
    }
}

impl Design for MergingCell {
    fn from_follows(following: &[Vec<AccountKey>]) -> Self {
        let mut cell = Self::default();
        for authors in following {
            let intern_author = |&author| {
                *cell.log_indexes.entry(author).or_insert_with(|| {
                    let newest = PostKey { author, sequence: 0 };
                    cell.logs.push(ArrivalLog { newest, positions: SmallVec::new() });
                    cell.logs.len() as u32 - 1
                })
            };
            let log_indexes = authors.iter().map(intern_author).collect();
            cell.following.push(log_indexes);
        }
        cell
    }

    fn apply_posts(&mut self, posts: &[PostKey]) {
        self.new_arrivals.clear();
        for &post in posts {
            self.newest_position += 1;
            let log_index = self.log_indexes[&post.author];
            let log = &mut self.logs[log_index as usize];
            log.newest = post;
            log.positions.push(self.newest_position);
            self.new_arrivals.push((log_index, self.newest_position, post));
        }
    }

    fn notify_readers(&mut self) {
        for &(log_index, position, post) in &self.new_arrivals {
            for follower in self.online_followers.get(&log_index).into_iter().flatten() {
                let feed = self.feeds.get_mut(follower).unwrap();
                feed.truncate(MAX_FEED_ENTRIES - 1);
                feed.push_front((position, post));
            }
        }
    }

    /// Drops the arrivals that are in no follower's newest `MAX_FEED_ENTRIES`.
    fn collect_garbage(&mut self) {
        let mut horizons = vec![u32::MAX; self.logs.len()];
        for (index, log_indexes) in (0..).zip(&self.following) {
            let horizon = self.merge_logs(index).back().map_or(u32::MAX, |&(position, _)| position);
            for &log_index in log_indexes {
                horizons[log_index as usize] = horizons[log_index as usize].min(horizon);
            }
        }
        for (log, horizon) in self.logs.iter_mut().zip(horizons) {
            log.positions.retain(|position| *position >= horizon);
        }
    }

    fn encode_checkpoint(&self) -> Vec<Bytes> {
        let mut buffer = Vec::new();
        codec::encode_into(self, &mut buffer);
        vec![buffer.into()]
    }

    fn load_checkpoint(chunks: &[Bytes]) -> Self {
        let mut cell: Self = codec::decode(&chunks[0]).unwrap();
        cell.log_indexes = cell.logs.iter().map(|log| log.newest.author).zip(0..).collect();
        cell
    }

    fn select_page(&mut self, index: u32, range: FeedRange) -> FeedPage {
        if !self.feeds.contains_key(&index) {
            self.feeds.insert(index, self.merge_logs(index));
            for &log_index in &self.following[index as usize] {
                self.online_followers.entry(log_index).or_default().push(index);
            }
        }
        let boundary = if let FeedRange::Since(boundary) = range { boundary } else { 0 };
        let unseen = self.feeds[&index].iter().take_while(|entry| u64::from(entry.0) > boundary);
        FeedPage {
            items: unseen.take(20).map(|&(_, post)| PostVersion { post, revision: 0 }).collect(),
            older_boundary: None,
            newer_boundary: self.newest_position.into(),
            has_more: false,
        }
    }
}

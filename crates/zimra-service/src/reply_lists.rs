//! Brings the header of an evicted reply list back into its cell, on that cell's holder.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use zimra_protocol::{Error, PostKey};
use zimra_social::streams::{Record, RestoreReplyList, StreamKey, build_header_record};

use crate::{Service, archive};

/// The headers that one round trip of a scan reads. Each has about 50 bytes.
const SCAN_RECORD_COUNT: u64 = 4096;
/// A lookup that takes longer than the longest round trip is late.
const SCAN_DELAY: Duration = Duration::from_millis(300);

impl Service {
    /// Returns the length of the reply list of `post`, whose header is then in its cell.
    pub(crate) async fn restore_reply_list(&self, post: PostKey) -> Result<u64, Error> {
        let stream = StreamKey::Replies(post);
        loop {
            {
                let streams = &self.host.read_cell(post.author.cell)?.streams;
                if !streams.may_be_evicted(stream) {
                    return Ok(streams.get_last_sequence(stream));
                }
            }
            let command = self.find_newest_header(post).await?;
            self.propose_command(post.author.cell, command).await?;
        }
    }

    /// The key index keeps only the last eviction of a list. If a forced recovery lost that one, a scan
    /// finds the last that survived. The index needs two holders, so a scan also replaces a late lookup.
    async fn find_newest_header(&self, post: PostKey) -> Result<RestoreReplyList, Error> {
        let (headers, probe) = (StreamKey::ReplyHeaders(post.author), build_header_record(post));
        let lookup = async {
            match self.find_key(headers, &probe).await? {
                (Some((_, None)), _) => self.scan_headers(post).await,
                (found, last) => Ok((found.and_then(|(_, record)| record), last)),
            }
        };
        let scan = self.sleep_for(SCAN_DELAY).then(|()| self.scan_headers(post));
        let (record, checked_sequence) =
            select_ok([lookup.boxed_local(), scan.boxed_local()]).await?.0;
        let mut command = RestoreReplyList { post, record, checked_sequence };
        if self.host.read_cell(post.author.cell)?.streams.find_tail_key(headers, &probe).is_none() {
            // An archived header can be lost with its batch, while earlier batches have its records.
            let record_count = archive::count_replies(self, post).await?;
            command.cover_records(record_count, self.host.get_time().wall);
        }
        Ok(command)
    }

    /// Returns the newest header of `post`, and the last sequence number that was searched.
    async fn scan_headers(&self, post: PostKey) -> Result<(Option<Record>, u64), Error> {
        let (headers, probe) = (StreamKey::ReplyHeaders(post.author), build_header_record(post));
        let checked_sequence =
            self.host.read_cell(post.author.cell)?.streams.get_last_sequence(headers);
        let (mut record, mut last) = (None, checked_sequence);
        while record.is_none() && last > 0 {
            let previous = last.saturating_sub(SCAN_RECORD_COUNT);
            let records = self.read_records(headers, previous + 1..=last).await?.into_iter();
            record = records.map(|(_, record)| record).rfind(|record| record.has_same_key(&probe));
            last = previous;
        }
        Ok((record, checked_sequence))
    }
}

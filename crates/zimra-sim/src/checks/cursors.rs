//! [`ExpiredCursors`]: a feed cursor may expire only once a full feed of entries follows it.
//!
//! The reader's next load of the newest page shows how many do. The final reads include one.

use zimra_protocol::api::{Operation, PostRequest, Response, SyncPosition};
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, CursorKind, ErrorCode, IdCipher, Timestamp};
use zimra_service::PagePosition;

use super::Attempt;

struct Expiry {
    reader: AccountKey,
    time: Timestamp,
    /// The lowest position of the feed's newest entry that explains the expiry.
    required_position: u64,
}

#[derive(Default)]
pub(super) struct ExpiredCursors(Vec<Expiry>);

impl ExpiredCursors {
    /// Records an expiry, or checks those that ended before `attempt` started.
    pub(super) fn check_attempt(
        &mut self,
        cipher: &IdCipher,
        reader: AccountKey,
        attempt: &Attempt,
        end: Timestamp,
    ) -> Result<(), String> {
        use SyncPosition::{Before, Newest, Since};
        let Operation::Post(PostRequest::GetFeed { position, .. }) = attempt.request.operation
        else {
            return Ok(());
        };
        let decrypt_cursor = |cursor| {
            (cipher.decrypt_cursor(CursorKind::Feed, reader, cursor))
                .map(|bits| PagePosition::from_bits(bits).boundary)
                .map_err(|code| format!("an issued feed cursor gives {code:?}"))
        };
        match (position, &attempt.result) {
            // Such a cursor names a post instead of a position, and expires with that post.
            (Before(cursor), _)
                if cipher.decrypt_cursor(CursorKind::EvictedPosts, reader, cursor).is_ok() => {}
            (Before(cursor) | Since(cursor), Some(Err(error)))
                if error.code == ErrorCode::CursorExpired =>
            {
                let first_position = decrypt_cursor(cursor)? + u64::from(position == Since(cursor));
                let required_position = first_position + MAX_FEED_ENTRIES as u64;
                self.0.push(Expiry { reader, time: end, required_position });
            }
            (Newest, Some(Ok(Response::Feed(page)))) => {
                let newest_position = decrypt_cursor(page.since_cursor)?;
                let is_earlier = |it: &mut Expiry| it.reader == reader && it.time <= attempt.start;
                for Expiry { required_position, .. } in self.0.extract_if(.., is_earlier) {
                    if newest_position < required_position {
                        return Err(format!(
                            "a cursor of {reader:?} expired in a feed of {newest_position} \
                             entries, expected at least {required_position}"
                        ));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::api::{FeedPage, Request};
    use zimra_protocol::codec::Encoded;
    use zimra_protocol::{CellId, Error, SatelliteId, WorkerAddress};

    use super::*;

    const READER: AccountKey = AccountKey { cell: CellId(1), index: 0 };

    fn build_attempt(position: SyncPosition, result: Result<Response, Error>) -> Attempt {
        let operation = PostRequest::GetFeed { position, limit: 1 }.into();
        Attempt {
            device: 0,
            address: WorkerAddress { satellite: SatelliteId(0), worker: 0 },
            start: Timestamp(0),
            request: Request { token: None, idempotency_key: None, operation },
            result: Some(result),
            has_timed_out: false,
        }
    }

    #[test]
    fn expiry_is_a_violation_unless_a_full_feed_follows_the_cursor() {
        let cipher = IdCipher::new(Default::default());
        let encrypt_cursor = |position| cipher.encrypt_cursor(CursorKind::Feed, READER, position);
        let cursor = encrypt_cursor(10);
        for (position, newest_position, is_valid) in [
            (SyncPosition::Before(cursor), 209, false),
            (SyncPosition::Before(cursor), 210, true),
            (SyncPosition::Since(cursor), 210, false),
            (SyncPosition::Since(cursor), 211, true),
        ] {
            let page = FeedPage {
                items: Encoded::new(&Vec::new()),
                next_cursor: None,
                since_cursor: encrypt_cursor(newest_position),
                has_more: false,
                removed_post_ids: Vec::new(),
            };
            let mut cursors = ExpiredCursors::default();
            let results = [
                build_attempt(position, Err(ErrorCode::CursorExpired.into())),
                build_attempt(SyncPosition::Newest, Ok(Response::Feed(page))),
            ]
            .map(|attempt| cursors.check_attempt(&cipher, READER, &attempt, Timestamp(0)).is_ok());
            assert_eq!(results, [true, is_valid], "{position:?} in a feed of {newest_position}");
        }
    }
}

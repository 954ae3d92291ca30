"""The checker. A check is a pure function of a history that yields its violations."""

from collections.abc import Callable, Iterator

from ..history import History
from . import conversations, feeds, names, registers, replies, writes

Check = Callable[[History], Iterator[str]]

SAFETY_CHECKS: list[Check] = [
    writes.check_durability,
    writes.check_stored_texts,
    writes.check_retries,
    writes.check_deletions,
    writes.check_copy_counts,
    writes.check_leases,
    conversations.check_total_order,
    conversations.check_message_pages,
    conversations.check_memberships,
    conversations.check_monotonic_positions,
    conversations.check_rows,
    conversations.check_unread_lag,
    conversations.check_unresolved_rows,
    conversations.check_deletion_events,
    conversations.check_event_streams,
    feeds.check_feed_delivery,
    feeds.check_follow_deliveries,
    feeds.check_feed_pages,
    feeds.check_removed_posts,
    feeds.check_monotonic_feeds,
    feeds.check_reply_lists,
    names.check_titles,
    names.check_display_names,
    registers.check_profile_reads,
    registers.check_account_lists,
    registers.check_blocks,
    registers.check_feed_authors,
    replies.check_statuses,
    replies.check_revocations,
    replies.check_secrets,
]
TIMING_CHECKS: list[Check] = [
    replies.check_write_latency,
    feeds.check_feed_lag,
]

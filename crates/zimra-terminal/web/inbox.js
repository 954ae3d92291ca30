// The user's conversations, kept current by the event stream.

import { ApiError, loadResource, waitForRetry } from "./api.js";
import { Emitter } from "./dom.js";
import { readEvents } from "./event-stream.js";
import { isOwnAccount } from "./session.js";

const MAX_RECONNECT_DELAY_MS = 3000;

export const inboxChanged = new Emitter();
/** @type {Emitter<boolean>} */
export const connectivityChanged = new Emitter();
/** @type {Emitter<Message>} */
export const messageReceived = new Emitter();
/** @type {Emitter<{conversation_id: string, deleted_sequence: number}>} */
export const messageDeleted = new Emitter();

/** @type {Map<string, Conversation>} */
export const conversations = new Map();
/**
 * The cursor of the conversations that are not loaded yet.
 * @type {string | null}
 */
export let nextCursor = null;
/** @type {Promise<SyncList<Conversation>> | undefined} */
let firstPage;
/**
 * The conversations that are being loaded, and whether each has changed since its request began.
 * @type {Map<string, boolean>}
 */
const pendingLoads = new Map();

/** Loads the first page, once. Whatever happens after it resolves arrives as an event. */
export function loadInbox() {
  return (firstPage ??= loadNextPage());
}

/** @returns {Promise<SyncList<Conversation>>} */
export async function loadNextPage() {
  const cursorQuery = nextCursor ? `&cursor=${nextCursor}` : "";
  const page = await loadResource(`/conversations?allow_unresolved=true${cursorQuery}`);
  for (const conversation of page.items) {
    if (conversation.kind === "unresolved") {
      // Its numbers are null. A merge never lowers one, so 0 keeps what is known.
      Object.assign(conversation, { kind: "unavailable", last_sequence: 0, read_sequence: 0 });
    }
    mergeConversation(conversation);
    if (conversation.kind === "unavailable") loadConversation(conversation.conversation_id);
  }
  nextCursor = page.next_cursor;
  inboxChanged.emit();
  return page;
}

/**
 * Loads one conversation with its members. One request runs at a time, so no reply overtakes another.
 * @param {string} conversationId
 */
export async function loadConversation(conversationId) {
  const isPending = pendingLoads.has(conversationId);
  pendingLoads.set(conversationId, true);
  if (isPending) return;
  try {
    while (pendingLoads.get(conversationId)) {
      pendingLoads.set(conversationId, false);
      mergeConversation(await loadResource(`/conversations/${conversationId}`));
      inboxChanged.emit();
    }
  } finally {
    pendingLoads.delete(conversationId);
  }
}

/** @param {Conversation} conversation */
export function countUnread(conversation) {
  return Math.max(0, conversation.last_sequence - conversation.read_sequence);
}

/** Applies events for the life of the page, and resumes after the last one on every reconnect. */
export async function followEvents() {
  let since = (await loadInbox()).since_cursor;
  for (;;) {
    try {
      for await (const { id, name, data } of readEvents(since, () =>
        connectivityChanged.emit(true),
      )) {
        applyEvent(name, data);
        since = id;
      }
    } catch (error) {
      if (error instanceof ApiError && error.code === "cursor_expired") return location.reload();
      if (!(error instanceof ApiError && error.isRetryable)) throw error;
    }
    connectivityChanged.emit(false);
    await waitForRetry(MAX_RECONNECT_DELAY_MS * Math.random());
  }
}

/**
 * @param {string} name
 * @param {any} data
 */
function applyEvent(name, data) {
  if (name === "error") throw new ApiError(data);
  const conversation = conversations.get(data.conversation_id);
  if (name === "message") messageReceived.emit(data);
  if (data.deleted_sequence) messageDeleted.emit(data);
  if (conversation && name === "read") {
    mergeConversation({ ...conversation, read_sequence: data.sequence });
  } else if (conversation && data.kind === "text" && !followsGap(conversation, data)) {
    mergeConversation({
      ...conversation,
      last_message: data,
      last_sequence: data.sequence,
      read_sequence: isOwnAccount(data.sender_id) ? data.sequence : 0,
    });
  } else {
    // Not awaited, so that one unreachable conversation delays no other.
    loadConversation(data.conversation_id);
  }
  inboxChanged.emit();
}

/**
 * A forced recovery skips sequence numbers, and only the server knows how many of them are unread.
 * @param {Conversation} conversation
 * @param {Message} message
 */
function followsGap(conversation, message) {
  return message.sequence > conversation.last_sequence + 1;
}

/**
 * Stores `update`, except where an event has overtaken it.
 * @param {Conversation} update
 */
function mergeConversation(update) {
  const known = conversations.get(update.conversation_id) ?? update;
  if (update.kind === "unavailable" && known !== update) return;
  const isKnownNewer =
    known.last_sequence > update.last_sequence ||
    (known.last_sequence === update.last_sequence && known.last_message?.kind === "deleted");
  const { last_message, last_sequence } = isKnownNewer ? known : update;
  const read_sequence = Math.max(known.read_sequence, update.read_sequence);
  conversations.set(update.conversation_id, {
    ...known,
    ...update,
    last_message,
    last_sequence,
    read_sequence,
  });
}

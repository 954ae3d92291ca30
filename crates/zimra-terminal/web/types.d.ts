// The parts of the HTTP API's results that the web client uses. Only the type checker reads this.

interface Credentials {
	account_id: string;
	session_id: string;
	token: string;
}

interface Problem {
	status: number;
	code: string;
	detail?: string;
	field?: string;
	retry_after_ms?: number;
}

interface List<T> {
	items: T[];
	next_cursor: string | null;
}

interface SyncList<T> extends List<T> {
	since_cursor: string;
	has_more: boolean;
}

interface Feed extends SyncList<Post> {
	removed_post_ids: string[];
}

interface Account {
	account_id: string;
	handle: string;
	display_name: string;
}

interface Profile extends Account {
	bio: string;
	follower_count: number;
	following_count: number;
	post_count: number;
	following: boolean;
	blocked: boolean;
	avatar?: Media;
}

interface Post {
	post_id: string;
	author: Account;
	text: string;
	reply_to: string | null;
	repost_of?: string;
	parent?: ReferencedPost;
	original?: ReferencedPost;
	counts?: PostCounts;
	attachments?: Attachment[];
	created_at: string;
}

type ReferencedPost = Omit<Post, "reply_to"> & {is_truncated: boolean};

type PostCounts = {like_count: number; repost_count: number; reply_count: number; version: number};

/** A like, its removal or a repost by the user. */
type Act = {targetId: string; isSet: boolean; repostId?: string; time: number};

interface NotificationItem {
	sequence: number;
	kind: "reply" | "mention" | "follow" | "like" | "repost";
	actor: Account;
	actor_count: number;
	post_id: string | null;
	post?: Post;
	created_at: string;
}

interface NotificationList extends List<NotificationItem> {
	last_sequence: number;
	read_sequence: number;
	unread_count: number;
}

interface Media {
	media_id: string;
	content_type: string;
	byte_count: number;
}

type FileDetails = {width?: number; height?: number; duration_ms?: number; description?: string};

type Attachment = Media & FileDetails;

interface Upload {
	upload_id: string;
	missing_ranges: {offset: number; byte_count: number}[];
	media: Media | null;
}

type Capabilities = {content_types: string[]};

type PreparedFile = {blob: Blob; details: FileDetails};

/**
 * A file of a draft or of the outbox, whose bytes are in the browser's cache. `key` is the idempotency
 * key of its upload. In a draft, it lacks `details` until it is stored.
 */
type StoredFile = {key: string; type: string; details?: FileDetails};

type SaveFile = (file: PreparedFile) => Promise<void>;

type PrepareFile = (source: File, maxEdgePx?: number) => Promise<PreparedFile>;

/** What the user has composed on a screen. An `edit` covers the other parts until it ends. */
interface Draft {
	text: string;
	files: StoredFile[];
	quotedSequence?: number;
	edit?: {sequence: number; text: string; hasFiles: boolean};
}

type RenderFileButton = (
	label: string,
	accept: string,
	handleFile: (file: File) => unknown,
) => HTMLElement;

interface Member extends Account {
	role: "member" | "admin";
}

interface Conversation {
	conversation_id: string;
	kind: "direct" | "group" | "unavailable" | "unresolved";
	title?: string;
	peer?: Account;
	last_message: Message | null;
	last_sequence: number;
	read_sequence: number;
	unread_count: number;
	peer_delivered_sequence?: number;
	peer_read_sequence?: number;
	members?: Member[];
	state: "active" | "request" | "hidden";
	muted_until?: string;
}

interface Message {
	conversation_id: string;
	sequence: number;
	kind:
		| "text"
		| "deleted"
		| "member_added"
		| "member_removed"
		| "role_changed"
		| "title_changed"
		| "edit"
		| "reaction"
		| "deleted_annotation";
	sender_id: string;
	sender?: Account;
	text: string | null;
	created_at: string;
	idempotency_key?: string;
	attachments?: Attachment[];
	account_id?: string;
	role?: string;
	title?: string;
	reply_to_sequence?: number;
	target_sequence?: number;
	withheld?: true;
	emoji?: string;
	edit?: Edit;
	reactions?: Reaction[];
}

/** A write that no satellite has acknowledged yet. */
interface OutboxEntry {
	key: string;
	/** Orders the entries, whatever the device's clock does. Version 0.3.0 stored none. */
	position?: number;
	/** A post or message has neither this nor `label`. */
	method?: string;
	/** Names a change for the user. */
	label?: string;
	path: string;
	body?: {
		text?: string;
		title?: string;
		display_name?: string;
		bio?: string;
		comment?: string;
		emoji?: string;
		reply_to?: string;
		repost_of?: string;
		reply_to_sequence?: number;
		read_sequence?: number;
	};
	files?: StoredFile[];

	/** The key that replaces `key` if the user's retry proves that `key` stored nothing. */
	nextKey?: string;
	/** Why the write was refused permanently. */
	refusal?: string;
}

type SendChange = (
	label: string,
	method: string,
	path: string,
	body?: object,
	files?: StoredFile[],
) => Promise<boolean>;

/** An entry that may lack its key. */
type Write = Omit<OutboxEntry, "key"> & {key?: string};

interface StreamEvent {
	/** The cursor after the event. */
	id: string;
	name: string;
	data: any;
}

/** What the tab that reads the event stream tells the others. */
interface Announcement {
	tabId: string;
	/** A tab that is closing sends only its `tabId`. */
	cursor?: string;
	connectivity: Connectivity;
	/** The event that follows `cursor`. */
	event?: StreamEvent;
}

interface Edit {
	sequence: number;
	text: string;
}

interface Reaction {
	sequence: number;
	account_id: string;
	/** A removal has none. */
	emoji?: string;
}

interface PositionUpdate {
	conversation_id: string;
	delivered_sequence: number;
	read_sequence: number;
}

/** Everything that the element of a message shows. */
interface BubbleState {
	message: Message;
	text: string;
	senderName: string;
	quote?: string;
	receipt: "Sent" | "Delivered" | "Read" | false;
	isEditable: boolean;
	isDeletable: boolean;
	hasPicker: boolean;
	hasUnsentChange: boolean;
	canWrite: boolean;
}

interface BubbleActions {
	startReply(message: Message): void;
	startEdit(message: Message): void;
	togglePicker(sequence: number): void;
}

interface RequestOptions {
	/** Receives the response as it arrives. The call then has no result. */
	handleText?: (text: string) => void;
	/** Like `handleText`. */
	handleBytes?: (bytes: Uint8Array<ArrayBuffer>) => void;
	/** The `Range` header. */
	range?: string;
	key?: string;
	/** Replaces the session's token. */
	token?: string;
	signal?: AbortSignal;
	keepalive?: boolean;
}

/** `properties` that are a string are the `className`. */
type CreateElement = <Tag extends keyof HTMLElementTagNameMap>(
	tag: Tag,
	properties?: Partial<HTMLElementTagNameMap[Tag]> | string,
	...children: (Node | string | false | null | undefined)[]
) => HTMLElementTagNameMap[Tag];

type RenderButton = (
	label: string,
	className: string,
	handleClick: () => unknown,
) => HTMLButtonElement;

type RenderConfirmedButton = (
	label: string,
	question: string,
	handleClick: () => unknown,
) => HTMLButtonElement;

type RenderHeader = (
	title: Node | string,
	options?: {backUrl?: string; action?: Node},
) => HTMLElement;

type RenderField = (label: string, properties: Partial<HTMLInputElement>) => HTMLElement;

type RenderPasswordField = (label: string, name: string, autocomplete: AutoFill) => HTMLElement;

type RenderForm = (
	className: string,
	handleSubmit: (fields: Record<string, string>) => unknown,
	...children: Node[]
) => HTMLFormElement;

type RenderComposer = (
	placeholder: string,
	buttonLabel: string,
	signal: AbortSignal,
	handleDraft: (draft: Draft) => unknown,
) => HTMLFormElement;

type RenderPendingEntries = (
	signal: AbortSignal,
	isShown: (entry: OutboxEntry) => unknown,
	refresh: () => Promise<void>,
) => HTMLElement;

type AppendPage = <T>(
	list: HTMLElement,
	path: string,
	renderItem: (item: T) => Node,
	signal: AbortSignal,
) => Promise<void>;

type LoadPosts = (
	path: string,
	minCount: number,
	signal: AbortSignal,
) => Promise<Feed | null | undefined>;

type CallApi = (
	method: string,
	path: string,
	body?: object,
	options?: RequestOptions,
) => Promise<any>;

type RenderAccount = (account: Account, ...trailing: (Node | false)[]) => HTMLElement;

type RenderRelation = (account: Account, path: "/following" | "/blocks") => HTMLElement;

type RenderEntry = (entry: OutboxEntry, tag: "article" | "div", className?: string) => HTMLElement;

type RenderAvatar = (name: string, colourSeed: string) => HTMLElement;

type RenderActions = (
	profile: Profile,
	arePostsHidden: boolean,
	signal: AbortSignal,
	loadCard: () => Promise<void>,
) => HTMLElement;

type RenderBubble = (
	state: BubbleState,
	actions: BubbleActions,
	previous?: HTMLElement,
) => HTMLElement;

type ReadEvents = (
	since: string,
	signal: AbortSignal,
	handleEvent: (event: StreamEvent) => void,
) => Promise<void>;

type RestorePosition = (url: string, area: Element, signal: AbortSignal) => void;

interface WorkerScope {
	addEventListener(type: string, listener: (event: any) => void): void;
	skipWaiting(): Promise<void>;
	clients: {claim(): Promise<void>; openWindow(url: string): Promise<unknown>};
	registration: ServiceWorkerRegistration;
}

type Deletion = {conversation_id: string; deleted_sequence: number};

type ScrollPosition = {itemId: string; topPx: number; itemCount: number};

/** The lowest `rank` goes first. */
type EnqueueCall = <T>(call: () => Promise<T>, rank?: number) => Promise<T>;

type Connectivity = "online" | "offline" | "suspended";

/** Builds the elements of a screen. `signal` aborts when the user leaves it. */
type View = (signal: AbortSignal, id: string) => Node[];

/** What the terminal prepends to the service worker. */
declare const FILES: {version: string; paths: string[]};

type UrlPolicy = {createScriptURL: (url: string) => string};
declare var trustedTypes: {createPolicy(name: string, rules: UrlPolicy): UrlPolicy} | undefined;

type Bytes = Uint8Array<ArrayBuffer>;

/** A box of an MP4 file. Its header is at `offset`, and its content between `start` and `end`. */
type Box = {name: string; offset: number; start: number; end: number};

// An account that a test drives through the HTTP API.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

export const PASSWORD = "correct horse";
const RETRY_TIMEOUT_MS = 30_000;

export class ApiUser {
  /** Creates an account at the terminal `url`. Its display name is its capitalized handle. */
  static async signUp(url, handle) {
    const user = Object.assign(new ApiUser(), { url, handle });
    user.credentials = await user.callApi("POST", "/accounts", { handle, password: PASSWORD });
    user.id = user.credentials.account_id;
    const display_name = handle[0].toUpperCase() + handle.slice(1);
    await user.callApi("PATCH", "/accounts/me", { display_name });
    return user;
  }

  sendRequest(method, path, body, key = randomUUID()) {
    const headers = { "Idempotency-Key": key };
    if (this.credentials) headers.Authorization = `Bearer ${this.credentials.token}`;
    return fetch(`${this.url}/v1${path}`, { method, headers, body: JSON.stringify(body) });
  }

  /** Returns the result of a request that must succeed, after the retries that the API asks for. */
  async callApi(method, path, body) {
    const [key, deadline] = [randomUUID(), Date.now() + RETRY_TIMEOUT_MS];
    for (;;) {
      const response = await this.sendRequest(method, path, body, key);
      const text = await response.text();
      if (response.ok) return text && JSON.parse(text);
      const canRetry = [429, 503].includes(response.status) && Date.now() < deadline;
      assert.ok(canRetry, `${method} ${path} returned ${text}`);
      await sleep(JSON.parse(text).retry_after_ms);
    }
  }

  /** Returns the id of the new post. */
  async createPost(text, reply_to) {
    return (await this.callApi("POST", "/posts", { text, reply_to })).post_id;
  }

  /** Returns the id of a group or, without `title`, of a direct conversation. */
  async createConversation(members, title) {
    const body = { member_ids: members.map(({ id }) => id), title };
    return (await this.callApi("POST", "/conversations", body)).conversation_id;
  }

  sendMessage(conversationId, text) {
    return this.callApi("POST", `/conversations/${conversationId}/messages`, { text });
  }

  async listMessageTexts(conversationId) {
    const { items } = await this.callApi("GET", `/conversations/${conversationId}/messages`);
    return items.map(({ text }) => text);
  }
}

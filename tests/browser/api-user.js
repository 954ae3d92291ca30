// An account that a test drives through the HTTP API.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";

import { waitUntil } from "./harness.js";

export const PASSWORD = "correct horse";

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

  /** Returns the result of a request that must succeed. Like any app, it repeats one that is shed. */
  async callApi(method, path, body) {
    const key = randomUUID();
    let response, text;
    await waitUntil(`${method} ${path} is not shed`, async () => {
      response = await this.sendRequest(method, path, body, key);
      text = await response.text();
      return response.status !== 503 || JSON.parse(text).code !== "overloaded";
    });
    assert.ok(response.ok, `${method} ${path} returned ${text}`);
    return text && JSON.parse(text);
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

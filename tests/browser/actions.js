// What a user does on the screens of the web client.

import { join } from "node:path";

import { PASSWORD } from "./api-user.js";

export const PHOTO_PATH = join(import.meta.dirname, "../../docs/images/web-client.png");

export function chooseFile(page, file) {
  return page.locator("input[type=file]").setInputFiles(file);
}

export function clickButton(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

export function clickLink(page, name) {
  return page.getByRole("link", { name }).click();
}

export async function openTab(page, name) {
  await clickLink(page.getByRole("navigation"), name);
  await page.getByRole("heading", { name }).waitFor();
}

export async function signIn(page, handle, buttonName, password = PASSWORD) {
  await page.getByLabel("Handle").fill(handle);
  await page.getByLabel("Password").fill(password);
  await clickButton(page, buttonName);
}

export async function setName(page, name) {
  await openTab(page, "Profile");
  await page.getByLabel("Name").fill(name);
  await clickButton(page, "Save");
  await page.locator(".profile .name").getByText(name).waitFor();
}

export async function findAccount(page, handle) {
  await openTab(page, "People");
  await page.getByLabel("Handle").fill(handle);
  await clickButton(page, "Find");
}

export async function submitText(page, text) {
  await page.locator("textarea").fill(text);
  await page.keyboard.press("Enter");
}

/** Waits until `count` stored messages are shown, and returns the text of all that are. */
export async function readMessages(page, count) {
  const texts = page.getByRole("log").locator(".text");
  await texts.nth(count - 1).waitFor();
  return texts.allTextContents();
}

/** Clicks the button `name` in `container`, and gives its confirmation the `answer`. */
export async function clickAndAnswer(page, container, name, answer) {
  const answered = page.waitForEvent("dialog").then((dialog) => dialog[answer]());
  await Promise.all([answered, clickButton(container, name)]);
}

/** Waits for the views that load in the background, which a user's page has long had, and disconnects. */
export async function goOffline(page) {
  await page.evaluate(
    (names) => Promise.all(names.map((name) => import(`/views/${name}.js`))).then(() => {}),
    ["feed", "chats", "chat", "profile"],
  );
  await page.context().setOffline(true);
}

// The credentials of this browser. They are fixed for the life of the page: a change reloads it.

const STORAGE_KEY = "zimra.credentials";

/** @type {Credentials | null} */
export const credentials = JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "null");

/** @param {Credentials | null} value */
export function replaceCredentials(value) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(value));
  location.replace("/");
}

/** @param {string | undefined} accountId */
export function isOwnAccount(accountId) {
  return accountId === credentials?.account_id;
}

// Another tab signed in or out.
addEventListener("storage", (event) => {
  if (event.key === STORAGE_KEY) location.replace("/");
});

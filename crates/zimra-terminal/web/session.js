// The credentials of this browser. They are fixed for the life of the page: a change reloads it.

const STORAGE_KEY = "zimra.credentials";
const storedText = localStorage.getItem(STORAGE_KEY);
const controller = new AbortController();

/** @type {Credentials | null} */
export const credentials = JSON.parse(storedText ?? "null");
/** Aborts when the page's credentials become obsolete. The reload that follows may take long. */
export const sessionSignal = controller.signal;

/** @param {Credentials | null} value */
export function replaceCredentials(value) {
  // A page that is obsolete must not sign out whoever signed in after it.
  if (value || !isObsolete()) localStorage.setItem(STORAGE_KEY, JSON.stringify(value));
  endSession();
}

/** @param {string | undefined} accountId */
export function isOwnAccount(accountId) {
  return accountId === credentials?.account_id;
}

function isObsolete() {
  return localStorage.getItem(STORAGE_KEY) !== storedText;
}

function endSession() {
  controller.abort();
  sessionStorage.clear();
  location.replace("/");
}

// Another tab signed in or out, or the page returned from the back/forward cache.
for (const type of ["storage", "pageshow"]) {
  addEventListener(type, () => isObsolete() && endSession());
}

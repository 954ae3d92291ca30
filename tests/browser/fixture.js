// A cluster and a browser that the tests of one suite share.

import { ApiUser } from "./api-user.js";
import { openPage, startBrowser, startCluster } from "./harness.js";

export const UNAVAILABLE = { status: 503, json: { status: 503, code: "unavailable" } };
export const PHONE = { viewport: { width: 390, height: 760 }, deviceScaleFactor: 2 };

/** Playwright can miss the requests of a page that reloads while its service worker starts. */
export const NO_SERVICE_WORKER = { serviceWorkers: "block" };

export async function startFixture(suite, contextOptions, clusterArguments) {
  const browser = await startBrowser(suite);
  const cluster = await startCluster(suite, clusterArguments);
  const violations = [];
  let accountCount = 0;
  /** Each test has its own accounts, with the display names `Amara1`, `Rafi2` and so on. */
  const signUp = (name) => ApiUser.signUp(cluster.url, `${name}${(accountCount += 1)}`);
  const openScreen = async (context, user, screen, url = cluster.url, pageBrowser = browser) => {
    const localStorage = [{ name: "zimra.credentials", value: JSON.stringify(user.credentials) }];
    const storageState = { cookies: [], origins: [{ origin: url, localStorage }] };
    const options = { ...PHONE, storageState, ignoreHTTPSErrors: true, ...contextOptions };
    const page = await openPage(pageBrowser, `${url}/#/${screen}`, violations, options);
    context.after(() => page.context().close());
    return page;
  };
  return { browser, cluster, violations, signUp, openScreen };
}

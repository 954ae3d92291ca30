# "Back shows no draft of the previous user" failed on two cores

Found by a model developer. With the back/forward cache and three suites on two cores, 2 of 36 repeats timed out.

**Cause.** The test waited for the URL of the cached page. That page replaces itself at once, and Playwright then reported only the second navigation.

**Fix.** It waits for that entry of the browser's history, and its assertion is unchanged. 54 of 54 repeats passed under the same load. Without the cache, it still finds the draft on 0.4.0.

#!/usr/bin/env python3
"""On a downlink of 64 kbit/s, the export of an account with 100 posts of 500 bytes never ends.

The account follows `next_cursor`, and repeats a failed page on an idle link, up to six times in all.
`--control` pages through the same posts with `GET /accounts/me/posts?limit=100`. Exits with 1 if a post is missing.
"""

import time

from api_harness import NO_HANDOFFS, GroundLink, require_success, run_main, send_request, sign_up, start_cluster

LINK_BITS_PER_SECOND, POST_COUNT, MAX_FAILURE_COUNT, MAX_REQUEST_COUNT = 64_000, 100, 6, 200


def main(options):
    path, field = ("/accounts/me/posts?limit=100", "items") if options.control else ("/accounts/me/export?", "posts")
    with start_cluster(options, NO_HANDOFFS) as cluster:
        link, direct_port = GroundLink(options.base_port), cluster.start_terminal()
        token = sign_up(direct_port, "author")["token"]
        for _ in range(POST_COUNT):
            require_success(direct_port, "POST", "/posts", token, {"text": "x" * 500})
        port = cluster.start_proxied_terminal(link)
        require_success(port, "GET", "/accounts/me", token)
        link.downlink.set_rate(LINK_BITS_PER_SECOND)
        query, post_count, failures = "", 0, []
        for _ in range(MAX_REQUEST_COUNT):
            status, page = send_request(port, "GET", path + query, token)
            if status == 200:
                post_count, query = post_count + len(page[field]), f"&cursor={page['next_cursor']}"
                if not page["next_cursor"]:
                    break
            else:
                failures.append(page["code"])
                if len(failures) == MAX_FAILURE_COUNT:
                    break
                time.sleep(6)
    print(f"the pages had {post_count} posts, expected {POST_COUNT}; failures: {failures}")
    return 0 if post_count == POST_COUNT else 1


if __name__ == "__main__":
    run_main(main, __doc__)

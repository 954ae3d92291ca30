#!/usr/bin/env python3
"""An HTTP/2 client that stops reading its event stream keeps its connection for good, so such clients fill the
terminal.

The terminal has 576 descriptors, so 432 HTTP connections. 432 clients each open an event stream with a backlog of 640
KB by HTTP/2, with the default stream window of 65,535 bytes, and then send nothing more. After 270 s, over two idle
timeouts, a new client requests /v1/capabilities. `--control` stalls the same streams by HTTP/1.1. Exits with 1 if that
gets no answer in 10 s.
"""

import os
import socket
import time

from api_harness import (
    NO_HANDOFFS,
    create_direct_conversation,
    require_success,
    run_main,
    send_request,
    sign_up,
    start_cluster,
)
from client_harness import Http2Connection

DESCRIPTOR_LIMIT, CONNECTION_COUNT, WAIT_S = 576, 432, 270


def open_stalled_stream(options, port, token, path):
    if not options.control:
        connection = Http2Connection(port, stream_window_bytes=65535)
        connection.start_request("GET", path, {"authorization": f"Bearer {token}"})
        return connection
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    connection.connect(("127.0.0.1", port))
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    return connection


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        setup_port = cluster.start_terminal()
        reader, sender = (sign_up(setup_port, it) for it in ("reader", "sender"))
        token, messages_path = reader["token"], create_direct_conversation(setup_port, sender, reader)
        path = "/v1/events?since=" + require_success(setup_port, "GET", "/conversations", token)["since_cursor"]
        for _ in range(40):
            require_success(setup_port, "POST", messages_path, sender["token"], {"text": "x" * 16000})
        wrapper_path = os.path.join(cluster.directory, "limited-zimra")
        with open(wrapper_path, "w") as file:
            file.write(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec "{os.path.abspath(options.binary)}" "$@"\n')
        os.chmod(wrapper_path, 0o755)
        cluster.binary = wrapper_path
        port, pid = cluster.start_terminal(), cluster.processes[-1].pid
        require_success(port, "GET", "/accounts/me", token)
        connections = []
        for _ in range(CONNECTION_COUNT):
            connections.append(open_stalled_stream(options, port, token, path))
            time.sleep(0.04)
        for elapsed_s in range(0, WAIT_S, 90):
            print(f"after {elapsed_s} s the terminal has {len(os.listdir(f'/proc/{pid}/fd'))} descriptors", flush=True)
            time.sleep(90)
        print(f"after {WAIT_S} s the terminal has {len(os.listdir(f'/proc/{pid}/fd'))} descriptors")
        try:
            status, _ = send_request(port, "GET", "/capabilities", timeout_s=10)
        except TimeoutError:
            status = "no answer within 10 s"
    print(f"the new client got {status}, expected 200")
    return int(status != 200)


if __name__ == "__main__":
    run_main(main, __doc__)

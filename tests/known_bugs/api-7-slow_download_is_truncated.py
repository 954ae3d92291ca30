#!/usr/bin/env python3
"""A download that an application reads steadily over HTTP/2 is cut off after 2 minutes.

An application with HTTP/2's default window of 64 KiB reads a file of 1 MiB at 56 kbit/s, which takes 150 s. It returns
credit after each half of the window, as nghttp2 does. `--control` reads at 128 kbit/s. Exits with 1 if the body is
truncated.
"""

import contextlib
import os
import socket
import struct
import time

from api_harness import NO_HANDOFFS, run_main, sign_up, start_cluster, upload_file

FILE_BYTES, HALF_WINDOW_BYTES = 1 << 20, 32767
DATA, HEADERS, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 4, 6, 7, 8


def encode_frame(kind, flags, stream_id, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload


def encode_headers(headers):
    """Returns HPACK literals. Each name and value must be under 127 bytes."""
    return b"".join(b"\0" + b"".join(bytes([len(it)]) + it.encode() for it in pair) for pair in headers.items())


def download_file(port, token, media_id, bytes_per_second):
    headers = {
        ":method": "GET",
        ":scheme": "http",
        ":authority": "a",
        ":path": f"/v1/media/{media_id}",
        "authorization": f"Bearer {token}",
    }
    body, unreported_bytes, start_time = bytearray(), 0, time.monotonic()
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(SETTINGS, 0, 0)
            + encode_frame(HEADERS, 5, 1, encode_headers(headers))
        )
        reader = connection.makefile("rb")
        while len(body) < FILE_BYTES and len(head := reader.read(9)) == 9:
            kind, flags, payload = head[3], head[4], reader.read(int.from_bytes(head[:3], "big"))
            if kind in (SETTINGS, PING) and not flags & 1:
                connection.sendall(encode_frame(kind, 1, 0, payload if kind == PING else b""))
            elif kind == HEADERS and payload[0] != 0x88:
                raise RuntimeError("the status of the download is not 200")
            elif kind == GOAWAY:
                print(f"GOAWAY after {time.monotonic() - start_time:.0f} s and {len(body)} bytes")
            elif kind == DATA:
                body, unreported_bytes = body + payload, unreported_bytes + len(payload)
                time.sleep(max(0, start_time + len(body) / bytes_per_second - time.monotonic()))
                if unreported_bytes >= HALF_WINDOW_BYTES:
                    connection.sendall(
                        b"".join(
                            encode_frame(WINDOW_UPDATE, 0, it, struct.pack(">I", unreported_bytes)) for it in (0, 1)
                        )
                    )
                    unreported_bytes = 0
    return body, time.monotonic() - start_time


def main(options):
    with start_cluster(options, NO_HANDOFFS) as cluster:
        port = cluster.start_terminal()
        token, content = sign_up(port, "reader")["token"], os.urandom(FILE_BYTES)
        body, duration_s = download_file(
            port, token, upload_file(port, token, content), 16000 if options.control else 7000
        )
    print(f"the body had {len(body)} bytes when it ended after {duration_s:.0f} s, expected {FILE_BYTES}")
    return 0 if body == content else 1


if __name__ == "__main__":
    run_main(main, __doc__)

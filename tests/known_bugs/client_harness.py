"""Shared code of the client-* scripts: api_harness, and a minimal HTTP/2 client without TLS."""

import contextlib
import socket
import struct
import threading

from api_harness import start_thread, wait_until

DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 7, 8
END_STREAM, END_HEADERS = 1, 4


def encode_string(text):
    data, length = text.encode(), len(text.encode())
    if length < 127:
        return bytes([length]) + data
    prefix, length = [127], length - 127
    while length >= 128:
        prefix, length = prefix + [length % 128 + 128], length // 128
    return bytes(prefix + [length]) + data


class Http2Connection:
    """Records the DATA frames of each stream. It does not decode response headers."""

    def __init__(self, port, stream_window_bytes=1 << 30):
        self.socket, self.lock = socket.create_connection(("127.0.0.1", port)), threading.Lock()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.next_id, self.send_window_bytes, self.is_closed = 1, 65535, False
        self.bodies, self.headers, self.ended_ids, self.resets = {}, {}, set(), {}
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, stream_window_bytes))
        self.send_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        start_thread(self.read_frames)

    def send_frame(self, kind, flags, stream_id, payload=b""):
        with self.lock:
            self.socket.sendall(len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload)

    def read_frames(self):
        file = self.socket.makefile("rb")
        with contextlib.suppress(OSError):
            while len(head := file.read(9)) == 9:
                kind, flags, stream_id = struct.unpack(">BBI", head[3:])
                payload = file.read(int.from_bytes(head[:3], "big"))
                if kind == SETTINGS and not flags:
                    self.send_frame(SETTINGS, 1, 0)
                elif kind == WINDOW_UPDATE and stream_id == 0:
                    with self.lock:
                        self.send_window_bytes += int.from_bytes(payload, "big")
                elif kind == DATA:
                    self.bodies.setdefault(stream_id, bytearray()).extend(payload)
                elif kind == HEADERS:
                    self.headers[stream_id] = payload
                elif kind in (RST_STREAM, GOAWAY):
                    self.resets[stream_id] = payload
                if kind in (DATA, HEADERS) and flags & END_STREAM:
                    self.ended_ids.add(stream_id)
        self.is_closed = True

    def start_request(self, method, path, headers=None, has_body=False):
        fields = {":method": method, ":scheme": "http", ":path": path, ":authority": "localhost"} | (headers or {})
        block = b"".join(b"\0" + encode_string(name) + encode_string(value) for name, value in fields.items())
        stream_id, self.next_id = self.next_id, self.next_id + 2
        self.send_frame(HEADERS, END_HEADERS | (0 if has_body else END_STREAM), stream_id, block)
        return stream_id

    def send_data(self, stream_id, data, is_last=False):
        for offset in range(0, len(data), 16384):
            part = data[offset : offset + 16384]
            if not wait_until(lambda part=part: self.send_window_bytes >= len(part), 10):
                raise TimeoutError(f"the connection window stayed below {len(part)} bytes for 10 s")
            with self.lock:
                self.send_window_bytes -= len(part)
            self.send_frame(DATA, END_STREAM if is_last and offset + 16384 >= len(data) else 0, stream_id, part)

    def count_successes(self):
        """Counts the responses with status 200, which is index 8 of HPACK's static table."""
        return sum(block[0] == 0x88 for block in list(self.headers.values()))

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()


def read_resident_mib(pid):
    with open(f"/proc/{pid}/statm") as file:
        return int(file.read().split()[1]) * 4096 // 2**20

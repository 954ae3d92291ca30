"""Uploads, reads and deletes files during the faults, and then searches the disks for them."""

import hashlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .cluster import LOCATIONS
from .history import History, Json
from .recorder import Device, generate_key, wait_until

BLOCK_BYTES = 1024
MARKER_BYTES = 32
FILE_INTERVAL_S = 0.3
MAX_BLOCK_COUNT = 40


@dataclass
class AuditedFile:
    content: bytes
    media_id: str
    deletion: tuple[str, Json]
    """The operation that deletes the file, and its arguments."""
    is_deleted: bool = False


def probe_files(ports: list[int], data_directory: Path, stop_event: threading.Event) -> list[str]:
    """Runs one uploader in each of two cells until `stop_event`. Each reads the other's files."""
    anonymous, devices = Device(History(), ports), []
    for index, (latitude, longitude) in enumerate(list(LOCATIONS.values())[:2]):
        login = {"handle": f"uploader_{index}", "password": "audit password"}
        devices.append(
            anonymous.open_session("sign_up", **login, latitude=latitude, longitude=longitude)
        )
    uploaders = [Uploader(*devices), Uploader(*reversed(devices))]
    with ThreadPoolExecutor(len(uploaders)) as executor:
        list(executor.map(lambda uploader: uploader.run_actions(stop_event), uploaders))
    violations = [violation for uploader in uploaders for violation in uploader.violations]
    files = [file for uploader in uploaders for file in uploader.files]
    try:
        wait_until(lambda: not list_wrong_copies(data_directory, files), "three copies or none")
    except TimeoutError:
        violations += list_wrong_copies(data_directory, files)
    return violations


def list_wrong_copies(data_directory: Path, files: list[AuditedFile]) -> list[str]:
    """A file is on at least three disks until it is deleted, and then on none."""
    markers = []
    for path in data_directory.glob("satellites/*/media/*/*"):
        try:
            markers.append(path.read_bytes()[:MARKER_BYTES])
        except FileNotFoundError:
            continue
    counts = [(file, markers.count(file.content[:MARKER_BYTES])) for file in files]
    return [
        f"file {file.media_id} is on {count} disks, and is_deleted is {file.is_deleted}"
        for file, count in counts
        if (count > 0 if file.is_deleted else count < 3)
    ]


class Uploader:
    def __init__(self, owner: Device, reader: Device):
        self.owner, self.reader = owner, reader
        self.files: list[AuditedFile] = []
        self.violations: list[str] = []

    def run_actions(self, stop_event: threading.Event) -> None:
        member_ids = [self.reader.account_id]
        conversation = self.owner.require_result("create_conversation", member_ids=member_ids)
        while not stop_event.wait(FILE_INTERVAL_S):
            self.files.append(self.attach_file(conversation["conversation_id"]))
            self.check_file(self.files[-1])
            file = random.choice(self.files)
            if random.random() < 0.3:
                self.owner.require_result(file.deletion[0], **file.deletion[1])
                file.is_deleted = True
            self.check_file(file)
        for file in self.files:
            self.check_file(file)

    def attach_file(self, conversation_id: str) -> AuditedFile:
        content = random.randbytes(random.randint(MARKER_BYTES, MAX_BLOCK_COUNT * BLOCK_BYTES))
        purpose = random.choice(["message", "post"])
        media_id = self.upload_file(purpose, content)
        attachments = [{"media_id": media_id}]
        if purpose == "post":
            post = self.owner.require_result("create_post", attachments=attachments)
            deletion = "delete_post", {"post_id": post["post_id"]}
        else:
            target: Json = {"conversation_id": conversation_id}
            message = self.owner.require_result("send_message", attachments=attachments, **target)
            deletion = "delete_message", target | {"sequence": message["sequence"]}
        direct_deletion = "delete_media", {"media_id": media_id}
        return AuditedFile(content, media_id, random.choice([deletion, direct_deletion]))

    def upload_file(self, purpose: str, content: bytes) -> str:
        """Uploads in one request, or in parts of which none that is acknowledged may be missing."""
        fields: Json = {"purpose": purpose, "content_type": "audio/ogg", "key": generate_key()}
        if random.random() < 0.5:
            return str(
                self.owner.require_result("upload_media", content=content, **fields)["media_id"]
            )
        fields |= {"byte_count": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        upload_id = self.owner.require_result("create_upload", **fields)["upload_id"]
        offset = random.randrange(0, len(content), BLOCK_BYTES)
        part: Json = {"upload_id": upload_id, "offset": offset, "content": content[offset:]}
        self.owner.require_result("write_part", **part)
        missing_ranges = self.owner.require_result("create_upload", **fields)["missing_ranges"]
        if missing_ranges != ([{"offset": 0, "byte_count": offset}] if offset else []):
            self.violations.append(f"{upload_id} has all from {offset}, but lacks {missing_ranges}")
        self.owner.require_result("write_part", upload_id=upload_id, offset=0, content=content)
        return str(
            self.owner.require_result("complete_upload", upload_id=upload_id)["media"]["media_id"]
        )

    def check_file(self, file: AuditedFile) -> None:
        call = self.reader.complete_request("download_media", media_id=file.media_id)
        expected = (
            (404, None) if file.is_deleted else (200, hashlib.sha256(file.content).hexdigest())
        )
        if (call.status, call.body.get("sha256")) != expected:
            self.violations.append(f"{call} has {call.body}, expected {expected}")

"""What the probes share. A probe makes fixed requests, and compares their results directly."""

from collections.abc import Iterable, Iterator

from .cluster import LOCATIONS
from .history import Json
from .recorder import Device
from .workload import PASSWORD

Case = tuple[Device, str, Json, int]
"""The device, operation, arguments and expected status."""
Comparison = tuple[str, object, object]
"""A description, the actual value and the expected value."""


def list_mismatches(comparisons: Iterable[Comparison]) -> Iterator[str]:
    for description, actual, expected in comparisons:
        if actual != expected:
            yield f"{description}: got {actual}, expected {expected}"


def compare_statuses(cases: list[Case]) -> Iterator[Comparison]:
    for device, operation, arguments, expected_status in cases:
        call = device.complete_request(operation, **arguments)
        yield f"status of {call}", call.status, expected_status


def sign_up(anonymous: Device, handle: str, location_name: str) -> Device:
    latitude, longitude = LOCATIONS[location_name]
    return anonymous.open_session(
        "sign_up", handle=handle, password=PASSWORD, latitude=latitude, longitude=longitude
    )


def create_group(creator: Device, *members: Device) -> str:
    member_ids = [member.account_id for member in members]
    group = creator.require_result("create_conversation", title="t", member_ids=member_ids)
    return str(group["conversation_id"])


def send_message(sender: Device, conversation_id: str) -> int:
    """The text is too long for a preview, so only the conversation's own cell stores it."""
    text = "text" * 200
    message = sender.require_result("send_message", conversation_id=conversation_id, text=text)
    return int(message["sequence"])

"""What clients sent and received. Times are seconds on the recorder's monotonic clock."""

import dataclasses
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

Json = dict[str, Any]

NO_REPLY = 0
RETRY_STATUSES = (NO_REPLY, 429, 503)


@dataclass
class Call:
    """One HTTP request and its reply. `arguments` joins the path, query and body fields."""

    operation: str
    account_id: str
    session_id: str
    arguments: Json
    key: str | None
    start_s: float
    end_s: float
    status: int
    body: Json
    retry_after: str | None = None
    is_final: bool = False
    """Whether the call is part of the read-back that follows all writes."""

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300

    @property
    def may_be_saved(self) -> bool:
        is_unknown = self.status in (NO_REPLY, 500) or self.body.get("code") == "outcome_unknown"
        return self.is_success or is_unknown

    def __str__(self) -> str:
        return (
            f"{self.operation} {str(self.arguments)[:160]} by {self.account_id} "
            f"at {self.start_s:.3f}-{self.end_s:.3f} -> {self.status} {self.body.get('code', '')}"
        )


@dataclass
class Event:
    """One server-sent event. The events of a session form one stream, across its reconnects."""

    account_id: str
    session_id: str
    time_s: float
    name: str
    data: Json
    start_s: float = 0
    """When the event's connection was opened."""


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    cell_statuses: list[Json] = field(default_factory=list)
    faults: list[Json] = field(default_factory=list)
    outages: list[tuple[float, float]] = field(default_factory=list)
    """The intervals from a kill of the whole cluster until it is ready again."""
    log: str = ""
    upgrade_time_s: float = 0
    """When the satellites of an earlier release stopped."""

    def list_calls(self, *operations: str) -> Iterator[Call]:
        return (call for call in self.calls if call.operation in operations)

    def list_successes(self, *operations: str) -> Iterator[Call]:
        return (call for call in self.list_calls(*operations) if call.is_success)

    def write_file(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @classmethod
    def read_file(cls, path: Path) -> Self:
        fields = json.loads(path.read_text())
        return dataclasses.replace(
            cls(**fields),
            calls=[Call(**call) for call in fields["calls"]],
            events=[Event(**event) for event in fields["events"]],
        )

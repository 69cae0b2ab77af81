"""A process's record of one run. It also tells a restarted runner which steps are done."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..errors import BenchmarkError

Event = dict[str, Any]
SUFFIX = ".events"
RETRY_INTERVAL_SECONDS = 2


class EventLog:
    def __init__(self, path: Path) -> None:
        self._path = path
        lines = path.read_text().splitlines() if path.exists() else []
        self.events: list[Event] = [json.loads(line) for line in lines]

    def list_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def record_event(self, kind: str, **fields: object) -> None:
        event = {"time": round(time.time(), 2), "kind": kind, **fields}
        self.events.append(event)
        with self._path.open("a") as file:
            file.write(json.dumps(event) + "\n")

    def record_change(self, kind: str, **fields: object) -> None:
        """Records nothing if the latest event of `kind` has the same `fields`."""
        if not any(fields.items() <= event.items() for event in self.list_events(kind)[-1:]):
            self.record_event(kind, **fields)

    def run_step(self, kind: str, deadline: float, step: Callable[[], Event | None]) -> bool:
        """Repeats `step` until it has succeeded once, and returns whether it has by `deadline`."""
        while not self.list_events(kind) and time.time() < deadline:
            try:
                self.record_event(kind, **(step() or {}))
            except BenchmarkError as error:
                self.record_change("error", step=kind, message=str(error))
                time.sleep(RETRY_INTERVAL_SECONDS)
        return bool(self.list_events(kind))

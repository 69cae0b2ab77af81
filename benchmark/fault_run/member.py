"""One member's validator, and what its operator and its admin do."""

import http.client
import json
import lzma
import re
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

from harness.fault_harness.network import HTTP_TIMEOUT_SECONDS, fetch_text

from ..commands import join_indexes
from ..errors import BenchmarkError
from ..metrics import fetch_metrics
from ..results import write_result
from ..schedule import sleep_until
from ..validator import ATTACK_CURRENCY, DIGEST_CHARACTERS
from .events import SUFFIX, Event, EventLog
from .setup import Context, get_removed_member

SAMPLE_INTERVAL_SECONDS = 0.5
STATUS_INTERVAL_SECONDS = 4
COMMAND_TIMEOUT_SECONDS = 60
# From the start of the load.
PROPOSAL_DELAY_SECONDS = 10
# How long an admin waits for hostile members alone, before it agrees to skip them.
SKIP_DELAY_SECONDS = 10
# From the handover.
WIPE_DELAY_SECONDS = 15
READERS_PER_SHARD = 10
DIGEST_COUNT = 60
LOG_TAIL_BYTES = 2_000_000


class Member:
    def __init__(self, context: Context, member: int, has_absent_admins: bool) -> None:
        self._context, self._member, self._roles = context, member, context.scheduled.roles
        self._directory = context.network.get_validator_directory(member)
        self._config = self._directory / "config.toml"
        self._log_path = context.output_directory / f"validator-{member}.log"
        self._events = EventLog(self._log_path.with_suffix(SUFFIX))
        self._is_hostile = member in self._roles.faulty
        self._has_admin = not (has_absent_admins and self._is_hostile)
        self._process: subprocess.Popen[bytes] | None = None
        self._epoch = 0
        config = tomllib.loads(self._config.read_text())
        self._http_port = int(config["http"]["listen"].rpartition(":")[2])
        if member == context.joiner:
            self._own_node = ["--node", f"http://{config['api']['listen']}"]
            self._own_node += ["--genesis", str(self._directory / "genesis.json")]
        else:
            self._own_node = context.network.get_connection_flags(member)

    def execute_run(self) -> None:
        self._events.record_event("boot")
        try:
            with ThreadPoolExecutor() as pool:
                steps = pool.submit(self._perform_steps)
                while time.time() < self._context.scheduled.end_time:
                    self._record_state()
                    time.sleep(SAMPLE_INTERVAL_SECONDS)
                steps.result()
        finally:
            self._kill_process()
            log = self._log_path.read_bytes()[-LOG_TAIL_BYTES:]
            self._log_path.with_suffix(".log.xz").write_bytes(lzma.compress(log))
            self._log_path.unlink()

    def _perform_steps(self) -> None:
        context, scheduled, run_step = self._context, self._context.scheduled, self._events.run_step
        deadline, all_nodes = scheduled.load_end_time, ["--directory", context.network.directory]
        if self._member == context.joiner:
            sleep_until(scheduled.load_start_time + PROPOSAL_DELAY_SECONDS)
            run_step("approval", deadline, lambda: self._approve_first_change(all_nodes))
            run_step("share", deadline, lambda: self._reconfigure("receive", *all_nodes))
        self._start_process()
        if self._member != context.joiner:
            sleep_until(scheduled.load_start_time)
            # A failure must not delay the change, so it is repeated afterwards.
            run_step(
                "record", scheduled.load_start_time + PROPOSAL_DELAY_SECONDS, self._publish_record
            )
        if self._member == get_removed_member(self._roles):
            sleep_until(scheduled.load_start_time + PROPOSAL_DELAY_SECONDS)
            card = context.network.get_validator_directory(context.joiner) / "card.json"
            flags = ["propose", *all_nodes, "--remove", self._member, card]
            run_step("proposal", deadline, lambda: self._reconfigure(*flags))
        self._follow_change(deadline)
        if self._member == self._roles.busiest and self._epoch:
            sleep_until(self._events.list_events("handover")[0]["time"] + WIPE_DELAY_SECONDS)
            run_step("wipe", deadline, self._wipe_data)
        run_step("record", deadline, self._publish_record)
        sleep_until(scheduled.check_start_time)
        result = context.create_result("validator", self._member)
        if not self._is_hostile:
            run_step("summary", scheduled.end_time, self._read_summary)
            run_step(
                "digests",
                scheduled.end_time,
                lambda: result.update({"digests": self._read_digests()}),
            )
            run_step(
                "blocks", scheduled.end_time, lambda: result.update({"blocks": self._read_log()})
            )
        write_result(result, context.output_directory)

    def _reconfigure(self, *arguments: object) -> None:
        self._context.run_morrow("reconfigure", *arguments, "--config", self._config)

    def _publish_record(self) -> None:
        # A single `--node` cannot confirm the member's latest record.
        nodes = ["--directory", self._context.network.directory]
        flags: list[object] = [*nodes, "--config", self._config]
        if self._member == self._context.joiner:
            card = json.loads((self._directory / "card.json").read_text())
            flags += ["--address", re.findall(r"'address': '(.*?)'", str(card))[0]]
        else:
            peer = tomllib.loads(self._config.read_text())["peer"]
            flags += ["--address", peer["addresses"][self._member], "--api-url", self._own_node[1]]
            flags += ["--ca-certificate", self._context.network.directory / "client/ca.pem"]
        self._context.run_morrow("member", "publish", *flags)

    def _fetch_change(self, nodes: list[Any]) -> Event:
        command = ["reconfigure", "status", "--json", *nodes]
        text = self._context.run_morrow(*command, timeout_seconds=COMMAND_TIMEOUT_SECONDS)
        if not text.strip():
            raise BenchmarkError("no change is pending")
        return dict(json.loads(text))

    def _approve_first_change(self, nodes: list[Any]) -> None:
        joiner = self._context.network.get_validator_directory(self._context.joiner)
        flags = ["--digest", self._fetch_change(nodes)["digest"]]
        self._reconfigure("approve", *nodes, *flags, "--confirm", (joiner / "code.txt").read_text())

    def _follow_change(self, deadline: float) -> None:
        """Approves the change, and skips the hostile members if it waits only for them."""
        skipped = set(self._roles.faulty) - {get_removed_member(self._roles)}
        skip_time, can_skip = deadline, not self._is_hostile
        while not self._epoch and time.time() < deadline:
            time.sleep(STATUS_INTERVAL_SECONDS)
            try:
                change = self._fetch_change(self._own_node)
                late = set(change["missing_readiness"] + (change["unprepared"] or []))
                self._events.record_change("change", stage=change["stage"], late=sorted(late))
                if self._has_admin and self._member in change["missing_approvals"]:
                    self._approve_first_change(self._own_node)
                    self._events.record_event("approval")
                if not late or late - skipped:
                    skip_time = deadline
                elif time.time() < skip_time:
                    skip_time = min(skip_time, time.time() + SKIP_DELAY_SECONDS)
                elif can_skip:
                    flags = ["--digest", change["digest"], "--members", join_indexes(skipped)]
                    self._reconfigure("skip", *self._own_node, *flags)
                    self._events.record_event("skip")
                    can_skip = False
            except BenchmarkError as error:
                self._events.record_change("error", step="change", message=str(error))

    def _wipe_data(self) -> None:
        self._kill_process()
        shutil.rmtree(self._directory / "data")
        self._start_process()

    def _fetch_status(self) -> Event:
        connection = http.client.HTTPConnection("127.0.0.1", self._http_port, HTTP_TIMEOUT_SECONDS)
        try:
            with closing(connection):
                return dict(json.loads(fetch_text(connection, "/status.json")))
        except (OSError, http.client.HTTPException) as error:
            raise BenchmarkError(f"cannot read /status.json: {error!r}") from error

    def _record_state(self) -> None:
        if (process := self._process) and (code := process.poll()) is not None and self._process:
            self._events.record_change("exit", code=code)
        with suppress(BenchmarkError):
            report = self._fetch_status()
            names = ("abstention", "unready_reason", "incomplete_reason")
            # Without their counts, the reasons rarely change.
            reasons = {name: re.sub(r"\d+", "N", report[name] or "") for name in names}
            self._events.record_change("state", **reasons)
            if report["epoch"]:
                self._events.record_change("handover", epoch=report["epoch"])
                self._epoch = report["epoch"]

    def _read_digests(self) -> dict[str, str]:
        height = self._fetch_status()["status"]["durable_height"]
        flags = ["--from-height", max(1, height - DIGEST_COUNT), "--to-height", height]
        text = self._context.run_morrow("follow", *self._own_node, *flags)
        return dict(re.findall(rf"height (\d+) .* digest (\w{{{DIGEST_CHARACTERS}}})", text))

    def _read_log(self) -> Any:
        """The joiner and the wiped validator read every block, because they downloaded many."""
        honest, flags = self._roles.steady, ["--json", "--ignore-currency", ATTACK_CURRENCY]
        if self._member not in (self._context.joiner, self._roles.busiest):
            count = max(1, len(honest) // READERS_PER_SHARD)
            flags += [
                f"--shard-count={count}",
                f"--shard-index={honest.index(self._member) % count}",
            ]
        text = self._context.run_morrow("bench", "check", *self._own_node, *flags)
        return json.loads(text)["blocks"]

    def _read_summary(self) -> Event:
        report = self._fetch_status()
        members = self._context.run_morrow("member", "list", "--json", *self._own_node)
        return {
            "members": [member["id"] for member in report["members"]],
            "record_count": sum(bool(json.loads(line)["record"]) for line in members.splitlines()),
            "abstention": report["abstention"],
            "incomplete_reason": report["incomplete_reason"],
            "offenders": report["status"]["offenders"],
            "has_retired_keys": bool(fetch_metrics(self._http_port)["morrow_retired_keys"]),
        }

    def _start_process(self) -> None:
        role, scheduled = ["validator"], self._context.scheduled
        if self._is_hostile:
            flags = self._context.bundle.plan.prepare_attack(scheduled.run, self._directory)
            role = ["attack", *flags, "--colluders", join_indexes(self._roles.faulty)]
        command = [str(self._context.network.binary), *role, "--config", str(self._config)]
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def _kill_process(self) -> None:
        process, self._process = self._process, None
        if process:
            process.kill()
            process.wait()

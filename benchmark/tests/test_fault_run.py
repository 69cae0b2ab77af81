"""Steps of the fault run's members, with real validators on loopback."""

import time
from contextlib import ExitStack
from pathlib import Path

from harness.fault_harness.network import Network
from harness.fault_harness.processes import find_base_port

from benchmark.bundle import Bundle
from benchmark.fault_run.member import Member
from benchmark.fault_run.setup import Context
from benchmark.hosts import read_hosts
from benchmark.plan import CURRENT_BINARY, read_plan
from benchmark.schedule import ScheduledRun, assign_roles

from .test_loopback import BINARY, HOSTS

VALIDATOR_COUNT = 4
TIMEOUT_SECONDS = 60


def test_member_publishes_its_record(tmp_path: Path) -> None:
    (tmp_path / "hosts").write_text("\n".join(HOSTS))
    (tmp_path / "plan").write_text('[[runs]]\nname = "Records"\nrate = 1\nduration_seconds = 600\n')
    hosts, plan = read_hosts(tmp_path / "hosts"), read_plan(tmp_path / "plan")
    bundle, directory = Bundle(tmp_path / "bundle", hosts, plan), tmp_path / "network"
    bundle.write_files({CURRENT_BINARY: BINARY}, find_base_port(VALIDATOR_COUNT))
    for host in hosts.validators:
        bundle.extract_network(1, host, directory)
    roles = assign_roles(hosts, plan.runs[0], 1)
    scheduled = ScheduledRun(1, plan.runs[0], roles, round(time.time()), 0)
    context = Context(bundle, scheduled, Network(bundle.get_binary_path(), directory), tmp_path)
    members = [Member(context, index, False) for index in range(VALIDATOR_COUNT)]
    with ExitStack() as stack:
        for member in members:
            member._start_process()
            stack.callback(member._kill_process)
        events, deadline = members[0]._events, time.time() + TIMEOUT_SECONDS
        events.run_step("record", deadline, members[0]._publish_record)
        assert events.list_events("record"), events.events[-1]
        while not members[1]._read_summary()["record_count"]:
            assert time.time() < deadline, "validator 1 lists no record"
            time.sleep(0.1)

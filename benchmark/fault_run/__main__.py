"""Runs the first run of a plan with a replaced member and a wipe, while you cut the power."""

import argparse
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.fault_harness.network import Network

from ..bundle import Bundle
from ..errors import BenchmarkError
from ..hosts import read_hosts
from ..plan import CURRENT_BINARY, read_plan
from ..schedule import ScheduledRun
from .client import run_client
from .member import Member
from .report import write_report
from .setup import Context, choose_roles, extract_files, get_removed_member, write_joiner


def open_bundle(arguments: argparse.Namespace) -> Bundle:
    return Bundle(arguments.bundle, read_hosts(arguments.hosts), read_plan(arguments.plan))


def prepare_bundle(arguments: argparse.Namespace) -> bool:
    bundle = open_bundle(arguments)
    bundle.write_files({CURRENT_BINARY: arguments.binary}, arguments.base_port)
    write_joiner(bundle, arguments.base_port)
    return True


def run_host(arguments: argparse.Namespace) -> bool:
    bundle, output = open_bundle(arguments), arguments.output_directory.resolve()
    bundle.check_files([1])
    host, run, roles = (
        bundle.hosts.hosts[arguments.host_index],
        bundle.plan.runs[0],
        choose_roles(bundle),
    )
    directory = arguments.data_directory.resolve() / f"fault-run-{arguments.host_index}"
    output.mkdir(parents=True, exist_ok=True)
    start_path = output / f"start-{arguments.host_index}.txt"
    if not start_path.exists():
        extract_files(bundle, arguments.host_index, directory)
        start_path.write_text(str(round(time.time())))
        os.sync()
    scheduled = ScheduledRun(1, run, roles, int(start_path.read_text()), run.extra_check_seconds)
    context = Context(bundle, scheduled, Network(bundle.get_binary_path(), directory), output)
    if host.role == "generator":
        run_client(context, host)
        return True
    ids = [host.index] + [context.joiner] * (host.index == get_removed_member(roles))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda id: Member(context, id, arguments.absent_admins).execute_run(), ids))
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m benchmark.fault_run", description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the binary and the network for all hosts")
    run = commands.add_parser("run", help="start one host's part, or resume it after a power cut")
    report = commands.add_parser("report", help="check the hosts' output directories")
    prepare.set_defaults(function=prepare_bundle)
    run.set_defaults(function=run_host)
    report.set_defaults(function=lambda it: write_report(it.directory, it.binary.resolve()))
    for command in (prepare, run):
        command.add_argument("--hosts", type=Path, required=True, help="lines of NAME SITE ROLE")
        command.add_argument("--plan", type=Path, default="benchmark/plans/fault-run.toml")
        command.add_argument("--bundle", type=Path, default="bundle")
    prepare.add_argument("--binary", type=Path, required=True)
    prepare.add_argument("--base-port", type=int, default=7000, help="as for `morrow init`")
    run.add_argument("--host-index", type=int, required=True, help="in the host list, from 0")
    run.add_argument("--data-directory", type=Path, required=True)
    run.add_argument("--output-directory", type=Path, required=True, help="a new one for each run")
    run.add_argument(
        "--absent-admins", action="store_true", help="hostile members do not approve the change"
    )
    report.add_argument("directory", type=Path, help="searched recursively")
    report.add_argument("--binary", type=Path, default="bundle/morrow-current")
    arguments = parser.parse_args()
    try:
        return 0 if arguments.function(arguments) else 1
    except (BenchmarkError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())

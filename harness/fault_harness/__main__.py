"""Injects faults into Morrow validators, and checks what clients saw against the logs."""

import json
import logging
import os
import random
import signal
import subprocess
import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from .check import GROUPS, CheckOptions, check_records, read_samples
from .collect import collect_reference, collect_validator
from .epoch_change import EPOCH_CHANGES
from .faults import DEFAULT_FAULTS, FAULT_KINDS
from .measure import format_timeline
from .network import Network
from .observe import observe_network
from .overload import OverloadOptions, run_overload
from .records import HarnessError, Report
from .retention import run_retention
from .rolling_wipe import ROLLING_WIPE
from .run import RunOptions, run_network
from .services import Services

logger = logging.getLogger(__name__)


def handle_run(arguments: Namespace) -> int:
    """Start a network on this machine, inject faults under load, collect and check."""
    prepare_local_run(arguments.records)
    logger.info("the fault seed is %d", arguments.seed)
    options = RunOptions(
        binary=arguments.binary,
        validator_count=arguments.validators,
        quorum=arguments.quorum,
        byzantine=arguments.byzantine,
        behavior=arguments.behavior,
        transfer_lifetime_ms=arguments.transfer_lifetime_ms,
        block_interval_ms=arguments.block_interval_ms,
        rate=arguments.rate,
        duration_seconds=arguments.duration,
        retry_fraction=arguments.retry_fraction,
        memo_bytes=arguments.memo_bytes,
        load_timeout_seconds=arguments.load_timeout,
        validator_cores=arguments.validator_cores,
        fault_names=arguments.faults,
        fault_seconds=arguments.fault_duration,
        gap_seconds=arguments.gap,
        sample_interval_seconds=arguments.sample_interval,
        seed=arguments.seed,
        has_audit=arguments.audit,
        has_services=arguments.services or arguments.bank,
        has_bank=arguments.bank,
        has_archive=arguments.archive,
    )
    report = run_network(arguments.records, options)
    check_records(arguments.records, create_check_options(arguments), report)
    return print_report(report)


def handle_retention(arguments: Namespace) -> int:
    """Check pruning and archives on a network on this machine."""
    prepare_local_run(arguments.records)
    return print_report(run_retention(arguments.binary, arguments.records))


def handle_overload(arguments: Namespace) -> int:
    """Offer a network on this machine 20 times its sustainable rate, collect and check."""
    prepare_local_run(arguments.records)
    options = OverloadOptions(
        binary=arguments.binary,
        validator_count=arguments.validators,
        validator_cores=arguments.validator_cores,
        memo_bytes=arguments.memo_bytes,
        transfer_lifetime_ms=arguments.transfer_lifetime_ms,
        duration_seconds=arguments.duration,
    )
    report = run_overload(arguments.records, options)
    check_records(
        arguments.records, CheckOptions(stall_limit_seconds=arguments.stall_limit), report
    )
    return print_report(report)


def handle_observe(arguments: Namespace) -> int:
    """Wait for every honest validator, then sample and probe them until SIGTERM or SIGINT."""
    observe_network(
        open_network(arguments),
        arguments.records,
        arguments.byzantine,
        arguments.sample_interval,
        arguments.services,
        arguments.audit,
    )
    return 0


def handle_collect(arguments: Namespace) -> int:
    """Read the reference log, or with --validator the log and evidence of a local validator."""
    network, records = open_network(arguments), arguments.records
    if arguments.validator is None:
        last_height = collect_reference(network, records, arguments.byzantine)
        if arguments.services:
            with Services(network, records) as services:
                services.collect_observer(last_height)
        return 0
    collect_validator(network, records, arguments.validator)
    if arguments.audit:
        from .audit import audit_validator

        honest = network.list_validators(arguments.byzantine)
        audit_validator(network.directory, records, arguments.validator, honest)
    return 0


def handle_check(arguments: Namespace) -> int:
    """Check a record directory, print the report as JSON, and exit 1 on any violation."""
    report = Report()
    check_records(arguments.records, create_check_options(arguments), report)
    return print_report(report)


def handle_timeline(arguments: Namespace) -> int:
    """Print the pace, memory and descriptors over time."""
    print(format_timeline(read_samples(arguments.records, arguments.byzantine), arguments.window))
    return 0


def prepare_local_run(records: Path) -> None:
    records.mkdir(parents=True, exist_ok=True)
    if any(records.iterdir()):
        raise HarnessError(f"the record directory {records} is not empty")
    # SIGTERM then unwinds the stack as SIGINT does, which kills the validators.
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def create_check_options(arguments: Namespace) -> CheckOptions:
    return CheckOptions(
        groups=(arguments.only,) if arguments.only else GROUPS,
        byzantine=arguments.byzantine,
        stall_limit_seconds=arguments.stall_limit,
        allows_unacknowledged=arguments.allow_unacknowledged,
        steady_after_seconds=arguments.steady_after,
        has_services=arguments.services or arguments.bank,
        has_bank=arguments.bank,
        has_archive=arguments.archive,
    )


def print_report(report: Report) -> int:
    """Returns the exit code."""
    print(json.dumps(asdict(report), indent=1))
    return 1 if report.violations else 0


def open_network(arguments: Namespace) -> Network:
    network = Network(arguments.binary, arguments.directory)
    network.prepare_records(arguments.records)
    return network


def parse_indexes(text: str) -> frozenset[int]:
    return frozenset(map(int, text.split(",")))


def add_run_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--validators", type=int, default=4)
    add("--quorum", type=int, help="the votes in a certificate, if not n - f")
    add("--behavior", default="mixed", help="the attack that the --byzantine validators run")
    add("--transfer-lifetime-ms", type=int, default=300_000)
    add("--block-interval-ms", type=int, default=1_000)
    add("--rate", type=int, default=1_000, help="transfers per second")
    add("--duration", type=int, default=60, help="seconds of load; repeated while faults remain")
    add("--retry-fraction", type=float, default=0.05)
    add("--memo-bytes", type=int, default=13)
    add("--load-timeout", type=int, default=60, help="seconds until a result counts as unknown")
    add("--validator-cores", metavar="LIST", help="confine all validators to these CPU cores")
    fault_names = [*FAULT_KINDS, ROLLING_WIPE, *EPOCH_CHANGES]
    add("--faults", nargs="*", choices=fault_names, default=DEFAULT_FAULTS, help="in order")
    add("--fault-duration", type=float, default=4, help="seconds until a fault is undone")
    add("--gap", type=float, default=4, help="seconds from a recovery to the next fault")
    add("--seed", type=int, default=random.getrandbits(32), help="selects the faulty validators")


def add_overload_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--validators", type=int, default=10)
    first_core = str(min(os.sched_getaffinity(0)))
    add("--validator-cores", metavar="LIST", default=first_core, help="shared by all validators")
    add("--memo-bytes", type=int, default=13)
    add("--transfer-lifetime-ms", type=int, default=30_000, help="at most a third of --duration")
    add("--duration", type=int, default=90, help="seconds of overload")
    add("--stall-limit", type=float, default=5, help="allowed seconds with no block")


def add_check_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--only", choices=GROUPS, help="run one group of checks")
    add("--stall-limit", type=float, default=5, help="allowed seconds with a quorum and no block")
    add("--allow-unacknowledged", action="store_true", help="for runs above the sustainable load")
    add(
        "--bank", action="store_true", help="--services, two PostgreSQL sinks and files of payments"
    )
    add("--archive", action="store_true", help="nodes upload to an object store, and prune")
    add("--steady-after", type=float, help="check for resource growth after this many seconds")


def create_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="fault_harness", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name: str, handler: Callable[[Namespace], int]) -> ArgumentParser:
        command = subparsers.add_parser(name, help=handler.__doc__, description=handler.__doc__)
        command.set_defaults(handler=handler)
        command.add_argument("--records", type=Path, required=True, help="the record directory")
        command.add_argument(
            "--byzantine", type=parse_indexes, default=frozenset(), metavar="I,J,..."
        )
        return command

    run = add_command("run", handle_run)
    retention = add_command("retention", handle_retention)
    overload = add_command("overload", handle_overload)
    observe = add_command("observe", handle_observe)
    collect = add_command("collect", handle_collect)
    check = add_command("check", handle_check)
    timeline = add_command("timeline", handle_timeline)
    default_binary = os.environ.get("MORROW_BINARY", "morrow")
    for command in (run, retention, overload, observe, collect):
        command.add_argument("--binary", type=Path, default=default_binary, help="or MORROW_BINARY")
    for command in (observe, collect):
        command.add_argument("--directory", type=Path, required=True, help="the network directory")
    for command in (run, observe):
        command.add_argument("--sample-interval", type=float, default=0.2, help="in seconds")
    for command in (run, observe, collect):
        command.add_argument("--audit", action="store_true", help="also use the Python client")
    for command in (run, observe, collect, check):
        command.add_argument("--services", action="store_true", help="two gateways and an observer")
    add_run_flags(run)
    add_overload_flags(overload)
    add_check_flags(run)
    add_check_flags(check)
    collect.add_argument("--validator", type=int, metavar="I")
    timeline.add_argument("--window", type=float, default=10, help="seconds per row")
    return parser


def main() -> int:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    arguments = create_parser().parse_args()
    handler: Callable[[Namespace], int] = arguments.handler
    try:
        return handler(arguments)
    except (HarnessError, OSError, subprocess.SubprocessError) as error:
        logger.error("error: %s", error)
        return 1


if __name__ == "__main__":
    sys.exit(main())

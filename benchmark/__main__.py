"""Runs a matrix of benchmarks on many machines. Start it in the repository's root directory."""

import argparse
import json
import signal
import sys
import time
from dataclasses import asdict
from pathlib import Path

from .bundle import Bundle
from .errors import BenchmarkError
from .hosts import read_hosts
from .markdown import format_details, format_tables
from .plan import read_plan, select_runs
from .results import read_results
from .runner import Runner
from .schedule import build_schedule, describe_schedule
from .summary import summarize_run


def show_plan(arguments: argparse.Namespace) -> bool:
    hosts, plan = read_hosts(arguments.hosts), read_plan(arguments.plan)
    print(describe_schedule(build_schedule(hosts, plan, select_runs(plan, arguments.runs), 0)))
    return True


def prepare_bundle(arguments: argparse.Namespace) -> bool:
    show_plan(arguments)
    bundle = Bundle(arguments.bundle, read_hosts(arguments.hosts), read_plan(arguments.plan))
    bundle.write_files(dict(arguments.binary), arguments.base_port)
    return True


def run_plan(arguments: argparse.Namespace) -> bool:
    hosts, plan = read_hosts(arguments.hosts), read_plan(arguments.plan)
    if not 0 <= arguments.host_index < len(hosts.hosts):
        raise BenchmarkError(
            f"--host-index is {arguments.host_index}, expected 0 to {len(hosts.hosts) - 1}"
        )
    numbers = select_runs(plan, arguments.runs)
    bundle = Bundle(arguments.bundle, hosts, plan)
    bundle.check_files(numbers)
    schedule = build_schedule(hosts, plan, numbers, arguments.start_at)
    end_time = schedule[-1].end_time
    print(
        f"{len(schedule)} runs take {end_time - arguments.start_at} s, until {end_time}.",
        flush=True,
    )
    # A host that is started again joins at the next run, and keeps its earlier results.
    remaining = [scheduled for scheduled in schedule if scheduled.load_start_time > time.time()]
    if len(remaining) < len(schedule):
        print(f"--start-at has passed, so only the last {len(remaining)} runs remain.", flush=True)
    # Unwinding kills the child process and deletes its data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runner = Runner(
        bundle,
        hosts.hosts[arguments.host_index],
        arguments.data_directory,
        arguments.output_directory,
        max_result_bytes=arguments.output_limit_kib * 1024 // len(numbers),
        clock_port=arguments.clock_port,
        sets_clock=arguments.set_clock,
    )
    return runner.execute_schedule(remaining) and len(remaining) == len(schedule)


def write_report(arguments: argparse.Namespace) -> bool:
    binary = arguments.binary.resolve(strict=True)
    summaries = [summarize_run(results, binary) for results in read_results(arguments.directories)]
    if arguments.json:
        print(json.dumps([asdict(summary) for summary in summaries]))
    else:
        details = [] if arguments.tables_only else map(format_details, summaries)
        print(format_tables(summaries), *details, sep="\n\n")
    return not any(summary.problems for summary in summaries)


def parse_binary(text: str) -> tuple[str, Path]:
    name, separator, path = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected NAME=FILE, got {text!r}")
    return name, Path(path)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m benchmark", description=__doc__)
    commands = parser.add_subparsers(required=True)
    show = commands.add_parser("show", help="print each run's times, in seconds from the start")
    prepare = commands.add_parser("prepare", help="write the binaries and networks for all hosts")
    run = commands.add_parser("run", help="carry out one host's part of the plan")
    report = commands.add_parser("report", help="check and merge the hosts' output directories")
    show.set_defaults(function=show_plan)
    prepare.set_defaults(function=prepare_bundle, runs=None)
    run.set_defaults(function=run_plan)
    report.set_defaults(function=write_report)

    for command in (show, prepare, run):
        command.add_argument("--hosts", type=Path, required=True, help="lines of NAME SITE ROLE")
        command.add_argument("--plan", type=Path, required=True, help="a TOML file")
    for command in (show, run):
        command.add_argument("--runs", help="run numbers, such as 1-5,9 (default: all)")
    for command in (prepare, run):
        command.add_argument(
            "--bundle",
            type=Path,
            default="bundle",
            help="the directory that `prepare` writes (default: %(default)s)",
        )
    prepare.add_argument(
        "--binary",
        type=parse_binary,
        action="append",
        required=True,
        metavar="NAME=FILE",
        help="`current`, and each other binary that the plan names",
    )
    prepare.add_argument("--base-port", type=int, default=7000, help="as for `morrow init`")
    run.add_argument("--host-index", type=int, required=True, help="in the host list, from 0")
    run.add_argument("--start-at", type=int, required=True, help="Unix seconds, equal on all hosts")
    run.add_argument("--data-directory", type=Path, required=True, help="for temporary data")
    run.add_argument("--output-directory", type=Path, required=True, help="for the results")
    run.add_argument(
        "--output-limit-kib",
        type=int,
        default=280,
        help="a validator's results of all runs are cut to this size (default: %(default)s)",
    )
    run.add_argument(
        "--clock-port",
        type=int,
        default=6500,
        help="host I gives its time on this UDP port plus I (default: %(default)s)",
    )
    run.add_argument(
        "--set-clock",
        action="store_true",
        help="set this host's clock to the first generator's between runs, which needs root",
    )
    report.add_argument("directories", type=Path, nargs="+", help="searched recursively")
    report.add_argument(
        "--binary",
        type=Path,
        default="bundle/morrow-current",
        help="runs `bench explain` (default: %(default)s)",
    )
    report.add_argument("--tables-only", action="store_true", help="leave out each run's details")
    report.add_argument("--json", action="store_true", help="print JSON")
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    try:
        return 0 if arguments.function(arguments) else 1
    except (BenchmarkError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())

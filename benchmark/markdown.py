"""Formats summaries as Markdown tables, followed by each run's details."""

from collections.abc import Callable, Iterable, Mapping, Sequence

from .metrics import CPU, DISK, HEIGHT, MEMORY, MODE, SEGMENTS, TRAFFIC
from .plan import Run
from .stages import STAGE_NAMES
from .summary import Summary

MAX_LISTED_PROBLEMS = 10
Column = Callable[[Summary], float | str | None]


def select_median(name: str) -> Column:
    return lambda summary: summary.figures[name].median if name in summary.figures else None


def select_highest(name: str) -> Column:
    return lambda summary: summary.figures[name].highest if name in summary.figures else None


def select_stage(name: str) -> Column:
    def format_stage(summary: Summary) -> str | None:
        times = summary.stages_ms[name]
        return None if None in times else " / ".join(map(format_number, times))

    return format_stage


def compute_goodput(summary: Summary) -> float:
    run = summary.run
    return (
        sum(summary.receipts_by_second[run.warmup_seconds : run.load_seconds])
        / run.duration_seconds
    )


def compute_height_lag(summary: Summary) -> float | None:
    heights = summary.figures.get(HEIGHT)
    return heights.highest - heights.lowest if heights else None


def get_catch_up_seconds(summary: Summary) -> float | None:
    return max(summary.catch_up_seconds.values(), default=None)


def compute_catch_up_ratio(summary: Summary) -> float | None:
    """Returns the seconds of traffic that the slowest restarted validator fetched per second."""
    if not (seconds := get_catch_up_seconds(summary)):
        return None
    run = summary.run
    return (min(run.restart_at_seconds + seconds, run.load_seconds) - run.stop_at_seconds) / seconds


TABLES: dict[str, dict[str, Column]] = {
    "Latency at honest banks, in milliseconds": {
        "p50": lambda summary: summary.latency_ms["p50"],
        "p99": lambda summary: summary.latency_ms["p99"],
        "p99.9": lambda summary: summary.latency_ms["p99.9"],
        "Slowest": lambda summary: summary.latency_ms["max"],
        "Worst bank's p99": lambda summary: summary.worst_bank_p99_ms,
        "Clocks apart": lambda summary: summary.clock_spread_ms,
    },
    "Stages in milliseconds, p50 / p99": {name: select_stage(name) for name in STAGE_NAMES},
    "Throughput and refusals": {
        "Receipts/s": compute_goodput,
        "Most blocks behind at the end": compute_height_lag,
        "Resends": lambda summary: summary.client.get("resend_count", 0),
        "`busy` answers": lambda summary: summary.client.get("busy_count", 0),
        "Refused transfers": lambda summary: summary.status_counts.get("unknown", 0),
        "Their p99, ms": lambda summary: summary.refusal_p99_ms,
        "Ordered without a receipt": lambda summary: summary.surplus_count,
    },
    "Resources per honest validator": {
        "Median cores": select_median(CPU),
        "Highest cores": select_highest(CPU),
        "Median peak MiB": select_median(MEMORY),
        "Highest peak MiB": select_highest(MEMORY),
        "Median MB/s received": select_median(TRAFFIC["received"]),
        "Highest MB/s sent": select_highest(TRAFFIC["sent"]),
        "Median segments/s sent": select_median(SEGMENTS),
        "Highest disk MiB": select_highest(DISK),
    },
    "Views and modes at the median validator": {
        **{name: select_median(name) for name in ("Views", "Nullified views", "Guarded views")},
        "Short interval, s": select_median(f"{MODE}: short-interval"),
        "Overloaded, s": select_median(f"{MODE}: overloaded"),
    },
    "The healed partition": {
        "Seconds cut off": lambda summary: summary.partition.get("duration"),
        "Seconds from healing to the last waiting receipt": lambda summary: summary.partition.get(
            "recovery"
        ),
    },
    "Catch-up of the slowest restarted validator": {
        "Seconds until ready and whole": get_catch_up_seconds,
        "Multiple of the live rate": compute_catch_up_ratio,
    },
}


def format_number(value: float | str | None) -> str:
    if value is None or isinstance(value, str):
        return value or "n/a"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_pairs(values: Mapping[str, float | None]) -> str:
    return ", ".join(f"`{name}` {format_number(value)}" for name, value in values.items()) or "none"


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = ["| " + " | ".join(row) + " |" for row in (header, *rows)]
    return "\n".join([lines[0], "|" + "---|" * len(header), *lines[1:]])


def format_tables(summaries: list[Summary]) -> str:
    """Runs with equal settings share a row."""
    groups: dict[Run, list[Summary]] = {}
    for summary in summaries:
        groups.setdefault(summary.run, []).append(summary)
    parts = ["Each cell lists every run in order. The figures of a failed run are not valid."]
    parts += [
        f"**Run {summary.number} ({summary.run.name}) failed:** {summary.problems[0]}"
        for summary in summaries
        if summary.problems
    ]
    for title, columns in TABLES.items():
        rows = []
        for run, group in groups.items():
            cells = [[column(summary) for summary in group] for column in columns.values()]
            if any(value is not None for cell in cells for value in cell):
                rows.append(
                    [
                        *(run.name, format_number(run.rate), str(run.duration_seconds)),
                        *(", ".join(map(format_number, cell)) for cell in cells),
                        ", ".join(
                            "**failed**" if summary.problems else "passed" for summary in group
                        ),
                    ]
                )
        if rows:
            header = ["Condition", "Transfers/s", "Seconds", *columns, "Checks"]
            parts += [f"### {title}", format_table(header, rows)]
    return "\n\n".join(parts)


def format_details(summary: Summary) -> str:
    roles, problems = summary.roles, summary.problems
    facts = [f"**Failed:** {' '.join(text.split())}" for text in problems[:MAX_LISTED_PROBLEMS]]
    if len(problems) > MAX_LISTED_PROBLEMS:
        facts.append(f"Further problems: {len(problems) - MAX_LISTED_PROBLEMS}")
    facts += [
        f"Load start: Unix time {summary.load_start_time}",
        f"Validators: busiest {roles.busiest}, faulty {roles.faulty}, restarted {roles.restarted}",
        f"Transfers: {format_pairs(summary.status_counts)}",
        f"Latency, ms: {format_pairs(summary.latency_ms)}",
        f"Worst honest bank: {summary.worst_bank}, p99 {format_number(summary.worst_bank_p99_ms)}",
        f"Hosts whose clock was measured: {summary.measured_clock_count}",
        f"Clients: {format_pairs(summary.client)}",
        f"Highest of any generator: {format_pairs(summary.generator)}",
        f"Frequent warnings of honest validators: {format_pairs(summary.warning_counts)}",
        "p99 by second: " + " ".join(map(format_number, summary.p99_ms_by_second)),
        "Receipts by second: " + " ".join(map(format_number, summary.receipts_by_second)),
        f"Partition, s: {format_pairs(summary.partition)}",
    ]
    rows = [
        [name, *map(format_number, (figure.median, figure.highest, figure.highest_validator))]
        for name, figure in summary.figures.items()
        if figure.highest
    ]
    parts = [
        f"### Run {summary.number}: {summary.run.name}",
        "\n".join(f"- {fact}" for fact in facts),
        format_table(["Figure", "Median", "Highest", "At validator"], rows),
        f"```text\n{summary.slowest}\n```",
    ]
    return "\n\n".join(parts)

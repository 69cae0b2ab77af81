"""Formats summaries as the tables of docs/performance.md, followed by each run's details."""

from collections.abc import Callable, Iterable, Mapping, Sequence

from .metrics import CPU, MEMORY, MODE, TRAFFIC
from .plan import Run
from .summary import Summary

MAX_LISTED_PROBLEMS = 10
Column = Callable[[Summary], float | None]


def select_median(name: str) -> Column:
    return lambda summary: summary.figures[name].median if name in summary.figures else None


def select_highest(name: str) -> Column:
    return lambda summary: summary.figures[name].highest if name in summary.figures else None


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
        "Resends": lambda summary: summary.client.get("resend_count", 0),
        "`busy` answers": lambda summary: summary.client.get("busy_count", 0),
    },
    "Resources per honest validator": {
        "Median cores": select_median(CPU),
        "Highest cores": select_highest(CPU),
        "Median peak MiB": select_median(MEMORY),
        "Highest peak MiB": select_highest(MEMORY),
        "Median MB/s received": select_median(TRAFFIC["received"]),
        "Highest MB/s sent": select_highest(TRAFFIC["sent"]),
    },
    "Views and modes at the median validator": {
        **{name: select_median(name) for name in ("Views", "Nullified views", "Guarded views")},
        "Short interval, s": select_median(f"{MODE}: short-interval"),
        "Overloaded, s": select_median(f"{MODE}: overloaded"),
    },
    "Catch-up of the slowest restarted validator": {
        "Seconds until ready and whole": get_catch_up_seconds,
        "Multiple of the live rate": compute_catch_up_ratio,
    },
}


def format_number(value: float | None) -> str:
    if value is None:
        return "n/a"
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
        f"Clients: {format_pairs(summary.client)}",
        f"Highest of any generator: {format_pairs(summary.generator)}",
        f"Frequent warnings of honest validators: {format_pairs(summary.warning_counts)}",
        "p99 by second: " + " ".join(map(format_number, summary.p99_ms_by_second)),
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

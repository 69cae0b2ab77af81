"""The error type of this package."""


class BenchmarkError(Exception):
    """Bad input, or a step of a run that failed."""

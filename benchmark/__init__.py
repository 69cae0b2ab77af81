"""Runs a matrix of benchmarks on many machines. See docs/reference/benchmarking.md."""

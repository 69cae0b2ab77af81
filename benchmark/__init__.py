"""Runs a matrix of benchmarks on many machines. See docs/benchmarking.md."""

"""Worker processes for the steps that parse every transfer."""

import multiprocessing
import os
from multiprocessing.pool import Pool

WORKER_COUNT = min(8, len(os.sched_getaffinity(0)))


def create_worker_pool() -> Pool:
    # A forked child would inherit the locks that the caller's other threads hold.
    return multiprocessing.get_context("spawn").Pool(WORKER_COUNT)

"""Wipes every validator in turn, as soon as `/safez` allows it."""

import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress

from .processes import Processes
from .records import Fault

ROLLING_WIPE = "rolling-wipe"
# Keeps a wiped validator incomplete for long enough that a false signal loses data.
SLOW_CATCH_UP_SETTING = "limits.peer_block_mib_per_second = 1"


def wipe_in_turn(processes: Processes, honest: list[int]) -> Iterator[Fault]:
    network = processes.network
    height = min(sample["durable_height"] for sample in network.wait_until_recovered(honest))
    for index in honest:
        network.wait_until_safe_to_stop(index)
        start = time.time()
        processes.kill_validators([index])
        shutil.rmtree(processes.get_data_directory(index))
        end = time.time()
        processes.start_validators([index])
        peers = network.list_validators(frozenset([index]))
        with ThreadPoolExecutor(len(peers)) as pool:
            holders = list(compress(peers, pool.map(partial(has_blocks, processes, height), peers)))
        yield Fault(
            name=ROLLING_WIPE,
            validators=[index],
            start=start,
            end=end,
            payments="resume",
            log_holders=holders,
        )


def has_blocks(processes: Processes, last_height: int, index: int) -> bool:
    """Returns whether the disk of validator `index` holds valid blocks from 1 to `last_height`."""
    network = processes.network
    with tempfile.TemporaryDirectory(dir=network.directory) as output_directory:
        command = [
            *(str(network.binary), "archive", "export", "--output", f"{output_directory}/archive"),
            *("--genesis", str(network.directory / "genesis.json")),
            *("--data-directory", str(processes.get_data_directory(index))),
            *("--from-height", "1", "--to-height", str(last_height)),
        ]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

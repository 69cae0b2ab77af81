"""Changes the epoch by the operator's steps, and kills every honest validator near the handover."""

import json
import random
import subprocess
import time

from .network import POLL_INTERVAL_SECONDS, WAIT_TIMEOUT_SECONDS, Network
from .processes import Processes
from .records import Fault, HarnessError

REFRESH_SHARES = "refresh-shares"
REPLACE_ATTACKER = "replace-attacker"
EPOCH_CHANGES = (REFRESH_SHARES, REPLACE_ATTACKER)
# A handover follows its package within about this time, so the kill falls on either side of it.
MAX_KILL_DELAY_SECONDS = 1.5


def run_reconfigure(network: Network, *arguments: str) -> str:
    command = [str(network.binary), "reconfigure", *arguments, "--log-level", "error"]
    return subprocess.check_output(command, text=True)


def change_epoch(name: str, processes: Processes, rng: random.Random) -> Fault:
    """Returns the outage, once the change is active."""
    network = processes.network
    attackers = [
        node["index"] for node in network.read_nodes() if node["index"] in processes.byzantine
    ]
    removed, rehearse_flags = None, []
    if name == REPLACE_ATTACKER:
        if not attackers:
            raise HarnessError(f"the fault {name} needs a byzantine member")
        removed = attackers.pop()
        rehearse_flags = ["--add", "1", "--remove", str(removed)]
    directory_flags = ("--directory", str(network.directory))
    earlier_channels = set(network.directory.glob("changes/*"))
    run_reconfigure(network, "rehearse", "--no-submit", *directory_flags, *rehearse_flags)
    [channel] = set(network.directory.glob("changes/*")) - earlier_channels
    channel_flags = ("--channel", str(channel))
    processes.start_validators(network.add_joiners())
    honest = network.list_validators(processes.byzantine)

    # An attacker need not prepare, and no timeout ends the wait for it.
    skipped = ",".join(map(str, attackers))
    for index in honest if skipped else []:
        config = str(network.get_validator_directory(index) / "config.toml")
        run_reconfigure(network, "skip", *channel_flags, "--config", config, "--members", skipped)
    skip_flags = ["--skip", skipped] if skipped else []
    run_reconfigure(network, "submit", *directory_flags, *channel_flags, *skip_flags)

    time.sleep(rng.uniform(0, MAX_KILL_DELAY_SECONDS))
    start = time.time()
    processes.kill_validators(honest)
    fault = Fault(name=name, validators=honest, start=start, end=time.time(), payments="resume")
    processes.start_validators(honest)
    network.wait_until(honest, lambda sample: sample["is_ready"], "ready")
    wait_until_active(network, *directory_flags, *channel_flags)
    if removed is not None:
        network.remove_node(removed)
    return fault


def wait_until_active(network: Network, *flags: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while True:
        stage = json.loads(run_reconfigure(network, "status", "--json", *flags))["stage"]
        if stage == "active":
            return
        if time.monotonic() > deadline:
            raise HarnessError(f"the change has stage {stage} after {WAIT_TIMEOUT_SECONDS} s")
        time.sleep(POLL_INTERVAL_SECONDS)

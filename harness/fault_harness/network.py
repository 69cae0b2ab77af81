"""Access to a running network through the command line and the HTTP endpoints."""

import http.client
import json
import re
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .records import Genesis, HarnessError, Sample

HTTP_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.25
WAIT_TIMEOUT_SECONDS = 180
# The ports after the last founder's that stay free for joiners.
JOINER_PORT_COUNT = 9
SERVICE_PORT_NAMES = ("gateway-0", "gateway-1", "observer", "store", "database")
SAMPLED_METRICS = re.compile(
    r"\n(morrow_(?:voting|ready|healthy|whole|safe_to_stop|first_height)|process_\w+) (\S+)"
)


class Network:
    """A network directory as `morrow init` writes it, and the binary that talks to it."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.genesis = Genesis.load(directory)
        self._nodes = {node["index"]: node for node in self.read_nodes()}
        self._last_founder = max(self._nodes)

    def get_service_port(self, name: str) -> int:
        last_port = self.create_http_connection(self._last_founder).port
        return last_port + JOINER_PORT_COUNT + 1 + SERVICE_PORT_NAMES.index(name)

    def list_members(self) -> list[int]:
        """Unlike `list_validators`, this omits the removed ones."""
        return sorted(node["index"] for node in self.read_nodes())

    def read_nodes(self) -> list[dict[str, Any]]:
        """Returns the node list that a new client would use."""
        return list(json.loads((self.directory / "nodes.json").read_text())["nodes"])

    def add_joiners(self) -> list[int]:
        """Returns the validators that the node list has gained."""
        joiners = {n["index"]: n for n in self.read_nodes() if n["index"] not in self._nodes}
        self._nodes = self._nodes | joiners
        return sorted(joiners)

    def remove_node(self, index: int) -> None:
        """Replaces the node list atomically, because clients start at any time."""
        path, temporary_path = self.directory / "nodes.json", self.directory / "nodes.json.new"
        content = json.loads(path.read_text())
        content["nodes"] = [node for node in content["nodes"] if node["index"] != index]
        temporary_path.write_text(json.dumps(content))
        temporary_path.replace(path)

    def install_generation(self) -> None:
        """Moves the stopped validators, and the shared genesis file, to a new generation."""
        command = [str(self.binary), "recover", "rehearse", "--directory", str(self.directory)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def count_generations(self) -> int:
        """A client may stop only if this number has risen since its start."""
        return len(json.loads((self.directory / "genesis.json").read_text()).get("generations", ()))

    def read_kept_height(self) -> int:
        """Returns the last height that the latest generation has kept."""
        generation = json.loads((self.directory / "genesis.json").read_text())["generations"][-1]
        return int(generation["generation"]["kept"]["certified"]["header"]["height"])

    def prepare_records(self, records: Path) -> None:
        records.mkdir(parents=True, exist_ok=True)
        shutil.copy(self.directory / "genesis.json", records)

    def list_validators(self, excluded: frozenset[int] = frozenset()) -> list[int]:
        return sorted(self._nodes.keys() - excluded)

    def get_validator_directory(self, index: int) -> Path:
        return self.directory / f"validator-{index}"

    def add_setting(self, line: str) -> None:
        """Adds a top-level TOML `line` to each validator's configuration that lacks its key."""
        for index in self.list_validators():
            config = self.get_validator_directory(index) / "config.toml"
            if tomllib.loads(line).keys().isdisjoint(tomllib.loads(config.read_text())):
                config.write_text(f"{line}\n{config.read_text()}")

    def get_connection_flags(self, index: int) -> list[str]:
        """Returns flags that name only validator `index`, so that a client cannot fail over."""
        node = self._nodes[index]
        flags = ["--node", node["url"], "--genesis", str(self.directory / "genesis.json")]
        for name, value in node.get("tls", {}).items():
            argument = value if name == "server_name" else str(self.directory / value)
            flags += [f"--tls-{name.replace('_', '-')}", argument]
        return flags

    def create_http_connection(self, index: int) -> http.client.HTTPConnection:
        url = urlsplit(self._nodes[index]["url"])
        if url.hostname is None or url.port is None:
            raise HarnessError(f"the URL of validator {index} lacks a host or a port")
        # The HTTP port follows the gRPC port.
        return http.client.HTTPConnection(url.hostname, url.port + 1, HTTP_TIMEOUT_SECONDS)

    def fetch_sample(self, index: int) -> Sample | None:
        """Returns the state of validator `index`, or None if it does not answer."""
        connection, request_time = self.create_http_connection(index), time.time()
        try:
            metrics = parse_metrics(fetch_text(connection, "/metrics"))
            status = json.loads(fetch_text(connection, "/status.json"))["status"]
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        return Sample(
            request_time=round(request_time, 3),
            time=round(time.time(), 3),
            view=status["view"],
            leader=status["leader"],
            finalized_height=status["finalized_height"],
            durable_height=status["durable_height"],
            missing_block_count=status["missing_block_count"],
            window_key_count=status["window_key_count"],
            is_voting=metrics["morrow_voting"] == "1",
            is_ready=metrics["morrow_ready"] == "1",
            is_healthy=metrics["morrow_healthy"] == "1",
            is_whole=metrics["morrow_whole"] == "1",
            is_safe_to_stop=metrics["morrow_safe_to_stop"] == "1",
            first_height=int(metrics["morrow_first_height"]),
            offenders=status["offenders"],
            resident_bytes=int(metrics["process_resident_memory_bytes"]),
            descriptor_count=int(metrics["process_open_fds"]),
        )

    def fetch_block_time_ms(self, index: int) -> int | None:
        """Returns the timestamp of the latest block of validator `index`, if it is ready."""
        sample = self.fetch_sample(index)
        if not (sample and sample["is_ready"]):
            return None
        height = str(sample["durable_height"])
        command = [
            *(str(self.binary), "follow", "--json", *self.get_connection_flags(index)),
            *("--from-height", height, "--to-height", height),
        ]
        try:
            line = subprocess.check_output(
                command, stderr=subprocess.DEVNULL, timeout=HTTP_TIMEOUT_SECONDS
            )
        except subprocess.SubprocessError:
            return None
        return int(json.loads(line)["timestamp_ms"])

    def fetch_samples(self, validators: list[int]) -> dict[int, Sample]:
        """Returns the state of each of `validators` that answers."""
        with ThreadPoolExecutor(len(validators)) as pool:
            pairs = zip(validators, pool.map(self.fetch_sample, validators), strict=True)
            return {index: sample for index, sample in pairs if sample}

    def wait_until(
        self, validators: list[int], condition: Callable[[Sample], bool], description: str
    ) -> list[Sample]:
        """Returns the first sample of each of `validators` that meets `condition`."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        samples = []
        for index in validators:
            while not ((sample := self.fetch_sample(index)) and condition(sample)):
                if time.monotonic() > deadline:
                    raise HarnessError(
                        f"validator {index} is not {description} after {WAIT_TIMEOUT_SECONDS} s: "
                        f"{sample}"
                    )
                time.sleep(POLL_INTERVAL_SECONDS)
            samples.append(sample)
        return samples

    def wait_until_recovered(self, validators: list[int]) -> list[Sample]:
        """Waits until each of `validators` is ready, votes and holds its whole history."""
        return self.wait_until(validators, is_recovered, "recovered")

    def wait_until_safe_to_stop(self, index: int) -> None:
        """Polls `/safez` and nothing else, as the operations guide says."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with (
                closing(self.create_http_connection(index)) as connection,
                suppress(OSError, http.client.HTTPException),
            ):
                fetch_text(connection, "/safez")
                return
            time.sleep(POLL_INTERVAL_SECONDS)
        raise HarnessError(f"validator {index} is not safe to stop after {WAIT_TIMEOUT_SECONDS} s")


def is_recovered(sample: Sample) -> bool:
    return sample["is_ready"] and sample["is_voting"] and sample["missing_block_count"] == 0


def fetch_text(connection: http.client.HTTPConnection, path: str) -> str:
    connection.request("GET", path)
    response = connection.getresponse()
    body = response.read().decode()
    if response.status != http.client.OK:
        raise http.client.HTTPException(f"{path} returned status {response.status}")
    return body


def parse_metrics(text: str) -> dict[str, str]:
    return dict(SAMPLED_METRICS.findall(text))
